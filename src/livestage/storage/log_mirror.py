"""A second copy of the log's segments, from which a coordinator without peers repairs its log.

It is never synced: every read verifies it, and the scrub rewrites what a power loss has dropped.
"""

import contextlib

from livestage.protocol.environment import FileSystem
from livestage.storage import log_format
from livestage.storage.files import BLOCK_SIZE, write_over_bad_sector
from livestage.storage.log_format import HEADER_SIZE, LogDamageError, LogEntry, UnreadableEntryError
from livestage.storage.log_segments import LogSegments, get_range_end
from livestage.storage.log_writer import LogWriter

MIRROR_DIRECTORY = "log-mirror"
MAX_TRANSFER_BYTES = 8 << 20
"""One read stops at the first entry that reaches this size."""


class LogMirror:
    """Methods block, and the thread of the `LogWriter` calls them."""

    def __init__(self, file_system: FileSystem) -> None:
        self._file_system = file_system
        self._segments = LogSegments(file_system, MIRROR_DIRECTORY)

    def store_entries(self, log: LogWriter, entries: list[LogEntry]) -> None:
        """Write those of `entries`, which are intact in `log`, that the mirror lacks."""
        self._file_system.create_directory(MIRROR_DIRECTORY)
        writes: list[tuple[str, int, bytearray]] = []
        unreadable_step: int | None = None
        for entry in entries:
            step, data = entry.record.step, b"".join(log_format.encode_entry(entry))
            offset = log.segments.find_offset(step)
            try:
                if bytes(self._segments.read_bytes(step, offset, len(data))) == data:
                    continue
            except UnreadableEntryError:
                unreadable_step = step
            except (LogDamageError, OSError):
                pass
            path = log_format.get_segment_path(MIRROR_DIRECTORY, step)
            if writes and (writes[-1][0], writes[-1][1] + len(writes[-1][2])) == (path, offset):
                writes[-1][2].extend(data)  # Only a write of all its entries replaces an unreadable block.
            else:
                writes.append((path, offset, bytearray(data)))
        if unreadable_step is not None and unreadable_step == entries[-1].record.step:
            _, offset, contents = writes[-1]
            contents.extend(
                _read_following_bytes(log, unreadable_step, -(offset + len(contents)) % BLOCK_SIZE)
            )
        for path, offset, contents in writes:
            write_over_bad_sector(self._file_system, path, offset, [contents])

    def read_lost_entries(self, log: LogWriter, first_step: int, last_step: int) -> list[LogEntry]:
        """Return consecutive entries from `first_step` on that `log` cannot read, all of one segment.

        The result is empty if it does not fit the hash chain of the adjacent entries in `log`.
        """
        entries: list[LogEntry] = []
        end_step = log_format.get_segment_start(first_step) + log_format.STEPS_PER_SEGMENT
        with contextlib.suppress(LogDamageError):
            offset, limit_offset = log.segments.find_offset(first_step), 0
            for step in range(first_step, min(last_step + 1, end_step)):
                entry, size = _read_entry(self._segments, step, offset)
                entries.append(entry)
                limit_offset = limit_offset or get_range_end(offset, offset + size, MAX_TRANSFER_BYTES)
                offset += size
                with contextlib.suppress(LogDamageError):
                    following, _ = _read_entry(log.segments, step + 1, offset)
                    if following.record.previous_hash != entry.record.compute_hash():
                        return []
                    break
                if offset >= limit_offset:
                    break
        if entries and first_step > log.first_step:
            with contextlib.suppress(LogDamageError):
                if entries[0].record.previous_hash != log.segments.read_record(first_step - 1).compute_hash():
                    return []
        return entries

    def delete_segments(self, first_kept_step: int | None) -> None:
        """Delete the segments before `first_kept_step`, or all of them."""
        with contextlib.suppress(FileNotFoundError):
            for start in self._segments.list_segment_starts():
                if first_kept_step is None or start < first_kept_step:
                    self._file_system.delete(log_format.get_segment_path(MIRROR_DIRECTORY, start))


def _read_following_bytes(log: LogWriter, step: int, size: int) -> bytes:
    """Return up to `size` bytes of the intact entries that follow `step` in its segment of `log`."""
    data = b""
    end_step = min(log.last_step + 1, log_format.get_segment_start(step) + log_format.STEPS_PER_SEGMENT)
    with contextlib.suppress(LogDamageError):
        while len(data) < size and (step := step + 1) < end_step:
            data += b"".join(log_format.encode_entry(log.segments.read_entry(step)))
    return data[:size]


def _read_entry(segments: LogSegments, step: int, offset: int) -> tuple[LogEntry, int]:
    """Return the entry and its size. Unlike `LogSegments.read_entry`, it needs no earlier header."""
    header = segments.read_header(step, offset)
    data = segments.read_bytes(step, offset + HEADER_SIZE, header.record_size + header.batch_size)
    return log_format.decode_entry(data, header, step), header.entry_size
