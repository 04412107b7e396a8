"""The inputs of a window that are known for its horizon too: the calendar, and columns of the source."""

import functools
from datetime import date
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from livestage.feed.csv_reader.zones import find_zone
from livestage.forecasting.planning_options import Planning
from livestage.forecasting.series import FloatArray, IndexArray, KnownColumn, Series
from livestage.forecasting.time_scales import EPOCH, SECONDS_PER_DAY, compute_zone_offsets
from livestage.protocol.errors import InvalidInputError

Covariates = NDArray[np.float32]
"""[..., context_length + horizon, covariate_count]."""

MIN_DAILY_INTERVAL_S = 23 * 3600
_EPOCH_WEEKDAY = EPOCH.weekday()


def compute_covariates(
    series: Series, slots: IndexArray, context_length: int, planning: Planning, is_scored: bool = False
) -> tuple[Covariates, NDArray[np.bool_]]:
    """Return those of one window's `slots`, and the slots in which every known column has a value."""
    times, columns, is_known = series.get_times(slots), [], np.ones(len(slots), np.bool_)
    if planning.calendar:
        columns += _compute_calendar(series, slots, times, planning)
    for name in planning.known_names:
        values, has_value = _look_up_values(series, series.known.get(name), times)
        if is_scored and name in series.first_known:
            first_values, _ = _look_up_values(series, series.first_known[name], times)
            values[context_length:] = first_values[context_length:]
        deviations = values - values[:context_length].mean()
        # The level suits flags and counts. The deviation shows small changes of a large value.
        columns += [np.arcsinh(values), deviations / (np.abs(deviations).max() + 1e-9 * abs(values[0]) or 1)]
        is_known &= has_value
    return np.stack(columns, axis=1).astype(np.float32), is_known


def load_holidays(planning: Planning) -> IndexArray:
    """Return the sorted days since 1970. The file is read again once it has changed."""
    if planning.holidays_file is None:
        return np.zeros(0, np.int64)
    try:
        status = (path := Path(planning.holidays_file)).stat()
        return _read_holidays(path, (status.st_ino, status.st_mtime_ns, status.st_size))
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(
            f"holidays_file {planning.holidays_file!r} cannot be read: {error}"
        ) from error


@functools.lru_cache(maxsize=4)
def _read_holidays(path: Path, version: object) -> IndexArray:
    days = []
    for number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        cells = line.translate(str.maketrans(',;"', "   ")).partition("#")[0].split()
        try:
            days += [(date.fromisoformat(cell) - EPOCH.date()).days for cell in cells[:1]]
        except ValueError:
            if days or any(map(str.isdigit, cells[0])):  # Otherwise it is a header.
                raise InvalidInputError(
                    f"holidays_file {str(path)!r}, line {number} starts with {cells[0][:40]!r}, expected a "
                    "date such as 2027-12-25"
                ) from None
    if not days:
        raise InvalidInputError(f"holidays_file {str(path)!r} has no line with a date such as 2027-12-25")
    return np.unique(days)


def _look_up_values(
    series: Series, column: KnownColumn | None, times: FloatArray
) -> tuple[FloatArray, NDArray[np.bool_]]:
    """A slot has the latest value within half an interval of its time. A gap repeats the value before it."""
    if column is None:
        return np.zeros(len(times)), np.zeros(len(times), np.bool_)
    known_times, values = column
    margin = (series.interval_s or series.axis.interval) / 2
    indices = np.maximum(known_times.searchsorted(times + margin) - 1, 0)
    return values[indices], np.abs(known_times[indices] - times) <= margin


def _compute_calendar(
    series: Series, slots: IndexArray, times: FloatArray, planning: Planning
) -> list[FloatArray]:
    if series.interval_s is None:
        raise InvalidInputError(
            f"calendar is {list(planning.calendar)}, but series {series.name} has an index and no dates"
        )
    zone = find_zone(planning.time_zone)
    assert zone is not None
    # Days continue at the local time of the last observation, also if one of them has 23 or 25 hours.
    is_local = series.axis.scale is not None and series.axis.scale.is_local
    is_daily = series.interval_s >= MIN_DAILY_INTERVAL_S and not is_local
    zone_times = series.get_times(series.slots[series.find_observations(slots)]) if is_daily else times
    days, seconds = np.divmod(times + compute_zone_offsets(zone_times, zone), SECONDS_PER_DAY)
    columns: list[FloatArray] = []
    for name in planning.calendar:
        if name == "time_of_day":
            angles = 2 * np.pi / SECONDS_PER_DAY * seconds
            columns += [np.sin(angles), np.cos(angles)]
        elif name == "day_of_week":
            columns += list(np.eye(7)[:, (days.astype(np.int64) + _EPOCH_WEEKDAY) % 7])
        else:
            holidays = load_holidays(planning)
            columns.append((holidays.take(holidays.searchsorted(days), mode="clip") == days).astype(float))
    return columns
