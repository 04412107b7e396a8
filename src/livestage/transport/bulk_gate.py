"""Holds back a node's bulk writes while its own tensors are on the wire.

The receiver's window bounds the queue that a copy adds, but a shared queue still gives the copy part of
the link, and several readers each get one. Only the sender knows when its tensors need all of it. A single
reader is not held, since it adds little stall and holding it slows a saturated job's migration.
"""

import asyncio
import fcntl
import socket
import struct
import termios
import time
from collections.abc import Callable

MIN_TENSOR_BYTES = 4096
MAX_HOLD_S = 0.1
"""Bulk writes then get a turn, which is their minimum share."""
_SHARED_S = 1.0
"""The gate acts for this long after two readers took turns."""
_MIN_OPEN_S = 0.003
_MIN_POLL_INTERVAL_S = 0.002
_MAX_POLL_INTERVAL_S = 0.01
"""The interval grows during a hold, since each poll can preempt a thread of the executor."""
_MAX_BURST_S = 0.3
"""A connection that has not drained this long after its last tensor leads to a slow or frozen peer."""


class BulkGate:
    def __init__(self, run_callback: Callable[..., None]) -> None:
        self._run_callback = run_callback
        self._loop = asyncio.get_running_loop()
        self._tensor_times: dict[socket.socket, float] = {}
        self._held_writes: list[Callable[[], None]] = []
        self._hold_time = self._open_until_time = self._shared_until_time = self._last_write_time = 0.0
        self._last_reader: object = None

    def record_tensor(self, live_socket: socket.socket) -> None:
        self._tensor_times[live_socket] = time.monotonic()

    def forget_socket(self, live_socket: socket.socket) -> None:
        self._tensor_times.pop(live_socket, None)

    def request_write(self, reader: object, write: Callable[[], None]) -> None:
        """Call `write` now, or once the tensors are acknowledged, or after `MAX_HOLD_S`."""
        now = time.monotonic()
        if reader is not self._last_reader:
            if now - self._last_write_time < _SHARED_S:
                self._shared_until_time = now + _SHARED_S
            self._last_reader = reader
        self._last_write_time = now
        if not self._held_writes:
            if (
                now < self._open_until_time
                or now >= self._shared_until_time
                or not self._has_tensor_in_flight(now)
            ):
                write()
                return
            self._hold_time = now
            self._loop.call_later(_MIN_POLL_INTERVAL_S, self._run_callback, self._release_writes)
        self._held_writes.append(write)

    def _release_writes(self) -> None:
        now = time.monotonic()
        if now - self._hold_time < MAX_HOLD_S and self._has_tensor_in_flight(now):
            interval_s = min(_MAX_POLL_INTERVAL_S, max(_MIN_POLL_INTERVAL_S, (now - self._hold_time) / 2))
            self._loop.call_later(interval_s, self._run_callback, self._release_writes)
            return
        self._open_until_time = now + _MIN_OPEN_S
        writes, self._held_writes = self._held_writes, []
        for write in writes:
            write()

    def _has_tensor_in_flight(self, now: float) -> bool:
        for live_socket, sent_time in list(self._tensor_times.items()):
            if now - sent_time < _MAX_BURST_S and _get_unacknowledged_bytes(live_socket) >= MIN_TENSOR_BYTES:
                return True
            del self._tensor_times[live_socket]
        return False


def _get_unacknowledged_bytes(tcp_socket: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(tcp_socket, termios.TIOCOUTQ, bytes(4)))[0])
