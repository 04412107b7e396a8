"""Random access to the entries of a log's segment files."""

import contextlib
import posixpath
import re
from collections.abc import Iterator

import msgspec

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import CommitRecord
from livestage.storage import log_format
from livestage.storage.files import BLOCK_SIZE, DAMAGE_ERRNOS
from livestage.storage.log_format import HEADER_SIZE, EntryHeader, LogDamageError, LogEntry, TrimMarker

MAX_INDEXED_SEGMENTS = 8


def get_range_end(first_offset: int, second_offset: int, size_limit: int) -> int:
    """Return the offset that the last entry of a range reaches, given those of its first two entries.

    The range covers every block of its first entry, since only a write of a whole block repairs one.
    """
    return max(first_offset + size_limit, second_offset + -second_offset % BLOCK_SIZE)


class LogSegments:
    """Blocking reads, for one thread. Each read checks what it returns, or raises `LogDamageError`."""

    def __init__(self, file_system: FileSystem, directory: str) -> None:
        self._file_system = file_system
        self._directory = directory
        self._offsets: dict[int, list[int]] = {}
        """For recently used segments, the offsets of the entries found so far."""
        self._located_offsets: dict[int, int] = {}
        """By step, the offsets that `locate_next_entry` has found behind damaged headers."""

    def list_segment_starts(self) -> list[int]:
        starts = map(log_format.parse_segment_name, self._file_system.list_directory(self._directory))
        return [start for start in starts if start is not None]

    def read_first_step(self) -> int:
        """Return the first step that trimming has left."""
        path = posixpath.join(self._directory, log_format.TRIM_FILE)
        try:
            marker = msgspec.json.decode(self._file_system.read(path), type=TrimMarker)
        except FileNotFoundError:
            return 1
        except OSError as error:
            if error.errno not in DAMAGE_ERRNOS:
                raise
            raise CorruptDataError(f"{path} is unreadable: {error}") from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"{path} is malformed: {error}") from error
        log_format.check_trim_marker(marker, path)
        return marker.first_step

    def get_segment_size(self, step: int) -> int:
        try:
            return self._file_system.get_size(log_format.get_segment_path(self._directory, step))
        except FileNotFoundError:
            return 0

    def find_offset(self, step: int) -> int:
        """Return the offset of `step`, which needs the headers of the segment's earlier entries."""
        start = log_format.get_segment_start(step)
        return self._find_entry_offset(start, step - start)

    def read_header(self, step: int, offset: int) -> EntryHeader:
        return log_format.decode_header(self.read_bytes(step, offset, HEADER_SIZE), step)

    def read_record(self, step: int) -> CommitRecord:
        offset = self.find_offset(step)
        header = self.read_header(step, offset)
        data = self.read_bytes(step, offset + HEADER_SIZE, header.record_size)
        return log_format.decode_record(data, header, step)

    def read_entry(self, step: int) -> LogEntry:
        offset = self.find_offset(step)
        header = self.read_header(step, offset)
        data = self.read_bytes(step, offset + HEADER_SIZE, header.record_size + header.batch_size)
        return log_format.decode_entry(data, header, step)

    def locate_batch(self, step: int) -> range:
        """Return the offsets of the batch of `step` in its segment."""
        offset = self.find_offset(step)
        header = self.read_header(step, offset)
        return range(offset + HEADER_SIZE + header.record_size, offset + header.entry_size)

    def locate_entries(self, first_step: int, last_step: int, size_limit: int) -> range:
        """Return the offsets of the entries from `first_step` on that precede any damaged header.

        They end with `last_step`, with the segment, or as `get_range_end` says.
        """
        start = log_format.get_segment_start(first_step)
        first_offset = end_offset = self.find_offset(first_step)
        limit_offset = 0
        with contextlib.suppress(LogDamageError):
            for step in range(first_step, min(last_step + 1, start + log_format.STEPS_PER_SEGMENT)):
                end_offset = self._find_entry_offset(start, step + 1 - start)
                limit_offset = limit_offset or get_range_end(first_offset, end_offset, size_limit)
                if end_offset >= limit_offset:
                    break
        return range(first_offset, end_offset)

    def read_bytes(self, step: int, offset: int, length: int) -> memoryview:
        """Read from the segment of `step`."""
        try:
            return self._file_system.read(log_format.get_segment_path(self._directory, step), offset, length)
        except FileNotFoundError as error:
            raise LogDamageError(step, "the segment file is absent") from error
        except OSError as error:
            if error.errno not in DAMAGE_ERRNOS:
                raise
            raise log_format.UnreadableEntryError(step, str(error)) from error

    def has_complete_entry(self, step: int) -> bool:
        """Return whether the segment is long enough for the entry. A damaged header counts as complete."""
        offset = self.find_offset(step)
        remaining_size = self.get_segment_size(step) - offset
        try:
            return (
                remaining_size >= HEADER_SIZE and remaining_size >= self.read_header(step, offset).entry_size
            )
        except LogDamageError:
            return True

    def locate_next_entry(self, step: int) -> int | None:
        """Search the segment of `step`, whose header is damaged, for a later intact entry. Return its step.

        That entry and the following ones are then readable. Nothing is written, since a read error can end.
        """
        steps = range(step + 1, log_format.get_segment_start(step) + log_format.STEPS_PER_SEGMENT)
        for offset in self._iterate_magic_offsets(step):
            with contextlib.suppress(LogDamageError):
                data = self.read_bytes(step, offset, HEADER_SIZE)
                if len(data) == HEADER_SIZE and (found_step := log_format.get_header_step(data)) in steps:
                    header = log_format.decode_header(data, found_step)
                    data = self.read_bytes(step, offset + HEADER_SIZE, header.entry_size - HEADER_SIZE)
                    log_format.decode_entry(data, header, found_step)
                    self._located_offsets[found_step] = offset
                    return found_step
        return None

    def _iterate_magic_offsets(self, step: int) -> Iterator[int]:
        magic, first_offset = log_format.ENTRY_MAGIC, self.find_offset(step)
        for offset in range(
            first_offset - first_offset % BLOCK_SIZE, self.get_segment_size(step), BLOCK_SIZE
        ):
            try:
                data = bytes(self.read_bytes(step, offset, BLOCK_SIZE + len(magic) - 1))
            except LogDamageError:
                continue
            yield from (offset + match.start() for match in re.finditer(magic, data))

    def _find_entry_offset(self, start: int, index: int) -> int:
        if located_steps := [step for step in self._located_offsets if start < step <= start + index]:
            start, index = max(located_steps), start + index - max(located_steps)
        offsets = self._offsets[start] = self._offsets.pop(start, [self._located_offsets.get(start, 0)])
        if len(self._offsets) > MAX_INDEXED_SEGMENTS:
            del self._offsets[next(iter(self._offsets))]
        while len(offsets) <= index:
            offsets.append(offsets[-1] + self.read_header(start + len(offsets) - 1, offsets[-1]).entry_size)
        return offsets[index]
