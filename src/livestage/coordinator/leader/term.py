"""One term of leadership. It connects the leader's parts, and is discarded when the term ends."""

import math
from collections.abc import Callable

from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.controls import Controls, get_last_runnable_step
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.head_history import HeadHistory
from livestage.coordinator.leader.health import Health
from livestage.coordinator.leader.membership import Membership
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.leader.throttle import Throttle
from livestage.coordinator.leader.views import Views
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.replica import LogReplica
from livestage.coordinator.peers import Peers
from livestage.coordinator.schema import StoredState
from livestage.coordinator.transactions import Draft, TransactionWriter
from livestage.protocol.messages import Heartbeat, Role, Vote
from livestage.protocol.metadata import MetadataStore
from livestage.protocol.records import CommitRecord

STARTUP_QUIET_S = 2.0
"""Step 1 waits this long after the last registration, unless every stage has all its holders."""
STARTUP_LEARNER_TIMEOUT_S = 30.0
"""Step 1 waits this long after the last membership change for learners, which would need a copy later."""
STARTUP_TIMEOUT_S = 120.0
MAX_ARCHIVE_DELAY_S = 0.5
"""Archiving joins another transaction, unless there has been none for this long."""
TIMER_SLACK_S = 0.002
"""Event loops round timers, so one can fire slightly before its time."""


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
    ) -> None:
        self.context = context
        self.state = state
        self._pending = pending
        self._replica = replica
        self._on_stored = on_stored
        self.writer = TransactionWriter(
            context, store, state, self._build_draft, self._handle_applied, on_conflict
        )
        self.history = HeadHistory(state.head, context.get_time())
        self.fleet = Fleet(context, state)
        self.sequencer = Sequencer(context, state, self.writer, peers, pending, log)
        self.committer = Committer(
            context, state, self.fleet, self.history, log, self._handle_commit, self._quarantine
        )
        self.controls = Controls(context, state, self.committer.discard_votes)
        self.migrations = Migrations(context, state, self.fleet)
        self.membership = Membership(
            context, state, self.fleet, self.history, self.committer, self.migrations
        )
        self.throttle = Throttle(context, self.fleet, self.migrations)
        self.health = Health(
            context, state, self.fleet, self.history, self.committer, self.membership, pending
        )
        self._views = Views(context, state, self.fleet, pending)
        self._is_active = True
        self._has_started = state.head > 0
        self._is_pass_scheduled = self._was_commit_last = False
        self._runnable_step = state.head
        """The last step that views list."""
        self._runnable_s = self._write_s = context.get_time()
        self._next_step_s = -math.inf
        self._startable_s: float | None = None
        self._missed_deadlines: set[str] = set()

    def start(self) -> None:
        self._replica.add_records(self.state.commits.values())
        self._handle_applied()
        self.sequencer.handle_tick()

    def stop(self) -> None:
        self._is_active = False
        self.writer.stop()

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        worker = self.fleet.handle_heartbeat(sender, heartbeat)
        if worker is None:
            if sender in self.fleet.registrations:
                self._request_pass()
            return
        self._views.repeat_view(worker, heartbeat)
        member = worker.member
        if member.role is Role.LEARNER:
            self.migrations.record_progress(worker)
            if worker.version >= max(0, self.state.progress.retention_floor):
                self._request_pass()
        if heartbeat.drain_remaining_s is not None and member.drain is None:
            self._request_pass()

    def handle_vote(self, sender: str, vote: Vote) -> None:
        worker = self.fleet.find_voter(sender, vote)
        if worker is None or worker.member.stage is None:
            self.context.environment.log_event("stale_vote_ignored", worker=sender, step=vote.step)
            return
        self.committer.handle_vote(worker, worker.member.stage, vote)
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
        self.fleet.update_liveness()
        self.membership.is_pass_requested |= bool(self.fleet.changed_stages)
        self.sequencer.handle_tick()
        self.committer.handle_tick()
        self.migrations.handle_tick()
        self.throttle.handle_tick()
        self.health.handle_tick(self._runnable_step > self.state.head)
        self._report_missed_deadlines()
        self._publish_views()
        self.writer.request_write()

    def _quarantine(self, name: str, step: int) -> None:
        self.membership.quarantine_worker(name, step)

    def _request_pass(self) -> None:
        self.membership.is_pass_requested = True
        if not self._is_pass_scheduled:
            self._is_pass_scheduled = True
            self.context.environment.call_later(
                self.membership.get_pass_delay() + TIMER_SLACK_S, self._start_pass
            )

    def _start_pass(self) -> None:
        self._is_pass_scheduled = False
        self.writer.request_write()

    def _build_draft(self, draft: Draft) -> None:
        """Add one of a command, a commit and a membership change, since each reads what the others write."""
        if self.fleet.get_rollback_evidence() is not None:
            self.controls.add_command(draft)  # A worker that reports falsely can still be revoked.
            return
        if self.controls.add_command(draft) or (self._was_commit_last and self.membership.add_changes(draft)):
            self._was_commit_last = False
        else:
            self._was_commit_last = self.committer.add_commit(draft, self._runnable_step)
            if not self._was_commit_last and not draft.on_applied:
                self.membership.add_changes(draft)
        self.sequencer.add_accepted_batches(draft)
        if draft.counters or self.context.get_time() - self._write_s > MAX_ARCHIVE_DELAY_S:
            self.sequencer.add_archived_records(draft)
        if draft.counters:  # Confirmations of the term do not count, or polling would prevent archiving.
            self._write_s = self.context.get_time()

    def _handle_commit(self, record: CommitRecord) -> None:
        now_s = self.context.get_time()
        self.history.record_commit(now_s, now_s - self._runnable_s)
        self._runnable_s, self._next_step_s = now_s, now_s + self.throttle.delay_s
        if self.throttle.delay_s:
            self.context.environment.call_later(self.throttle.delay_s + TIMER_SLACK_S, self._publish_views)
        self._replica.add_records([record])
        if any(worker.member.drain for stage in self.fleet.stages for worker in stage.holders):
            self.membership.is_pass_requested = True

    def _handle_applied(self) -> None:
        self._on_stored(self.state)
        self._publish_views()

    def _publish_views(self) -> None:
        if not self._is_active:
            return
        state, now_s = self.state, self.context.get_time()
        last_step = get_last_runnable_step(state) if self._can_start(now_s) else 0
        if self.throttle.delay_s:
            last_step = min(last_step, state.head + (now_s >= self._next_step_s))
        while self._runnable_step < last_step:
            batch = state.batches[self._runnable_step + 1]
            if self._pending.get_payload(batch.step, batch.batch_digest) is None:
                break
            if self._runnable_step == state.head:
                self._runnable_s = now_s
            self._runnable_step += 1
        is_step_running = self._runnable_step > state.head
        self.membership.release_timing.step_start_s = self._runnable_s if is_step_running else None
        self._views.publish_changes(self._runnable_step)

    def _can_start(self, now_s: float) -> bool:
        """Hold step 1 back while servers are still joining, because until then a holder needs no copy."""
        if self._has_started or self.health.get_short_stages():
            return self._has_started
        if self._startable_s is None:
            self._startable_s = now_s
        stages, membership = self.fleet.stages, self.membership
        is_complete = all(
            len(stage.get_live_holders()) >= self.context.job.holders_per_stage for stage in stages
        )
        has_learners = any(learner.is_live for stage in stages for learner in stage.learners)
        is_quiet = now_s - membership.registration_s >= STARTUP_QUIET_S and (
            not has_learners or now_s - membership.change_s >= STARTUP_LEARNER_TIMEOUT_S
        )
        is_overdue = now_s - self._startable_s >= STARTUP_TIMEOUT_S
        self._has_started = self.state.tail > 0 and (is_complete or is_quiet or is_overdue)
        return self._has_started

    def _report_missed_deadlines(self) -> None:
        unix_s = self.context.environment.get_unix_time()
        members = (worker.member for stage in self.fleet.stages for worker in stage.holders)
        late = [
            m for m in members if m.drain_deadline_unix_s is not None and m.drain_deadline_unix_s < unix_s
        ]
        for member in late:
            if member.name not in self._missed_deadlines:
                message = (
                    f"{member.name} reached its drain deadline while stage {member.stage} still needed it"
                )
                self.context.report_incident("drain_deadline_missed", message)
        self._missed_deadlines = {member.name for member in late}
