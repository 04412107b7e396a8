"""Recognizes cumulative counters, such as SNMP's octet counts, and computes their increases."""

import enum
import re

import numpy as np
from numpy.typing import NDArray

from livestage.feed.csv_reader.cells import FloatArray

COUNTER_MODULI = (2.0**32, 2.0**64)
MAX_WRAP_RATE_RATIO = 2.0
"""A decrease is a wrap if it implies at most this multiple of the highest rate near it, and else a reset."""
NEIGHBOR_COUNT = 8
FAILED_POLL = -1
"""Unlike 0, it is never a counter's value."""
CLOCK_CHANGE_S = 3600
MAX_REPEAT_DELAY = 0.05
"""Polls within this share of an interval have almost the same value, unless the clock was changed."""
MAX_FIRST_INCREASE_RATIO = 100
"""An increase from a leading 0 above this multiple of all later ones follows a failed poll."""
MIN_INCREASE_COUNT = 12
MIN_CHANGE_COUNT = 3
"""Fewer increases or decreases are no evidence."""
MIN_INCREASE_SHARE = 0.1
"""A series changes rarely if a smaller share of its rows are increases."""
MAX_WRAPPED_VARIATION = 0.8
MIN_ALIASED_INCREASE = 0.9
"""As a share of 2^32. A saturated link of 100 Mbps reaches 0.87 in five minutes."""
MIN_ALIASING_COUNT = 2
"""One peak above 2^32 a poll crosses that rate twice."""
MAX_REGULAR_INTERVAL_RATIO = 1.5
MIN_INCREASES_PER_RESET = 10
MIN_INCREASES_PER_DIP = 100
"""A dip is a decrease by less than half. Gauges have many, and counters only after two close resets."""

_DIRECTION = r"(out|rx|tx|sent|recv|received?|transmit(ted)?|read|written)"
_COUNTER_NAME = re.compile(
    r"(^|_)if_?(hc)?_?(in|out)_?(octets|[a-z]*_?pkts|errors|discards)$|counter$|cumulative"
)
_FLOW_NAME = re.compile(
    r"octets|pkts|packets|errors|discards|drops|requests|counter|(bytes|seconds)_total|"
    rf"(^in|(^|_){_DIRECTION})_?bytes|bytes_?(in|{_DIRECTION})$"
)
_RATE_NAME = re.compile(r"(^|_)(rate|ratio|percent|pct|per|s|sec|delta|max|limit|active|pending)(_|$)")


class Trend(enum.Enum):
    RISING = enum.auto()
    """Apart from wraps, failed polls and rare resets."""
    WRAPPING = enum.auto()
    """Like a 32-bit counter that wraps every few polls, or more often."""
    FLUCTUATING = enum.auto()
    UNKNOWN = enum.auto()


def is_counter_name(metric: str) -> bool:
    """Whether a part of `metric` says that it is cumulative."""
    return _matches_name(_COUNTER_NAME, metric)


def is_flow_name(metric: str) -> bool:
    """Whether a part of `metric` names a flow, which may be accumulated or per interval."""
    return _matches_name(_FLOW_NAME, metric)


def is_64_bit_name(metric: str) -> bool:
    return re.search(r"if_?hc_?(in|out)", metric) is not None


def compute_increases(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the increase from each value to the next, or NaN if unknown. `times` increase strictly."""
    is_failed = _mark_failed_polls(values)
    values = np.where(is_failed, 0, values)
    increases, durations = np.diff(values), np.diff(times)
    decreases = np.flatnonzero(increases < 0)
    modulus = next((modulus for modulus in COUNTER_MODULI if values.max() <= modulus), np.inf)
    wrapped = increases[decreases] + modulus
    is_wrap = wrapped <= MAX_WRAP_RATE_RATIO * _compute_highest_increases(times, values, decreases)
    is_wrap &= values[decreases + 1] > 0
    changes = np.flatnonzero(increases)
    increases[decreases] = np.where(is_wrap, wrapped, np.nan)
    # A failed poll looks like a reset, but the next change restores the counter's whole total.
    for index in np.flatnonzero(np.isnan(increases[changes])):
        reset, end = changes[index], changes[index + 1] + 1 if index + 1 < len(changes) else len(increases)
        was_rising = values[reset] > values[max(reset - 1, 0)]
        if values[end] >= values[reset] or (was_rising and values[reset + 1] <= 0):
            increases[reset:end] = np.nan
    if len(changes) and values[0] <= 0:
        highest_increase = np.nanmax(increases[changes[1:]], initial=1)
        if increases[changes[0]] > MAX_FIRST_INCREASE_RATIO * highest_increase:
            # A counter that is mostly idle afterwards was idle before, whether or not those polls failed.
            is_idle = 2 * (len(changes) - 1) <= len(increases) - 1 - changes[0]
            increases[changes[0] if is_idle else 0 : changes[0] + 1] = np.nan
    increases[is_failed[1:] | is_failed[:-1]] = np.nan
    # Missed polls can hide a whole wrap.
    missed = np.flatnonzero(_mark_missed_polls(durations))
    increases[missed[_compute_highest_increases(times, values, missed) >= modulus]] = np.nan
    return increases


def _mark_failed_polls(values: FloatArray) -> NDArray[np.bool_]:
    """An unsigned 64-bit field has 2^64 - 1 for `FAILED_POLL`, which `float64` rounds to 2^64."""
    return np.asarray((values == FAILED_POLL) | (values == COUNTER_MODULI[1]))


def add_wraps_within_slots(
    times: FloatArray, values: FloatArray, starts: NDArray[np.intp], increases: FloatArray
) -> FloatArray:
    """Return the `increases` between the polls `starts`, with the wraps that only the other polls show."""
    if values.max() >= COUNTER_MODULI[0] or len(starts) < 2:
        return increases
    indices = np.flatnonzero(np.diff(times[: starts[-1] + 1], prepend=-np.inf))
    parts = compute_increases(times[indices], values[indices])
    sums = np.add.reduceat(parts, np.searchsorted(indices, starts[:-1]))
    return np.where(sums >= COUNTER_MODULI[0], sums, increases)


def mark_repeated_slots(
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


def mark_skipped_hours(
    durations_s: FloatArray, increases: FloatArray, interval_s: float
) -> NDArray[np.bool_]:
    """Mark the steps that gain one interval's increase in an hour more, as local time does in spring."""
    is_longer = np.abs(durations_s - interval_s - CLOCK_CHANGE_S) < min(interval_s, CLOCK_CHANGE_S) / 2
    limits = np.roll(increases, 1) * np.sqrt(durations_s / interval_s)
    return np.asarray(is_longer & (increases < limits) & (interval_s <= CLOCK_CHANGE_S))


def classify_trend(times: FloatArray, values: FloatArray) -> Trend:
    """`times` are sorted."""
    times, values = _select_valid_polls(times, values)
    if len(values) <= MIN_CHANGE_COUNT:
        return Trend.UNKNOWN
    steps = np.diff(values)
    # Any sequence is a counter that wraps in every interval, so only a wrap from high to low is evidence.
    is_reset = (steps < 0) & ~(compute_increases(times, values) < -steps)
    increase_count, reset_count = np.count_nonzero(steps > 0), np.count_nonzero(is_reset)
    dip_count = np.count_nonzero(is_reset & (values[1:] > values[:-1] / 2))
    has_many_resets = reset_count * MIN_INCREASES_PER_RESET > increase_count
    has_many_dips = dip_count >= MIN_CHANGE_COUNT and dip_count * MIN_INCREASES_PER_DIP > increase_count
    if has_many_dips or (has_many_resets and reset_count >= MIN_CHANGE_COUNT) or values.min() < 0:
        return Trend.WRAPPING if _may_wrap_often(values) else Trend.FLUCTUATING
    # The first rows of traffic on an idle link may rise by chance.
    min_increase_count = MIN_CHANGE_COUNT if np.median(values) else MIN_INCREASE_COUNT
    is_rising = increase_count >= max(min_increase_count, int(dip_count) * MIN_INCREASES_PER_RESET)
    return Trend.RISING if is_rising else Trend.UNKNOWN


def has_varying_increases(times: FloatArray, values: FloatArray) -> bool:
    """Whether rising `values` increase often and by varying amounts, as a counter of traffic does."""
    increase_count = np.count_nonzero(np.diff(values) > 0)
    is_frequent = increase_count >= max(MIN_INCREASE_COUNT, MIN_INCREASE_SHARE * len(values))
    return bool(is_frequent) and not is_linear(times, values)


def is_linear(times: FloatArray, values: FloatArray) -> bool:
    """Whether `values` rise by a constant per row or per time, as a row number or an uptime does."""
    times, values = _select_valid_polls(times, values)
    steps, durations = np.diff(values), np.diff(times)
    steps, durations = steps[steps >= 0], durations[steps >= 0]
    resolutions = (10.0**-digits for digits in range(7) if (values == values.round(digits)).all())
    rounding_error = 1.5 * next(resolutions, 0.0)
    return bool(steps.all()) and any(
        np.isclose(steps, expected, rtol=1e-6, atol=rounding_error).mean() > 0.9
        for expected in (np.median(steps), np.median(steps / durations) * durations)
    )


def may_wrap_repeatedly(times: FloatArray, values: FloatArray) -> bool:
    """Whether a 32-bit counter's increase per poll seems to cross a multiple of 2^32.

    Modulo 2^32, it then jumps between almost 2^32 and a small value. An isolated dip is no evidence.
    """
    if not 0.5 < values.max() / COUNTER_MODULI[0] < 1:
        return False
    times, values = _select_valid_polls(times, values)
    if len(values) <= MIN_CHANGE_COUNT:
        return False
    shares = np.where(_mark_missed_polls(np.diff(times)), np.nan, np.diff(values) / COUNTER_MODULI[0] % 1)
    lower, higher = np.minimum(shares[:-2], shares[2:]), np.maximum(shares[:-2], shares[2:])
    is_aliased = (shares[1:-1] > MIN_ALIASED_INCREASE) & (higher > 0.5) & (shares[1:-1] - lower > 0.5)
    # Between consecutive resets, the value is below the increase of one poll.
    may_be_reset = values[1:-2] / COUNTER_MODULI[0] < MAX_WRAP_RATE_RATIO * lower
    return bool(np.count_nonzero(is_aliased) >= MIN_ALIASING_COUNT and (is_aliased & ~may_be_reset).any())


def _mark_missed_polls(durations: FloatArray) -> NDArray[np.bool_]:
    return np.greater(durations, MAX_REGULAR_INTERVAL_RATIO * np.median(durations))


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


def _matches_name(pattern: re.Pattern[str], metric: str) -> bool:
    return any(pattern.search(name) and not _RATE_NAME.search(name) for name in metric.split("/"))


def _select_valid_polls(times: FloatArray, values: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Omit repeated times, the value -1, and the value 0 if it is rare enough to be a failed poll."""
    is_valid, is_failed = (np.diff(times, prepend=-np.inf) > 0) & ~_mark_failed_polls(values), values == 0
    if is_failed.mean() < 1 / 3:
        is_valid &= ~is_failed
    return times[is_valid], values[is_valid]


def _may_wrap_often(values: FloatArray) -> bool:
    """Whether `values` fill the 32-bit range evenly, or vary more than their increases modulo 2^32 do."""
    shares = values / COUNTER_MODULI[0]
    if shares.min() < 0 or not 0.5 < shares.max() < 1:
        return False
    steps = np.diff(shares)
    # The Kolmogorov-Smirnov bound at 0.1%. Independent uniform values have a mean step of 1/3.
    distance = np.abs(np.sort(shares) - np.linspace(0, 1, len(shares))).max()
    is_uniform = bool(distance < 2 / np.sqrt(len(shares)) and np.abs(steps).mean() > 0.2)
    return is_uniform or bool(
        np.abs(np.diff(steps % 1)).mean() < MAX_WRAPPED_VARIATION * np.abs(steps).mean()
    )
