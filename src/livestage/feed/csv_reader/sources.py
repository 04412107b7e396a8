"""Reads a file, a directory or standard input as a sequence of extents, and detects changes to them."""

import os
import re
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Protocol

from livestage.protocol.errors import InvalidInputError

STANDARD_INPUT = Path("-")
CSV_SUFFIXES = (".csv", ".tsv")
MAX_EXTENT_BYTES = 1 << 20
POLL_INTERVAL_S = 0.2
SETTLE_TIME_S = 1.0
"""A last line without a terminator counts as complete once its file has been unmodified for this long."""
OVERLAP_BYTES = 1024
"""Each read repeats this much of the previous one, to detect a file that was rewritten or replaced."""


class Extent(NamedTuple):
    """The next bytes of the file `name`."""

    name: str
    data: bytes
    is_end: bool = False
    """The file ends here for now, so `data` is a last line without a terminator, or empty."""


class SourceChangedError(InvalidInputError):
    def __init__(self, change: str) -> None:
        super().__init__(
            f"{change}, so the feed cannot continue without repeating or skipping batches. Restore the data "
            "and the options, or pass another --producer to train on this source from its start"
        )


class Source(Protocol):
    is_directory: bool

    def read_file(self, name: str) -> Iterator[Extent]:
        """Yield the remaining data of one file. What the caller does not take stays unread."""

    def read_extents(self, should_follow: bool) -> Iterator[Extent | None]:
        """Yield the remaining data, and `None` each time that followed files have been read to their ends."""


def open_source(path: Path) -> Source:
    if path == STANDARD_INPUT:
        return StreamSource("stdin", sys.stdin.fileno())
    if not path.exists():
        raise InvalidInputError(f"data path {str(path)!r} does not exist")
    if path.is_file() or path.is_dir():
        return FileSource(path)
    return StreamSource(path.name, os.open(path, os.O_RDONLY))


def read_all_extents(path: Path) -> Iterator[Extent]:
    return filter(None, open_source(path).read_extents(should_follow=False))


@dataclass
class _Cursor:
    offset: int = 0
    overlap: bytes = b""
    """The bytes just before `offset`."""
    signature: tuple[int, int, int] | None = None
    """Inode, size and modification time when the file was last read to its end."""

    def advance(self, data: bytes) -> None:
        self.offset += len(data)
        self.overlap = (self.overlap + data[-OVERLAP_BYTES:])[-OVERLAP_BYTES:]


class FileSource:
    """A file, or the CSV files under a directory in natural order of their names. Any of them may grow."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.is_directory = path.is_dir()
        self._cursors: dict[str, _Cursor] = {}

    def read_file(self, name: str) -> Iterator[Extent]:
        if not self._get_path(name).is_file() or not (self.is_directory or name == self._path.name):
            raise SourceChangedError(f"{name} was removed from {self._path} or renamed")
        yield from self._read_lines(name)
        yield from self._read_last_line(name)

    def read_extents(self, should_follow: bool) -> Iterator[Extent | None]:
        while True:
            names = self._list_names()
            if not names and not should_follow:
                raise InvalidInputError(
                    f"directory {str(self._path)!r} has no {' or '.join(CSV_SUFFIXES)} file"
                )
            # A renamed file would otherwise be read a second time, under its new name.
            missing = [name for name in self._cursors.keys() - set(names) if self._cursors[name].offset]
            if missing:
                raise SourceChangedError(f"{self._get_path(min(missing))} was removed or renamed")
            for name in names:
                yield from self._read_lines(name) if should_follow else self.read_file(name)
            if not should_follow:
                return
            yield None
            time.sleep(POLL_INTERVAL_S)

    def _list_names(self) -> list[str]:
        if not self.is_directory:
            return [self._path.name] if self._path.exists() else []
        paths = (path.relative_to(self._path) for path in self._path.rglob("*") if path.is_file())
        names = [
            path.as_posix()
            for path in paths
            if path.suffix.lower() in CSV_SUFFIXES and not any(part.startswith(".") for part in path.parts)
        ]
        return sorted(names, key=lambda name: (re.sub(r"\d+", lambda run: run[0].zfill(24), name), name))

    def _get_path(self, name: str) -> Path:
        return self._path / name if self.is_directory else self._path

    def _read_lines(self, name: str) -> Iterator[Extent]:
        """Yield the complete lines that exist now. Stopping there keeps one file from starving the others."""
        cursor = self._cursors.setdefault(name, _Cursor())
        status = self._get_path(name).stat()
        signature = (status.st_ino, status.st_size, status.st_mtime_ns)
        while signature != cursor.signature:
            data = self._read_from_cursor(name)
            size = _find_end_of_lines(data)
            if not size or cursor.offset + len(data) >= status.st_size:
                cursor.signature = signature
            if size:
                cursor.advance(data[:size])
                yield Extent(name, data[:size])

    def _read_last_line(self, name: str) -> Iterator[Extent]:
        data = self._read_from_cursor(name)
        if data:
            age_s = time.time() - self._get_path(name).stat().st_mtime
            time.sleep(min(SETTLE_TIME_S, max(0.0, SETTLE_TIME_S - age_s)))
            if self._read_from_cursor(name) != data or b"\n" in data:
                yield from self._read_lines(name)  # A writer is active, so its last line may be incomplete.
                return
        self._cursors[name].advance(data)
        yield Extent(name, data, is_end=True)

    def _read_from_cursor(self, name: str) -> bytes:
        cursor = self._cursors.setdefault(name, _Cursor())
        path = self._get_path(name)
        try:
            with path.open("rb") as file:
                file.seek(cursor.offset - len(cursor.overlap))
                if file.read(len(cursor.overlap)) != cursor.overlap:
                    raise SourceChangedError(f"{path} was truncated or rewritten before byte {cursor.offset}")
                return file.read(MAX_EXTENT_BYTES)
        except FileNotFoundError as error:
            raise SourceChangedError(f"{path} was removed or renamed") from error


class StreamSource:
    """A pipe, which is read until its writer closes it. After a restart it must repeat from its start."""

    def __init__(self, name: str, descriptor: int) -> None:
        self.is_directory = False
        self._name = name
        self._extents = self._read_until_closed(descriptor)

    def read_file(self, name: str) -> Iterator[Extent]:
        if name != self._name:
            raise SourceChangedError(f"the source is {self._name}, but it was {name} earlier")
        return self._extents

    def read_extents(self, should_follow: bool) -> Iterator[Extent | None]:
        return self._extents

    def _read_until_closed(self, descriptor: int) -> Iterator[Extent]:
        data = b""
        while part := os.read(descriptor, MAX_EXTENT_BYTES):
            data += part
            if size := _find_end_of_lines(data):
                yield Extent(self._name, data[:size])
                data = data[size:]
        yield Extent(self._name, data, is_end=True)


def _find_end_of_lines(data: bytes) -> int:
    """Return the size of the complete lines in `data`. An overlong line is passed on, to be refused."""
    size = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    return size or (len(data) if len(data) >= MAX_EXTENT_BYTES else 0)
