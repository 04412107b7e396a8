"""Delays each step while a learner would otherwise reach the head too late, or never.

The learner's estimate gives the step period with which it arrives in time. The delay approaches the missing
part of that period gradually, because slower steps also leave the copy more of the link.
"""

import math

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState
from livestage.coordinator.leader.migrations import MigrationPhase, Migrations
from livestage.protocol.catch_up import CatchUpEstimate
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

DELAY_INCREMENT_S = 0.04
SOFT_MAX_DELAY_S = 0.32
MAX_DELAY_S = 2.0
"""Delays beyond `SOFT_MAX_DELAY_S` are used only if they meet a deadline at which commits would stop."""
SAFETY_FACTOR = 1.25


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
    def __init__(self, context: Context, fleet: Fleet, migrations: Migrations) -> None:
        self.delay_s = 0.0
        """The time between a commit and the start of the next step."""
        self._context = context
        self._fleet = fleet
        self._migrations = migrations
        self._adjustment_time = -math.inf
        self._replaced_stages: set[int] = set()
        """Those whose leavers, at the last adjustment, waited only for a gap between two steps."""

    def handle_tick(self, step_time_s: float, step_period_s: float) -> None:
        now = self._context.get_time()
        if now - self._adjustment_time < TIMEOUTS.silence_s:
            return
        self._adjustment_time = now
        replaced = {index for index, stage in enumerate(self._fleet.stages) if _has_replaced_leaver(stage)}
        needed_s = max(self._find_stage_delay(stage, step_time_s) for stage in self._fleet.stages)
        if replaced:
            needed_s = max(needed_s, self.delay_s, SOFT_MAX_DELAY_S * bool(replaced & self._replaced_stages))
        if not self.delay_s and step_time_s + needed_s <= step_period_s:
            needed_s = 0.0  # The feed leaves that gap anyway.
        delay_s = round(min(needed_s, max(self.delay_s + DELAY_INCREMENT_S, self.delay_s * SAFETY_FACTOR)), 3)
        if delay_s != self.delay_s:
            self._context.environment.log_event("throttle_changed", delay_s=delay_s)
        self.delay_s, self._replaced_stages = delay_s, replaced

    def _find_stage_delay(self, stage: StageWorkers, step_time_s: float) -> float:
        learners = [worker for worker in stage.learners if self._is_catching_up(worker)]
        if not learners:
            return 0.0
        holders = [worker.member for worker in stage.get_live_holders()]
        missing_count = QUORUM_SIZE - sum(member.drain is None for member in holders)
        estimates = [self._migrations.running[worker.member.name].progress.estimate for worker in learners]
        if missing_count > 0:
            unix_time = self._context.environment.get_unix_time()
            times_left_s = [(member.drain_deadline or unix_time) - unix_time for member in holders]
            time_left_s = min((time_s for time_s in times_left_s if time_s > 0), default=None)
            delays_s = sorted(compute_delay(estimate, step_time_s, time_left_s) for estimate in estimates)
            return delays_s[:missing_count][-1] if len(holders) >= QUORUM_SIZE else 0.0
        # A learner that could not keep up as a holder is helped only as a stage's new third holder.
        return max(
            compute_delay(estimate, step_time_s, None)
            if estimate.replay_step_s <= SAFETY_FACTOR * step_time_s
            or (missing_count == 0 and worker.member.last_version == NO_VERSION)
            else 0.0
            for worker, estimate in zip(learners, estimates, strict=True)
        )

    def _is_catching_up(self, worker: WorkerState) -> bool:
        is_converging = self._migrations.get_phase(worker.member.name) is MigrationPhase.CONVERGING
        return worker.is_live and worker.member.drain is None and is_converging


def _has_replaced_leaver(stage: StageWorkers) -> bool:
    holders = stage.get_live_holders()
    return not stage.learners and len(holders) > sum(w.member.drain is None for w in holders) >= QUORUM_SIZE
