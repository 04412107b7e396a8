"""Compares the remaining work of learners with their stage's deadlines. See journal/slow-learners.md."""

import math
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator.leader.deadlines import SAFETY_FACTOR
from livestage.coordinator.leader.fleet import StageWorkers
from livestage.protocol.catch_up import CatchUpEstimate
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

TRIAL_S = 2 * TIMEOUTS.demotion_s
"""The time to start another learner and to measure its rate."""
MIN_GAIN_FRACTION = 0.1
"""An end time that moves earlier by less than this fraction of the remaining time has not improved."""


class StageDeadlines(NamedTuple):
    """In seconds from now. A deadline that has passed is negative, and a missing one is infinite."""

    stall_s: float
    """Until fewer than `QUORUM_SIZE` hosts have a holder."""
    loss_s: float
    """Until no host has one."""


def find_stage_deadlines(stage: StageWorkers, unix_time: float) -> StageDeadlines:
    host_times_s: dict[str, float] = {}
    for worker in stage.get_live_holders():
        time_left_s = (worker.member.drain_deadline or math.inf) - unix_time
        host_times_s[worker.host] = max(time_left_s, host_times_s.get(worker.host, -math.inf))
    times_s = [*[-math.inf] * QUORUM_SIZE, *sorted(host_times_s.values())]
    return StageDeadlines(times_s[-QUORUM_SIZE], times_s[-1])


class LearnerPace:
    """The one rule that decides that a learner is too slow, so that its stage tries another server."""

    def __init__(self) -> None:
        self._late_s = 0.0
        """For how long the learner has been measured as late, without improving on `_end_time`."""
        self._end_time = math.inf
        self._overdue_s = 0.0
        """For how long the stage's deadline has been in the past."""
        self._samples: deque[tuple[float, float]] = deque()
        """The time and `copy_s` of estimates in the last `TIMEOUTS.trend_s`. Both ascend."""

    @property
    def is_slow(self) -> bool:
        return self._late_s >= TIMEOUTS.demotion_s

    def reset_lateness(self) -> None:
        self._late_s, self._end_time = 0.0, math.inf

    def handle_tick(
        self,
        now: float,
        estimate: CatchUpEstimate,
        deadlines: StageDeadlines,
        handoff_s: float,
        is_measuring: bool,
    ) -> None:
        """`is_measuring` is false while the estimate reflects other learners' use of the same link."""
        self._record_sample(now, estimate)
        self._overdue_s = self._overdue_s + TIMEOUTS.tick_s if deadlines.stall_s <= 0 else 0.0
        if not self._is_late(estimate, deadlines, handoff_s):
            self.reset_lateness()
        elif is_measuring and not self.is_slow:
            if now + (1 + MIN_GAIN_FRACTION) * estimate.work_s < self._end_time:
                self._late_s, self._end_time = 0.0, now + estimate.work_s
            self._late_s += TIMEOUTS.tick_s

    def discount_stall(self, estimate: CatchUpEstimate) -> CatchUpEstimate:
        """Return `estimate` without the effect of a slowdown that is shorter than `TIMEOUTS.trend_s`."""
        return (
            replace(estimate, copy_s=min(estimate.copy_s, self._samples[0][1])) if self._samples else estimate
        )

    def _record_sample(self, now: float, estimate: CatchUpEstimate) -> None:
        samples = self._samples
        if not (estimate.is_measured and estimate.copy_s):
            samples.clear()
            return
        while samples and samples[-1][1] >= estimate.copy_s:
            samples.pop()
        samples.append((now, estimate.copy_s))
        while samples[0][0] < now - TIMEOUTS.trend_s:
            samples.popleft()

    def _is_late(self, estimate: CatchUpEstimate, deadlines: StageDeadlines, handoff_s: float) -> bool:
        work_s = estimate.work_s
        # A trial shares the holders' links, so it must not cost a copy that just keeps the stage.
        if not estimate.is_measured or work_s < TRIAL_S or 0 <= deadlines.loss_s - work_s < TRIAL_S:
            return False
        if deadlines.stall_s > 0:
            return SAFETY_FACTOR * work_s + handoff_s > deadlines.stall_s
        # P4's 30 s apply. A trial interrupts a copy but no replay, so only a replay is charged `_overdue_s`.
        limit_s = TIMEOUTS.restart_s - (0.0 if estimate.copy_s else self._overdue_s)
        return work_s > limit_s or 0 < deadlines.loss_s < work_s
