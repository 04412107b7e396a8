"""Relates the slots of a series to Unix times: directly, by the calendar, or by a time table."""

import calendar
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache, partial

import numpy as np

from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray, TimeAxis, TimeScale
from livestage.protocol.errors import InvalidInputError

SECONDS_PER_DAY = 86_400
SECONDS_PER_MONTH = 2_629_746
MAX_MONTH_DEVIATION_S = 4 * SECONDS_PER_DAY
MAX_LEAD = 1 / 6
"""A row may precede its slot by this share of an interval, as after a clock change at six-hour steps."""
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
SECONDS = TimeScale(1.0, 0.0)
MIN_LOCAL_INTERVAL_S = 5400
"""A clock change moves no slot of an hour or less."""
_MAX_ZONE_TIME = 3e10
"""A later or earlier time gets the offset of this one, so that `datetime` does not overflow."""


class TimeTable:
    """The dates of a time index."""

    def __init__(self) -> None:
        self.scale: TimeScale | None = None
        self.indices: FloatArray = np.empty(0)
        self.times: FloatArray = np.empty(0)

    def add_rows(self, source_name: str, indices: FloatArray, times: FloatArray) -> None:
        is_valid = ~np.isnan(indices)
        indices, times = np.append(self.indices, indices[is_valid]), np.append(self.times, times[is_valid])
        distinct, firsts, inverse = np.unique(indices, return_index=True, return_inverse=True)
        if (is_conflict := times != times[firsts][inverse]).any():
            raise InvalidInputError(
                f"{source_name}: the time tables have two dates for the index "
                f"{indices[is_conflict][0]:.15g}. Put each time table with its files in a source of their own"
            )
        self.indices, self.times = distinct, times[firsts]
        if len(distinct) > 1:
            unit_s = float(np.median(np.diff(self.times) / np.diff(distinct)))
            self.scale = TimeScale(unit_s, float(self.times[0] - distinct[0] * unit_s), self.convert_indices)

    def convert_indices(self, indices: FloatArray) -> FloatArray:
        """Return Unix times. Beyond the table, they continue with its typical interval."""
        assert self.scale is not None
        excess = indices - np.clip(indices, self.indices[0], self.indices[-1])
        return np.asarray(np.interp(indices, self.indices, self.times) + excess * self.scale.unit_s)


def scale_unix_times(
    times: FloatArray, zone: tzinfo | None = None, interval_s: float | None = None
) -> tuple[FloatArray, TimeScale]:
    """Return the sorted `times` in a unit in which they are evenly spaced, and its scale.

    `zone` and `interval_s` are those of the schema.
    """
    if zone is None or (local_times := _find_local_times(times, zone, interval_s)) is None:
        return _count_months(times) or (times, SECONDS)
    times, scale = _count_months(local_times) or (local_times, SECONDS)
    return times, _create_local_scale(scale, zone)


def compute_zone_offsets(times: FloatArray, zone: tzinfo) -> FloatArray:
    """Only the times of a day with a clock change are converted one by one."""
    days, inverse = np.unique(times // SECONDS_PER_DAY * SECONDS_PER_DAY, return_inverse=True)
    offsets, next_offsets = (
        np.array([_get_offset(zone, day) for day in starts.tolist()])[inverse]
        for starts in (days, days + SECONDS_PER_DAY)
    )
    has_change = offsets != next_offsets
    offsets[has_change] = [_get_offset(zone, time) for time in times[has_change].tolist()]
    return offsets


def count_trailing_slots(
    axis: TimeAxis, value_times: FloatArray, gap_times: FloatArray, has_dates: bool
) -> int:
    """Count the slots after `axis.last_time` that the last of the sorted `gap_times` has reached.

    These are the times of the series' rows without a value. Such a row may be slightly early for its slot.
    But if rows usually precede the values by that much, they are the polls of another column.
    """
    scale = axis.scale if has_dates and axis.scale else SECONDS
    interval = axis.interval * scale.unit_s
    slot_count = round((gap_times[-1] - scale.get_unix_time(axis.last_time)) / interval)
    lead_time = scale.get_unix_time(axis.last_time + slot_count * axis.interval) - gap_times[-1]
    if lead_time > 1e-6 * interval:
        earlier_times = gap_times[gap_times < value_times[-1]]
        lead_times = value_times[value_times.searchsorted(earlier_times)] - earlier_times
        similar_count = np.count_nonzero((lead_time / 2 < lead_times) & (lead_times < 2 * lead_time))
        slot_count -= bool(lead_time > MAX_LEAD * interval or similar_count >= MIN_CONFLICT_COUNT)
    return max(int(slot_count), axis.trailing_slot_count)


@lru_cache(maxsize=1 << 15)
def _get_offset(zone: tzinfo, time: float, is_local: bool = False) -> float:
    time = max(-_MAX_ZONE_TIME, min(time, _MAX_ZONE_TIME))
    moment = EPOCH + timedelta(seconds=time)
    offset = (moment.replace(tzinfo=zone) if is_local else moment.astimezone(zone)).utcoffset()
    return offset.total_seconds() if offset else 0.0


def _find_local_times(times: FloatArray, zone: tzinfo, interval_s: float | None) -> FloatArray | None:
    """Return the times of the zone's clock, if the slots are days or parts of a day on that clock."""
    if not (differences := np.diff(times)).any():
        return None
    period_s = float(np.median(differences[differences > 0]))
    interval_s = interval_s or period_s
    daily_count = SECONDS_PER_DAY / interval_s
    if interval_s <= MIN_LOCAL_INTERVAL_S or (
        daily_count > 1 and abs(daily_count - round(daily_count)) > 0.1
    ):
        return None
    local_times = np.maximum.accumulate(times + compute_zone_offsets(times, zone))
    if period_s > MIN_LOCAL_INTERVAL_S:  # The rows at a clock change show which clock they follow.
        unit_s = min(period_s, SECONDS_PER_DAY)
        ratios = np.stack([differences, np.diff(local_times)]) / unit_s
        utc_error, local_error = np.abs(ratios - np.rint(ratios)).sum(axis=1)
        if utc_error < local_error - 1e-6:
            return None
    return local_times


@lru_cache(maxsize=64)
def _create_local_scale(scale: TimeScale, zone: tzinfo) -> TimeScale:
    def convert_times(times: FloatArray) -> FloatArray:
        local_times = scale.get_unix_times(times)
        offsets = [_get_offset(zone, time, True) for time in np.ravel(local_times).tolist()]
        return np.asarray(local_times - np.reshape(offsets, np.shape(local_times)))

    return scale._replace(convert_times=convert_times, is_local=True)


def _count_months(times: FloatArray) -> tuple[FloatArray, TimeScale] | None:
    """Return the months since the last of `times` and their scale, if `times` are calendar months."""
    offsets = times - times.max()
    months = np.rint(offsets / SECONDS_PER_MONTH)
    if not months.any() or np.abs(offsets - months * SECONDS_PER_MONTH).max() > MAX_MONTH_DEVIATION_S:
        return None
    steps = np.diff(np.unique(times))
    if steps.min() < SECONDS_PER_MONTH / 2 or not (steps % steps.min()).any():
        return None
    add_months = partial(_add_months, times.max(), _find_day_of_month(times))
    return months, TimeScale(SECONDS_PER_MONTH, float(times.max()), np.vectorize(add_months, [float]))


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
