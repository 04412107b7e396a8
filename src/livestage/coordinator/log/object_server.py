"""Answers reads of batches, commit records, log entries and the base snapshot.

A coordinator may read everything. A worker may read what its stage in the stored membership needs.
"""

from functools import partial

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.base_snapshot import BASE_SNAPSHOT_PATH, PART_BYTES
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.store_copy import StoreCopy
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.messages import (
    CommitRequest,
    CommitResponse,
    ObjectKind,
    ReadRequest,
    ReadResponse,
    Role,
)
from livestage.protocol.records import CommitRecord
from livestage.storage import log_format
from livestage.storage.log import LOG_DIRECTORY, LogWriter
from livestage.transfer.window import MAX_REQUEST_SIZE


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

    def handle_commit_request(self, sender: str, request: CommitRequest) -> None:
        def send_commits(records: list[CommitRecord] | LivestageError) -> None:
            if isinstance(records, list):
                commits = tuple(record.get_stage_commit(request.stage) for record in records)
                response = CommitResponse(request.stage, self._log.first_step, commits)
                self._context.environment.send(sender, response)

        if self._find_stage(sender) == request.stage:
            first_step = max(request.first_step, self._log.first_step)
            self._log.read_records(first_step, request.last_step, send_commits)

    def handle_read_request(self, sender: str, request: ReadRequest, is_membership_current: bool) -> None:
        def send_range(result: tuple[int, memoryview] | LivestageError | None) -> None:
            size, payload = result if isinstance(result, tuple) else (None, memoryview(b""))
            self._context.environment.send(sender, ReadResponse(request.request_id, size, payload))

        is_batch = request.kind is ObjectKind.BATCH
        is_permitted = sender in self._context.peer_names or (
            is_batch
            and is_membership_current
            and self._find_stage(sender) in (0, self._context.job.stage_count - 1)
        )
        if not (is_permitted and request.offset >= 0 and 0 < request.length <= MAX_REQUEST_SIZE):
            send_range(None)
        elif is_batch and (payload := self._pending.get_payload(request.version, request.digest)) is not None:
            send_range((len(payload), payload[request.offset : request.offset + request.length]))
        else:
            self._log.run_read(partial(self._read_range, request), send_range)

    def _find_stage(self, worker: str) -> int | None:
        member = next((member for member in self._copy.get_state().members if member.name == worker), None)
        return member.stage if member is not None and member.role in (Role.HOLDER, Role.LEARNER) else None

    def _read_range(self, request: ReadRequest, writer: LogWriter) -> tuple[int, memoryview]:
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
        if not writer.first_step <= step <= writer.last_step:
            raise InvalidInputError(f"step {step} is not in the log")
        if request.offset == 0:
            segments.read_entry(step)  # Damage is then repaired here, and the reader uses another source.
        path = log_format.get_segment_path(LOG_DIRECTORY, step)
        if request.kind is ObjectKind.LOG_ENTRIES:
            return path, segments.locate_entries(step, writer.last_step, PART_BYTES)
        if segments.read_record(step).batch.batch_digest != request.digest:
            raise InvalidInputError(f"step {step} has another batch")
        return path, segments.locate_batch(step)
