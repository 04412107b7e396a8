"""A time series on a regular grid of slots, stored sparsely so that a long gap costs no memory."""

import functools
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.feed.schema import Role
from livestage.forecasting import counters
from livestage.protocol.errors import InvalidInputError

INTERVAL_BASELINE_ROWS = 64
"""The interval is measured across this many rows, which divides the effect of jitter by as much."""
LATENESS_CYCLE_ROWS = 12
"""A multiple of the short cycles in which polls are late."""
MAX_REPEATED_POLL_INTERVAL_S = 23 * 3600
"""With a longer period, groups of rows are more likely the busy hours of each day than repeats of a poll."""
MAX_DRIFTS = ((8, 1.25), (64, 1.5))
"""Over this many rows, late polls move the slots by less than this many intervals against the clock."""
MAX_EARLY_SHARE = 0.1
"""A row that precedes a slot of the clock by this share of the poll period belongs to that slot."""
MAX_CACHED_GRIDS = 4
MAX_SLOT = 2**53
SEASONS_S = (86_400, 7 * 86_400)
MIN_CONFLICT_COUNT = 8
COUNTER_ROLES = (Role.COUNTER, Role.COUNTER32)

FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int64]
KnownColumn = tuple[FloatArray, FloatArray]
"""Its times, as in `Series.get_times`, and its values."""


class TimeScale(NamedTuple):
    """The value t of a time column is the Unix time `origin_time` + t * `unit_s`."""

    unit_s: float
    origin_time: float
    convert_times: Callable[[FloatArray], FloatArray] | None = None
    """Returns the exact Unix times if the unit varies, as a month does."""
    is_local: bool = False
    """Whether the values follow a zone's clock, on which a day can have 23 or 25 hours."""

    def get_unix_time(self, time: float) -> float:
        return float(self.get_unix_times(np.array(time)))

    def get_unix_times(self, times: FloatArray) -> FloatArray:
        return self.convert_times(times) if self.convert_times else self.origin_time + times * self.unit_s


class TimeAxis(NamedTuple):
    """In the unit of the time column."""

    last_time: float = 0.0
    interval: float = 1.0
    scale: TimeScale | None = None
    trailing_slot_count: int = 0
    """From the last value, at `last_time`, to the series' last row."""


@dataclass(frozen=True)
class Series:
    name: str
    slots: IndexArray
    """The observed slots, increasing from 0."""
    values: FloatArray
    interval_s: float | None
    """`None` if the source has only an index for time."""
    axis: TimeAxis = TimeAxis()  # noqa: RUF009
    times: FloatArray | None = None
    """Of the observed slots, in the unit of `axis`. Without them, slot 0 is at the Unix time 0."""
    known: Mapping[str, KnownColumn] = field(default_factory=dict)
    """The columns of the same id that are known in advance."""
    first_known: Mapping[str, KnownColumn] = field(default_factory=dict)
    """If the source has revisions of `known`, the values that were read first."""
    is_averaged: bool = False
    """Whether its recent slots are means of several polls, so that the last slot can still change."""

    @property
    def slot_count(self) -> int:
        return int(self.slots[-1]) + 1 if len(self.slots) else 0

    def get_values(self, slots: IndexArray) -> tuple[FloatArray, NDArray[np.bool_]]:
        """Return the values at `slots`, and which were observed. A gap repeats the value before it."""
        indices = self.find_observations(slots)
        return self.values[indices], self.slots[indices] == slots

    def find_observations(self, slots: IndexArray) -> IndexArray:
        """Return the index of the last observation up to each slot, or else of the first."""
        return np.maximum(np.searchsorted(self.slots, slots, side="right") - 1, 0)

    def get_times(self, slots: IndexArray) -> FloatArray:
        """Return Unix times, or indices if the source has no dates."""
        if self.times is None:
            return slots.astype(np.float64) * (self.interval_s or 1)
        indices = self.find_observations(slots)
        times = self.times[indices] + (slots - self.slots[indices]) * self.axis.interval
        return self.axis.scale.get_unix_times(times) if self.axis.scale else times

    def get_split_slot(self, fraction: float) -> int:
        # The addend compensates for binary rounding in products such as 0.7 * 90.
        return int(fraction * self.slot_count + 1e-9)

    def select_prefix(self, fraction: float) -> "Series":
        """Return the observations in the first `fraction` of the slots."""
        count = np.searchsorted(self.slots, self.get_split_slot(fraction))
        return replace(self, slots=self.slots[:count], values=self.values[:count])

    def apply_log_scale(self) -> "Series":
        return replace(self, values=compute_log_scale(self.values))

    def count_season_slots(self) -> int:
        """The season is a day, or a week for daily values. With a longer interval or none, it is one slot."""
        counts = [round(season_s / self.interval_s) for season_s in SEASONS_S] if self.interval_s else []
        return next((count for count in counts if count > 1), 1)


def compute_log_scale(values: FloatArray) -> FloatArray:
    return np.asarray(np.sign(values) * np.log1p(np.abs(values)))


def invert_log_scale(values: FloatArray) -> FloatArray:
    return np.asarray(np.sign(values) * np.expm1(np.abs(values)))


class Grid(NamedTuple):
    times: FloatArray
    """Of the observations, sorted."""
    offsets: FloatArray
    """The slot of each."""
    interval: float
    scale: TimeScale | None
    slot_times: FloatArray
    """For each observation, the time that its slot has if it is the first there."""

    def select(self, indices: IndexArray | NDArray[np.bool_]) -> "Grid":
        offsets = self.offsets[indices]
        return self._replace(
            times=self.times[indices], offsets=offsets - offsets[0], slot_times=self.slot_times[indices]
        )


def create_grid(name: str, times: FloatArray, scale: TimeScale | None, interval: float | None = None) -> Grid:
    """`times` are sorted. `interval` is in their unit, and defaults to their typical one."""
    differences = np.diff(times)
    if interval:
        offsets, slot_times = _assign_stated_slots(times, differences, interval)
    elif differences.any():
        offsets, slot_times, interval = _compute_shared_offsets(
            times.astype(np.float64).tobytes(), scale.unit_s if scale else None
        )
    else:
        offsets, slot_times, interval = np.zeros(len(times)), times, 1.0
    if offsets[-1] > MAX_SLOT:
        raise InvalidInputError(
            f"series {name}: times run from {times[0]} to {times[-1]} with an interval of {interval}, "
            f"which exceeds the limit of {MAX_SLOT} slots"
        )
    return Grid(times, offsets, interval, scale, slot_times)


def build_series(name: str, grid: Grid, values: FloatArray, role: Role = Role.GAUGE) -> Series:
    """Average a gauge's `values` in each slot, or replace a counter's by their increases per interval."""
    times, offsets, interval, scale, slot_times = grid
    starts = np.flatnonzero(np.diff(offsets, prepend=-1))
    slots, slot_times = offsets[starts].astype(np.int64), slot_times[starts]
    last_time, trailing_slot_count = slot_times[-1], 0
    recent = slice(starts[-MIN_CONFLICT_COUNT:][0], None)
    is_averaged = bool(((np.diff(offsets[recent]) == 0) & (np.diff(times[recent]) > 0)).any())
    if role in COUNTER_ROLES:
        is_averaged = False
        increases = counters.compute_slot_increases(times, values, starts, interval, role is Role.COUNTER32)
        known = np.flatnonzero(~np.isnan(increases)) + 1
        if len(known):
            last_time, trailing_slot_count = slot_times[known[-1]], int(slots[-1] - slots[known[-1]])
        slots, values, slot_times = slots[known] - slots[known[:1]], increases[known - 1], slot_times[known]
    elif len(starts) < len(values):
        values = np.add.reduceat(values, starts) / np.diff(starts, append=len(values))
    axis = TimeAxis(float(last_time), interval, scale, trailing_slot_count)
    interval_s = interval * scale.unit_s if scale else None
    return Series(name, slots, values, interval_s, axis, slot_times, is_averaged=is_averaged)


@functools.lru_cache(MAX_CACHED_GRIDS)
def _compute_shared_offsets(
    encoded_times: bytes, unit_s: float | None
) -> tuple[FloatArray, FloatArray, float]:
    """Series that one system exports usually have equal times."""
    times = np.frombuffer(encoded_times)
    offsets, interval = _compute_offsets(times, np.diff(times), unit_s)
    offsets, slot_times = _correct_drift(times, offsets, interval)
    offsets.flags.writeable = slot_times.flags.writeable = False
    return offsets, slot_times, interval


def _assign_stated_slots(
    times: FloatArray, differences: FloatArray, interval: float
) -> tuple[FloatArray, FloatArray]:
    """Return each row's slot and its time.

    If most rows have another period, a slot starts at a multiple of `interval`, whichever row is the first.
    """
    is_drifting = _mark_drift(differences / interval, np.rint(differences / interval))[differences > 0]
    if 2 * np.count_nonzero(is_drifting) <= len(is_drifting):
        return _correct_drift(times, _count_intervals(times, differences, interval), interval)
    lead = MAX_EARLY_SHARE * min(_compute_median(differences[differences > 0]), interval)
    slots = np.floor((times + lead) / interval)
    return slots - slots[0], slots * interval


def _correct_drift(times: FloatArray, offsets: FloatArray, interval: float) -> tuple[FloatArray, FloatArray]:
    """Return each row's slot and its time. Rows of another period are counted from the first of their run."""
    steps = np.diff(offsets)
    if not (is_drifting := _mark_drift(np.diff(times) / interval, steps)).any():
        return offsets, times.copy()
    is_later = np.append(False, is_drifting)
    run_starts = np.maximum.accumulate(np.where(is_later, times[0], times))
    counts = _round_slots((times - run_starts) / interval)
    offsets = np.append(0.0, np.cumsum(np.where(is_drifting, np.diff(counts), steps)))
    return offsets, run_starts + counts * interval


def _mark_drift(ratios: FloatArray, steps: FloatArray) -> NDArray[np.bool_]:
    """Mark the differences of rows, in intervals, whose errors of rounding to `steps` do not cancel."""
    errors, is_drifting = ratios - steps, np.zeros(len(ratios), np.bool_)
    if np.abs(errors).sum() <= MAX_DRIFTS[0][1]:
        return is_drifting
    # Jitter rounds a steady period of one and a half intervals up or down at random.
    errors[(np.abs(errors) > 0.4) & (np.abs(np.diff(ratios, prepend=0)) < 0.2)] = 0.5
    for row_count, limit in MAX_DRIFTS:
        kernel = np.ones(min(row_count, len(errors)))
        sums = np.convolve(np.where(is_drifting, 0, errors), kernel, "valid")
        is_drifting |= np.convolve(np.abs(sums) > limit, kernel) > 0
    return is_drifting


def _round_slots(ratios: FloatArray) -> FloatArray:
    """With ties to even, slots of two polls would have one and three in turn."""
    return np.asarray(np.ceil(ratios - 0.5 - 1e-9))


def _compute_offsets(
    times: FloatArray, differences: FloatArray, unit_s: float | None
) -> tuple[FloatArray, float]:
    """Return the slot of each of the sorted `times`, and the interval.

    Each row's slot is counted from the previous row, so neither jitter nor drift accumulates. Rows that
    follow more closely than half an interval are counted from the first of their run.
    """
    interval = _compute_median(differences[differences > 0])
    lag = max(1, min(INTERVAL_BASELINE_ROWS, len(times) // 4))
    if unit_s and (np.abs(differences - interval) > 0.1 * interval).mean() > 0.15:
        distinct_times = np.unique(times)
        if (first_times := _find_first_polls(distinct_times, interval, unit_s)) is not None:
            _, interval = _compute_offsets(first_times, np.diff(first_times), unit_s)
            return _count_intervals(times, differences, interval), interval
        if mean_interval := _find_interval_of_late_polls(distinct_times, interval, unit_s):
            return _count_intervals(times, differences, mean_interval), mean_interval
    interval = _find_interval_of_missed_polls(differences[differences > 0], interval) or interval
    offsets = _count_intervals(times, differences, interval)
    spans, durations = offsets[lag:] - offsets[:-lag], times[lag:] - times[:-lag]
    refined = _compute_median(durations[spans > 0] / spans[spans > 0])
    return offsets if refined == interval else _count_intervals(times, differences, refined), refined


def _find_first_polls(times: FloatArray, median: float, unit_s: float) -> FloatArray | None:
    """Return each poll's first time, if polls are so often repeated that `median` is a repeat's delay."""
    differences = np.diff(times)
    long_difference = np.quantile(differences, 0.85, method="lower")
    is_first = np.append(True, differences > long_difference / 2)
    first_times = times[is_first]
    if 3 * median >= long_difference or len(first_times) <= MIN_CONFLICT_COUNT:
        return None
    periods = np.diff(first_times)
    period = _compute_median(periods)
    is_regular = (np.abs(periods - period) < 0.1 * period).mean() > 0.75 and 2 * long_difference > period
    is_repeat = period * unit_s < MAX_REPEATED_POLL_INTERVAL_S or 100 * median < period
    # A run of faster polls continues beyond the period of the slower ones.
    delays = (times - first_times[np.cumsum(is_first) - 1])[~is_first]
    return first_times if is_regular and is_repeat and _compute_median(delays) < period / 2 else None


def _find_interval_of_late_polls(times: FloatArray, median: float, unit_s: float) -> float | None:
    """Return the interval, if polls are so often late that `median` includes a lateness."""
    lag, differences = LATENESS_CYCLE_ROWS, np.diff(times)
    if len(times) <= lag:
        return None
    interval = _compute_median(times[lag:] - times[:-lag]) / lag
    # Missed polls give multiples of the interval. So does a lateness of a third, but not of whole minutes.
    are_multiples = _are_multiples(differences, median)
    is_round = round(interval * unit_s) % 60 == 0 < round(median * unit_s) % 60
    is_cyclic = (np.abs(times[lag:] - times[:-lag] - lag * interval) < 0.05 * interval).mean() > 0.5
    fits_grid = (np.abs(differences - interval) < interval / 2).mean() > 0.85
    return interval if fits_grid and is_cyclic and (is_round or not are_multiples) else None


def _find_interval_of_missed_polls(differences: FloatArray, median: float) -> float | None:
    """Return the interval, if polls are so often missed that `median` is a multiple of it.

    Longer gaps are then rarer than shorter ones, which is not so with repeats or a stretch of faster polls.
    """
    shortest = np.quantile(differences, 0.1, method="lower")
    interval = _compute_median(differences[differences < 1.5 * shortest])
    if 1.5 * interval > median or not _are_multiples(differences, interval):
        return None
    multiples = np.rint(differences / interval)
    single_count, double_count, median_count = (
        np.count_nonzero(multiples == multiple) for multiple in (1, 2, np.rint(median / interval))
    )
    is_decreasing = single_count > median_count and 2 * double_count >= median_count
    return interval if is_decreasing and single_count >= MIN_CONFLICT_COUNT else None


def _are_multiples(differences: FloatArray, interval: float) -> bool:
    ratios = differences / interval
    return bool((np.abs(ratios - np.maximum(np.rint(ratios), 1)) < 0.1).mean() > 0.85)


def _count_intervals(times: FloatArray, differences: FloatArray, interval: float) -> FloatArray:
    steps = np.rint(differences / interval)
    if (is_close := steps == 0).any():
        run_starts = np.maximum.accumulate(np.where(np.append(False, is_close), times[0], times))[:-1]
        counts = [_round_slots((part - run_starts) / interval) for part in (times[1:], times[:-1])]
        steps = np.where(is_close | np.append(False, is_close[:-1]), counts[0] - counts[1], steps)
    return np.append(0.0, np.cumsum(steps))


def _compute_median(values: FloatArray) -> float:
    """Return the lower median, which is one of `values`."""
    return float(np.sort(values)[(len(values) - 1) // 2])
