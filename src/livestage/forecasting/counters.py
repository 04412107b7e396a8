"""Recognizes cumulative counters, such as SNMP's octet counts, and computes their increases."""

import re

import numpy as np

from livestage.feed.csv_reader.cells import FloatArray

COUNTER_MODULI = (2.0**32, 2.0**64)
MAX_WRAP_RATE_RATIO = 2.0
"""A decrease is a wrap if it implies at most this multiple of the highest rate near it, and else a reset."""
NEIGHBOR_COUNT = 8
MIN_INCREASE_COUNT = 12
MIN_NAMED_INCREASE_COUNT = 3
"""For a series with the name of a counter."""
MIN_INCREASES_PER_RESET = 10
MIN_INCREASES_PER_DIP = 100
"""A dip is a decrease by less than half. Gauges have many, and counters only after two close resets."""

_DIRECTION = r"(out|rx|tx|sent|recv|received?|transmit(ted)?|read|written)"
_COUNTER_NAME = re.compile(
    r"octets|pkts|packets|errors|discards|drops|requests|counter|cumulative|(bytes|seconds)_total|"
    rf"(^in|(^|_){_DIRECTION})_?bytes|bytes_?(in|{_DIRECTION})$"
)
_RATE_NAME = re.compile(r"(^|_)(rate|ratio|percent|pct|per|s|sec|delta)(_|$)")


def is_counter_name(name: str) -> bool:
    """Whether the normalized `name` is that of a flow, which rises steadily only if it is accumulated."""
    return _COUNTER_NAME.search(name) is not None and not _RATE_NAME.search(name)


def compute_increases(times: FloatArray, values: FloatArray) -> FloatArray:
    """Return the increase from each value to the next, with NaN across a reset. `times` increase strictly."""
    increases, durations = np.diff(values), np.diff(times)
    decreases = np.flatnonzero(increases < 0)
    neighbors = np.clip(
        decreases[:, None] + np.arange(-NEIGHBOR_COUNT, NEIGHBOR_COUNT + 1), 0, len(increases) - 1
    )
    highest_rates = (increases[neighbors] / durations[neighbors]).max(axis=1)
    modulus = next((modulus for modulus in COUNTER_MODULI if values.max() <= modulus), np.inf)
    wrapped = increases[decreases] + modulus
    is_wrap = wrapped <= MAX_WRAP_RATE_RATIO * highest_rates * durations[decreases]
    increases[decreases] = np.where(is_wrap, wrapped, np.nan)
    return increases


def is_cumulative(times: FloatArray, values: FloatArray, has_counter_name: bool = False) -> bool:
    """Whether `values` only rise, apart from wraps and rare resets. `times` are sorted.

    Without `has_counter_name`, they must rise more often, and by varying amounts.
    """
    is_first = np.diff(times, prepend=-np.inf) > 0
    times, values = times[is_first], values[is_first]
    is_decrease = values[1:] < values[:-1]
    increase_count = np.count_nonzero(values[1:] > values[:-1])
    min_increase_count = MIN_NAMED_INCREASE_COUNT if has_counter_name else MIN_INCREASE_COUNT
    if increase_count < min_increase_count or values.min() < 0:
        return False
    can_wrap = any(modulus / 2 < values.max() <= modulus for modulus in COUNTER_MODULI)
    if not can_wrap and np.count_nonzero(is_decrease) * MIN_INCREASES_PER_RESET > increase_count:
        return False
    increases = compute_increases(times, values)
    # Any sequence is a counter that wraps in every interval, so only a wrap from high to low is evidence.
    is_reset = is_decrease & ~(increases < values[:-1] - values[1:])
    is_dip = is_reset & (values[1:] > values[:-1] / 2)
    has_wrap = (is_decrease & ~is_reset).any()
    # A counter of rare events has few increases, also on a device that has restarted.
    reset_count = np.count_nonzero(is_reset) - has_counter_name
    return bool(
        reset_count * MIN_INCREASES_PER_RESET <= increase_count
        and np.count_nonzero(is_dip) * MIN_INCREASES_PER_DIP <= increase_count
        and (has_counter_name or has_wrap or not _is_linear(times, values))
    )


def _is_linear(times: FloatArray, values: FloatArray) -> bool:
    """Whether `values` rise by a constant per row or per time, as a row number or an uptime does."""
    steps, durations = np.diff(values), np.diff(times)
    steps, durations = steps[steps >= 0], durations[steps >= 0]
    resolutions = (10.0**-digits for digits in range(7) if (values == values.round(digits)).all())
    rounding_error = 1.5 * next(resolutions, 0.0)
    return bool(steps.all()) and any(
        np.isclose(steps, expected, rtol=1e-6, atol=rounding_error).mean() > 0.9
        for expected in (np.median(steps), np.median(steps / durations) * durations)
    )
