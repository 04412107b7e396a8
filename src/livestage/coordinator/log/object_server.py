"""Answers reads of batches, commit records, log entries and the base snapshot.

A coordinator may read everything. A worker may read what its stage in the stored membership needs.
"""

from functools import partial

from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.coordinator.log.access import MAX_READ_BYTES, LogAccess
from livestage.coordinator.log.base_snapshot import BASE_SNAPSHOT_PATH, PART_BYTES
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.messages import (
    MAX_COMMITS_PER_MESSAGE,
    CommitRequest,
    CommitResponse,
    ObjectKind,
    ReadRequest,
    ReadResponse,
    Role,
)
from livestage.protocol.records import CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import log_format
from livestage.storage.batch_index import read_block
from livestage.storage.log import LOG_DIRECTORY, LogDamageError, LogEntry, LogWriter
from livestage.storage.log_spool import list_spool_files, locate_spooled_entries
from livestage.transfer.window import MAX_REQUEST_SIZE

MAX_CACHED_OBJECTS = 4
"""An object is read whole at its first request. A reader would take each wait for the disk for congestion."""


def encode_record_count(record_count: int) -> bytes:
    """Return the `digest` of a request for up to `record_count` log entries without their batches."""
    return record_count.to_bytes(8, "little")


def _encode_records(request: ReadRequest, writer: LogWriter) -> memoryview | None:
    """Return `None` unless `request` has a record count. Raise only if its first record is unreadable."""
    if request.kind is not ObjectKind.LOG_ENTRIES or not request.digest:
        return None
    if not writer.first_step <= request.version <= writer.last_step:
        raise InvalidInputError(f"step {request.version} is not in the log")
    record_count, data = min(int.from_bytes(request.digest, "little"), MAX_COMMITS_PER_MESSAGE), bytearray()
    for step in range(request.version, writer.last_step + 1)[:record_count]:
        try:
            data += b"".join(log_format.encode_entry(LogEntry(writer.segments.read_record(step), b"")))
        except LogDamageError:
            if not data:
                raise
            break
        if len(data) >= MAX_READ_BYTES:
            break
    return memoryview(bytes(data))


class ObjectServer:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        copy: StoreCopy,
        log: LogAccess,
        pending: PendingBatches,
    ) -> None:
        self._context = context
        self._file_system = file_system
        self._copy = copy
        self._log = log
        self._pending = pending
        self._objects: dict[tuple[ObjectKind, int, bytes], tuple[memoryview, float]] = {}
        """Each with the time at which it expires."""

    def handle_tick(self) -> None:
        now_time = self._context.get_time()
        self._objects = {key: item for key, item in self._objects.items() if item[1] > now_time}

    def handle_commit_request(self, sender: str, request: CommitRequest) -> None:
        def send_commits(records: list[CommitRecord] | LivestageError) -> None:
            if isinstance(records, list) and all(request.stage < len(item.results) for item in records):
                commits = tuple(record.get_stage_commit(request.stage) for record in records)
                response = CommitResponse(request.stage, self._log.first_step, commits)
                self._context.environment.send(sender, response)

        if self._find_stage(sender) == request.stage:
            first_step = max(
                request.first_step, self._log.first_step, self._copy.get_state().settings.split_step
            )
            self._log.read_records(first_step, request.last_step, send_commits)

    def handle_read_request(self, sender: str, request: ReadRequest, is_membership_current: bool) -> None:
        def send_range(result: tuple[int, memoryview] | LivestageError | None) -> None:
            size, payload = result if isinstance(result, tuple) else (None, memoryview(b""))
            self._context.environment.send(sender, ReadResponse(request.request_id, size, payload))

        def send_slice(data: memoryview) -> None:
            send_range((len(data), data[request.offset : request.offset + request.length]))

        def cache_object(data: memoryview | LivestageError) -> None:
            if isinstance(data, LivestageError):
                send_range(None)
                return
            self._objects[key] = (data, self._context.get_time() + TIMEOUTS.trend_s)
            if len(self._objects) > MAX_CACHED_OBJECTS:
                del self._objects[next(iter(self._objects))]
            send_slice(data)

        key = (request.kind, request.version, request.digest)
        is_batch = request.kind is ObjectKind.BATCH
        is_permitted = sender in self._context.peer_names or (
            is_batch
            and is_membership_current
            and self._find_stage(sender) in (0, self._copy.count_stages() - 1)
        )
        if not (is_permitted and request.offset >= 0 and 0 < request.length <= MAX_REQUEST_SIZE):
            send_range(None)
        elif is_batch and (payload := self._pending.get_payload(request.version, request.digest)) is not None:
            send_slice(payload)
        elif key in self._objects:
            send_slice(self._objects[key][0])
        elif request.offset == 0 or request.kind is ObjectKind.INDEX_BLOCK:
            self._log.run_read(partial(self._read_object, request), cache_object)
        else:
            self._log.run_read(partial(self._read_range, request), send_range)

    def _find_stage(self, worker: str) -> int | None:
        member = next((member for member in self._copy.get_state().members if member.name == worker), None)
        return member.stage if member is not None and member.role in (Role.HOLDER, Role.LEARNER) else None

    def _read_object(self, request: ReadRequest, writer: LogWriter) -> memoryview:
        """A damaged entry raises, so that it is repaired here and the reader uses another source."""
        if (records := _encode_records(request, writer)) is not None:
            return records
        if request.kind is ObjectKind.INDEX_BLOCK:
            if not (request.version > 0 and (block := read_block(self._file_system, request.version))):
                raise InvalidInputError(f"the batch index lacks step {request.version}")
            return memoryview(block)
        path, extent = self._locate_object(request, writer)
        if request.kind is ObjectKind.BATCH:
            return memoryview(writer.segments.read_entry(request.version).batch)
        data = self._file_system.read(path, extent.start, len(extent)) if extent else memoryview(b"")
        if request.kind is ObjectKind.LOG_ENTRIES:
            header = log_format.decode_header(data, request.version)
            log_format.decode_entry(data[log_format.HEADER_SIZE : header.entry_size], header, request.version)
        return data

    def _read_range(self, request: ReadRequest, writer: LogWriter) -> tuple[int, memoryview]:
        if (records := _encode_records(request, writer)) is not None:
            return len(records), records[request.offset : request.offset + request.length]
        path, extent = self._locate_object(request, writer)
        requested = extent[request.offset : request.offset + request.length]
        return len(extent), self._file_system.read(path, requested.start, len(requested))

    def _locate_object(self, request: ReadRequest, writer: LogWriter) -> tuple[str, range]:
        """Return the file and the offsets of the object."""
        if request.kind is ObjectKind.BASE_SNAPSHOT:
            writer.read_base_step()
            extent = range(request.version * PART_BYTES, self._file_system.get_size(BASE_SNAPSHOT_PATH))
            return BASE_SNAPSHOT_PATH, extent[: PART_BYTES + 1]
        step, segments = request.version, writer.segments
        if request.kind is ObjectKind.LOG_ENTRIES and step > writer.last_step:
            files = [steps for steps in list_spool_files(self._file_system) if step in steps]
            if files:
                steps = max(files, key=lambda item: (item.start, item.stop))
                return locate_spooled_entries(self._file_system, steps, step, PART_BYTES)
        if not writer.first_step <= step <= writer.last_step:
            raise InvalidInputError(f"step {step} is not in the log")
        path = log_format.get_segment_path(LOG_DIRECTORY, step)
        if request.kind is ObjectKind.LOG_ENTRIES:
            return path, segments.locate_entries(step, writer.last_step, PART_BYTES)
        if segments.read_record(step).batch.batch_digest != request.digest:
            raise InvalidInputError(f"step {step} has another batch")
        return path, segments.locate_batch(step)
