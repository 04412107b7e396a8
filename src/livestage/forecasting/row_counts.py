"""Counts the rows of a stream of series, also after its state was lost."""

import itertools
import zlib

import msgspec
import numpy as np
from msgspec import Struct

from livestage.feed.batcher import SeriesCursor, TimeGaps
from livestage.feed.schema import VALUE_ROLES, Role, Schema
from livestage.forecasting.series import FloatArray

STATE_VERSION = 1
MIN_TIME_GAP = 7200.0
LATEST_GAP_COUNT, LONGEST_GAP_COUNT = 64, 4
"""The gaps that a cursor has. With 52 bytes each at most, they fit in `MAX_CURSOR_BYTES`."""


class RowCounts(Struct):
    """The rows of a stream that have added an observation. A state that was lost has missed some.

    Both `stored_count` and `proven_count` are lower bounds of the true number, so no row is counted twice.
    """

    version: int = STATE_VERSION
    stored_count: int = 0
    """Those that were added to this state."""
    proven_count: int = 0
    """Those of the last cursor that was ahead of this state, and the added ones that it cannot have."""
    proven_time: float | None = None
    latest_time: float | None = None
    skipped_count: int = 0
    """The first rows, which made no batch, since no series was long enough."""
    time_gaps: TimeGaps = ()
    proven_gaps: TimeGaps = ()
    """They and `proven_time` are those of the cursor of `proven_count`."""
    digests: tuple[int, int] | None = None
    expected_digests: tuple[int, int] | None = None
    """The `digests` of the cursor of `proven_count`, until the source has shown that series."""
    unproven_count: int = 0
    """The rows since that cursor which it may already have counted."""

    def get_total(self) -> int:
        return max(self.stored_count, self.proven_count)

    def get_cursor(self, row_count: int) -> SeriesCursor:
        return SeriesCursor(row_count, self.latest_time, self.time_gaps, self.digests)

    def adopt_cursor(self, cursor: SeriesCursor) -> None:
        if cursor.row_count > self.get_total():
            self.proven_count, self.proven_time, self.proven_gaps, _ = cursor
            self.digests = self.expected_digests = cursor.digests
            self.unproven_count = 0
            self._add_ranges(_list_ranges(cursor.latest_time, cursor.time_gaps))

    def mark_new(self, times: FloatArray) -> np.ndarray:
        """Mark the times that no row of the adopted cursor has."""
        if self.proven_time is None:
            return times > -np.inf
        starts, ends = _list_ranges(self.proven_time, self.proven_gaps).T
        return np.asarray(times > ends[starts.searchsorted(times, side="right") - 1])

    def add_rows(self, times: FloatArray, digests: tuple[int, int]) -> None:
        """A row with only known columns has the time -inf. `digests` are those of the last row."""
        self.stored_count += len(times)
        self.proven_count += (new_count := int(np.count_nonzero(self.mark_new(times))))
        self.unproven_count += int(np.count_nonzero(times > -np.inf)) - new_count
        self.digests = digests
        self._add_ranges(times[times > -np.inf, None].repeat(2, axis=1))

    def _add_ranges(self, ranges: FloatArray) -> None:
        """Omitting a gap is safe, since its rows then count as possibly fed."""
        if not len(ranges := np.concatenate([_list_ranges(self.latest_time, self.time_gaps), ranges])):
            return
        starts, ends = ranges[ranges[:, 0].argsort()].T
        ends = np.maximum.accumulate(ends)
        indices = np.flatnonzero((lengths := starts[1:] - ends[:-1]) > MIN_TIME_GAP)
        if len(indices) > LATEST_GAP_COUNT:
            longest = indices[lengths[indices].argsort(kind="stable")[-LONGEST_GAP_COUNT:]]
            indices = np.union1d(indices[-LATEST_GAP_COUNT:], longest)
        self.latest_time = float(ends[-1])
        self.time_gaps = tuple(zip(ends[indices].tolist(), starts[indices + 1].tolist(), strict=True))


def _list_ranges(latest_time: float | None, gaps: TimeGaps) -> FloatArray:
    """Return the closed intervals, of shape [count, 2], that can contain a row's time."""
    bounds = [] if latest_time is None else [-np.inf, *itertools.chain(*gaps), latest_time]
    return np.array(bounds, np.float64).reshape(-1, 2)


def compute_key_digest(encoded_key: str) -> int:
    return zlib.crc32(encoded_key.encode(errors="replace"))


def compute_schema_digest(schema: Schema) -> int:
    """It covers only what the series' keys depend on, whether that was stated or inferred."""
    id_names, value_names = (
        sorted(name for name, role in schema.columns.items() if role in roles)
        for roles in ({Role.ID}, VALUE_ROLES)
    )
    return zlib.crc32(msgspec.msgpack.encode([id_names, value_names, schema.file_id, schema.encoding]))
