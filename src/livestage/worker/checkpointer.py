"""Writes, reads and deletes a worker's checkpoints.

    idle <-> writing        idle <-> reading

Step records connect each checkpoint in `versions` to the next one and to the settled version. The oldest is
given up only for a newer one at or below the retention floor.

If many chunks stay the same between checkpoints, the older file is kept as *obsolete* instead of deleted,
and the next checkpoint overwrites only its changed chunks. To a restarted worker it is a pruned checkpoint
whose deletion was lost.
"""

import enum
import math
from collections.abc import Collection
from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.messages import NO_VERSION, View
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.checkpoint_writer import find_unchanged_chunks, write_checkpoint_file
from livestage.storage.checkpoints import CheckpointHeader, read_checkpoint
from livestage.storage.files import TEMPORARY_SUFFIX
from livestage.storage.worker_disk import get_checkpoint_path
from livestage.worker.actions import DeleteFiles, DiskTask
from livestage.worker.context import StageContext
from livestage.worker.report import FileKind, is_file_lost

_MIN_UNCHANGED_FRACTION = 0.25
MAX_EXPORT_YIELDS = 1
MAX_COPY_YIELDS = 4
"""How many writes in a row the pins of each kind can cancel. Without a limit, no checkpoint might end."""


class CheckpointPhase(enum.Enum):
    IDLE = "idle"
    WRITING = "writing"
    READING = "reading"


@dataclass(eq=False)
class WriteCheckpoint(DiskTask):
    is_background = True
    header: CheckpointHeader
    image: StateImage
    previous_path: str
    obsolete_path: str | None

    def run(self, file_system: FileSystem) -> tuple[int, int]:
        """Return the number of chunks that equal the previous checkpoint's, and the bytes written."""
        path = get_checkpoint_path(self.header.stage, self.header.version)
        unchanged = find_unchanged_chunks(file_system, self.previous_path, self.image.descriptor)
        return len(unchanged), write_checkpoint_file(
            file_system, path, self.header, self.image, self.obsolete_path, lambda: self.is_cancelled
        )


@dataclass(eq=False)
class ReadCheckpoint(DiskTask):
    lane = Lane.DISK_READ
    stage: int
    version: int

    def run(self, file_system: FileSystem) -> StateImage:
        path = get_checkpoint_path(self.stage, self.version)
        header, image = read_checkpoint(file_system, path)
        if (header.stage, header.version) != (self.stage, self.version):
            raise CorruptDataError(f"{path}: the header has stage {header.stage}, version {header.version}")
        return image


class Checkpointer:
    def __init__(self, context: StageContext, versions: list[int], record_steps: Collection[int]) -> None:
        self.phase = CheckpointPhase.IDLE
        self.versions = sorted(versions)
        self.writing_version: int | None = None
        self._context = context
        self._retry_time = -math.inf
        self._has_unchanged_chunks = False
        self._export_yield_count = self._copy_yield_count = 0
        self._obsolete_path: str | None = None
        while len(self.versions) > 1 and not all(
            step in record_steps for step in range(self.versions[0] + 1, self.versions[-1] + 1)
        ):
            self._delete_versions(self.versions[:1])

    @property
    def base_version(self) -> int:
        return self.versions[0] if self.versions else NO_VERSION

    @property
    def is_available(self) -> bool:
        return self.phase is CheckpointPhase.IDLE and self._context.outbox.now >= self._retry_time

    def start_write(self, version: int, image: StateImage) -> None:
        stage = self._context.stage
        header = CheckpointHeader(stage, version, image.descriptor)
        previous_path = get_checkpoint_path(stage, max(self.versions, default=version))
        self.phase, self.writing_version = CheckpointPhase.WRITING, version
        self._context.outbox.start_task(WriteCheckpoint(header, image, previous_path, self._obsolete_path))

    def finish_write(self, task: WriteCheckpoint, result: tuple[int, int] | Exception) -> None:
        context, version = self._context, task.header.version
        if isinstance(result, Exception):
            self.cancel_write()
            self._retry_time = context.outbox.now + TIMEOUTS.demotion_s
            if isinstance(result, CorruptDataError):
                context.report.record_corruption(str(result))
            else:
                context.report.record_write_error(FileKind.CHECKPOINT, result)
            return
        unchanged_count, written_bytes = result
        self._has_unchanged_chunks = (
            unchanged_count >= _MIN_UNCHANGED_FRACTION * task.image.descriptor.chunk_count
        )
        self.phase, self.writing_version = CheckpointPhase.IDLE, None
        self._obsolete_path = None
        self._export_yield_count = self._copy_yield_count = 0
        self.versions.append(version)
        context.report.add_counts(checkpoint_bytes=written_bytes)
        context.report.clear_write_errors(FileKind.CHECKPOINT)
        context.outbox.log_event("checkpoint_written", version=version, chunk_bytes=written_bytes)

    def yield_memory(self, is_for_copy: bool) -> None:
        """Cancel the write in progress to free its image for a pin, within the limit of that kind of pin."""
        if is_for_copy and self._copy_yield_count < MAX_COPY_YIELDS:
            self._copy_yield_count += 1
            self.cancel_write()
        elif not is_for_copy and self._export_yield_count < MAX_EXPORT_YIELDS:
            self._export_yield_count += 1
            self.cancel_write()

    def cancel_write(self) -> None:
        """Stop the write in progress, if any, and free the space that is kept for the next one."""
        paths = [] if self._obsolete_path is None else [self._obsolete_path]
        if self.writing_version is not None:
            path = get_checkpoint_path(self._context.stage, self.writing_version)
            paths += [path + TEMPORARY_SUFFIX, path]
            self._context.outbox.cancel_tasks(WriteCheckpoint)
            self.phase, self.writing_version = CheckpointPhase.IDLE, None
        if paths:
            self._obsolete_path = None
            self._context.outbox.start_task(DeleteFiles(paths))

    def start_read(self, version: int) -> None:
        self.phase = CheckpointPhase.READING
        self._context.outbox.start_task(ReadCheckpoint(self._context.stage, version))

    def finish_read(self, version: int, result: StateImage | Exception, view: View) -> None:
        """`version` becomes the base. If it is damaged, it is reported and deleted."""
        self.phase = CheckpointPhase.IDLE
        if isinstance(result, StateImage):
            self._context.outbox.log_event("checkpoint_loaded", version=version)
            self._delete_versions([other for other in self.versions if other < version])
            return
        self._context.report.record_read_error(result)
        if is_file_lost(result, view, has_alternative=len(self.versions) > 1):
            self._delete_versions([version])
        else:
            self._retry_time = self._context.outbox.now + TIMEOUTS.retry_s

    def replace_checkpoints(self, version: int) -> None:
        """Make the durable checkpoint of a finished copy the only one."""
        self._context.outbox.cancel_tasks(ReadCheckpoint)
        self.phase = CheckpointPhase.IDLE
        self._delete_versions([other for other in self.versions if other != version])
        self.versions = [version]

    def delete_checkpoints(self) -> None:
        self.cancel_write()
        self._delete_versions(self.versions)

    def prune_checkpoints(self, settled_version: int, retention_floor: int) -> None:
        if self.writing_version is None and self._context.report.get_disk_error():
            self.cancel_write()
        if len(self.versions) > 1 and self.versions[1] <= min(settled_version, retention_floor):
            if self._has_unchanged_chunks and self._obsolete_path is None:
                self._obsolete_path = get_checkpoint_path(self._context.stage, self.versions.pop(0))
            else:
                self._delete_versions(self.versions[:1])

    def check_invariants(self) -> None:
        is_writing = self.phase is CheckpointPhase.WRITING
        check_invariant(is_writing == (self.writing_version is not None), "a write has a version")
        check_invariant(self.versions == sorted(set(self.versions)), "checkpoints are in order")

    def _delete_versions(self, versions: list[int]) -> None:
        if versions:
            self.versions = [version for version in self.versions if version not in versions]
            paths = [get_checkpoint_path(self._context.stage, version) for version in versions]
            self._context.outbox.start_task(DeleteFiles(paths))
