"""Delay-based pacing of bulk reads from one source. See journal/pacing.md.

The queue that a copy shares with activations is in the network, and nobody knows the link rate. So
once per round trip the window is scaled by (base + target) / current round-trip time. It settles where
the copy adds `target` seconds of queue, and shrinks when other traffic adds more.

A longer route adds delay too, so the base expires unless a response confirms it. The window then drains its
own queue, and the lowest delay since the last confirmation becomes the base. A drain also confirms the base
of the other windows on that link, so that all of them drain together the next time.

Jitter changes the delay in every round, and a burst of training traffic only at its ends. So the target is
at least a multiple of the median change.
"""

import enum
import math
import statistics
from collections import deque
from itertools import pairwise

MIN_REQUEST_SIZE = 4 << 10
MAX_REQUEST_SIZE = 1 << 20
MAX_WINDOW_SIZE = 32 << 20
MIN_SHARE = 0.1
"""The fraction of its highest measured rate that a copy keeps under any competition."""
_MIN_REQUESTS_PER_WINDOW = 3
_MAX_REQUEST_WIRE_S = 0.05
"""A request's own wire time is part of its delay, so a long route gets more requests, not larger ones."""
_RATE_INTERVAL_S = 0.25
_MIN_TIMEOUT_S = 1.0
_MAX_TIMEOUT_S = 8.0
_MIN_TARGET_FRACTION = 0.25
"""Of the base. A smaller target would adjust the window too slowly on a long route."""
_EMPTY_QUEUE_FRACTION = 0.25
"""A delay within this fraction of the target above the base shows an empty queue."""
_EMPTY_QUEUE_GROWTH = 1.5
_MIN_SLOW_LINK_BASE_S = _MIN_TIMEOUT_S / 3
"""Such a base can be the wire time of a slow link, on which an overshoot times out other windows' requests.

It is a long route if two requests in flight cause no queue.
"""
_MIN_BASE_LIFETIME_S = 1.0
_BASE_LIFETIME_ROUNDS = 24
_DRAIN_ROUND_COUNT = 3
"""The last round refills the queue, so it has the full window and its delay does not change the size."""
_DRAIN_SHARE = 0.5
"""Of the bytes that the route holds without a queue."""
_JITTER_ROUND_COUNT = 16
_JITTER_FACTOR = 2


class ReadPriority(enum.Enum):
    BACKGROUND = enum.auto()
    LAGGING = enum.auto()
    """The download gains too slowly on the head."""
    CRITICAL = enum.auto()
    """A commit waits for the download, or it would otherwise miss its deadline."""


TARGET_DELAYS_S = {ReadPriority.BACKGROUND: 0.012, ReadPriority.LAGGING: 0.035, ReadPriority.CRITICAL: 0.1}


class RateMeter:
    """The highest rate over any interval long enough to outlast a shaper's burst."""

    def __init__(self) -> None:
        self.peak_bytes_per_s = 0.0
        self._start_s = -math.inf
        self._byte_count = 0

    def record_bytes(self, now_s: float, byte_count: int) -> None:
        self._byte_count += byte_count
        if (elapsed_s := now_s - self._start_s) >= _RATE_INTERVAL_S:
            self.peak_bytes_per_s = max(self.peak_bytes_per_s, self._byte_count / elapsed_s)
            self._start_s, self._byte_count = now_s, 0


class DelayWindow:
    def __init__(self) -> None:
        self.size = float(MIN_REQUEST_SIZE)
        self.in_flight_bytes = 0
        self.timeout_s = _MIN_TIMEOUT_S
        self.is_link_limited = False
        """The last round met a queue or a timeout, so a larger window would not raise the rate."""
        self._meter = RateMeter()
        self._base_delay_s = math.inf
        self._base_expiry_s = math.inf
        self._next_base_delay_s = math.inf
        self._remaining_drain_rounds = 0
        self._drain_size = 0.0
        self._recent_delays_s: deque[float] = deque(maxlen=_JITTER_ROUND_COUNT)
        self._round_start_s = -math.inf
        self._round_delay_s = math.inf
        self._round_peak_bytes = 0

    def get_request_size(self) -> int:
        """Return the length of the next request, or 0 if the window is full."""
        limit = min(self.size, self._drain_size) if self._remaining_drain_rounds > 1 else self.size
        route_s = self._base_delay_s if self._recent_delays_s else 0.0
        request_count = max(_MIN_REQUESTS_PER_WINDOW, route_s / _MAX_REQUEST_WIRE_S)
        size = int(limit / request_count) // MIN_REQUEST_SIZE * MIN_REQUEST_SIZE
        size = min(MAX_REQUEST_SIZE, max(MIN_REQUEST_SIZE, size))
        return size if self.in_flight_bytes + size <= limit else 0

    def record_request(self, length: int) -> None:
        self.in_flight_bytes += length
        self._round_peak_bytes = max(self._round_peak_bytes, self.in_flight_bytes)

    def record_response(self, sent_s: float, now_s: float, byte_count: int, priority: ReadPriority) -> None:
        self._meter.record_bytes(now_s, byte_count)
        # The minimum of a round ignores pauses of either process.
        self._round_delay_s = min(self._round_delay_s, max(now_s - sent_s, 1e-6))
        if sent_s >= self._round_start_s:
            self._finish_round(now_s, priority)

    def record_timeout(self) -> None:
        self.size, self.is_link_limited = float(MIN_REQUEST_SIZE), True
        self.timeout_s = min(_MAX_TIMEOUT_S, self.timeout_s * 2)

    def _finish_round(self, now_s: float, priority: ReadPriority) -> None:
        delay_s = self._round_delay_s
        self._recent_delays_s.append(delay_s)
        self._base_delay_s = min(self._base_delay_s, delay_s)
        self._next_base_delay_s = min(self._next_base_delay_s, delay_s)
        target_s = self._get_target_delay(priority)
        is_queue_empty = delay_s - self._base_delay_s < _EMPTY_QUEUE_FRACTION * target_s
        self.is_link_limited = delay_s - self._base_delay_s >= target_s / 2 or self.size >= MAX_WINDOW_SIZE
        if self._remaining_drain_rounds:
            self._remaining_drain_rounds -= 1
            if not self._remaining_drain_rounds:
                self._base_delay_s = self._next_base_delay_s
                self._renew_base(now_s)
        else:
            # A round's minimum lags one round behind a change, so apply half of it.
            factor = math.sqrt((self._base_delay_s + target_s) / delay_s)
            may_be_slow_link = (
                self._base_delay_s >= _MIN_SLOW_LINK_BASE_S and self._round_peak_bytes < 2 * MIN_REQUEST_SIZE
            )
            if is_queue_empty and not may_be_slow_link:
                factor = max(factor, _EMPTY_QUEUE_GROWTH)
            self._scale_window(factor)
            if is_queue_empty:
                self._renew_base(now_s)
            elif now_s >= self._base_expiry_s:
                self._remaining_drain_rounds = _DRAIN_ROUND_COUNT
                self._drain_size = max(
                    MIN_REQUEST_SIZE, _DRAIN_SHARE * self.size * self._base_delay_s / delay_s
                )
        self.timeout_s = min(_MAX_TIMEOUT_S, max(_MIN_TIMEOUT_S, 4 * delay_s))
        self._round_start_s, self._round_delay_s = now_s, math.inf
        self._round_peak_bytes = self.in_flight_bytes

    def _get_target_delay(self, priority: ReadPriority) -> float:
        changes_s = [abs(second - first) for first, second in pairwise(self._recent_delays_s)]
        jitter_s = statistics.median_low(changes_s or [0.0])
        route_target_s = max(_MIN_TARGET_FRACTION * self._base_delay_s, _JITTER_FACTOR * jitter_s)
        # The windows' own queue can raise both, so their effect has a limit.
        return max(TARGET_DELAYS_S[priority], min(route_target_s, max(TARGET_DELAYS_S.values())))

    def _scale_window(self, factor: float) -> None:
        was_full = self._round_peak_bytes * 2 >= self.size
        size = self.size * min(2.0 if was_full else 1.0, max(0.5, factor))
        min_share_size = MIN_SHARE * self._meter.peak_bytes_per_s * self._round_delay_s
        self.size = min(MAX_WINDOW_SIZE, max(MIN_REQUEST_SIZE, size, min(min_share_size, self.size)))

    def _renew_base(self, now_s: float) -> None:
        self._base_expiry_s = now_s + max(_MIN_BASE_LIFETIME_S, _BASE_LIFETIME_ROUNDS * self._base_delay_s)
        self._next_base_delay_s = math.inf
