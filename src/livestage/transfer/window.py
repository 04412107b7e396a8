"""Delay-based pacing of bulk reads from one source.

The queue that a copy shares with activations is in the network, and nobody knows the link rate. So
once per round trip the window is scaled by (base + target) / current round-trip time. It settles where
the copy adds `target` seconds of queue, and shrinks when other traffic adds more.
"""

import math

MIN_REQUEST_SIZE = 4 << 10
MAX_REQUEST_SIZE = 1 << 20
MAX_WINDOW_SIZE = 32 << 20
TARGET_DELAY_S = 0.012
URGENT_TARGET_DELAY_S = 0.035
MIN_SHARE = 0.1
"""The fraction of its highest measured rate that a copy keeps under any competition."""
_REQUESTS_PER_WINDOW = 3
_BASE_DELAY_LIFETIME_S = 30.0
_RATE_INTERVAL_S = 0.25
_MIN_TIMEOUT_S = 1.0
_MAX_TIMEOUT_S = 8.0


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
        self._meter = RateMeter()
        self._base_delays_s = [math.inf, math.inf]
        self._base_expiry_s = -math.inf
        self._round_start_s = -math.inf
        self._round_delay_s = math.inf
        self._round_peak_bytes = 0

    def get_request_size(self) -> int:
        """Return the length of the next request, or 0 if the window is full."""
        size = int(self.size / _REQUESTS_PER_WINDOW) // MIN_REQUEST_SIZE * MIN_REQUEST_SIZE
        size = min(MAX_REQUEST_SIZE, max(MIN_REQUEST_SIZE, size))
        return size if self.in_flight_bytes + size <= self.size else 0

    def record_request(self, length: int) -> None:
        self.in_flight_bytes += length
        self._round_peak_bytes = max(self._round_peak_bytes, self.in_flight_bytes)

    def record_response(self, sent_s: float, now_s: float, byte_count: int, is_urgent: bool) -> None:
        delay_s = max(now_s - sent_s, 1e-6)
        self._meter.record_bytes(now_s, byte_count)
        if now_s >= self._base_expiry_s:
            self._base_delays_s = [self._base_delays_s[1], math.inf]
            self._base_expiry_s = now_s + _BASE_DELAY_LIFETIME_S
        self._base_delays_s[1] = min(self._base_delays_s[1], delay_s)
        # The minimum of a round ignores jitter and pauses of either process.
        self._round_delay_s = min(self._round_delay_s, delay_s)
        if sent_s >= self._round_start_s:
            self._finish_round(now_s, URGENT_TARGET_DELAY_S if is_urgent else TARGET_DELAY_S)

    def record_timeout(self) -> None:
        self.size = float(MIN_REQUEST_SIZE)
        self.timeout_s = min(_MAX_TIMEOUT_S, self.timeout_s * 2)

    def _finish_round(self, now_s: float, target_delay_s: float) -> None:
        factor = (min(self._base_delays_s) + target_delay_s) / self._round_delay_s
        was_full = self._round_peak_bytes * 2 >= self.size
        # A round's minimum lags one round behind a change, so apply half of it.
        size = self.size * min(2.0 if was_full else 1.0, max(0.5, math.sqrt(factor)))
        min_share_size = MIN_SHARE * self._meter.peak_bytes_per_s * self._round_delay_s
        self.size = min(MAX_WINDOW_SIZE, max(MIN_REQUEST_SIZE, size, min(min_share_size, self.size)))
        self.timeout_s = min(_MAX_TIMEOUT_S, max(_MIN_TIMEOUT_S, 4 * self._round_delay_s))
        self._round_start_s, self._round_delay_s = now_s, math.inf
        self._round_peak_bytes = self.in_flight_bytes
