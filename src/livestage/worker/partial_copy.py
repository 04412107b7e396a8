"""The chunks that a copy has so far, in memory and in the partial file from which a restart resumes."""

import posixpath
from dataclasses import dataclass
from typing import NamedTuple

from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import LivestageError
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
from livestage.worker.actions import DiskTask, Outbox


class CopyTask(DiskTask):
    """An operation on the partial file."""


class CopiedChunks(NamedTuple):
    header: CheckpointHeader
    memory: memoryview
    digests: list[bytes]
    """Of what `memory` and the file have for each chunk. A damaged chunk differs from the header."""


def allocate_chunks(header: CheckpointHeader) -> CopiedChunks:
    descriptor = header.descriptor
    memory = allocate_image_memory(descriptor.chunk_count * descriptor.chunk_size)
    return CopiedChunks(header, memory, [b""] * descriptor.chunk_count)


def _fill_chunk(chunks: CopiedChunks, index: int, data: memoryview) -> None:
    start = chunks.header.descriptor.get_chunk_range(index).start
    copy_bytes(chunks.memory[start : start + len(data)], data)
    chunks.digests[index] = compute_digest(data)


@dataclass(eq=False)
class ReadPartialFile(CopyTask):
    stage: int

    def run(self, file_system: FileSystem) -> CopiedChunks | None:
        path = get_partial_path(self.stage)
        try:
            header = read_checkpoint_header(file_system, path)
        except (OSError, LivestageError):  # Absent or torn: nothing depends on this file.
            file_system.delete(path)
            return None
        chunks, descriptor = allocate_chunks(header), header.descriptor
        for index in range(descriptor.chunk_count):
            chunk = descriptor.get_chunk_range(index)
            offset = get_image_offset(descriptor) + chunk.start
            _fill_chunk(chunks, index, file_system.read(path, offset, chunk.stop - chunk.start))
        return chunks


@dataclass(eq=False)
class WriteChunk(CopyTask):
    header: CheckpointHeader
    index: int
    data: memoryview

    def run(self, file_system: FileSystem) -> None:
        descriptor = self.header.descriptor
        offset = get_image_offset(descriptor) + descriptor.get_chunk_range(self.index).start
        file_system.write(get_partial_path(self.header.stage), offset, [self.data])


@dataclass(eq=False)
class ReuseChunks(CopyTask):
    """Starts a copy with the chunks that the worker's own `image` shares with it."""

    header: CheckpointHeader
    image: StateImage

    def run(self, file_system: FileSystem) -> CopiedChunks:
        chunks, descriptor = allocate_chunks(self.header), self.header.descriptor
        for index in descriptor.find_equal_chunks(self.image.descriptor):
            data = self.image.data[descriptor.get_chunk_range(index)]
            WriteChunk(self.header, index, data).run(file_system)
            _fill_chunk(chunks, index, data)
        return chunks


@dataclass(eq=False)
class _WriteHeader(CopyTask):
    header: CheckpointHeader

    def run(self, file_system: FileSystem) -> None:
        write_checkpoint_header(file_system, get_partial_path(self.header.stage), self.header)


@dataclass(eq=False)
class PublishCopy(CopyTask):
    header: CheckpointHeader

    def run(self, file_system: FileSystem) -> None:
        path, descriptor = get_partial_path(self.header.stage), self.header.descriptor
        file_system.truncate(path, get_image_offset(descriptor) + descriptor.size)
        checkpoint_path = get_checkpoint_path(self.header.stage, self.header.version)
        directory, name = posixpath.split(checkpoint_path)
        is_new = name not in file_system.list_directory(directory)
        try:
            publish_file(file_system, path, checkpoint_path)
        except OSError:
            if is_new:  # The rename may have succeeded, and `Checkpointer` would never delete that file.
                file_system.delete(checkpoint_path)
            raise


class PartialCopy:
    def __init__(self, outbox: Outbox, chunks: CopiedChunks) -> None:
        self._outbox = outbox
        self._chunks = chunks

    @property
    def header(self) -> CheckpointHeader:
        return self._chunks.header

    def find_dirty_chunks(self, descriptor: StateDescriptor) -> list[int]:
        digests, indexes = self._chunks.digests, range(descriptor.chunk_count)
        return [i for i in indexes if i >= len(digests) or digests[i] != descriptor.get_chunk_digest(i)]

    def set_target(self, header: CheckpointHeader) -> None:
        """Aim at another version. The chunks stay if it has the same chunk layout."""
        old, new = self.header.descriptor, header.descriptor
        if (old.chunk_size, old.chunk_count) == (new.chunk_size, new.chunk_count):
            self._chunks = self._chunks._replace(header=header)
        else:
            self._chunks = allocate_chunks(header)
        self._outbox.start_task(_WriteHeader(header))

    def add_chunk(self, index: int, data: Buffer) -> None:
        header, memory, digests = self._chunks
        target = memory[header.descriptor.get_chunk_range(index)]
        copy_bytes(target, data)
        digests[index] = header.descriptor.get_chunk_digest(index)
        self._outbox.start_task(WriteChunk(header, index, target))

    def read_range(self, offset: int, length: int) -> memoryview | None:
        """Return a copy of the range, since a later round can overwrite it, or `None` if it lacks a chunk."""
        header, memory, digests = self._chunks
        descriptor, stop = header.descriptor, min(offset + length, header.descriptor.size)
        indexes = range(offset // descriptor.chunk_size, (stop - 1) // descriptor.chunk_size + 1)
        has_chunks = all(digests[index] == descriptor.get_chunk_digest(index) for index in indexes)
        return memoryview(bytes(memory[offset:stop])) if has_chunks else None

    def get_image(self) -> StateImage:
        descriptor = self.header.descriptor
        return StateImage(descriptor, self._chunks.memory[: descriptor.size])
