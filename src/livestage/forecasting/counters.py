"""Computes the increases of cumulative counters, such as SNMP's octet counts."""

import numpy as np
from numpy.typing import NDArray

MODULUS = 2.0**32
FAILED_POLLS = (-1.0, 2.0**32 - 1, 2.0**64)
"""-1 in a signed or an unsigned field. `float64` rounds 2^64 - 1 to 2^64."""
MAX_WRAP_RATE_RATIO = 2.0
"""A decrease is a wrap if it implies at most this multiple of the highest rate near it, and else a reset."""
MAX_SLOW_INCREASE = MODULUS / 16
"""Lower increases hide a wrap only if the true rate is constant within 6%, just above a multiple of 2^32."""
NEIGHBOR_COUNT = 8
MAX_REPEAT_DELAY = 0.05
"""Polls within this share of an interval have almost the same value, unless the clock was changed."""
MAX_FIRST_INCREASE_RATIO = 100
"""An increase from a leading 0 above this multiple of all later ones follows a failed poll."""
MAX_REGULAR_INTERVAL_RATIO = 1.5

FloatArray = NDArray[np.float64]


def compute_slot_increases(
    times: FloatArray, values: FloatArray, starts: NDArray[np.intp], interval: float, can_wrap: bool
) -> FloatArray:
    """Return the increase per `interval` between the slots, whose first polls are `starts`, or NaN."""
    increases, durations = compute_increases(times[starts], values[starts], can_wrap), np.diff(times[starts])
    if len(starts) < len(values):
        if can_wrap:
            increases = _add_wraps_within_slots(times, values, starts, increases)
        is_repeated = _mark_repeated_slots(times, values, starts, interval)
        increases[is_repeated[1:] | is_repeated[:-1]] = np.nan
    # Missed polls can hide a reset or a wrap, and look like the hour that local time skips.
    is_missed = durations > MAX_REGULAR_INTERVAL_RATIO * interval
    if np.count_nonzero(is_missed) >= NEIGHBOR_COUNT:
        is_period = _mark_steady_durations(durations)
        if can_wrap:
            highest_rate = np.nanmax((increases / durations)[~is_missed], initial=0)
            is_period &= MAX_WRAP_RATE_RATIO * highest_rate * durations < MODULUS
        is_missed &= ~is_period
    increases[is_missed] = np.nan
    return np.asarray(increases * (interval / durations))


def compute_increases(times: FloatArray, values: FloatArray, can_wrap: bool) -> FloatArray:
    """Return the increase from each value to the next, or NaN if unknown. `times` increase strictly."""
    is_failed = mark_failed_polls(values)
    values = np.where(is_failed, 0, values)
    increases = np.diff(values)
    decreases, changes = np.flatnonzero(increases < 0), np.flatnonzero(increases)
    wrapped = increases[decreases] + (MODULUS if can_wrap and values.max() < MODULUS else np.inf)
    is_wrap = wrapped <= MAX_WRAP_RATE_RATIO * _compute_highest_increases(times, values, decreases)
    increases[decreases] = np.where(is_wrap & (values[decreases + 1] > 0), wrapped, np.nan)
    # A failed poll looks like a reset, but the next change restores the counter's whole total.
    is_reset = np.isnan(increases[changes])
    resets, ends = changes[is_reset], np.append(changes + 1, len(increases))[1:][is_reset]
    was_rising = values[resets] > values[np.maximum(resets - 1, 0)]
    is_restored = (values[ends] >= values[resets]) | (was_rising & (values[resets + 1] <= 0))
    start_counts, end_counts = (
        np.bincount(item[is_restored], minlength=len(values)) for item in (resets, ends)
    )
    increases[np.cumsum(start_counts - end_counts)[:-1] > 0] = np.nan
    if len(changes) and values[0] <= 0:
        highest_increase = np.nanmax(increases[changes[1:]], initial=1)
        if increases[changes[0]] > MAX_FIRST_INCREASE_RATIO * highest_increase:
            # A counter that is mostly idle afterwards was idle before, whether or not those polls failed.
            is_idle = 2 * (len(changes) - 1) <= len(increases) - 1 - changes[0]
            increases[changes[0] if is_idle else 0 : changes[0] + 1] = np.nan
    increases[is_failed[1:] | is_failed[:-1]] = np.nan
    return increases


def compute_wrapping_increase(times: FloatArray, values: FloatArray) -> float | None:
    """Return the highest increase of a poll, or `None` if the counter never wraps at 2^32."""
    is_distinct = np.diff(times, prepend=-np.inf) > 0
    times, values = times[is_distinct], values[is_distinct]
    if not (is_decrease := np.diff(values) < 0).any():
        return None
    increases, durations = compute_increases(times, values, can_wrap=True), np.diff(times)
    if np.isnan(increases[is_decrease]).all():
        return None
    is_regular = durations <= MAX_REGULAR_INTERVAL_RATIO * np.median(durations)
    return float(np.nanmax(increases[is_regular], initial=0))


def mark_failed_polls(values: FloatArray) -> NDArray[np.bool_]:
    return np.asarray((values == FAILED_POLLS[0]) | (values == FAILED_POLLS[1]) | (values == FAILED_POLLS[2]))


def _mark_steady_durations(durations: FloatArray) -> NDArray[np.bool_]:
    """Mark the runs of `NEIGHBOR_COUNT` similar durations, which show a poll period and no missed polls."""
    windows = np.lib.stride_tricks.sliding_window_view(durations, NEIGHBOR_COUNT)
    is_steady = windows.max(axis=1) < MAX_REGULAR_INTERVAL_RATIO * windows.min(axis=1)
    return np.asarray(np.convolve(is_steady, np.ones(NEIGHBOR_COUNT)) > 0)


def _add_wraps_within_slots(
    times: FloatArray, values: FloatArray, starts: NDArray[np.intp], increases: FloatArray
) -> FloatArray:
    """Return the `increases` between the polls `starts`, with the wraps that only the other polls show."""
    if len(starts) < 2:
        return increases
    indices = np.flatnonzero(np.diff(times[: starts[-1] + 1], prepend=-np.inf))
    parts = compute_increases(times[indices], values[indices], can_wrap=True)
    sums = np.add.reduceat(parts, np.searchsorted(indices, starts[:-1]))
    return np.where(sums >= MODULUS, sums, increases)


def _mark_repeated_slots(
    times: FloatArray, values: FloatArray, starts: NDArray[np.intp], interval: float
) -> NDArray[np.bool_]:
    """Mark the slots with polls from different instants, as in the hour that local time repeats in autumn."""
    lowest, highest = np.minimum.reduceat(values, starts), np.maximum.reduceat(values, starts)
    is_instant = np.maximum.reduceat(times, starts) - times[starts] < MAX_REPEAT_DELAY * interval
    is_repeated = is_instant & (4 * (highest - lowest) > np.abs(np.diff(lowest, append=np.inf)))
    is_interleaved = (lowest[:-1] < lowest[1:]) & (lowest[1:] < highest[:-1]) & (highest[:-1] < highest[1:])
    is_interleaved &= np.diff(starts) <= 2  # With more polls, it is a faster poller of a counter that wraps.
    return np.asarray(
        (is_repeated & (lowest > 0)) | np.append(is_interleaved, False) | np.append(False, is_interleaved)
    )


def _compute_highest_increases(
    times: FloatArray, values: FloatArray, indices: NDArray[np.intp]
) -> FloatArray:
    """Return the increases of the intervals `indices` at the highest rate near each."""
    increases, durations = np.diff(values), np.diff(times)
    # The step after a decrease, and one from 0, may be the return from a failed poll.
    offsets = np.r_[-NEIGHBOR_COUNT:0, 2 : NEIGHBOR_COUNT + 1]
    neighbors = np.clip(indices[:, None] + offsets, 0, len(increases) - 1)
    rates: FloatArray = (increases[neighbors] * (values[neighbors] > 0) / durations[neighbors]).max(axis=1)
    return rates * durations[indices]
