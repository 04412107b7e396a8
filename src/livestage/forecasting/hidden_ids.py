"""Finds the columns without which several series would share the slots of one grid."""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting.counters import MAX_WRAP_RATE_RATIO
from livestage.forecasting.series import MIN_CONFLICT_COUNT, MIN_UNIX_TIME, FloatArray, IndexArray

HOURS_PER_YEAR = 52 * 7 * 24
MIN_CALENDAR_PERIOD_S = 23 * 3600
MAX_PERIOD_DEVIATION = 0.25
MAX_SLOT_OFFSET = 0.6
"""Two rows share a slot if they are closer than this share of the mean time between rows."""
MIN_CALENDAR_OFFSET = 0.1
"""The same share for a calendar column, whose rows may cover only business hours."""
MIN_CONFLICT_SHARE = 0.15
MIN_ROTATION_SHARE = 0.6
MIN_JUMP_RATIO = 3.0
MIN_AGREEMENT_SHARE = 0.75
"""Two files with equal values at this share of their common times are exports of one series."""
MAX_ROUNDING_DIGITS = 9
LEVEL_ROW_COUNT = 12
"""The rows on each side of a label's change that give a measurement's range."""
STATE_NAME = re.compile(
    r"stat(e|us)|mod(e|ulation)|version|firmware|release|label|class|level|phase|profile|plan|tier|event|alarm|"
    r"severity|quality|speed|weather|season|day|month|shift|peak|anomal|(^|_)(rat|is|has|flag)(_|$)"
)
"""Text columns that describe a series' state, with which its level may change."""


class ColumnSample(NamedTuple):
    """Cells of one column, sorted by id and then by time. Text is replaced by checksums."""

    id_indices: IndexArray
    times: FloatArray
    values: FloatArray


def compute_conflict_share(
    column: ColumnSample, is_text: bool, measurements: Sequence[ColumnSample] = ()
) -> float:
    """Return the share of the changes of `column` that are between concurrent series, or 0 for no id.

    Each value of an id recurs periodically, and another value follows within its slot. If the rows are evenly
    spaced, a numeric column may count them instead, and is an id only if one of `measurements` jumps with it.
    """
    id_indices, times, labels = column
    if (labels != np.rint(labels)).any():
        return 0.0
    is_change = np.append((np.diff(id_indices) == 0) & (np.diff(labels) != 0), False)
    hours = times // 3600
    repeated_hours = np.unique(hours[:-1][is_change[:-1] & (np.diff(times) == 0)])
    if len(repeated_hours) and len(repeated_hours) <= np.ceil((np.ptp(hours) - 24) / HOURS_PER_YEAR):
        is_change &= ~np.isin(hours, repeated_hours)  # Local time repeats one hour each year.
    if (change_count := np.count_nonzero(is_change)) < MIN_CONFLICT_COUNT:
        return 0.0
    rows, next_rows = _find_periodic_rows(column)
    rows, next_rows = rows[is_change[rows]], next_rows[is_change[rows]]
    periods = times[next_rows] - times[rows]
    offsets = (times[rows + 1] - times[rows]) * (next_rows - rows) / periods
    may_be_calendar = (periods >= MIN_CALENDAR_PERIOD_S) | (times[rows] < MIN_UNIX_TIME)
    is_rotation = ~may_be_calendar | (offsets < MIN_CALENDAR_OFFSET)
    rows, next_rows, offsets = rows[is_rotation], next_rows[is_rotation], offsets[is_rotation]
    conflict_count = np.count_nonzero(offsets < MAX_SLOT_OFFSET)
    is_id = conflict_count >= max(MIN_CONFLICT_COUNT, MIN_CONFLICT_SHARE * change_count) or (
        len(rows) >= max(MIN_CONFLICT_COUNT, MIN_ROTATION_SHARE * change_count)
        and (is_text or any(_has_jumps(item, int(np.median(next_rows - rows))) for item in measurements))
    )
    # A sparse series has no period, but text that differs at one time is no attribute.
    is_id |= is_text and np.count_nonzero(is_change[:-1] & (np.diff(times) == 0)) >= MIN_CONFLICT_COUNT
    return float(max(len(rows), 1) / change_count) if is_id else 0.0


def has_recurring_runs(column: ColumnSample) -> bool:
    """Whether the values hold for runs of rows and return later, as those of an attribute do."""
    id_indices, _, labels = column
    run_count = 1 + np.count_nonzero((np.diff(id_indices) != 0) | (np.diff(labels) != 0))
    series_count = len(set(zip(id_indices.tolist(), labels.tolist(), strict=True)))
    return bool(series_count < run_count <= len(labels) / 4) and not compute_conflict_share(column, True)


def has_concurrent_files(files: ColumnSample, measurement: ColumnSample) -> bool:
    """Whether several files have different series of one id. `files` has each row's file, or 0."""
    is_repeat = _mark_repeats(files, measurement)
    is_kept = (files.values > 0) & ~np.append(is_repeat, False) & ~np.append(False, is_repeat)
    files, measurement = (
        ColumnSample(i[is_kept], t[is_kept], v[is_kept]) for i, t, v in (files, measurement)
    )
    return len(files.times) > 0 and compute_conflict_share(files, False, [measurement]) > 0


def find_consecutive_runs(column: ColumnSample) -> tuple[IndexArray, int] | None:
    """Return the rows at which `column` changes and its longest run, if it changes and no value returns."""
    id_indices, _, labels = column
    changes = np.flatnonzero((np.diff(id_indices) == 0) & (np.diff(labels) != 0)) + 1
    if not 0 < len(changes) <= len(labels) / LEVEL_ROW_COUNT:
        return None
    starts = np.append(changes, np.flatnonzero(np.diff(id_indices, prepend=-1)))
    if len(set(zip(id_indices[starts].tolist(), labels[starts].tolist(), strict=True))) < len(starts):
        return None
    return changes, int(np.diff(np.sort(starts), append=len(labels)).max())


def has_consecutive_series(column: ColumnSample, measurements: Sequence[ColumnSample]) -> bool:
    """Whether no value of `column` returns, and a measurement leaves its range at most changes."""
    if (runs := find_consecutive_runs(column)) is None:
        return False
    (id_indices, times, _), (changes, run_length) = column, runs
    shift_counts = (
        sum(_has_level_shift(item, id_indices[row], times[row], run_length) for row in changes)
        for item in measurements
    )
    return any(2 * count >= len(changes) for count in shift_counts)


def is_annotation(column: ColumnSample, measurements: Sequence[ColumnSample]) -> bool:
    """Whether most rows have no label in `column`, and such rows precede each change of the label."""
    if (runs := find_consecutive_runs(column)) is None:
        return False
    for row in runs[0]:
        id_index = column.id_indices[row]
        times = np.unique(np.concatenate([item.times[item.id_indices == id_index] for item in measurements]))
        unlabeled_times = np.setdiff1d(times, column.times[column.id_indices == id_index])
        has_gap = ((unlabeled_times > column.times[row - 1]) & (unlabeled_times < column.times[row])).any()
        if not has_gap or 2 * len(unlabeled_times) <= len(times):
            return False
    return True


def _mark_repeats(files: ColumnSample, measurement: ColumnSample) -> NDArray[np.bool_]:
    """Mark the rows that the next row repeats, or revises in a file that mostly agrees with theirs."""
    id_indices, times, values = measurement
    is_same_time = (np.diff(times) == 0) & (np.diff(id_indices) == 0)
    is_repeat: NDArray[np.bool_] = is_same_time & (np.diff(values) == 0)
    # A constant, such as the 0 of two idle links, is no agreement.
    rows = np.flatnonzero(is_same_time & ~(is_repeat & (values == np.roll(values, 1))[:-1]))
    pairs = np.column_stack([id_indices[rows], files.values[rows], files.values[rows + 1]])
    pair_indices = np.unique(pairs, axis=0, return_inverse=True)[1].ravel()
    pair_values = values[rows], values[rows + 1]
    is_agreement = is_repeat[rows] | _mark_rounded(*pair_values) | _mark_rounded(*reversed(pair_values))
    shares = np.bincount(pair_indices, is_agreement) / np.bincount(pair_indices)
    is_repeat[rows] |= shares[pair_indices] >= MIN_AGREEMENT_SHARE
    return is_repeat


def _mark_rounded(values: FloatArray, exact_values: FloatArray) -> NDArray[np.bool_]:
    """Mark the `values` that are `exact_values`, rounded or truncated to an integer or to over two digits."""
    is_rounded = np.zeros(len(values), np.bool_)
    for digits in range(-MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS + 1):
        units, exact_units = values * 10.0**digits, exact_values * 10.0**digits
        is_whole, is_exact_whole = (np.abs(item - np.rint(item)) < 1e-6 for item in (units, exact_units))
        is_precise = np.abs(units) >= (0.5 if digits >= 0 else 100)
        is_close = (np.abs(units - exact_units) < 0.501) | (np.rint(units) == np.trunc(exact_units))
        is_rounded |= is_whole & ~is_exact_whole & is_precise & is_close
    return is_rounded


def _has_level_shift(measurement: ColumnSample, id_index: int, time: float, run_length: int) -> bool:
    """A constant on either side, such as a capacity or the 0 of an outage, is no evidence.

    A gap, such as a night, joins different parts of a cycle, so `run_length` rows on each side are compared.
    """
    start, stop = np.searchsorted(measurement.id_indices, [id_index, id_index + 1])
    row, row_count = start + np.searchsorted(measurement.times[start:stop], time), LEVEL_ROW_COUNT
    if not start + row_count <= row <= stop - row_count:
        return False
    durations = np.diff(measurement.times[row - row_count : row + 1])
    if durations[-1] > durations[:-1].sum():
        row_count = max(row_count, min(run_length, row - start, stop - row))
    window = slice(row - row_count, row + row_count)
    sides = _compute_levels(
        measurement.times[window].reshape(2, -1), measurement.values[window].reshape(2, -1)
    )
    ranges = np.ptp(sides, axis=1)
    return bool(ranges.all() and sides.min(axis=1).max() - sides.max(axis=1).min() > ranges.min())


def _compute_levels(times: FloatArray, sides: FloatArray) -> FloatArray:
    """Return the rates of a counter that continues or is reset between the two `sides`, or else `sides`."""
    increases, durations = np.diff(sides), np.diff(times)
    if (increases < 0).any() or not durations.all():
        return sides
    rates: FloatArray = increases / durations
    last, first = sides[0, -1], sides[1, 0]
    increase = first - last if first >= last else first
    max_increase = MAX_WRAP_RATE_RATIO * rates.max() * (times[1, 0] - times[0, -1])
    return rates if 0 <= increase <= max_increase else sides


def _find_periodic_rows(column: ColumnSample) -> tuple[IndexArray, IndexArray]:
    """Return the rows midway between the previous and the next time of their value, and those next rows."""
    id_indices, times, labels = column
    order = np.lexsort((labels, id_indices))
    is_last = np.append((np.diff(id_indices[order]) != 0) | (np.diff(labels[order]) != 0), True)
    is_distinct = is_last | np.append(np.diff(times[order]) > 0, True)
    order, is_last = order[is_distinct], is_last[is_distinct]
    periods = np.where(is_last[:-1], np.nan, np.diff(times[order]))
    is_periodic = np.abs(np.diff(periods)) <= MAX_PERIOD_DEVIATION * periods[1:]
    return order[1:-1][is_periodic], order[2:][is_periodic]


def _has_jumps(measurement: ColumnSample, lag: int) -> bool:
    """Whether adjacent values differ much more than those that are `lag` rows apart."""
    values = measurement.values
    lagged_difference = np.abs(values[lag:] - values[:-lag]).mean() if len(values) > lag else 0
    return bool(0 < MIN_JUMP_RATIO * lagged_difference < np.abs(np.diff(values)).mean())
