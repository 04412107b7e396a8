"""Finds the live holders whose work does not reach commits. Placement does not count them.

Such a holder lacks links or CPU time, withholds a vote, contradicts its peer or is late in
every step. Its own progress ends that, and a new generation does not. `diagnosis.py` says who only waits.

P4's 30 s fit one copy of a large state, but not two in series. So a step that waits for a copy runs once
more, which shows whether another stage needs one too. See journal/reconciler.md.
"""

from livestage.coordinator.context import Context
from livestage.coordinator.leader.assignments import Assignments
from livestage.coordinator.leader.commit_delays import CommitDelays
from livestage.coordinator.leader.committer import MAX_SILENT_RERUNS, Committer, StepVotes, VotePhase
from livestage.coordinator.leader.diagnosis import Diagnosis
from livestage.coordinator.leader.fleet import Fleet, WorkerState, count_hosts
from livestage.coordinator.leader.health import Health, get_current_failure, has_reported_fault
from livestage.coordinator.leader.late_holders import LateHolders
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.neighbor_links import list_adjacent_stages
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import Role, Vote
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import Halt
from livestage.protocol.timeouts import TIMEOUTS


class Effectiveness:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        committer: Committer,
        migrations: Migrations,
        health: Health,
        diagnosis: Diagnosis,
        assignments: Assignments,
    ) -> None:
        self.problems: dict[str, str] = {}
        """Of the ineffective holders."""
        self.tied_holders: dict[int, str] = {}
        """By stage, one of two that differ. Which is wrong shows only once a third has voted."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._committer = committer
        self._migrations = migrations
        self._health = health
        self._diagnosis = diagnosis
        self._assignments = assignments
        self._late_holders = LateHolders(fleet)
        self.commit_delays = CommitDelays(fleet, context.get_time())
        self._unlinked_times: dict[str, float] = {}
        """Since when each holder has reached no holder of an adjacent stage."""
        self._owed_votes: dict[str, tuple[int, float]] = {}
        """The step, and for how long the holder could have voted for it."""
        self._decided_generations: dict[int, int] = {}
        """By stage, the generation in which a holder was last outvoted."""
        self._elapsed_s = 0.0
        """Between the last two calls of `handle_tick`."""
        self._is_tie_lasting = False
        self._blocked_head = state.head
        self._no_copy_time = context.get_time()
        """When the next step last waited for no copy."""
        self._rerun_key = (-1, 0)
        """The head and the generation at the last request for a rerun."""

    def is_step_blocked(self) -> bool:
        """Return whether the next step has lacked holders. Only its commit shows that it has enough."""
        is_due = self._clock.runnable_step > self._state.head
        return is_due and 0 < self._blocked_head == self._state.head

    def is_copy_awaited(self) -> bool:
        return self._context.get_time() - self._no_copy_time > TIMEOUTS.silence_s

    def is_rerun_due(self) -> bool:
        return self._rerun_key == (self._state.head, self._state.generation)

    def handle_vote(self, name: str, stage: int, vote: Vote) -> None:
        self._late_holders.handle_vote(name, stage, vote.step, self._context.get_time())

    def handle_faulty_vote(self, name: str) -> None:
        if (stage := self._fleet.workers[name].member.stage) is not None:
            self._decided_generations[stage] = self._state.generation
            self.problems.pop(self.tied_holders.pop(stage, name), None)

    def handle_commit(self) -> None:
        now, waits_s = self._context.get_time(), self._committer.quorum_waits_s
        head, step_time_s = self._state.head, self._clock.step_time_s or 0.0
        stages = range(len(self._fleet.stages))
        is_wait_expected = bool(self._diagnosis.starved_stages) or any(map(self._has_serial_shards, stages))
        delays = self._late_holders.find_delays(head, waits_s, self._list_unraced_holders())
        self._late_holders.handle_commit(head, delays, step_time_s, now, is_wait_expected)
        self.commit_delays.handle_commit(self._late_holders.list_delays(delays, step_time_s), now)
        self._no_copy_time, self.tied_holders, self._is_tie_lasting = now, {}, False

    def handle_tick(self, halt: Halt | None, elapsed_s: float) -> None:
        self._elapsed_s = elapsed_s
        now, counted = self._context.get_time(), self._committer.get_counted_votes()
        is_overdue = (self._clock.get_running_s(now) or 0.0) > self._health.get_stuck_timeout()
        self._record_ties(counted)
        self._record_copies(counted, is_overdue)
        if is_overdue and (halt is not None or self.is_copy_awaited() or self._lacks_working_holders()):
            self._clock.record_outage(now)  # Without evidence of a fault, the job may be that slow.
        if is_overdue or self._fleet.get_short_stages() or self._diagnosis.starved_stages:
            self._blocked_head = self._state.head
        holders = {w.member.name for stage in self._fleet.stages for w in stage.holders if w.is_live}
        for records in (self._unlinked_times, self._owed_votes):
            for name in records.keys() - holders:
                del records[name]
        self._late_holders.expire_evidence(now)
        is_due, is_stuck = (
            self._clock.runnable_step > self._state.head,
            self._health.get_stuck_time() is not None,
        )
        awaited_stages = [
            index for index in range(len(counted)) if is_due and self._lacks_votes(index, counted)
        ]
        delaying_names = self._diagnosis.find_delaying_holders(counted, awaited_stages, is_stuck)
        old_problems = self.problems
        self.problems = {
            name: old_problems[name] for name in self._late_holders.evidence_times if name in old_problems
        }
        for index, stage in enumerate(self._fleet.stages):
            self._record_silent_sources(index, old_problems)
            for worker in stage.get_live_holders():
                name = worker.member.name
                self._record_links(worker, index)
                if name in counted[index]:
                    self._owed_votes.pop(name, None)
                else:
                    self._record_vote(worker, bool(counted[index]), name in delaying_names)
                if problem := self._find_problem(name, index, is_overdue or name in old_problems):
                    self.problems[name] = problem
                    if name not in old_problems:
                        self._report_problem(name, index)

    def _list_unraced_holders(self) -> set[str]:
        """Return the holders that compute a shard's only result."""
        if self._context.job.computations_per_shard > 1:
            return set()
        assignments = map(self._assignments.get_next_assignment, range(len(self._fleet.stages)))
        return {name for assignment in assignments for names in assignment.reducers for name in names}

    def _report_problem(self, name: str, stage: int) -> None:
        """It is an incident only if commits may depend on the holder."""
        self._context.environment.log_event("holder_ineffective", worker=name, problem=self.problems[name])
        holders = self._fleet.stages[stage].get_live_holders()
        if count_hosts(w for w in holders if w.member.name not in self.problems) < QUORUM_SIZE:
            others = (w for w in self._fleet.workers.values() if w.is_live and not w.member.drain)
            plan = f"no server is free to replace it in stage {stage}"
            if self._fleet.stages[stage].learners or any(w.member.role is Role.SPARE for w in others):
                plan = f"another server takes over stage {stage}"
            self._context.report_incident("stage_stuck", f"{name} {self.problems[name]}; {plan}")

    def _find_problem(self, name: str, stage: int, is_overdue: bool) -> str | None:
        now, timeout_s = self._context.get_time(), self._health.get_stuck_timeout()
        step, owed_s = self._owed_votes.get(name, (0, 0.0))
        if name in self._diagnosis.excluded_names:
            return "gets no CPU time"
        if now - self._unlinked_times.get(name, now) > timeout_s:
            return "reaches no holder of an adjacent stage"
        if is_overdue and owed_s > timeout_s / 2:
            return f"casts no vote for step {step}"
        if self._is_tie_lasting and name in self._list_tied_holders(stage):
            return f"and another holder compute different results for step {self._state.head + 1}"
        return "delays every commit" if name in self._late_holders.evidence_times else None

    def _list_tied_holders(self, stage: int) -> list[str]:
        """If the stage's further holders have not decided the tie either, only one of them counts."""
        if (tied := self.tied_holders.get(stage)) is None:
            return []
        others = [
            w.member.name for w in self._fleet.stages[stage].get_live_holders() if w.member.name != tied
        ]
        return [tied, *others[1:]] if self._committer.rerun_count > MAX_SILENT_RERUNS else [tied]

    def _record_links(self, worker: WorkerState, stage: int) -> None:
        """An adjacent stage's only holder is the likelier cause of a missing link."""
        adjacent = (self._fleet.stages[index] for index in list_adjacent_stages(self._fleet, stage))
        is_linked = worker.report is None or worker.report.has_reached_neighbors
        if is_linked or any(item.is_short_of_holders() for item in adjacent):
            self._unlinked_times.pop(worker.member.name, None)
        else:
            self._unlinked_times.setdefault(worker.member.name, self._context.get_time())

    def _record_silent_sources(self, stage: int, problems: dict[str, str]) -> None:
        """Holders without a link to their assigned sources commit each step only once it is overdue."""
        holders = self._fleet.stages[stage].get_live_holders() if self._health.get_stuck_time() else []
        if names := [w.member.name for w in holders if w.report and w.report.has_silent_source]:
            now, late_times = self._context.get_time(), self._late_holders.evidence_times
            self._clock.record_outage(now)
            adjacent = (self._fleet.stages[index] for index in list_adjacent_stages(self._fleet, stage))
            is_source_blamed = any(w.member.name in problems for item in adjacent for w in item.holders)
            if count_hosts(holders) == QUORUM_SIZE and not is_source_blamed:
                blamed = [worker.member.name for worker in holders if worker.member.name in late_times]
                late_times[(blamed or names)[0]] = now

    def _record_vote(self, worker: WorkerState, has_votes: bool, is_delaying: bool) -> None:
        name = worker.member.name
        step, owed_s = self._owed_votes.get(name, (self._state.head + 1, 0.0))
        if worker.version >= step:
            self._owed_votes.pop(name, None)
        elif get_current_failure(worker, self._state):
            if has_votes:  # The batch is not the cause.
                self._owed_votes[name] = (step, self._health.get_stuck_timeout())
        elif is_delaying:
            self._owed_votes[name] = (step, owed_s + self._elapsed_s)

    def _lacks_votes(self, stage: int, counted: StepVotes) -> bool:
        has_quorum = self._fleet.is_quorum(counted[stage]) and stage not in self.tied_holders
        return not has_quorum or bool(self._committer.find_unconfirmed_groups(stage))

    def _record_ties(self, counted: StepVotes) -> None:
        """A single tie can be a transient fault, but a stage that lacks holders needs one anyway."""
        committer = self._committer
        if committer.phase is VotePhase.RERUN_DUE:
            self.tied_holders = {
                stage: self.tied_holders.get(stage) or next(reversed(counted[stage]))
                for stage in committer.tied_stages
                if counted[stage] and self._decided_generations.get(stage) != self._state.generation
            }
            lacks_holders = any(map(self._has_serial_shards, self.tied_holders))
            self._is_tie_lasting = lacks_holders or committer.rerun_count > 0

    def _record_copies(self, counted: StepVotes, is_overdue: bool) -> None:
        now, stages = self._context.get_time(), self._fleet.stages
        learners = ((item, self._fleet.workers[name]) for name, item in self._migrations.running.items())
        copying = {
            m.stage for m, w in learners if m.is_converging and w.is_live and w.version < self._state.head
        }
        is_awaited = any(
            not self._fleet.is_quorum(counted[s]) or s in self._committer.tied_stages for s in copying
        )
        if not is_awaited or self._clock.get_running_s(now) is None:
            self._no_copy_time = now
        if is_overdue and all(counted) and self.is_copy_awaited() and self._rerun_key[0] != self._state.head:
            others = (stage for index, stage in enumerate(stages) if index not in copying)
            if any(count_hosts(stage.get_live_holders()) == QUORUM_SIZE for stage in others):
                self._rerun_key = (self._state.head, self._state.generation)
                self._context.environment.log_event("step_rerun_during_copy", step=self._state.head + 1)

    def _lacks_working_holders(self) -> bool:
        def is_working(worker: WorkerState) -> bool:
            is_linked = worker.report is not None and worker.report.has_reached_neighbors
            has_head = worker.version >= self._state.head
            return is_linked and has_head and not has_reported_fault(worker, self._state)

        holders = (stage.get_unstarved_holders() for stage in self._fleet.stages)
        return any(count_hosts(filter(is_working, workers)) < QUORUM_SIZE for workers in holders)

    def _has_serial_shards(self, stage: int) -> bool:
        return self._assignments.lacks_leading_holders(stage, self._state.head + 1)
