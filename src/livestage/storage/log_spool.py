"""Committed entries that a coordinator cannot append yet, because it is still copying the log before them.

Each file has consecutive entries in the log's encoding, and is named by its first and last step.
"""

import contextlib
import re
from collections.abc import Iterable, Sequence

from livestage.protocol.environment import FileSystem
from livestage.storage.files import read_small_file, write_file_atomically
from livestage.storage.log_format import (
    HEADER_SIZE,
    LogEntry,
    decode_header,
    decode_intact_entries,
    encode_entry,
)

SPOOL_DIRECTORY = "log-spool"
_FILE_NAME = re.compile(r"([0-9]{12})-([0-9]{12})\.entries")


def _get_path(steps: range) -> str:
    return f"{SPOOL_DIRECTORY}/{steps[0]:012d}-{steps[-1]:012d}.entries"


def list_spool_files(file_system: FileSystem) -> list[range]:
    """Return the steps of each file."""
    names: list[str] = []
    with contextlib.suppress(FileNotFoundError):
        names = file_system.list_directory(SPOOL_DIRECTORY)
    matches = filter(None, map(_FILE_NAME.fullmatch, names))
    return [steps for match in matches if (steps := range(int(match[1]), int(match[2]) + 1))]


def write_spool_file(file_system: FileSystem, entries: Sequence[LogEntry]) -> range:
    """Store consecutive `entries` durably, and return their steps."""
    steps = range(entries[0].record.step, entries[-1].record.step + 1)
    file_system.create_directory(SPOOL_DIRECTORY)
    parts = [part for entry in entries for part in encode_entry(entry)]
    write_file_atomically(file_system, _get_path(steps), parts)
    return steps


def read_spool_file(file_system: FileSystem, steps: range) -> list[LogEntry]:
    """Return the entries that precede the first damaged one."""
    return decode_intact_entries(read_small_file(file_system, _get_path(steps)), steps.start)


def locate_spooled_entries(
    file_system: FileSystem, steps: range, first_step: int, size_limit: int
) -> tuple[str, range]:
    """Return the file of `steps`, and the offsets from `first_step` to the entry at `size_limit` bytes."""
    path, first_offset, end_offset = _get_path(steps), 0, 0
    for step in steps:
        end_offset += decode_header(file_system.read(path, end_offset, HEADER_SIZE), step).entry_size
        if step < first_step:
            first_offset = end_offset
        elif end_offset - first_offset >= size_limit:
            break
    return path, range(first_offset, end_offset)


def find_last_consecutive_step(last_log_step: int, spool_ranges: Iterable[tuple[int, int]]) -> int:
    """Return the step up to which the half-open `spool_ranges` continue a log without a gap."""
    step = last_log_step
    for start, stop in sorted(spool_ranges):
        if start <= step + 1 < stop:
            step = stop - 1
    return step


def delete_spool_files(file_system: FileSystem, last_step: int) -> None:
    """Delete the files that end at or before `last_step`, and what an interrupted write has left."""
    kept_paths = {_get_path(steps) for steps in list_spool_files(file_system) if steps[-1] > last_step}
    for name in file_system.list_directory(SPOOL_DIRECTORY):
        if (path := f"{SPOOL_DIRECTORY}/{name}") not in kept_paths:
            file_system.delete(path)
