"""A coordinator whose disk is open: it routes messages, and starts and ends terms of leadership."""

from collections.abc import Callable
from typing import NamedTuple

from livestage.coordinator.context import Context
from livestage.coordinator.election import Election
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.log.access import LogAccess, read_recent_records
from livestage.coordinator.log.base_snapshot import BaseSnapshot, SnapshotVerifier
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.replica import ARCHIVED_BATCH_SLACK, LogReplica
from livestage.coordinator.peers import Peers
from livestage.coordinator.schema import StoredState
from livestage.protocol import messages, replication
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.metadata import MetadataStore
from livestage.protocol.records import CommitRecord
from livestage.protocol.status import CoordinatorStatus
from livestage.storage.log import LogWriter
from livestage.storage.log_pending import load_pending_batches

ISOLATION_TIMEOUT_S = 3.0
"""How long a leader may hear too few workers, while a peer hears more, before it gives up the term."""
YIELD_INTERVAL_S = 30.0
"""Limits how often a leader that hears most workers gives up its term for the sake of a few."""


class DiskContents(NamedTuple):
    writer: LogWriter
    recent_records: list[CommitRecord]
    pending_batches: list[tuple[int, bytes, memoryview]]
    problems: list[str]


def open_disk(file_system: FileSystem, manifest: JobManifest) -> DiskContents:
    writer = LogWriter(file_system, manifest)
    batches, damaged_paths = load_pending_batches(file_system)
    problems = writer.problems + [f"{path} is torn or damaged" for path in damaged_paths]
    return DiskContents(writer, read_recent_records(writer), batches, problems)


class Node:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        store: MetadataStore,
        verify_snapshot: SnapshotVerifier,
        disk: DiskContents,
        on_commit: Callable[[CommitRecord], None],
        on_deposed: Callable[[], None],
    ) -> None:
        self._context = context
        self._store = store
        self._on_deposed = on_deposed
        self.peers = Peers(context)
        self.log = LogAccess(context, disk.writer, on_commit)
        self.log.add_records(disk.recent_records)
        self._pending = PendingBatches(context, file_system)
        self._pending.add_loaded(disk.pending_batches)
        self._base_snapshot = BaseSnapshot(context, file_system, self.log, verify_snapshot)
        self._replica = LogReplica(context, self.peers, self.log, self._pending, self._base_snapshot)
        self.election = Election(
            context, store, self.peers, lambda: self.log.last_step, self._start_term, self._end_term
        )
        self.election.known.head = self.election.known.tail = self.log.last_step
        self.leader: Leader | None = None
        self._revoked: tuple[str, ...] = ()
        self._connected_s = 0.0
        self._yield_s = -YIELD_INTERVAL_S
        for problem in disk.problems:
            context.report_disk_problem(problem)
        self.election.register_incarnation(lambda settings: self._add_revoked(settings.revoked))

    def handle_tick(self) -> None:
        if not self.election.is_registered:
            return
        known = self.election.known
        self.election.handle_tick()
        if self.leader is not None:
            self.leader.handle_tick()
            self._yield_if_isolated(self.leader)
        self._replica.handle_tick(known.head, known.archived_step)
        if self.election.leader is not None:
            self._base_snapshot.handle_tick(known.head, list(self.peers.get_live_peers()))
        self.send_heartbeats()

    def handle_message(self, sender: str, message: messages.Message) -> None:
        # Nothing is acknowledged until the store has this incarnation, since the disk may have been replaced.
        if not self.election.is_registered or sender in self._revoked:
            return
        if isinstance(message, messages.BatchRequest):
            self._replica.handle_batch_request(sender, message)
        elif sender in self._context.peer_names:
            self._handle_peer_message(sender, message)
        else:
            self._handle_worker_message(sender, message)

    def send_heartbeats(self) -> None:
        context, known = self._context, self.election.known
        if not context.peer_names or not self.election.is_registered:
            return
        heartbeat = replication.CoordinatorHeartbeat(
            incarnation=context.incarnation,
            term=known.term,
            head=known.head,
            tail=known.tail,
            archived_step=known.archived_step,
            lease_count=self.election.get_claimed_lease(),
            released_term=self.election.released_term,
            first_log_step=self.log.first_step,
            last_log_step=self.log.last_step,
            heard_coordinators=tuple(self.peers.get_live_peers()),
            worker_count=self.peers.count_workers(),
            revoked=self._revoked,
            disk_problem_count=context.disk_problem_count,
            last_disk_problem=context.last_disk_problem,
        )
        for peer in context.peer_names:
            context.environment.send(peer, heartbeat)

    def get_coordinator_statuses(self) -> tuple[CoordinatorStatus, ...]:
        """Return what is known of every configured coordinator, this one included."""
        context, archived_step = self._context, self.election.known.archived_step
        steps = {name: peer.last_log_step for name, peer in self.peers.heartbeats.items()}
        steps[context.name] = self.log.last_step
        return tuple(
            CoordinatorStatus(
                name=name,
                is_live=name == context.name or name in self.peers.get_live_peers(),
                last_log_step=steps.get(name, 0),
                is_refilling=steps.get(name, 0) < archived_step - ARCHIVED_BATCH_SLACK,
                damaged_step_count=len(self.log.damaged_steps) if name == context.name else 0,
                disk_problem=None,
            )
            for name in sorted((context.name, *context.peer_names))
        )

    def find_unavailable_step(self) -> int | None:
        """Return the first archived step that is in the log of no live coordinator."""
        steps = [peer.last_log_step for peer in self.peers.get_live_peers().values()]
        last_step = max([self.log.last_step, *steps])
        return last_step + 1 if last_step < self.election.known.archived_step else None

    def _handle_peer_message(self, sender: str, message: messages.Message) -> None:
        match message:
            case replication.CoordinatorHeartbeat():
                self.peers.handle_heartbeat(sender, message)
                self.election.handle_heartbeat(sender, message)
                self._add_revoked(message.revoked)
            case replication.StoreBatch():
                self._replica.handle_store_batch(sender, message)
            case replication.BatchStored() if self.leader is not None:
                self.leader.sequencer.handle_batch_stored(sender, message)
            case replication.CommitRecords():
                self._replica.add_records(message.records)
            case replication.LogRequest():
                self._replica.handle_log_request(sender, message)
            case replication.LogEntries():
                self._replica.handle_log_entries(message)
            case replication.BaseSnapshotRequest():
                self._base_snapshot.handle_request(sender, message)
            case replication.BaseSnapshotChunk():
                self._base_snapshot.handle_chunk(sender, message)

    def _handle_worker_message(self, sender: str, message: messages.Message) -> None:
        match message:
            case messages.Heartbeat():
                self.peers.record_worker(sender)
                if self.leader is not None:
                    self.leader.handle_heartbeat(sender, message)
            case messages.Vote() if self.leader is not None:
                self.leader.handle_vote(sender, message)
            case messages.CommitRequest() if 0 <= message.stage < self._context.job.stage_count:
                self._handle_commit_request(sender, message)

    def _handle_commit_request(self, sender: str, request: messages.CommitRequest) -> None:
        def send_commits(records: list[CommitRecord] | LivestageError) -> None:
            if isinstance(records, list):
                commits = tuple(record.get_stage_commit(request.stage) for record in records)
                response = messages.CommitResponse(request.stage, self.log.first_step, commits)
                self._context.environment.send(sender, response)

        self.log.read_records(max(request.first_step, self.log.first_step), request.last_step, send_commits)

    def _start_term(self, state: StoredState) -> None:
        self._connected_s = self._context.get_time()
        self.leader = Leader(
            self._context,
            self._store,
            state,
            self.peers,
            self._pending,
            self.log,
            self._replica,
            self._handle_stored,
            self.election.step_down,
        )
        self.leader.start()
        self.send_heartbeats()

    def _end_term(self) -> None:
        if self.leader is not None:
            self.leader.stop()
            self.leader = None
            self._on_deposed()

    def _handle_stored(self, state: StoredState) -> None:
        known = self.election.known
        known.head, known.tail = max(known.head, state.head), max(known.tail, state.tail)
        known.archived_step = max(known.archived_step, state.archived_step)
        self._add_revoked(state.settings.revoked)

    def _add_revoked(self, names: tuple[str, ...]) -> None:
        if names != self._revoked and not set(names) <= set(self._revoked):
            self._revoked = tuple(sorted({*self._revoked, *names}))
            self._context.environment.set_revoked(self._revoked)

    def _yield_if_isolated(self, leader: Leader) -> None:
        now_s = self._context.get_time()
        own_count, peer_count = leader.fleet.count_live_workers(), self.peers.get_highest_worker_count()
        is_blocked = (
            peer_count > own_count
            and now_s - self._yield_s > YIELD_INTERVAL_S
            and leader.health.get_short_stages()
        )
        is_count_incomplete = leader.fleet.registrations or leader.fleet.get_rollback_evidence()
        if is_count_incomplete or not (2 * own_count < peer_count or is_blocked):
            self._connected_s = now_s
        elif now_s - self._connected_s > ISOLATION_TIMEOUT_S:
            self._yield_s = now_s
            message = f"{self._context.name} reaches {own_count} workers and a peer hears {peer_count}"
            self._context.report_incident("leader_isolated", message)
            self.election.release_term()
