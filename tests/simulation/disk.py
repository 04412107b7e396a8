"""A `FileSystem` that tracks what is durable.

A file's data is durable only after `sync_file`, and a directory entry only after `sync_directory`.
A power loss keeps an arbitrary subset of the other operations, and can tear the writes that it keeps.
"""

import errno
import random
from collections.abc import Callable, Iterator, Sequence

from livestage.protocol.digests import Buffer


class Inode:
    __slots__ = ("data", "durable_data", "is_corrupt", "unsynced", "verdict")

    def __init__(self, data: Buffer = b"") -> None:
        self.data = bytearray(data)
        self.durable_data = bytearray(data)
        self.unsynced: list[tuple[int, bytes | None]] = []
        """(offset, data) for a write, (size, None) for a truncation."""
        self.is_corrupt = False
        self.verdict: tuple[int, int] | None = None
        """The stage and step that a checker found in `durable_data`, until that changes."""


class Directory:
    def __init__(self) -> None:
        self.entries: dict[str, Inode] = {}
        self.durable_entries: dict[str, Inode] = {}
        self.unsynced: list[dict[str, Inode | None]] = []
        """Each item is one atomic change. `None` removes the name."""

    def change(self, changes: dict[str, Inode | None]) -> None:
        _apply_changes(self.entries, changes)
        self.unsynced.append(changes)


def _apply_changes(entries: dict[str, Inode], changes: dict[str, Inode | None]) -> None:
    for name, inode in changes.items():
        if inode is None:
            entries.pop(name, None)
        else:
            entries[name] = inode


def _apply_write(data: bytearray, offset: int, written: bytes | None) -> None:
    if offset > len(data):
        data.extend(bytes(offset - len(data)))
    if written is None:
        del data[offset:]
    else:
        data[offset : offset + len(written)] = written


class VirtualDisk:
    def __init__(self) -> None:
        self.directories = {"": Directory()}
        self.is_full = False
        self.is_read_only = False
        """As on ext4 after an error, a sync fails too."""
        self.has_transient_error: Callable[[], bool] | None = None
        """Called before each read and each modifying operation. True makes it fail, with no damage."""
        self.transferred_bytes = 0
        self.sync_count = 0
        self.before_operation: Callable[[], None] | None = None
        """Called before each modifying operation. It can raise `ProcessKilled`."""

    def create_directory(self, path: str) -> None:
        if path not in self.directories:
            self.create_directory(path.rpartition("/")[0])
            self.directories[path] = Directory()

    def list_directory(self, path: str) -> list[str]:
        names = list(self._get_directory(path).entries)
        parts = (other.rpartition("/") for other in self.directories if other)
        return sorted(names + [name for parent, _, name in parts if parent == path])

    def get_size(self, path: str) -> int:
        return len(self._get_inode(path).data)

    def read(self, path: str, offset: int = 0, length: int | None = None) -> memoryview:
        self._raise_transient_error()
        data = self._get_inode(path).data[offset : None if length is None else offset + length]
        self.transferred_bytes += len(data)
        return memoryview(data)

    def read_into(self, path: str, offset: int, target: memoryview) -> int:
        data = self.read(path, offset, len(target))
        target[: len(data)] = data
        return len(data)

    def write(self, path: str, offset: int, parts: Sequence[Buffer]) -> None:
        self._begin_operation()
        directory, name = self._split_path(path)
        inode = directory.entries.get(name)
        if inode is None:
            inode = Inode()
            directory.change({name: inode})
        data = b"".join(parts)
        has_no_space = self.is_full and offset + len(data) > len(inode.data)
        if has_no_space:
            data = data[: len(data) // 2]
        if data:
            _apply_write(inode.data, offset, data)
            inode.unsynced.append((offset, data))
            self.transferred_bytes += len(data)
        if has_no_space:
            raise OSError(errno.ENOSPC, "No space left on device", path)

    def truncate(self, path: str, size: int) -> None:
        self._begin_operation()
        inode = self._get_inode(path)
        _apply_write(inode.data, size, None)
        inode.unsynced.append((size, None))

    def sync_file(self, path: str) -> None:
        self._begin_operation()
        inode = self._get_inode(path)
        for offset, data in inode.unsynced:
            _apply_write(inode.durable_data, offset, data)
        inode.unsynced.clear()
        inode.verdict = None
        self.sync_count += 1

    def sync_directory(self, path: str) -> None:
        self._begin_operation()
        directory = self._get_directory(path)
        directory.durable_entries = dict(directory.entries)
        directory.unsynced.clear()
        self.sync_count += 1

    def rename(self, source: str, target: str) -> None:
        self._begin_operation()
        inode = self._get_inode(source)
        source_directory, source_name = self._split_path(source)
        target_directory, target_name = self._split_path(target)
        if source_directory is target_directory:
            source_directory.change({source_name: None, target_name: inode})
        else:
            source_directory.change({source_name: None})
            target_directory.change({target_name: inode})

    def delete(self, path: str) -> None:
        self._begin_operation(can_fail=False)  # `unlink` needs no file descriptor.
        parent, _, name = path.rpartition("/")
        directory = self.directories.get(parent)
        if directory is not None and name in directory.entries:
            directory.change({name: None})

    def iterate_files(self) -> Iterator[tuple[str, Inode]]:
        for parent, directory in self.directories.items():
            for name, inode in directory.entries.items():
                yield (f"{parent}/{name}" if parent else name), inode

    def iterate_durable_files(self) -> Iterator[tuple[str, Inode]]:
        """Yield the files that a power loss leaves if it drops every unsynced operation."""
        for parent, directory in self.directories.items():
            for name, inode in directory.durable_entries.items():
                yield (f"{parent}/{name}" if parent else name), inode

    def copy_durable(self) -> "VirtualDisk":
        """Return a separate disk with only the synced contents of this one."""
        disk = VirtualDisk()
        for path, directory in self.directories.items():
            copy = disk.directories[path] = Directory()
            for name, inode in directory.durable_entries.items():
                copy.entries[name] = copy.durable_entries[name] = Inode(inode.durable_data)
                copy.entries[name].is_corrupt = inode.is_corrupt
        return disk

    def lose_power(self, generator: random.Random) -> None:
        keep_probability = generator.choice((0.0, 0.0, 0.5, 0.9))
        for directory in self.directories.values():
            for changes in directory.unsynced:
                if generator.random() < keep_probability:
                    _apply_changes(directory.durable_entries, changes)
            directory.unsynced.clear()
            for name, inode in directory.durable_entries.items():
                for offset, data in inode.unsynced:
                    if generator.random() < keep_probability:
                        _apply_write(inode.durable_data, offset, data and _tear_write(data, generator))
                inode.unsynced.clear()
                # A partly undone rename can leave one inode under two names.
                directory.durable_entries[name] = Inode(inode.durable_data)
                directory.durable_entries[name].is_corrupt = inode.is_corrupt
            directory.entries = dict(directory.durable_entries)

    def flip_bit(self, generator: random.Random) -> str | None:
        """Flip one stored bit, and return the file's path, or `None` if the disk has no data."""
        files = [(path, inode) for path, inode in self.iterate_files() if inode.data and inode.durable_data]
        if not files:
            return None
        path, inode = generator.choice(files)
        size = min(len(inode.data), len(inode.durable_data))
        offset = generator.randrange(generator.choice((size, size, min(size, 64))))
        mask = 1 << generator.randrange(8)
        inode.data[offset] ^= mask
        inode.durable_data[offset] ^= mask
        inode.is_corrupt = True
        inode.verdict = None
        return path

    def has_corrupt_file(self) -> bool:
        return any(inode.is_corrupt for _, inode in self.iterate_files())

    def _begin_operation(self, can_fail: bool = True) -> None:
        if self.before_operation is not None:
            self.before_operation()
        if self.is_read_only:
            raise OSError(errno.EROFS, "Read-only file system")
        if can_fail:
            self._raise_transient_error()

    def _raise_transient_error(self) -> None:
        if self.has_transient_error is not None and self.has_transient_error():
            raise OSError(errno.EMFILE, "Too many open files")

    def _get_directory(self, path: str) -> Directory:
        if path not in self.directories:
            raise FileNotFoundError(errno.ENOENT, "No such directory", path)
        return self.directories[path]

    def _split_path(self, path: str) -> tuple[Directory, str]:
        parent, _, name = path.rpartition("/")
        return self._get_directory(parent), name

    def _get_inode(self, path: str) -> Inode:
        directory, name = self._split_path(path)
        if name not in directory.entries:
            raise FileNotFoundError(errno.ENOENT, "No such file", path)
        return directory.entries[name]


def _tear_write(data: bytes, generator: random.Random) -> bytes:
    """Return all of `data`, a prefix, or `data` with its beginning or its end zeroed."""
    split = generator.randrange(len(data))
    head, tail = data[:split], data[split:]
    return generator.choice((data, head, head + bytes(len(tail)), bytes(split) + tail))
