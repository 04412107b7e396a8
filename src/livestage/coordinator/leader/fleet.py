"""The leader's picture of each worker: its stored member record, its last report and its liveness.

Handling a heartbeat or a vote takes constant time.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from livestage.coordinator.context import Context
from livestage.coordinator.members import Member
from livestage.coordinator.peers import MAX_REGISTRATION_COUNT
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import NO_VERSION, CopyProgress, Heartbeat, Role, View, Vote

MEMBER_TIMEOUT_S = 1.0
SPARE_TIMEOUT_S = 3.0
VIEW_TIMEOUT_S = 3.0
"""A worker that is heard, but acknowledges no view for this long, is not live."""
TAKEOVER_GRACE_S = 0.5
MAX_ADDRESS_LENGTH = 260
MAX_ZONE_LENGTH = 64
MAX_REPLACED_INCARNATIONS = 8


@dataclass(slots=True, eq=False)
class WorkerState:
    member: Member
    heard_s: float
    acknowledged_s: float
    is_live: bool = True
    heartbeat: Heartbeat | None = None
    """The last one from `member.incarnation`."""
    report: Heartbeat | None = None
    """The last one that is also from `member.epoch`."""
    voted_version: int = NO_VERSION
    """The last step for which a vote matched the commit record."""
    needed_version: int = NO_VERSION
    acknowledged_base_version: int = NO_VERSION
    """A lower bound of a learner's base version in this epoch, whatever a delayed heartbeat says."""
    view: View | None = None
    view_sent_s: float = -math.inf
    holder_view_sequence: int = 0
    """The first view of this term that named the worker a holder, or 0."""
    replaced_incarnations: list[int] = field(default_factory=list)
    cooldown_end_s: float = 0.0
    failed_migration_count: int = 0
    is_copy_deferred: bool = False
    holder_end_s: float = -math.inf
    """When the worker last stopped being a holder."""
    problem: str | None = None

    @property
    def version(self) -> int:
        """The durable version, as far as this leader has evidence of it."""
        return max(self.voted_version, NO_VERSION if self.report is None else self.report.durable_version)

    @property
    def progress(self) -> CopyProgress | None:
        return None if self.report is None else self.report.progress

    @property
    def is_member(self) -> bool:
        return self.member.role in (Role.HOLDER, Role.LEARNER)


@dataclass(slots=True)
class StageWorkers:
    holders: list[WorkerState] = field(default_factory=list)
    """In pipeline replica order."""
    learners: list[WorkerState] = field(default_factory=list)
    released: list[WorkerState] = field(default_factory=list)
    """Those that are expected to return after a restart."""

    def get_live_holders(self) -> list[WorkerState]:
        return [worker for worker in self.holders if worker.is_live]


class Fleet:
    def __init__(self, context: Context, state: StoredState) -> None:
        self._context = context
        self._state = state
        self.workers: dict[str, WorkerState] = {}
        self.stages: list[StageWorkers] = []
        self.registrations: dict[str, Heartbeat] = {}
        """Incarnations that wait to be stored."""
        self.changed_stages: set[int] = set()
        """Stages whose members or their liveness changed since the views were last sent."""
        self.changed_workers: dict[str, None] = {}
        self._rollback_evidence = ("", -math.inf)
        self.apply_members(state.members, ())
        for worker in self.workers.values():
            worker.heard_s += TAKEOVER_GRACE_S

    def get_durable_version(self, worker: WorkerState) -> int:
        """Return a lower bound of a holder's durable version, also before it has reported."""
        if worker.version != NO_VERSION:
            return worker.version
        return max(self._state.progress.retention_floor, worker.member.base_version)

    def find_voter(self, sender: str, vote: Vote) -> WorkerState | None:
        """Return the sender if the vote is from its current incarnation and epoch."""
        worker = self.workers.get(sender)
        return worker if worker is not None and self.is_vote_current(worker, vote) else None

    def is_vote_current(self, worker: WorkerState, vote: Vote) -> bool:
        member = worker.member
        return (
            worker.is_member
            and (vote.incarnation, vote.epoch) == (member.incarnation, member.epoch)
            and member.name not in self.registrations
        )

    def get_rollback_evidence(self) -> str | None:
        """Describe a live worker that is ahead of the store. Unless this leader is deposed, data was lost."""
        message, heard_s = self._rollback_evidence
        return message if self._context.get_time() - heard_s < SPARE_TIMEOUT_S else None

    def count_live_workers(self) -> int:
        return sum(worker.is_live for worker in self.workers.values())

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> WorkerState | None:
        """Record the heartbeat. Return the worker, unless its incarnation is not the stored one."""
        worker = self.workers.get(sender)
        if self._is_ahead_of_store(heartbeat, worker):
            self._record_rollback_evidence(sender)
            return None
        if worker is None or worker.member.incarnation != heartbeat.incarnation:
            self._add_registration(sender, heartbeat, worker)
            return None
        previous, worker.heartbeat = worker.heartbeat, heartbeat
        now_s = worker.heard_s = self._context.get_time()
        is_current_term = heartbeat.term == self._state.term
        if is_current_term and (
            (worker.view is not None and heartbeat.view_sequence == worker.view.sequence)
            or previous is None
            or heartbeat.view_sequence > previous.view_sequence
        ):
            worker.acknowledged_s = now_s
        if heartbeat.epoch == worker.member.epoch:
            self._record_report(worker, heartbeat)
        if heartbeat.counters.corruption_count > (previous.counters.corruption_count if previous else 0):
            self._context.report_incident("corruption", f"{sender}: {heartbeat.last_corruption}")
        if heartbeat.disk_error is not None and (previous is None or previous.disk_error is None):
            self._context.report_incident("disk_error", f"{sender}: {heartbeat.disk_error}")
        if not worker.is_live:
            self._update_liveness(worker, now_s)
        return worker

    def has_lost_state(self, worker: WorkerState) -> bool:
        """Return whether a holder has reported, since its promotion, that it has no version."""
        report = worker.report
        return (
            report is not None
            and report.durable_version == NO_VERSION
            and report.term == self._state.term
            and report.view_sequence >= worker.holder_view_sequence > 0
        )

    def acknowledge_base_versions(self) -> None:
        """Let learners' copies replace their states. Call this only while no promotion is in flight."""
        for worker in (learner for stage in self.stages for learner in stage.learners):
            version = NO_VERSION if worker.report is None else worker.report.base_version
            if max(worker.version, worker.acknowledged_base_version) < version <= self._state.head:
                worker.acknowledged_base_version = version
                self._mark_stage_changed(worker)

    def update_liveness(self) -> None:
        now_s = self._context.get_time()
        for worker in self.workers.values():
            if worker.is_live:
                self._update_liveness(worker, now_s)

    def apply_members(self, changed: Iterable[Member], removed: Iterable[str]) -> None:
        """Take over a membership change that the store has applied."""
        now_s = self._context.get_time()
        for name in removed:
            del self.workers[name]
        for member in changed:
            worker = self.workers.get(member.name)
            if worker is None:
                worker = self.workers[member.name] = WorkerState(member, now_s, now_s)
                worker.needed_version = member.last_version
            else:
                self._apply_member(worker, member, now_s)
            self.changed_workers[member.name] = None
            self._mark_stage_changed(worker)
            heartbeat = self.registrations.get(member.name)
            if heartbeat is not None and heartbeat.incarnation == member.incarnation:
                del self.registrations[member.name]
                self.handle_heartbeat(member.name, heartbeat)
        self.stages = [StageWorkers() for _ in range(self._context.job.stage_count)]
        for worker in sorted(self.workers.values(), key=lambda w: (w.member.replica_index, w.member.name)):
            if worker.member.stage is not None:
                stage = self.stages[worker.member.stage]
                role = worker.member.role
                group = (
                    stage.holders
                    if role is Role.HOLDER
                    else stage.learners
                    if role is Role.LEARNER
                    else stage.released
                )
                group.append(worker)

    def _apply_member(self, worker: WorkerState, member: Member, now_s: float) -> None:
        old = worker.member
        self._mark_stage_changed(worker)
        worker.member = member
        if member.incarnation != old.incarnation:
            worker.replaced_incarnations = [old.incarnation, *worker.replaced_incarnations][
                :MAX_REPLACED_INCARNATIONS
            ]
            worker.heartbeat, worker.problem, worker.cooldown_end_s = None, None, 0.0
            worker.acknowledged_s = now_s
        if member.epoch != old.epoch:
            worker.report, worker.voted_version = None, NO_VERSION
            worker.acknowledged_base_version = NO_VERSION
        if member.stage != old.stage:
            worker.needed_version = NO_VERSION
            if worker.is_live:  # A spare's heartbeats are further apart than `MEMBER_TIMEOUT_S` allows.
                worker.heard_s = max(worker.heard_s, now_s - MEMBER_TIMEOUT_S / 2)
        if member.role is not old.role:
            worker.holder_view_sequence = 0
        if old.role is Role.HOLDER and member.role is not Role.HOLDER:
            worker.holder_end_s = now_s
            worker.needed_version, worker.voted_version = member.last_version, NO_VERSION

    def _record_report(self, worker: WorkerState, heartbeat: Heartbeat) -> None:
        worker.report = heartbeat
        if heartbeat.durable_version == NO_VERSION:
            worker.voted_version = NO_VERSION
        if heartbeat.progress is not None and heartbeat.progress.needed_version != NO_VERSION:
            if (
                worker.needed_version == NO_VERSION
                or heartbeat.progress.needed_version < worker.needed_version
            ):
                self._mark_stage_changed(worker)
            worker.needed_version = heartbeat.progress.needed_version

    def _is_ahead_of_store(self, heartbeat: Heartbeat, worker: WorkerState | None) -> bool:
        has_unexplained_disk = worker is None and self._state.head == 0 and heartbeat.disk_stage is not None
        return has_unexplained_disk or heartbeat.durable_version > self._state.head

    def _record_rollback_evidence(self, sender: str) -> None:
        message = (
            f"{sender} has state that the metadata store, at head {self._state.head}, has no record of. "
            "Restore the store and the coordinators' logs, or empty that worker's data_directory"
        )
        if self.get_rollback_evidence() is None:
            self._context.environment.log_event("worker_ahead_of_store", worker=sender)
        self._rollback_evidence = (message, self._context.get_time())

    def _add_registration(self, sender: str, heartbeat: Heartbeat, worker: WorkerState | None) -> None:
        if worker is not None and worker.is_live and heartbeat.incarnation in worker.replaced_incarnations:
            return  # A delayed message of an earlier process.
        if (
            len(heartbeat.address.encode()) > MAX_ADDRESS_LENGTH
            or len(heartbeat.zone.encode()) > MAX_ZONE_LENGTH
        ):
            self._refuse_worker(
                f"{sender} has address {heartbeat.address[:80]!r} and zone {heartbeat.zone[:80]!r}; "
                f"the limits are {MAX_ADDRESS_LENGTH} and {MAX_ZONE_LENGTH} bytes"
            )
        elif worker is None and len(self.workers) + len(self.registrations) >= MAX_REGISTRATION_COUNT:
            self._refuse_worker(f"{sender} exceeds the limit of {MAX_REGISTRATION_COUNT} workers")
        else:
            self.registrations[sender] = heartbeat

    def _refuse_worker(self, message: str) -> None:
        if all(incident.message != message for incident in self._context.incidents):
            self._context.report_incident("worker_refused", message)

    def _update_liveness(self, worker: WorkerState, now_s: float) -> None:
        timeout_s = MEMBER_TIMEOUT_S if worker.is_member else SPARE_TIMEOUT_S
        is_live = now_s - worker.heard_s < timeout_s and now_s - worker.acknowledged_s < VIEW_TIMEOUT_S
        if is_live != worker.is_live:
            worker.is_live = is_live
            self._mark_stage_changed(worker)
            self._context.environment.log_event(
                "worker_live" if is_live else "worker_silent", worker=worker.member.name
            )

    def _mark_stage_changed(self, worker: WorkerState) -> None:
        if worker.is_member and worker.member.stage is not None:
            self.changed_stages.add(worker.member.stage)
