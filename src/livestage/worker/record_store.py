"""The step records on a worker's disk: writing, reading, serving and pruning them."""

import math
import statistics
import weakref
from collections import deque
from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.messages import NO_VERSION, ReadRequest, ReadResponse, View
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.files import write_file_atomically
from livestage.storage.step_records import StepRecord, decode_step_record, encode_step_record
from livestage.storage.worker_disk import RECORD_DIRECTORY, get_record_path, get_staged_record_path
from livestage.transfer.pins import create_refusal, is_range_valid
from livestage.worker.actions import DeleteFiles, DiskTask, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.report import FileKind, is_file_lost

MIN_RETAINED_BYTES = 8 << 20
MAX_RETAINED_RECORDS = 4096
LEARNER_RETENTION_FACTOR = 4
_MAX_QUEUED_READS = 256
_LATENCY_SAMPLE_COUNT = 5
_SLOW_DISK_BYTES_PER_S = 10e6
"""The time of a write at this rate is no latency, since a copy of the state would be as slow."""


def get_retained_bytes(state_bytes: int) -> int:
    """Return the volume of records beyond which a copy of the state is the cheaper way to catch up."""
    return max(MIN_RETAINED_BYTES, state_bytes)


class RecordTask(DiskTask):
    lane = Lane.DISK


@dataclass(eq=False)
class _WriteRecord(RecordTask):
    record: StepRecord

    def run(self, file_system: FileSystem) -> int:
        parts = encode_step_record(self.record)
        write_file_atomically(file_system, self.get_path(), parts)
        return sum(map(len, parts))

    def get_path(self) -> str:
        return get_record_path(self.record.stage, self.record.spec.step)


class _WriteStagedRecord(_WriteRecord):
    """Has its own lane and file, so that no record waits for the sync of a cancelled rollback's state."""

    lane = Lane.ROLLBACK_DISK

    def run(self, file_system: FileSystem) -> int:
        try:
            return super().run(file_system)
        except OSError:
            file_system.delete(self.get_path())  # The directory's sync can fail after the rename.
            raise

    def get_path(self) -> str:
        return get_staged_record_path(self.record.stage)


class _DeleteStagedRecord(DeleteFiles):
    lane = Lane.ROLLBACK_DISK
    is_cancellable = False


@dataclass(eq=False)
class _PublishRecord(RecordTask):
    record: StepRecord
    size: int

    def run(self, file_system: FileSystem) -> int:
        stage = self.record.stage
        try:
            file_system.rename(get_staged_record_path(stage), get_record_path(stage, self.record.spec.step))
        except OSError:
            file_system.delete(get_staged_record_path(stage))
            raise
        file_system.sync_directory(RECORD_DIRECTORY)
        return self.size


@dataclass(eq=False)
class _ReadRecord(RecordTask):
    """On the lane of the writes, so that it sees every write that was started before it."""

    stage: int
    step: int

    def run(self, file_system: FileSystem) -> StepRecord:
        path = get_record_path(self.stage, self.step)
        return decode_step_record(file_system.read(path), path)


@dataclass(eq=False)
class _ReadRange(RecordTask):
    lane = Lane.DISK_READ
    peer: str
    request: ReadRequest

    def run(self, file_system: FileSystem) -> memoryview:
        request = self.request
        if request.offset == 0:
            _ReadRecord(request.stage, request.version).run(file_system)
        path = get_record_path(request.stage, request.version)
        return file_system.read(path, request.offset, request.length)


class RecordStore:
    def __init__(self, context: StageContext, sizes: dict[int, int]) -> None:
        boundaries = context.stages[max(0, context.stage - 1) : context.stage + 1]
        self.sizes = sizes
        """Step to file size."""
        self.last_step = max(sizes, default=0)
        """Of the records that an earlier process left."""
        self.record_bytes = (
            sizes[self.last_step] if sizes else sum(item.activation_bytes for item in boundaries)
        )
        """The size of the newest record, or an estimate."""
        self.last_lost_step = 0
        """The newest step whose record was found damaged. A later checkpoint makes it unnecessary."""
        self._context = context
        self._stored: weakref.WeakValueDictionary[int, StepRecord] = weakref.WeakValueDictionary()
        """The records in memory that are known to equal their files."""
        self._loaded: dict[int, StepRecord | None] = {}
        """Records that `load_record` was asked for. `None` while the read runs."""
        self._writing_step: int | None = None
        self._is_staging = False
        """The write of `_writing_step` is a `_WriteStagedRecord`, which leaves that step's file unchanged."""
        self._write_retry_time = self._read_retry_time = self._prune_time = -math.inf
        self._queued_read_count = 0
        self._read_start_time = 0.0
        """When the oldest queued read for a peer became the next one to run."""
        self._write_latencies_s = deque([0.0] * _LATENCY_SAMPLE_COUNT, _LATENCY_SAMPLE_COUNT)
        self._write_start_time = 0.0
        self.write_latency_s = 0.0
        """The median of recent writes, without the time for their bytes. Each replayed step takes it."""

    @property
    def discarded_bytes(self) -> int:
        """The disk space of a cancelled rollback's record, until its write ends."""
        is_running = self._context.outbox.get_running_task(Lane.ROLLBACK_DISK) is not None
        return self._context.state_bytes if is_running and not self._is_staging else 0

    def store_record(self, record: StepRecord) -> bool:
        """Return whether `record` is durable. Call this until it is."""
        step, outbox = record.spec.step, self._context.outbox
        if self._is_staging and self._writing_step == step and record.spec.rollback is None:
            self._writing_step, self._is_staging = None, False
            outbox.cancel_tasks(_WriteStagedRecord)
            outbox.start_task(_DeleteStagedRecord([get_staged_record_path(record.stage)]))
        if self._writing_step != step and self._stored.get(step) is record:
            return True
        if self._writing_step is None and outbox.now >= self._write_retry_time:
            self._writing_step, self._is_staging = step, record.spec.rollback is not None
            self._write_start_time = outbox.now
            outbox.start_task(_WriteStagedRecord(record) if self._is_staging else _WriteRecord(record))
        return False

    def has_rollback_record(self, step: int) -> bool:
        """Return whether the running or applied `step` is a rollback's, and its record is durable."""
        return (record := self._stored.get(step)) is not None and record.spec.rollback is not None

    def load_record(self, step: int) -> StepRecord | None:
        """Return the record of `step`, which is in `sizes`, once it is read. A lost one leaves `sizes`."""
        if step in self._loaded:
            return self._loaded[step] and self._loaded.pop(step)
        if self._context.outbox.now >= self._read_retry_time:
            self._loaded[step] = None
            self._context.outbox.start_task(_ReadRecord(self._context.stage, step))
        return None

    def serve_range(self, peer: str, request: ReadRequest, settled_version: int) -> None:
        """A hung disk gives a refusal, not silence, so that a learner copies the state in memory instead."""
        size = self.sizes.get(request.version, 0) if request.version <= settled_version else 0
        if not self._queued_read_count:
            self._read_start_time = self._context.outbox.now
        is_stalled = self._context.outbox.now - self._read_start_time >= TIMEOUTS.demotion_s
        can_read = not is_stalled and self._queued_read_count < _MAX_QUEUED_READS
        if can_read and is_range_valid(request, self._context.stage, size):
            self._queued_read_count += 1
            self._context.outbox.start_task(_ReadRange(peer, request))
        else:
            self._context.outbox.send(peer, create_refusal(request))

    def handle_task(self, event: TaskFinished, view: View) -> None:
        match event.task:
            case _WriteStagedRecord(record) if not isinstance(event.result, Exception):
                self._is_staging = False
                self._context.outbox.start_task(_PublishRecord(record, event.result))
            case _WriteRecord(record) | _PublishRecord(record):
                self._finish_write(record, event.result)
            case _ReadRecord(step=step):
                self._finish_read(step, event.result, view)
            case _ReadRange(peer, request):
                self._finish_range(peer, request, event.result, view)

    def prune_records(
        self, base_version: int, settled_version: int, learner_floor: int, byte_limit: float
    ) -> None:
        """Delete the records that neither the checkpoint nor, within a byte limit, a learner needs."""
        context = self._context
        if context.outbox.now < self._prune_time:
            return
        self._prune_time = context.outbox.now + TIMEOUTS.silence_s
        self._loaded = {step: item for step, item in self._loaded.items() if step > settled_version}
        disk_bytes = 0 if context.report.get_disk_error() else byte_limit
        retained_bytes = get_retained_bytes(context.state_bytes)
        total_bytes, steps = 0, sorted(self.sizes, reverse=True)
        for count, step in enumerate(steps):
            total_bytes += self.sizes[step]
            factor = LEARNER_RETENTION_FACTOR if NO_VERSION < learner_floor < step else 1
            is_surplus = total_bytes > min(disk_bytes, factor * retained_bytes)
            if step <= base_version and (is_surplus or count >= factor * MAX_RETAINED_RECORDS):
                self._delete_records(steps[count:])
                return

    def _finish_write(self, record: StepRecord, result: int | Exception) -> None:
        step, report = record.spec.step, self._context.report
        self._writing_step, self._is_staging = None, False
        if isinstance(result, Exception):
            self._stored.pop(step, None)
            self._write_retry_time = self._context.outbox.now + TIMEOUTS.retry_s
            report.record_write_error(FileKind.STEP_RECORD, result)
        else:
            self._stored[step], self.sizes[step], self.record_bytes = record, result, result
            report.clear_write_errors(FileKind.STEP_RECORD)
            report.add_counts(record_bytes=result)
            duration_s = self._context.outbox.now - self._write_start_time
            self._write_latencies_s.append(max(0.0, duration_s - result / _SLOW_DISK_BYTES_PER_S))
            self.write_latency_s = statistics.median(self._write_latencies_s)

    def _finish_read(self, step: int, result: StepRecord | Exception, view: View) -> None:
        if isinstance(result, StepRecord):
            self._loaded[step] = self._stored[step] = result
            return
        self._loaded.pop(step, None)
        self._context.report.record_read_error(result)
        # The adjacent stages still have the inputs of a step after the retention floor.
        if is_file_lost(result, view, has_alternative=step > view.retention_floor):
            self.sizes.pop(step, None)  # The step's next execution replaces the file.
        else:
            self._read_retry_time = self._context.outbox.now + TIMEOUTS.retry_s

    def _finish_range(
        self, peer: str, request: ReadRequest, result: memoryview | Exception, view: View
    ) -> None:
        step, response = request.version, create_refusal(request)
        self._queued_read_count -= 1
        self._read_start_time = self._context.outbox.now
        if not isinstance(result, Exception):
            response = ReadResponse(request.request_id, self.sizes.get(step), result)
        elif step in self.sizes and is_file_lost(result, view):
            self._context.report.record_read_error(result)
            self.last_lost_step = max(self.last_lost_step, step)
            self._delete_records([step])
        self._context.outbox.send(peer, response)

    def _delete_records(self, steps: list[int]) -> None:
        for step in steps:
            del self.sizes[step]
            self._stored.pop(step, None)
        paths = [get_record_path(self._context.stage, step) for step in steps]
        self._context.outbox.start_task(DeleteFiles(paths))
