"""Writes, loads and deletes a worker's checkpoints.

Invariant: step records connect each checkpoint in `versions` to the next one and to the settled version.

If many chunks stay the same between checkpoints, the older file is kept as *obsolete* instead of deleted,
and the next checkpoint overwrites only its changed chunks. To a restarted worker it is a pruned checkpoint
whose deletion was lost.
"""

from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.state import StateImage
from livestage.storage.checkpoint_writer import find_unchanged_chunks, write_checkpoint_file
from livestage.storage.checkpoints import CheckpointHeader, read_checkpoint
from livestage.storage.files import TEMPORARY_SUFFIX
from livestage.storage.worker_disk import get_checkpoint_path
from livestage.worker.context import StageContext
from livestage.worker.record_store import MIN_RETAINED_BYTES, RecordStore
from livestage.worker.scope import Scope, ignore_result

MAX_REPLAY_S = 14.0
"""The compute time that a restart repeats. The rest of P4's 30 s is for start-up, loading and one step."""
MIN_INTERVAL_S = 5.0
MAX_REPLAY_STEPS = 1000
RECORD_BYTES_FACTOR = 2
_OVERDUE_FACTOR = 1.4
_MIN_UNCHANGED_FRACTION = 0.25
_RETRY_DELAY_S = 2.0
_FILE_KIND = "checkpoint"


def compute_interval_s(step_compute_s: float, max_lag_steps: int) -> float:
    """Return the compute time between checkpoints. A restart also repeats the steps after the floor."""
    return max(MIN_INTERVAL_S, MAX_REPLAY_S - max_lag_steps * step_compute_s)


class Checkpointer:
    def __init__(self, context: StageContext, records: RecordStore, versions: list[int]) -> None:
        self.versions = sorted(versions)
        self.writing_version: int | None = None
        self._context = context
        self._records = records
        self._scope = Scope(context.environment)
        self._start_compute_s = 0.0
        self._start_record_bytes = -sum(
            size for step, size in records.sizes.items() if step > max(versions, default=0)
        )
        # A shorter first interval staggers the holders' writes.
        self._interval_scale = context.environment.random.uniform(0.4, 1.0)
        self._retry_s = 0.0
        self._has_yielded = False
        self._has_unchanged_chunks = False
        self._obsolete_path: str | None = None
        while len(self.versions) > 1 and not all(
            step in records.sizes for step in range(self.versions[0] + 1, self.versions[-1] + 1)
        ):
            self._delete_versions(self.versions[:1])

    @property
    def base_version(self) -> int:
        return self.versions[0] if self.versions else NO_VERSION

    def can_write(self) -> bool:
        return self.writing_version is None and self._context.environment.get_time() >= self._retry_s

    def is_due(self, version: int, compute_s: float, has_pins: bool, is_last_shared: bool) -> bool:
        """Return whether to checkpoint `version`.

        A pin postpones that, since each holds an image. So does catching up, which the write would slow.
        With `is_last_shared`, `version` is pinned and no later one fits in memory beside it. The checkpoint
        is then written early, so that the pin has a whole interval before the next one is overdue.
        """
        if len(self.versions) != 1 or version <= self.versions[-1]:
            return False
        context = self._context
        byte_limit = max(MIN_RETAINED_BYTES, RECORD_BYTES_FACTOR * context.state_bytes)
        if context.config.max_disk_mb is not None:
            byte_limit = min(
                byte_limit, max(1, int(context.config.max_disk_mb * 1e6) - 2 * context.state_bytes) // 2
            )
        step_count, interval_compute_s = version - self.versions[-1], compute_s - self._start_compute_s
        limit_s = compute_interval_s(interval_compute_s / step_count, context.manifest.config.max_lag_steps)
        # While commits wait for this learner, the head stands still, so its replay cannot grow.
        is_awaited = not context.is_holder and sum(peer.is_holder for peer in context.get_other_members()) < 2
        # Only its last checkpoint before the promotion bounds a learner's restart, and each slows its replay.
        lag_steps = context.view.head - version
        is_far_behind = not context.is_holder and lag_steps > context.manifest.config.max_lag_steps
        elapsed = max(
            0.0 if is_awaited or is_far_behind else interval_compute_s / limit_s,
            (self._records.written_bytes - self._start_record_bytes) / max(1, byte_limit),
            step_count / MAX_REPLAY_STEPS,
        )
        is_damaged = self._records.last_lost_step > self.versions[-1]
        is_postponed = has_pins or not context.is_holder
        threshold = _OVERDUE_FACTOR if is_postponed else self._interval_scale
        return (is_damaged or elapsed + is_last_shared >= threshold) and self.can_write()

    def yield_memory(self) -> None:
        """Cancel the write in progress to free its image, unless the previous write ended that way."""
        if not self._has_yielded:
            self._has_yielded = True
            self.cancel_write()

    def write_checkpoint(
        self, version: int, image: StateImage, compute_s: float, on_corrupt_image: Callable[[], None]
    ) -> None:
        context = self._context
        path = get_checkpoint_path(context.stage, version)
        previous_path = get_checkpoint_path(context.stage, max(self.versions, default=version))
        obsolete_path = self._obsolete_path
        record_bytes = self._records.written_bytes
        self.writing_version = version
        scope = self._scope = Scope(context.environment)

        def write_file() -> tuple[int, int]:
            file_system, descriptor = context.file_system, image.descriptor
            header = CheckpointHeader(context.stage, version, descriptor)
            unchanged_count = len(find_unchanged_chunks(file_system, previous_path, descriptor))
            return unchanged_count, write_checkpoint_file(
                file_system, path, header, image, obsolete_path, lambda: scope.is_closed
            )

        def finish_write(counts: tuple[int, int]) -> None:
            unchanged_count, written_bytes = counts
            self._has_unchanged_chunks = (
                unchanged_count >= _MIN_UNCHANGED_FRACTION * image.descriptor.chunk_count
            )
            self._obsolete_path = None
            self.writing_version = None
            self._has_yielded = False
            self.versions.append(version)
            self._start_interval(compute_s, record_bytes, 1.0 if version else self._interval_scale)
            context.report.checkpoint_bytes += written_bytes
            context.report.disk_errors.pop(_FILE_KIND, None)
            context.environment.log_event("checkpoint_written", version=version, chunk_bytes=written_bytes)

        def fail_write(error: Exception) -> None:
            self.cancel_write()
            self._retry_s = context.environment.get_time() + _RETRY_DELAY_S
            if isinstance(error, CorruptDataError):
                context.report_corruption(str(error))
                on_corrupt_image()
            else:
                context.report_write_error(_FILE_KIND, error)

        scope.submit(Lane.BULK_DISK, write_file, finish_write, fail_write)

    def cancel_write(self) -> None:
        """Stop the write in progress, if any, and free the space that is kept for the next one."""
        if self.writing_version is not None:
            self._scope.close()
            path = get_checkpoint_path(self._context.stage, self.writing_version)
            self._delete_files([path + TEMPORARY_SUFFIX, path])
            self.writing_version = None
        if self._obsolete_path is not None:
            self._delete_files([self._obsolete_path])
            self._obsolete_path = None

    def load_checkpoint(self, version: int, on_done: Callable[[StateImage | None], None]) -> None:
        """Read `version`, which becomes the base. A damaged checkpoint is reported and deleted."""
        context = self._context
        path = get_checkpoint_path(context.stage, version)

        def read_file() -> StateImage:
            header, image = read_checkpoint(context.file_system, path)
            if (header.stage, header.version) != (context.stage, version):
                raise CorruptDataError(
                    f"{path}: the header has stage {header.stage}, version {header.version}"
                )
            return image

        def finish_read(image: StateImage) -> None:
            self._delete_versions([other for other in self.versions if other < version])
            on_done(image)

        def fail_read(error: Exception) -> None:
            context.report_read_error(error)
            if context.is_damage(error):
                self._delete_versions([version])
                on_done(None)
            else:
                context.environment.call_later(_RETRY_DELAY_S, partial(on_done, None))

        self.cancel_write()
        context.environment.submit(Lane.DISK_READ, read_file, finish_read, fail_read)

    def replace_checkpoints(self, version: int, compute_s: float) -> None:
        """Make the durable checkpoint of a finished copy the only one."""
        self._delete_versions([other for other in self.versions if other != version])
        self.versions = [version]
        self._start_interval(compute_s, self._records.written_bytes, self._interval_scale)

    def prune(self, settled_version: int) -> None:
        """Give up the older checkpoint once no lagging holder can need outputs recomputed from it."""
        context = self._context
        if self._obsolete_path is not None and self.writing_version is None and context.report.disk_errors:
            self.cancel_write()
        if len(self.versions) > 1 and self.versions[1] <= min(settled_version, context.view.retention_floor):
            if self._has_unchanged_chunks and self._obsolete_path is None:
                self._obsolete_path = get_checkpoint_path(context.stage, self.versions.pop(0))
            else:
                self._delete_versions(self.versions[:1])

    def _start_interval(self, compute_s: float, record_bytes: int, scale: float) -> None:
        self._start_compute_s, self._start_record_bytes, self._interval_scale = compute_s, record_bytes, scale

    def _delete_versions(self, versions: list[int]) -> None:
        self.versions = [version for version in self.versions if version not in versions]
        self._delete_files([get_checkpoint_path(self._context.stage, version) for version in versions])

    def _delete_files(self, paths: list[str]) -> None:
        context = self._context
        for path in paths:
            delete_file = partial(context.file_system.delete, path)
            context.environment.submit(Lane.BULK_DISK, delete_file, ignore_result, context.report_read_error)
