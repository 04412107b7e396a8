"""Delays each step while a learner would otherwise reach the head too late, or never.

The learner's estimate gives the step period with which it arrives in time. The delay approaches the missing
part of that period gradually, because slower steps also leave the copy more of the link. The delay that a
deadline requires (`deadlines.py`) applies at once if the stage could be lost, or the deadline is near.

A delay follows the previous commit. That would end the overlap of steps with `update_delay`, so those are
listed at intervals of their usual period plus the delay.
"""

import math

from livestage.coordinator.context import Context
from livestage.coordinator.leader.deadlines import (
    MAX_PLANNED_DELAY_S,
    MIN_HANDOFF_S,
    SAFETY_FACTOR,
    compute_handoff_time,
    compute_planned_delay,
    should_hold_head,
)
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState, count_hosts
from livestage.coordinator.leader.learner_pace import find_stage_deadlines
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.step_clock import StepClock
from livestage.protocol.catch_up import CatchUpEstimate
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

DELAY_INCREMENT_S = 0.04
SOFT_MAX_DELAY_S = 0.32
MAX_DELAY_S = 2.0
"""Delays beyond `SOFT_MAX_DELAY_S` are used only if they meet a deadline at which commits would stop."""
RAMP_DURATION_S = 20.0
"""The gradual delay takes almost this long to reach `MAX_DELAY_S`."""


def compute_delay(estimate: CatchUpEstimate, step_time_s: float, time_left_s: float | None) -> float:
    """Return the delay that a learner needs. Without a deadline, it should arrive within `absence_s`."""
    limit_s = time_left_s or TIMEOUTS.absence_s
    period_s = estimate.compute_step_period(
        max(limit_s - TIMEOUTS.deadline_margin_s, limit_s / 2) / SAFETY_FACTOR
    )
    soft_delay_s = min(SOFT_MAX_DELAY_S, SAFETY_FACTOR * period_s - step_time_s)
    can_meet_deadline = time_left_s is not None and period_s < math.inf
    return max(0.0, soft_delay_s, min(MAX_DELAY_S, period_s - step_time_s) if can_meet_deadline else 0.0)


class Throttle:
    def __init__(self, context: Context, fleet: Fleet, clock: StepClock, migrations: Migrations) -> None:
        self.delay_s = 0.0
        """The time that is added to the period of steps."""
        self.priority_stages: set[int] = set()
        """Those whose learners have priority over exports, because steps are delayed for a deadline."""
        self._context = context
        self._fleet = fleet
        self._clock = clock
        self._migrations = migrations
        self._step_time_s: float | None = None
        """Without the delay. The clock cannot measure that while overlapped steps are delayed."""
        self._gradual_delay_s = 0.0
        self._delay_end_time = -math.inf
        self._adjustment_time = -math.inf
        self._starved_stages: set[int] = set()
        self._replaced_stages: set[int] = set()
        """Those whose leavers, at the last adjustment, waited only for a gap between two steps."""

    def get_step_delay(self) -> float:
        """Return the delay of the step after the head, which exceeds `delay_s` after that has fallen."""
        if self._clock.get_running_s(self._context.get_time()) is None:
            return self.delay_s
        return max(self.delay_s, self._delay_end_time - self._clock.last_commit_time)

    def get_listing_wait(self, head: int) -> float:
        """Return the time until a further step may be listed, which is infinite if a commit must precede."""
        clock, update_delay = self._clock, self._context.job.update_delay
        if not self.delay_s:
            return 0.0
        if clock.runnable_step > head + update_delay:
            return math.inf
        if update_delay:
            start_time = clock.last_listing_time + (self._step_time_s or 0.0)
        else:
            start_time = clock.last_commit_time
        return start_time + self.delay_s - self._context.get_time()

    def handle_tick(self, head: int) -> None:
        now, stages = self._context.get_time(), self._fleet.stages
        if not (self.delay_s and self._context.job.update_delay and self._step_time_s):
            self._step_time_s = self._clock.step_time_s
        if now < self._clock.last_commit_time + self.delay_s:
            self._delay_end_time = now
        if now - self._adjustment_time >= TIMEOUTS.silence_s:
            self._adjustment_time = now
            self._adjust_gradual_delay()
        deadline_delay_s = max(self._find_deadline_delay(index, head) for index in range(len(stages)))
        if deadline_delay_s < MAX_PLANNED_DELAY_S and self._is_within_feed_gap(deadline_delay_s):
            deadline_delay_s = 0.0
        delay_s = max(self._gradual_delay_s, round(max(deadline_delay_s, self._find_handoff_delay()), 2))
        if delay_s != self.delay_s:
            self._context.environment.log_event("throttle_changed", delay_s=delay_s)
        self.delay_s = delay_s
        # Exports yield before the delay reaches the stall that a planned change may add.
        indexes = range(len(stages)) if delay_s > TIMEOUTS.lag_s / 2 else ()
        self.priority_stages = {
            index
            for index in indexes
            if count_hosts(_list_staying_holders(stages[index])) < QUORUM_SIZE
            and self._list_times_left(stages[index])
            and self._list_estimates(stages[index])
        }

    def _adjust_gradual_delay(self) -> None:
        old_delay_s = self._gradual_delay_s
        replaced = {index for index, stage in enumerate(self._fleet.stages) if _has_replaced_leaver(stage)}
        needed_s = max(map(self._find_gradual_delay, self._fleet.stages))
        self._starved_stages = set(filter(self._is_starved, range(len(self._fleet.stages))))
        if self._starved_stages:
            needed_s = max(needed_s, min(MAX_DELAY_S, self._step_time_s or 0.0))
        if replaced and not self._context.job.is_sharded:  # With shards, a leaver needs no gap.
            needed_s = max(needed_s, old_delay_s, SOFT_MAX_DELAY_S * bool(replaced & self._replaced_stages))
        if self._is_within_feed_gap(needed_s):
            needed_s = 0.0
        limit_s = max(old_delay_s + DELAY_INCREMENT_S, old_delay_s * SAFETY_FACTOR)
        self._gradual_delay_s, self._replaced_stages = round(min(needed_s, limit_s), 3), replaced

    def _find_handoff_delay(self) -> float:
        """A successor can lag by a whole step. With long steps, that is too much for a single stall."""
        if not self._replaced_stages or self._context.job.is_sharded:
            return 0.0
        if not any(_has_replaced_leaver(self._fleet.stages[index]) for index in self._replaced_stages):
            return 0.0
        return max(0.0, min(MAX_PLANNED_DELAY_S, (self._step_time_s or 0.0) - MAX_PLANNED_DELAY_S))

    def _is_within_feed_gap(self, delay_s: float) -> bool:
        return not self.delay_s and (self._step_time_s or 0.0) + delay_s <= self._clock.step_period_s

    def _find_deadline_delay(self, index: int, head: int) -> float:
        stage = self._fleet.stages[index]
        if not (times_left_s := self._list_times_left(stage)):
            return 0.0
        staying, estimates = _list_staying_holders(stage), self._list_estimates(stage)
        handoff_s = compute_handoff_time(self._context.manifest.state_sizes[index])
        missing_count = QUORUM_SIZE - count_hosts(staying)
        if missing_count <= 0:
            can_retire = count_hosts(w for w in staying if w.version >= head) >= QUORUM_SIZE
            return 0.0 if can_retire or times_left_s[0] > MIN_HANDOFF_S else MAX_PLANNED_DELAY_S
        if not estimates or stage.is_short_of_holders():
            return 0.0
        step_time_s = self._step_time_s or 0.0
        overlap_s = max(0.0, (self._clock.step_latency_s or 0.0) - step_time_s)
        loss_s = max(
            times_left_s[-1], find_stage_deadlines(stage, self._context.environment.get_unix_time()).loss_s
        )
        can_hold = not (staying or self._is_trial_pending(stage, loss_s))
        if can_hold and should_hold_head(estimates, step_time_s, loss_s, handoff_s + overlap_s):
            return self._context.get_time() + loss_s - self._clock.last_commit_time
        quorum_left_s = times_left_s[-missing_count:][0]
        if staying and quorum_left_s > RAMP_DURATION_S:
            return 0.0
        delays_s = (compute_planned_delay(item, step_time_s, quorum_left_s - handoff_s) for item in estimates)
        return sorted(delays_s)[:missing_count][-1]

    def _is_trial_pending(self, stage: StageWorkers, loss_s: float) -> bool:
        """Return whether no learner would keep the stage, and there is time to find a faster server first."""
        copies = [self._migrations.running[w.member.name] for w in stage.learners if self._is_catching_up(w)]
        are_all_late = all(copy.progress.estimate.work_s > loss_s for copy in copies)
        return loss_s > RAMP_DURATION_S and are_all_late and not all(copy.is_slow for copy in copies)

    def _find_gradual_delay(self, stage: StageWorkers) -> float:
        if not (estimates := self._list_estimates(stage)):
            return 0.0
        holders, step_time_s = stage.get_live_holders(), self._step_time_s or 0.0
        missing_count = QUORUM_SIZE - count_hosts(w for w in holders if w.member.drain is None)
        if missing_count > 0:
            time_left_s = min(self._list_times_left(stage), default=None)
            delays_s = sorted(compute_delay(estimate, step_time_s, time_left_s) for estimate in estimates)
            return 0.0 if stage.is_short_of_holders() else delays_s[:missing_count][-1]
        if self._context.job.is_sharded:
            return 0.0  # Its replay is short, and any delay ends the overlap of a step with the last commit.
        # A learner that could not keep up as a holder is helped only as a stage's new third holder.
        return max(
            compute_delay(estimate, step_time_s, None)
            if estimate.replay_step_s <= SAFETY_FACTOR * step_time_s
            or (missing_count == 0 and worker.member.last_version == NO_VERSION)
            else 0.0
            for worker, estimate in zip(filter(self._is_catching_up, stage.learners), estimates, strict=True)
        )

    def _is_starved(self, index: int) -> bool:
        """Return whether the streams of two holders leave their learners too little of the links.

        That lasts until those learners are holders, since the delay itself improves their estimates.
        """
        stage, step_time_s = self._fleet.stages[index], self._step_time_s or math.inf
        holder_count, estimates = len(stage.holders), self._list_estimates(stage)
        if not estimates or holder_count >= self._context.job.target_holder_count:
            return False
        return index in self._starved_stages or (
            holder_count == QUORUM_SIZE
            and not self._clock.was_recently_idle(self._context.get_time())
            and all(item.compute_time_to_head(step_time_s) > TIMEOUTS.absence_s for item in estimates)
        )

    def _list_times_left(self, stage: StageWorkers) -> list[float]:
        """Return the seconds to each future deadline of a live holder, in ascending order."""
        deadlines = [w.member.drain_deadline for w in stage.holders if w.member.drain_deadline and w.is_live]
        if not deadlines:
            return []
        unix_time = self._context.environment.get_unix_time()
        return sorted(deadline - unix_time for deadline in deadlines if deadline > unix_time)

    def _list_estimates(self, stage: StageWorkers) -> list[CatchUpEstimate]:
        learners = filter(self._is_catching_up, stage.learners)
        return [self._migrations.running[worker.member.name].progress.estimate for worker in learners]

    def _is_catching_up(self, worker: WorkerState) -> bool:
        copy = self._migrations.running[worker.member.name]  # A deferred one has measured no rate.
        return worker.is_live and copy.is_converging and not copy.is_deferred


def _has_replaced_leaver(stage: StageWorkers) -> bool:
    holders = stage.get_live_holders()
    staying = [worker for worker in holders if worker.member.drain is None]
    return not stage.learners and len(holders) > len(staying) and count_hosts(staying) >= QUORUM_SIZE


def _list_staying_holders(stage: StageWorkers) -> list[WorkerState]:
    return [
        worker
        for worker in stage.get_live_holders()
        if worker.member.drain is None and (worker.report is None or worker.report.disk_error is None)
    ]
