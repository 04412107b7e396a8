"""Tells Unix times, whose magnitude shows their unit, from an index that spans the ranges of two units."""

import numpy as np

from livestage.forecasting.series import MIN_CONFLICT_COUNT, MIN_UNIX_TIME, FloatArray

MAX_UNIX_TIME = 1000 * MIN_UNIX_TIME
"""From here up, a numeric time has a smaller unit than the second, or is an index."""
MAX_INDEX_RATIO = 5
"""Between an index's neighboring values. Unix times in two units differ by a factor of over 100."""

_UNIT_BOUNDARIES = MAX_UNIX_TIME * 1000.0 ** np.arange(3)


def convert_unix_times(numbers: FloatArray) -> FloatArray:
    """Return seconds. Small numbers, which are an index or spreadsheet days, are unchanged."""
    return np.asarray(numbers / 1000.0 ** np.searchsorted(_UNIT_BOUNDARIES, numbers, side="right"))


def find_index_factor(stored: FloatArray, numbers: FloatArray) -> float | None:
    """If `numbers` continue an index that spans two units, return the factor that restores `stored`.

    `stored` has the series' preceding times, which `convert_unix_times` divided while they had one unit.
    """
    if np.count_nonzero(stored >= MAX_UNIX_TIME) >= MIN_CONFLICT_COUNT:
        return 1.0
    factor = 1.0
    if len(stored) and min(stored[-1], numbers[0]) > 0 and (stored[stored > 0] >= MIN_UNIX_TIME).all():
        factor = 1000.0 ** np.clip(np.rint((np.log10(numbers[0]) - np.log10(stored[-1])) / 3), 0, 3)
    return factor if _crosses_unit_boundary(np.unique(np.append(stored * factor, numbers))) else None


def _crosses_unit_boundary(numbers: FloatArray) -> bool:
    """Whether the distinct, sorted `numbers` pass from one unit's range to another's without a jump."""
    steps = np.diff(numbers)
    limits = (MAX_INDEX_RATIO - 1) * numbers[:-1]
    if len(steps) >= MIN_CONFLICT_COUNT:
        limits = np.maximum(limits, 2 * np.median(steps))
    is_crossing = np.diff(np.searchsorted(_UNIT_BOUNDARIES, numbers, side="right")) > 0
    return bool((is_crossing & (steps <= limits)).any())
