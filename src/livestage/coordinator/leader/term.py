"""One term of leadership. It passes events between the leader's parts, and stores their proposals.

starting (step 1 waits for servers to join) -> leading -> stopped
"""

import enum
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.context import Context
from livestage.coordinator.leader.assignments import Assignments
from livestage.coordinator.leader.commands import TicketIssuer
from livestage.coordinator.leader.committer import Committer, VoteCheck, VotePhase
from livestage.coordinator.leader.compute_upgrade import ComputeUpgrade
from livestage.coordinator.leader.controls import Controls, get_last_runnable_step
from livestage.coordinator.leader.coordinator_changes import CoordinatorChanges
from livestage.coordinator.leader.diagnosis import Diagnosis
from livestage.coordinator.leader.effectiveness import Effectiveness
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.health import Health
from livestage.coordinator.leader.membership import Membership, MembershipChange
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.progress import add_commit, add_layout
from livestage.coordinator.leader.reachability import Reachability
from livestage.coordinator.leader.reruns import Reruns
from livestage.coordinator.leader.retraining import Retrainer
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.leader.rollbacks import Rollbacks
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.leader.slow_steps import is_step_slow
from livestage.coordinator.leader.splits import Splits
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.leader.throttle import Throttle
from livestage.coordinator.leader.views import Views
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.replica import LogReplica
from livestage.coordinator.schema import Progress, StoredState, encode_value, get_step_key
from livestage.coordinator.transactions import Draft, TransactionWriter
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import BatchResponse, Heartbeat, Role, Vote
from livestage.protocol.metadata import MetadataStore
from livestage.protocol.records import CommitRecord
from livestage.protocol.status import JobState
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.batch_fetcher import MAX_PUSHED_BATCH_BYTES


class TermPhase(enum.Enum):
    STARTING = "starting"
    LEADING = "leading"
    STOPPED = "stopped"


class Leader:
    def __init__(
        self,
        context: Context,
        store: MetadataStore,
        state: StoredState,
        peers: Peers,
        pending: PendingBatches,
        log: LogAccess,
        replica: LogReplica,
        on_stored: Callable[[StoredState], None],
        on_conflict: Callable[[], None],
        on_split: Callable[[], None],
    ) -> None:
        self.phase = TermPhase.LEADING if state.head else TermPhase.STARTING
        context.set_revision(state.settings.revision)
        self.context = context
        self.state = state
        self.writer = TransactionWriter(
            context, store, state, self._build_draft, self._handle_applied, on_conflict
        )
        self.clock = StepClock(state.head, context.get_time())
        self.fleet = Fleet(context, state, set(peers.list_workers()))
        self.log_reader = replica.log_reader
        self.sequencer = Sequencer(context, state, self.writer, peers, pending, log, self.log_reader)
        self.committer = Committer(context, state, self.fleet, log)
        self.tickets = TicketIssuer(context, state)
        self.controls = Controls(context, state, self.fleet, self.committer.discard_votes)
        self.revisions = Revisions(context, state, self.fleet, self.sequencer)
        self.splits = Splits(context, state, self.fleet, self.clock, self.sequencer, self.revisions, on_split)
        self._retrainer = Retrainer(context, state, self.sequencer, self.log_reader)
        self.compute_upgrade = ComputeUpgrade(context, state, self.fleet, self.revisions)
        self.rollbacks = Rollbacks(context, state, self.fleet, self._retrainer)
        self.coordinator_changes = CoordinatorChanges(context, state, peers)
        self.diagnosis = Diagnosis(context, state, self.fleet)
        self.migrations = Migrations(context, state, self.fleet)
        self.health = Health(
            context, state, peers, self.fleet, self.clock, self.committer, self.compute_upgrade
        )
        self.assignments = Assignments(
            context, state, self.fleet, self.clock, self.committer, self.health, self.diagnosis
        )
        self._reruns = Reruns(context, state, self.fleet)
        self.reachability = Reachability(context, self.fleet)
        self.effectiveness = Effectiveness(
            context,
            state,
            self.fleet,
            self.clock,
            self.committer,
            self.migrations,
            self.health,
            self.diagnosis,
            self.assignments,
        )
        self.membership = Membership(
            context,
            state,
            self.fleet,
            self.clock,
            self.committer,
            self.migrations,
            self.diagnosis,
            self.effectiveness,
            self.reachability,
            self.assignments,
            self.revisions,
        )
        self.throttle = Throttle(context, self.fleet, self.clock, self.migrations)
        self._views = Views(
            context,
            state,
            self.fleet,
            self.clock,
            self.migrations,
            self.throttle,
            self.assignments,
            self._reruns,
            self.diagnosis,
            self.effectiveness,
            self.reachability,
            self.revisions,
        )
        self._pending = pending
        self._replica = replica
        self._on_stored = on_stored
        self._is_pass_scheduled = self._was_commit_last = False
        self._write_time = context.get_time()
        self._startable_time = math.inf
        self._missed_deadlines: set[str] = set()
        self._reviewed_change_count = self._unreviewed_tick_count = 0

    def start(self) -> None:
        self._replica.add_records(self.state.commits.values())
        self.sequencer.update_reserved_step()
        self._add_runnable_steps()
        self._views.publish_members(self.fleet.workers)
        self._handle_applied()
        self.sequencer.handle_tick()

    def stop(self) -> None:
        self.phase = TermPhase.STOPPED
        self.writer.stop()

    def handle_repeat(self, sender: str, heartbeat: Heartbeat) -> bool:
        """Return true if `heartbeat` shows only that `sender` is live. Its report then counts as lost."""
        has_last_view = self._views.sender.has_last_view(sender, heartbeat)
        return has_last_view and self.fleet.handle_repeated_heartbeat(sender, heartbeat)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        has_last_view = self._views.sender.has_last_view(sender, heartbeat)
        worker = self.fleet.handle_heartbeat(sender, heartbeat, has_last_view)
        if worker is None:
            if sender in self.fleet.registrations:
                self._request_pass()
            return
        if not has_last_view or heartbeat.is_lease_requested:
            self._views.sender.repeat_view(sender, heartbeat.has_missed_view and not has_last_view)
        member = worker.member
        self.migrations.record_progress(worker)
        is_promotable = member.role is Role.LEARNER and worker.version >= self.state.progress.retention_floor
        is_new_drain = heartbeat.drain_remaining_s is not None and member.drain is None
        former_members = () if member.stage is None else self.fleet.stages[member.stage].former_members
        if (
            is_promotable
            or is_new_drain
            or (former_members and any(w.member.is_retiring for w in former_members))
        ):
            self._request_pass()

    def handle_vote(self, sender: str, vote: Vote) -> None:
        worker = self.fleet.find_voter(sender, vote)
        if worker is None or worker.member.stage is None:
            self.context.environment.log_event("stale_vote_ignored", worker=sender, step=vote.step)
            return
        self._apply_vote_checks(self.committer.handle_vote(sender, worker.member.stage, vote))
        self.assignments.handle_vote(sender, vote)
        self.effectiveness.handle_vote(sender, worker.member.stage, vote)
        if vote.step > self.state.head:
            if self.committer.has_enough_votes():
                self.writer.request_write()
        elif any(holder.member.drain for holder in self.fleet.stages[worker.member.stage].holders):
            self._request_pass()

    def handle_request(self) -> None:
        """Start storing what an operator's request has queued."""
        self.writer.request_write()
        if self.membership.has_edits():
            self._request_pass()

    def handle_tick(self) -> None:
        if self.fleet.update_liveness(self.clock.was_recently_idle(self.context.get_time())):
            self.membership.request_pass()
        self.sequencer.handle_tick()
        self.migrations.handle_tick(self.diagnosis.excluded_names)
        self._unreviewed_tick_count += 1
        elapsed_s = self._unreviewed_tick_count * TIMEOUTS.tick_s
        has_changed = self.fleet.change_count != self._reviewed_change_count
        # A leader that is behind with its reads spaces its reviews, which are then partly out of date.
        backlog_s = min(TIMEOUTS.retry_s, self.context.environment.get_backlog_s())
        if elapsed_s >= max(backlog_s, 0.0 if has_changed else self.fleet.get_review_interval()):
            self._reviewed_change_count, self._unreviewed_tick_count = self.fleet.change_count, 0
            self._review_fleet(elapsed_s)
        else:
            self._publish_steps()
        self.writer.request_write()

    def _review_fleet(self, elapsed_s: float) -> None:
        """Do the periodic work that reads every worker."""
        unusable_names = filter(self.migrations.is_cooling_down, self.migrations.failures)
        if self.diagnosis.handle_tick({*unusable_names, *self.reachability.list_undialable_workers()}):
            self.membership.request_pass()
        self._apply_vote_checks(
            self.committer.handle_tick(self.clock.step_latency_s or 0.0, self.effectiveness.is_copy_awaited())
        )
        self.throttle.handle_tick(self.state.head)
        has_next_batch = self.get_batch(self.state.head + 1) is not None
        halt = self.health.handle_tick(has_next_batch, bool(self.diagnosis.starved_stages))
        self.effectiveness.handle_tick(halt, elapsed_s)
        self._reruns.handle_tick()
        self.compute_upgrade.handle_tick()
        self.revisions.handle_tick()
        self.rollbacks.handle_tick()
        self._retrainer.submit_batches()
        self._report_missed_deadlines()
        self._add_runnable_steps()
        self._views.publish_members(self.reachability.update_targets(self.migrations.list_idle_stages()))

    def list_slow_stages(self) -> tuple[int, ...]:
        """Return the stages in which every holder of a shard still runs model code of an overdue step."""
        stages = [] if self.health.get_stuck_time() is None else self.fleet.stages
        return tuple(
            index
            for index, stage in enumerate(stages)
            if is_step_slow(stage, self.state.head, self.assignments.get_next_assignment(index))
        )

    def check_invariants(self) -> None:
        head, runnable_step = self.state.head, self.clock.runnable_step
        check_invariant(
            head <= runnable_step <= min(self.state.last_step, head + self.context.job.pipeline_depth),
            "views list stored steps",
        )
        for part in (self.fleet, self.committer, self.migrations):
            part.check_invariants()

    def _apply_vote_checks(self, vote_checks: list[VoteCheck]) -> None:
        recent_head = self.clock.get_recent_head(self.context.get_time()) if vote_checks else 0
        for name, step, is_faulty in vote_checks:
            if is_faulty:
                self.membership.request_quarantine(name, step)
                self.effectiveness.handle_faulty_vote(name)
            else:
                self.fleet.record_matching_vote(name, step, is_late=step <= recent_head)

    def _request_pass(self) -> None:
        self.membership.request_pass()
        if not self._is_pass_scheduled:
            self._is_pass_scheduled = True
            self.context.environment.call_later(self.membership.get_pass_delay(), self._start_pass)

    def _start_pass(self) -> None:
        self._is_pass_scheduled = False
        self.writer.request_write()

    def _build_draft(self, draft: Draft) -> None:
        """Add one proposal, since each reads what the others write. Commits and passes take turns."""
        if self.fleet.get_rollback_evidence() is not None:
            self.controls.add_command(draft)  # A worker that reports falsely can still be revoked.
            self.tickets.add_tickets(draft)
            return
        if self.splits.add_commit(draft):
            return
        proposers = [self._add_commit, self._add_membership_change][:: -1 if self._was_commit_last else 1]
        any(
            propose(draft)
            for propose in (
                self._add_new_plans,
                self._add_rollback_change,
                self._add_first_layout,
                self.controls.add_command,
                *proposers,
                self._add_floor,
            )
        )
        self._was_commit_last = schema.HEAD_KEY in draft.counters
        self.tickets.add_tickets(draft)
        if schema.TAIL_KEY not in draft.counters and self.coordinator_changes.add_change(draft):
            return
        self.sequencer.add_accepted_batches(draft)
        # Archiving joins another write. Confirmations of the term do not count, or polling would prevent it.
        if draft.counters or self.context.get_time() - self._write_time > TIMEOUTS.retry_s:
            self.sequencer.add_archived_records(draft)
        if draft.counters:
            self._write_time = self.context.get_time()

    def _add_new_plans(self, draft: Draft) -> bool:
        if not self._add_revision(draft):
            return False
        progress = replace(self.state.progress, shard_layouts=())
        if self.revisions.can_change_results():
            progress = replace(progress, spike_baselines=Progress().spike_baselines)
        self._add_progress(draft, progress)
        self._add_generation(draft)
        return True

    def _add_first_layout(self, draft: Draft) -> bool:
        if self.phase is not TermPhase.LEADING or not self.assignments.layouts.is_first_layout_missing:
            return False
        draft.counters[schema.MEMBERSHIP_VERSION_KEY] = self.state.membership_version + 1
        self._add_progress(
            draft, replace(self.state.progress, shard_layouts=(self.assignments.choose_layout(),))
        )
        return True

    def _add_rollback_change(self, draft: Draft) -> bool:
        """Only the start and the cancellation of a pending rollback change the plans of steps."""
        if (stored := self.rollbacks.add_change(draft)) is not None and not stored.is_loading:
            self._add_generation(draft)
        return stored is not None

    def _add_generation(self, draft: Draft) -> None:
        draft.counters[schema.GENERATION_KEY] = self.state.generation + 1
        draft.on_applied.append(self._handle_new_plans)

    def _add_revision(self, draft: Draft) -> bool:
        """A revision discards the running step, so it waits for the next commit if one is coming."""
        if not self.revisions.is_due or self.state.get_pending_rollback():
            return False
        job_state = self.health.get_job_state(self.health.find_halt())
        is_progressing = job_state is JobState.RUNNING and self.health.get_stuck_time() is None
        is_step_running = self.state.head < self.clock.runnable_step and not self._was_commit_last
        if is_step_running and is_progressing and not self.diagnosis.starved_stages:
            return False
        return self.revisions.add_revision(draft)

    def _handle_new_plans(self) -> None:
        self.sequencer.update_reserved_step()
        last_step = get_last_runnable_step(self.state, self.context.job)
        is_layout_missing = self.assignments.layouts.is_first_layout_missing
        self.clock.limit_runnable_steps(self.state.head if is_layout_missing else last_step)
        self.committer.discard_votes()
        self.assignments.discard_steps()
        self._views.publish_members()
        self._request_pass()

    def _add_commit(self, draft: Draft) -> bool:
        state = self.state
        if state.head == self.clock.runnable_step or not self.sequencer.can_commit_step():
            return False
        if (record := self.committer.propose_commit()) is not None:
            progress = replace(state.progress, retention_floor=self._compute_retention_floor())
            progress = add_commit(progress, record, self.context.job, state.settings.last_skipped_step)
            if self.context.job.has_auto_layout:
                progress = add_layout(progress, self.assignments.choose_layout(), self.context.job)
            draft.counters[schema.HEAD_KEY] = record.step
            draft.puts[get_step_key(schema.COMMIT_PREFIX, record.step)] = encode_value(record)
            self.sequencer.add_commit(draft, record)
            if (rollback := state.get_pending_rollback()) is not None:
                self._retrainer.add_retraining(draft, rollback)
            self._add_progress(draft, progress)
            draft.on_applied.append(partial(self._handle_commit, record))
        elif self.committer.phase is VotePhase.RERUN_DUE:
            draft.counters[schema.GENERATION_KEY] = state.generation + 1
            draft.on_applied.append(self.committer.handle_rerun)
        elif self.effectiveness.is_rerun_due():
            draft.counters[schema.GENERATION_KEY] = state.generation + 1
        return bool(draft.counters)

    def _add_membership_change(self, draft: Draft) -> bool:
        if (change := self.membership.propose_change(draft)) is None:
            return False
        if change.changed or change.removed:
            draft.counters[schema.MEMBERSHIP_VERSION_KEY] = self.state.membership_version + 1
            puts, base_members = schema.encode_members(self.state.base_members, change.members)
            draft.puts |= puts
            draft.on_applied.append(partial(setattr, self.state, "base_members", base_members))
        # An edit has added its reply, which must see the new membership.
        draft.on_applied.insert(0, partial(self._handle_membership_change, change))
        return True

    def _add_floor(self, draft: Draft) -> bool:
        """Raise the floor without a commit, for a promotion, or so that holders free space for a rollback."""
        awaited_floor = min(self.fleet.iterate_awaited_floors(), default=None)
        if self.state.get_active_rollback() is not None:
            awaited_floor = self.state.progress.retention_floor + 1
        if awaited_floor is not None and (floor := self._compute_retention_floor()) >= awaited_floor:
            draft.counters[schema.MEMBERSHIP_VERSION_KEY] = self.state.membership_version + 1
            self._add_progress(draft, replace(self.state.progress, retention_floor=floor))
        return bool(draft.counters)

    def _compute_retention_floor(self) -> int:
        """It trails the head, so that a learner near the head is above it, unless a learner waits for it.

        A restart replays the steps after it, so it trails by fewer than `max_lag_steps` if those are slow.
        """
        floor, limit = self.state.progress.retention_floor, self.fleet.compute_floor_limit()
        now = self.context.get_time()
        recent_head = self.clock.get_head_at(now - TIMEOUTS.silence_s, floor)
        old_head = self.clock.get_head_at(now - TIMEOUTS.demotion_s, floor)
        lagging_head = max(old_head, self.state.head + 1 - self.context.job.max_lag_steps)
        trailing_floor = min(limit, recent_head, lagging_head)
        return max(
            floor, trailing_floor, *(item for item in self.fleet.iterate_awaited_floors() if item <= limit)
        )

    def _add_progress(self, draft: Draft, progress: Progress) -> None:
        draft.puts[schema.PROGRESS_KEY] = encode_value(progress)
        draft.on_applied.append(partial(setattr, self.state, "progress", progress))

    def _handle_commit(self, record: CommitRecord) -> None:
        self.sequencer.handle_commit(record)
        self.clock.record_commit(self.context.get_time(), self.context.job.update_delay > 0)
        self._replica.add_records([record])
        self._apply_vote_checks(self.committer.handle_commit(record))
        self.assignments.handle_commit(record)
        self.effectiveness.handle_commit()
        self._schedule_listing()
        if any(worker.member.drain for stage in self.fleet.stages for worker in stage.holders):
            self._request_pass()

    def _handle_membership_change(self, change: MembershipChange) -> None:
        self.state.members = change.members
        self.fleet.apply_members(change.changed, change.removed)
        for member in change.changed:
            self.migrations.handle_member(member)
        self.membership.handle_change(change)
        self._views.publish_members([*(member.name for member in change.changed), *change.removed])

    def _handle_applied(self) -> None:
        self._on_stored(self.state)
        self._retrainer.submit_batches()
        self._publish_steps()

    def _schedule_listing(self) -> None:
        """A throttle delay is shorter than a tick at first, so its end has a timer."""
        if 0 < (wait_s := self.throttle.get_listing_wait(self.state.head)) < math.inf:
            self.context.environment.call_later(wait_s, self._publish_steps)

    def _publish_steps(self) -> None:
        if self.phase is not TermPhase.STOPPED:
            self._add_runnable_steps()
            self._views.publish_steps()

    def get_batch(self, step: int) -> memoryview | None:
        if not self.state.head < step <= self.state.last_step:
            return None
        return self._pending.get_payload(step, self.state.get_batch_record(step).batch_digest)

    def _add_runnable_steps(self) -> None:
        """A small batch goes ahead of the views, on the same connections."""
        now = self.context.get_time()
        if self.phase is TermPhase.STARTING and self._can_start(now):
            self.phase = TermPhase.LEADING
        if self.phase is not TermPhase.LEADING or self.assignments.layouts.is_first_layout_missing:
            return
        last_step = self.compute_upgrade.limit_steps(get_last_runnable_step(self.state, self.context.job))
        last_step = self.splits.limit_steps(last_step)
        while (
            (step := self.clock.runnable_step + 1) <= last_step
            and self.throttle.get_listing_wait(self.state.head) <= 0
            and (batch := self.get_batch(step)) is not None
        ):
            self.clock.add_runnable_step(now)
            self._schedule_listing()
            if len(batch) <= MAX_PUSHED_BATCH_BYTES:
                for worker in dict.fromkeys(
                    self.fleet.stages[0].get_live_holders() + self.fleet.stages[-1].get_live_holders()
                ):
                    self.context.environment.send(worker.member.name, BatchResponse(step, batch))

    def _can_start(self, now: float) -> bool:
        """Hold step 1 back while servers are still joining, because until then a holder needs no copy."""
        stages, membership = self.fleet.stages, self.membership
        if self.fleet.get_short_stages():
            return False
        self._startable_time = min(self._startable_time, now)
        is_complete = all(
            len(stage.get_live_holders()) >= self.context.job.target_holder_count for stage in stages
        )
        has_learners = any(learner.is_live for stage in stages for learner in stage.learners)
        is_quiet = now - membership.registration_time >= 2 * TIMEOUTS.silence_s and (
            not has_learners or now - membership.change_time >= TIMEOUTS.restart_s
        )
        is_overdue = now - self._startable_time >= 2 * TIMEOUTS.absence_s
        return self.state.last_step > 0 and (is_complete or is_quiet or is_overdue)

    def _report_missed_deadlines(self) -> None:
        unix_time = self.context.environment.get_unix_time()
        members = (worker.member for stage in self.fleet.stages for worker in stage.holders)
        late = [m for m in members if m.drain_deadline is not None and m.drain_deadline < unix_time]
        for member in late:
            if member.name not in self._missed_deadlines:
                message = (
                    f"{member.name} reached its drain deadline while stage {member.stage} still needed it"
                )
                self.context.report_incident("drain_deadline_missed", message)
        self._missed_deadlines = {member.name for member in late}
