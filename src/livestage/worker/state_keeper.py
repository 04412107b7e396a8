"""Keeps the settled state available: on disk as checkpoints, and to peers as pins. Both share memory."""

from livestage.protocol.messages import NO_VERSION, PinRequest, View
from livestage.protocol.state import StateImage
from livestage.storage.worker_disk import StageFiles
from livestage.transfer.pins import ReplayCost
from livestage.worker.checkpoint_schedule import CheckpointSchedule
from livestage.worker.checkpointer import Checkpointer
from livestage.worker.context import StageContext
from livestage.worker.pin_source import PinSource
from livestage.worker.record_store import RecordStore
from livestage.worker.report import FileKind


class StateKeeper:
    def __init__(self, context: StageContext, files: StageFiles) -> None:
        newest_version = max(files.checkpoint_versions, default=0)
        record_bytes = sum(size for step, size in files.record_sizes.items() if step > newest_version)
        self.records = RecordStore(context, files.record_sizes)
        self.checkpointer = Checkpointer(context, files.checkpoint_versions, files.record_sizes)
        self.pins = PinSource(context)
        self.reserved_disk_bytes = 0
        """The part of `max_disk_mb` that is kept free for a rollback's step record."""
        self._context = context
        self._schedule = CheckpointSchedule(context, record_bytes)
        self._version = NO_VERSION
        self._image: StateImage | None = None
        self._due_version = NO_VERSION
        """The version of the last checkpoint that was started."""

    @property
    def can_apply(self) -> bool:
        """Whether there is memory for the image of the next version."""
        return self.pins.can_apply(self._version, self.checkpointer.writing_version)

    @property
    def _record_byte_limit(self) -> float:
        return self._context.spare_disk_bytes - max(self.reserved_disk_bytes, self.records.discarded_bytes)

    def has_reserved_disk_space(self) -> bool:
        """The record of a later step than the settled one is replaced by that step's next execution."""
        if not self.reserved_disk_bytes:
            return True
        sizes = (size for step, size in self.records.sizes.items() if step <= self._version)
        return sum(sizes) <= self._record_byte_limit

    def set_settled_state(self, version: int, image: StateImage | None, step_compute_s: float) -> None:
        if image is not self._image or version != self._version:
            self._version, self._image = version, image
            first_step = min(self.records.sizes, default=version + 1)
            self.pins.set_settled_state(
                version, image, ReplayCost(first_step, self.records.record_bytes, step_compute_s)
            )

    def is_pin_free(self, peer: str, request: PinRequest, view: View) -> bool:
        """Return whether the pin causes no spill, and neither starts nor cancels a checkpoint."""
        return self.pins.can_share(request.min_version) or (
            self.pins.has_free_memory(peer)
            and self.checkpointer.writing_version is None
            and not self._is_due(view, has_new_pin=True)
        )

    def adopt_copy(self, version: int) -> None:
        """A copy is a synced checkpoint. It does not show that a step record, which may be larger, fits."""
        self.checkpointer.replace_checkpoints(version)
        self._context.report.clear_write_errors(FileKind.CHECKPOINT)
        self._schedule.start_interval(is_staggered=True)

    def adopt_backfill(self, version: int) -> None:
        """Make the durable checkpoint `version` the base. Step records connect it to the settled state."""
        self.checkpointer.versions.insert(0, version)
        self.records.last_step = self._version

    def prune_files(self, view: View) -> None:
        if self._image is not None:
            floors = {*self.pins.get_pinned_versions(), view.learner_floor} - {NO_VERSION}
            self.checkpointer.prune_checkpoints(self._version, view.retention_floor)
            self.records.prune_records(
                self.checkpointer.base_version,
                self._version,
                min(floors, default=NO_VERSION),
                self._record_byte_limit,
            )

    def write_due_checkpoint(self, view: View) -> None:
        """A checkpoint stays due until a write succeeds."""
        checkpointer, pins, version = self.checkpointer, self.pins, self._version
        if checkpointer.writing_version is not None and not pins.can_hold(checkpointer.writing_version):
            checkpointer.yield_memory(is_for_copy=pins.has_other_member_pin(checkpointer.writing_version))
        if self._image is None or not checkpointer.is_available:
            return
        if self._is_due(view) and pins.reserve_checkpoint_memory(version):
            self._schedule.start_interval(is_staggered=not checkpointer.versions)
            self._due_version = version
            checkpointer.start_write(version, self._image)

    def _is_due(self, view: View, has_new_pin: bool = False) -> bool:
        versions, pins = self.checkpointer.versions, self.pins
        if not versions:
            return True
        if len(versions) > 1 or self._version <= versions[0]:
            return False
        if self.records.has_rollback_record(self._version + 1):
            return False  # Only a checkpoint of that step makes its record, a whole state, unnecessary.
        if not self.has_reserved_disk_space():
            return True
        if max(self._due_version, self.records.last_lost_step) > versions[0]:
            return True
        if versions[0] < view.revision_step - 1 <= self._version:
            return True  # A restart from it needs no code of an earlier revision.
        is_last_shared = pins.has_leases and pins.can_hold(self._version) and not pins.can_hold(None)
        return self._schedule.is_due(
            view,
            self._version,
            self._version - versions[0],
            pins.has_leases or has_new_pin,
            is_last_shared or has_new_pin,
            self._record_byte_limit,
        )
