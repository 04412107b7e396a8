"""The one failure detector for workers. It affects liveness only.

responsive <-> unresponsive (tensors are routed around it) <-> silent (it is replaced)
"""

import enum
import statistics
from typing import NamedTuple

from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS

_GAP_DECAY = 0.98
"""For each tick. A pause raises the worker's own timeout for a few seconds."""
_GAP_LIFETIME_FACTOR = 20
"""Longer gaps come from longer steps, and recur only in the steps with the largest batches."""


class LivenessPhase(enum.IntEnum):
    RESPONSIVE = 0
    UNRESPONSIVE = 1
    SILENT = 2


class Liveness:
    __slots__ = ("_heard_time", "_longest_gap_s", "acknowledged_time", "phase")

    def __init__(self, heard_time: float, is_live: bool) -> None:
        self.phase = LivenessPhase.RESPONSIVE if is_live else LivenessPhase.SILENT
        self._heard_time = self.acknowledged_time = heard_time
        self._longest_gap_s = TIMEOUTS.lag_s

    def get_silent_s(self, now: float) -> float:
        """A worker that is heard but acknowledges no view is silent too."""
        is_silent = self.phase is LivenessPhase.SILENT
        return now - (min(self._heard_time, self.acknowledged_time) if is_silent else self._heard_time)

    def record_heartbeat(self, now: float, is_acknowledgement: bool, skipped_count: int) -> float:
        """Return the time since the previous heartbeat, without the ticks that the worker has skipped."""
        gap_s, self._heard_time = now - self._heard_time - skipped_count * TIMEOUTS.tick_s, now
        decay = _GAP_DECAY ** (1 + skipped_count)
        self._longest_gap_s = max(min(gap_s, TIMEOUTS.retry_s), self._longest_gap_s * decay)
        if is_acknowledgement:
            self.acknowledged_time = now
        return gap_s

    def allow_slow_heartbeat(self, now: float) -> None:
        """A spare sends fewer heartbeats than a member, until it has the view that makes it one."""
        if self.phase is not LivenessPhase.SILENT:
            self._heard_time = max(self._heard_time, now - TIMEOUTS.silence_s / 2)

    def update_phase(self, now: float, is_member: bool, interval_s: float, common_delay_s: float) -> None:
        now -= common_delay_s
        silent_s = now - self._heard_time
        timeout_s = TIMEOUTS.silence_s if is_member else TIMEOUTS.demotion_s
        lag_s = TIMEOUTS.lag_s * max(1.0, self._longest_gap_s / TIMEOUTS.tick_s)
        if silent_s >= timeout_s or now - self.acknowledged_time >= TIMEOUTS.demotion_s:
            self.phase = LivenessPhase.SILENT
        elif is_member and silent_s >= lag_s + (interval_s - TIMEOUTS.tick_s):
            self.phase = LivenessPhase.UNRESPONSIVE
        else:
            self.phase = LivenessPhase.RESPONSIVE


class _GapSeries(NamedTuple):
    longest_s: float
    end_time: float
    is_recurring: bool
    """Whether several gaps exceeded `TIMEOUTS.retry_s`. One outage of the leader's link causes only one."""

    def has_expired(self, now: float) -> bool:
        lifetime_s = max(TIMEOUTS.trend_s, self.is_recurring * _GAP_LIFETIME_FACTOR * self.longest_s)
        return now - self.end_time >= min(lifetime_s, TIMEOUTS.absence_s)


class CommonDelay:
    """Gaps in most holders' heartbeats come from saturated links, which a failover would load further."""

    def __init__(self) -> None:
        self.delay_s = 0.0
        """It extends the timeouts of every worker."""
        self._series: dict[str, _GapSeries] = {}

    def record_gap(self, name: str, gap_s: float, interval_s: float, now: float) -> None:
        """A gap counts if it can make a worker with the heartbeat interval `interval_s` unresponsive."""
        if TIMEOUTS.lag_s + interval_s - TIMEOUTS.tick_s < gap_s < TIMEOUTS.max_queue_s:
            old = self._series.get(name, _GapSeries(0.0, now, False))
            is_recurring = old.is_recurring or min(gap_s, old.longest_s) > TIMEOUTS.retry_s
            self._series[name] = _GapSeries(max(gap_s, old.longest_s), now, is_recurring)

    def update_delay(self, now: float, holder_count: int, min_delay_s: float) -> None:
        """A recurring gap counts several times, since it grows with each further subscriber of a holder."""
        self._series = {name: item for name, item in self._series.items() if not item.has_expired(now)}
        gaps_s = [
            item.longest_s * (OVERDUE_STEP_FACTOR if item.is_recurring else 1)
            for item in self._series.values()
        ]
        delay_s = statistics.median(gaps_s) if 2 * len(gaps_s) > holder_count else 0.0
        self.delay_s = max(min_delay_s, min(delay_s, TIMEOUTS.max_queue_s))
