"""Keeps the snapshot behind a trimmed log intact: scrubs it, and copies it from a peer if necessary."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ResultCallback
from livestage.coordinator.log.access import LogAccess
from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.records import CommitRecord
from livestage.protocol.replication import BaseSnapshotChunk, BaseSnapshotRequest
from livestage.storage import log_format
from livestage.storage.files import publish_file
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY, LogWriter
from livestage.storage.snapshot_check import SnapshotSummary

T = TypeVar("T")
SnapshotVerifier = Callable[[str], SnapshotSummary]
"""`verify_snapshot`, for a path in the data directory."""

CHUNK_SIZE = 2 << 20
REQUEST_INTERVAL_S = 0.3
SOURCE_TIMEOUT_S = 5.0
MIN_SCRUB_INTERVAL_S = 30.0
SCRUB_BYTES_PER_S = 1e6
"""The average rate. A snapshot of 36 GB is read every 10 hours."""
RETRY_BYTES_PER_S = 100e6
"""Sets the delay after a copy that was not usable."""
_PATH = f"{LOG_DIRECTORY}/{BASE_SNAPSHOT_FILE}"
_PARTIAL_PATH = _PATH + ".partial"


class BaseSnapshot:
    def __init__(
        self, context: Context, file_system: FileSystem, log: LogAccess, verify_snapshot: SnapshotVerifier
    ) -> None:
        self._context = context
        self._file_system = file_system
        self._log = log
        self._verify_snapshot = verify_snapshot
        self._source = ""
        self._identity = (0, 0)
        """The step and size of the file being copied."""
        self._offset = 0
        self._is_busy = self._is_damaged = False
        self._request_s = self._source_deadline_s = self._scrub_s = 0.0

    def handle_tick(self, known_head: int, live_peers: list[str]) -> None:
        """`known_head` must come from a leader."""
        if not self._is_busy and self._context.get_time() >= self._scrub_s:
            self._scrub_file(known_head)
        elif self._is_damaged and live_peers:
            self.request_chunk(live_peers)

    def request_chunk(self, sources: list[str]) -> None:
        """Start the copy or repeat its last request. The next source replaces one that has failed."""
        now_s = self._context.get_time()
        if self._is_busy or now_s < self._request_s:
            return
        if self._source not in sources or now_s >= self._source_deadline_s:
            self._source = min(sources, key=lambda name: (name <= self._source, name))
            self._source_deadline_s = now_s + SOURCE_TIMEOUT_S
        self._send_request()

    def handle_request(self, sender: str, request: BaseSnapshotRequest) -> None:
        def read_chunk(writer: LogWriter) -> BaseSnapshotChunk:
            base_step = writer.read_base_step()
            payload = self._file_system.read(_PATH, request.offset, CHUNK_SIZE)
            return BaseSnapshotChunk(base_step, self._file_system.get_size(_PATH), request.offset, payload)

        def send_chunk(chunk: BaseSnapshotChunk | LivestageError) -> None:
            if isinstance(chunk, BaseSnapshotChunk):
                self._context.environment.send(sender, chunk)

        self._log.run_operation(read_chunk, send_chunk)

    def handle_chunk(self, sender: str, chunk: BaseSnapshotChunk) -> None:
        is_expected = sender == self._source and self._context.get_time() < self._source_deadline_s
        if not is_expected or chunk.offset != self._offset or self._is_busy:
            return
        if chunk.offset == 0:
            self._identity = (chunk.base_step, chunk.size)
        elif self._identity != (chunk.base_step, chunk.size):
            self._offset = 0
            return
        end = chunk.offset + len(chunk.payload)

        def write_chunk(_: LogWriter) -> None:
            if chunk.offset == 0:
                self._file_system.delete(_PARTIAL_PATH)
            self._file_system.write(_PARTIAL_PATH, chunk.offset, [chunk.payload])

        def handle_result(result: LivestageError | None) -> None:
            if result is not None:
                self._discard_copy(result)
            elif end >= chunk.size:
                self._run_verification(lambda: self._verify_snapshot(_PARTIAL_PATH), self._publish_copy)
            else:
                self._is_busy, self._offset = False, end
                self._source_deadline_s = self._context.get_time() + SOURCE_TIMEOUT_S
                self._send_request()

        self._is_busy = True
        self._log.run_operation(write_chunk, handle_result)

    def _send_request(self) -> None:
        self._request_s = self._context.get_time() + REQUEST_INTERVAL_S
        self._context.environment.send(self._source, BaseSnapshotRequest(self._offset))

    def _run_verification(self, verify: Callable[[], T], callback: ResultCallback[T]) -> None:
        """Reading a whole snapshot on the log's own lane would delay appends."""

        def handle_error(error: Exception) -> None:
            if not isinstance(error, OSError | LivestageError):
                raise error
            callback(CorruptDataError(str(error)))

        self._context.environment.submit(Lane.DISK_READ, verify, callback, handle_error)

    def _publish_copy(self, summary: SnapshotSummary | LivestageError) -> None:
        if isinstance(summary, LivestageError):
            self._discard_copy(summary)
            return

        def publish_snapshot(writer: LogWriter) -> None:
            if summary.step < writer.first_step - 1:
                raise InvalidInputError(
                    f"it has step {summary.step}, but the log starts at {writer.first_step}"
                )
            publish_file(self._file_system, _PARTIAL_PATH, _PATH)
            first_step = max(1, summary.step - log_format.TRIM_MARGIN_STEPS)
            writer.discard_prefix(log_format.get_segment_start(first_step))

        def handle_result(result: LivestageError | None) -> None:
            if result is not None:
                self._discard_copy(result)
                return
            if self._is_damaged:
                message = f"{self._context.name} repaired {_PATH} from {self._source}"
                self._context.report_incident("log_repaired", message)
            self._is_damaged, self._scrub_s = False, self._context.get_time() + MIN_SCRUB_INTERVAL_S
            self._end_copy()

        self._log.run_operation(publish_snapshot, handle_result)

    def _discard_copy(self, error: LivestageError) -> None:
        self._context.report_disk_problem(f"the copy of {_PATH} from {self._source} is not usable: {error}")
        self._delete_copy()

    def _delete_copy(self) -> None:
        self._is_busy = True
        self._log.run_operation(lambda _: self._file_system.delete(_PARTIAL_PATH), lambda _: self._end_copy())

    def _end_copy(self) -> None:
        self._is_busy, self._offset, self._source_deadline_s = False, 0, 0.0
        self._request_s = (
            self._context.get_time() + REQUEST_INTERVAL_S + self._identity[1] / RETRY_BYTES_PER_S
        )

    def _scrub_file(self, known_head: int) -> None:
        first_step = self._log.first_step

        def verify_file() -> SnapshotSummary | None:
            is_present = BASE_SNAPSHOT_FILE in self._file_system.list_directory(LOG_DIRECTORY)
            return self._verify_snapshot(_PATH) if is_present or first_step > 1 else None

        def check_step(summary: SnapshotSummary | LivestageError | None) -> None:
            if not isinstance(summary, SnapshotSummary):
                finish_scrub(summary)
            elif not first_step - 1 <= summary.step <= max(known_head, self._log.head):
                finish_scrub(f"step {summary.step} is not in the log")
            else:
                self._log.read_records(summary.step, summary.step, partial(check_digests, summary))

        def check_digests(summary: SnapshotSummary, records: list[CommitRecord] | LivestageError) -> None:
            is_wrong = isinstance(records, list) and not all(map(summary.matches_record, records))
            finish_scrub(f"it differs from the commit record of step {summary.step}" if is_wrong else None)

        def finish_scrub(problem: object) -> None:
            self._is_busy = False
            if first_step != self._log.first_step:
                return  # A trim has replaced the file.
            state_bytes = sum(stage.state_bytes for stage in self._context.manifest.stages)
            interval_s = max(MIN_SCRUB_INTERVAL_S, state_bytes / SCRUB_BYTES_PER_S)
            self._is_damaged, self._scrub_s = problem is not None, self._context.get_time() + interval_s
            if problem is not None:
                self._context.report_disk_problem(f"{_PATH} is damaged: {problem}")
            elif self._log.last_step >= known_head:  # No copy is needed, but an interrupted one may exist.
                self._delete_copy()

        self._is_busy = True
        self._run_verification(verify_file, check_step)
