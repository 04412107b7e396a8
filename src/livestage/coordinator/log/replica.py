"""Keeps this coordinator's log complete: appends, backfill from peers, scrubbing and repair."""

import contextlib
from collections.abc import Callable, Iterable
from functools import partial

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess, read_entry_range
from livestage.coordinator.log.base_snapshot import BaseSnapshot
from livestage.coordinator.log.mirror_keeper import MirrorKeeper
from livestage.coordinator.log.peer_log import PeerLog
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.reader import ReplicatedLogReader
from livestage.coordinator.log.spool import LogSpool
from livestage.coordinator.log.verifier import LogVerifier
from livestage.protocol.errors import CorruptDataError, LivestageError
from livestage.protocol.messages import ObjectKind
from livestage.protocol.records import CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.log import LogDamageError, LogEntry, LogWriter
from livestage.storage.log_format import decode_intact_entries
from livestage.storage.log_mirror import MIRROR_DIRECTORY
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader

SCRUB_INTERVAL_S = 0.5
SCRUB_PASS_INTERVAL_S = 30.0
SCRUB_STEP_COUNT = 64
ARCHIVED_BATCH_SLACK = 4
"""A coordinator whose log lags keeps the batches of this many archived steps."""


def _contradicts_log(entries: list[LogEntry], writer: LogWriter) -> bool:
    """Compare the last of `entries` whose hash the log still has, which covers the earlier ones."""
    for record in (entry.record for entry in reversed(entries) if entry.record.step <= writer.last_step):
        if record.step == writer.last_step and writer.last_hash is not None:
            return writer.last_hash != record.compute_hash()
        with contextlib.suppress(LogDamageError):
            return writer.segments.read_record(record.step + 1).previous_hash != record.compute_hash()
        with contextlib.suppress(LogDamageError):
            return writer.segments.read_record(record.step).compute_hash() != record.compute_hash()
    return False


class LogReplica:
    """An entry is built from its commit record and its pending batch, or else read from a peer's log."""

    def __init__(
        self,
        context: Context,
        verifier: LogVerifier,
        log: LogAccess,
        pending: PendingBatches,
        reader: RangeReader,
        base_snapshot: BaseSnapshot,
        mirror_keeper: MirrorKeeper,
        spool: LogSpool,
    ) -> None:
        self._context = context
        self._environment = context.environment
        self._verifier = verifier
        self._mirror_keeper = mirror_keeper
        self._spool = spool
        self._log = log
        self._pending = pending
        self._reader = reader
        self._base_snapshot = base_snapshot
        peer_log = PeerLog(context.environment, reader, log, verifier.get_sources)
        self.log_reader = ReplicatedLogReader(context, log, peer_log)
        self.write_problem: str | None = None
        self._download: ObjectDownload | None = None
        self._known_head = 0
        self._is_writing = self._is_scrubbing = False
        self._write_time = self._scrub_time = 0.0
        self._scrub_step = 1
        self._searched_steps: set[int] = set()
        """Damaged in this pass of the scrub. The search for the next entry can read a whole segment."""

    def add_records(self, records: Iterable[CommitRecord]) -> None:
        self._log.add_records(records)
        self.append_ready_entries()

    def handle_tick(self, known_head: int, archived_step: int) -> None:
        log, self._known_head = self._log, known_head
        self._pending.discard_batches(max(log.last_step, archived_step - ARCHIVED_BATCH_SLACK))
        log.damaged_steps = {step for step in log.damaged_steps if step >= log.first_step}
        if self.write_problem is not None and log.damaged_steps and self._context.peer_names:
            self._start_download()  # An append fails until the entries in its first block are repaired.
        self.append_ready_entries()
        self._spool.handle_tick(archived_step)
        if self._context.peer_names:
            self._start_download()
        else:
            self._repair_without_peers()
        if not self._is_scrubbing and self._context.get_time() >= self._scrub_time:
            self._scrub_entries()

    def append_ready_entries(self) -> None:
        if self._is_writing or self._context.get_time() < self._write_time:
            return
        entries = []
        for record in self._log.get_recent_records(self._log.last_step + 1, self._log.head):
            if (entry := self._build_entry(record)) is None:
                break
            entries.append(entry)

        def append_entries(writer: LogWriter) -> None:
            writer.append_entries(entries)
            self._mirror_keeper.store_entries(writer, entries)

        if entries:
            self._is_writing = True
            self._log.run_operation(append_entries, self._finish_write)

    def _build_entry(self, record: CommitRecord) -> LogEntry | None:
        payload = self._pending.get_payload(record.step, record.batch.batch_digest)
        return None if payload is None else LogEntry(record, payload)

    def _finish_write(self, error: LivestageError | None) -> None:
        self._is_writing, self.write_problem = False, None if error is None else str(error)
        if error is not None:
            self._write_time = self._context.get_time() + TIMEOUTS.retry_s
        self.append_ready_entries()
        self._start_download()

    def _start_download(self) -> None:
        """Download the entries from a damaged step on, or from the log's end. One download runs at a time."""
        if self._download is not None:
            if self._download.has_sources:
                return
            self._download.cancel()
        if self._is_writing or self._context.get_time() < self._write_time:
            return
        log, choose = self._log, self._environment.random.choice
        steps, next_step = sorted(log.damaged_steps), log.last_step + 1
        can_build_entry = next_step in log.records and next_step > self._pending.discarded_step
        if next_step <= self._known_head and not can_build_entry:
            peers = self._verifier.get_sources()
            if self._find_sources(next_step):
                steps.append(next_step)
            elif trimmed_peers := [name for name, peer in peers.items() if peer.first_log_step > next_step]:
                self._base_snapshot.continue_copy(trimmed_peers)
            elif (spooled_steps := self._spool.find_file(next_step)) is not None:
                self._is_writing = True
                self._log.run_operation(partial(self._spool.append_file, spooled_steps), self._finish_write)
            elif spool_sources := self._find_spool_sources(next_step):
                self._download_entries(next_step, choose(spool_sources), is_source_complete=False)
                return
        if steps and (sources := self._find_sources(step := choose(steps))):
            source, peers = choose(sources), self._verifier.get_sources()
            if step == next_step and not self._verifier.is_source_complete(peers[source]):
                # Its log may be of another history. A repair tries each source, since any can have damage.
                source = max([source, *sources], key=lambda name: peers[name].status.last_log_step)
            self._download_entries(step, source, self._verifier.is_source_complete(peers[source]))

    def _download_entries(self, first_step: int, source: str, is_source_complete: bool) -> None:
        on_complete = partial(self._store_entries, first_step, is_source_complete)
        self._download = ObjectDownload(self._reader, ObjectKind.LOG_ENTRIES, first_step, on_complete)
        self._download.add_source(source)

    def _store_entries(self, first_step: int, is_source_complete: bool, data: memoryview) -> None:
        is_repair = first_step in self._log.damaged_steps

        def write_entries(writer: LogWriter) -> range | None:
            """Return the written steps, or `None` if the source's log has another history."""
            entries = decode_intact_entries(data, first_step)
            following = (entry.record for entry in entries if entry.record.step == writer.last_step + 1)
            if any(writer.last_hash not in (None, record.previous_hash) for record in following):
                return None
            if is_repair and _contradicts_log(entries, writer):
                return range(0)
            (writer.repair_entries if is_repair else writer.append_entries)(entries)
            return range(first_step, first_step + len(entries))

        def handle_result(steps: range | LivestageError | None) -> None:
            if steps is None:
                if is_source_complete:
                    self._verifier.record_fork()
                steps = CorruptDataError(f"a peer's log has another step {self._log.last_step}")
            if isinstance(steps, LivestageError):
                self._finish_write(steps)
                return
            if not steps:  # The next tick draws another source.
                self._is_writing = False
                self.append_ready_entries()
                return
            if is_repair:
                self._log.damaged_steps.difference_update(steps)
                message = f"{self._context.name} repaired step {first_step} from a peer"
                self._context.report_incident("log_repaired", message)
                self._scrub_step, self._scrub_time = first_step, 0.0
            else:
                self._environment.log_event("log_backfilled", last_step=steps[-1])
            self._finish_write(None)

        self._is_writing = True
        self._log.run_operation(write_entries, handle_result)

    def _repair_without_peers(self) -> None:
        if self._is_writing:
            return
        # Unlike `known_head`, `head` advances with the commit records, which can rebuild a torn entry.
        if (step := self._log.last_step + 1) <= self._log.head:
            record = self._log.records.get(step)
            if record is None or self._pending.get_payload(step, record.batch.batch_digest) is None:
                restore_step = partial(self._restore_from_mirror, step, self._skip_damaged_entry)
                if step - 1 in self._log.damaged_steps:  # It was skipped, and can share a bad block.
                    self._restore_from_mirror(step - 1, lambda _: restore_step())
                else:
                    restore_step()
                return
            if self.write_problem is None:
                return
        if self._log.damaged_steps:
            step = self._environment.random.choice(sorted(self._log.damaged_steps))
            self._restore_from_mirror(step, self._repair_header)

    def _restore_from_mirror(self, first_step: int, on_absent: Callable[[int], None]) -> None:
        """The mirror lacks a torn entry, and only one write of all entries in a bad block replaces it."""
        head = self._log.head
        records = (record for step, record in self._log.records.items() if self._log.last_step < step <= head)
        built_entries = {entry.record.step: entry for entry in filter(None, map(self._build_entry, records))}

        def restore_entries(writer: LogWriter) -> range:
            entries = self._mirror_keeper.mirror.read_lost_entries(writer, first_step, head)
            while entries and (entry := built_entries.get(entries[-1].record.step + 1)):
                entries.append(entry)
            writer.restore_entries(entries)
            return range(first_step, first_step + len(entries))

        def handle_result(steps: range | LivestageError) -> None:
            if isinstance(steps, LivestageError) or not steps:
                on_absent(first_step)
                return
            self._log.damaged_steps.difference_update(steps)
            message = f"{self._context.name} repaired step {first_step} from {MIRROR_DIRECTORY}"
            self._context.report_incident("log_repaired", message)
            self._scrub_step, self._scrub_time = first_step, 0.0
            self._finish_write(None)

        self._is_writing = True
        self._log.run_operation(restore_entries, handle_result)

    def _skip_damaged_entry(self, step: int) -> None:
        """Nothing can repair `step`, and waiting would keep all later steps out of the log."""

        def handle_result(_: LivestageError | None) -> None:
            self._is_writing, self._scrub_step, self._scrub_time = False, step, 0.0

        self._is_writing = True
        self._log.run_operation(lambda writer: writer.skip_damaged_entry(), handle_result)

    def _find_sources(self, step: int) -> list[str]:
        return [
            name
            for name, peer in self._verifier.get_sources().items()
            if peer.first_log_step <= step <= peer.status.last_log_step
        ]

    def _find_spool_sources(self, step: int) -> list[str]:
        peers = self._verifier.get_sources()
        return [name for name in peers if any(step in range(*steps) for steps in peers[name].spool_ranges)]

    def _repair_header(self, step: int) -> None:
        def handle_result(result: bool | LivestageError) -> None:
            self._is_writing = False
            if result is True:
                self._log.damaged_steps.discard(step)
                message = f"{self._context.name} corrected a bit in the header of step {step}"
                self._context.report_incident("log_repaired", message)

        should_search = step not in self._searched_steps
        self._searched_steps.add(step)

        def repair_header(writer: LogWriter) -> bool:
            if not (is_repaired := writer.repair_header(step)) and should_search:
                writer.bypass_damaged_header(step)
            return is_repaired

        self._is_writing = True
        self._log.run_operation(repair_header, handle_result)

    def _report_problems(self, problems: list[str] | LivestageError) -> None:
        for problem in problems if isinstance(problems, list) else ():
            self._context.report_disk_problem(problem)

    def _scrub_entries(self) -> None:
        first_step = max(self._scrub_step, self._log.first_step)
        last_step = min(self._log.last_step, first_step + SCRUB_STEP_COUNT - 1)
        if first_step > last_step:
            self._scrub_step, self._scrub_time = 1, self._context.get_time() + SCRUB_PASS_INTERVAL_S
            self._searched_steps.clear()
            self._log.run_operation(lambda writer: writer.repair_metadata(), self._report_problems)
            return

        def handle_result(entry_count: int | LivestageError) -> None:
            self._is_scrubbing = False
            if isinstance(entry_count, int):  # A read error can be transient.
                self._log.damaged_steps.difference_update(range(first_step, first_step + entry_count))
            self._scrub_step = first_step + (entry_count if isinstance(entry_count, int) else 1)
            self._scrub_time = self._context.get_time() + SCRUB_INTERVAL_S

        def verify_entries(writer: LogWriter) -> int:
            entries = read_entry_range(writer, first_step, last_step)
            self._mirror_keeper.store_entries(writer, entries)
            return len(entries)

        self._is_scrubbing = True
        self._log.run_operation(verify_entries, handle_result)
