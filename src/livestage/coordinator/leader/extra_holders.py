"""Gives a stage that commits wait for a further holder. When that ends, the stage's worst holder is retired.

That one remedy serves a stage that is stuck, tied, failing on one server or slowed by one server.

P4's 30 s fit one copy of a large state, but not two in series. So a step that waits for a copy runs once
more, which shows whether another stage needs one too. See journal/overlapping-faults.md.
"""

import math
from collections import Counter

from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import Committer, StepVotes
from livestage.coordinator.leader.fleet import Fleet, WorkerState, count_hosts
from livestage.coordinator.leader.health import Health, has_reported_fault
from livestage.coordinator.leader.migrations import MigrationPhase, Migrations
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import Halt, HaltReason
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS, compute_backoff

MAX_EXTRA_HOLDERS = 3


class ExtraHolders:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        committer: Committer,
        migrations: Migrations,
        health: Health,
    ) -> None:
        self.counts: dict[int, int] = {}
        """Stage to its holders beyond `holders_per_stage`. The last stage needed one most recently."""
        self.disconnected_holders: set[str] = set()
        """Those that lacked a link within their stage since `counts` was empty. They retire first."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._committer = committer
        self._migrations = migrations
        self._health = health
        self._added_time = self._needed_time = context.get_time()
        self._added_step = self._tied_generation = 0
        self._slow_times: dict[int, float] = {}
        """Since when each commit has waited for the stage's second vote."""
        self._slow_counts: Counter[int] = Counter()
        self._slow_request_times: dict[int, float] = {}
        """When each stage last got a further holder because of a slow one."""
        self._single_vote_s = [0.0] * context.job.stage_count
        """For how long each stage has lacked its second vote while all had their first, in any generation."""
        self._relay_times: dict[int, float] = {}
        """Since when only one of the stage's holders has reached the adjacent stages."""
        self._copy_times: dict[int, float] = {}
        """When each stage last had a learner that was catching up."""
        self._no_copy_time = context.get_time()
        """When the next step last waited for no copy."""
        self._rerun_key = (-1, 0)
        """The head and the generation at the last request for a rerun."""

    def is_copy_awaited(self) -> bool:
        return self._context.get_time() - self._no_copy_time > TIMEOUTS.silence_s

    def get_stuck_stages(self) -> set[int]:
        """Return the stages whose learners the running step may wait for, whatever the target of holders."""
        return set(self.counts) if self._state.head < self._added_step else set()

    def is_rerun_due(self) -> bool:
        return self._rerun_key == (self._state.head, self._state.generation)

    def handle_commit(self, step_time_s: float) -> None:
        """A slow holder also delays its replica in other stages, so only the likeliest stage is chosen."""
        now, waits_s = self._context.get_time(), self._committer.quorum_waits_s
        self._no_copy_time, self._single_vote_s = now, [0.0] * len(self._single_vote_s)
        is_steady, share = self._is_fleet_steady(), 1 / OVERDUE_STEP_FACTOR
        is_synchronous = is_steady and not self._fleet.is_compute_bound(step_time_s)
        limit_s = max(TIMEOUTS.tick_s, step_time_s * (share if is_synchronous else 1 - share))
        if any(map(self._has_serial_shards, range(len(self._fleet.stages)))):
            waits_s = {}  # Commits wait for holders with several shards, which are not slow.
        self._slow_times = {
            s: self._slow_times.get(s, now) for s, wait_s in waits_s.items() if wait_s > limit_s
        }
        if is_steady:
            self._slow_counts = Counter({stage: self._slow_counts[stage] for stage in self._slow_times})
        due = [
            stage
            for stage, slow_time in self._slow_times.items()
            if now - slow_time > compute_backoff(TIMEOUTS.trend_s, 2 * self._slow_counts[stage])
            and not self._are_donors_slow(stage)
        ]
        if due and not self.counts:
            stage = max(due, key=lambda index: waits_s[index] + self._get_busy_spread(index))
            self._slow_times[stage] = self._slow_request_times[stage] = now
            self._slow_counts[stage] += 1
            self._add_holder(stage, 1, f"has a holder that delays each step by {waits_s[stage]:.2f} s")

    def handle_member(self, member: Member) -> None:
        """In a fleet without spares, a needless request takes another stage's server."""
        if member.stage not in self.counts:
            return
        if member.drain is DrainKind.QUARANTINE:  # The tie is decided.
            self.counts = {stage: count for stage, count in self.counts.items() if stage != member.stage}
            self._tied_generation = self._state.generation
        elif member.role is Role.HOLDER:  # A new holder needs time to compute its shards.
            self._added_time = self._context.get_time()

    def handle_tick(self, halt: Halt | None) -> None:
        now, cause = self._context.get_time(), f"lacks two equal votes for step {self._state.head + 1}"
        counted = self._committer.get_counted_votes()
        self._record_copies(counted)
        self._record_outage(halt)
        if self._committer.rerun_count and self._state.generation != self._tied_generation:
            self._tied_generation = self._state.generation
            for stage in filter(self._has_serial_shards, self._committer.incomplete_stages):
                self._add_holder(stage, 1, cause)  # Each rerun restarts the timer that would find this stage.
            for stage in self._committer.tied_stages:
                # A single tie can be a transient fault, but a stage that lacks holders needs one anyway.
                if self._has_serial_shards(stage) or self._committer.rerun_count > 1:
                    # A tie that stays without a learner has a third holder that does not vote.
                    is_lasting = self._committer.rerun_count > 2 and not self._is_copying(stage)
                    self._add_holder(stage, 1 + (is_lasting and self._has_serial_shards(stage)), cause)
        if halt is not None and halt.reason is HaltReason.MODEL_ERROR:
            holders = self._fleet.stages[halt.stages[0]].get_live_holders()
            if len(halt.last_holders) < len(holders) and self._committer.get_counted_votes()[halt.stages[0]]:
                self._add_holder(halt.stages[0], 1, cause)  # The fault is the server's, not the batch's.
        elif self._is_step_stuck() and now - self._added_time > self._health.get_stuck_timeout():
            self._added_time = now
            if (stuck_stage := self._find_stuck_stage(counted)) is not None:
                self._add_holder(stuck_stage, MAX_EXTRA_HOLDERS, cause)
        self._check_stages_without_redundancy(counted, cause)
        self._check_relaying_stages()
        self._check_gradient_links()
        if self._state.head < self._added_step or any(map(self._has_new_learner, self.counts)):
            self._needed_time = now
        elif now - self._needed_time > TIMEOUTS.trend_s:
            self.counts, self.disconnected_holders = {}, set()

    def _check_stages_without_redundancy(self, counted: StepVotes, cause: str) -> None:
        """Once every stage has a vote, all inputs exist, so a missing vote is the fault of its own stage."""
        now, timeout_s = self._context.get_time(), self._health.get_stuck_timeout()
        is_overdue = all(counted) and (self._clock.get_running_s(now) or 0.0) > timeout_s
        for index, stage in enumerate(self._fleet.stages):
            is_covered = index in self.counts or self._is_copying(index)
            if is_covered or count_hosts(stage.get_live_holders()) != QUORUM_SIZE:
                self._single_vote_s[index] = 0.0
                continue
            if self._fleet.is_quorum(counted[index]):
                self._single_vote_s[index] = 0.0
            elif all(counted):
                self._single_vote_s[index] += TIMEOUTS.tick_s
            if is_overdue and self._single_vote_s[index] > timeout_s / 2:
                self._add_holder(index, 1, cause)
            elif is_overdue and self.is_copy_awaited() and self._rerun_key[0] != self._state.head:
                self._rerun_key = (self._state.head, self._state.generation)
                self._context.environment.log_event("step_rerun_during_copy", step=self._state.head + 1)

    def _check_relaying_stages(self) -> None:
        """Relayed inputs keep a step from being stuck, but all votes then depend on one holder."""
        now, job = self._context.get_time(), self._context.job
        for index, stage in enumerate(self._fleet.stages if job.data_parallel_size == 1 else ()):
            holders = stage.get_live_holders()
            connected = [w for w in holders if w.report is None or w.report.has_reached_neighbors]
            if not count_hosts(holders) > count_hosts(connected) == 1:
                self._relay_times.pop(index, None)
            elif now - self._relay_times.setdefault(index, now) > self._health.get_stuck_timeout():
                self._needed_time = now
                limit = min(MAX_EXTRA_HOLDERS, max(1, len(holders) + 1 - job.target_holder_count))
                if self.counts.get(index, 0) < limit:
                    self._add_holder(index, limit, "has only one holder that reaches the adjacent stages")

    def _check_gradient_links(self) -> None:
        """Holders without a link to each other commit each step only once it is overdue."""
        now = self._context.get_time()
        for index, stage in enumerate(self._fleet.stages if self._health.get_stuck_time() else ()):
            holders = stage.get_live_holders()
            if names := {w.member.name for w in holders if w.report and w.report.has_silent_gradient_source}:
                self._clock.record_outage(now)
                if count_hosts(holders) == QUORUM_SIZE:
                    self.disconnected_holders |= names
                    self._needed_time = now
                    if index not in self.counts:
                        self._add_holder(index, 1, "has holders that do not reach each other")

    def _record_copies(self, counted: StepVotes) -> None:
        now, is_awaited = self._context.get_time(), False
        for index, stage in enumerate(self._fleet.stages):
            if any(map(self._is_catching_up, stage.learners)):
                self._copy_times[index] = now
                is_awaited |= (
                    not self._fleet.is_quorum(counted[index]) or index in self._committer.tied_stages
                )
        if not is_awaited or self._clock.get_running_s(now) is None:
            self._no_copy_time = now

    def _record_outage(self, halt: Halt | None) -> None:
        """An overdue step without evidence of a fault is a valid sample, since the job may be that slow."""
        if (self._clock.get_running_s(self._context.get_time()) or 0.0) <= self._health.get_stuck_timeout():
            return
        lacks_holders = any(
            count_hosts(filter(self._can_run_next_step, stage.get_live_holders())) < QUORUM_SIZE
            for stage in self._fleet.stages
        )
        if halt is not None or lacks_holders or self.is_copy_awaited():
            self._clock.record_outage(self._context.get_time())

    def _can_run_next_step(self, worker: WorkerState) -> bool:
        is_connected = worker.report is not None and worker.report.has_reached_neighbors
        has_head = worker.version >= self._state.head
        return is_connected and has_head and not has_reported_fault(worker, self._state)

    def _is_copying(self, stage: int) -> bool:
        """It stays true during the learner's promotion."""
        return self._context.get_time() - self._copy_times.get(stage, -math.inf) < TIMEOUTS.silence_s

    def _is_step_stuck(self) -> bool:
        """With shards, a stuck step's work is first repeated within each stage, which needs no copy."""
        timeout_s = self._health.get_stuck_timeout()
        if self._context.job.data_parallel_size > 1:
            timeout_s += min(timeout_s, TIMEOUTS.deadline_margin_s)
        return (self._health.get_stuck_time() or 0.0) > timeout_s

    def _is_fleet_steady(self) -> bool:
        """Otherwise a healthy holder can be half as fast, because it serves a further member."""
        return not self.counts and not any(
            stage.learners or any(worker.member.drain for worker in stage.holders)
            for stage in self._fleet.stages
        )

    def _are_donors_slow(self, slow_stage: int) -> bool:
        """Return whether a further holder could only come from a stage that needs it for the same reason."""
        if any(w.is_live and w.member.role is Role.SPARE for w in self._fleet.workers.values()):
            return False
        min_time = self._context.get_time() - TIMEOUTS.max_backoff_s
        request_times = [
            self._slow_request_times.get(index, -math.inf)
            for index, stage in enumerate(self._fleet.stages)
            if index != slow_stage and len(stage.get_live_holders()) > QUORUM_SIZE
        ]
        return min(request_times, default=-math.inf) > min_time

    def _has_serial_shards(self, stage: int) -> bool:
        holder_count = len(self._fleet.stages[stage].get_live_holders())
        return QUORUM_SIZE <= holder_count < self._context.job.leading_holder_count

    def _has_new_learner(self, stage: int) -> bool:
        return any(w.is_live and w.member.last_version < 0 for w in self._fleet.stages[stage].learners)

    def _get_busy_spread(self, stage: int) -> float:
        times_s = [worker.step_busy_s for worker in self._fleet.stages[stage].holders]
        return max(times_s) - min(times_s)

    def _find_stuck_stage(self, counted: StepVotes) -> int | None:
        """Return the first stage that lacks votes and has no learner yet, preferring evidence of a fault."""
        if any(stage.are_all_computing() for stage in self._fleet.stages):
            return None  # The batch is the cause, and would delay a further holder too.
        candidates = []
        for index, stage_votes in enumerate(counted):
            if not self._fleet.is_quorum(stage_votes) or self._committer.find_unconfirmed_groups(index):
                stage = self._fleet.stages[index]
                working_count = count_hosts(filter(self._is_ready, stage.get_live_holders()))
                has_learner = self._is_copying(index)
                extra_count = self.counts.get(index, 0)
                candidates.append(
                    (working_count >= QUORUM_SIZE, has_learner, extra_count, working_count, index)
                )
        if not candidates or min(candidates)[1]:
            return None
        return min(candidates)[-1]

    def _is_catching_up(self, learner: WorkerState) -> bool:
        is_converging = self._migrations.get_phase(learner.member.name) is MigrationPhase.CONVERGING
        return learner.is_live and is_converging and learner.version < self._state.head

    def _is_ready(self, worker: WorkerState) -> bool:
        """Return whether a holder has the head, and reports no reason why the next step is stuck."""
        report = worker.report
        is_idle = report is not None and not (report.is_waiting_for_input or report.is_computing)
        return is_idle and worker.version >= self._state.head and not has_reported_fault(worker, self._state)

    def _add_holder(self, stage: int, limit: int, cause: str) -> None:
        count = self.counts.get(stage, 0)
        others = {index: other_count for index, other_count in self.counts.items() if index != stage}
        self.counts = others | {stage: count + (count < limit)}
        if count < limit:
            self._added_time, self._added_step = self._context.get_time(), self._state.head + 1
            self._context.report_incident("stage_stuck", f"stage {stage} {cause}; it gets a learner")
