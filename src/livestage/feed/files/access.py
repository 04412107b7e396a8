"""Lists, opens and decodes the files of a source."""

import contextlib
import ctypes
import errno
import glob
import io
import os
import stat
import struct
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import IO, Any, NamedTuple, TypeVar

from livestage.feed.files.compression import DECOMPRESSION_ERRORS, open_compressed, verify_members
from livestage.feed.files.names import (
    COMPRESSION_SUFFIX,
    check_table_logs,
    get_record_format,
    is_data_name,
    is_encoded,
)
from livestage.feed.notices import Notices
from livestage.feed.records.encoding import (
    RecordError,
    iterate_json_blocks,
    iterate_parquet_blocks,
    parse_partition_keys,
    read_json_header,
)
from livestage.protocol.errors import InvalidInputError

SETTLE_TIME_S = 1.0
"""A file without a visible writer counts as complete once it has been unmodified for this long."""
TIMESTAMP_RESOLUTION_S = 0.05
"""A file that has changed this recently may change again without a new signature."""
_BLOCK_BYTES = 1 << 20
_statx = getattr(ctypes.CDLL(None), "statx", lambda *_: -1)
_AT_FDCWD, _STATX_BTIME = -100, 0x800
Birth = tuple[int, int] | None
"""A file's inode and creation time in ns, if the file system stores it. A reused inode has another time."""
Result = TypeVar("Result")


class ReadError(InvalidInputError):
    """A file cannot be read now. With `--follow`, the next scan tries it again."""


class FileChangedError(ReadError):
    """The file was removed, replaced or rewritten since it was listed."""


class Signature(NamedTuple):
    """Changes whenever a file does. It saves reading an unchanged file, and identifies none."""

    inode: int
    size: int
    change_time_ns: int


class ListedFile(NamedTuple):
    name: str
    """Relative to the source directory, with escapes for the bytes that are not UTF-8."""
    path: str
    signature: Signature
    modification_time_ns: int
    is_link: bool
    is_stable: bool
    """Whether any change after the listing gives another signature."""
    pass_results: dict[str, Any]
    """Of the passes over the whole file, by their name. A scan opens a file several times."""
    open_object: Callable[[], io.BufferedIOBase] | None = None
    """`None` for a local file."""


def escape_name(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")


def list_files(path: Path, notices: Notices) -> dict[str, ListedFile]:
    """Return the file, or the data files under the directory. A file with several names is listed once."""
    skipped_names: list[str] = []
    linked_names: list[str] = []
    files: dict[str, ListedFile] = {}
    inodes: set[tuple[int, int]] = set()
    is_directory, stable_time_ns = path.is_dir(), time.time_ns() - TIMESTAMP_RESOLUTION_S * 1e9
    entries = _iterate_entries(path, "", skipped_names) if is_directory else [(path.is_symlink(), path.name)]
    for is_link, raw_name in sorted(entries):
        name = escape_name(raw_name)
        if name in files:
            raise InvalidInputError(f"{path} has two files whose escaped name is {name}; rename one")
        file_path = os.path.join(path, raw_name) if is_directory else str(path)
        with contextlib.suppress(FileNotFoundError):
            status = os.stat(file_path)
            if (status.st_dev, status.st_ino) in inodes:
                linked_names.append(name)
            else:
                inodes.add((status.st_dev, status.st_ino))
                signature, is_stable = _get_signature(status), status.st_ctime_ns < stable_time_ns
                files[name] = ListedFile(
                    name, file_path, signature, status.st_mtime_ns, is_link, is_stable, {}
                )
    check_table_logs(str(path), files, skipped_names)
    notices.report_names(f"{path}: skipped as hidden or not CSV", sorted(skipped_names))
    notices.report_names(f"{path}: skipped as another name of a listed file", linked_names)
    return files


class _FilePrefix(io.RawIOBase):
    """The first `size` bytes of `file`, so that all passes over a growing file have the same input."""

    def __init__(self, file: Any, size: int) -> None:
        self._file, self._size, self._offset = file, size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if (offset := offset + (0, self._offset, self._size)[whence]) < 0:
            raise OSError("the file is too short for its format")
        self._offset = offset
        return offset

    def readinto(self, buffer: Any) -> int:
        self._file.seek(self._offset)
        size: int = self._file.readinto(memoryview(buffer)[: max(0, self._size - self._offset)])
        self._offset += size
        return size


class _RecordText:
    """The CSV text of a file of records, with the methods of a decompressor."""

    def __init__(self, file: IO[bytes], iterate_blocks: Callable[[IO[bytes]], Iterator[bytes]]) -> None:
        self._file, self._iterate_blocks = file, iterate_blocks
        self._block = io.BytesIO()
        self._rewind_file()

    def seek(self, offset: int) -> None:
        if offset < self._offset:
            self._rewind_file()
        while self._offset < offset and self.read1(offset - self._offset):
            pass

    def read1(self, size: int) -> bytes:
        if not (data := self._block.read(size)):
            self._block = io.BytesIO(next(self._blocks, b""))
            data = self._block.read(size)
        self._offset += len(data)
        return data

    def _rewind_file(self) -> None:
        self._file.seek(0)
        self._blocks: Iterator[bytes] = filter(None, self._iterate_blocks(self._file))
        self._block = io.BytesIO()
        self._offset: int = 0


class OpenFile:
    """The CSV text of a listed file, as far as its checksums are verified. Each failure is a `ReadError`."""

    def __init__(self, file: ListedFile, resources: contextlib.ExitStack) -> None:
        self._file, self._path, self._is_object = file, file.path, file.open_object is not None
        self._stream: Any = None
        self._end_error = ""
        """Why the text ends before the file does."""
        with self._convert_errors():
            self._raw: Any
            if file.open_object is not None:
                self._raw = self._stream = resources.enter_context(file.open_object())
            else:
                self._raw = resources.enter_context(open(file.path, "rb"))  # noqa: SIM115
                if os.fstat(self._raw.fileno()).st_ino != file.signature.inode:
                    raise FileChangedError(f"{file.path} was replaced while it was read")
            if is_encoded(file.name):
                self._stream = self._open_decoders()

    def _open_decoders(self) -> Any:
        name, size = self._file.name, self._file.signature.size
        stream: IO[bytes] = io.BufferedReader(_FilePrefix(self._raw, size))
        if match := COMPRESSION_SUFFIX.search(name):
            suffix = match[1].lower()
            size, self._end_error = self._run_pass("verify", partial(verify_members, stream, size, suffix))
            if not size:
                return io.BytesIO()
            stream = open_compressed(io.BufferedReader(_FilePrefix(self._raw, size)), suffix)
        if (record_format := get_record_format(name)) is None:
            return stream
        keys = parse_partition_keys(name)
        if record_format == "parquet":
            return _RecordText(stream, partial(iterate_parquet_blocks, keys=keys))
        header = self._run_pass("header", partial(read_json_header, stream))
        return _RecordText(stream, partial(iterate_json_blocks, header=header, keys=keys))

    def _run_pass(self, name: str, read_file: Callable[[], Result]) -> Result:
        if name not in (results := self._file.pass_results):
            results[name] = read_file()
        result: Result = results[name]
        return result

    def read_bytes(self, offset: int, size: int) -> bytes:
        """Return fewer bytes only at the end. A read from there raises if an unverified member follows."""
        data = bytearray()
        with self._convert_errors():
            if self._stream is None:
                return os.pread(self._raw.fileno(), size, offset)
            self._stream.seek(offset)
            while len(data) < size and (part := self._stream.read1(size - len(data))):
                data += part
        if size and not data and self._end_error:
            raise ReadError(f"{self._path} cannot be decompressed: {self._end_error}")
        return bytes(data)

    def iterate_blocks(self, size: int) -> Iterator[bytes]:
        """Yield the first `size` bytes."""
        return (self.read_bytes(i, min(_BLOCK_BYTES, size - i)) for i in range(0, size, _BLOCK_BYTES))

    def sync_file(self) -> None:
        """Make what was read durable, so that a power loss cannot take submitted rows from the file."""
        try:
            if not self._is_object:
                os.fdatasync(self._raw.fileno())
        except OSError as error:
            if error.errno not in (errno.EINVAL, errno.EROFS):  # The file system is read-only.
                raise ReadError(f"{self._path} cannot be synced: {error}") from error

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            raise FileChangedError(f"{self._path} was removed while it was read") from error
        except RecordError as error:
            raise ReadError(f"{self._path}, {error}") from error
        except DECOMPRESSION_ERRORS as error:
            action = "read" if isinstance(error, OSError) and error.errno else "decompressed"
            raise ReadError(f"{self._path} cannot be {action}: {error}") from error


@contextlib.contextmanager
def open_file(file: ListedFile) -> Iterator[OpenFile]:
    with contextlib.ExitStack() as resources:
        yield OpenFile(file, resources)


def read_start(file: ListedFile, size: int) -> bytes:
    """Return the first `size` decompressed bytes, or all if there are fewer. Raises `ReadError`."""
    with open_file(file) as opened:
        return opened.read_bytes(0, size)


def read_birth(file: ListedFile) -> Birth:
    is_read = _statx(_AT_FDCWD, os.fsencode(file.path), 0, _STATX_BTIME, data := (ctypes.c_int64 * 32)()) == 0
    mask, inode, seconds, nanoseconds = struct.unpack_from("=I28xQ40xqI", data)
    return (inode, seconds * 10**9 + nanoseconds) if is_read and mask & _STATX_BTIME else None


def wait_until_settled(file: ListedFile) -> bool:
    """Return whether the file is still as it was listed when it has had `SETTLE_TIME_S` to change."""
    age_s = max(0.0, time.time() - file.modification_time_ns / 1e9)
    time.sleep(max(0.0, SETTLE_TIME_S - age_s))
    with contextlib.suppress(FileNotFoundError):
        return _get_signature(os.stat(file.path)) == file.signature
    return False


def list_written_paths() -> set[str]:
    """Return the files that are open for writing in the processes that this user may inspect."""
    paths = set()
    for link in glob.glob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.lstat(link).st_mode & stat.S_IWUSR:
                paths.add(os.readlink(link))
    return paths


def _iterate_entries(root: Path, prefix: str, skipped_names: list[str]) -> Iterator[tuple[bool, str]]:
    """Yield whether each file is a symbolic link, and its name."""
    try:
        entries = list(os.scandir(root / prefix))
    except (FileNotFoundError, PermissionError) as error:
        if not prefix:
            raise
        skipped_names.append(f"{prefix or '.'} ({error.strerror})")
        return
    for entry in entries:
        is_visible = not entry.name.startswith(".")
        if is_visible and entry.is_dir(follow_symlinks=False):
            yield from _iterate_entries(root, f"{prefix}{entry.name}/", skipped_names)
        elif is_visible and is_data_name(entry.name) and entry.is_file():
            yield entry.is_symlink(), prefix + entry.name
        else:
            skipped_names.append(prefix + entry.name)


def _get_signature(status: os.stat_result) -> Signature:
    return Signature(status.st_ino, status.st_size, status.st_ctime_ns)
