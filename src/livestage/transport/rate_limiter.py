"""A token bucket for one direction of a node's traffic."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from livestage.transport.frames import TLS_RECORD_BYTES, Channel

BURST_S = 0.01
MAX_DEBT_S = 0.1
BULK_TURN_INTERVAL = 5
"""When both channels wait, bulk traffic gets one turn in this many."""


class RateLimiter:
    """Gives connections turns, live before bulk. A turn moves up to `turn_bytes`, and calls `charge`."""

    def __init__(self, rate_mbps: float, run_callback: Callable[..., None]) -> None:
        self._run_callback = run_callback
        self._loop = asyncio.get_running_loop()
        self._bytes_per_s = rate_mbps * 1e6 / 8
        self._burst_bytes = self._bytes_per_s * BURST_S
        self.turn_bytes = max(1, int(self._burst_bytes) // 4 // TLS_RECORD_BYTES) * TLS_RECORD_BYTES
        self._max_debt_bytes = self._bytes_per_s * MAX_DEBT_S + 2 * self.turn_bytes
        self._tokens = self._burst_bytes
        self._refill_time = time.monotonic()
        self._waiters: dict[Channel, deque[Callable[[], None]]] = {channel: deque() for channel in Channel}
        self._turn_count = 0
        self._is_scheduled = False

    def charge(self, size: int) -> None:
        self._refill_tokens()
        self._tokens = max(-self._max_debt_bytes, self._tokens - size)

    def request_turn(self, channel: Channel, callback: Callable[[], None]) -> None:
        self._waiters[channel].append(callback)
        self._schedule_turn()

    def _refill_tokens(self) -> None:
        now = time.monotonic()
        self._tokens = min(self._burst_bytes, self._tokens + (now - self._refill_time) * self._bytes_per_s)
        self._refill_time = now

    def _schedule_turn(self) -> None:
        if not self._is_scheduled and any(self._waiters.values()):
            self._is_scheduled = True
            self._refill_tokens()
            delay_s = max(0.0, -self._tokens / self._bytes_per_s)
            self._loop.call_later(delay_s, self._run_callback, self._grant_turn)

    def _grant_turn(self) -> None:
        live, bulk = self._waiters[Channel.LIVE], self._waiters[Channel.BULK]
        self._turn_count += 1
        is_bulk_turn = not live or (bulk and self._turn_count % BULK_TURN_INTERVAL == 0)
        try:
            (bulk if is_bulk_turn else live).popleft()()
        finally:
            self._is_scheduled = False
            self._schedule_turn()
