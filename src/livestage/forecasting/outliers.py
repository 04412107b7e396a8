"""Replaces the outliers in a forecast's history. See journal/forecast-outliers.md.

A window is normalized by its last value and by its mean absolute deviation. One outlier can set either, and
the usual values are then clipped, or too close together for the model to resolve.
"""

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting.series import FloatArray

TRIMMED_SHARE = 1 / 40
"""The usual range omits this share of the values at each end. More than that normalize to at most 20."""
RECENT_SLOT_COUNT = 12
MAX_RECENT_DISTANCE = 3.0
MAX_EARLIER_DISTANCE = 20.0
"""Both are distances from the usual range, in multiples of that range."""
MIN_PATTERN_LENGTH = 4
"""This many outliers are a new level if they end the history, and a recurring peak in separate runs."""


def replace_outliers(history: FloatArray) -> FloatArray:
    """Each outlier repeats the value before it, as a gap does. `history` has one window per row."""
    trimmed_count = int(TRIMMED_SHARE * history.shape[1])
    low, high = np.hsplit(np.sort(history)[:, [trimmed_count, -1 - trimmed_count]], 2)
    distances = np.maximum(history - high, low - history)
    is_distant = distances > MAX_RECENT_DISTANCE * (high - low)
    if not is_distant.any():
        return history
    is_outlier = distances > MAX_EARLIER_DISTANCE * (high - low)
    is_outlier &= (is_outlier.sum(axis=1, keepdims=True) < MIN_PATTERN_LENGTH) | _has_one_run(is_outlier)
    is_outlier[:, -RECENT_SLOT_COUNT:] |= is_distant[:, -RECENT_SLOT_COUNT:]
    is_last_run = np.logical_and.accumulate(is_distant[:, ::-1], axis=1)[:, ::-1]
    is_outlier &= ~(is_last_run & (is_last_run.sum(axis=1, keepdims=True) >= MIN_PATTERN_LENGTH))
    first_indices = is_outlier.argmin(axis=1, keepdims=True)
    indices = np.maximum.accumulate(np.where(is_outlier, first_indices, np.arange(history.shape[1])), axis=1)
    return np.take_along_axis(history, indices, axis=1)


def _has_one_run(is_outlier: NDArray[np.bool_]) -> NDArray[np.bool_]:
    changes = np.diff(is_outlier.astype(np.int8), axis=1, prepend=0)
    return np.asarray((changes > 0).sum(axis=1, keepdims=True) == 1)
