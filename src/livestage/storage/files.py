"""The local implementation of `FileSystem`, and helpers that work on any implementation."""

import contextlib
import errno
import fcntl
import mmap
import os
import posixpath
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from livestage.protocol.digests import Buffer
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError, InvalidInputError

TEMPORARY_SUFFIX = ".tmp"
PROBE_FILE = "probe"
DAMAGE_ERRNOS = (errno.EIO, errno.EUCLEAN, errno.EBADMSG)
"""A bad sector, and the `EFSCORRUPTED` and `EFSBADCRC` that ext4 and XFS return for damaged metadata."""
BLOCK_SIZE = 4096
_LARGE_SIZE = 1 << 20
_DIRECT_WRITE_SIZE = 4 << 20
"""A larger write fills the disk's queue, and delays every fsync."""
_MAX_VECTOR_LENGTH = 1024
_SYNC_THREAD_COUNT = 32
_thread_state = threading.local()


def allocate_buffer(size: int) -> memoryview:
    """Return `size` zero bytes. A large buffer is page-aligned, untouched, and backed by huge pages."""
    if size < _LARGE_SIZE:
        return memoryview(bytearray(size))
    region = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        region.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(region)


@contextlib.contextmanager
def suppress_errno(error_number: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != error_number:
            raise


def read_small_file(file_system: FileSystem, path: str) -> memoryview:
    """Return all of `path`. A bad sector raises `CorruptDataError`, like any other damage."""
    try:
        return file_system.read(path)
    except OSError as error:
        if error.errno not in DAMAGE_ERRNOS:
            raise
        raise CorruptDataError(f"{path}: {error.strerror}") from error


def write_over_bad_sector(file_system: FileSystem, path: str, offset: int, parts: Sequence[Buffer]) -> None:
    """Like `FileSystem.write`, but also replaces an unreadable last block if `parts` reach the file's end.

    The kernel reads a block before it writes a part of it, so the write is repeated with padding. Stored
    bytes outside `parts` never change: a read error can be transient, and they can be the only copy.
    """
    try:
        file_system.write(path, offset, parts)
    except OSError as error:
        end_offset = offset + sum(map(len, parts))
        padding = bytes(-end_offset % BLOCK_SIZE)
        if (
            error.errno not in DAMAGE_ERRNOS
            or not padding
            or not _is_unreadable(file_system, path, end_offset)
            or file_system.get_size(path) > end_offset
        ):
            raise
        file_system.write(path, offset, [*parts, padding])
        file_system.truncate(path, end_offset)


def _is_unreadable(file_system: FileSystem, path: str, offset: int) -> bool:
    """Return whether the block that contains `offset` has a bad sector."""
    try:
        file_system.read(path, offset // BLOCK_SIZE * BLOCK_SIZE, BLOCK_SIZE)
    except OSError as error:
        return error.errno in DAMAGE_ERRNOS
    return False


def write_file_atomically(file_system: FileSystem, path: str, parts: Sequence[Buffer]) -> None:
    """Durably replace `path`. After a power loss it has either its old or its new contents."""
    temporary_path = path + TEMPORARY_SUFFIX
    file_system.delete(temporary_path)
    try:
        file_system.write(temporary_path, 0, parts)
        publish_file(file_system, temporary_path, path)
    except OSError:
        file_system.delete(temporary_path)
        raise


def sync_probe_file(file_system: FileSystem, required_directory: str = "") -> None:
    """Write, sync and delete a temporary file, which shows that the disk can store data.

    The mount point of a lost volume is writable too, but lacks `required_directory`.
    """
    file_system.list_directory(required_directory)
    path = PROBE_FILE + TEMPORARY_SUFFIX
    try:
        file_system.write(path, 0, [b"\0"])
        file_system.sync_file(path)
    finally:
        file_system.delete(path)


def delete_temporary_files(file_system: FileSystem, names: Iterable[str]) -> None:
    """Delete what interrupted writes of `names` left in the root directory, unless the disk fails."""
    with contextlib.suppress(OSError):
        existing_names = file_system.list_directory("")
        for name in names:
            if name + TEMPORARY_SUFFIX in existing_names:
                file_system.delete(name + TEMPORARY_SUFFIX)


def publish_file(file_system: FileSystem, temporary_path: str, path: str) -> None:
    """Sync `temporary_path`, then durably rename it to `path` in the same directory."""
    file_system.sync_file(temporary_path)
    file_system.rename(temporary_path, path)
    file_system.sync_directory(posixpath.dirname(path))


def sync_paths(paths: Iterable[Path]) -> None:
    """Sync files and directories concurrently, so that they share the file system's journal commits."""
    with ThreadPoolExecutor(_SYNC_THREAD_COUNT) as executor:
        list(executor.map(_sync_path, paths))


def open_private_file(path: Path) -> BinaryIO:
    """Create or truncate `path` for writing. Only the owner can read a new file."""
    return open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600))


class DirectoryLockedError(InvalidInputError):
    """Another process has the lock of a directory."""


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Exclude other processes from `directory`. Raises `DirectoryLockedError` if one has it."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DirectoryLockedError(f"{directory} is in use by another livestage process") from None
        yield
    finally:
        os.close(descriptor)


class LocalFileSystem:
    """A directory of the local disk. Safe to call from several threads."""

    def __init__(self, root: Path) -> None:
        self._root = root
        new_parents = [parent for parent in root.absolute().parents if not parent.exists()]
        root.mkdir(parents=True, exist_ok=True, mode=0o700)
        for directory in (root.absolute(), *new_parents):
            # Opening a directory needs read permission.
            with contextlib.suppress(PermissionError), suppress_errno(errno.EROFS):
                _sync_path(directory.parent)

    def create_directory(self, path: str) -> None:
        directory = self._root / path
        if not directory.is_dir():
            self.create_directory(posixpath.dirname(path))
            directory.mkdir(exist_ok=True)
        _sync_path(directory.parent)

    def list_directory(self, path: str) -> list[str]:
        return sorted(os.listdir(self._root / path))

    def get_size(self, path: str) -> int:
        return os.stat(self._root / path).st_size

    def read(self, path: str, offset: int = 0, length: int | None = None) -> memoryview:
        with open(self._root / path, "rb") as file:
            available = max(0, os.fstat(file.fileno()).st_size - offset)
            buffer = allocate_buffer(available if length is None else min(length, available))
            file.seek(offset)
            return buffer[: file.readinto(buffer)]

    def read_into(self, path: str, offset: int, target: memoryview) -> int:
        size = _read_direct(self._root / path, offset, target)
        with open(self._root / path, "rb") as file:
            file.seek(offset + size)
            return size + file.readinto(target[size:])

    def write(self, path: str, offset: int, parts: Sequence[Buffer]) -> None:
        views = [memoryview(part) for part in parts if len(part)]
        descriptor = os.open(self._root / path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            if sum(map(len, views)) >= _LARGE_SIZE and offset % BLOCK_SIZE == 0:
                offset = _write_direct(self._root / path, offset, views)
            while views:
                written = os.pwritev(descriptor, views[:_MAX_VECTOR_LENGTH], offset)
                offset += written
                _discard_prefix(views, written)
        finally:
            os.close(descriptor)

    def truncate(self, path: str, size: int) -> None:
        os.truncate(self._root / path, size)

    def sync_file(self, path: str) -> None:
        _sync_path(self._root / path)

    def sync_directory(self, path: str) -> None:
        _sync_path(self._root / path)

    def rename(self, source: str, target: str) -> None:
        os.replace(self._root / source, self._root / target)

    def delete(self, path: str) -> None:
        (self._root / path).unlink(missing_ok=True)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError:
        # Linux marks the failed pages clean. Cached, they would read back intact and pass the next sync.
        with contextlib.suppress(OSError):
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        raise
    finally:
        os.close(descriptor)


def _discard_prefix(views: list[memoryview], size: int) -> None:
    while views and size >= len(views[0]):
        size -= len(views.pop(0))
    if views:
        views[0] = views[0][size:]


def _read_direct(path: Path, offset: int, target: memoryview) -> int:
    """Read whole blocks with O_DIRECT, which allocates no page cache. Return the number of bytes read.

    That is 0 if the file system refuses O_DIRECT, or this alignment.
    """
    try:
        with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            return os.preadv(file.fileno(), [target[: len(target) // BLOCK_SIZE * BLOCK_SIZE]], offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return 0


def _write_without_copy(direct_descriptor: int, offset: int, views: list[memoryview]) -> int:
    """Write and remove the first view's whole blocks if its address is aligned. Return the new offset."""
    try:
        while views and (size := min(_DIRECT_WRITE_SIZE, len(views[0]) // BLOCK_SIZE * BLOCK_SIZE)):
            written = os.pwrite(direct_descriptor, views[0][:size], offset)
            offset += written
            _discard_prefix(views, written)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    return offset


def _write_direct(path: Path, offset: int, views: list[memoryview]) -> int:
    """Write the whole blocks of `views` with O_DIRECT, remove them from `views`, and return the new offset.

    Large writes through the page cache delay every other fsync on the disk, and evict the radio
    workload's pages. A file system that refuses O_DIRECT, or this alignment, leaves the rest in `views`.
    """
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    except OSError as error:
        if error.errno == errno.EINVAL:
            return offset
        raise
    try:
        offset = _write_without_copy(descriptor, offset, views)
        if not hasattr(_thread_state, "aligned"):
            _thread_state.aligned = allocate_buffer(_DIRECT_WRITE_SIZE)
        aligned = _thread_state.aligned
        while size := min(_DIRECT_WRITE_SIZE, sum(map(len, views)) // BLOCK_SIZE * BLOCK_SIZE):
            filled = 0
            for view in views:
                piece = view[: size - filled]
                aligned[filled : filled + len(piece)] = piece
                filled += len(piece)
            written = os.pwrite(descriptor, aligned[:size], offset)
            offset += written
            _discard_prefix(views, written)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    finally:
        os.close(descriptor)
    return offset
