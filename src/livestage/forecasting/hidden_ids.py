"""Finds the columns that tell several series apart, although their names do not say so."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from livestage.forecasting.collisions import MIN_JUMP_RATIO
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray, IndexArray
from livestage.forecasting.trends import MIN_CALENDAR_PERIOD_S
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT

HOURS_PER_YEAR = 52 * 7 * 24
MAX_PERIOD_DEVIATION = 0.25
MAX_SLOT_OFFSET = 0.6
"""Two rows share a slot if they are closer than this share of the mean time between rows."""
MIN_CALENDAR_OFFSET = 0.1
"""The same share for a calendar column, whose rows may cover only business hours."""
MIN_CONFLICT_SHARE = 0.15
MIN_ROTATION_SHARE = 0.6
NEIGHBOR_COUNT = 11
"""The steps on each side of a label's change that give a measurement's usual step."""


class ColumnSample(NamedTuple):
    """Cells of one column, sorted by id and then by time. Text is replaced by numbers."""

    id_indices: IndexArray
    times: FloatArray
    values: FloatArray


def compute_conflict_share(
    column: ColumnSample, is_text: bool, has_dates: bool, measurements: Sequence[FloatArray] = ()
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
    may_be_calendar = (periods >= MIN_CALENDAR_PERIOD_S) | (not has_dates)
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


def has_recurring_runs(column: ColumnSample, has_dates: bool) -> bool:
    """Whether the values hold for runs of rows and return later, as those of an attribute do."""
    id_indices, _, labels = column
    run_count = 1 + np.count_nonzero((np.diff(id_indices) != 0) | (np.diff(labels) != 0))
    series_count = len(np.unique(id_indices + 1j * labels))
    return bool(series_count < run_count <= len(labels) / 4) and not compute_conflict_share(
        column, True, has_dates
    )


def has_simultaneous_values(column: ColumnSample) -> bool:
    """Whether most changes of `column` are between rows with the same time."""
    is_change = (np.diff(column.id_indices) == 0) & (np.diff(column.values) != 0)
    return bool(3 * np.count_nonzero(is_change & (np.diff(column.times) == 0)) > np.count_nonzero(is_change))


def find_consecutive_runs(column: ColumnSample) -> tuple[IndexArray, IndexArray] | None:
    """If most ids have several long runs and no value returns, return the changes and the run lengths."""
    id_indices, _, labels = column
    is_first = np.diff(id_indices, prepend=-1) != 0
    starts = np.flatnonzero(is_first | (np.diff(labels, prepend=np.nan) != 0))
    changes, lengths = starts[~is_first[starts]], np.diff(starts, append=len(labels))
    if (
        2 * len(np.unique(id_indices[changes])) <= np.count_nonzero(is_first)
        or np.median(lengths) < MIN_OBSERVATION_COUNT
        or len(np.unique(id_indices[starts] + 1j * labels[starts])) < len(starts)
    ):
        return None
    return changes, lengths


def has_jumps_at(changes: IndexArray, times: FloatArray, values: FloatArray) -> bool:
    """Whether `values` move much faster into most rows of `changes` than near them. A reset is no jump."""
    offsets = np.r_[-NEIGHBOR_COUNT:0, 1 : NEIGHBOR_COUNT + 1]
    neighbors = np.clip(changes[:, None] + offsets, 0, len(values) - 1)
    steps, durations = np.abs(np.diff(values, prepend=np.nan)), np.diff(times, prepend=times[0])
    usual_steps, usual_durations = np.fmax.reduce(steps[neighbors], axis=1), durations[neighbors].max(axis=1)
    is_jump = steps[changes] * usual_durations > MIN_JUMP_RATIO * usual_steps * durations[changes]
    is_jump &= (usual_steps > 0) & (np.abs(values[changes]) > usual_steps)
    return bool(2 * np.count_nonzero(is_jump) > len(changes))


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


def _has_jumps(values: FloatArray, lag: int) -> bool:
    """Whether adjacent values differ much more than those that are `lag` rows apart."""
    values = values[~np.isnan(values)]
    lagged_difference = np.abs(values[lag:] - values[:-lag]).mean() if len(values) > lag else 0
    return bool(0 < MIN_JUMP_RATIO * lagged_difference < np.abs(np.diff(values)).mean())
