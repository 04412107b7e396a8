"""Relates the values of a time column to Unix times: by their range, by the calendar, or by a time table."""

import calendar
import re
from datetime import UTC, datetime, timedelta
from functools import partial

import numpy as np
from numpy.typing import NDArray

from livestage.feed.csv_reader.options import DateOrder
from livestage.forecasting.date_numbers import convert_date_numbers
from livestage.forecasting.series import MIN_UNIX_TIME, FloatArray, TimeAxis, TimeScale
from livestage.forecasting.time_units import MAX_UNIX_TIME

SPREADSHEET_DAY_RANGE = (20_000, 80_000)
SPREADSHEET_DAY_OF_1970 = 25_569
MAX_SPREADSHEET_STEP_DAYS = 45
SECONDS_PER_DAY = 86_400
SECONDS_PER_WEEK = 7 * SECONDS_PER_DAY
SECONDS_PER_MONTH = 2_629_746
MAX_MONTH_DEVIATION_S = 4 * SECONDS_PER_DAY
PLAUSIBLE_TIME_RANGE = (631_152_000, 4_070_908_800)
"""1990 to 2098. Beside such times, one before `MIN_UNIX_TIME` or after the range is a placeholder."""
LAST_UNIX_TIME = 253_402_300_799
"""The end of 9999-12-31. As a number, it is taken for milliseconds, and so for a time in 1978."""
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

_UNIT_SUFFIX = re.compile(r"(_[mun]?s|sec|seconds)$")


class TimeTable:
    """The dates of a time index, from one file."""

    def __init__(self, file_stem: str) -> None:
        self.file_stem = file_stem
        self.scale: TimeScale | None = None
        self._indices = self._times = np.empty(0)

    def add_rows(self, indices: FloatArray, times: FloatArray) -> None:
        is_valid = ~np.isnan(indices + times)
        self._indices, order = np.unique(np.append(self._indices, indices[is_valid]), return_index=True)
        self._times = np.append(self._times, times[is_valid])[order]
        if len(order) > 1:
            unit_s = float(np.median(np.diff(self._times) / np.diff(self._indices)))
            self.scale = TimeScale(
                unit_s, float(self._times[0] - self._indices[0] * unit_s), self._convert_index
            )

    def convert_indices(self, indices: FloatArray) -> FloatArray:
        """Return Unix times. Beyond the table, they continue with its typical interval."""
        assert self.scale is not None
        excess = indices - np.clip(indices, self._indices[0], self._indices[-1])
        return np.asarray(np.interp(indices, self._indices, self._times) + excess * self.scale.unit_s)

    def _convert_index(self, index: float) -> float:
        return float(self.convert_indices(np.array(index)))


def mark_placeholder_times(times: FloatArray) -> NDArray[np.bool_]:
    """Mark times such as 0, 1900-01-01 and 9999-12-31 in a series that otherwise has recent dates."""
    is_outside = (times < PLAUSIBLE_TIME_RANGE[0]) | (times >= PLAUSIBLE_TIME_RANGE[1])
    is_last_date = np.abs(1000 * times - LAST_UNIX_TIME) < 2 * SECONDS_PER_DAY
    is_historical = ((times >= MIN_UNIX_TIME) & (times < PLAUSIBLE_TIME_RANGE[0]) & ~is_last_date).any()
    return is_outside & bool(is_outside.mean() < 0.5 and not is_historical)


def mark_placeholder_numbers(
    time_column: str, times: FloatArray, date_order: DateOrder | None
) -> NDArray[np.bool_]:
    """Mark times such as 0 and -1 among dates that are small numbers, as YYMMDD and spreadsheet days are.

    Raises `AmbiguousDateNumberError` as `infer_time_scale` does for the other times.
    """
    is_marked = times <= 0
    if 0 < is_marked.mean() < 0.5 and times.max() < MIN_UNIX_TIME:
        return is_marked & (
            infer_time_scale(time_column, times[~is_marked], False, date_order)[1] is not None
        )
    return np.zeros_like(is_marked)


def infer_time_scale(
    time_column: str, times: FloatArray, are_dates: bool, date_order: DateOrder | None = None
) -> tuple[FloatArray, TimeScale | None]:
    """Return `times` in a unit in which they are evenly spaced, and its scale, or `None` for an index."""
    are_weeks, scale = _are_week_numbers(times), _infer_linear_scale(time_column, times, are_dates)
    if _are_month_numbers(times):
        months = (12 * (times // 100 - 1970) + times % 100 - 1).astype(np.int64)
        times, are_dates = months.astype("datetime64[M]").astype("datetime64[s]").astype(np.float64), True
    elif (
        not are_dates
        and (days := convert_date_numbers(time_column, times, date_order, are_weeks, scale is not None))
        is not None
    ):
        times, are_dates = days * SECONDS_PER_DAY, True
    elif are_weeks:
        times, are_dates = _convert_week_numbers(times), True
    if (scale := _infer_linear_scale(time_column, times, are_dates)) is None:
        return times, None
    return _count_months(scale.origin_time + times * scale.unit_s) or (times, scale)


def _infer_linear_scale(time_column: str, times: FloatArray, are_dates: bool) -> TimeScale | None:
    first, last = times.min(), times.max()
    if are_dates or MIN_UNIX_TIME <= first <= last < MAX_UNIX_TIME:
        return TimeScale(1.0, 0.0)
    if SPREADSHEET_DAY_RANGE[0] < first <= last < SPREADSHEET_DAY_RANGE[1] and (
        "date" in time_column or _are_fractional_days(time_column, times)
    ):
        return TimeScale(SECONDS_PER_DAY, -SPREADSHEET_DAY_OF_1970 * SECONDS_PER_DAY)
    return None


def _are_fractional_days(time_column: str, times: FloatArray) -> bool:
    """Seconds since midnight have the same range. A unit in the name or a long interval shows them.

    Calendar quarters and years have a long interval too, but one that varies with the lengths of the months.
    """
    if not (times % 1).any() or _UNIT_SUFFIX.search(time_column):
        return False
    steps = np.diff(np.unique(times))
    if not len(steps) or np.median(steps) <= MAX_SPREADSHEET_STEP_DAYS:
        return True
    unix_times = (np.unique(times) - SPREADSHEET_DAY_OF_1970) * SECONDS_PER_DAY
    if (result := _count_months(unix_times)) is None or (convert_time := result[1].convert_time) is None:
        return False
    month_steps = np.diff(months := result[0])
    calendar_steps = np.diff([convert_time(month) for month in months]) / SECONDS_PER_DAY
    constant_steps = month_steps * steps.sum() / month_steps.sum()
    return bool(np.square(steps - calendar_steps).sum() < np.square(steps - constant_steps).sum())


def compute_gap_tolerance(
    time_column: str,
    times: FloatArray,
    are_dates: bool,
    previous_time: float,
    end_time: float,
    min_lead_time: float,
) -> float:
    """Return how early the row at `end_time` may be for its slot, as a fraction of its time since `times`.

    A sixth of the time since the previous row covers a clock change between rows that are six hours apart.
    A row that is nearer to `min_lead_time` before a slot than to the slot is a poll of another series.
    """
    if _infer_linear_scale(time_column, times, are_dates) is None:
        return 0.0
    tolerance = min((end_time - max(previous_time, times.max())) / 6, min_lead_time / 2)
    return float(tolerance / (end_time - times.max()))


def floor_to_month(
    time_column: str, times: FloatArray, are_dates: bool, end_time: float, tolerance: float
) -> float:
    """If `times` are calendar months, return their latest slot up to `end_time`, and otherwise `end_time`."""
    if (scale := _infer_linear_scale(time_column, times, are_dates)) is None:
        return end_time
    months = _count_months(scale.origin_time + times * scale.unit_s)
    if months is None or (convert_time := months[1].convert_time) is None:
        return end_time
    unix_time = scale.origin_time + end_time * scale.unit_s
    month_count = round((unix_time - months[1].origin_time) / SECONDS_PER_MONTH)
    if convert_time(month_count) > unix_time + min(
        tolerance * (end_time - times.max()) * scale.unit_s, SECONDS_PER_DAY / 6
    ):
        month_count -= 1
    if month_count <= 0:
        return float(times.max())
    return (convert_time(month_count) - scale.origin_time) / scale.unit_s


def count_elapsed_slots(axis: TimeAxis, times: FloatArray, end_time: float, tolerance: float) -> int:
    """Count the slots after `axis.last_time` up to `end_time`, allowing for the jitter of `times`."""
    steps = np.diff(np.unique(times)) / axis.interval
    jitter = float(np.quantile(np.abs(steps - np.rint(steps)), 0.9)) if len(steps) else 0.0
    slot_count = (end_time - axis.last_time) / axis.interval
    return int(slot_count + min(max(2 * jitter, min(tolerance * slot_count, 1 / 6)) + 1e-6, 0.5))


def _are_month_numbers(times: FloatArray) -> bool:
    """Return whether `times` are YYYYMM.

    Monthly YYMMDD dates of 2019 and 2020 have that form too: one month a year in 1901-1912 and 2001-2012.
    """
    if not (times.min() > 190_000 and times.max() < 210_000 and np.isin(times % 100, range(1, 13)).all()):
        return False
    years = np.unique(times) // 100
    return not (
        years[0] < 2000 < years[-1] and np.diff(years).all() and np.isin(years % 100, range(1, 13)).all()
    )


def _are_week_numbers(times: FloatArray) -> bool:
    """Return whether `times` are YYYYWW. A short index that starts at 200,000 has that form too."""
    first_year, last_year = times.min() // 100, times.max() // 100
    return bool(
        (1900 if first_year < last_year else 2000) < first_year <= last_year < 2100
        and np.isin(times % 100, range(54)).all()
        and len(np.unique(times)) > 4 * (last_year - first_year + 1)
    )


def _convert_week_numbers(times: FloatArray) -> FloatArray:
    """Return the Mondays of ISO weeks. A week 0 or 53 of another calendar moves the earlier weeks back."""
    numbers, indices = np.unique(times, return_inverse=True)
    first_mondays = [datetime.fromisocalendar(int(year), 1, 1).replace(tzinfo=UTC) for year in numbers // 100]
    mondays = np.array([item.timestamp() for item in first_mondays]) + (numbers % 100 - 1) * SECONDS_PER_WEEK
    offsets = np.arange(len(numbers)) * SECONDS_PER_WEEK
    return np.asarray((np.minimum.accumulate((mondays - offsets)[::-1])[::-1] + offsets)[indices])


def _count_months(times: FloatArray) -> tuple[FloatArray, TimeScale] | None:
    """Return the months since the last of `times` and their scale, if `times` are calendar months."""
    offsets = times - times.max()
    months = np.rint(offsets / SECONDS_PER_MONTH)
    if not months.any() or np.abs(offsets - months * SECONDS_PER_MONTH).max() > MAX_MONTH_DEVIATION_S:
        return None
    steps = np.diff(np.unique(times))
    if steps.min() < SECONDS_PER_MONTH / 2 or not (steps % steps.min()).any():
        return None
    return months, TimeScale(
        SECONDS_PER_MONTH, float(times.max()), partial(_add_months, times.max(), _find_day_of_month(times))
    )


def _find_day_of_month(times: FloatArray) -> int:
    """Return the latest day of `times`. The last day of a short month can stand for a later one."""
    dates = [EPOCH + timedelta(seconds=time) for time in np.sort(times)]
    days = [item.day for item in dates if (item + timedelta(1)).day != 1]
    return max(days[-1], dates[-1].day) if days else 31


def _add_months(unix_time: float, day: int, month_count: float) -> float:
    start = EPOCH + timedelta(seconds=unix_time)
    year, month_index = divmod(12 * start.year + start.month - 1 + round(month_count), 12)
    last_day = calendar.monthrange(year, month_index + 1)[1]
    return start.replace(year, month_index + 1, min(day, last_day)).timestamp()
