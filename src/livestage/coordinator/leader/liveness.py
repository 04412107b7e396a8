"""The one failure detector for workers. It affects liveness only.

responsive <-> unresponsive (tensors are routed around it) <-> silent (it is replaced)
"""

import enum
import statistics

from livestage.protocol.timeouts import TIMEOUTS

_GAP_DECAY = 0.98
"""For each tick. A pause raises the worker's own timeout for a few seconds."""


class LivenessPhase(enum.IntEnum):
    RESPONSIVE = 0
    UNRESPONSIVE = 1
    SILENT = 2


class Liveness:
    __slots__ = ("_acknowledged_time", "_heard_time", "_longest_gap_s", "phase")

    def __init__(self, heard_time: float, is_live: bool) -> None:
        self.phase = LivenessPhase.RESPONSIVE if is_live else LivenessPhase.SILENT
        self._heard_time = self._acknowledged_time = heard_time
        self._longest_gap_s = TIMEOUTS.lag_s

    def get_silent_s(self, now: float) -> float:
        """A worker that is heard but acknowledges no view is silent too."""
        is_silent = self.phase is LivenessPhase.SILENT
        return now - (min(self._heard_time, self._acknowledged_time) if is_silent else self._heard_time)

    def record_heartbeat(self, now: float, is_acknowledgement: bool, skipped_count: int) -> float:
        """Return the time since the previous heartbeat, without the ticks that the worker has skipped."""
        gap_s, self._heard_time = now - self._heard_time - skipped_count * TIMEOUTS.tick_s, now
        decay = _GAP_DECAY ** (1 + skipped_count)
        self._longest_gap_s = max(min(gap_s, TIMEOUTS.retry_s), self._longest_gap_s * decay)
        if is_acknowledgement:
            self._acknowledged_time = now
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
        if silent_s >= timeout_s or now - self._acknowledged_time >= TIMEOUTS.demotion_s:
            self.phase = LivenessPhase.SILENT
        elif is_member and silent_s >= lag_s + (interval_s - TIMEOUTS.tick_s):
            self.phase = LivenessPhase.UNRESPONSIVE
        else:
            self.phase = LivenessPhase.RESPONSIVE


class CommonDelay:
    """Gaps in most holders' heartbeats come from saturated links, which a failover would load further."""

    def __init__(self) -> None:
        self.delay_s = 0.0
        """It extends the timeouts of every worker."""
        self._gaps: dict[str, tuple[float, float]] = {}
        """Each holder's longest gap in a recent series, and the end of the last."""

    def record_gap(self, name: str, gap_s: float, interval_s: float, now: float) -> None:
        """A gap counts if it can make a worker with the heartbeat interval `interval_s` unresponsive."""
        if TIMEOUTS.lag_s + interval_s - TIMEOUTS.tick_s < gap_s < TIMEOUTS.deadline_margin_s:
            self._gaps[name] = (max(gap_s, self._gaps.get(name, (0.0, now))[0]), now)

    def update_delay(self, now: float, holder_count: int) -> None:
        self._gaps = {name: gap for name, gap in self._gaps.items() if now - gap[1] < TIMEOUTS.trend_s}
        is_common = 2 * len(self._gaps) > holder_count
        self.delay_s = statistics.median(gap_s for gap_s, _ in self._gaps.values()) if is_common else 0.0
