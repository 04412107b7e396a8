"""Recognizes cumulative counters, such as SNMP's octet counts, and computes their increases."""

import numpy as np

from livestage.feed.csv_reader.cells import FloatArray

COUNTER_MODULI = (2.0**32, 2.0**64)
MAX_WRAP_RATE_RATIO = 2.0
"""A decrease is a wrap if it implies at most this multiple of the highest rate near it, and else a reset."""
NEIGHBOR_COUNT = 8
MIN_INCREASE_COUNT = 12
MIN_INCREASES_PER_RESET = 10
MIN_INCREASES_PER_DIP = 100
"""A dip is a decrease by less than half. Gauges have many, and counters only after two close resets."""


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


def is_counter(times: FloatArray, values: FloatArray) -> bool:
    """Whether `values` only rise, by varying amounts, apart from wraps and rare resets."""
    is_decrease = values[1:] < values[:-1]
    increase_count = np.count_nonzero(values[1:] > values[:-1])
    if increase_count < MIN_INCREASE_COUNT or values.min() < 0:
        return False
    can_wrap = any(modulus / 2 < values.max() <= modulus for modulus in COUNTER_MODULI)
    if not can_wrap and np.count_nonzero(is_decrease) * MIN_INCREASES_PER_RESET > increase_count:
        return False
    increases = compute_increases(times, values)
    # Any sequence is a counter that wraps in every interval, so only a wrap from high to low is evidence.
    is_reset = is_decrease & ~(increases < values[:-1] - values[1:])
    is_dip = is_reset & (values[1:] > values[:-1] / 2)
    has_wrap = (is_decrease & ~is_reset).any()
    return bool(
        np.count_nonzero(is_reset) * MIN_INCREASES_PER_RESET <= increase_count
        and np.count_nonzero(is_dip) * MIN_INCREASES_PER_DIP <= increase_count
        and (has_wrap or not _is_linear(times, values))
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
