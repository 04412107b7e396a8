"""Replaces the outliers and outages in a forecast's history. See journal/forecast-outliers.md.

A window is normalized by its last value and by its mean absolute deviation. One outlier can set either, and
the usual values are then clipped, or too close together for the model to resolve.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting.series import SEASONS_S, FloatArray, Series, invert_log_scale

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
MIN_INEXACT_SEASON_LENGTH = 12
"""In slots. From this length, a seasonal value can be one slot early or late."""
MAX_SEASON_COUNT = 7
"""A value is compared with this many earlier and later days or weeks."""
MAX_OUTAGE_COUNT = 4
"""In one history. A series with more low runs is intermittent."""
MAX_SURGE_SHARE = 0.1
"""Of a history. More values than that belong in a forecast's upper quantile."""

Mask = NDArray[np.bool_]
Origins = Sequence[tuple[Series, int]]
"""For each row, its series on the model's scale, and the slot after its history."""


def mark_outliers(history: FloatArray, log_scale: bool, origins: Origins = ()) -> Mask:
    """`history` has one window per row. `origins` show which values recur daily or weekly."""
    values = invert_log_scale(history) if log_scale else history
    is_outlier = _mark_surges(values, origins, history)
    if log_scale:
        is_outlier |= _mark_outages(fill_gaps(history, is_outlier), origins)
        is_outlier |= _mark_distant_values(fill_gaps(values, is_outlier), origins, includes_earlier=False)
    is_distant = _mark_distant_values(history := fill_gaps(history, is_outlier), origins)
    for row in np.flatnonzero(is_distant[:, :-RECENT_SLOT_COUNT].any(axis=1)).tolist() if origins else ():
        is_seasonal = _mark_seasonal(history[row], is_distant[row], *origins[row])
        is_distant[row, :-RECENT_SLOT_COUNT] &= ~is_seasonal[:-RECENT_SLOT_COUNT]
    return is_outlier | is_distant


def fill_gaps(history: FloatArray, is_gap: Mask) -> FloatArray:
    """Each marked value repeats the value before it."""
    if not is_gap.any():
        return history
    indices = np.where(is_gap, is_gap.argmin(axis=1, keepdims=True), np.arange(history.shape[1]))
    return np.take_along_axis(history, np.maximum.accumulate(indices, axis=1), axis=1)


def _mark_distant_values(history: FloatArray, origins: Origins, includes_earlier: bool = True) -> Mask:
    trimmed_count = int(TRIMMED_SHARE * history.shape[1])
    low, high = np.hsplit(np.sort(history)[:, [trimmed_count, -1 - trimmed_count]], 2)
    distances = np.maximum(history - high, low - history)
    is_distant = np.asarray(distances > MAX_RECENT_DISTANCE * (high - low))
    if not is_distant.any():
        return is_distant
    is_outlier = np.asarray(distances > MAX_EARLIER_DISTANCE * (high - low)) & includes_earlier
    is_start = _mark_run_starts(is_outlier)
    for row in np.flatnonzero(is_start.sum(axis=1) > 1).tolist():
        starts = np.flatnonzero(is_start[row])
        # Two runs show no period. Without times, they count if each has several values on average.
        is_pair = len(starts) == 2 and is_outlier[row].sum() >= 4 and not _has_times(origins, row)
        is_outlier[row] &= not (is_pair or _have_equal_distances(starts))
    is_outlier[:, -RECENT_SLOT_COUNT:] |= is_distant[:, -RECENT_SLOT_COUNT:]
    is_last_run = np.logical_and.accumulate(is_distant[:, ::-1], axis=1)[:, ::-1]
    is_level = is_last_run & (is_last_run.sum(axis=1, keepdims=True) >= MIN_LEVEL_LENGTH)
    return np.asarray(is_outlier & ~is_level)


def _has_times(origins: Origins, row: int) -> bool:
    return bool(origins and origins[row][0].interval_s)


def _have_equal_distances(starts: NDArray[np.intp]) -> bool:
    return len(starts) > 2 and bool(np.ptp(np.diff(starts)) <= MAX_PERIOD_ERROR)


def _mark_outages(history: FloatArray, origins: Origins) -> Mask:
    """Mark the runs that have ended, are far below all other values, and are at most half of their row."""
    ordered = np.sort(history)
    gaps = np.diff(ordered[:, : history.shape[1] // 2 + 1], prepend=ordered[:, :1])
    low = np.take_along_axis(ordered, indices := gaps.argmax(axis=1, keepdims=True), axis=1)
    is_far = np.take_along_axis(gaps, indices, axis=1) > MAX_RECENT_DISTANCE * (ordered[:, -1:] - low)
    is_low = (history < low) & is_far
    is_low &= _mark_run_starts(is_low).sum(axis=1, keepdims=True) <= MAX_OUTAGE_COUNT
    return _mark_irregular_runs(history, is_low, origins)


def _mark_surges(values: FloatArray, origins: Origins, history: FloatArray) -> Mask:
    """Mark the runs that have ended, and are far above all other `values`."""
    ordered = np.sort(values)
    highest = ordered[:, -1 - int(MAX_SURGE_SHARE * values.shape[1]) :]
    is_far = np.diff(highest) > MAX_EARLIER_DISTANCE * (highest[:, :-1] - ordered[:, :1])
    is_high = values > highest[:, :-1].min(axis=1, keepdims=True, where=is_far, initial=np.inf)
    return _mark_irregular_runs(history, is_high, origins)


def _mark_irregular_runs(history: FloatArray, is_member: Mask, origins: Origins) -> Mask:
    """Mark the runs of `is_member` that have ended, and neither have equal distances nor are seasonal.

    None is marked if the history ends on their level, which a few other values can interrupt.
    """
    is_marked = np.zeros_like(is_member)
    is_level = is_member[:, -1] & (is_member[:, -RECENT_SLOT_COUNT:].sum(axis=1) >= MIN_LEVEL_LENGTH)
    for row in np.flatnonzero(is_member.any(axis=1) & ~is_level).tolist():
        starts, stops = np.flatnonzero(np.diff(is_member[row], prepend=False, append=False)).reshape(-1, 2).T
        if _has_times(origins, row) and not _have_equal_distances(starts):
            is_seasonal = _mark_seasonal(history[row], is_member[row], *origins[row])
        elif len(starts) == 1:  # Without times, a second run can be the next night.
            is_seasonal = np.zeros_like(is_member[row])
        else:
            continue
        for run in map(slice, starts, stops[stops < history.shape[1]]):
            is_marked[row, run] = is_seasonal[run].mean() < 0.5
    return is_marked


def _mark_seasonal(history: FloatArray, is_marked: Mask, series: Series, first_target: int) -> Mask:
    """Mark those of `is_marked` whose deviation from the usual values recurs on most days or weeks.

    A model can use no season that is longer than its history. So this reads at most the two contexts that a
    server retains.
    """
    is_seasonal, indices, length = np.zeros_like(is_marked), np.flatnonzero(is_marked), len(history)
    usual = np.median(history[~is_marked])
    for lag in [round(season_s / series.interval_s) for season_s in SEASONS_S] if series.interval_s else ():
        if not 1 < lag <= length:
            continue
        error = int(lag >= MIN_INEXACT_SEASON_LENGTH)
        count = min(2 * length // lag, MAX_SEASON_COUNT)
        lags = lag * np.delete(np.arange(-count, count + 1), count)
        offsets = (indices[:, None] - length + lags)[..., None] + np.arange(-error, error + 1)
        values, is_observed = series.get_values(first_target + offsets)
        is_observed &= (offsets < 0) & (offsets >= -2 * length)
        # By the definition of an outlier, no usual value has this share of its deviation.
        is_similar = (values - usual) / (history[indices, None, None] - usual) > 1 / (1 + MAX_RECENT_DISTANCE)
        similar_counts = (is_similar & is_observed).any(axis=2).sum(axis=1)
        is_seasonal[indices] |= 2 * similar_counts > is_observed.any(axis=2).sum(axis=1)
    # Among many outliers, some are a season apart by chance.
    run_numbers = np.cumsum(np.diff(indices, prepend=-2) > 1)
    seasonal_count = len(set(run_numbers[is_seasonal[indices]].tolist()))
    return is_seasonal & (2 * seasonal_count >= int(run_numbers[-1]))


def _mark_run_starts(is_member: Mask) -> Mask:
    return np.asarray(np.diff(is_member.astype(np.int8), axis=1, prepend=0) > 0)
