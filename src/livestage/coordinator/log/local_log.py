"""Connects the parts that keep this coordinator's log and pending batches, and says if they are complete."""

import math
from collections.abc import Callable
from typing import NamedTuple

from livestage import __version__
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess, read_recent_records
from livestage.coordinator.log.base_snapshot import BaseSnapshot, SnapshotVerifier
from livestage.coordinator.log.batch_replica import BatchReplica
from livestage.coordinator.log.mirror_keeper import MirrorKeeper
from livestage.coordinator.log.object_server import ObjectServer
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.replica import LogReplica
from livestage.coordinator.log.spool import LogSpool
from livestage.coordinator.log.verifier import LogVerifier
from livestage.protocol.environment import FileSystem
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message, ObjectKind, ReadResponse, Role
from livestage.protocol.records import CommitRecord
from livestage.protocol.replication import FetchBatch, StoreBatch
from livestage.protocol.status import CoordinatorStatus
from livestage.storage.log import LogWriter
from livestage.storage.log_pending import load_pending_batches
from livestage.storage.log_spool import find_last_consecutive_step, list_spool_files
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader

MAX_NORMAL_LAG_S = 5.0
"""A coordinator is refilling while it lacks what took effect longer ago."""


class LogContents(NamedTuple):
    writer: LogWriter
    recent_records: list[CommitRecord]
    pending_batches: list[tuple[int, bytes, memoryview]]
    damaged_batch_keys: set[tuple[int, bytes]]
    spool_files: list[range]


class _Target(NamedTuple):
    """What had taken effect at `time`."""

    time: float
    head: int
    tail: int


def open_log(file_system: FileSystem, manifest: JobManifest) -> tuple[LogContents, list[str]]:
    """Return the contents, and the damage that was found."""
    writer = LogWriter(file_system, manifest)
    batches, damaged_paths = load_pending_batches(file_system)
    problems = writer.problems + [f"{path} is torn or damaged" for path in damaged_paths.values()]
    records, spool_files = read_recent_records(writer), list_spool_files(file_system)
    return LogContents(writer, records, batches, set(damaged_paths), spool_files), problems


class LocalLog:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        peers: Peers,
        copy: StoreCopy,
        verify_snapshot: SnapshotVerifier,
        contents: LogContents,
        on_commit: Callable[[CommitRecord], None],
    ) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._reader = RangeReader(context.environment)
        self.access = LogAccess(context, contents.writer, on_commit)
        self.access.add_records(contents.recent_records)
        self.pending = PendingBatches(context, file_system)
        self.pending.add_loaded(contents.pending_batches, contents.damaged_batch_keys)
        self.base_snapshot = BaseSnapshot(context, file_system, self.access, self._reader, verify_snapshot)
        self._mirror_keeper = MirrorKeeper(context, file_system, self.access)
        self._spool = LogSpool(context, file_system, self.access, self.pending, contents.spool_files)
        self.verifier = LogVerifier(context, peers, copy, self.access, self.pending, self._spool)
        self.replica = LogReplica(
            context,
            self.verifier,
            self.access,
            self.pending,
            self._reader,
            self.base_snapshot,
            self._mirror_keeper,
            self._spool,
        )
        self._batches = BatchReplica(context, self.pending, self.replica.append_ready_entries)
        self.server = ObjectServer(context, file_system, copy, self.access, self.pending)
        self.last_batch_step = 0
        self._target = _Target(-math.inf, 0, 0)
        """The oldest that this disk is not known to have reached."""
        self._holders: tuple[object, set[str]] = (None, set())
        """A membership, and the names of its holders."""
        self._unreachable_holders: tuple[str, ...] = ()

    def get_status(self) -> CoordinatorStatus:
        write_problem = self._copy.write_problem or self.replica.write_problem or self.pending.write_problem
        write_problem = write_problem or self._context.disk_lane.find_problem()
        if self._copy.is_abandoned:
            write_problem = "its copy of the store may be of another history. Run `livestage history show`"
        if is_forked := self.verifier.is_log_forked():
            write_problem = "its log is of another history. Rename its data_directory"
        return CoordinatorStatus(
            name=self._context.name,
            is_live=True,
            software_version=__version__,
            last_log_step=0 if is_forked else self.access.last_step,
            is_refilling=self._context.get_time() - self._target.time > MAX_NORMAL_LAG_S,
            damaged_step_count=len(self.access.damaged_steps),
            disk_problem=write_problem or self.base_snapshot.problem or self.base_snapshot.initial_problem,
            base_step=self.base_snapshot.step if self.base_snapshot.problem is None and not is_forked else 0,
            storage=self._context.storage,
            has_other_history=is_forked or self._copy.is_abandoned,
            is_writable=write_problem is None,
            unreachable_coordinators=tuple(self._peers.list_absent_peers()),
            unreachable_holders=self._unreachable_holders,
            unreachable_store_members=self._context.unreachable_store_members,
        )

    def get_spooled_steps(self) -> tuple[int, int]:
        steps = range(0) if self.verifier.is_log_forked() else self._spool.newest_steps
        return steps.start, steps.stop

    def list_spool_ranges(self) -> tuple[tuple[int, int], ...]:
        return () if self.verifier.is_log_forked() else self._spool.list_ranges()

    def find_last_available_step(self) -> int:
        """Return the step up to which the live coordinators' logs and spools have no gap."""
        ranges = [steps for peer in self._peers.get_live_peers().values() for steps in peer.spool_ranges]
        return find_last_consecutive_step(self.get_longest_log_step(), [*self.list_spool_ranges(), *ranges])

    def get_longest_log_step(self) -> int:
        """Return the last step that a live coordinator has in its log."""
        peer_steps = [peer.status.last_log_step for peer in self._peers.get_live_peers().values()]
        return max([self.access.last_step, *peer_steps])

    def create_index_download(
        self, first_step: int, on_block: Callable[[memoryview], None]
    ) -> ObjectDownload:
        return ObjectDownload(self._reader, ObjectKind.INDEX_BLOCK, first_step, on_block)

    def add_committed_records(self, head: int) -> None:
        """Take the commits up to a leader's `head` from the copy of the store. Later ones can be lost."""
        if head > self.access.head and not self.verifier.is_log_forked():
            commits = self._copy.get_state().commits
            self.replica.add_records([commits[step] for step in commits if self.access.head < step <= head])

    def handle_message(self, sender: str, message: Message) -> None:
        """`sender` is a coordinator."""
        match message:
            case StoreBatch() | FetchBatch() if self.verifier.is_log_forked():
                pass  # The operator will replace this disk, so its acknowledgement must not count.
            case StoreBatch():
                self._batches.handle_store_batch(sender, message)
            case FetchBatch():
                self._batches.handle_fetch_batch(sender, message)
            case ReadResponse():
                self._batches.handle_response(sender, message)
                self._reader.handle_response(sender, message)

    def handle_tick(self, has_caught_up: bool) -> None:
        log, state, head = self.access, self._copy.get_state(), self._copy.confirmed.head
        if state.members is not self._holders[0]:
            self._holders = (state.members, {m.name for m in state.members if m.role is Role.HOLDER})
        self._unreachable_holders = tuple(sorted(self._holders[1].difference(self._peers.list_workers())))
        self.pending.handle_tick(state.tail)
        self.server.handle_tick()
        self.replica.log_reader.handle_tick()
        if self.verifier.is_log_forked():
            self.last_batch_step = 0
            return
        if not self._context.peer_names:  # It leads only with a whole log, so no leader can supply these.
            self.add_committed_records(self._copy.get_committed_step())
        self._mirror_keeper.handle_tick()
        self.replica.handle_tick(head, state.archived_step)
        self._spool.verify_file(self.get_longest_log_step() + 1)
        is_backfilling = log.last_step < self.pending.discarded_step
        last_logged_step = state.archived_step if is_backfilling else log.last_step
        commits = (log.records | state.commits).values()
        batches = [record.batch for record in commits if record.step > last_logged_step]
        self._batches.handle_tick([*batches, *self._batches.list_unconfirmed_batches(state)])
        self.last_batch_step = self._batches.find_last_stored_step(self._copy.confirmed.tail)
        if has_caught_up:
            self.base_snapshot.handle_tick(head, state.settings.base_step, self.verifier.get_sources())
            self._update_target()

    def _update_target(self) -> None:
        copy, target = self._copy, self._target
        newest = _Target(self._context.get_time(), copy.confirmed.head, copy.confirmed.tail)
        if target.tail == 0:  # The first one is overdue from the start, since the disk may be empty.
            target = self._target = newest._replace(time=target.time)
        is_reached = self.access.last_step >= target.head and self._batches.has_batches(target.tail)
        if is_reached and copy.missing is None:
            self._target = newest
