"""Replaces the outliers and outages in a forecast's history. See journal/forecast-outliers.md.

A window is normalized by its last value and by its mean absolute deviation. One outlier can set either, and
the usual values are then clipped, or too close together for the model to resolve.
"""

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting.series import FloatArray, invert_log_scale

TRIMMED_SHARE = 1 / 40
"""The usual range omits this share of the values at each end. More than that normalize to at most 20."""
RECENT_SLOT_COUNT = 12
MAX_RECENT_DISTANCE = 2.0
MAX_EARLIER_DISTANCE = 20.0
"""Both are distances from the usual range, in multiples of that range."""
MIN_LEVEL_LENGTH = 4
"""This many outliers at the end of the history are a new level."""
MAX_PERIOD_ERROR = 2
"""In slots, between the starts of peaks that recur."""

Mask = NDArray[np.bool_]


def replace_outliers(history: FloatArray, log_scale: bool) -> FloatArray:
    """Each outlier repeats the value before it, as a gap does. `history` has one window per row."""
    if log_scale:
        history = _fill_gaps(history, _mark_outage(history))
        history = _fill_gaps(history, _mark_outliers(invert_log_scale(history), includes_earlier=False))
    return _fill_gaps(history, _mark_outliers(history))


def _fill_gaps(history: FloatArray, is_gap: Mask) -> FloatArray:
    if not is_gap.any():
        return history
    indices = np.where(is_gap, is_gap.argmin(axis=1, keepdims=True), np.arange(history.shape[1]))
    return np.take_along_axis(history, np.maximum.accumulate(indices, axis=1), axis=1)


def _mark_outliers(history: FloatArray, includes_earlier: bool = True) -> Mask:
    trimmed_count = int(TRIMMED_SHARE * history.shape[1])
    low, high = np.hsplit(np.sort(history)[:, [trimmed_count, -1 - trimmed_count]], 2)
    distances = np.maximum(history - high, low - history)
    is_distant = np.asarray(distances > MAX_RECENT_DISTANCE * (high - low))
    if not is_distant.any():
        return is_distant
    is_outlier = np.asarray(distances > MAX_EARLIER_DISTANCE * (high - low)) & includes_earlier
    is_start = _mark_run_starts(is_outlier)
    for row in np.flatnonzero(is_start.sum(axis=1) > 1).tolist():
        is_outlier[row] &= not _is_recurring(np.flatnonzero(is_start[row]), int(is_outlier[row].sum()))
    is_outlier[:, -RECENT_SLOT_COUNT:] |= is_distant[:, -RECENT_SLOT_COUNT:]
    is_last_run = np.logical_and.accumulate(is_distant[:, ::-1], axis=1)[:, ::-1]
    is_level = is_last_run & (is_last_run.sum(axis=1, keepdims=True) >= MIN_LEVEL_LENGTH)
    return np.asarray(is_outlier & ~is_level)


def _is_recurring(starts: NDArray[np.intp], value_count: int) -> bool:
    """Two runs show no period, so they count only if each has several values on average."""
    return value_count >= 4 if len(starts) == 2 else bool(np.ptp(np.diff(starts)) <= MAX_PERIOD_ERROR)


def _mark_outage(history: FloatArray) -> Mask:
    """Mark one run that has ended, is far below all other values, and is at most half of its row."""
    ordered = np.sort(history)
    gaps = np.diff(ordered[:, : history.shape[1] // 2 + 1], prepend=ordered[:, :1])
    low = np.take_along_axis(ordered, indices := gaps.argmax(axis=1, keepdims=True), axis=1)
    is_low = history < low
    is_far = np.take_along_axis(gaps, indices, axis=1) > MAX_RECENT_DISTANCE * (ordered[:, -1:] - low)
    has_one_run = _mark_run_starts(is_low).sum(axis=1, keepdims=True) == 1
    return np.asarray(is_low & is_far & has_one_run & ~is_low[:, -1:])


def _mark_run_starts(is_member: Mask) -> Mask:
    return np.asarray(np.diff(is_member.astype(np.int8), axis=1, prepend=0) > 0)
