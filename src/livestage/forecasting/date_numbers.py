"""Tells dates with six digits, such as 240131, from an index, by all times of a series."""

import numpy as np

from livestage.feed.csv_reader.options import DateOrder
from livestage.feed.csv_reader.times import FIRST_TWO_DIGIT_YEAR
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray
from livestage.protocol.errors import InvalidInputError

MIN_DISTANCE_RATIO = 10
"""A reading that takes the day for the year moves at least this much further from row to row."""
MAX_MEAN_STEP_DAYS = 35
"""An index that is read as DDMMYY or MMDDYY moves by years from row to row."""

_DIVISORS = {
    DateOrder.YEAR_FIRST: (10_000, 100, 1),
    DateOrder.DAY_FIRST: (1, 100, 10_000),
    DateOrder.MONTH_FIRST: (1, 10_000, 100),
}
"""Of the year, the month and the day."""


class AmbiguousDateNumberError(InvalidInputError):
    """The times of a series may be DDMMYY or MMDDYY."""


def may_be_date_numbers(numbers: FloatArray) -> bool:
    """If false, `convert_date_numbers` returns `None` for every series with the positive `numbers`."""
    return bool(0 < numbers.max() < 1_000_000) and any(
        _convert_to_days(numbers[numbers > 0], order) is not None for order in DateOrder
    )


def convert_date_numbers(
    time_column: str, numbers: FloatArray, order: DateOrder | None, may_be_weeks: bool, may_be_days: bool
) -> FloatArray | None:
    """Return the days since 1970 if `numbers`, in the order of their rows, are YYMMDD, and otherwise `None`.

    `may_be_days` means spreadsheet days. Raises `AmbiguousDateNumberError` if `numbers` may be DDMMYY or
    MMDDYY, which do not sort by time.
    """
    if not (numbers.min() > 0 and 10_000 < numbers.max() < 1_000_000) or (numbers % 1).any():
        return None
    if len(steps := np.diff(np.unique(numbers))) < MIN_CONFLICT_COUNT:
        return None
    # An index lacks the jumps at the end of each month.
    has_jumps = steps.max() >= 70 and steps.min() < steps.max()
    is_year_first = order is DateOrder.YEAR_FIRST
    if not (has_jumps or is_year_first or ("date" in time_column and not may_be_weeks)):
        return None
    readings = {
        item: days
        for item in ([DateOrder.YEAR_FIRST] if is_year_first or may_be_weeks else DateOrder)
        if (days := _convert_to_days(numbers, item)) is not None
    }
    # As YYMMDD, these are dates before 2010, which only their jumps tell from a short index.
    if numbers.max() < 100_000 and not (
        has_jumps and (is_year_first or not may_be_days) and _choose_order(readings) is DateOrder.YEAR_FIRST
    ):
        readings.pop(DateOrder.YEAR_FIRST, None)
    if DateOrder.YEAR_FIRST in readings:
        if _choose_order(readings) is DateOrder.YEAR_FIRST:
            return readings[DateOrder.YEAR_FIRST]
    elif all(np.abs(np.diff(days)).mean() > MAX_MEAN_STEP_DAYS for days in readings.values()):
        return None
    raise AmbiguousDateNumberError(
        f"column {time_column!r}: {numbers[0]:06.0f} may be a date that ends with its year; write the dates "
        "as 2024-01-31 or 20240131. If they start with the year, pass --date-order ymd"
    )


def _convert_to_days(numbers: FloatArray, order: DateOrder) -> FloatArray | None:
    """Return `None` if a number is no valid date."""
    years, months, days = (numbers.astype(np.int64) // divisor % 100 for divisor in _DIVISORS[order])
    years = FIRST_TWO_DIGIT_YEAR + (years - FIRST_TWO_DIGIT_YEAR) % 100
    starts = (12 * (years - 1970) + months - 1).astype("datetime64[M]")
    dates = starts.astype("datetime64[D]") + (days - 1)
    is_valid = (months >= 1) & (months <= 12) & (dates.astype("datetime64[M]") == starts)
    return dates.astype(np.float64) if is_valid.all() else None


def _choose_order(readings: dict[DateOrder, FloatArray]) -> DateOrder | None:
    """Prefer the readings in which the rows are sorted, and of those the one with days rather than years."""
    steps = {order: np.diff(days) for order, days in readings.items()}
    distances = {order: np.abs(steps[order]).sum() for order in steps}
    ranking = sorted(distances, key=distances.__getitem__)
    for order in ranking:
        if (steps[order] >= 0).all() or (steps[order] <= 0).all():
            return order
    is_clear = all(MIN_DISTANCE_RATIO * distances[ranking[0]] < distances[other] for other in ranking[1:])
    return ranking[0] if ranking and is_clear else None
