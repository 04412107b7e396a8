"""The database, `-wal` and `-shm` files of a SQLite store, which are valid only together.

SQLite opens the last two by name, and does not check that they belong to the database. So if one of the three
is deleted or replaced, the first process that notices it retires the other two. The database always gets a
new inode. SQLite then neither checkpoints nor deletes a file when it closes a connection to the old one.
"""

import contextlib
import fcntl
import os
import shutil
import sqlite3
from collections.abc import Iterator
from pathlib import Path


class SqliteFiles:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.wal_path = Path(f"{path}-wal")
        self._shm_path = Path(f"{path}-shm")
        self._inodes: dict[Path, int | None] = {}
        """Of the files that the connection has open, so no other file can reuse them."""

    @contextlib.contextmanager
    def track_opening(self) -> Iterator[None]:
        """Record the files that the enclosed block opens. Raise `BlockingIOError` during a replacement."""
        with self._lock_names(fcntl.LOCK_SH):
            with contextlib.suppress(FileExistsError):
                self.path.touch(0o600, exist_ok=False)  # SQLite gives its other files the same mode.
            self._inodes = {self.path: _read_inode(self.path)}
            yield
            self._inodes |= {path: _read_inode(path) for path in (self.wal_path, self._shm_path)}
        sync_path(self.path.parent)

    def are_current(self) -> bool:
        """Return whether a process that starts now would open the connection's files."""
        return all(map(self._is_current, self._inodes))

    def fence_connections(self) -> None:
        """Make `are_current` false in every process that has these files open."""
        with self._lock_names(fcntl.LOCK_EX):
            self._delete_if_current(self._shm_path)

    def retire_files(self, connection: sqlite3.Connection) -> None:
        """Remove the connection's remaining files. If its database is among them, replace it by a copy."""
        copy_path = Path(f"{self.path}.copy")
        with self._lock_names(fcntl.LOCK_EX):
            if has_database := self._is_current(self.path):
                for suffix in ("", "-journal", "-wal", "-shm"):
                    Path(f"{copy_path}{suffix}").unlink(missing_ok=True)
                copy_path.touch(0o600)
                shutil.copymode(self.path, copy_path)
                with contextlib.closing(sqlite3.connect(copy_path)) as copy:
                    connection.backup(copy)
            self._delete_if_current(self._shm_path)
            self._delete_if_current(self.wal_path)
            if has_database and self._is_current(self.path):
                copy_path.replace(self.path)

    def rename_damaged_files(self) -> None:
        with self._lock_names(fcntl.LOCK_EX):
            self._delete_if_current(self._shm_path)
            for path, suffix in ((self.wal_path, "-wal"), (self.path, "")):
                if self._is_current(path):
                    path.replace(f"{self.path}.damaged{suffix}")

    def _is_current(self, path: Path) -> bool:
        return (inode := _read_inode(path)) is not None and inode == self._inodes[path]

    def _delete_if_current(self, path: Path) -> None:
        if self._is_current(path):
            path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def _lock_names(self, operation: int) -> Iterator[None]:
        self.path.parent.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(f"{self.path}.lock", os.O_RDONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
            yield
        finally:
            os.close(descriptor)


def _read_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def sync_path(path: Path) -> None:
    """SQLite locks the database and its `-shm` file only, so closing this descriptor releases no lock."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
