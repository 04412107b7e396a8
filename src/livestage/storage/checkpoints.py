"""Checkpoints: one verified state image per file.

Layout: a header (see `headers.py`), zeros up to `get_image_offset`, then the image. A copy in progress
has the same layout, with some chunks missing.
"""

from msgspec import Struct

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.storage.headers import HeaderFormat
from livestage.storage.shared_memory import allocate_image_memory, iterate_prefaulted_blocks

_BLOCK_SIZE = 4096
_HEADER_OVERHEAD = 256
_MAX_HEADER_SIZE = 4 << 20


class CheckpointHeader(Struct, frozen=True):
    stage: int
    version: int
    descriptor: StateDescriptor


_FORMAT = HeaderFormat(b"LVSTGCKP", 1, CheckpointHeader)


def get_image_offset(descriptor: StateDescriptor) -> int:
    """Return the image's block-aligned file offset, which depends only on the chunk count."""
    return -(-(_HEADER_OVERHEAD + len(descriptor.chunk_digests)) // _BLOCK_SIZE) * _BLOCK_SIZE


def write_checkpoint_header(file_system: FileSystem, path: str, header: CheckpointHeader) -> None:
    file_system.write(path, 0, [_FORMAT.encode(header).ljust(get_image_offset(header.descriptor), b"\0")])


def write_checkpoint_chunks(file_system: FileSystem, path: str, image: StateImage, indexes: range) -> None:
    """Write consecutive chunks. Raises `CorruptDataError` if one does not match its digest."""
    for index in indexes:
        if not image.is_chunk_intact(index):
            raise CorruptDataError(f"chunk {index} of the in-memory image does not match its digest")
    start, stop = (index * image.descriptor.chunk_size for index in (indexes.start, indexes.stop))
    file_system.write(path, get_image_offset(image.descriptor) + start, [image.data[start:stop]])


def read_checkpoint_header(file_system: FileSystem, path: str) -> CheckpointHeader:
    return _FORMAT.decode(file_system.read(path, 0, _MAX_HEADER_SIZE), path)[0]


def read_checkpoint(file_system: FileSystem, path: str) -> tuple[CheckpointHeader, StateImage]:
    """Raises `CorruptDataError` unless the header and every chunk are intact."""
    header = read_checkpoint_header(file_system, path)
    descriptor = header.descriptor
    memory, size = allocate_image_memory(descriptor.size), 0
    for block in iterate_prefaulted_blocks(memory):
        size += file_system.read_into(path, get_image_offset(descriptor) + size, block)
    image = StateImage(descriptor, memory[:size])
    if (index := image.find_corrupt_chunk()) is not None:
        raise CorruptDataError(f"{path}: chunk {index} does not match its digest")
    return header, image
