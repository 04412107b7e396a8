"""Reads the bytes of a file, a directory or a pipe."""

import contextlib
import errno
import io
import lzma
import os
import select
import sys
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any, NamedTuple, Protocol

from livestage.feed.file_names import COMPRESSION_SUFFIX, DECOMPRESSORS, is_compressed, is_csv_name
from livestage.feed.file_status import Signature, list_paths_open_for_writing, read_signature
from livestage.feed.notices import Notices
from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import InvalidInputError

STANDARD_INPUT = Path("-")
MAX_EXTENT_BYTES = 1 << 20
SETTLE_TIME_S = 1.0
"""A file counts as complete once it has been unmodified for this long."""
PIPE_IDLE_TIME_S = 2.0
"""A pipe that is empty for this long has no more data for now, like a file at its end."""
VERIFIED_BYTES = 1 << 20
"""Continuing a file rereads this much at its start and before the cursor, to detect a rewritten file."""
_DECOMPRESSION_ERRORS = (EOFError, OSError, RuntimeError, lzma.LZMAError, zlib.error, zipfile.BadZipFile)
_DEFAULT_REMEDY = (
    "Restore the data and the options. Another --producer starts at the beginning of its source, so give it "
    "only rows that were not fed"
)
_MAGIC_BYTES = 2
"""`gzip` reports a shorter file as another format."""
_FIRST_CHUNK_BYTES = 1 << 15


def get_settle_delay_s(signature: Signature) -> float:
    return max(0.0, SETTLE_TIME_S - signature.get_age_s())


def escape_name(name: str) -> str:
    """Return a file name as valid text, with escapes for the bytes that are not UTF-8."""
    return os.fsencode(name).decode(errors="backslashreplace")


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
    is_partial_line: bool = False
    """`data` is a last line without a terminator, which the file's writer may still extend."""
    is_idle: bool = False
    """The pipe has been empty for `PIPE_IDLE_TIME_S`."""


class SourceChangedError(InvalidInputError):
    def __init__(self, change: str, remedy: str = _DEFAULT_REMEDY) -> None:
        super().__init__(
            f"{change}, so the feed cannot continue without repeating or skipping rows. {remedy}"
        )
        self.change = change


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

    def iterate_bytes(
        self, name: str, inode: int, should_keep_partial_chunk: bool = False
    ) -> Iterator[bytes]:
        """Yield the decompressed bytes that can be read now. A pipe has none, as it is read only once.

        A decompression error ends them, and discards the current chunk unless `should_keep_partial_chunk`.
        """

    def read_signature(self, name: str) -> Signature: ...

    def is_cursor_valid(self, name: str, cursor: Cursor | None) -> bool: ...

    def has_writer(self, name: str) -> bool:
        """Whether a process is known to have the file open for writing."""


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
        self._written_paths: set[str] | None = None
        self._unescaped_names: dict[str, str] = {}

    def list_files(self, notices: Notices) -> dict[str, Signature]:
        """A file with several names, through links or a concurrent rename, is listed under one."""
        skipped_names: list[str] = []
        linked_names: list[str] = []
        names = (
            self._iterate_names("", skipped_names)
            if self.is_directory
            else [(self.path.is_symlink(), self.path.name)]
        )
        files: dict[tuple[int, int, int], tuple[str, Signature]] = {}
        self._unescaped_names = {}
        for is_symbolic_link, unescaped_name in sorted(names):
            name = escape_name(unescaped_name)
            if self._unescaped_names.setdefault(name, unescaped_name) != unescaped_name:
                raise InvalidInputError(f"{self.path} has two files whose escaped name is {name}; rename one")
            with contextlib.suppress(FileNotFoundError):
                signature, device = read_signature(self._get_path(name), is_symbolic_link)
                if (
                    files.setdefault((device, signature.inode, signature.birth_time_ns), (name, signature))[0]
                    != name
                ):
                    linked_names.append(name)
        notices.report_names(f"{self.path}: skipped as hidden or not CSV", sorted(skipped_names))
        notices.report_names(f"{self.path}: skipped as another name of a listed file", linked_names)
        self._written_paths = None
        return dict(files.values())

    def read_extents(
        self, name: str, inode: int, start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        with self._open_file(name, inode) as file:
            if is_compressed(name):
                extents = self._read_compressed_file(name, file, start, is_following)
            else:
                extents = _read_growing_file(file, start, is_following)
            for extent in extents:
                if extent.data:
                    _sync_file(file)
                yield extent

    def iterate_bytes(
        self, name: str, inode: int, should_keep_partial_chunk: bool = False
    ) -> Iterator[bytes]:
        with (
            self._open_file(name, inode) as file,
            contextlib.suppress(*_DECOMPRESSION_ERRORS if is_compressed(name) else ()),
        ):
            stream, size = _decompress_file(name, file), _FIRST_CHUNK_BYTES
            if should_keep_partial_chunk and is_compressed(name):
                stream = io.BufferedReader(_DecompressiblePrefix(stream))
            while chunk := stream.read(min(size, MAX_EXTENT_BYTES)):
                yield chunk
                size += len(chunk)

    def read_signature(self, name: str) -> Signature:
        return read_signature(self._get_path(name))[0]

    def is_cursor_valid(self, name: str, cursor: Cursor | None) -> bool:
        if cursor is None or is_compressed(name):
            return False
        with open(self._get_path(name), "rb", buffering=0) as file, contextlib.suppress(StaleCursorError):
            _LineReader(file, cursor)
            return True
        return False

    def has_writer(self, name: str) -> bool:
        if self._written_paths is None:
            self._written_paths = list_paths_open_for_writing()
        return os.path.realpath(self._get_path(name)) in self._written_paths

    @contextlib.contextmanager
    def _open_file(self, name: str, inode: int) -> Iterator[IO[bytes]]:
        with open(self._get_path(name), "rb", buffering=0) as file:
            if _get_signature(file).inode != inode:
                raise StaleCursorError
            yield file

    def _read_compressed_file(
        self, name: str, file: IO[bytes], start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        try:
            if start is None:  # No cursor needs verification, and opening an incomplete zip file fails.
                yield Extent(b"", None)
            lines = _LineReader(_decompress_file(name, file), start)
            if start is not None:
                yield Extent(b"", start)
            while extent := lines.read_extent():
                yield extent
            yield lines.get_last_extent()
        except _DECOMPRESSION_ERRORS as error:
            is_incomplete = isinstance(error, EOFError | zipfile.BadZipFile) or file.tell() < _MAGIC_BYTES
            if not (is_incomplete and is_following()):
                raise InvalidInputError(f"{self._get_path(name)} cannot be decompressed: {error}") from error

    def _iterate_names(self, prefix: str, skipped_names: list[str]) -> Iterator[tuple[bool, str]]:
        """Yield whether each file is a symbolic link, and its name."""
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
                yield entry.is_symlink(), prefix + entry.name
            else:
                skipped_names.append(prefix + entry.name)

    def _get_path(self, name: str) -> str:
        name = self._unescaped_names.get(name, name)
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
        return {escape_name(self.path.name): self._signature}

    def read_extents(
        self, name: str, inode: int, start: Cursor | None, is_following: Callable[[], bool]
    ) -> Iterator[Extent]:
        data, poller = b"", select.poll()
        poller.register(self._descriptor, select.POLLIN)
        yield Extent(data, None)
        while part := os.read(self._descriptor, MAX_EXTENT_BYTES):
            data += part
            if size := _find_end_of_lines(data):
                yield Extent(data[:size], None)
                data = data[size:]
            if not poller.poll(1000 * PIPE_IDLE_TIME_S):
                yield Extent(b"", None, is_idle=True)
        yield Extent(data, None, is_end=True)

    def iterate_bytes(
        self, name: str, inode: int, should_keep_partial_chunk: bool = False
    ) -> Iterator[bytes]:
        return iter(())

    def read_signature(self, name: str) -> Signature:
        return self._signature

    def is_cursor_valid(self, name: str, cursor: Cursor | None) -> bool:
        return False

    def has_writer(self, name: str) -> bool:
        return False


class _DecompressiblePrefix(io.RawIOBase):
    """The bytes of a decompressor up to its first error. Its own `read` discards those of the failed call."""

    def __init__(self, decompressor: Any) -> None:
        self._decompressor = decompressor
        self._has_failed = False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        try:
            data = b"" if self._has_failed else self._decompressor.read1(len(buffer))
        except _DECOMPRESSION_ERRORS:
            data, self._has_failed = b"", True
        buffer[: len(data)] = data
        return len(data)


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
    initial = verified = _get_signature(file)
    lines = _LineReader(file, start)
    yield Extent(b"", start)
    while lines.offset < initial.size:
        # The caller may have waited for the cluster since the last read.
        if (current := _get_signature(file)) != verified:
            lines, verified = _LineReader(file, lines.get_cursor()), current
        if (extent := lines.read_extent()) is None:
            break
        yield extent
    has_partial_line = lines.partial_line and lines.offset < initial.size
    if has_partial_line and not is_following():
        time.sleep(get_settle_delay_s(initial))
    if _get_signature(file) == initial and not (is_following() and get_settle_delay_s(initial)):
        yield lines.get_last_extent()
    elif has_partial_line:
        yield Extent(lines.partial_line, None, is_partial_line=True)


def _decompress_file(name: str, file: IO[bytes]) -> IO[bytes]:
    suffix = COMPRESSION_SUFFIX.search(name)
    return DECOMPRESSORS[suffix[1].lower()](file) if suffix else file


def _sync_file(file: IO[bytes]) -> None:
    """Make what was read durable, so that a power loss cannot leave the file shorter than its position."""
    try:
        os.fdatasync(file.fileno())
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EROFS):  # The file system is read-only.
            raise


def _get_signature(file: IO[bytes]) -> Signature:
    return read_signature(file.fileno())[0]


def _find_end_of_lines(data: bytes) -> int:
    """Return the size of the complete lines in `data`. An overlong line is passed on, to be refused."""
    size = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    # In little-endian UTF-16 and UTF-32, null bytes complete the terminator.
    if len(rest := data[size : size + 4]) < 4 and not rest.strip(b"\0"):
        size += len(rest)
    return size or (len(data) if len(data) >= MAX_EXTENT_BYTES else 0)
