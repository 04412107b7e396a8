"""Bounds the state images that a worker holds in memory, whatever is pinned.

A step needs the settled image and the next one. Pins and a checkpoint in progress may hold one more, or
as many as fit `MIN_EXTRA_IMAGE_BYTES`. Further pinned images move to disk and are served from there. An
update that would exceed the bound waits for that write, or for the checkpoint. To avoid that wait, a
checkpoint shares a pin's image where it can, and otherwise starts after the pinned image has moved to disk.
"""

from functools import partial

from livestage.protocol.digests import compute_digest
from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import ReadRequest, ReadResponse
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.storage.worker_disk import get_spill_path
from livestage.transfer.pins import PinServer
from livestage.worker.context import StageContext
from livestage.worker.scope import ignore_result

MIN_EXTRA_IMAGE_BYTES = 256 << 20
_RESERVED_DISK_STATE_COUNT = 3
"""Two checkpoints and their step records."""


class ImageBudget:
    def __init__(self, context: StageContext, pins: PinServer) -> None:
        self._context = context
        self._pins = pins
        self._max_extra_count = max(1, MIN_EXTRA_IMAGE_BYTES // context.state_bytes)
        self._writing_version: int | None = None
        self._spilled_versions: list[int] = []
        self._awaited_version: int | None = None
        """The version whose spill a checkpoint waits for."""
        pins.read_spilled_range = self._read_range

    def can_apply(self, settled_version: int, checkpoint_version: int | None) -> bool:
        """Return whether there is memory for the image of the next version."""
        versions = {*self._pins.get_pinned_images(), checkpoint_version, self._writing_version}
        return len(versions - {settled_version, None}) <= self._max_extra_count

    def can_hold(self, version: int | None) -> bool:
        """Return whether `version` can stay in memory beside the pins. `None` is any unpinned version."""
        versions = {*self._pins.get_pinned_images(), self._writing_version} - {None}
        return len(versions | {version}) <= self._max_extra_count

    def reserve_checkpoint_memory(self, version: int) -> bool:
        """Return whether a checkpoint of `version` can start. It waits for at most one spill."""
        has_waited = self._awaited_version not in (None, self._writing_version)
        if has_waited or self.can_hold(version) or not self._has_disk_space():
            self._awaited_version = None
            return True
        if self._writing_version is None:
            images = self._pins.get_pinned_images()
            self._spill_image(min(images), images[min(images)])
        self._awaited_version = self._writing_version
        return False

    def advance(self) -> None:
        """Delete the files of ended pins, and spill the oldest image before an update has to wait for it."""
        if not self._spilled_versions and not self._pins.has_leases:
            return
        for version in [v for v in self._spilled_versions if not self._pins.is_spilled(v)]:
            self._spilled_versions.remove(version)
            self._delete_file(version)
        images = self._pins.get_pinned_images()
        if len(images) > self._max_extra_count and self._writing_version is None:
            self._spill_image(min(images), images[min(images)])

    def close(self) -> None:
        for version in (*self._spilled_versions, self._writing_version):
            if version is not None:
                self._delete_file(version)

    def _has_disk_space(self) -> bool:
        limit_mb = self._context.config.max_disk_mb
        state_count = _RESERVED_DISK_STATE_COUNT + len(self._spilled_versions) + 1
        return limit_mb is None or state_count * self._context.state_bytes <= limit_mb * 1e6

    def _spill_image(self, version: int, image: StateImage) -> None:
        context = self._context
        if not self._has_disk_space():
            context.environment.log_event("pin_dropped", version=version, error="max_disk_mb is reached")
            self._pins.drop_version(version)
            return

        def finish_write(_: None) -> None:
            context.environment.log_event("pin_spilled", version=version)
            self._writing_version = None
            self._spilled_versions.append(version)
            self._pins.mark_spilled(version)

        def fail_write(error: Exception) -> None:
            context.environment.log_event("pin_dropped", version=version, error=str(error))
            self._writing_version = None
            self._delete_file(version)
            self._pins.drop_version(version)

        # No sync: a restart ends every pin.
        self._writing_version = version
        write_file = partial(
            context.file_system.write, get_spill_path(context.stage, version), 0, [image.data]
        )
        context.environment.submit(Lane.BULK_DISK, write_file, finish_write, fail_write)

    def _read_range(self, sender: str, request: ReadRequest, descriptor: StateDescriptor) -> None:
        context = self._context
        path = get_spill_path(context.stage, request.version)

        def read_file() -> memoryview:
            index, start = divmod(request.offset, descriptor.chunk_size)
            if start:
                return context.file_system.read(path, request.offset, request.length)
            chunk = context.file_system.read(path, request.offset, descriptor.chunk_size)
            if compute_digest(chunk) != descriptor.get_chunk_digest(index):
                raise CorruptDataError(f"{path}: chunk {index} does not match its digest")
            return chunk[: request.length]

        def send_range(payload: memoryview) -> None:
            context.environment.send(sender, ReadResponse(request.request_id, descriptor.size, payload))

        def fail_read(error: Exception) -> None:
            if self._pins.is_spilled(request.version):
                context.report_read_error(error)
                self._pins.drop_version(request.version)
            context.environment.send(sender, ReadResponse(request.request_id, None, memoryview(b"")))

        context.environment.submit(Lane.DISK_READ, read_file, send_range, fail_read)

    def _delete_file(self, version: int) -> None:
        context = self._context
        delete_file = partial(context.file_system.delete, get_spill_path(context.stage, version))
        context.environment.submit(Lane.BULK_DISK, delete_file, ignore_result, ignore_result)
