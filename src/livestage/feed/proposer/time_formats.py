"""Finds the formats of a column of times."""

import itertools
import re
from collections.abc import Callable, Sequence
from datetime import datetime

import numpy as np
import pyarrow as pa
from msgspec import structs

from livestage.feed.csv_reader import dates, times
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.csv_reader.times import SECONDS_PER_DAY, FloatArray
from livestage.feed.proposer.names import INDEX_NAME, UNIT_SUFFIX
from livestage.feed.proposer.samples import MAX_PROBE_COUNT, select_probes
from livestage.feed.schema import (
    INDEX_FORMAT,
    DateOrder,
    Layout,
    SampleTooSmallError,
    SchemaError,
    format_setting,
)

MIN_FIT_SHARE = 0.9
RECENT_TIME_RANGE = (631_152_000, times.UNIX_TIME_RANGE[1])
"""1990 to 2098."""
MAX_SPREADSHEET_STEP_DAYS = 45
MINUTES_PER_DAY = 1440
UNIX_TIME = re.compile(r"1\d{9}(\d{3}){0,3}([.,]\d*)?")

Locator = Callable[[str], str]
"""Returns the start of a message about a cell."""

_SHORT_DATE_PATTERNS = {"ymd": "%y%m%d", "dmy": "%d%m%y", "mdy": "%m%d%y"}
_LONG_NUMBER_PATTERNS = [
    date + clock + fraction
    for date in ("%y%m%d", "%d%m%Y", "%m%d%Y", "%Y%m%d")
    for clock in ("", "%H", "%H%M", "%H%M%S")
    for fraction in ("", "000", ".0")
]
_REPORT_PERIODS_MIN = (1, 5, 10, 15, 30, 60)
_NEGATIVE_OFFSETS_MIN = frozenset({*range(0, 721, 60), 150, 210, 270, 570})


def propose_date_formats(
    columns: Sequence[pa.Array], order: DateOrder | None, locate: Locator
) -> tuple[str, ...]:
    """Return the order of the dates in `columns`, one for each file, or `date` if each cell shows its own."""
    if order:
        return (order,)
    distinct = pa.concat_arrays(columns).unique()
    _check_day_first(distinct.filter(match_cells(distinct, r"^\d\d[-. ]+[A-Za-z]")).to_pylist(), locate)
    cells, readings = list_date_readings(distinct)
    if differing := [cell for cell, *days in zip(cells, *readings.values(), strict=True) if len({*days}) > 1]:
        cause = locate(differing[-1]) + "is a date whose order of day and month is ambiguous"
        raise times.create_order_error(cause, list(readings), SampleTooSmallError)
    return (*readings,) if len(readings) == 1 else ("date",)


def list_date_readings(distinct: pa.Array) -> tuple[list[str], dict[str, list[datetime | None]]]:
    """Return a cell for each day such as 01/02/24, and the days in each order that fits the most of them."""
    cells = distinct.filter(match_cells(distinct, r"^(\d\d?[-/.] ?){2}\d")).to_pylist()
    days = {re.split(r"(?<=\d\d)\.?[T,]|(?<=\d\d) |(?<=\d{4})\.", cell)[0]: cell for cell in reversed(cells)}
    readings = {o: [(dates.parse_date(day, o) or [None])[0] for day in days] for o in dates.DATE_ORDERS}
    min_count = min(items.count(None) for items in readings.values())
    return [*days.values()], {key: items for key, items in readings.items() if items.count(None) == min_count}


def detect_time_ranges(cells: pa.Array, locate: Locator) -> bool | None:
    """Return whether `cells` end with time ranges or with UTC offsets, or `None` if none has that form."""
    distinct = cells.filter(match_cells(cells, ":\\d\\d[-\u2013]\\d\\d?:\\d\\d$")).unique().to_pylist()
    if not (matches := list(filter(None, map(dates.TIME_RANGE.fullmatch, distinct)))):
        return None
    bounds = {(60 * int(m[2]) + int(m[3]), 60 * int(m[4]) + int(m[5])) for m in matches}
    ends, lengths = {end for _, end in bounds}, {(end - start) % MINUTES_PER_DAY for start, end in bounds}
    is_period = len(lengths) == 1 and min(lengths) in _REPORT_PERIODS_MIN
    if not ends <= _NEGATIVE_OFFSETS_MIN:
        return len(lengths) <= len(ends)
    if is_period and len(ends) == 1:
        settings = (format_setting("has_time_ranges", value) for value in (True, False))
        cause = locate(matches[0][0]) + "may end with a time range or a UTC offset"
        raise SampleTooSmallError(cause, *settings)
    return is_period or (len(lengths) == 1 < len(ends) and any(start in ends for start, _ in bounds))


def propose_time_formats(
    name: str, columns: Sequence[pa.Array], layout: Layout, order: DateOrder | None, locate: Locator
) -> tuple[str, ...]:
    """`columns` has the cells of each file. Some may have dates, others Unix times, others small numbers."""
    groups: dict[str, list[pa.Array]] = {}
    for cells in columns:
        if probes := select_probes(cells[:: max(1, len(cells) // 50)]):
            lengths = (len(cell.split(".")[0]) if is_number(cell) else None for cell in probes)
            kinds = ["date" if length is None else "long" if length > 7 else "short" for length in lengths]
            groups.setdefault(max(kinds, key=kinds.count), []).append(cells)
    formats = propose_date_formats(groups.pop("date"), order, locate) if "date" in groups else ()
    is_known_date = bool(formats)
    number_groups = [pa.concat_arrays(groups[kind]) for kind in ("long", "short") if kind in groups]
    for cells in number_groups:
        found = _propose_number_format(name, cells, layout, order, is_known_date, locate)
        if found == INDEX_FORMAT:
            if not formats:
                return (INDEX_FORMAT,)
            cause = "is an index, but other files with these columns have dates. Write them in one notation"
            raise SchemaError(locate(select_probes(cells)[0]) + cause)
        formats, is_known_date = (*formats, found), True
    return tuple(dict.fromkeys(formats)) or ("date",)


def has_recent_times(values: FloatArray) -> bool:
    """Whether most `values` are recent, and no others are of the years just before."""
    is_recent = (RECENT_TIME_RANGE[0] <= values) & (values < RECENT_TIME_RANGE[1])
    is_historical = (times.UNIX_TIME_RANGE[0] <= values) & (values < RECENT_TIME_RANGE[0])
    return bool(2 * is_recent.sum() > np.isfinite(values).sum() and not is_historical.any())


def _propose_number_format(
    name: str, cells: pa.Array, layout: Layout, order: DateOrder | None, is_known_date: bool, locate: Locator
) -> str:
    cells = cells.unique()
    distinct = cells.filter(match_cells(cells, r"^[-+]?[\d.,]") & ~match_cells(cells, times.PLACEHOLDER))
    if not (probes := select_probes(distinct)):
        return INDEX_FORMAT

    def parse_cells(time_format: str, selected: pa.Array) -> FloatArray:
        notation = times.TimeNotation(structs.replace(layout, time_formats=(time_format,)), "UTC")
        return times.parse_times(selected, notation)

    def fits_all(time_format: str) -> bool:
        parts = (parse_cells(time_format, pa.array(part)) for part in (probes[:5], probes))
        return all(np.isfinite(values).all() for values in parts)

    if not all(map(UNIX_TIME.fullmatch, probes)) and min(map(len, probes)) > 6:
        if np.mean([bool(dates.COMPACT_DATE.fullmatch(cell)) for cell in probes]) >= MIN_FIT_SHARE:
            return "date"
        patterns = [item for item in _LONG_NUMBER_PATTERNS if _fits_digits(item, probes)]
        if patterns := list(filter(fits_all, patterns)):
            raise SchemaError(
                locate(probes[0]) + "may be a date without separators, a Unix time or an index",
                *(format_setting("time_formats", [item]) for item in (*patterns, "unix", INDEX_FORMAT)),
            )
    if (parse_cells("unix", distinct) >= RECENT_TIME_RANGE[0]).mean() >= MIN_FIT_SHARE:
        return "unix"

    if max(map(len, probes)) < 5:
        return INDEX_FORMAT

    distinct = distinct[: 5 * MAX_PROBE_COUNT]
    day_patterns = [_SHORT_DATE_PATTERNS[order]] if order else list(_SHORT_DATE_PATTERNS.values())
    readings = {item: parse_cells(item, distinct) for item in ("%Y%m", *day_patterns) if fits_all(item)}
    if order and day_patterns[0] in readings:
        return day_patterns[0]
    numbers, weeks = parse_cells(INDEX_FORMAT, distinct), parse_cells("week", distinct)
    # An index that starts at 200,001 has the form of weeks too.
    if "%Y%m" not in readings and np.isfinite(weeks).mean() >= MIN_FIT_SHARE and numbers.max() > 200_100:
        readings["week"] = weeks
    is_spreadsheet = (
        fits_all("spreadsheet")
        and not probes[0].startswith("0")
        and (is_known_date or _are_spreadsheet_days(name, np.unique(numbers)))
    )
    readings["spreadsheet" if is_spreadsheet else INDEX_FORMAT] = numbers
    best = _select_readings(name, readings)
    if len(best) > 1 or (len(readings) > 1 and len(probes) < 3):
        settings = (format_setting("time_formats", [item]) for item in (best if len(best) > 1 else readings))
        raise SampleTooSmallError(locate(probes[0]) + "is a time with several readings", *settings)
    return best[0]


def _select_readings(name: str, readings: dict[str, FloatArray]) -> list[str]:
    """Return the formats of short numbers in which the times are in order and evenly spaced.

    `readings` has the distinct times in the order of their rows.
    """
    fills = {item: _measure_fill(np.unique(values)) for item, values in readings.items()}
    formats = [item for item in readings if item != INDEX_FORMAT]
    date_fill, index_fill = max(map(fills.__getitem__, formats), default=0), fills.get(INDEX_FORMAT, 0)
    is_index_name = INDEX_NAME.search(name) and "date" not in name
    if MIN_FIT_SHARE * index_fill > date_fill or (is_index_name and index_fill >= MIN_FIT_SHARE * date_fill):
        return [INDEX_FORMAT]
    for is_plausible in (
        lambda item: not ((steps := np.diff(readings[item])) > 0).any() or not (steps < 0).any(),
        lambda item: fills[item] >= MIN_FIT_SHARE,
        # Read in another order, the days of one month are one day in each year.
        lambda item: "%d" not in item or _get_step(np.unique(readings[item])) < 300 * SECONDS_PER_DAY,
    ):
        formats = list(filter(is_plausible, formats)) or formats
    return formats or [INDEX_FORMAT]


def _fits_digits(pattern: str, cells: Sequence[str]) -> bool:
    """`strptime` also accepts fields without their leading zero."""
    width = len(pattern) + 2 * pattern.count("%Y")
    return all(width - 1 <= len(cell) <= width for cell in cells)


def _get_step(values: FloatArray) -> float:
    return float(np.nanmedian(np.diff(values))) if np.isfinite(values).sum() > 1 else 0.0


def _measure_fill(values: FloatArray) -> float:
    """Return the share of the slots that the sorted `values` fill on a grid of their typical step."""
    values = values[np.isfinite(values)]
    return min(1.0, (len(values) - 1) * _get_step(values) / float(np.ptp(values))) if len(values) > 1 else 1.0


def _are_spreadsheet_days(name: str, numbers: FloatArray) -> bool:
    """Seconds since midnight have the same range. A unit in the name or a long interval shows them."""
    if "date" in name:
        return True
    if not (numbers % 1).any() or UNIT_SUFFIX.search(name):
        return False
    if _get_step(numbers) <= MAX_SPREADSHEET_STEP_DAYS:
        return True
    # Calendar quarters and years are at one time of the day, near the same day of the month.
    days = (numbers - times.SPREADSHEET_DAY_OF_1970 + 1).astype("datetime64[D]")
    return bool(np.ptp(numbers % 1) < 1e-3 and np.ptp((days - days.astype("datetime64[M]")).astype(int)) <= 1)


def _check_day_first(cells: Sequence[str], locate: Locator) -> None:
    """Refuse dates such as 24-Jun-14 if their last number advances like a day, and not like a year."""
    matches = list(filter(None, map(dates.SHORT_YEAR_DATE.fullmatch, cells)))
    changes = [(a, b) for a, b in itertools.pairwise(matches) if a.group(1, 2, 3) != b.group(1, 2, 3)]
    steps = [b for a, b in changes if a.group(1, 2) == b.group(1, 2) and abs(int(a[3]) - int(b[3])) == 1]
    is_annual = len({date.group(1, 2, 4) for date in matches}) == 1
    if 2 * len(steps) > len(changes) and not is_annual:
        cause = locate(steps[0][0]) + "may start with its year or its day"
        raise times.create_order_error(cause, ["ymd", "dmy"])
