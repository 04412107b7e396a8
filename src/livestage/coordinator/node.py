"""A coordinator whose disk is open: it routes messages, and starts and ends terms of leadership."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.election import Election
from livestage.coordinator.consensus.handover import Handover, Obstacle
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.replicated_store import ReplicatedStore
from livestage.coordinator.consensus.set_announcer import SetAnnouncer
from livestage.coordinator.consensus.start_gate import StartGate
from livestage.coordinator.consensus.store_copy import StoreCopy, Verdict
from livestage.coordinator.consensus.term_confirmer import TermConfirmer
from livestage.coordinator.consensus.witnesses import Witnesses
from livestage.coordinator.context import Context
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.leader.trim_grants import TrimGrants
from livestage.coordinator.log.base_snapshot import SnapshotVerifier
from livestage.coordinator.log.local_log import LocalLog, LogContents, open_log
from livestage.coordinator.revocations import Revocations
from livestage.coordinator.schema import Leadership, StoredState
from livestage.protocol import messages, replication
from livestage.protocol.environment import DisplacedHeartbeat, FileSystem
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.metadata import MetadataStore, TransactionResult
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import CommitRecord
from livestage.protocol.revisions import StoredStage, select_stored_stage
from livestage.protocol.status import CoordinatorStatus
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import NO_WITNESS, HistorySummary, Witness, describe_witness
from livestage.storage.files import PROBE_FILE, delete_temporary_files
from livestage.storage.store_copy_file import CopyContents, read_store_copy, rename_unreadable_copies


class DiskContents(NamedTuple):
    log: LogContents
    store_copy: CopyContents
    problems: list[str]


def open_disk(file_system: FileSystem, manifest: JobManifest) -> DiskContents:
    delete_temporary_files(file_system, [PROBE_FILE])
    log, problems = open_log(file_system, manifest)
    problems += rename_unreadable_copies(file_system)
    store_copy, copy_problems = read_store_copy(file_system)
    return DiskContents(log, store_copy, problems + copy_problems)


class Node:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        store: MetadataStore,
        verify_snapshot: SnapshotVerifier,
        disk: DiskContents,
        on_commit: Callable[[CommitRecord], None],
        on_elected: Callable[[], None],
        on_deposed: Callable[[], None],
    ) -> None:
        self._context = context
        self._store = store
        self._file_system = file_system
        self._on_elected = on_elected
        self._on_deposed = on_deposed
        self.peers = Peers(context)
        self.copy = StoreCopy(
            context, file_system, disk.store_copy, self.send_heartbeats, self.peers.discard_unlisted_peers
        )
        self.witnesses = Witnesses(context, self.peers, self.copy)
        self.revocations = Revocations(context, self.peers, self.copy)
        self.start_gate = StartGate(context, self.peers, self.copy)
        self.term_confirmer = TermConfirmer(context, self.peers, self.copy)
        self._announcer = SetAnnouncer(context, self.peers, self.copy)
        self._local_log = LocalLog(
            context, file_system, self.peers, self.copy, verify_snapshot, disk.log, on_commit
        )
        self.log = self._local_log.access
        self.base_snapshot = self._local_log.base_snapshot
        self.create_index_download = self._local_log.create_index_download
        self._trim_grants: TrimGrants | None = None
        self._trim_response: replication.TrimResponse | None = None
        self.election = Election(
            context,
            store,
            self.peers,
            self.copy,
            lambda: self.log.last_step,
            self._can_lead,
            self._start_term,
            self._end_term,
        )
        self.handover = Handover(context, self.peers, self.witnesses, self.election)
        self.has_caught_up = False
        """Whether this process has once had everything that took effect. Until then it does not count."""
        self.leader: Leader | None = None
        self.stored_values: dict[str, bytes] = {}
        """On the leader, the store after the last transaction that has taken effect."""
        self.is_awaiting_restore = False
        self._replicated_store: ReplicatedStore | None = None
        self._foreign_peers: set[str] = set()
        """Those whose logs may be of another history."""
        self._abandoned_step: int | None = None
        """The missing step without which an operator has told this process to lead."""
        self._is_chosen = False
        """See `CoordinatorHeartbeat.is_chosen`."""
        for problem in disk.problems:
            context.report_disk_problem(problem)
        self.revocations.update_list()
        self.election.handle_tick()

    @property
    def has_other_history(self) -> bool:
        """Whether the log has commits that are not the job's, and so must not be served."""
        return self.copy.is_abandoned or self._local_log.verifier.is_log_forked()

    def handle_tick(self) -> None:
        self.revocations.handle_tick(self.leader)
        self._check_caught_up()
        self.election.handle_tick()
        self._is_chosen &= self.election.leader is None
        if self.leader is not None:
            if self.copy.pending_abandoned_terms:  # Any write stores them, but an idle job has none.
                self.leader.writer.force_write()
            self.leader.handle_tick()
        self.handover.handle_tick(self._find_fleet_obstacle())
        if self.leader is not None and self.leader.coordinator_changes.should_release_term():
            self.election.release_term()
        if self._context.is_listed:
            self._local_log.handle_tick(self.has_caught_up)
            has_other_leader = self._replicated_store is None and self.election.has_recent_leader()
            self._announcer.handle_tick(self.has_caught_up, has_other_leader)
        self.copy.handle_tick()
        self.term_confirmer.handle_tick()
        if (heartbeat := self.peers.get_live_coordinators().get(self.election.leader or "")) is not None:
            self._context.disk_lane.run_probe(heartbeat.requested_probe, self._file_system)
        self.send_heartbeats()

    def handle_message(self, sender: str, message: messages.Message) -> None:
        if sender in self.revocations.enforced.entries:
            return
        if self.leader and type(message) is messages.Heartbeat and self.leader.handle_repeat(sender, message):
            return
        if isinstance(message, replication.StoreContents):  # Its sender can be in a set that the copy lacks.
            self.election.observe_term(schema.decode_leadership(message.values).term)
            self.copy.adopt_values(message.values)
        elif not self._context.is_listed:
            return
        elif isinstance(message, replication.CoordinatorHeartbeat):
            self._handle_peer_heartbeat(sender, message)
        elif isinstance(message, messages.ReadRequest):
            is_current = self.has_caught_up and self.election.has_recent_leader()
            self._local_log.server.handle_read_request(sender, message, is_current)
        elif sender in self._context.peer_names:
            self._handle_peer_message(sender, message)
        else:
            self._handle_worker_message(sender, message)

    def send_heartbeats(self) -> None:
        context, copy = self._context, self.copy
        if not context.is_listed:
            return
        is_blocked = self.witnesses.find_blocking_witness() is not None
        heartbeat = self.peers.own_heartbeat = replication.CoordinatorHeartbeat(
            incarnation=context.incarnation,
            address=context.endpoint.address,
            term=self.election.term,
            lease_count=self.election.get_claimed_lease(),
            released_term=self.election.released_term,
            copy_leadership=(copy.leadership.term, copy.leadership.incarnation),
            copy_position=copy.position,
            is_copy_counted=copy.is_durable and self.has_caught_up and not is_blocked,
            is_copy_durable=copy.is_durable and not (is_blocked or self.has_other_history),
            is_copy_blocked=is_blocked or copy.is_abandoned,
            witnesses=copy.get_witnesses(),
            first_log_step=self.log.first_step,
            last_batch_step=self._local_log.last_batch_step,
            spooled_steps=self._local_log.get_spooled_steps(),
            spool_ranges=self._local_log.list_spool_ranges(),
            status=self._local_log.get_status(),
            requested_probe=context.readiness.coordinator_probe,
            passed_probe=context.disk_lane.passed_probe,
            revocation_tag=self.revocations.enforced.tag,
            heard_coordinators=tuple(self.peers.get_live_peers()),
            worker_count=self.peers.count_workers(),
            redirected_producers=self.handover.list_redirected_producers(),
            is_chosen=self._is_chosen,
            disk_problem_count=context.disk_problem_count,
            last_disk_problem=context.last_disk_problem,
        )
        for peer in context.peer_names:
            context.environment.send(peer, heartbeat)
        if self._replicated_store is not None:
            self._replicated_store.handle_heartbeat(context.name, heartbeat)
            self.witnesses.release_waiter()

    def find_refusal(self) -> str | None:
        """Return why this coordinator may not lead, unless it has a working leader or merely no majority."""
        if self.is_awaiting_restore:
            return (
                f"{self._context.name} waits for `livestage restore`. If that has failed, repeat it, or "
                "restart the coordinator to continue without the backup"
            )
        if not self._context.is_listed:
            return (
                f"{self._context.name} at {self._context.endpoint.address} is not a coordinator of the job. "
                "Add it with `livestage change-coordinators`, or stop it"
            )
        absent_peers = ", ".join(self.peers.list_absent_peers())
        is_starting_term = self._replicated_store is not None and self.leader is None
        if is_starting_term and absent_peers and not self.peers.count_workers():
            return f"a new leader needs every coordinator or one worker. Start {absent_peers}"
        if is_starting_term and (problem := self.witnesses.describe_stalled_wait()):
            return problem
        if self.has_other_history:
            reason = "the operator did not choose"
            if self.copy.is_unrecorded:
                reason = "may not be the job's, since an earlier release kept no record of its term"
            return (
                f"{self._context.name} has a history that {reason}. Stop it, rename its "
                "data_directory, start it, and pass the renamed directory to `livestage history carry-over`"
            )
        if not self.election.has_read_store:
            return None
        if (gap := self._describe_blocking_gap()) is not None:
            remedy = f"Start {absent_peers} with its disk"
            if not absent_peers:
                remedy = "Keep a copy of the present disks, restore the newest ones"
            last_remedy = self._describe_longer_log() or (
                "If that data is gone for good, or there are two histories, run `livestage history show`"
            )
            return (
                f"acknowledged data is missing: {gap}. If the network is cut, restore it. Otherwise "
                f"coordinators have lost their disks or were rolled back. {remedy}, and the job continues. "
                f"{last_remedy}"
            )
        if not (self.has_caught_up or self.start_gate.has_sufficient_reports()):
            return self.witnesses.describe_other_history() or self.start_gate.describe_wait()
        return None

    def find_history_problem(self) -> str | None:
        return self.find_refusal() or (
            self.witnesses.describe_other_history() if self.has_caught_up else None
        )

    def summarize_history(self) -> HistorySummary:
        state = self.copy.get_state()
        is_blocked = self._describe_blocking_gap() is not None
        return HistorySummary(
            coordinator=self._context.name,
            position=self.copy.position,
            head=state.head,
            tail=state.tail,
            worker_count=self.peers.count_workers(),
            has_enough_workers=self.peers.count_workers() >= QUORUM_SIZE * self.copy.count_stages(),
            is_blocked=is_blocked,
            has_conflict=is_blocked or bool(self.witnesses.get_unverifiable_reports()),
            problem=self.find_history_problem(),
            is_behind_log=self._describe_longer_log() is not None,
        )

    def override_start(self) -> None:
        """Stop waiting for workers. A witness that the copy lacks still blocks it."""
        if not (self.has_caught_up or self.start_gate.is_overridden):
            self.start_gate.is_overridden = True
            message = f"an operator started {self._context.name} without the workers' confirmation"
            self._context.report_incident("start_overridden", message)

    def await_restore(self) -> None:
        """Neither lead nor campaign in this process, so that the job acknowledges nothing."""
        self.is_awaiting_restore, self.election.is_candidate = True, False
        self.election.release_term()

    def choose_own_history(self) -> None:
        """Abandon every known transaction that the copy lacks. Without any, this has no effect."""
        name, election = self._context.name, self.election
        if not (election.has_read_store and self.peers.has_majority()):
            raise UnavailableError(f"{name} needs the metadata store and a majority of coordinators")
        if (other := election.find_peer_ahead()) is not None:
            if self.copy.is_unrecorded:
                raise InvalidInputError(
                    f"coordinator = {name!r}: {other} has a later term, and an earlier release kept no "
                    f"record of whether it continues the history of {name}. To choose {name}, which needs a "
                    f"majority with its history, stop {other} and repeat the command. To keep the history of "
                    f"{other}, follow `livestage history show`"
                )
            raise InvalidInputError(
                f"coordinator = {name!r}: {other} leads or has more of its history; choose it"
            )
        if (problem := self._describe_longer_log()) is not None:
            raise InvalidInputError(problem)
        step = self._local_log.verifier.find_missing_step()
        if election.leader is None and step not in (None, self._abandoned_step):
            self._abandoned_step = step
            self._is_chosen = self.start_gate.is_overridden = True
            message = f"an operator let {name} lead, although no live coordinator has step {step}"
            self._context.report_incident("history_chosen", message)
        if witnesses := self.witnesses.list_conflicting_witnesses():
            self._is_chosen = self.start_gate.is_overridden = True
        for witness in filter(self.copy.lineage.is_authentic, witnesses):
            election.observe_term(witness.position.term)
        if self.copy.abandon_witnesses(witnesses):
            newest = describe_witness(max(witnesses, key=Witness.get_rank))
            message = f"an operator chose the history of {name}, and abandoned that of {newest}"
            self._context.report_incident("history_chosen", message)

    def get_coordinator_statuses(self) -> tuple[CoordinatorStatus, ...]:
        """Return what is known of every coordinator, this one included."""
        statuses = {name: CoordinatorStatus(name=name, is_live=False) for name in self._context.peer_names}
        for name, peer in self.peers.heartbeats.items():
            statuses[name] = replace(peer.status, is_live=name in self.peers.get_live_peers())
        statuses[self._context.name] = self._local_log.get_status()
        voters, revoked = self._context.coordinator_set.voters, self.revocations.enforced.entries
        return tuple(
            replace(statuses[name], is_voter=name in voters, is_revoked=name in revoked)
            for name in sorted(statuses)
        )

    def poll_trim_request(self, request: replication.TrimRequest) -> replication.TrimResponse | None:
        """Return the leader's response, or else send `request` to it again."""
        if self._trim_response is not None and self._trim_response.request_id == request.request_id:
            return self._trim_response
        if self.election.leader in self._context.peer_names:
            self._context.environment.send(self.election.leader, request)
        else:
            self._handle_trim_request(request, self._store_trim_response)
        return None

    def find_unavailable_step(self) -> int | None:
        """Return the first archived step that is in the log or spool of no live coordinator."""
        last_step = self._local_log.find_last_available_step()
        return last_step + 1 if last_step < self.copy.get_state().archived_step else None

    def check_invariants(self) -> None:
        for part in (self.election, self.copy, self.witnesses, self.leader):
            if part is not None:
                part.check_invariants()

    def _describe_gap(self) -> str | None:
        """Describe what has taken effect and is not in this coordinator's copy of the store."""
        copy, state = self.copy, self.copy.get_state()
        if (blocking := self.witnesses.find_blocking_witness()) is not None:
            (node, witness), own = blocking, describe_witness(Witness(copy.position, state.head, state.tail))
            return f"{node} has witnessed {describe_witness(witness)}, but {self._context.name} has {own}"
        # Version 0.1 left no witnesses, so its logs are the only evidence.
        if (log_step := self._local_log.get_longest_log_step()) > state.head:
            return f"a log has step {log_step}, but {self._context.name} has head {state.head}"
        return None

    def _describe_longer_log(self) -> str | None:
        """Describe the gap that no choice removes, and its remedy. A log cannot rebuild the store."""
        if self.election.leader is not None or (log := self._local_log.verifier.find_longer_log()) is None:
            return None
        step, name = log
        return (
            f"{self._context.name} cannot be chosen: its copy of the store has head "
            f"{self.copy.get_state().head}, but the log of {name} has step {step}. If no coordinator's copy "
            "has that step, run `livestage replay LOG_DIR --full-state --output full.safetensors` on that "
            "log, start a successor job from that file, and run `livestage log resubmit` with --accept-loss "
            "(docs/operations.md#a-log-is-newer-than-the-store)"
        )

    def _describe_missing_step(self) -> str | None:
        """Describe what the copy of the store has, and the log and queue of no live coordinator."""
        if (step := self._local_log.verifier.find_missing_step()) in (None, self._abandoned_step):
            return None
        tail = self.copy.get_state().tail
        return f"the metadata store has tail {tail}, but no live coordinator has step {step} on its disk"

    def _describe_blocking_gap(self) -> str | None:
        if self.election.leader is not None:
            return None
        is_candidate = self.has_caught_up and self.peers.has_majority()
        return self._describe_gap() or (self._describe_missing_step() if is_candidate else None)

    def _can_lead(self) -> bool:
        """The store refills an empty disk's copy, so the copy alone does not show that the data is there."""
        return self._check_caught_up() and self._describe_missing_step() is None

    def _check_caught_up(self) -> bool:
        """Return whether the copy has all that took effect, as far as this process can know."""
        if self.has_other_history:
            self.has_caught_up = False
            self.election.step_down()
            return False
        if not self.election.has_read_store or self._describe_gap() is not None:
            return False
        if not self.has_caught_up and self.start_gate.has_sufficient_reports():
            self.has_caught_up = True
            self.revocations.update_list()
        return self.has_caught_up

    def _handle_peer_message(self, sender: str, message: messages.Message) -> None:
        match message:
            case replication.StoreUpdate():
                self.election.observe_term(schema.decode_leadership(message.puts).term)
                self.copy.apply_update(message)
            case replication.ConfirmTerm():
                self._handle_confirm_term(sender, message)
            case replication.TrimRequest() if sender not in self._foreign_peers:
                self._handle_trim_request(message, partial(self._context.environment.send, sender))
            case replication.TrimResponse():
                self._store_trim_response(message)
            case replication.TermConfirmed():
                self.term_confirmer.handle_confirmation(sender, message)
            case replication.BatchStored() if self.leader is not None and sender not in self._foreign_peers:
                self.leader.sequencer.handle_batch_stored(sender, message)
            case _:
                self._local_log.handle_message(sender, message)

    def _handle_trim_request(
        self, request: replication.TrimRequest, respond: Callable[[replication.TrimResponse], None]
    ) -> None:
        if self.leader is not None and request.base_step <= self.leader.state.head:
            if self._trim_grants is None or self._trim_grants.leader is not self.leader:
                self._trim_grants = TrimGrants(self.leader)
            self._trim_grants.handle_request(request, respond)

    def _store_trim_response(self, response: replication.TrimResponse) -> None:
        self._trim_response = response

    def _handle_confirm_term(self, sender: str, request: replication.ConfirmTerm) -> None:
        is_current = self.copy.leadership == Leadership(request.term, sender, request.incarnation)
        if is_current and self.has_caught_up and self.witnesses.find_blocking_witness() is None:
            self._context.environment.send(sender, replication.TermConfirmed(request))

    def _handle_peer_heartbeat(self, sender: str, heartbeat: replication.CoordinatorHeartbeat) -> None:
        if not self.peers.is_listed(sender, heartbeat):
            self._announcer.record_unlisted_sender(sender)
            return
        verdict = self.witnesses.handle_report(sender, heartbeat.witnesses[0])
        for witness in heartbeat.witnesses[1:]:
            self.copy.add_witness(witness)
        self._foreign_peers.discard(sender)
        if verdict in (Verdict.ABANDONED, Verdict.UNVERIFIABLE):
            self._foreign_peers.add(sender)
            status = replace(heartbeat.status, last_log_step=0, is_refilling=True)
            heartbeat = replace(
                heartbeat,
                first_log_step=1,
                spooled_steps=(0, 0),
                spool_ranges=(),
                status=status,
                worker_count=0,
            )
        elif heartbeat.is_chosen and heartbeat.copy_position == self.copy.position:
            self.start_gate.is_overridden = True
        self.peers.handle_heartbeat(sender, heartbeat)
        self.election.handle_heartbeat(sender, heartbeat)
        self._handle_witnesses()
        if heartbeat.lease_count is not None and verdict is Verdict.VALID and self.copy.missing is None:
            self._local_log.add_committed_records(heartbeat.witnesses[0].head)
        if self._replicated_store is not None:
            self._replicated_store.handle_heartbeat(sender, heartbeat)

    def _handle_worker_message(self, sender: str, message: messages.Message) -> None:
        match message:
            case messages.Heartbeat():
                self._handle_worker_heartbeat(sender, message)
            case replication.TermConfirmed():
                self.term_confirmer.handle_confirmation(sender, message)
            case messages.ReportRevocations():
                self.revocations.handle_report(sender, message.revocations)
            case DisplacedHeartbeat() if self.leader is not None:
                self.leader.fleet.handle_duplicate(sender, message.address)
            case messages.Vote() if self.leader is not None:
                self.leader.handle_vote(sender, message)
            case messages.CommitRequest() if self.has_caught_up and not self.has_other_history:
                self._local_log.server.handle_commit_request(sender, message)

    def _handle_worker_heartbeat(self, sender: str, heartbeat: messages.Heartbeat) -> None:
        if self.leader is not None or not self.has_caught_up:  # Only then is `disk_stage` used.
            state = self.copy.get_state() if self.leader is None else self.leader.state
            heartbeat = _resolve_disk_stage(heartbeat, state.settings.split_step)
        self.revocations.handle_worker_tag(sender, heartbeat.revocation_tag)
        self._announcer.record_worker_address(sender, heartbeat.address)
        witness = heartbeat.witness
        verdict = self.witnesses.handle_report(sender, witness)
        if verdict is Verdict.VALID:
            self.peers.record_worker(sender)
            if heartbeat.disk_stage is None:
                self._context.stateless_workers.add(sender)
            else:
                self._context.stateless_workers.discard(sender)
            self.witnesses.record_writes(
                sender, heartbeat.failed_witness_position, heartbeat.pending_witness_position
            )
            version = heartbeat.coordinator_set_version
            self._announcer.handle_worker_version(sender, version, is_leader=self.leader is not None)
        self._handle_witnesses()
        if verdict is Verdict.UNVERIFIABLE:
            return
        if is_abandoned := verdict is Verdict.ABANDONED:
            self.start_gate.record_report(sender, NO_WITNESS, None)
        elif not self.has_caught_up:
            self.start_gate.record_report(sender, witness, heartbeat.disk_stage)
        if verdict is not Verdict.VALID:
            if self.election.get_claimed_lease() is not None:
                self._context.environment.send(sender, replication.DiscardWitness(witness, is_abandoned))
        elif self.leader is not None:
            self.witnesses.update_worker(sender, witness)
            if heartbeat.is_lease_requested and not self.election.has_recent_leader():
                heartbeat = replace(heartbeat, is_lease_requested=False)
            self.leader.handle_heartbeat(sender, heartbeat)

    def _handle_witnesses(self) -> None:
        if self.witnesses.find_blocking_witness() is not None:
            self.election.step_down()
        self.witnesses.release_waiter()

    def _start_term(self, leadership: Leadership) -> None:
        store = self._replicated_store = ReplicatedStore(
            self._context, self._store, self.copy, self.witnesses, leadership
        )
        store.start(partial(self._start_leader, store))
        self.send_heartbeats()

    def _start_leader(self, store: ReplicatedStore, result: TransactionResult) -> None:
        if not result.is_applied:
            self.election.step_down()
            return
        self._context.environment.log_event("leader_elected", term=self.election.term)
        self.revocations.update_list()
        self.leader = Leader(
            self._context,
            store,
            StoredState.decode(self.copy.values),
            self.peers,
            self._local_log.pending,
            self.log,
            self._local_log.replica,
            self._handle_stored,
            self.election.step_down,
            self.election.release_term if self._context.peer_names else self.election.step_down,
        )
        self.leader.start()
        self._on_elected()

    def _end_term(self) -> None:
        self.term_confirmer.discard_requests()
        if self._replicated_store is not None:
            self._replicated_store.stop()
            self._replicated_store = None
        if self.leader is not None:
            self.leader.stop()
            self.leader = None
            self._on_deposed()

    def _handle_stored(self, state: StoredState) -> None:
        self.stored_values = self.copy.values
        self.revocations.update_list()
        self.send_heartbeats()

    def _find_fleet_obstacle(self) -> Obstacle | None:
        if self.leader is None or (fleet := self.leader.fleet).registrations or fleet.get_rollback_evidence():
            return None  # The count is incomplete.
        if self._context.environment.get_backlog_s() > TIMEOUTS.tick_s:
            return None  # A follower has less to read, and would be as slow as a leader.
        own_count, peer_count = fleet.count_live_workers(), self.peers.get_highest_worker_count()
        if not (2 * own_count < peer_count or (own_count < peer_count and fleet.get_short_stages())):
            return None
        description = f"{self._context.name} reaches {own_count} workers and a peer hears {peer_count}"
        return Obstacle(description, TIMEOUTS.demotion_s)


def _resolve_disk_stage(heartbeat: messages.Heartbeat, split_step: int) -> messages.Heartbeat:
    """Make `disk_stage` a stage of the current split, whose commit the worker may not have heard of."""
    if not split_step:
        return heartbeat
    stage = heartbeat.disk_stage
    checkpoint = None if stage is None else StoredStage(stage, heartbeat.disk_version)
    stored = select_stored_stage(checkpoint, heartbeat.split_image, split_step)
    if stored is checkpoint:
        return heartbeat
    return replace(heartbeat, disk_stage=None if stored is None else stored.stage)
