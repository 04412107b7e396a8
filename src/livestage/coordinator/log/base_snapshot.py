"""Copies the base snapshot from a peer that has trimmed the steps which this coordinator's log lacks."""

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import LivestageError
from livestage.protocol.replication import BaseSnapshotChunk, BaseSnapshotRequest
from livestage.storage import log_format
from livestage.storage.files import publish_file
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY, LogWriter

CHUNK_SIZE = 2 << 20
_PATH = f"{LOG_DIRECTORY}/{BASE_SNAPSHOT_FILE}"
_PARTIAL_PATH = _PATH + ".partial"


class BaseSnapshotCopy:
    def __init__(self, context: Context, file_system: FileSystem, log: LogAccess) -> None:
        self._context = context
        self._file_system = file_system
        self._log = log
        self._source: str | None = None
        self._identity = (0, 0)
        """The step and size of the file being copied."""
        self._offset = 0
        self._is_writing = False
        self._has_progressed = False

    def request_chunk(self, sources: list[str]) -> None:
        """Start the copy, or repeat its last request if nothing has arrived since the previous call."""
        if self._is_writing:
            return
        if self._source is None or self._source not in sources:
            self._source, self._offset = sources[0], 0
        if not self._has_progressed:
            self._context.environment.send(self._source, BaseSnapshotRequest(self._offset))
        self._has_progressed = False

    def handle_request(self, sender: str, request: BaseSnapshotRequest) -> None:
        def read_chunk(writer: LogWriter) -> BaseSnapshotChunk:
            payload = self._file_system.read(_PATH, request.offset, CHUNK_SIZE)
            return BaseSnapshotChunk(
                writer.read_base_step(), self._file_system.get_size(_PATH), request.offset, payload
            )

        def send_chunk(chunk: BaseSnapshotChunk | LivestageError) -> None:
            if isinstance(chunk, BaseSnapshotChunk):
                self._context.environment.send(sender, chunk)

        self._log.run_operation(read_chunk, send_chunk)

    def handle_chunk(self, sender: str, chunk: BaseSnapshotChunk) -> None:
        if sender != self._source or chunk.offset != self._offset or self._is_writing:
            return
        if chunk.offset == 0:
            self._identity = (chunk.base_step, chunk.size)
        elif self._identity != (chunk.base_step, chunk.size):
            self._offset = 0
            return
        end = chunk.offset + len(chunk.payload)

        def write_chunk(writer: LogWriter) -> None:
            if chunk.offset == 0:
                self._file_system.delete(_PARTIAL_PATH)
            self._file_system.write(_PARTIAL_PATH, chunk.offset, [chunk.payload])
            if end == chunk.size:
                publish_file(self._file_system, _PARTIAL_PATH, _PATH)
                first_step = max(1, chunk.base_step - log_format.TRIM_MARGIN_STEPS)
                writer.discard_prefix(log_format.get_segment_start(first_step))

        def handle_result(result: LivestageError | None) -> None:
            self._is_writing = False
            if result is not None or end == chunk.size:
                self._source = None
            else:
                self._offset, self._has_progressed = end, True
                self._context.environment.send(sender, BaseSnapshotRequest(end))

        self._is_writing = True
        self._log.run_operation(write_chunk, handle_result)
