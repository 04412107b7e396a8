"""Which steps may run, and when recent steps started and committed."""

import bisect
import math
import statistics
from collections import deque

from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS

_SAMPLE_COUNT = 9


class StepClock:
    def __init__(self, head: int, now: float) -> None:
        self.runnable_step = head
        """The last step that views list."""
        self.step_time_s: float | None = None
        """The median time from a step becoming runnable, as the next step, to its commit."""
        self.step_latency_s: float | None = None
        """The median time from a step's start to its commit. With overlapped steps, it exceeds `step_time_s`.

        Timeouts derive from it, since the first step after a fault overlaps no other.
        """
        self.step_period_s = math.inf
        """The median time between two commits."""
        self.last_listing_time = -math.inf
        self._head = head
        self._start_time = self._idle_end_time = now
        self._commit_times = [now]
        """Of consecutive steps that end at the head. The first can be the start of the term."""
        self._early_start_time = now
        """When the step after the head could start, if it overlaps its predecessor."""
        self._listing_times: dict[int, float] = {}
        self._samples: deque[tuple[float, float, float]] = deque(maxlen=_SAMPLE_COUNT)
        self._outage_step, self._outage_time = 0, now

    @property
    def last_commit_time(self) -> float:
        return self._commit_times[-1]

    @property
    def has_samples(self) -> bool:
        """If false, `step_time_s` is at most the part of one step that followed an outage."""
        return bool(self._samples)

    def get_running_s(self, now: float) -> float | None:
        """Return for how long the step after the head has been runnable, if it is."""
        return now - self._start_time if self.runnable_step > self._head else None

    def compute_mean_period(self, now: float) -> float:
        """Return the recent mean time between two commits, or the time since the last if that is longer."""
        periods_s = [sample[-1] for sample in self._samples] or [math.inf]
        return max(statistics.fmean(periods_s), now - self.last_commit_time) or math.inf

    def was_recently_idle(self, now: float) -> bool:
        """Return whether no step was runnable at some time in the last `TIMEOUTS.lag_s`."""
        return self.runnable_step == self._head or now - self._idle_end_time < TIMEOUTS.lag_s

    def is_mid_step(self, now: float) -> bool:
        """Return whether a change of holders would now discard work. A stuck step has none to discard."""
        running_s = self.get_running_s(now)
        limit_s = max(TIMEOUTS.trend_s, OVERDUE_STEP_FACTOR * (self.step_latency_s or 0.0))
        return running_s is not None and TIMEOUTS.tick_s < running_s < limit_s

    def get_recent_head(self, now: float) -> int:
        """Return the version that a holder must have in order not to be late."""
        return self.get_head_at(now - TIMEOUTS.lag_s, 0)

    def get_head_at(self, time: float, default: int) -> int:
        """Return the head at `time`, or `default` if that is before this leader's term."""
        index = bisect.bisect_right(self._commit_times, time)
        return self._head - (len(self._commit_times) - index) if index else default

    def add_runnable_step(self, now: float) -> None:
        if self.runnable_step == self._head:
            self._start_time = self._idle_end_time = now
        self.runnable_step += 1
        self._listing_times[self.runnable_step] = self.last_listing_time = now

    def limit_runnable_steps(self, last_step: int) -> None:
        self.runnable_step = min(self.runnable_step, last_step)

    def record_outage(self, now: float) -> None:
        """Exclude the step after the head from the medians, from which timeouts are derived."""
        self._outage_step, self._outage_time = self._head + 1, now

    def record_commit(self, now: float, is_overlapped: bool) -> None:
        early_start_time = max(self._listing_times.pop(self._head + 1), self._early_start_time)
        if self._outage_step != self._head + 1:
            latency_s = now - (early_start_time if is_overlapped else self._start_time)
            self._samples.append((now - self._start_time, latency_s, now - self.last_commit_time))
            medians_s = map(statistics.median, zip(*self._samples, strict=True))
            self.step_time_s, self.step_latency_s, period_s = medians_s
            self.step_period_s = period_s or math.inf
        elif not self._samples:
            self.step_time_s = self.step_latency_s = now - self._outage_time
        self._early_start_time = max(self.last_commit_time, self._outage_time)
        self._head, self._start_time = self._head + 1, now
        self._commit_times.append(now)
        del self._commit_times[: max(0, bisect.bisect_right(self._commit_times, now - TIMEOUTS.trend_s) - 1)]
