"""Serves a worker's pinned versions, within a bound on the state images in its memory.

A step needs the settled image and the next one. Pins and a checkpoint in progress may hold one more, or
as many as fit `MIN_EXTRA_IMAGE_BYTES`. Further pinned images are *spilled* to disk and served from there. An
update that would exceed the bound waits for that write, or for the checkpoint. To avoid that wait, a
checkpoint shares a pin's image where it can, and otherwise starts after the pinned image is spilled. So does
a further pin. Without disk space for a spill, an export waits for a running copy.

A leading holder gives up a pin that is read from other holders, and a spill stops once it is not needed.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from livestage.protocol.digests import compute_digest
from livestage.protocol.environment import FileSystem, Lane, is_operator
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import PinRelease, PinRequest, ReadRequest, ReadResponse, View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.worker_disk import get_spill_path
from livestage.transfer.pins import MAX_PINNED_VERSIONS, PinServer, ReplayCost, create_refusal, is_range_valid
from livestage.worker.actions import DeleteFiles, DiskTask, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.routing import get_replica_index

MIN_EXTRA_IMAGE_BYTES = 256 << 20
_SPILL_WRITE_SIZE = 8 << 20


class SpillTask(DiskTask):
    """A write or a read of a spilled image."""


@dataclass(eq=False)
class _WriteSpill(SpillTask):
    """It needs no sync, since a restart ends every pin."""

    stage: int
    version: int
    image: StateImage | None
    """`None` if the task was stopped while it was queued behind another."""
    should_stop: bool = False
    """Unlike after a cancellation, the task's result tells when the image is free."""
    waiting_peers: set[str] = field(default_factory=set)
    """Their pins wait for the image's memory."""

    def run(self, file_system: FileSystem) -> None:
        if (image := self.image) is None:
            return
        path, data = get_spill_path(self.stage, self.version), image.data
        for offset in range(0, len(data), _SPILL_WRITE_SIZE):
            if not (self.should_stop or self.is_cancelled):
                file_system.write(path, offset, [data[offset : offset + _SPILL_WRITE_SIZE]])


@dataclass(eq=False)
class _ReadSpill(SpillTask):
    lane = Lane.DISK_READ
    peer: str
    request: ReadRequest
    descriptor: StateDescriptor

    def run(self, file_system: FileSystem) -> memoryview:
        request, descriptor = self.request, self.descriptor
        path = get_spill_path(request.stage, request.version)
        index, start = divmod(request.offset, descriptor.chunk_size)
        if start:
            return file_system.read(path, request.offset, request.length)
        chunk = file_system.read(path, request.offset, descriptor.chunk_size)
        if compute_digest(chunk) != descriptor.get_chunk_digest(index):
            raise CorruptDataError(f"{path}: chunk {index} does not match its digest")
        return chunk[: request.length]


class PinSource:
    def __init__(self, context: StageContext) -> None:
        corrupt_chunks: deque[tuple[int, int]] = deque()
        self._context = context
        self._corrupt_chunks = corrupt_chunks
        self._server = PinServer(context.outbox, context.stage, lambda *chunk: corrupt_chunks.append(chunk))
        self._spill: _WriteSpill | None = None
        self._spilled_versions: list[int] = []
        self._awaited_version: int | None = None
        """The version whose spill a checkpoint waits for."""
        self._member_read_time = -math.inf
        self._read_versions: set[int] = set()
        self._is_backup_source = False
        """Readers prefer other holders to this one."""

    @property
    def _max_extra_count(self) -> int:
        return max(1, MIN_EXTRA_IMAGE_BYTES // self._context.state_bytes)

    @property
    def _spilling_version(self) -> int | None:
        return None if self._spill is None else self._spill.version

    @property
    def has_leases(self) -> bool:
        return self._server.has_leases

    def get_pinned_versions(self) -> list[int]:
        return self._server.get_pinned_versions()

    def find_pinned_image(self, version: int) -> StateImage | None:
        return self._server.get_pinned_images().get(version)

    def set_settled_state(self, version: int, image: StateImage | None, replay_cost: ReplayCost) -> None:
        if image is None:
            self._server.clear_current()
        else:
            self._server.set_current(version, image, replay_cost)
        self._update_spills()

    def handle_message(
        self, sender: str, message: PinRequest | PinRelease | ReadRequest, view: View
    ) -> int | None:
        """Return a version whose image was found corrupt.

        A member can pin one more version than operators, so that exports never keep it waiting. If commits
        wait for its copy, it gets yet another version, and the whole link. It also gets the whole link while
        steps are delayed for its deadline.
        """
        now, is_only_holder = self._context.outbox.now, not view.get_other_holders()
        self._is_backup_source = get_replica_index(view) < QUORUM_SIZE <= len(view.get_other_holders())
        if isinstance(message, ReadRequest):
            if message.version not in self._read_versions:
                self._read_versions = {*self._read_versions, message.version} & {*self.get_pinned_versions()}
            if not is_operator(sender):
                self._member_read_time = now
            elif view.has_learner_priority or (
                is_only_holder and now - self._member_read_time < TIMEOUTS.silence_s
            ):
                return None  # The read times out, and the operator asks again later.
            descriptor = self._server.get_spilled_descriptor(message.version)
            if descriptor is not None and is_range_valid(message, self._context.stage, descriptor.size):
                self._server.renew_lease(sender, message.version)
                self._context.outbox.start_task(_ReadSpill(sender, message, descriptor))
                return None
        if isinstance(message, PinRequest) and self._defer_request(sender, message, is_only_holder):
            return None
        if isinstance(message, PinRelease) and self._spill is not None:
            self._spill.waiting_peers.discard(sender)
        extra_count = 0 if is_operator(sender) else 1 + is_only_holder
        self._server.handle_message(sender, message, MAX_PINNED_VERSIONS + extra_count)
        if not isinstance(message, ReadRequest):
            self._update_spills()
        if not self._corrupt_chunks:
            return None
        version, index = self._corrupt_chunks.popleft()
        detail = f"chunk {index} of version {version} in memory does not match its digest"
        self._context.report.record_corruption(detail)
        return version

    def handle_task(self, event: TaskFinished) -> None:
        outbox = self._context.outbox
        match event.task, event.result:
            case _WriteSpill(stage, version, should_stop=True), _:
                self._spill = None
                outbox.start_task(DeleteFiles([get_spill_path(stage, version)]))
                self._update_spills()
            case _WriteSpill(version=version), result:
                self._spill = None
                self._spilled_versions.append(version)
                if isinstance(result, Exception):
                    self._drop_version(version, str(result))
                else:
                    outbox.log_event("pin_spilled", version=version)
                    self._server.mark_spilled(version)
                self._update_spills()
            case _ReadSpill(peer, request), Exception() as error:
                if self._server.get_spilled_descriptor(request.version) is not None:
                    self._context.report.record_read_error(error)
                    self._drop_version(request.version, str(error))
                outbox.send(peer, create_refusal(request))
            case _ReadSpill(peer, request, descriptor), payload:
                outbox.send(peer, ReadResponse(request.request_id, descriptor.size, payload))

    def handle_tick(self) -> None:
        self._server.expire_leases()
        self._update_spills()

    def can_apply(self, settled_version: int, checkpoint_version: int | None) -> bool:
        """Return whether there is memory for the image of the next version."""
        versions = self._list_held_versions() | {checkpoint_version}
        return len(versions - {settled_version, None}) <= self._max_extra_count

    def can_hold(self, version: int | None) -> bool:
        """Return whether `version` can stay in memory beside the pins. `None` is any unpinned version."""
        return len(self._list_held_versions() - {None} | {version}) <= self._max_extra_count

    def can_share(self, min_version: int) -> bool:
        return any(version >= min_version for version in self.get_pinned_versions())

    def has_free_memory(self, peer: str) -> bool:
        """Return whether a new pin of `peer`, which replaces its old one, needs no spill."""
        versions = {version for name, version in self._server.get_leased_versions().items() if name != peer}
        held_versions = versions & self._server.get_pinned_images().keys() | {self._spilling_version}
        return len(held_versions - {None}) < self._max_extra_count

    def has_other_member_pin(self, version: int) -> bool:
        """Return whether a member's pin holds an image in memory other than that of `version`."""
        other_versions = self._server.get_pinned_images().keys() - {version}
        leases = self._server.get_leased_versions()
        return any(leased in other_versions and not is_operator(peer) for peer, leased in leases.items())

    def reserve_checkpoint_memory(self, version: int) -> bool:
        """Return whether a checkpoint of `version` can start. It waits for at most one spill."""
        has_waited = self._awaited_version not in (None, self._spilling_version)
        if has_waited or self.can_hold(version) or not self._has_disk_space():
            self._awaited_version = None
            return True
        if self._spilling_version is None:
            self._spill_oldest_image()
        self._awaited_version = self._spilling_version
        return False

    def _defer_request(self, sender: str, request: PinRequest, is_only_holder: bool) -> bool:
        """Return whether to ignore a request for which memory is lacking. Its sender repeats it."""
        leases, images = self._server.get_leased_versions(), self._server.get_pinned_images()
        readers = [peer for peer, version in leases.items() if version in images]
        if len(images) < self._max_extra_count or max(leases.values()) >= request.min_version:
            return False
        if not self._has_disk_space():
            is_deferred = is_operator(sender) and not all(map(is_operator, readers))
        else:
            is_replaced = readers == [sender] if is_operator(sender) else sender in leases
            is_deferred = not (is_replaced or is_only_holder or self._is_read_elsewhere(min(images)))
            if is_deferred and self._spill is None:
                self._spill_oldest_image()
            if is_deferred and self._spill is not None:
                self._spill.waiting_peers.add(sender)
        if is_deferred and is_operator(sender) and max(images) in self.get_pinned_versions():
            self._server.send_offer(sender, max(images))  # An older version tells the exporter why it waits.
        return is_deferred

    def _is_read_elsewhere(self, version: int) -> bool:
        return self._is_backup_source and version not in self._read_versions

    def _list_held_versions(self) -> set[int | None]:
        has_image = self._spill is not None and self._spill.image is not None
        return {*self._server.get_pinned_images(), self._spilling_version if has_image else None}

    def _update_spills(self) -> None:
        """Delete the files of ended pins, and spill the oldest image before an update has to wait for it."""
        ended = [v for v in self._spilled_versions if self._server.get_spilled_descriptor(v) is None]
        if ended:
            self._spilled_versions = [version for version in self._spilled_versions if version not in ended]
            paths = [get_spill_path(self._context.stage, version) for version in ended]
            self._context.outbox.start_task(DeleteFiles(paths))
        is_over_limit = self.has_leases and len(self._server.get_pinned_images()) > self._max_extra_count
        if is_over_limit and self._spilling_version is None:
            self._spill_oldest_image()
        elif self._spill is not None:
            is_needed = (
                is_over_limit
                or bool(self._spill.waiting_peers)
                or self._spill.version == self._awaited_version
            )
            self._spill.should_stop |= not is_needed or self._spill.version not in self.get_pinned_versions()
            is_queued = self._context.outbox.get_running_task(self._spill.lane) is not self._spill
            if self._spill.should_stop and is_queued:
                self._spill.image = None

    def _has_disk_space(self) -> bool:
        """Step records keep the space of one state."""
        return (len(self._spilled_versions) + 2) * self._context.state_bytes <= self._context.spare_disk_bytes

    def _spill_oldest_image(self) -> None:
        images = self._server.get_pinned_images()
        version = min(images)
        if len(images) > 1 and self._is_read_elsewhere(version):
            self._drop_version(version, "the version is read from other holders")
        elif self._has_disk_space():
            self._spill = _WriteSpill(self._context.stage, version, images[version])
            self._context.outbox.start_task(self._spill)
        else:
            self._drop_version(version, "max_disk_mb is reached")

    def _drop_version(self, version: int, error: str) -> None:
        self._context.outbox.log_event("pin_dropped", version=version, error=error)
        self._server.drop_version(version)
