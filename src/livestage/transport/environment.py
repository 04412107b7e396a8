"""The production `Environment`: an event loop, a thread per lane, and mutual TLS.

async def serve() -> None:
    environment = AsyncioEnvironment(config.name, config.tls, manifest.job_id)
    machine = Worker(environment, ...)
    environment.set_message_handler(machine.handle_message)
    environment.listen(config.address, config.listen_host)
    environment.run_callback(machine.start)
    ...
    environment.close()

run_event_loop(serve())
"""

import asyncio
import contextlib
import queue
import random
import resource
import sys
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TextIO, TypeVar

import uvloop

from livestage.protocol.environment import Lane
from livestage.protocol.messages import Message
from livestage.protocol.nodes import TlsConfig
from livestage.transport.event_log import EventLog, abort_process
from livestage.transport.network import Network
from livestage.transport.read_scheduler import ReadScheduler

T = TypeVar("T")

MAX_OPEN_FILES = 65_536
_TIMER_RESOLUTION_S = 0.001

_Task = tuple[Callable[[], Any], Callable[[Any], None], Callable[[Exception], None]]


def run_event_loop(main: Coroutine[Any, Any, T]) -> T:
    """Run `main` on a new event loop."""
    return uvloop.run(main)


class AsyncioEnvironment:
    """Create and use it on the thread of a running event loop.

    An exception in a callback is a broken invariant: no later callback runs, and the process exits. A
    client that runs inside a user's process passes `on_failure` to receive the exception instead. Logs go
    to `log_stream`, or to standard error.
    """

    def __init__(
        self,
        name: str,
        tls: TlsConfig,
        job_id: str,
        *,
        max_bandwidth_mbps: float | None = None,
        is_client: bool = False,
        log_stream: TextIO | None = None,
        on_failure: Callable[[Exception], None] = abort_process,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._random = random.Random()
        self._on_failure = on_failure
        self._handle_message: Callable[[str, Message], None] = lambda sender, message: None
        self._lanes: dict[Lane, tuple[queue.SimpleQueue[_Task | None], threading.Thread]] = {}
        self._is_closed = False
        self._network = Network(
            tls,
            job_id,
            self._deliver_message,
            self.log_event,
            self.run_callback,
            max_bandwidth_mbps,
            is_client,
        )
        self._event_log = EventLog(name, log_stream or sys.stderr)
        _raise_open_file_limit()

    def set_message_handler(self, handle_message: Callable[[str, Message], None]) -> None:
        """The sender is a certificate's name. For an operator it is `name/session`, unique per process."""
        self._handle_message = handle_message

    def listen(self, address: str, listen_host: str | None = None) -> int:
        """Accept connections at `host:port`, or at `listen_host` and that port. Return the bound port."""
        return self._network.listen(address, listen_host)

    def set_traffic_limits(self, max_bandwidth_mbps: float | None, dscp: int) -> None:
        """They apply to open connections too."""
        self._network.set_bandwidth_limit(max_bandwidth_mbps)
        self._network.set_dscp(dscp)

    def defer_worker_reads(self) -> None:
        """Read later connections of workers with a lower priority than all other events."""
        self._network.read_scheduler = ReadScheduler(self.run_callback)

    def get_backlog_s(self) -> float:
        scheduler = self._network.read_scheduler
        return 0.0 if scheduler is None else scheduler.get_backlog_s()

    def close(self) -> None:
        """Close all connections. No callback runs afterwards, and lanes skip the work not yet started."""
        if self._is_closed:
            return
        self._is_closed = True
        self._network.close()
        for tasks, _ in self._lanes.values():
            tasks.put(None)
        self._event_log.close()

    def join_lanes(self, timeout_s: float | None = None) -> None:
        """After `close`, block until the functions that are still running return."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        for _, thread in self._lanes.values():
            thread.join(None if deadline is None else max(0.0, deadline - time.monotonic()))

    def run_callback(self, callback: Callable[..., None], *arguments: Any) -> None:
        """Call protocol or transport code now, and treat an exception as a broken invariant."""
        if self._is_closed:
            return
        try:
            callback(*arguments)
        except Exception as error:
            self.close()
            self._on_failure(error)

    def get_peer_error(self, peer: str) -> str | None:
        """Return why the last connection to `peer` failed, unless a later one succeeded."""
        return self._network.get_peer_error(peer)

    @property
    def random(self) -> random.Random:
        return self._random

    get_time = staticmethod(time.monotonic)

    def get_unix_time(self) -> float:
        return time.time()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        if delay_s <= 0:
            self._loop.call_soon(self.run_callback, callback)
        else:
            self._start_timer(delay_s, time.monotonic() + delay_s, callback)

    def set_address(self, peer: str, address: str) -> None:
        self._network.set_address(peer, address)

    def dial_peer(self, peer: str, address: str, on_result: Callable[[bool], None]) -> None:
        self._network.dial_peer(peer, address, on_result)

    def set_revoked(self, names: Sequence[str]) -> None:
        self._network.set_revoked(names)

    def send(self, peer: str, message: Message) -> None:
        self._network.send(peer, message)

    def submit(
        self,
        lane: Lane,
        function: Callable[[], T],
        on_success: Callable[[T], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        if self._is_closed:
            return
        if lane not in self._lanes:
            tasks: queue.SimpleQueue[_Task | None] = queue.SimpleQueue()
            thread = threading.Thread(target=self._run_lane, args=(tasks,), name=lane.value, daemon=True)
            self._lanes[lane] = tasks, thread
            thread.start()
        self._lanes[lane][0].put((function, on_success, on_error))

    def log_event(self, event: str, **fields: object) -> None:
        self._event_log.log_event(event, **fields)

    def _deliver_message(self, sender: str, message: Message) -> None:
        self.run_callback(self._handle_message, sender, message)

    def _start_timer(self, delay_s: float, deadline: float, callback: Callable[[], None]) -> None:
        # libuv rounds to milliseconds, so without the margin many timers fire early and need a second wakeup.
        self._loop.call_later(delay_s + _TIMER_RESOLUTION_S, self._fire_timer, deadline, callback)

    def _fire_timer(self, deadline: float, callback: Callable[[], None]) -> None:
        if (remaining_s := deadline - time.monotonic()) > 0:
            self._start_timer(remaining_s, deadline, callback)
        else:
            self.run_callback(callback)

    def _run_lane(self, tasks: "queue.SimpleQueue[_Task | None]") -> None:
        while (task := tasks.get()) is not None and not self._is_closed:
            self._run_task(*task)
            del task  # It can refer to a whole state image.

    def _run_task(
        self,
        function: Callable[[], T],
        on_success: Callable[[T], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        completion: tuple[Callable[[Any], None], object]
        try:
            completion = on_success, function()
        except Exception as error:
            completion = on_error, error
        except BaseException as error:  # Model code that calls `sys.exit` must not end the lane silently.
            completion = on_error, RuntimeError(f"the function raised {error!r}")
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(self.run_callback, *completion)


def _raise_open_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else min(MAX_OPEN_FILES, hard_limit)
    if 0 <= soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
