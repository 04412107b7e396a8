"""The sizes of a `--steps` producer's batches, which locate its next row after a change of the size."""

import contextlib
import itertools
import os
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, publish_file


class BatchRange(NamedTuple):
    """Consecutive batches of one size."""

    batch_count: int
    row_count: int


class LoggedSizes(NamedTuple):
    """The tensor rows of all earlier batches. `build_batch` may have received another number of rows."""

    ranges: Sequence[BatchRange] = ()
    is_complete: bool = False
    """Otherwise the first and the last range are extended to the batches that the job's log lacks."""


def parse_batch_range(text: str) -> BatchRange:
    if not (match := re.fullmatch(r"([1-9][0-9]{0,17})x([1-9][0-9]{0,17})", text)):
        raise InvalidInputError(f"--earlier-batches is {text!r}, expected COUNTxROWS, such as 100x32")
    return BatchRange(int(match[1]), int(match[2]))


def iterate_sizes(ranges: Sequence[BatchRange]) -> Iterator[int]:
    for batch_count, row_count in ranges:
        yield from itertools.repeat(row_count, batch_count)


def recover_ranges(
    current: BatchRange,
    read_logged_sizes: Callable[[], LoggedSizes],
    is_last_batch_equal: Callable[[Sequence[BatchRange]], bool],
    can_rebuild_batch: bool,
) -> Sequence[BatchRange]:
    """Return the sizes of batches without a record. `current` has their number and `--rows-per-batch`."""
    if is_last_batch_equal([current]):
        return [current]
    logged = read_logged_sizes()
    has_current_size = all(item.row_count == current.row_count for item in logged.ranges)
    if not has_current_size and is_last_batch_equal(logged.ranges):
        return logged.ranges
    # With `can_rebuild_batch`, the caller's comparison of the last batch reports the change.
    if can_rebuild_batch or (has_current_size and logged.is_complete):
        return [current]
    log_hint = f". The job's log suggests {_format_ranges(logged.ranges)}" if logged.is_complete else ""
    raise InvalidInputError(
        f"the state directory lacks the sizes of the {current.batch_count} batches that an earlier model "
        f"built, so the next row is unknown. If all had one size, pass --earlier-batches "
        f"{current.batch_count}xROWS, where ROWS is the earlier --rows-per-batch, by default the rows of "
        "that model's example batch. Otherwise pass --earlier-batches COUNTxROWS for each size, in order"
        f"{log_hint}"
    )


def _format_ranges(ranges: Sequence[BatchRange]) -> str:
    return " ".join(f"--earlier-batches {batch_count}x{row_count}" for batch_count, row_count in ranges)


class BatchSizes:
    """`paths` are the producer's files in this job and in its predecessors, newest first."""

    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths = paths
        self._sizes: dict[int, int] = {}
        """By the last sequence number before the batches of each size, in ascending order."""
        if path := next(filter(os.path.exists, paths), None):
            try:
                self._sizes = msgspec.json.decode(path.read_bytes(), type=dict[int, int])
            except msgspec.DecodeError as error:
                raise CorruptDataError(f"{path} is corrupt: {error}. Restore or delete it") from error

    def has_record(self) -> bool:
        return bool(self._sizes)

    def restore_ranges(self, ranges: Sequence[BatchRange], later_row_count: int) -> None:
        starts = itertools.accumulate((item.batch_count for item in ranges), initial=0)
        self._sizes = dict(zip(starts, [*(item.row_count for item in ranges), later_row_count], strict=True))

    def set_size(self, last_sequence: int, row_count: int, includes_last_batch: bool) -> None:
        sizes = self._sizes = {start: size for start, size in self._sizes.items() if start < last_sequence}
        sizes[max(sizes, default=0) if includes_last_batch or not sizes else last_sequence] = row_count

    def iterate_earlier_sizes(self) -> Iterator[int]:
        """Yield the row count of each batch before the last change of the size."""
        for start, stop in itertools.pairwise(self._sizes):
            yield from itertools.repeat(self._sizes[start], stop - start)

    def write_file(self) -> None:
        """`--steps` also runs without a writable directory."""
        for path in self._paths[:1]:
            with contextlib.suppress(OSError):
                directory, temporary_name = LocalFileSystem(path.parent), path.name + TEMPORARY_SUFFIX
                path.with_name(temporary_name).write_bytes(msgspec.json.encode(self._sizes))
                publish_file(directory, temporary_name, path.name)
