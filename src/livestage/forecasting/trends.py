"""Tells cumulative counters from gauges, by the name of their metric and by their values."""

import enum
import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from livestage.feed.schema import Role
from livestage.forecasting.counters import (
    MODULUS,
    compute_increases,
    compute_wrapping_increase,
    mark_failed_polls,
)
from livestage.forecasting.series import FloatArray
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT

MIN_INCREASE_COUNT = 12
MIN_CHANGE_COUNT = 3
"""Fewer increases or decreases are no evidence."""
MIN_INCREASE_SHARE = 0.1
"""A series changes rarely if a smaller share of its rows are increases."""
MAX_WRAPPED_VARIATION = 0.8
MIN_INCREASES_PER_RESET = 10
MIN_INCREASES_PER_DIP = 100
"""A dip is a decrease by less than half. Gauges have many, and counters only after two close resets."""
MAX_EVENT_SHARE = 0.25
"""A flow that is not 0 in a smaller share of its rows counts rare events per interval."""
MIN_CALENDAR_PERIOD_S = 23 * 3600

_DIRECTION = r"(out|rx|tx|sent|recv|received?|transmit(ted)?|read|written)"
_COUNTER_NAME = re.compile(
    r"(^|_)if_?(hc)?_?(in|out)_?(octets|[a-z]*_?pkts|errors|discards)$|counter$|cumulative"
)
_FLOW_NAME = re.compile(
    r"octets|pkts|packets|errors|discards|drops|requests|counter|(bytes|seconds)_total|"
    rf"(^in|(^|_){_DIRECTION})_?bytes|bytes_?(in|{_DIRECTION})$"
)
_RATE_NAME = re.compile(r"(^|_)(rate|ratio|percent|pct|per|s|sec|delta|max|limit|active|pending)(_|$)")
_32_BIT_NAME = re.compile(r"(^|_)if_?(in|out)")


class Sample(NamedTuple):
    """The observations of one series, sorted by time."""

    times: FloatArray
    values: FloatArray


class Trend(enum.Enum):
    RISING = enum.auto()
    """Apart from wraps, failed polls and rare resets."""
    WRAPPING = enum.auto()
    """Like a 32-bit counter that wraps every few polls, or more often."""
    FLUCTUATING = enum.auto()
    UNKNOWN = enum.auto()


def propose_role(metric: str, samples: Sequence[Sample], has_dates: bool, has_counters: bool) -> Role | None:
    """Return the role that the name and most `samples` suggest, or `None` if two fit.

    `has_counters` is whether another metric is a counter. `find_contradiction` checks the result.
    """
    if _matches_name(_COUNTER_NAME, metric):
        return select_counter_role(metric, samples)
    if not _matches_name(_FLOW_NAME, metric):
        return Role.GAUGE
    trends = [classify_trend(*sample) for sample in samples]
    rising = [sample for sample, trend in zip(samples, trends, strict=True) if trend is Trend.RISING]
    if trends.count(Trend.FLUCTUATING) > len(rising) or (Trend.WRAPPING in trends and not rising):
        return Role.GAUGE
    if rising:
        is_ambiguous = all(_may_be_period_totals(sample, has_dates) for sample in rising)
        return None if is_ambiguous else select_counter_role(metric, samples)
    if has_counters:
        return select_counter_role(metric, samples)
    return Role.GAUGE if all((sample.values > 0).mean() < MAX_EVENT_SHARE for sample in samples) else None


def select_counter_role(metric: str, samples: Sequence[Sample]) -> Role:
    """A counter has 32 bits if IF-MIB defines it so, or if one of `samples` wraps at 2^32."""
    has_32_bits = _32_BIT_NAME.search(metric) or any(compute_wrapping_increase(*item) for item in samples)
    return Role.COUNTER32 if has_32_bits else Role.COUNTER


def find_contradiction(metric: str, role: Role, sample: Sample) -> str | None:
    """Return why the values do not fit `role`."""
    times, values = sample
    steps = np.diff(values)
    if np.count_nonzero(steps > 0 if role is Role.GAUGE else steps < 0) < MIN_CHANGE_COUNT:
        return None
    trend = classify_trend(times, values)
    if role is not Role.GAUGE:
        is_rising = trend is not Trend.FLUCTUATING or (
            classify_trend(times[values != 0], values[values != 0]) is Trend.RISING
        )
        return None if is_rising else "is read as a counter, but often decreases"
    if trend is Trend.WRAPPING:
        return "may be a 32-bit counter that often wraps"
    if trend is Trend.RISING and (_matches_name(_FLOW_NAME, metric) or _has_varying_increases(times, values)):
        return "only rises"
    return None


def rises_only_at_first(metric: str, samples: Sequence[Sample]) -> bool:
    """Whether all `samples` are gauges, although one only rises in its first rows, as a stream sees it."""

    def select_rise(sample: Sample) -> Sample:
        decreases = np.append(np.flatnonzero(np.diff(sample.values) < 0), len(sample.values))
        stop = decreases[:MIN_CHANGE_COUNT].max() + 1
        return Sample(sample.times[:stop], sample.values[:stop])

    rises = (item for item in map(select_rise, samples) if len(item.values) >= MIN_OBSERVATION_COUNT)
    return any(find_contradiction(metric, Role.GAUGE, item) for item in rises) and not any(
        find_contradiction(metric, Role.GAUGE, sample) for sample in samples
    )


def classify_trend(times: FloatArray, values: FloatArray) -> Trend:
    """`times` are sorted."""
    times, values = _select_valid_polls(times, values)
    if len(values) <= MIN_CHANGE_COUNT:
        return Trend.UNKNOWN
    steps = np.diff(values)
    # Any sequence is a counter that wraps in every interval, so only a wrap from high to low is evidence.
    is_reset = steps < 0
    if MODULUS / 2 < values.max() < MODULUS:
        is_reset &= ~(compute_increases(times, values, can_wrap=True) < -steps)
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


def _has_varying_increases(times: FloatArray, values: FloatArray) -> bool:
    """Whether rising `values` increase often and by varying amounts, as a counter of traffic does."""
    increase_count = np.count_nonzero(np.diff(values) > 0)
    is_frequent = increase_count >= max(MIN_INCREASE_COUNT, MIN_INCREASE_SHARE * len(values))
    return bool(is_frequent) and not _is_linear(times, values)


def _is_linear(times: FloatArray, values: FloatArray) -> bool:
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


def _may_be_period_totals(sample: Sample, has_dates: bool) -> bool:
    """Totals of less than a day follow the daily cycle, so only those of longer periods can rise steadily."""
    has_short_interval = has_dates and np.median(np.diff(sample.times)) < MIN_CALENDAR_PERIOD_S
    return bool(sample.values[0] > 0 and not has_short_interval)


def _matches_name(pattern: re.Pattern[str], metric: str) -> bool:
    return any(pattern.search(name) and not _RATE_NAME.search(name) for name in metric.split("/"))


def _select_valid_polls(times: FloatArray, values: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Omit repeated times, the value -1, and the value 0 if it is rare enough to be a failed poll."""
    is_valid, is_failed = (np.diff(times, prepend=-np.inf) > 0) & ~mark_failed_polls(values), values == 0
    if is_failed.mean() < 1 / 3:
        is_valid &= ~is_failed
    return times[is_valid], values[is_valid]


def _may_wrap_often(values: FloatArray) -> bool:
    """Whether `values` fill the 32-bit range evenly, or vary more than their increases modulo 2^32 do."""
    shares = values / MODULUS
    if shares.min() < 0 or not 0.5 < shares.max() < 1:
        return False
    steps = np.diff(shares)
    # The Kolmogorov-Smirnov bound at 0.1%. Independent uniform values have a mean step of 1/3.
    distance = np.abs(np.sort(shares) - np.linspace(0, 1, len(shares))).max()
    is_uniform = bool(distance < 2 / np.sqrt(len(shares)) and np.abs(steps).mean() > 0.2)
    return is_uniform or bool(
        np.abs(np.diff(steps % 1)).mean() < MAX_WRAPPED_VARIATION * np.abs(steps).mean()
    )
