"""A learner's copy of its stage's state, in rounds.

    reading (a partial copy from disk) -> requesting <-> downloading -> publishing -> done | failed
    requesting -> reading (the unchanged chunks of the worker's own state) -> downloading
    requesting -> expired

Each round downloads the chunks in which a pinned version differs from the buffer. After a round the
learner requests a newer pin, and starts another round only if that catches up sooner than step records.
Chunks go to the partial file as they arrive, so a restart resumes the copy. A copy expires if no source
still has the step records after its version, and most chunks have changed.
"""

import enum
import math
from collections.abc import Callable
from functools import partial

from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.environment import Lane
from livestage.protocol.messages import NO_VERSION, PinRelease, PinRequest, PinResponse
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.storage.checkpoints import (
    CheckpointHeader,
    get_image_offset,
    read_checkpoint_header,
    write_checkpoint_header,
)
from livestage.storage.files import publish_file
from livestage.storage.memory import copy_bytes
from livestage.storage.shared_memory import allocate_image_memory
from livestage.storage.worker_disk import get_checkpoint_path, get_partial_path
from livestage.transfer.download import StateDownload, is_descriptor_valid
from livestage.transfer.reader import RangeReader
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.scope import Scope, ignore_result

MAX_ROUND_COUNT = 16
_PIN_RETRY_INTERVAL_S = 0.4
_PIN_RENEWAL_INTERVAL_S = 10.0
_VERSION_SWITCH_DELAY_S = 1.0
_LIVE_SOURCE_SWITCH_DELAY_S = 10.0
"""Longer than a read timeout, after which a live source on a congested link must offer its pin again."""
_NEXT_ROUND_TIMEOUT_S = 0.5
_MAX_LAG_WITHOUT_ROUND = 2
_MAX_DIRTY_FRACTION = 0.5
COPY_FILE_KIND = "copy"


class CopyPhase(enum.Enum):
    READING = "reading"
    REQUESTING = "requesting"
    DOWNLOADING = "downloading"
    PUBLISHING = "publishing"
    DONE = "done"
    FAILED = "failed"
    EXPIRED = "expired"


def is_chunk_round_faster(offer: PinResponse, version: int, dirty_bytes: int, bytes_per_s: float) -> bool:
    """Return whether to resend dirty chunks, instead of replaying the steps from `version` to the offer's."""
    if dirty_bytes > _MAX_DIRTY_FRACTION * offer.descriptor.size:
        return False  # Such rounds do not shrink.
    if offer.first_record_step > version + 1:
        return True
    step_cost_bytes = max(offer.record_bytes, offer.step_compute_s * bytes_per_s)
    return dirty_bytes < (offer.version - version) * step_cost_bytes


class StateCopy:
    def __init__(
        self,
        context: StageContext,
        commits: CommitCache,
        reader: RangeReader,
        get_own_image: Callable[[], StateImage | None],
    ) -> None:
        """`get_own_image` returns the worker's state, if any. Its unchanged chunks are not downloaded."""
        self.phase = CopyPhase.READING
        self.version = NO_VERSION
        self.chunk_bytes = 0
        self._context = context
        self._commits = commits
        self._reader = reader
        self._get_own_image = get_own_image
        self._scope = Scope(context.environment)
        self._path = get_partial_path(context.stage)
        self._descriptor = StateDescriptor(0, b"")
        self._buffer = memoryview(b"")
        self._buffer_digests: list[bytes] = []
        """The digest of each chunk that the buffer and the partial file have."""
        self._download: StateDownload | None = None
        self._round_count = 0
        self._offers: dict[str, PinResponse] = {}
        """Offers that wait for their commit record."""
        self._request_times_s: dict[str, float] = {}
        self._version_sources: set[str] = set()
        """The peers whose last offer was `version`."""
        self._other_version_since_s = math.inf
        self._publish_s = math.inf
        self._are_records_missing = False
        """Since the last round, sources have answered, and none has the step records that follow it."""

        def start_read(_: None = None) -> None:
            self._scope.submit(Lane.BULK_DISK, self._read_partial_file, self._finish_read, self._fail)

        if get_own_image() is None:
            start_read()
        else:  # The executor's `prepare`, which the caller has submitted, frees the memory for the buffer.
            self._scope.submit(Lane.COMPUTE, ignore_result, start_read, self._fail)

    @property
    def sources(self) -> tuple[str, ...]:
        return () if self._download is None else self._download.sources

    @property
    def remaining_bytes(self) -> int:
        return self._context.state_bytes if self._download is None else self._download.remaining_bytes

    def handle_offer(self, sender: str, offer: PinResponse) -> None:
        if offer.stage == self._context.stage:
            self._offers[sender] = offer
            self._request_times_s.setdefault(sender, self._scope.get_time())

    def take_image(self) -> StateImage:
        """Return the finished copy, and keep no reference to its memory."""
        image = StateImage(self._descriptor, self._buffer[: self._descriptor.size])
        self._stop()
        return image

    def cancel(self) -> None:
        """Stop, and delete the partial file."""
        self._stop()
        delete_file = partial(self._context.file_system.delete, self._path)
        self._context.environment.submit(Lane.BULK_DISK, delete_file, ignore_result, ignore_result)

    def advance(self, own_version: int, has_checkpoint: bool) -> None:
        """`own_version` and `has_checkpoint` describe what the worker has without this copy."""
        if self.phase not in (CopyPhase.REQUESTING, CopyPhase.DOWNLOADING):
            return
        if self._context.view.is_copy_deferred and self.remaining_bytes:
            if self._download is not None:
                self._download.remove_sources()
            return
        for sender, offer in list(self._offers.items()):
            if offer.version <= own_version:
                del self._offers[sender]
            elif (digest := self._commits.get_state_digest(offer.version)) is not None:
                del self._offers[sender]
                if is_descriptor_valid(offer.descriptor, digest):
                    if self._download is None and self._reuse_own_chunks(sender, offer):
                        return
                    self._use_offer(sender, offer)
        now_s = self._scope.get_time()
        if self.phase is CopyPhase.DOWNLOADING and self.remaining_bytes == 0:
            self._finish_round(now_s)
        if self.phase is not CopyPhase.REQUESTING or now_s < self._publish_s:
            self._request_pins(now_s)
        elif self._are_records_missing:
            self._scope.log_event("copy_expired", version=self.version, head=self._context.view.head)
            self.cancel()
            self.phase = CopyPhase.EXPIRED
        else:
            self._publish(own_version, has_checkpoint)

    def _read_partial_file(self) -> None:
        """Fill the buffer from the copy of an earlier process, if there is one."""
        file_system = self._context.file_system
        try:
            header = read_checkpoint_header(file_system, self._path)
        except Exception:  # Absent or torn: nothing depends on this file.
            file_system.delete(self._path)
            return
        self._allocate(descriptor := header.descriptor)
        self.version = header.version
        for index in range(descriptor.chunk_count):
            chunk = descriptor.get_chunk_range(index)
            offset = get_image_offset(descriptor) + chunk.start
            self._load_chunk(index, file_system.read(self._path, offset, chunk.stop - chunk.start))

    def _load_chunk(self, index: int, data: memoryview) -> None:
        """Put unchecked `data` into the buffer. If it is damaged, its digest makes the chunk dirty."""
        copy_bytes(self._buffer[self._descriptor.get_chunk_range(index).start :][: len(data)], data)
        self._buffer_digests[index] = compute_digest(data)

    def _reuse_own_chunks(self, sender: str, offer: PinResponse) -> bool:
        """Copy the chunks that the worker's state shares with `offer`, and return whether there are any."""
        image, descriptor = self._get_own_image(), offer.descriptor
        if image is None or not (indexes := descriptor.find_equal_chunks(image.descriptor)):
            return False

        def copy_chunks() -> None:
            for index in indexes:
                chunk = descriptor.get_chunk_range(index)
                offset = get_image_offset(descriptor) + chunk.start
                self._context.file_system.write(self._path, offset, [image.data[chunk]])
                self._load_chunk(index, image.data[chunk])

        def start_download(_: None) -> None:
            self._start_round(offer.version, descriptor)
            self._offers.setdefault(sender, offer)

        self.phase = CopyPhase.READING
        self._allocate(descriptor)
        self._scope.submit(Lane.BULK_DISK, copy_chunks, start_download, self._fail)
        return True

    def _finish_read(self, _: None) -> None:
        self.phase = CopyPhase.REQUESTING
        if self.version != NO_VERSION:
            self._scope.log_event("copy_resumed", version=self.version)
            self._start_round(self.version, self._descriptor)

    def _allocate(self, descriptor: StateDescriptor) -> None:
        """Keep the buffer if `descriptor` has the same chunk layout."""
        old = self._descriptor
        if (descriptor.chunk_size, descriptor.chunk_count) != (old.chunk_size, old.chunk_count):
            self._buffer = allocate_image_memory(descriptor.chunk_count * descriptor.chunk_size)
            self._buffer_digests = [b""] * descriptor.chunk_count
        self._descriptor = descriptor

    def _find_dirty_chunks(self, descriptor: StateDescriptor) -> list[int]:
        digests = self._buffer_digests
        indexes = range(descriptor.chunk_count)
        return [i for i in indexes if i >= len(digests) or digests[i] != descriptor.get_chunk_digest(i)]

    def _request_pins(self, now_s: float) -> None:
        sources = self.sources if self.phase is CopyPhase.DOWNLOADING else ()
        min_version = self.version if self.phase is CopyPhase.DOWNLOADING else self._context.view.head
        members = self._context.get_other_members()
        for peer in [peer for peer in members if peer.is_holder] or members:
            # Reads renew the lease of a source in use.
            interval_s = _PIN_RENEWAL_INTERVAL_S if sources else _PIN_RETRY_INTERVAL_S
            if (
                peer.name not in sources
                and now_s - self._request_times_s.get(peer.name, -math.inf) >= interval_s
            ):
                self._request_times_s[peer.name] = now_s
                self._scope.send(peer.name, PinRequest(self._context.stage, min_version))

    def _use_offer(self, sender: str, offer: PinResponse) -> None:
        now_s = self._scope.get_time()
        if self.phase is CopyPhase.REQUESTING:
            if self._download is not None:
                if offer.version <= self.version:
                    return
                dirty_bytes = len(self._find_dirty_chunks(offer.descriptor)) * offer.descriptor.chunk_size
                if not is_chunk_round_faster(
                    offer, self.version, dirty_bytes, self._reader.meter.peak_bytes_per_s
                ):
                    if offer.first_record_step <= self.version + 1:
                        self._publish_s, self._are_records_missing = now_s, False
                    elif now_s < self._publish_s:
                        self._are_records_missing = True  # An older holder may still have them.
                    return
            self._start_round(offer.version, offer.descriptor)
        elif (offer.version, offer.descriptor) != (self.version, self._descriptor):
            # Wait a little for a source of the current version, since a switch can repeat the whole copy.
            self._version_sources.discard(sender)
            self._other_version_since_s = (
                math.inf if self.sources else min(self._other_version_since_s, now_s)
            )
            if now_s - self._other_version_since_s < self._get_switch_delay():
                return
            self._scope.log_event("copy_switched_version", old_version=self.version, version=offer.version)
            self._start_round(offer.version, offer.descriptor)
        self._other_version_since_s = math.inf
        if self._download is not None:
            self._version_sources.add(sender)
            self._download.add_source(sender)

    def _get_switch_delay(self) -> float:
        context = self._context
        has_live_source = any(peer.name in self._version_sources for peer in context.get_other_members())
        can_wait = has_live_source and not context.view.is_urgent
        return _LIVE_SOURCE_SWITCH_DELAY_S if can_wait else _VERSION_SWITCH_DELAY_S

    def _start_round(self, version: int, descriptor: StateDescriptor) -> None:
        context = self._context
        if self._download is not None:
            self._download.cancel()
        self._allocate(descriptor)
        self.phase, self.version = CopyPhase.DOWNLOADING, version
        self._version_sources.clear()
        self._round_count += 1
        dirty_chunks = self._find_dirty_chunks(descriptor)
        self._scope.log_event(
            "copy_round_started", version=version, round=self._round_count, chunks=len(dirty_chunks)
        )
        header = CheckpointHeader(context.stage, version, descriptor)
        write_header = partial(write_checkpoint_header, context.file_system, self._path, header)
        self._scope.submit(Lane.BULK_DISK, write_header, ignore_result, self._fail)
        self._download = StateDownload(
            self._reader, version, descriptor, dirty_chunks, self._store_chunk, context.report_corruption
        )

    def _store_chunk(self, index: int, data: Buffer) -> None:
        chunk = self._descriptor.get_chunk_range(index)
        copy_bytes(self._buffer[chunk], data)
        self._buffer_digests[index] = self._descriptor.get_chunk_digest(index)
        self.chunk_bytes += len(data)
        offset = get_image_offset(self._descriptor) + chunk.start
        write_chunk = partial(self._context.file_system.write, self._path, offset, [self._buffer[chunk]])
        self._scope.submit(Lane.BULK_DISK, write_chunk, ignore_result, self._fail)

    def _finish_round(self, now_s: float) -> None:
        self.phase = CopyPhase.REQUESTING
        self._publish_s, self._are_records_missing = now_s, False
        if (
            self._context.view.head - self.version > _MAX_LAG_WITHOUT_ROUND
            and self._round_count < MAX_ROUND_COUNT
        ):
            self._publish_s += _NEXT_ROUND_TIMEOUT_S
            self._request_times_s = dict.fromkeys(self._request_times_s, -math.inf)

    def _publish(self, own_version: int, has_checkpoint: bool) -> None:
        if self.version <= own_version:
            self.cancel()
            self.phase = CopyPhase.FAILED
            return
        if has_checkpoint and self.version > self._context.view.acknowledged_base_version:
            return  # A promotion in flight may rely on the checkpoint that this one replaces.
        context, descriptor = self._context, self._descriptor
        path = get_checkpoint_path(context.stage, self.version)

        def publish_checkpoint() -> None:
            context.file_system.truncate(self._path, get_image_offset(descriptor) + descriptor.size)
            publish_file(context.file_system, self._path, path)

        def finish_copy(_: None) -> None:
            self.phase = CopyPhase.DONE
            context.report.checkpoint_bytes += descriptor.size
            context.report.disk_errors.pop(COPY_FILE_KIND, None)

        self.phase = CopyPhase.PUBLISHING
        self._release_pins()
        self._scope.submit(Lane.BULK_DISK, publish_checkpoint, finish_copy, self._fail)

    def _fail(self, error: Exception) -> None:
        self._context.report_write_error(COPY_FILE_KIND, error)
        self.cancel()
        self.phase = CopyPhase.FAILED

    def _stop(self) -> None:
        self._scope.close()
        self._buffer = memoryview(b"")
        self._release_pins()
        if self._download is not None:
            self._download.cancel()

    def _release_pins(self) -> None:
        for peer in self._request_times_s:
            self._scope.send(peer, PinRelease())
        self._request_times_s.clear()
