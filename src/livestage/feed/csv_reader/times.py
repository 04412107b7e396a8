"""Converts cells to microseconds since 1970. A cell is a date, then an optional clock time and zone."""

import math
import re
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Literal, NamedTuple

import numpy as np

from livestage.feed.csv_reader.cells import CellError, Column, FloatArray, convert_distinct_cells, is_missing
from livestage.feed.csv_reader.options import CsvOptions, DateOrder
from livestage.feed.csv_reader.time_ambiguity import (
    SHORT_YEAR_DATE,
    TIME_RANGE,
    check_day_first,
    detect_time_ranges,
)
from livestage.feed.csv_reader.zones import (
    find_minute_count,
    find_title_zone,
    find_zone,
    is_ambiguous_zone,
    is_zone,
)

AMBIGUITY_REASON = "is a date whose order of day and month is ambiguous; pass --date-order dmy, mdy or ymd"
CLOCK_TIME = re.compile(r"\d{1,2}:\d\d(:\d\d([.,]\d+)?)?( ?[ap]m)?", re.IGNORECASE)
COMPACT_DATE = re.compile(
    r"((?:19|20)\d\d)(0[1-9]|1[0-2])([0-3]\d)(?:T?([0-2]\d)([0-5]\d)?([0-5]\d)?(Z?))?", re.ASCII
)
FIRST_TWO_DIGIT_YEAR = 1970
TIME_NAME = re.compile(
    r"((id|unix|epoch|start|end|utc|local)_?)?(time_?stamp|date_?time|time|date|ts|t|epoch|slot|step)"
    r"(_?(id|index|interval|s|sec|seconds|ms|us|ns|utc|local))?"
)

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
_MONTH_NAMES = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"]
_MONTH_NAME = rf"(?P<month>{'|'.join(_MONTH_NAMES)})[a-z]*\.?"
_WEEKDAY = r"(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?"
_PREFIX = r"(?:[a-z]+\.?,? )?"
_YEAR, _MONTH, _DAY = r"(?P<year>(?:19|20)\d\d)", r"(?P<month>\d\d?)", r"(?P<day>\d\d?)(?:st|nd|rd|th)?"
_TRAILING_YEAR = r"(?P<year>\d{4}(?!\d)|\d\d(?![\d:]))"
_REST = r"(?P<rest>.*)"


def _compile_patterns(*patterns: str) -> list[re.Pattern[str]]:
    return [re.compile(pattern, re.IGNORECASE | re.ASCII) for pattern in patterns]


_UNORDERED_DATE = re.compile(r"(\d\d?)([-/.])(\d\d?)\2(\d{4}|\d\d)(?![\d.])(.*)", re.ASCII)
_COMMON_DATES = _compile_patterns(
    rf"(?P<year>\d{{4}})[-/.]{_MONTH}[-/.]{_DAY}(?!\d){_REST}",
    rf"{_PREFIX}{_DAY}[-. ]+{_MONTH_NAME}[-, ]+{_TRAILING_YEAR}{_REST}",
    rf"{_PREFIX}{_MONTH_NAME} {_DAY}[-, ]+{_TRAILING_YEAR}{_REST}",
)
_OTHER_DATES = _compile_patterns(
    rf"(?:{_WEEKDAY},? )?{_YEAR}(?P<separator>[-/_: ]|\. ?){_MONTH}(?P=separator){_DAY}(?!\d){_REST}",
    rf"{_PREFIX}{_YEAR}[-/_., ]*{_MONTH_NAME}[-/_ ]*{_DAY}(?![\d:]){_REST}",
    rf"{_YEAR}[\u5e74\ub144] ?{_MONTH}[\u6708\uc6d4] ?{_DAY}[\u65e5\uc77c]{_REST}",
    rf"{_YEAR}(?P<month>\d\d)(?P<day>\d\d){_REST}",
    rf"{_DAY}/?{_MONTH_NAME}/?{_YEAR}{_REST}",
    rf"{_PREFIX}{_MONTH_NAME}[-/ ]+{_DAY}[-/, ]+{_YEAR}{_REST}",
    rf"{_PREFIX}{_MONTH_NAME} +{_DAY}(?P<rest> \d\d?:.*) {_YEAR}",
)
"""Identifiers can start like these, so they mark a column of dates only if the whole cell is valid."""
_CLOCK_AND_ZONE = re.compile(
    rf"\.?(?:,? \(?{_WEEKDAY}\)?)?"
    r"(?:(?:[-T_:,@\s]|at)*(?P<hour>\d\d?)"
    r"(?:(?P<separator>[-:._h ]?)(?P<minute>\d\d|(?<=[: ])\d)"
    r"(?:(?:(?P=separator)|m)(?P<second>\d\d|(?<=:)\d)(?:[.,](?P<fraction>\d+))?s?)?|h)?"
    r"(?:\s?(?P<half>[ap])\.?m\b\.?)?"
    r"(?: [-\u2013] (?:[-/.\d]{8,10} )?\d\d?:\d\d(?::\d\d)?(?: ?[ap]m)?)?)?"  # The end of a time range.
    rf"(?:,? {_WEEKDAY})?\s*(?P<zone>.*)",
    re.IGNORECASE | re.DOTALL,
)
_ISO_COLUMN = re.compile(r"(?:\d{4}-\d\d-\d\d(?:[T ]\d\d:\d\d(?::\d\d(?:\.\d{1,9})?)?Z?)?\n)*+", re.ASCII)
_DECIMAL_NUMBER = re.compile(r"\d+([.,]\d*)?")


class DateParts(NamedTuple):
    year: int
    month: int
    day: int
    rest: str
    """The clock time and the zone."""


def has_common_date(cell: str) -> bool:
    if "T" in cell and COMPACT_DATE.fullmatch(cell):
        return True
    return any(pattern.fullmatch(cell) for pattern in (*_COMMON_DATES, _UNORDERED_DATE))


def is_date(cell: str) -> bool:
    """A cell that is also a number, such as 20240131, does not count."""
    if has_common_date(cell):
        return True
    try:
        time = _convert_time(cell, DateOrder.DAY_FIRST)
    except CellError:
        return False
    return not _DECIMAL_NUMBER.fullmatch(cell) and not math.isnan(time)


def has_time_part(cell: str, part: Literal["hour", "zone"]) -> bool:
    date = split_date(cell, DateOrder.DAY_FIRST)
    clock = date and _CLOCK_AND_ZONE.fullmatch(date.rest)
    return bool(clock and clock[part])


def is_clock_time(cell: str, is_legacy: bool) -> bool:
    clock = CLOCK_TIME.match(cell) and _CLOCK_AND_ZONE.fullmatch(cell)
    return bool(clock and (clock["zone"][:1] in "+-" or (find_zone if is_legacy else is_zone)(clock["zone"])))


def split_date(cell: str, order: DateOrder) -> DateParts | None:
    """Return `None` if `cell` does not start with a date. The parts are not validated."""
    if match := _UNORDERED_DATE.fullmatch(cell):
        first, _, second, third, rest = match.groups()
        year, month, day = {
            DateOrder.DAY_FIRST: (third, second, first),
            DateOrder.MONTH_FIRST: (third, first, second),
            DateOrder.YEAR_FIRST: (first, second, third),
        }[order]
    elif match := next(filter(None, (item.fullmatch(cell) for item in _COMMON_DATES + _OTHER_DATES)), None):
        year, month, day, rest = match.group("year", "month", "day", "rest")
    else:
        return None
    full_year = (
        int(year) if len(year) == 4 else FIRST_TWO_DIGIT_YEAR + (int(year) - FIRST_TWO_DIGIT_YEAR) % 100
    )
    month_number = int(month) if month.isdigit() else _MONTH_NAMES.index(month.lower()) + 1
    return DateParts(full_year, month_number, int(day), rest)


class TimeConverter:
    """Converts the time columns of one file. A time without a zone has that of its column's title, or UTC."""

    def __init__(
        self,
        titles: Sequence[str],
        options: CsvOptions,
        has_ranges: dict[str, bool],
        get_sample: Callable[[Column], Sequence[str]],
    ) -> None:
        """`get_sample` returns the first cells of a column in the file."""
        self.has_ranges = dict(has_ranges)
        self._titles = titles
        self._options = options
        self._get_sample = get_sample

    def convert_iso_times(self, column: Column, cells: Sequence[str]) -> FloatArray | None:
        if find_zone(self._get_zone(column)) != UTC or not _ISO_COLUMN.fullmatch("\n".join(cells) + "\n"):
            return None
        try:
            return np.array([cell.removesuffix("Z") for cell in cells], "datetime64[us]").astype(np.float64)
        except ValueError:
            return None  # `convert_cells` finds the cell.

    def convert_cells(self, column: Column, cells: Sequence[str], order: DateOrder) -> FloatArray:
        if column.convert_times is not None:
            return column.convert_times(cells, order)
        zone, options = self._get_zone(column), self._options
        if column.is_legacy:
            return convert_distinct_cells(cells, lambda cell: _convert_time(cell, order, zone))
        evidence = [*self._get_sample(column), *cells]
        if options.date_order is None:
            check_day_first(evidence)
        if column.name not in self.has_ranges and (has_ranges := detect_time_ranges(evidence)) is not None:
            self.has_ranges[column.name] = has_ranges

        def convert_cell(cell: str) -> float:
            text = cell
            if self.has_ranges.get(column.name) and (match := TIME_RANGE.fullmatch(text)):
                text = match[1]
            if options.date_order is DateOrder.YEAR_FIRST and (match := SHORT_YEAR_DATE.fullmatch(text)):
                text = "".join(match.group(3, 2, 1, 4))
            try:
                return _convert_time(text, order, zone, options.ambiguous_zone, checks_minutes=True)
            except CellError as error:
                error.cell = cell
                raise

        return convert_distinct_cells(cells, convert_cell)

    def _get_zone(self, column: Column) -> str:
        zones = filter(None, (find_title_zone(self._titles[index]) for index in column.indices))
        return next(filter(find_zone, zones) if column.is_legacy else zones, "UTC")


def _resolve_zone(cell: str, text: str, ambiguous_zone: str | None, may_be_minutes: bool) -> tzinfo | None:
    if not may_be_minutes and ((zone := find_zone(text)) or not is_ambiguous_zone(text)):
        return zone
    if ambiguous_zone is None:
        raise CellError(
            cell,
            f"has the zone {text!r}, which is neither a clock time nor one definite time zone; "
            "pass its offset or name, as in --ambiguous-zone UTC+01:00 or --ambiguous-zone Asia/Dhaka",
        )
    return find_zone(ambiguous_zone)


def _convert_time(
    cell: str,
    order: DateOrder,
    default_zone: str = "UTC",
    ambiguous_zone: str | None = None,
    checks_minutes: bool = False,
) -> float:
    date = split_date(cell, order)
    clock = date and _CLOCK_AND_ZONE.fullmatch(date.rest)
    if not date or not clock:
        if is_missing(cell):
            return math.nan
        raise CellError(cell, "is not a date such as 2024-01-31 18:00")
    if date.month > 12 or date.day > 31:
        raise CellError(cell, f"is not a valid date if its month is {date.month} and its day is {date.day}")
    zone_text = clock["zone"] or default_zone
    minute_count = find_minute_count(zone_text) if checks_minutes else None
    zone = _resolve_zone(cell, zone_text, ambiguous_zone, minute_count is not None)
    if zone is None:
        raise CellError(
            cell,
            f"ends with {clock['zone'][:40]!r}, which is neither a clock time nor one definite time zone; "
            "write a zone as +02:00 or Europe/London, and a time range as 18:00 - 18:05",
        )
    try:
        time = datetime(date.year, date.month, date.day, tzinfo=zone) + _convert_clock(clock)
    except (ValueError, OverflowError) as error:
        raise CellError(cell, "is not a valid date and time") from error
    if zone is not UTC and time.utcoffset() != time.replace(fold=1).utcoffset():
        raise CellError(cell, f"is skipped or repeated by a clock change in {zone}; write it with its offset")
    if minute_count and not _has_offset(time, zone_text, minute_count):
        raise CellError(
            cell,
            f"has the offset {zone_text!r}, which --ambiguous-zone {ambiguous_zone} does not have then; "
            "pass a name such as America/New_York, or write each offset as -05:00",
        )
    return (time - _EPOCH) // _MICROSECOND


def _has_offset(time: datetime, text: str, minute_count: int) -> bool:
    """Whether `text` is the offset of `time`, in minutes with either sign, or in hours and minutes."""
    offset, zone = timedelta(minutes=minute_count), find_zone(text)
    return time.utcoffset() in (offset, -offset, zone and zone.utcoffset(time))


def _convert_clock(clock: re.Match[str]) -> timedelta:
    """Return the time since midnight. 24:00 is the end of the day, and a leap second is the next minute."""
    hour, minute, second = int(clock["hour"] or 0), int(clock["minute"] or 0), int(clock["second"] or 0)
    half = (clock["half"] or "").lower()
    if (hour, minute, second) > (24, 0, 0) or minute > 59 or second > 60 or (half == "a" and hour > 12):
        raise ValueError(clock[0])
    if half:
        hour = hour % 12 + 12 * (half == "p")
    return timedelta(0, 3600 * hour + 60 * minute + second, int((clock["fraction"] or "")[:6].ljust(6, "0")))
