"""Recognizes, by the times of its rows, a column that separates several series within one id.

An attribute such as a status changes from one poll to the next. An id such as a port changes within the
time that each of its values takes to recur.
"""

import numpy as np

from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray

MAX_CHANGE_DELAY = 0.6
"""As a share of the time to recur. Among several series, every second change takes half of it or less."""
MIN_EVENNESS_GAIN = 1.5


def has_interleaved_labels(times: FloatArray, labels: FloatArray) -> bool:
    if (
        labels.min() == labels.max()
        or len(recurrences := _compute_recurrences(times, labels)) < 2 * MIN_CONFLICT_COUNT
    ):
        return False
    order = np.argsort(times, kind="stable")
    change_delays = np.diff(times[order])[np.diff(labels[order]) != 0]
    period, lower_quartile, upper_quartile = np.quantile(recurrences, [0.1, 0.25, 0.75])
    conflict_count = np.count_nonzero(change_delays < MAX_CHANGE_DELAY * period)
    # The values of an attribute that has many recur after a random time, and those of an id periodically.
    return bool(conflict_count >= MIN_CONFLICT_COUNT and 2 * lower_quartile >= upper_quartile)


def has_uneven_times(times: FloatArray) -> bool:
    return _compute_evenness(np.diff(np.sort(times, kind="stable"))) * MIN_EVENNESS_GAIN < 1


def explains_uneven_times(times: FloatArray, labels: FloatArray) -> bool:
    """A stricter test, for columns that may be cyclic measurements, such as the hour of the day."""
    if (labels != np.rint(labels)).any() or len(np.unique(labels)) * MIN_CONFLICT_COUNT > len(labels):
        return False
    if not has_interleaved_labels(times, labels):
        return False
    # Repeated rows are not a sign of an id.
    distinct_times = np.unique(times + 1j * labels).real
    merged_evenness = _compute_evenness(np.diff(distinct_times))
    return _compute_evenness(_compute_recurrences(times, labels)) > MIN_EVENNESS_GAIN * merged_evenness


def _compute_recurrences(times: FloatArray, labels: FloatArray) -> FloatArray:
    """Return the time from each row to the next later one with its label."""
    order = np.lexsort((times, labels))
    differences = np.diff(times[order])[np.diff(labels[order]) == 0]
    return np.asarray(differences[differences > 0])


def _compute_evenness(differences: FloatArray) -> float:
    """Return 1 for equal differences, and nearly 0 if a quarter of them are much shorter than the rest."""
    if not differences.any():
        return 0.0
    return float(np.quantile(differences, 0.25) / differences.mean())
