"""The two files with a coordinator's copy of the metadata store.

The one with the higher generation is current. It has one complete record, then changes to it, then
`_END_MARKER`. A new generation overwrites the other file. Neither ever shrinks, so a full disk stops no
transaction, and so no command and no election.
"""

import contextlib

from msgspec import Struct
from msgspec.structs import replace

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.witness import Witness
from livestage.storage.files import read_small_file
from livestage.storage.headers import HEADER_PREFIX_SIZE, HeaderFormat

STORE_COPY_FORMAT_VERSION = 2
STORE_COPY_FILES = ("store-0.copy", "store-1.copy")
UNREADABLE_SUFFIX = ".unreadable"
MAX_APPENDED_BYTES = 4 << 20
_MIN_FILE_BYTES = 16 << 10
_END_MARKER = bytes(HEADER_PREFIX_SIZE)


class CopyContents(Struct, frozen=True, kw_only=True):
    coordinator: str = ""
    coordinator_count: int = 0
    values: dict[str, bytes] = {}
    witnesses: tuple[Witness, ...] = ()
    generation: int = 0
    """Set by the writer."""


class _Record(Struct, frozen=True):
    contents: CopyContents
    """Its `values` are those that differ from the previous record's."""
    deletes: tuple[str, ...] = ()


_FORMAT = HeaderFormat(b"LSSTORE\0", STORE_COPY_FORMAT_VERSION, _Record)


def rename_unreadable_copies(file_system: FileSystem) -> list[str]:
    """Return the problems. The writer then creates new files, and keeps bytes that may be intact."""
    problems = []
    for path in STORE_COPY_FILES:
        try:
            read_small_file(file_system, path)
        except FileNotFoundError:
            continue
        except CorruptDataError as error:
            file_system.rename(path, path + UNREADABLE_SUFFIX)
            problems.append(f"{error}; renamed it to {path}{UNREADABLE_SUFFIX}")
    return problems


def read_store_copy(file_system: FileSystem) -> tuple[CopyContents, list[str]]:
    """Return the newest contents that are intact, and the damage that was found."""
    problems: list[str] = []
    candidates = [_read_file(file_system, path, problems) for path in STORE_COPY_FILES]
    return max(candidates, key=lambda contents: contents.generation), problems


def _read_file(file_system: FileSystem, path: str, problems: list[str]) -> CopyContents:
    contents, values, offset = CopyContents(), dict[str, bytes](), 0
    try:
        data = file_system.read(path)
        while any(data[offset : offset + len(_END_MARKER)]):
            record, size = _FORMAT.decode(data[offset:], path)
            if record.contents.generation < contents.generation:
                break  # A power loss tore the end marker.
            contents, offset = record.contents, offset + size
            values.update(contents.values)
            for key in record.deletes:
                del values[key]
    except FileNotFoundError:
        pass
    except CorruptDataError:
        problems.append(f"{path} is torn or damaged at offset {offset}")
    return replace(contents, values=values)


class StoreCopyWriter:
    """Methods block, and one thread calls them."""

    def __init__(self, file_system: FileSystem, generation: int) -> None:
        self._file_system = file_system
        self._generation = generation
        self._values: dict[str, bytes] | None = None
        """What the current file holds. `None` before the first write and after a failed one."""
        self._offset = self._max_offset = 0

    def write_contents(self, contents: CopyContents, is_rewrite: bool) -> None:
        """Make `contents` durable. Unless `is_rewrite`, that usually takes one write and one sync."""
        previous, self._values = self._values, None
        if is_rewrite or previous is None or self._offset > self._max_offset:
            self._start_generation(replace(contents, generation=self._generation + 1))
        else:
            puts = {key: value for key, value in contents.values.items() if previous.get(key) != value}
            deletes = tuple(key for key in previous if key not in contents.values)
            record = _Record(replace(contents, values=puts, generation=self._generation), deletes)
            self._write_record(self._generation, self._offset, _FORMAT.encode(record))
        self._values = contents.values

    def _start_generation(self, contents: CopyContents) -> None:
        data = _FORMAT.encode(_Record(contents))
        for path in STORE_COPY_FILES:
            self._file_system.write(path, 0, [])
            size = self._file_system.get_size(path)
            with contextlib.suppress(OSError):  # The space that earlier generations reserved may suffice.
                self._file_system.write(path, size, [bytes(max(0, _MIN_FILE_BYTES + 2 * len(data) - size))])
            # The previous process may have stopped between a write and its sync.
            self._file_system.sync_file(path)
        self._file_system.sync_directory("")
        self._write_record(contents.generation, 0, data)
        self._generation, self._max_offset = contents.generation, len(data) + MAX_APPENDED_BYTES

    def _write_record(self, generation: int, offset: int, data: bytes) -> None:
        path = STORE_COPY_FILES[generation % len(STORE_COPY_FILES)]
        self._file_system.write(path, offset, [data, _END_MARKER])
        self._file_system.sync_file(path)
        self._offset = offset + len(data)
