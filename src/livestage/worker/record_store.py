"""The step records on a worker's disk: writing, reading, serving and pruning them."""

from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Environment, Lane
from livestage.protocol.messages import NO_VERSION, ReadRequest, ReadResponse
from livestage.storage.files import write_file_atomically
from livestage.storage.step_records import StepRecord, decode_step_record, encode_step_record
from livestage.storage.worker_disk import get_record_path
from livestage.transfer.window import MAX_REQUEST_SIZE
from livestage.worker.context import StageContext
from livestage.worker.scope import ignore_result

MIN_RETAINED_BYTES = 8 << 20
MAX_RETAINED_RECORDS = 4096
LEARNER_RETENTION_FACTOR = 4
_RETRY_DELAY_S = 0.5
_MAX_QUEUED_READS = 256
_FILE_KIND = "step record"


class RecordStore:
    def __init__(self, context: StageContext, sizes: dict[int, int]) -> None:
        self.sizes = sizes
        """Step to file size."""
        self.written_bytes = 0
        self.last_lost_step = 0
        """The newest step whose record was found damaged. A later checkpoint makes it unnecessary."""
        stages = context.manifest.stages
        boundaries = stages[max(0, context.stage - 1) : context.stage + 1]
        self.record_bytes = (
            sizes[max(sizes)] if sizes else sum(stage.activation_bytes for stage in boundaries)
        )
        """The size of the newest record, or an estimate."""
        self._context = context
        self._queued_read_count = 0

    @property
    def catch_up_limit_bytes(self) -> int:
        """The volume of records beyond which a copy of the state is the cheaper way to catch up."""
        return max(MIN_RETAINED_BYTES, self._context.state_bytes)

    def write_record(self, scope: Environment, record: StepRecord, on_durable: Callable[[], None]) -> None:
        """Write `record`, and retry until that succeeds or `scope` closes."""
        context, step = self._context, record.spec.step
        parts = encode_step_record(record)
        self.record_bytes = size = sum(map(len, parts))

        def finish_write(_: None) -> None:
            context.report.disk_errors.pop(_FILE_KIND, None)
            context.report.record_bytes += size
            self.written_bytes += size
            on_durable()

        def retry_write(error: Exception) -> None:
            context.report_write_error(_FILE_KIND, error)
            scope.call_later(_RETRY_DELAY_S, partial(self.write_record, scope, record, on_durable))

        # Indexed at once, since the file can appear even if `scope` closes.
        self.sizes[step] = size
        write = partial(
            write_file_atomically, context.file_system, get_record_path(context.stage, step), parts
        )
        scope.submit(Lane.DISK, write, finish_write, retry_write)

    def read_record(self, step: int, on_done: Callable[[StepRecord | None], None]) -> None:
        def fail_read(error: Exception) -> None:
            # An absent file is a write that was cancelled.
            if not isinstance(error, FileNotFoundError):
                self._context.report_read_error(error)
            if self._context.is_damage(error):
                on_done(None)
            else:
                self._context.environment.call_later(_RETRY_DELAY_S, partial(self.read_record, step, on_done))

        # The lane of the writes, so that the read sees every write submitted before it.
        self._context.environment.submit(Lane.DISK, partial(self._read_file, step), on_done, fail_read)

    def serve_range(self, sender: str, request: ReadRequest, settled_version: int) -> None:
        context, step = self._context, request.version
        path = get_record_path(context.stage, step)

        def read_range() -> memoryview:
            if request.offset == 0:
                self._read_file(step)
            return context.file_system.read(path, request.offset, request.length)

        def send_range(payload: memoryview | None) -> None:
            self._queued_read_count -= 1
            size = None if payload is None else self.sizes.get(step)
            context.environment.send(
                sender, ReadResponse(request.request_id, size, payload or memoryview(b""))
            )

        def fail_read(error: Exception) -> None:
            if step in self.sizes and context.is_damage(error):
                context.report_read_error(error)
                self.last_lost_step = max(self.last_lost_step, step)
                self._delete_records([step])
            send_range(None)

        self._queued_read_count += 1
        is_valid = (
            request.stage == context.stage and request.offset >= 0 and 0 < request.length <= MAX_REQUEST_SIZE
        )
        is_available = step <= settled_version and request.offset < self.sizes.get(step, 0)
        if is_valid and is_available and self._queued_read_count <= _MAX_QUEUED_READS:
            context.environment.submit(Lane.DISK_READ, read_range, send_range, fail_read)
        else:
            send_range(None)

    def prune(self, base_version: int, learner_floor: int) -> None:
        """Delete the records that neither the checkpoint nor, within a byte limit, a learner needs."""
        context = self._context
        spare_bytes = self.catch_up_limit_bytes
        learner_bytes = LEARNER_RETENTION_FACTOR * spare_bytes
        if context.config.max_disk_mb is not None:
            available = int(context.config.max_disk_mb * 1e6) - 2 * context.state_bytes
            spare_bytes, learner_bytes = min(spare_bytes, available), min(learner_bytes, available)
        if context.report.disk_errors:
            spare_bytes = learner_bytes = 0
        total_bytes = 0
        steps = sorted(self.sizes, reverse=True)
        for count, step in enumerate(steps):
            total_bytes += self.sizes[step]
            is_for_learner = NO_VERSION < learner_floor < step
            byte_limit = learner_bytes if is_for_learner else spare_bytes
            count_limit = MAX_RETAINED_RECORDS * (LEARNER_RETENTION_FACTOR if is_for_learner else 1)
            if step <= base_version and (total_bytes > byte_limit or count >= count_limit):
                self._delete_records(steps[count:])
                return

    def _read_file(self, step: int) -> StepRecord:
        path = get_record_path(self._context.stage, step)
        return decode_step_record(self._context.file_system.read(path), path)

    def _delete_records(self, steps: list[int]) -> None:
        context = self._context

        def delete_files() -> None:
            for step in steps:
                context.file_system.delete(get_record_path(context.stage, step))

        for step in steps:
            del self.sizes[step]
        context.environment.submit(Lane.BULK_DISK, delete_files, ignore_result, context.report_read_error)
