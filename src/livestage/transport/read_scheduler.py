"""Reads a coordinator's many connections to workers in rounds, behind everything else on the event loop.

A round is divided into turns, between which the loop runs its timers and serves the other coordinators and
the metadata store. So an overloaded leader reads its workers late, and still renews its lease in time.
Rounds are spaced, since a message that wakes the process by itself takes several times the CPU time of one
in a batch. See journal/leader-cpu.md.
"""

import asyncio
import select
import time
from collections import deque
from collections.abc import Callable

MIN_TURN_S = 0.002
MAX_TURN_S = 0.1
"""Between the two, a turn is as long as the other events took since the last one, so neither side starves."""
PAUSE_S_PER_CONNECTION = 4e-5
MAX_PAUSE_S = 0.01
_MIN_PAUSE_S = 0.002
"""Few connections save too little to delay their messages."""


class ReadScheduler:
    """Has the event loop's `add_reader` and `remove_reader`."""

    def __init__(self, run_callback: Callable[..., None]) -> None:
        self._run_callback = run_callback
        self._loop = asyncio.get_running_loop()
        self._poller = select.epoll()
        self._readers: dict[int, tuple[Callable[..., None], tuple[object, ...]]] = {}
        self._ready: deque[tuple[int, int]] = deque()
        self._round_time = self._due_time = 0.0
        """When the last round started, and when its next turn or the next round became due."""
        self._read_time: float | None = None
        """All data that arrived before it has been read. `None` while the loop watches the poller."""
        self._wait_for_data()

    def add_reader(self, descriptor: int, callback: Callable[..., None], *arguments: object) -> None:
        self._poller.register(descriptor, select.EPOLLIN)
        self._readers[descriptor] = (callback, arguments)

    def remove_reader(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None) is not None:
            self._poller.unregister(descriptor)

    def get_backlog_s(self) -> float:
        """Return the longest time for which a message that has arrived may have been unread."""
        return 0.0 if self._read_time is None else time.monotonic() - self._read_time

    def close(self) -> None:
        self._loop.remove_reader(self._poller.fileno())
        self._readers.clear()
        self._poller.close()

    def _wait_for_data(self) -> None:
        self._read_time = None
        self._loop.add_reader(self._poller.fileno(), self._run_callback, self._start_round)

    def _start_round(self) -> None:
        self._round_time = time.monotonic()
        if self._read_time is None:
            self._read_time = self._due_time = self._round_time
            self._loop.remove_reader(self._poller.fileno())
        self._ready.extend(self._poller.poll(0, len(self._readers) + 1))
        if self._ready:
            self._run_turn()
        else:
            self._wait_for_data()

    def _run_turn(self) -> None:
        ready, readers, now = self._ready, self._readers, time.monotonic()
        deadline = now + min(MAX_TURN_S, max(MIN_TURN_S, now - self._due_time))
        while ready:
            if (reader := readers.get(ready.popleft()[0])) is not None:
                reader[0](*reader[1])
            if ready and (now := time.monotonic()) > deadline:
                self._due_time = now
                self._loop.call_soon(self._run_callback, self._run_turn)
                return
        self._read_time = self._round_time
        pause_s = min(MAX_PAUSE_S, PAUSE_S_PER_CONNECTION * len(readers))
        self._due_time = time.monotonic() + pause_s
        if pause_s >= _MIN_PAUSE_S:
            self._loop.call_later(pause_s, self._run_callback, self._start_round)
        else:
            self._loop.call_soon(self._run_callback, self._start_round)
