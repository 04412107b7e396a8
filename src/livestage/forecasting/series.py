"""A time series on a regular grid of slots, stored sparsely so that a long gap costs no memory."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting import counters
from livestage.protocol.errors import InvalidInputError

INTERVAL_BASELINE_ROWS = 64
"""The interval is measured across this many rows, which divides the effect of jitter by as much."""
MAX_SLOT = 2**53
MIN_CONFLICT_COUNT = 8
MIN_UNIX_TIME = 1e8
"""A numeric time from here up is a Unix time, in seconds or in a power of 1,000 of them."""

FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int64]


class TimeScale(NamedTuple):
    """The value t of a time column is the Unix time `origin_time` + t * `unit_s`."""

    unit_s: float
    origin_time: float


class TimeAxis(NamedTuple):
    """In the unit of the time column."""

    last_time: float = 0.0
    interval: float = 1.0
    scale: TimeScale | None = None


@dataclass(frozen=True)
class Series:
    name: str
    slots: IndexArray
    """The observed slots, increasing from 0."""
    values: FloatArray
    interval_s: float | None
    """`None` if the source has only an index for time."""
    axis: TimeAxis = TimeAxis()  # noqa: RUF009
    is_counter: bool = False
    """The source is a cumulative counter, and `values` are its increases per interval."""

    @property
    def slot_count(self) -> int:
        return int(self.slots[-1]) + 1 if len(self.slots) else 0

    def get_values(self, slots: IndexArray) -> tuple[FloatArray, NDArray[np.bool_]]:
        """Return the values at `slots`, and which were observed. A gap repeats the value before it."""
        indices = np.maximum(np.searchsorted(self.slots, slots, side="right") - 1, 0)
        return self.values[indices], self.slots[indices] == slots

    def get_split_slot(self, fraction: float) -> int:
        # The addend compensates for binary rounding in products such as 0.7 * 90.
        return int(fraction * self.slot_count + 1e-9)

    def select_prefix(self, fraction: float) -> "Series":
        """Return the observations in the first `fraction` of the slots."""
        count = np.searchsorted(self.slots, self.get_split_slot(fraction))
        return replace(self, slots=self.slots[:count], values=self.values[:count])

    def apply_log_scale(self) -> "Series":
        return replace(self, values=np.sign(self.values) * np.log1p(np.abs(self.values)))


def build_series(
    name: str, times: FloatArray, values: FloatArray, scale: TimeScale | None, is_counter: bool = False
) -> Series:
    """Lay observations, in any order, on a grid. Those of one slot are averaged."""
    order = np.argsort(times, kind="stable")
    times, values = times[order], values[order]
    differences = np.diff(times)
    check_repeated_times(name, differences, values)
    if not differences.any():
        return Series(name, np.zeros(1, np.int64), np.array([values.mean()]), None, TimeAxis(float(times[0])))
    offsets, interval = _compute_offsets(times, differences)
    if offsets[-1] > MAX_SLOT:
        raise InvalidInputError(
            f"series {name}: times run from {times[0]} to {times[-1]} with an interval of {interval}, "
            f"which exceeds the limit of {MAX_SLOT} slots"
        )
    starts = np.flatnonzero(np.diff(offsets, prepend=-1))
    slots, slot_times = offsets[starts].astype(np.int64), times[starts]
    if is_counter:
        increases = counters.compute_increases(slot_times, values[starts]) * (interval / np.diff(slot_times))
        # After missed polls, the increase is the mean over the gap.
        known = np.flatnonzero(~np.isnan(increases))
        if not len(known):
            raise InvalidInputError(
                f"series {name} is read as a counter, but only decreases; see --counter-column"
            )
        slots, slot_times, values = (
            slots[known + 1] - slots[known[0] + 1],
            slot_times[known + 1],
            increases[known],
        )
    elif len(starts) < len(values):
        values = np.add.reduceat(values, starts) / np.diff(starts, append=len(values))
    axis = TimeAxis(float(slot_times[-1]), interval, scale)
    return Series(name, slots, values, interval * scale.unit_s if scale else None, axis, is_counter)


def _compute_offsets(times: FloatArray, differences: FloatArray) -> tuple[FloatArray, float]:
    """Return the slot of each of the sorted `times`, and the interval.

    Each row's slot is counted from the previous row, so neither jitter nor drift accumulates. Rows that
    follow more closely than half an interval are counted from the first of their run.
    """
    interval = _compute_median(differences[differences > 0])
    offsets = _count_intervals(times, differences, interval)
    lag = max(1, min(INTERVAL_BASELINE_ROWS, len(times) // 4))
    spans, durations = offsets[lag:] - offsets[:-lag], times[lag:] - times[:-lag]
    refined = _compute_median(durations[spans > 0] / spans[spans > 0])
    return offsets if refined == interval else _count_intervals(times, differences, refined), refined


def _count_intervals(times: FloatArray, differences: FloatArray, interval: float) -> FloatArray:
    steps = np.rint(differences / interval)
    if (is_close := steps == 0).any():
        run_starts = np.maximum.accumulate(np.where(np.append(False, is_close), times[0], times))[:-1]
        steps = np.rint((times[1:] - run_starts) / interval) - np.rint((times[:-1] - run_starts) / interval)
    return np.append(0.0, np.cumsum(steps))


def _compute_median(values: FloatArray) -> float:
    """Return the lower median, which is one of `values`."""
    return float(np.sort(values)[(len(values) - 1) // 2])


def check_repeated_times(name: str, time_differences: FloatArray, values: FloatArray) -> None:
    """Refuse to average what is evidently several series, or times that lost their precision."""
    is_repeat = time_differences == 0
    conflict_count = int(np.sum(is_repeat & (np.diff(values) != 0)))
    distinct_count = len(values) - int(is_repeat.sum())
    if conflict_count >= max(MIN_CONFLICT_COUNT, distinct_count // 2):
        raise InvalidInputError(
            f"series {name}: {len(values)} rows have only {distinct_count} distinct times, and rows with the "
            "same time have different values. If the table has several series, pass --id-column; "
            "if another column has the exact time, pass --time-column"
        )
