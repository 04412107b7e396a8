"""A server, and the `Environment` of one process on it."""

import random
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from livestage.protocol.environment import Lane
from livestage.protocol.messages import Message, PinRequest
from tests.simulation.disk import VirtualDisk
from tests.simulation.network import LinkQueue, Network
from tests.simulation.scheduler import ProcessKilled, Scheduler

THREAD_SWITCH_S = 0.0001
DISK_BYTES_PER_S = 20e6
DIAL_TIMEOUT_S = 1.0
SLOWDOWN_POLL_S = 1.0
"""No function takes longer than this without a slowdown."""


class CallHangs(BaseException):
    """A lane's function does not return. `set_ending` gets callbacks that make it raise, and run again."""

    def __init__(self, set_ending: Callable[[Callable[[Exception], None], Callable[[], None]], None]) -> None:
        self.set_ending = set_ending


class Node:
    """What outlives a process: the disk, the link and the wall clock."""

    def __init__(
        self,
        name: str,
        scheduler: Scheduler,
        network: Network,
        generator: random.Random,
        bytes_per_s: float,
        latency_s: float,
    ) -> None:
        self.name = name
        self.scheduler = scheduler
        self.network = network
        self.random = generator
        self.latency_s = latency_s
        self.egress = LinkQueue(bytes_per_s)
        self.ingress = LinkQueue(bytes_per_s)
        self.disk = VirtualDisk()
        self.sync_s = generator.uniform(0.001, 0.008)
        self.disk_slowdown = 1.0
        self.compute_slowdown = 1.0
        self.is_starved = False
        self.reply_delay_s = 0.0
        """From the end of an executor call to its callback. Only a queued call runs meanwhile."""
        self.has_faulty_processor = False
        self.unix_offset_s = 1.8e9
        self.last_pin_request_s = 0.0
        self.process: Process | None = None
        network.nodes[name] = self

    def create_process(self) -> "Process":
        self.process = Process(self)
        return self.process

    def kill(self, is_power_loss: bool = False) -> None:
        if self.process is not None:
            self.process.is_running = False
            self.process = None
        self.disk.before_operation = None
        if is_power_loss:
            self.disk.lose_power(self.random)

    def receive(self, sender: str, message: Message) -> None:
        process = self.process
        if process is None or sender in process.revoked:
            return
        if not process.is_running:
            process.deferred.append((self.receive, (sender, message)))
            return
        process.reachable_peers.add(sender)
        if isinstance(message, PinRequest):
            self.last_pin_request_s = self.scheduler.now
        process.run(process.machine.handle_message, (sender, message))


class Process:
    """Implements `Environment`. Its callbacks wait while it is paused, and are dropped once it is dead."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.machine: Any = None
        self.check_invariants: Callable[[], None] = lambda: None
        """Called after every event."""
        self.random = random.Random(node.random.getrandbits(64))
        self.is_running = True
        # The origin of a monotonic clock is arbitrary, and is near zero just after a boot.
        self.clock_offset_s = node.random.choice((0.5, 1000.0, 1e6)) - node.scheduler.now
        self.compute_s = 0.0
        """The executor adds the duration of each call."""
        self.deferred: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self.reachable_peers: set[str] = set()
        self.revoked: frozenset[str] = frozenset()
        self.lanes: dict[Lane, deque[tuple[Callable[..., Any], ...]]] = {lane: deque() for lane in Lane}
        self._scheduler = node.scheduler

    def get_time(self) -> float:
        return self._scheduler.now + self.clock_offset_s + self.compute_s

    def get_backlog_s(self) -> float:
        return 0.0

    def get_unix_time(self) -> float:
        return self._scheduler.now + self.node.unix_offset_s

    def call_later(self, delay_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        self._scheduler.call_later(delay_s if delay_s > 1e-6 else 1e-6, self.run, callback, arguments)

    def set_address(self, peer: str, address: str) -> None:
        self.reachable_peers.add(peer)

    def dial_peer(self, peer: str, address: str, on_result: Callable[[bool], None]) -> None:
        node, receiver = self.node, self.node.network.nodes[peer]
        is_reached = node.network.can_dial(node, receiver)
        delay_s = 6 * (node.latency_s + receiver.latency_s) if is_reached else DIAL_TIMEOUT_S
        self.call_later(delay_s, on_result, is_reached)

    def set_revoked(self, names: Sequence[str]) -> None:
        self.revoked = frozenset(names)

    def send(self, peer: str, message: Message) -> None:
        if self.is_running and peer in self.reachable_peers and peer not in self.revoked:
            self.node.network.send(self.node, peer, message)

    def submit(
        self,
        lane: Lane,
        function: Callable[[], Any],
        on_success: Callable[[Any], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        queue = self.lanes[lane]
        queue.append((function, on_success, on_error))
        if len(queue) == 1:
            self._schedule_function(lane, queue)

    def log_event(self, event: str, **fields: object) -> None:
        self._scheduler.log_event(self.node.name, event, **fields)

    def pause(self) -> None:
        self.is_running = False

    def resume(self) -> None:
        if self.node.process is self and not self.is_running:
            self.log_event("simulator.resume")
            self.is_running = True
            deferred, self.deferred = self.deferred, []
            for callback, arguments in deferred:
                self.run(callback, arguments)

    def run(self, callback: Callable[..., None], arguments: tuple[Any, ...] = ()) -> None:
        if self.is_running:
            callback(*arguments)
            self.check_invariants()
        elif self.node.process is self:
            self.deferred.append((self.run, (callback, arguments)))

    def _schedule_function(self, lane: Lane, queue: deque[tuple[Callable[..., Any], ...]]) -> None:
        # A function takes effect at one instant. Disk work waits first, so that a crash can precede it.
        node = self.node
        wait_s = THREAD_SWITCH_S if lane is Lane.COMPUTE else node.sync_s * node.disk_slowdown
        self._wait_for_hardware(wait_s * (0.5 + node.random.random()), self._run_function, lane, queue)

    def _wait_for_hardware(self, duration_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        """A long wait ends with the slowdown that caused it."""
        if duration_s > SLOWDOWN_POLL_S and max(self.node.disk_slowdown, self.node.compute_slowdown) > 1:
            remaining_s = duration_s - SLOWDOWN_POLL_S
            self._scheduler.call_later(
                SLOWDOWN_POLL_S, self._wait_for_hardware, remaining_s, callback, *arguments
            )
        else:
            self._scheduler.call_later(min(duration_s, SLOWDOWN_POLL_S), callback, *arguments)

    def _run_function(self, lane: Lane, queue: deque[tuple[Callable[..., Any], ...]]) -> None:
        if not self.is_running:
            self.run(self._run_function, (lane, queue))
            return
        function, callback, on_error = queue[0]
        node, disk = self.node, self.node.disk
        disk.transferred_bytes = disk.sync_count = 0
        try:
            result = function()
        except Exception as error:
            callback, result = on_error, error
        except CallHangs as hang:
            hang.set_ending(
                partial(self._finish_function, lane, queue, on_error),
                partial(self._run_function, lane, queue),
            )
            return
        except ProcessKilled:
            return
        disk_s = disk.transferred_bytes / DISK_BYTES_PER_S + disk.sync_count * node.sync_s / 2
        duration_s, self.compute_s = self.compute_s + disk_s * node.disk_slowdown, 0.0
        self._wait_for_hardware(duration_s, self._finish_function, lane, queue, callback, result)

    def _finish_function(
        self,
        lane: Lane,
        queue: deque[tuple[Callable[..., Any], ...]],
        callback: Callable[..., None],
        result: Any,
    ) -> None:
        if not self.is_running:
            self.run(self._finish_function, (lane, queue, callback, result))
            return
        queue.popleft()
        if queue:
            self._schedule_function(lane, queue)
        if lane is Lane.COMPUTE and self.node.reply_delay_s:
            self.call_later(self.node.reply_delay_s, callback, result)
        else:
            self.run(callback, (result,))
