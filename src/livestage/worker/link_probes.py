"""Tracks which members of an adjacent stage answer this worker's `AnnounceRequest`, and how fast."""

import math
from collections.abc import Collection

from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS

PROBE_INTERVAL_S = 0.075
"""Two intervals detect a broken link. See journal/one-failure-detector.md."""
TRAILING_PROBE_INTERVAL_S = 0.19
"""For holders outside the leading replicas, which commits do not wait for, and during handoffs."""
_DELAY_DECAY = 0.9
"""For each step, since the queue that delays answers recurs in each step, however long it is."""


class LinkProbes:
    def __init__(self) -> None:
        self._request_times: dict[str, float] = {}
        """The oldest request to each member since its last answer."""
        self._payload_times: dict[str, float] = {}
        self.answer_times: dict[str, float] = {}
        self._longest_delay_s = 0.0

    @property
    def queue_allowance_s(self) -> float:
        """How long a payload may be queued behind streams. It is 0 unless recent answers were queued."""
        if self._longest_delay_s <= TIMEOUTS.retry_s:
            return 0.0
        return min(OVERDUE_STEP_FACTOR * self._longest_delay_s, TIMEOUTS.max_queue_s)

    def retain_members(self, names: Collection[str]) -> None:
        self._request_times = {name: time for name, time in self._request_times.items() if name in names}
        self._payload_times = {name: time for name, time in self._payload_times.items() if name in names}
        self.answer_times = {name: time for name, time in self.answer_times.items() if name in names}

    def record_request(self, name: str, now: float) -> None:
        self._request_times.setdefault(name, now)

    def record_payload(self, name: str, now: float) -> None:
        self._payload_times[name] = now

    def decay_timeout(self) -> None:
        self._longest_delay_s *= _DELAY_DECAY

    def record_answer(self, name: str, now: float, step_time_s: float) -> None:
        """A member's first answer includes the connection setup, so it is no sample of the delay."""
        request_time = self._request_times.pop(name, None)
        if request_time is not None and name in self.answer_times:
            delay_s = min(now - request_time, max(step_time_s, TIMEOUTS.lag_s))
            self._longest_delay_s = max(delay_s, self._longest_delay_s)
        self.answer_times[name] = now

    def is_answer_overdue(self, name: str, now: float, min_timeout_s: float = PROBE_INTERVAL_S / 2) -> bool:
        """An answer can be queued behind payloads, so each payload restarts the timeout."""
        start_time = max(self._request_times.get(name, now), self._payload_times.get(name, -math.inf))
        return now - start_time > max(min_timeout_s, 2 * self._longest_delay_s)

    def is_silent(self, name: str, now: float) -> bool:
        return self.is_answer_overdue(name, now, TIMEOUTS.silence_s)

    def is_delivering(self, name: str, now: float) -> bool:
        """Return whether payloads of `name` are arriving, or can still be queued ahead of its answer."""
        silent_s = now - self._payload_times.get(name, -math.inf)
        return silent_s < max(TIMEOUTS.lag_s, self._longest_delay_s) or (
            name in self._request_times and not self.is_answer_overdue(name, now)
        )

    def is_reachable(self, name: str, now: float) -> bool:
        unanswered_s = now - self._request_times.get(name, now)
        return name in self.answer_times and unanswered_s < TIMEOUTS.silence_s
