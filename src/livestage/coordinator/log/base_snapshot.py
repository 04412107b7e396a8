"""Keeps the snapshot behind a trimmed log intact: scrubs it, and copies a peer's to repair or advance it."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import TypeVar

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ResultCallback
from livestage.coordinator.log.access import LogAccess
from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import ObjectKind
from livestage.protocol.records import CommitRecord
from livestage.protocol.replication import CoordinatorHeartbeat
from livestage.storage import log_format
from livestage.storage.files import publish_file
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY, LogWriter
from livestage.storage.snapshot_check import SnapshotSummary
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader

T = TypeVar("T")
SnapshotVerifier = Callable[[str], SnapshotSummary]
"""`verify_snapshot`, for a path in the data directory."""

PART_BYTES = 8 << 20
"""Files are downloaded in parts of this size. Each part of a snapshot but the last has one more byte."""
MIN_SCRUB_INTERVAL_S = 30.0
SCRUB_BYTES_PER_S = 1e6
"""The average rate. A snapshot of 36 GB is read every 10 hours."""
RETRY_BYTES_PER_S = 100e6
"""Sets the delay after a copy that was not usable."""
RESERVED_DISK_BYTES = 256 << 20
"""A new base snapshot must leave this much for the log."""
BASE_SNAPSHOT_PATH = f"{LOG_DIRECTORY}/{BASE_SNAPSHOT_FILE}"
_PARTIAL_PATH = BASE_SNAPSHOT_PATH + ".partial"


def compute_required_bytes(snapshot_bytes: int) -> int:
    """Return the free space that receiving a snapshot needs. A trim must remain possible on a full disk."""
    return snapshot_bytes + min(snapshot_bytes, RESERVED_DISK_BYTES)


def compute_scrub_interval(manifest: JobManifest) -> float:
    return max(MIN_SCRUB_INTERVAL_S, manifest.state_bytes / SCRUB_BYTES_PER_S)


class BaseSnapshot:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        log: LogAccess,
        reader: RangeReader,
        verify_snapshot: SnapshotVerifier,
    ) -> None:
        self._context = context
        self._file_system = file_system
        self._log = log
        self._reader = reader
        self._verify_snapshot = verify_snapshot
        self.problem: str | None = None
        """Set while the file is damaged."""
        self.initial_problem: str | None = None
        """Set while an untrimmed log, whose base is the initial snapshot, has no intact copy of that."""
        self.step = 0
        """Of the newest file that was verified."""
        self._stored_step = 0
        self._is_superseded = False
        """A live peer has trimmed further."""
        self._source = ""
        self._download: ObjectDownload | None = None
        self._part_index = 0
        self._copy_summary: SnapshotSummary | None = None
        """Set while the complete copy waits for a peer's commit record of its step."""
        self._queried_peers: set[str] = set()
        self._is_busy = self._is_copy_optional = False
        self._retry_time = self._scrub_time = 0.0

    def handle_tick(
        self, known_head: int, stored_step: int, live_peers: Mapping[str, CoordinatorHeartbeat]
    ) -> None:
        """`known_head` must come from a leader. `stored_step` is the base step in the metadata store."""
        sources = [
            name for name, peer in live_peers.items() if peer.status.base_step == stored_step > self.step
        ]
        self._stored_step, self._is_superseded = stored_step, bool(sources)
        free_bytes = self._context.storage.free_bytes
        if not self._is_busy and self._context.get_time() >= self._scrub_time:
            self._scrub_file(known_head)
        elif self.problem is not None and live_peers:
            self.continue_copy(list(live_peers))
        elif sources and (
            free_bytes is None or free_bytes >= compute_required_bytes(self.count_missing_bytes())
        ):
            self.continue_copy(sources, is_optional=True)

    def count_missing_bytes(self) -> int:
        """Return the disk space that the copy of a peer's newer snapshot still needs."""
        is_scrubbing = self._is_busy and self._part_index == 0  # It may find that this file is as new.
        if is_scrubbing or not self._is_superseded:
            return 0
        return max(0, self._context.manifest.state_bytes - self._part_index * PART_BYTES)

    def trim_log(self, callback: ResultCallback[int]) -> None:
        """Delete the segments behind the file, which the caller has verified. Pass the new first step."""

        def handle_result(result: tuple[int, int] | LivestageError) -> None:
            if isinstance(result, LivestageError):
                callback(result)
            else:
                first_step, self.step = result
                callback(first_step)

        self._log.run_operation(
            lambda writer: (writer.trim_segments(log_format.TRIM_MARGIN_STEPS), writer.read_base_step()),
            handle_result,
        )

    def continue_copy(self, sources: list[str], is_optional: bool = False) -> None:
        """Start the copy, or resume it with the next source if the last one has failed."""
        is_downloading = self._download is not None and self._download.has_sources
        if self._is_busy or is_downloading or self._context.get_time() < self._retry_time:
            return
        if self._copy_summary is not None:
            self._download_record(self._copy_summary, sources)
        else:
            self._is_copy_optional = is_optional
            self._source = min(sources, key=lambda name: (name <= self._source, name))
            self._download_part()

    def _download_part(self) -> None:
        self._cancel_download()
        self._download = ObjectDownload(
            self._reader, ObjectKind.BASE_SNAPSHOT, self._part_index, self._store_part
        )
        self._download.add_source(self._source)

    def _cancel_download(self) -> None:
        if self._download is not None:
            self._download.cancel()

    def _store_part(self, data: memoryview) -> None:
        offset = self._part_index * PART_BYTES

        def write_part(_: LogWriter) -> None:
            if offset == 0:
                self._file_system.delete(_PARTIAL_PATH)
            self._file_system.write(_PARTIAL_PATH, offset, [data])

        def handle_result(result: LivestageError | None) -> None:
            self._part_index += 1
            if result is not None:
                self._discard_copy(result)
            elif len(data) <= PART_BYTES:
                self._run_verification(lambda: self._verify_snapshot(_PARTIAL_PATH), self._find_record)
            else:
                self._is_busy = False
                self._download_part()

        self._is_busy = True
        self._log.run_operation(write_part, handle_result)

    def _run_verification(self, verify: Callable[[], T], callback: ResultCallback[T]) -> None:
        """Reading a whole snapshot on the log's own lane would delay appends."""

        def handle_error(error: Exception) -> None:
            if not isinstance(error, OSError | LivestageError):
                raise error
            callback(CorruptDataError(str(error)))

        self._context.environment.submit(Lane.DISK_READ, verify, callback, handle_error)

    def _find_record(self, summary: SnapshotSummary | LivestageError) -> None:
        """No checksum covers a snapshot's step, so only the commit record confirms it."""
        if isinstance(summary, LivestageError):
            self._discard_copy(summary)
            return

        def handle_records(records: list[CommitRecord] | LivestageError) -> None:
            if isinstance(records, list) and records:
                self._publish_copy(summary, records[0])
            else:
                self._is_busy, self._copy_summary, self._queried_peers = False, summary, set()
                self._download_record(summary, [self._source])

        self._log.read_records(summary.step, summary.step, handle_records)

    def _download_record(self, summary: SnapshotSummary, sources: list[str]) -> None:
        """Ask the next of `sources` for the commit record. Discard the copy once all have failed."""

        def handle_entries(data: memoryview) -> None:
            if entries := log_format.decode_intact_entries(data, summary.step):
                self._publish_copy(summary, entries[0].record)

        self._cancel_download()
        source = min(set(sources) - self._queried_peers, default=None)
        if source is None or summary.step < 1:
            self._discard_copy(CorruptDataError(f"no log has a commit record of its step {summary.step}"))
            return
        self._queried_peers.add(source)
        self._download = ObjectDownload(self._reader, ObjectKind.LOG_ENTRIES, summary.step, handle_entries)
        self._download.add_source(source)

    def _publish_copy(self, summary: SnapshotSummary, record: CommitRecord) -> None:
        self._is_busy = True
        if not summary.matches_record(record):
            self._discard_copy(CorruptDataError(f"it differs from the commit record of step {summary.step}"))
            return
        if self._is_copy_optional and not summary.step == self._stored_step > self.step:
            self._delete_copy()
            return

        def publish_snapshot(writer: LogWriter) -> None:
            if summary.step < writer.first_step - 1:
                raise InvalidInputError(
                    f"it has step {summary.step}, but the log starts at {writer.first_step}"
                )
            publish_file(self._file_system, _PARTIAL_PATH, BASE_SNAPSHOT_PATH)
            first_step = max(1, summary.step - log_format.TRIM_MARGIN_STEPS)
            writer.discard_prefix(log_format.get_segment_start(first_step))

        def handle_result(result: LivestageError | None) -> None:
            if result is not None:
                self._discard_copy(result)
                return
            if self.problem is not None:
                message = f"{self._context.name} repaired {BASE_SNAPSHOT_PATH} from {self._source}"
                self._context.report_incident("log_repaired", message)
            self.step, self._is_superseded = summary.step, False
            self.problem, self._scrub_time = None, self._context.get_time() + MIN_SCRUB_INTERVAL_S
            self._end_copy()

        self._log.run_operation(publish_snapshot, handle_result)

    def _discard_copy(self, error: LivestageError) -> None:
        self._context.report_disk_problem(
            f"the copy of {BASE_SNAPSHOT_PATH} from {self._source} is not usable: {error}"
        )
        self._delete_copy()

    def _delete_copy(self) -> None:
        self._is_busy = True
        self._log.run_operation(lambda _: self._file_system.delete(_PARTIAL_PATH), lambda _: self._end_copy())

    def _end_copy(self) -> None:
        self._retry_time = self._context.get_time() + self._part_index * PART_BYTES / RETRY_BYTES_PER_S
        self._is_busy, self._part_index, self._copy_summary = False, 0, None

    def _scrub_file(self, known_head: int) -> None:
        first_step = self._log.first_step

        def verify_file() -> SnapshotSummary | None:
            is_present = BASE_SNAPSHOT_FILE in self._file_system.list_directory(LOG_DIRECTORY)
            return self._verify_snapshot(BASE_SNAPSHOT_PATH) if is_present or first_step > 1 else None

        def check_step(summary: SnapshotSummary | LivestageError | None) -> None:
            if not isinstance(summary, SnapshotSummary):
                finish_scrub(summary)
            elif not first_step - 1 <= summary.step <= max(known_head, self._log.head):
                finish_scrub(f"step {summary.step} is not in the log")
            else:
                self._log.read_records(summary.step, summary.step, partial(check_digests, summary))

        def check_digests(summary: SnapshotSummary, records: list[CommitRecord] | LivestageError) -> None:
            is_wrong = isinstance(records, list) and not all(map(summary.matches_record, records))
            if isinstance(records, list) and records and not is_wrong:
                self.step = max(self.step, summary.step)
            finish_scrub(f"it differs from the commit record of step {summary.step}" if is_wrong else None)

        def finish_scrub(problem: object) -> None:
            self._is_busy = False
            if first_step != self._log.first_step:
                return  # A trim has replaced the file.
            self._scrub_time = self._context.get_time() + compute_scrub_interval(self._context.manifest)
            self.problem = None if problem is None else f"{BASE_SNAPSHOT_PATH} is damaged: {problem}"
            if self.problem is not None:
                self._context.report_disk_problem(self.problem)
            elif self._log.last_step >= known_head:  # No copy is needed, but an interrupted one may exist.
                self._delete_copy()

        self._is_busy = True
        self._cancel_download()
        self._run_verification(verify_file, check_step)
