"""Writes downloaded chunks straight to their offsets in a snapshot file."""

import bisect
import os
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.state import StateDescriptor
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, allocate_buffer, publish_file
from livestage.storage.snapshots import plan_snapshot
from livestage.storage.state_layout import StateTrailer, read_trailer

WRITEBACK_INTERVAL_BYTES = 32 << 20


class _Extent(NamedTuple):
    image_stop: int
    image_start: int
    file_offset: int


class _TrailerSearch:
    """The end of an image, which grows until it contains the list of tensors."""

    def __init__(self, descriptor: StateDescriptor) -> None:
        self.descriptor = descriptor
        self.first_index = descriptor.chunk_count
        self.trailer: StateTrailer | None = None
        self.buffer = allocate_buffer(descriptor.size)
        """Only the pages from `first_index` on are touched, so only they use memory."""

    def select_chunks(self) -> range:
        if self.trailer is None:
            try:
                self.trailer = read_trailer(self.buffer)
            except CorruptDataError:
                if self.first_index == 0:
                    raise
                stop_index = self.first_index
                self.first_index = max(0, stop_index - max(1, self.descriptor.chunk_count - stop_index))
                return range(self.first_index, stop_index)
        return range(0)


class SnapshotSink:
    """An `ExportSink`. It first requests the end of each image, then the chunks that the file needs.

    `path` changes only in `finish`. The owner calls `close` in every case.
    """

    def __init__(self, path: Path, full_state: bool) -> None:
        self._path = path
        self._full_state = full_state
        self._temporary_path = path.with_name(f".{path.name[:200]}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")
        self._file_descriptor = os.open(self._temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        self._step = 0
        self._searches: list[_TrailerSearch] = []
        self._extents: list[list[_Extent]] = []
        self._missing_bytes: int | None = None
        self._dirty_bytes = 0

    def begin(self, step: int, descriptors: Sequence[StateDescriptor]) -> None:
        self._step, self._extents, self._missing_bytes = step, [], None
        self._searches = [_TrailerSearch(descriptor) for descriptor in descriptors]
        os.ftruncate(self._file_descriptor, 0)

    def select_chunks(self) -> Sequence[Sequence[int]]:
        if self._extents:
            return []
        trailer_chunks = [search.select_chunks() for search in self._searches]
        if any(trailer_chunks):
            return trailer_chunks
        self._create_layout()
        selections = []
        for stage, search in enumerate(self._searches):
            chunk_size = search.descriptor.chunk_size
            for index in range(search.first_index, search.descriptor.chunk_count):
                self.write_chunk(stage, index, search.buffer[search.descriptor.get_chunk_range(index)])
            indexes = {
                index
                for extent in self._extents[stage]
                for index in range(
                    extent.image_start // chunk_size, (extent.image_stop - 1) // chunk_size + 1
                )
                if index < search.first_index
            }
            selections.append(sorted(indexes))
        return selections

    def write_chunk(self, stage: int, index: int, data: Buffer) -> None:
        search = self._searches[stage]
        chunk = search.descriptor.get_chunk_range(index)
        if not self._extents:
            search.buffer[chunk] = data
            return
        extents = self._extents[stage]
        for extent in extents[bisect.bisect_right(extents, chunk.start, key=lambda e: e.image_stop) :]:
            start, stop = max(chunk.start, extent.image_start), min(chunk.stop, extent.image_stop)
            if start >= stop:
                break
            part = memoryview(data)[start - chunk.start : stop - chunk.start]
            self._write_bytes(part, extent.file_offset + start - extent.image_start)

    def finish(self) -> None:
        check_invariant(self._missing_bytes == 0, f"the snapshot lacks {self._missing_bytes} bytes")
        # Only a descriptor that was open during a failed writeback is certain to report the failure.
        os.fsync(self._file_descriptor)
        publish_file(
            LocalFileSystem(self._path.absolute().parent), self._temporary_path.name, self._path.name
        )

    def close(self) -> None:
        self._searches = []
        os.close(self._file_descriptor)
        self._temporary_path.unlink(missing_ok=True)

    def _create_layout(self) -> None:
        trailers = [search.trailer for search in self._searches if search.trailer is not None]
        digests = [search.descriptor.compute_state_digest() for search in self._searches]
        header, ranges = plan_snapshot(self._step, trailers, digests, self._full_state)
        extents: list[list[_Extent]] = [[] for _ in self._searches]
        file_size = len(header)
        for stage, byte_range in ranges:
            if byte_range.stop > byte_range.start:
                extents[stage].append(_Extent(byte_range.stop, byte_range.start, file_size))
                file_size += byte_range.stop - byte_range.start
        self._extents, self._missing_bytes = [sorted(stage_extents) for stage_extents in extents], file_size
        os.posix_fallocate(self._file_descriptor, 0, file_size)  # A full disk fails before the download.
        self._write_bytes(memoryview(header), 0)

    def _write_bytes(self, data: memoryview, offset: int) -> None:
        self._dirty_bytes += len(data)
        while data:
            size = os.pwrite(self._file_descriptor, data, offset)
            data, offset = data[size:], offset + size
            self._missing_bytes = (self._missing_bytes or 0) - size
        if self._dirty_bytes >= WRITEBACK_INTERVAL_BYTES:
            # Starts the writeback, so that the disk works during the download and not after it.
            os.posix_fadvise(self._file_descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            self._dirty_bytes = 0
