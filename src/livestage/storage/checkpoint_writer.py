"""Writes a checkpoint, in a new file or over an obsolete checkpoint whose unchanged chunks it keeps."""

import posixpath
from collections.abc import Callable, Iterable, Iterator

from livestage.protocol.digests import compute_digest
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.storage.checkpoints import (
    CheckpointHeader,
    get_image_offset,
    read_checkpoint_header,
    write_checkpoint_chunks,
    write_checkpoint_header,
)
from livestage.storage.files import TEMPORARY_SUFFIX, publish_file

_WRITE_SIZE = 8 << 20


def find_unchanged_chunks(file_system: FileSystem, path: str, descriptor: StateDescriptor) -> set[int]:
    """Return the chunks whose digests in the header of `path` equal those of `descriptor`."""
    try:
        old = read_checkpoint_header(file_system, path).descriptor
    except (OSError, CorruptDataError):
        return set()
    return set(descriptor.find_equal_chunks(old)) if old.size == descriptor.size else set()


def write_checkpoint_file(
    file_system: FileSystem,
    path: str,
    header: CheckpointHeader,
    image: StateImage,
    obsolete_path: str | None,
    is_cancelled: Callable[[], bool],
) -> int:
    """Durably write `image` to `path`, and return the chunk bytes written. This consumes `obsolete_path`.

    After a cancellation or an error, the caller deletes `obsolete_path` and the temporary file of `path`.
    """
    descriptor, temporary_path = image.descriptor, path + TEMPORARY_SUFFIX
    unchanged: set[int] = set()
    if obsolete_path is not None:
        unchanged = find_unchanged_chunks(file_system, obsolete_path, descriptor)
        if unchanged:
            # The old name must not return after a power loss, with some chunks overwritten.
            file_system.rename(obsolete_path, temporary_path)
            file_system.sync_directory(posixpath.dirname(path))
        else:
            file_system.delete(obsolete_path)

    def is_chunk_stored(index: int) -> bool:
        """Read the chunk, so that no damage passes from one checkpoint to the next."""
        chunk = descriptor.get_chunk_range(index)
        offset = get_image_offset(descriptor) + chunk.start
        data = file_system.read(temporary_path, offset, chunk.stop - chunk.start)
        return compute_digest(data) == descriptor.get_chunk_digest(index)

    write_checkpoint_header(file_system, temporary_path, header)
    written_bytes, stride = 0, _WRITE_SIZE // descriptor.chunk_size
    for first in range(0, descriptor.chunk_count, stride):
        if is_cancelled():
            return written_bytes
        indexes = range(first, min(first + stride, descriptor.chunk_count))
        for run in _group_consecutive(i for i in indexes if i not in unchanged or not is_chunk_stored(i)):
            write_checkpoint_chunks(file_system, temporary_path, image, run)
            written_bytes += descriptor.get_chunk_range(run[-1]).stop - run.start * descriptor.chunk_size
    publish_file(file_system, temporary_path, path)
    return written_bytes


def _group_consecutive(indexes: Iterable[int]) -> Iterator[range]:
    run = range(0)
    for index in indexes:
        if run and index != run.stop:
            yield run
            run = range(0)
        run = range(run.start if run else index, index + 1)
    if run:
        yield run
