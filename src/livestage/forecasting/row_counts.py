"""Counts the rows of a stream of series, also after its state was lost."""

import zlib

import msgspec
import numpy as np
from msgspec import Struct

from livestage.feed.batcher import SeriesCursor
from livestage.feed.schema import Schema
from livestage.forecasting.series import FloatArray

STATE_VERSION = 1
MAX_AHEAD_COUNT = 64
MAX_TIME_STEP = 7200.0
"""After a longer step, the cursor's time follows only once more than `MAX_AHEAD_COUNT` rows have."""


class RowCounts(Struct):
    """The rows of a stream that have added an observation. A state that was lost has missed some.

    Both `stored_count` and `proven_count` are lower bounds of the true number, so no row is counted twice.
    """

    version: int = STATE_VERSION
    stored_count: int = 0
    """Those that were added to this state."""
    proven_count: int = 0
    """Those of the last cursor that was ahead of this state, and the added ones after `proven_time`."""
    proven_time: float | None = None
    latest_time: float | None = None
    skipped_count: int = 0
    """The first rows, which made no batch, since no series was long enough."""
    ahead_times: list[float] = []
    """Of the rows after `latest_time`."""
    digests: tuple[int, int] | None = None
    expected_digests: tuple[int, int] | None = None
    """The `digests` of the cursor of `proven_count`, until the source has shown that series."""
    unproven_count: int = 0
    """The rows since that cursor which it may already have counted."""

    def get_total(self) -> int:
        return max(self.stored_count, self.proven_count)

    def get_cursor(self, row_count: int) -> SeriesCursor:
        return SeriesCursor(row_count, self.latest_time, len(self.ahead_times), self.digests)

    def adopt_cursor(self, cursor: SeriesCursor) -> None:
        if (row_count := cursor.row_count - cursor.ahead_count) > self.get_total():
            self.proven_count, self.proven_time = row_count, cursor.latest_time
            self.digests = self.expected_digests = cursor.digests
            self.unproven_count = 0
            if cursor.latest_time is not None:
                self._advance_time(cursor.latest_time)

    def mark_later(self, times: FloatArray) -> np.ndarray:
        return times > (-np.inf if self.proven_time is None else self.proven_time)

    def add_rows(self, times: FloatArray, digests: tuple[int, int]) -> None:
        """A row with only known columns has the time -inf. `digests` are those of the last row."""
        self.stored_count += len(times)
        self.proven_count += (later_count := int(np.count_nonzero(self.mark_later(times))))
        self.unproven_count += int(np.count_nonzero(times > -np.inf)) - later_count
        self.digests = digests
        earlier = [] if self.latest_time is None else [self.latest_time]
        times = times[times > max(earlier, default=-np.inf)]
        if len(times):
            times = np.sort(np.concatenate([earlier, self.ahead_times, times]))[-MAX_AHEAD_COUNT - 1 :]
            self.ahead_times = times.tolist()
            self._advance_time(float(times[np.argmax(np.diff(times, append=np.inf) > MAX_TIME_STEP)]))

    def _advance_time(self, time: float) -> None:
        self.latest_time = latest_time = time if self.latest_time is None else max(time, self.latest_time)
        self.ahead_times = [item for item in self.ahead_times if item > latest_time]


def compute_key_digest(encoded_key: str) -> int:
    return zlib.crc32(encoded_key.encode(errors="replace"))


def compute_schema_digest(schema: Schema) -> int:
    return zlib.crc32(msgspec.msgpack.encode(schema, order="sorted"))
