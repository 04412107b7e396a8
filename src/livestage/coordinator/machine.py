"""The coordinator's entry points: messages from nodes, and the operator's requests."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from livestage.coordinator.consensus.election import STORE_TIMEOUT_S
from livestage.coordinator.context import TICK_INTERVAL_S, Context
from livestage.coordinator.errors import (
    BackpressureError,
    ConflictError,
    NotLeaderError,
    ResultCallback,
    SequenceConflictError,
    UnavailableError,
)
from livestage.coordinator.health import assess_cluster, list_conditions
from livestage.coordinator.leader import drains
from livestage.coordinator.leader.commands import CommandRequest, add_command_once
from livestage.coordinator.leader.enrollment import EnrollmentRequest, request_enrollment
from livestage.coordinator.leader.evidence import StopEvidence
from livestage.coordinator.leader.status import collect_facts
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.base_snapshot import SnapshotVerifier
from livestage.coordinator.log.reader import ReplicatedLogReader
from livestage.coordinator.members import DrainKind
from livestage.coordinator.node import DiskContents, Node, open_disk
from livestage.coordinator.placement.roster import Roster
from livestage.coordinator.step_timer import StepTimer
from livestage.coordinator.transactions import Draft
from livestage.protocol.api import (
    ProducerResponse,
    RevisionProgress,
    RevisionRequest,
    RollbackProgress,
    RollbackRequest,
)
from livestage.protocol.backups import BackupRecord
from livestage.protocol.commands import Command, CommandKind, CommandOrder
from livestage.protocol.coordinator_set import (
    CoordinatorChangeProgress,
    CoordinatorChangeRequest,
    CoordinatorSet,
)
from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Environment, FileSystem, Lane
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.health import Condition
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message
from livestage.protocol.metadata import MetadataStore
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.origins import Origin
from livestage.protocol.records import CommitRecord, ControlKind, ControlRecord, Rollback
from livestage.protocol.status import (
    ClusterStatus,
    CoordinatorFacts,
    DrainStatus,
    Incident,
    JobState,
    StoreMemberState,
    StoreMemberStatus,
)
from livestage.storage.log import LogEntry

T = TypeVar("T")

MAX_WAITING_REQUESTS = 8192
MAX_NAME_LENGTH = 128
OPEN_RETRY_DELAY_S = 1.0
RESIGN_DURATION_S = 0.15
CHOICE_TIMEOUT_S = 4.0
MAX_HALT_CONFIRMATION_AGE_S = 0.9
"""A leader that is cut off hears no workers. It reports a halt only while the store confirms its term."""
_ARRIVAL_ORDER = CommandOrder()


class Coordinator:
    """Call every method on the protocol thread.

    A method with a `callback` never raises: it passes the result or a `LivestageError`. The others raise
    `NotLeaderError` where they need the leader. A request can wait while a quorum is unavailable, so
    callers set their own timeout.
    """

    def __init__(
        self,
        environment: Environment,
        file_system: FileSystem,
        store: MetadataStore,
        manifest: JobManifest,
        config: CoordinatorConfig,
        verify_snapshot: SnapshotVerifier,
    ) -> None:
        self.initial_manifest = manifest
        self.node: Node | None = None
        """Set once the data directory is open."""
        self._context = Context(environment, manifest, config)
        self._environment = environment
        self._file_system = file_system
        self._store = store
        self._verify_snapshot = verify_snapshot
        self._listeners: list[Callable[[CommitRecord], None]] = []
        self._leadership_listeners: list[Callable[[], None]] = []
        self._waiting_requests: dict[object, Callable[[LivestageError], None]] = {}
        self._has_resigned = False
        self._store_members: tuple[StoreMemberStatus, ...] = ()
        self._certificate_expiry_time: float | None = None
        self._step_timer = StepTimer(self._context)

    def report_disk_problem(self, problem: str) -> None:
        self._context.report_disk_problem(problem)

    def record_probes(
        self, store_members: tuple[StoreMemberStatus, ...], certificate_expiry_time: float | None
    ) -> None:
        self._store_members, self._certificate_expiry_time = store_members, certificate_expiry_time
        self._context.unreachable_store_members = tuple(
            member.name for member in store_members if member.state is StoreMemberState.DOWN
        )

    def start(self) -> None:
        self._open_disk()
        self._handle_tick()

    def handle_message(self, sender: str, message: Message) -> None:
        if self.node is not None:
            self.node.handle_message(sender, message)

    @property
    def context(self) -> Context:
        return self._context

    @property
    def manifest(self) -> JobManifest:
        """On the leader, that of the current revision."""
        return self._context.manifest

    @property
    def coordinator_set(self) -> CoordinatorSet:
        return self._context.coordinator_set

    @property
    def is_leader(self) -> bool:
        node = self.node
        return (
            node is not None
            and node.leader is not None
            and node.election.get_unconfirmed_time() < STORE_TIMEOUT_S
        )

    def get_leader(self) -> str | None:
        """Return the name of the presumed leader."""
        if self.node is None or (self.node.leader is not None and not self.is_leader):
            return None
        return self.node.election.leader

    def get_node(self) -> Node:
        if self.node is None:
            raise NotLeaderError(None)
        return self.node

    def get_term(self) -> int:
        return 0 if self.node is None else self.node.election.term

    def get_head(self) -> int:
        """Return the last step that this coordinator knows to be committed."""
        return 0 if self.node is None else self.node.log.head

    def get_first_log_step(self) -> int:
        """Return the step from which `read_commits` and `read_entries` serve the log."""
        leader = None if self.node is None else self.node.leader
        return self.get_first_local_log_step() if leader is None else leader.log_reader.get_first_step()

    def get_peer_base_step(self) -> int | None:
        """As the leader, return the step of the peers' newest base snapshot."""
        leader = None if self.node is None else self.node.leader
        return None if leader is None else leader.log_reader.get_peer_base_step()

    def get_first_local_log_step(self) -> int:
        """Return the first step that trimming has left in this coordinator's log."""
        return 1 if self.node is None else self.node.log.first_step

    def add_commit_listener(self, listener: Callable[[CommitRecord], None]) -> None:
        """Call `listener` when `get_head()` advances, also on a follower, where it can skip steps."""
        self._listeners.append(listener)

    def add_leadership_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` when a term starts or ends, and in each tick, since `is_leader` can also expire."""
        self._leadership_listeners.append(listener)

    def submit_batch(
        self,
        producer: str,
        sequence: int,
        payload: Buffer,
        row_count: int,
        callback: ResultCallback[int],
        cursor: str | None = None,
        origin: Origin | None = None,
        sender: str | None = None,
    ) -> None:
        """Pass the batch's step once it is durable. The caller has validated `payload` and `cursor`.

        A producer's sequence numbers are 1, 2, 3 and so on. A resubmission gets its original step.
        """

        def submit(leader: Leader, done: ResultCallback[int]) -> None:
            _check_name("producer", producer)
            if sequence < 1 or row_count < 1:
                raise InvalidInputError(
                    f"sequence is {sequence} and row_count is {row_count}, expected at least 1"
                )

            def respond(result: int | LivestageError) -> None:
                if isinstance(result, SequenceConflictError):  # It names the last sequence number.
                    self._confirm_term(leader, lambda error: done(error or result))
                else:
                    done(result)

            leader.revisions.check_schema_settled()
            leader.sequencer.submit_batch(
                producer, sequence, memoryview(payload), row_count, cursor, origin, respond, sender
            )

        self.record_submission(producer, sequence)
        self._run_request(submit, callback)

    def record_submission(self, producer: str, sequence: int) -> None:
        """A follower takes over if a batch keeps returning, and the leader gets none from `producer`."""
        if self.node is not None:
            self.node.handover.record_submission(producer, sequence)

    def get_producer_sequence(self, producer: str, callback: ResultCallback[int]) -> None:
        """Pass the last accepted sequence number of `producer`, or 0."""

        def read_sequence(leader: Leader) -> int:
            producers = leader.state.producers
            return producers[producer].sequence if producer in producers else 0

        self._run_confirmed_request(read_sequence, callback)

    def get_predecessor_job_ids(self, callback: ResultCallback[tuple[str, ...]]) -> None:
        self._run_confirmed_request(lambda leader: leader.state.predecessor_job_ids, callback)

    def get_producer(self, producer: str, callback: ResultCallback[ProducerResponse]) -> None:
        self._run_confirmed_request(lambda leader: leader.state.describe_producer(producer), callback)

    def inherit_producers(self, inheritance: Inheritance, callback: ResultCallback[None]) -> None:
        def inherit(leader: Leader, done: ResultCallback[None]) -> None:
            for name in (*(b.producer for b in inheritance.last_batches), *inheritance.predecessor_sequences):
                _check_name("producer", name)
            leader.sequencer.inherit_producers(inheritance, done)

        self._run_request(inherit, callback)

    def confirm_leadership(self, callback: ResultCallback[None]) -> None:
        """Answer once this leader is sure to know every commit before the call. That needs no majority."""
        self._run_request(partial(self._confirm_term, is_stage_sufficient=True), callback)

    def confirm_with_majority(self, callback: ResultCallback[None]) -> None:
        """Answer once a majority of coordinators confirms the term, as a permission to stop a node needs."""
        self._run_request(self._confirm_with_nodes, callback)

    def choose_own_history(self, callback: ResultCallback[None]) -> None:
        """Abandon what this coordinator lacks. Answer once the store and its disk have that choice."""
        deadline = self._context.get_time() + CHOICE_TIMEOUT_S

        def poll_choice() -> None:
            if self.get_node().copy.is_choice_stored:
                callback(None)
            elif self._context.get_time() < deadline:
                self._environment.call_later(TICK_INTERVAL_S, poll_choice)
            else:
                message = (
                    f"{self._context.name} has not stored the choice yet. Keep the coordinators and the "
                    "metadata store running with their disks, and repeat the command"
                )
                callback(UnavailableError(message))

        try:
            self.get_node().choose_own_history()
        except LivestageError as error:
            callback(error)
        else:
            poll_choice()

    def get_last_ticket(self) -> int:
        """Return a ticket below that of every command that is given after this call, to any leader."""
        leader = None if self.node is None else self.node.leader
        return 0 if leader is None else leader.tickets.get_stored_ticket()

    def issue_ticket(self, callback: ResultCallback[int]) -> None:
        """Pass the ticket for one command. It exceeds those of all commands given before the call."""

        def request_ticket(leader: Leader, done: ResultCallback[int]) -> None:
            leader.tickets.request_ticket(done)

        self._run_request(request_ticket, callback)

    def get_status(self) -> ClusterStatus:
        leader, node = self._get_working_leader(), self.get_node()
        if (evidence := leader.fleet.get_rollback_evidence()) is not None:
            raise UnavailableError(evidence)
        status = assess_cluster(
            collect_facts(leader, self._collect_own_facts(), self.get_step_wait(), self.list_commit_times())
        )
        is_stopped = status.state in (JobState.HALTED, JobState.UNRESPONSIVE, JobState.DEGRADED)
        if is_stopped and node.election.get_unconfirmed_time() > MAX_HALT_CONFIRMATION_AGE_S:
            raise NotLeaderError(None)
        return status

    def get_step_wait(self) -> float:
        """Return `ClusterFacts.step_wait_s`. A commit listener gets that of the committed step."""
        return self._step_timer.get_wait()

    def list_commit_times(self) -> list[float]:
        """Return the Unix times of the recent steps, in step order."""
        return [record.committed_unix_s for _, record in sorted(self.get_node().log.records.items())]

    def list_own_conditions(self) -> tuple[Condition, ...]:
        """Return the conditions that a coordinator knows without leading."""
        return list_conditions(self._collect_own_facts())

    def list_incidents(self) -> tuple[Incident, ...]:
        return tuple(self._context.incidents)

    def read_commits(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        """Pass a bounded prefix of the range, which is empty past the head. Followers answer too."""
        self._read_log(lambda log: log.read_records(first_step, last_step, callback), callback)

    def read_local_commits(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        """Like `read_commits`, but never from a peer's log."""
        self._run_on_node(lambda node: node.log.read_records(first_step, last_step, callback), callback)

    def read_entries(self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        """Like `read_commits`, with the batches."""
        self._read_log(lambda log: log.read_entries(first_step, last_step, callback), callback)

    def read_local_entries(
        self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]
    ) -> None:
        """Like `read_entries`, but never from a peer's log."""
        self._run_on_node(lambda node: node.log.read_entries(first_step, last_step, callback), callback)

    def drain_workers(
        self,
        workers: Sequence[str],
        timeout_s: float | None,
        is_dry_run: bool,
        callback: ResultCallback[list[DrainStatus]],
        order: CommandOrder = _ARRIVAL_ORDER,
        kind: DrainKind = DrainKind.OPERATOR,
    ) -> None:
        """Start drains, and answer once they are stored. A second drain keeps the earlier deadline."""

        def start_drains(roster: Roster) -> None:
            for name in filter(roster.servers.__contains__, workers):
                drains.start_drain(roster, roster.servers[name], kind, timeout_s)

        def drain(leader: Leader, done: ResultCallback[list[DrainStatus]]) -> None:
            _check_workers(leader, workers)
            if timeout_s is not None and not 0 <= timeout_s < math.inf:
                raise InvalidInputError(
                    f"the drain's timeout_s is {timeout_s}, expected a finite number >= 0"
                )
            if is_dry_run:
                roster = leader.membership.create_roster()
                start_drains(roster)
                done(leader.membership.create_forecast(roster).get_statuses(workers))
            else:
                command = Command(CommandKind.DRAIN, tuple(workers), timeout_s)
                respond = _map_result(done, lambda _: leader.membership.get_forecast().get_statuses(workers))
                _request_roster_edit(leader, _create_request(leader, command, order, respond), start_drains)

        self._run_request(drain, callback)

    def request_evidence(self, nodes: Sequence[str]) -> StopEvidence:
        """The result is valid until the term ends."""
        return StopEvidence(self._get_working_leader(), self.get_node().peers, nodes)

    def get_drain_status(self, workers: Sequence[str]) -> list[DrainStatus]:
        leader = self._get_working_leader()
        _check_workers(leader, workers)
        return leader.membership.get_forecast().get_statuses(workers)

    def uncordon_workers(
        self,
        workers: Sequence[str],
        callback: ResultCallback[tuple[str, ...]],
        order: CommandOrder = _ARRIVAL_ORDER,
        keep_quarantines: bool = False,
        is_own_request: bool = False,
    ) -> None:
        """Cancel the drain or quarantine of each worker, and return a released one to the fleet.

        `callback` receives those of `workers` that are quarantined afterwards. A worker's own request
        ends neither a quarantine nor an operator's drain, after which the server may be switched off.
        """

        def cancel_drains(roster: Roster) -> None:
            for name in filter(roster.servers.__contains__, workers):
                drain = roster.servers[name].member.drain
                if is_own_request and drain is DrainKind.OPERATOR:
                    raise ConflictError(
                        f"an operator has drained {name}, so only an operator can cancel that"
                    )
                if not ((keep_quarantines or is_own_request) and drain is DrainKind.QUARANTINE):
                    drains.cancel_drain(roster, roster.servers[name])

        def list_quarantined_workers(leader: Leader) -> tuple[str, ...]:
            members = (leader.fleet.workers[name].member for name in workers if name in leader.fleet.workers)
            return tuple(member.name for member in members if member.drain is DrainKind.QUARANTINE)

        def uncordon(leader: Leader, done: ResultCallback[tuple[str, ...]]) -> None:
            _check_workers(leader, workers)
            command = Command(CommandKind.UNCORDON, tuple(workers))
            respond = _map_result(done, lambda _: list_quarantined_workers(leader))
            _request_roster_edit(leader, _create_request(leader, command, order, respond), cancel_drains)

        self._run_request(uncordon, callback)

    def apply_control(
        self,
        kind: ControlKind,
        value: float | None,
        callback: ResultCallback[ControlRecord],
        step: int | None = None,
        order: CommandOrder = _ARRIVAL_ORDER,
    ) -> None:
        """Store a command that the log records. The result names the first step that it affects.

        `value` is the scale of `SCALE_LEARNING_RATE`. `step` is the one that `SKIP_STEP` skips: it must
        be `head + 1`, which is the default, and be halted for a reason that a skip removes.
        """

        def request_control(leader: Leader, done: ResultCallback[ControlRecord]) -> None:
            command = Command(CommandKind(kind.value))
            if kind is ControlKind.SKIP_STEP:
                command = Command(command.kind, (leader.state.head + 1 if step is None else step,))
            elif kind is ControlKind.SCALE_LEARNING_RATE:
                if value is None or not 0 <= value < math.inf:
                    raise InvalidInputError(
                        f"the learning-rate scale is {value}, expected a finite number >= 0"
                    )
                command = Command(command.kind, value=float(value))
            respond = _map_result(done, lambda first_step: ControlRecord(kind, first_step, command.value))
            leader.controls.request_control(
                _create_request(leader, command, order, respond),
                leader.health.find_halt,
                leader.list_slow_stages,
            )

        self._run_request(request_control, callback)

    def propose_revision(self, request: RevisionRequest, callback: ResultCallback[RevisionProgress]) -> None:
        """Repeat the call until the result has a step."""

        def handle_request(leader: Leader) -> RevisionProgress:
            if request.manifest.has_new_split:
                return leader.splits.handle_request(request)
            return leader.revisions.handle_request(request.manifest, request.attempt_id, request.should_apply)

        self._run_confirmed_request(handle_request, callback)

    def request_rollback(
        self, request: RollbackRequest, target: Rollback, callback: ResultCallback[RollbackProgress]
    ) -> None:
        """Repeat the call until the result has a step. The caller has read `target` from the log."""
        self._run_confirmed_request(lambda leader: leader.rollbacks.handle_request(request, target), callback)

    def change_coordinators(
        self, request: CoordinatorChangeRequest, callback: ResultCallback[CoordinatorChangeProgress]
    ) -> None:
        """Repeat the call, with the result's version, until the result is complete."""
        self._run_confirmed_request(
            lambda leader: leader.coordinator_changes.handle_request(request, self.get_status), callback
        )

    def recover_stages(
        self, stages: Sequence[int], callback: ResultCallback[None], order: CommandOrder = _ARRIVAL_ORDER
    ) -> None:
        """Demote the holders of stages that have no live copy of the head, and add learners to seed."""

        def start_recoveries(roster: Roster) -> None:
            for stage in stages:
                drains.start_recovery(roster, stage)

        def recover(leader: Leader, done: ResultCallback[None]) -> None:
            stage_count = self.manifest.config.stage_count
            if not all(0 <= stage < stage_count for stage in stages):
                raise InvalidInputError(
                    f"stages is {list(stages)}, expected values from 0 to {stage_count - 1}"
                )
            command = Command(CommandKind.RECOVER, tuple(sorted(set(stages))))
            respond = _map_result(done, lambda _: None)
            _request_roster_edit(leader, _create_request(leader, command, order, respond), start_recoveries)

        self._run_request(recover, callback)

    def revoke_names(self, names: Sequence[str], callback: ResultCallback[None]) -> None:
        """Answer once every node refuses `names`, or serves nobody because its lease has ended."""

        def revoke(leader: Leader, done: ResultCallback[None]) -> None:
            for name in names:
                _check_name("name", name)
                self.get_node().revocations.check_revocable(name)

            def wait_for_nodes(error: LivestageError | None) -> None:
                if error is None:
                    self.get_node().revocations.wait_for_nodes(names, leader.state.term, partial(done, None))
                else:
                    done(error)

            leader.controls.request_revocation(names, wait_for_nodes)

        self._run_request(revoke, callback)

    def store_obsolete_keys(
        self, replaced: tuple[str, ...], removed: tuple[str, ...], callback: ResultCallback[None]
    ) -> None:
        def store_keys(leader: Leader, done: ResultCallback[None]) -> None:
            leader.controls.request_obsolete_keys(replaced, removed, done)

        self._run_request(store_keys, callback)

    def get_queued_batch(self, step: int) -> memoryview | None:
        """Return `None` if `step` is committed."""
        leader = self._get_working_leader()
        if (payload := leader.get_batch(step)) is None and step > leader.state.head:
            raise UnavailableError(f"the leader does not have the batch of step {step}")
        return payload

    def record_backup(self, record: BackupRecord | None, callback: ResultCallback[None]) -> None:
        """Store that a backup has the steps up to `record.step`. `None` forgets all backups."""

        def store_record(leader: Leader, done: ResultCallback[None]) -> None:
            if record and not (
                self.get_node().copy.contains(record.position) and record.step <= leader.state.head
            ):
                raise ConflictError(f"the backup of step {record.step} is not of the job's present history")
            leader.controls.request_backup_record(record, partial(done, None))

        self._run_request(store_record, callback)

    def enroll_worker(self, request: EnrollmentRequest, callback: ResultCallback[None]) -> None:
        self._run_request(partial(request_enrollment, request), callback)

    def trim_log(self, callback: ResultCallback[int]) -> None:
        """Delete this coordinator's segments behind `log/base.safetensors`. Pass the new first step.

        The caller has put a verified full-state snapshot there, whose step the leader has stored.
        """
        self._run_on_node(lambda node: node.base_snapshot.trim_log(callback), callback)

    def resign(self, callback: Callable[[], None]) -> None:
        """Stop leading and campaigning for good. Call `callback` when the process may exit."""
        self._has_resigned = True
        if self.node is not None:
            self.node.election.is_candidate = False
            self.node.election.release_term()
            self.node.send_heartbeats()
        self._environment.call_later(RESIGN_DURATION_S, callback)

    def _open_disk(self) -> None:
        def start_node(disk: DiskContents) -> None:
            if not self._has_resigned:
                self.node = Node(
                    self._context,
                    self._file_system,
                    self._store,
                    self._verify_snapshot,
                    disk,
                    self._notify_listeners,
                    self._handle_election,
                    self._fail_requests,
                )

        def handle_error(error: Exception) -> None:
            if not isinstance(error, OSError):
                raise error
            self._context.report_disk_problem(f"cannot open data_directory: {error}")
            self._environment.call_later(OPEN_RETRY_DELAY_S, self._open_disk)

        self._environment.submit(
            Lane.BULK_DISK,
            lambda: open_disk(self._file_system, self.initial_manifest),
            start_node,
            handle_error,
        )

    def _handle_tick(self) -> None:
        self._environment.call_later(TICK_INTERVAL_S, self._handle_tick)
        self._context.record_tick()
        if self.node is not None:
            self.node.handle_tick()
        self._notify_leadership_listeners()
        self._step_timer.handle_tick(self.node)

    def _handle_election(self) -> None:
        self._step_timer.handle_tick(self.node)  # The first commit can precede the next tick.
        self._notify_leadership_listeners()

    def _collect_own_facts(self) -> CoordinatorFacts:
        node = self.node
        return CoordinatorFacts(
            unix_time=self._environment.get_unix_time(),
            coordinators=() if node is None else node.get_coordinator_statuses(),
            store_members=self._store_members,
            store_problem=None if node is None else node.find_history_problem(),
            unavailable_step=None if node is None else node.find_unavailable_step(),
            certificate_expiry_time=self._certificate_expiry_time,
        )

    def _notify_leadership_listeners(self) -> None:
        for listener in self._leadership_listeners:
            listener()

    def _notify_listeners(self, record: CommitRecord) -> None:
        for listener in self._listeners:
            listener(record)
        self._step_timer.restart_wait()

    def _get_working_leader(self) -> Leader:
        node = self.get_node()
        if (refusal := node.find_refusal()) is not None:
            raise UnavailableError(refusal)
        if node.leader is None or not self.is_leader:
            raise NotLeaderError(self.get_leader())
        return node.leader

    def _read_log(
        self,
        read: Callable[[LogAccess | ReplicatedLogReader], None],
        on_error: Callable[[LivestageError], None],
    ) -> None:
        """Only the leader uses its peers' logs. A follower answers from its own."""
        self._run_on_node(lambda node: read(node.leader.log_reader if node.leader else node.log), on_error)

    def _run_on_node(
        self, request: Callable[[Node], None], on_error: Callable[[LivestageError], None]
    ) -> None:
        if self.node is None:
            on_error(UnavailableError(f"{self._context.name} is opening its log"))
        elif not self.node.has_caught_up or self.node.has_other_history:
            on_error(UnavailableError(self.node.find_refusal() or f"{self._context.name} is catching up"))
        else:
            request(self.node)

    def _confirm_term(
        self, leader: Leader, done: ResultCallback[None], is_stage_sufficient: bool = False
    ) -> None:
        """Ask the store, and then the nodes, since a store that was rolled back confirms an old term."""
        leader.writer.confirm_term(lambda: self._confirm_with_nodes(leader, done, is_stage_sufficient))

    def _confirm_with_nodes(
        self, leader: Leader, done: ResultCallback[None], is_stage_sufficient: bool = False
    ) -> None:
        node, term = self.get_node(), leader.state.term

        def handle_result(is_confirmed: bool) -> None:
            names = ", ".join(node.peers.list_absent_peers()) or "the other coordinators"
            message = (
                f"no majority of coordinators confirms term {term}. Start {names}, or restore the network"
            )
            done(None if is_confirmed else UnavailableError(message))

        node.term_confirmer.request_confirmation(term, is_stage_sufficient, handle_result)

    def _run_confirmed_request(self, request: Callable[[Leader], T], callback: ResultCallback[T]) -> None:
        """Confirm the term first, since a deposed leader could refuse what its successor has stored."""

        def confirm_term(leader: Leader, done: ResultCallback[T]) -> None:
            def run_request(refusal: LivestageError | None) -> None:
                try:
                    done(refusal or request(leader))
                except LivestageError as error:
                    done(error)

            self._confirm_term(leader, run_request)

        self._run_request(confirm_term, callback)

    def _run_request(
        self, request: Callable[[Leader, ResultCallback[T]], None], callback: ResultCallback[T]
    ) -> None:
        """Run `request` on the leader, and call `callback` once, at the latest when the term ends."""
        key = object()
        self._waiting_requests[key] = callback

        def finish(result: T | LivestageError) -> None:
            if self._waiting_requests.pop(key, None) is not None:
                callback(result)

        try:
            leader = self._get_working_leader()
            if len(self._waiting_requests) > MAX_WAITING_REQUESTS:
                raise BackpressureError(f"{MAX_WAITING_REQUESTS} requests are waiting")
            request(leader, finish)
            leader.handle_request()
        except LivestageError as error:
            finish(error)

    def _fail_requests(self) -> None:
        callbacks, self._waiting_requests = self._waiting_requests, {}
        for callback in callbacks.values():
            callback(NotLeaderError(None))
        self._notify_leadership_listeners()


def _map_result(callback: ResultCallback[T], convert: Callable[[int], T]) -> ResultCallback[int]:
    return lambda result: callback(result if isinstance(result, LivestageError) else convert(result))


def _create_request(
    leader: Leader, command: Command, order: CommandOrder, callback: ResultCallback[int]
) -> CommandRequest:
    return CommandRequest(command, order, leader.tickets.create_ticket(), callback)


def _request_roster_edit(leader: Leader, request: CommandRequest, edit: Callable[[Roster], None]) -> None:
    def add_command(roster: Roster, draft: Draft) -> None:
        def add_effect() -> int:
            edit(roster)
            return roster.head + 1

        add_command_once(draft, leader.state, request, add_effect)

    leader.membership.request_edit(add_command)


def _check_name(field: str, name: str) -> None:
    if not (0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()):
        raise InvalidInputError(
            f"{field} is {name[:200]!r}, expected 1 to {MAX_NAME_LENGTH} printable characters"
        )


def _check_workers(leader: Leader, workers: Sequence[str]) -> None:
    for name in workers:
        if name not in leader.fleet.workers:
            raise InvalidInputError(f"worker {name[:200]!r} is not registered")
