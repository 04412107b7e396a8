"""Writes downloaded chunks straight to their offsets in a snapshot file."""

import bisect
import contextlib
import os
import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.state import StateDescriptor
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, allocate_buffer, publish_file
from livestage.storage.snapshots import plan_snapshot
from livestage.storage.state_layout import StateTrailer, read_trailer

WRITEBACK_INTERVAL_BYTES = 4 << 20


class Extent(NamedTuple):
    image_stop: int
    image_start: int
    file_offset: int


class ExtentWriter:
    """Writes the parts of an image's chunks that belong in a snapshot."""

    def __init__(self, file_descriptor: int) -> None:
        self.file_descriptor = file_descriptor
        self.written_bytes = 0
        self._next_writeback_bytes = WRITEBACK_INTERVAL_BYTES

    def write_chunk(self, extents: Sequence[Extent], chunk: slice, data: Buffer) -> None:
        """`data` is the range `chunk` of the image, and `extents` is sorted."""
        for extent in extents[bisect.bisect_right(extents, chunk.start, key=lambda e: e.image_stop) :]:
            start, stop = max(chunk.start, extent.image_start), min(chunk.stop, extent.image_stop)
            if start >= stop:
                break
            part = memoryview(data)[start - chunk.start : stop - chunk.start]
            self.write_bytes(part, extent.file_offset + start - extent.image_start)

    def write_bytes(self, data: memoryview, offset: int) -> None:
        while data:
            size = os.pwrite(self.file_descriptor, data, offset)
            data, offset = data[size:], offset + size
            self.written_bytes += size
        if self.written_bytes >= self._next_writeback_bytes:
            # Starts the writeback, so that the disk works during the download and not after it.
            os.posix_fadvise(self.file_descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            self._next_writeback_bytes = self.written_bytes + WRITEBACK_INTERVAL_BYTES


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

    def __init__(
        self, path: Path, full_state: bool, hash_seed: str | None = None, is_private: bool = True
    ) -> None:
        """Without `is_private`, the umask gives a new file its mode, and a replaced one keeps its own."""
        self._path = path
        self._is_private = is_private
        self._full_state = full_state
        self._hash_seed = hash_seed
        self._create_file()
        self._step = 0
        self._searches: list[_TrailerSearch] = []
        self._extents: list[list[Extent]] = []
        self._file_size: int | None = None
        self._external_bytes = 0

    @property
    def has_layout(self) -> bool:
        """The ends of the images are read, so the chunks that the file needs are known."""
        return bool(self._extents)

    def begin(self, step: int, descriptors: Sequence[StateDescriptor]) -> None:
        self._step, self._extents, self._file_size, self._external_bytes = step, [], None, 0
        self._searches = [_TrailerSearch(descriptor) for descriptor in descriptors]
        # Another process may still be writing chunks of the previous step, so each step has its own file.
        previous_descriptor = self._writer.file_descriptor
        self._temporary_path.unlink()
        self._create_file()
        os.close(previous_descriptor)

    def get_destination(self, stage: int) -> tuple[Path, Sequence[Extent]] | None:
        """Return where another process can write the selected chunks, once the file's layout is known."""
        return (self._temporary_path, self._extents[stage]) if self._extents else None

    def record_external_bytes(self, byte_count: int) -> None:
        """Count bytes that another process has written to the current destination."""
        self._external_bytes += byte_count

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
        self._writer.write_chunk(self._extents[stage], chunk, data)

    def finish(self) -> None:
        written_bytes = self._writer.written_bytes + self._external_bytes
        check_invariant(
            written_bytes == self._file_size, f"wrote {written_bytes} of {self._file_size} snapshot bytes"
        )
        if not self._is_private:
            with contextlib.suppress(FileNotFoundError, PermissionError):  # FAT has no modes.
                shutil.copymode(self._path, self._temporary_path)
        # Only a descriptor that was open during a failed writeback is certain to report the failure.
        os.fsync(self._writer.file_descriptor)
        publish_file(
            LocalFileSystem(self._path.absolute().parent), self._temporary_path.name, self._path.name
        )

    def close(self) -> None:
        self._searches = []
        os.close(self._writer.file_descriptor)
        self._temporary_path.unlink(missing_ok=True)

    def _create_file(self) -> None:
        path = self._path.with_name(f".{self._path.name[:200]}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
        mode = 0o600 if self._is_private or self._path.exists() else 0o666
        self._writer = ExtentWriter(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode))
        self._temporary_path = path.absolute()

    def _create_layout(self) -> None:
        trailers = [search.trailer for search in self._searches if search.trailer is not None]
        digests = [search.descriptor.compute_state_digest() for search in self._searches]
        header, ranges = plan_snapshot(self._step, trailers, digests, self._full_state, self._hash_seed)
        extents: list[list[Extent]] = [[] for _ in self._searches]
        file_size = len(header)
        for stage, byte_range in ranges:
            if byte_range.stop > byte_range.start:
                extents[stage].append(Extent(byte_range.stop, byte_range.start, file_size))
                file_size += byte_range.stop - byte_range.start
        self._extents, self._file_size = [sorted(stage_extents) for stage_extents in extents], file_size
        # A full disk fails before the download.
        os.posix_fallocate(self._writer.file_descriptor, 0, file_size)
        self._writer.write_bytes(memoryview(header), 0)
