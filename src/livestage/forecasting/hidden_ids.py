"""Recognizes columns that may separate several series within one id.

The values of an id are interleaved, each with a regular period, or consecutive, each in one time range.
A measurement can have these patterns too, so a numeric column needs one more sign of an id.
"""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from livestage.forecasting.counters import is_counter_name
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray
from livestage.forecasting.series_columns import Role
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT

MAX_CHANGE_DELAY = 0.6
"""As a share of the time to recur. Among several series, every second change takes half of it or less."""
MIN_JUMP_RATIO = 3.0

_CALENDAR_NAME = re.compile(
    r"(.*_)?(minute|hour|hr|day|date|dow|dayofweek|weekday|weekend|holiday|week|month|quarter|season|year)(_.*)?"
)
_STATE_NAME = re.compile(r".*(status|state|version|firmware|speed|note|comment)s?")


class SortedColumn(NamedTuple):
    """One column of one id, sorted by time. Text is replaced by checksums."""

    name: str
    role: str
    times: FloatArray
    values: FloatArray


def find_hidden_ids(columns: Sequence[SortedColumn]) -> list[SortedColumn]:
    """`columns` are in the order of the table."""
    candidates: list[tuple[SortedColumn, bool]] = []
    measurements: list[SortedColumn] = []
    for column in columns:
        if column.values.min() == column.values.max() or _CALENDAR_NAME.fullmatch(column.name):
            continue
        if _has_id_pattern(column):
            candidates.append((column, not measurements))
        elif column.role == Role.VALUE:
            measurements.append(column)
    value_names = {column.name for column in columns if column.role == Role.VALUE}
    return [
        column
        for column, precedes_measurements in candidates
        if value_names != {column.name}
        and (
            column.role == Role.TEXT_LABEL
            or _has_uneven_offsets(column)
            or any(precedes_measurements or _explains_jumps(column, other) for other in measurements)
        )
    ]


def _has_id_pattern(column: SortedColumn) -> bool:
    row_counts = np.unique(column.values, return_counts=True)[1]
    if column.role != Role.TEXT_LABEL and row_counts.mean() < MIN_CONFLICT_COUNT:
        return False
    change_delays = _compute_change_differences(column.times, column.values)
    if len(change_delays) == len(row_counts) - 1:
        # A state that has changed once, and a counter of rare events, have consecutive values too.
        is_attribute = _STATE_NAME.fullmatch(column.name) or is_counter_name(column.name)
        return not is_attribute and int((row_counts >= MIN_OBSERVATION_COUNT).sum()) > 1
    if len(recurrences := _compute_recurrences(column)) < 2 * MIN_CONFLICT_COUNT:
        return False
    period, lower_quartile, upper_quartile = np.quantile(recurrences, [0.1, 0.25, 0.75])
    conflict_count = np.count_nonzero(change_delays < MAX_CHANGE_DELAY * period)
    # The values of an attribute that has many recur after a random time, and those of an id periodically.
    return bool(conflict_count >= MIN_CONFLICT_COUNT and 2 * lower_quartile >= upper_quartile)


def _has_uneven_offsets(column: SortedColumn) -> bool:
    """Whether the values follow each other sooner than if they were spread evenly over their period."""
    if not len(recurrences := _compute_recurrences(column)):
        return False
    even_delay = np.median(recurrences) / len(np.unique(column.values))
    change_delays = _compute_change_differences(column.times, column.values)
    return bool(np.quantile(change_delays, 0.25) < MAX_CHANGE_DELAY * even_delay)


def _explains_jumps(column: SortedColumn, measurement: SortedColumn) -> bool:
    """Whether `measurement` changes much more between the values of `column` than within each."""
    values = np.interp(column.times, measurement.times, measurement.values)
    between = np.abs(_compute_change_differences(values, column.values)).mean()
    within = np.abs(_compute_label_differences(values, column.values)).mean()
    return bool(between > max(MIN_JUMP_RATIO * within, values.std()))


def _compute_recurrences(column: SortedColumn) -> FloatArray:
    """Return the time from each row to the next later one with its value."""
    differences = _compute_label_differences(column.times, column.values)
    return np.asarray(differences[differences > 0])


def _compute_change_differences(values: FloatArray, labels: FloatArray) -> FloatArray:
    """Return the differences of `values` between adjacent rows with different labels."""
    return np.asarray(np.diff(values)[np.diff(labels) != 0])


def _compute_label_differences(values: FloatArray, labels: FloatArray) -> FloatArray:
    """Return the differences of `values` from each row to the next with its label."""
    order = np.argsort(labels, kind="stable")
    return np.asarray(np.diff(values[order])[np.diff(labels[order]) == 0])
