"""Reads the bytes of a file, a directory or a pipe."""

import lzma
import os
import sys
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, NamedTuple, Protocol

from livestage.feed.file_names import COMPRESSION_SUFFIX, DECOMPRESSORS, is_csv_name
from livestage.feed.notices import Notices
from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import InvalidInputError

STANDARD_INPUT = Path("-")
MAX_EXTENT_BYTES = 1 << 20
SETTLE_TIME_S = 1.0
"""A file counts as complete once it has been unmodified for this long."""
VERIFIED_BYTES = 1 << 20
"""Continuing a file rereads this much at its start and before the cursor, to detect a rewritten file."""


class Signature(NamedTuple):
    """Changes whenever a file does."""

    inode: int
    size: int
    modification_time_ns: int

    def get_settle_delay_s(self) -> float:
        age_s = time.time() - self.modification_time_ns / 1e9
        return min(SETTLE_TIME_S, max(0.0, SETTLE_TIME_S - age_s))


class Cursor(NamedTuple):
    """An offset in a file's decompressed bytes."""

    offset: int
    digest: bytes
    """Of the first and the last `VERIFIED_BYTES` before `offset`."""


class Extent(NamedTuple):
    """The next bytes of a file."""

    data: bytes
    end: Cursor | None
    """`None` for a pipe."""
    is_end: bool = False
    """The file ends here, so `data` is a last line without a terminator, or empty."""


class SourceChangedError(InvalidInputError):
    def __init__(self, change: str) -> None:
        super().__init__(
            f"{change}, so the feed cannot continue without repeating or skipping batches. Restore the data "
            "and the options, give a new file a new name, or pass another --producer to train on this source "
            "from its start"
        )


class StaleCursorError(Exception):
    """The bytes before a cursor have changed, or the name is now that of another file."""


class Source(Protocol):
    path: Path
    is_directory: bool
    is_seekable: bool

    def list_files(self, notices: Notices) -> dict[str, Signature]: ...

    def read_extents(
        self, name: str, inode: int, start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        """Verify `inode` and `start`, and yield an empty extent, then yield the data that exists now.

        While `is_following()`, an unfinished end is left for a later call. Raises `StaleCursorError` or
        `FileNotFoundError`.
        """


def open_source(path: Path) -> Source:
    if path == STANDARD_INPUT:
        return StreamSource(Path("stdin"), sys.stdin.fileno())
    if not path.exists():
        raise InvalidInputError(f"data path {str(path)!r} does not exist")
    if path.is_file() or path.is_dir():
        return FileSource(path)
    return StreamSource(path, os.open(path, os.O_RDONLY))


class FileSource:
    """A file, or the CSV files under a directory."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.is_directory = path.is_dir()
        self.is_seekable = True

    def list_files(self, notices: Notices) -> dict[str, Signature]:
        skipped_names: list[str] = []
        names = self._iterate_names("", skipped_names) if self.is_directory else [self.path.name]
        signatures = {}
        for name in names:
            try:
                signatures[name] = _get_signature(self._get_path(name))
            except FileNotFoundError:
                continue
        notices.report_names(f"{self.path}: skipped as hidden or not CSV", sorted(skipped_names))
        return signatures

    def read_extents(
        self, name: str, inode: int, start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        path, suffix = self._get_path(name), COMPRESSION_SUFFIX.search(name)
        with open(path, "rb", buffering=0) as file:
            if _get_signature(path).inode != inode:
                raise StaleCursorError
            if suffix is None:
                yield from _read_growing_file(file, start, is_following)
                return
            try:
                lines = _LineReader(DECOMPRESSORS[suffix[1].lower()](file), start)
                yield Extent(b"", start)
                while extent := lines.read_extent():
                    yield extent
                yield lines.get_last_extent()
            except (EOFError, OSError, RuntimeError, lzma.LZMAError, zlib.error, zipfile.BadZipFile) as error:
                is_incomplete = isinstance(error, EOFError | zipfile.BadZipFile)
                if not (is_incomplete and is_following()):
                    raise InvalidInputError(f"{path} cannot be decompressed: {error}") from error

    def _iterate_names(self, prefix: str, skipped_names: list[str]) -> Iterator[str]:
        try:
            entries = list(os.scandir(self.path / prefix))
        except (FileNotFoundError, PermissionError) as error:
            skipped_names.append(f"{prefix or '.'} ({error.strerror})")
            return
        for entry in entries:
            is_visible = not entry.name.startswith(".")
            if is_visible and entry.is_dir(follow_symlinks=False):
                yield from self._iterate_names(f"{prefix}{entry.name}/", skipped_names)
            elif is_visible and is_csv_name(entry.name) and entry.is_file():
                yield prefix + entry.name
            else:
                skipped_names.append(prefix + entry.name)

    def _get_path(self, name: str) -> str:
        return os.path.join(self.path, name) if self.is_directory else str(self.path)


class StreamSource:
    """A pipe, which is read until its writer closes it. After a restart it must repeat from its start."""

    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self.is_directory = False
        self.is_seekable = False
        self._descriptor = descriptor
        self._signature = Signature(0, 0, time.time_ns())

    def list_files(self, notices: Notices) -> dict[str, Signature]:
        return {self.path.name: self._signature}

    def read_extents(
        self, name: str, inode: int, start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        data = b""
        yield Extent(data, None)
        while part := os.read(self._descriptor, MAX_EXTENT_BYTES):
            data += part
            if size := _find_end_of_lines(data):
                yield Extent(data[:size], None)
                data = data[size:]
        yield Extent(data, None, is_end=True)


class _LineReader:
    """Reads complete lines after a cursor, which it verifies."""

    def __init__(self, file: IO[bytes], start: Cursor | None) -> None:
        self._file = file
        self.offset = start.offset if start else 0
        self.partial_line = b""
        file.seek(0)
        self._head = file.read(min(self.offset, VERIFIED_BYTES))
        file.seek(self.offset - len(self._head))
        self._tail = file.read(len(self._head))
        if start is not None and self.get_cursor() != start:
            raise StaleCursorError

    def get_cursor(self) -> Cursor:
        return Cursor(self.offset, compute_stream_digest([self._head, self._tail]))

    def read_extent(self) -> Extent | None:
        data = self.partial_line + self._file.read(MAX_EXTENT_BYTES)
        size = _find_end_of_lines(data)
        data, self.partial_line = data[:size], data[size:]
        self.offset += size
        self._head += data[: VERIFIED_BYTES - len(self._head)]
        self._tail = (self._tail + data)[-VERIFIED_BYTES:]
        return Extent(data, self.get_cursor()) if size else None

    def get_last_extent(self) -> Extent:
        return Extent(self.partial_line, None if self.partial_line else self.get_cursor(), is_end=True)


def _read_growing_file(
    file: IO[bytes], start: Cursor | None, is_following: Callable[[], bool]
) -> Iterator[Extent]:
    """Stop at the file's initial size, which keeps one file from starving the others."""
    initial = verified = _get_signature(file.fileno())
    lines = _LineReader(file, start)
    yield Extent(b"", start)
    while lines.offset < initial.size:
        # The caller may have waited for the cluster since the last read.
        if (current := _get_signature(file.fileno())) != verified:
            lines, verified = _LineReader(file, lines.get_cursor()), current
        if (extent := lines.read_extent()) is None:
            break
        yield extent
    if is_following() and (lines.partial_line or initial.get_settle_delay_s()):
        return
    if lines.partial_line:
        time.sleep(initial.get_settle_delay_s())
    if _get_signature(file.fileno()) == initial:
        yield lines.get_last_extent()


def _get_signature(file: str | int) -> Signature:
    status = os.stat(file)
    return Signature(status.st_ino, status.st_size, status.st_mtime_ns)


def _find_end_of_lines(data: bytes) -> int:
    """Return the size of the complete lines in `data`. An overlong line is passed on, to be refused."""
    size = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    return size or (len(data) if len(data) >= MAX_EXTENT_BYTES else 0)
