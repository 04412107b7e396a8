"""The grammar of a written time: a date, then an optional clock time and zone."""

import re
from datetime import datetime, timedelta
from typing import Literal, NamedTuple

from livestage.feed.csv_reader.zones import is_zone

DATE_ORDERS = ("dmy", "mdy", "ymd")
FIRST_TWO_DIGIT_YEAR = 1970
COMPACT_DATE = re.compile(
    r"((?:19|20)\d\d)(0[1-9]|1[0-2])([0-3]\d)(?:T?([0-2]\d)([0-5]\d)?([0-5]\d)?(Z?))?", re.ASCII
)
MIDNIGHT = re.compile(r"[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$")
TIME_RANGE = re.compile(r"(.* (\d\d?):(\d\d))[-\u2013](\d\d?):(\d\d)", re.ASCII)
"""Also the form of a time with a negative UTC offset."""
SHORT_YEAR_DATE = re.compile(r"(\d\d)([-. ]+[a-z]{3,9}[-. ]+)(\d\d)(?![\d:])(.*)", re.IGNORECASE | re.ASCII)
MONTH_AND_SHORT_YEAR = re.compile(r"[A-Za-z]{3}-\d\d", re.ASCII)
"""Also the form of a month and a day."""

_CLOCK_TIME = re.compile(r"\d{1,2}:\d\d")
_DECIMAL_NUMBER = re.compile(r"\d+([.,]\d*)?")
_MONTH_NAMES = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"]
_OTHER_MONTH_NAMES = (
    "enero gennaio j\u00e4nner",
    "f\u00e9vrier f\u00e9vr fevereiro",
    "m\u00e4rz m\u00e4r mrz maart mrt mar\u00e7o",
    "avril avr abril",
    "mai maio maggio mei",
    "juin giugno",
    "juillet juil luglio",
    "ao\u00fbt agosto",
    "settembre setembro",
    "oktober okt ottobre outubro",
    "",
    "dezember dez d\u00e9cembre d\u00e9c diciembre dicembre dezembro",
)
"""Those in German, French, Spanish, Italian, Portuguese and Dutch that do not start like the English one."""
_MONTH_NUMBERS = {
    name: number
    for number, names in enumerate(zip(_MONTH_NAMES, _OTHER_MONTH_NAMES, strict=True), 1)
    for name in " ".join(names).split()
}
_OTHER_MONTH_NAME = "|".join(name for name in _MONTH_NUMBERS if name not in _MONTH_NAMES)
_MONTH_NAME = rf"(?P<month>(?:{_OTHER_MONTH_NAME})(?![a-z])|{'|'.join(_MONTH_NAMES)})[a-z]*\.?"
_WEEKDAY = r"(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?"
_PREFIX = r"(?:[a-z]+\.?,? )?"
_YEAR, _MONTH, _DAY = r"(?P<year>(?:19|20)\d\d)", r"(?P<month>\d\d?)", r"(?P<day>\d\d?)(?:st|nd|rd|th)?"
_TRAILING_YEAR = r"(?P<year>\d{4}(?!\d)|\d\d(?![\d:]))"
_REST = r"(?P<rest>.*)"


def _compile_patterns(*patterns: str) -> list[re.Pattern[str]]:
    return [re.compile(pattern, re.IGNORECASE | re.ASCII) for pattern in patterns]


_UNORDERED_DATE = re.compile(r"(\d\d?)([-/]|\. ?)(\d\d?)\2(\d{4}|\d\d(?!\.))(?!\.?\d)(.*)", re.ASCII)
_MONTH_LABELS = _compile_patterns(rf"(?P<month>0?[1-9]|1[0-2])[-/]{_YEAR}", rf"{_MONTH_NAME}[- ]{_YEAR}")
"""Also the forms of ids. They are months only in a column that is stated or selected as the time."""
_MONTHS = [*_compile_patterns(rf"{_YEAR}[-/M](?P<month>0[1-9]|1[0-2])"), *_MONTH_LABELS]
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
    r"(?:\s?(?P<half>[ap])\.?\s?m\b\.?)?"
    r"(?: [-\u2013] (?:[-/.\d]{8,10} )?\d\d?:\d\d(?::\d\d)?(?: ?[ap]m)?)?)?"  # The end of a time range.
    rf"(?:,? {_WEEKDAY})?\s*(?P<zone>.*)",
    re.IGNORECASE | re.DOTALL,
)


class DateParts(NamedTuple):
    year: int
    month: int
    day: int
    rest: str
    """The clock time and the zone."""


def is_date(cell: str) -> bool:
    """A cell that is also a number, such as 20240131, or a label, such as `Market-2001`, does not count."""
    if any(pattern.fullmatch(cell) for pattern in (*_COMMON_DATES, _UNORDERED_DATE)):
        return True
    if any(pattern.fullmatch(cell) for pattern in _MONTH_LABELS):
        return False
    parsed = None if _DECIMAL_NUMBER.fullmatch(cell) else parse_date(cell, "dmy")
    return parsed is not None and (not parsed[1] or is_zone(parsed[1]))


def has_non_english_month(cell: str) -> bool:
    matches = (pattern.fullmatch(cell) for pattern in _COMMON_DATES + _OTHER_DATES)
    month = next((match["month"].lower() for match in matches if match), "")
    return month in _MONTH_NUMBERS and month not in _MONTH_NAMES


def has_time_part(cell: str, part: Literal["hour", "zone"]) -> bool:
    date = split_date(cell, "dmy")
    clock = date and _CLOCK_AND_ZONE.fullmatch(date.rest)
    return bool(clock and clock[part])


def is_clock_time(cell: str) -> bool:
    clock = _CLOCK_TIME.match(cell) and _CLOCK_AND_ZONE.fullmatch(cell)
    return bool(clock and (clock["zone"][:1] in "+-" or is_zone(clock["zone"])))


def parse_month(cell: str) -> datetime | None:
    """Return the start of a month that has a year of four digits."""
    match = next(filter(None, (pattern.fullmatch(cell) for pattern in _MONTHS)), None)
    return match and datetime(int(match["year"]), _get_month_number(match["month"]), 1)


def _get_month_number(month: str) -> int:
    return int(month) if month.isdigit() else _MONTH_NUMBERS[month.lower()]


def parse_date(cell: str, order: str) -> tuple[datetime, str] | None:
    """Return the local time and the text after it, which is empty or should be a zone."""
    if ":" not in cell and (month := parse_month(cell)):
        return month, ""
    date = split_date(cell, order)
    if not date or not (clock := _CLOCK_AND_ZONE.fullmatch(date.rest)):
        return None
    try:
        return datetime(date.year, date.month, date.day) + _convert_clock(clock), clock["zone"]
    except (ValueError, OverflowError):
        return None


def split_date(cell: str, order: str) -> DateParts | None:
    """Return `None` if `cell` does not start with a date. The parts are not validated."""
    if order == "ymd" and (match := SHORT_YEAR_DATE.fullmatch(cell)):
        cell = "".join(match.group(3, 2, 1, 4))
    if match := _UNORDERED_DATE.fullmatch(cell):
        numbers, rest = match.group(1, 3, 4), match[5]
        year, month, day = (numbers[order.index(field)] for field in "ymd")
    elif match := next(filter(None, (item.fullmatch(cell) for item in _COMMON_DATES + _OTHER_DATES)), None):
        year, month, day, rest = match.group("year", "month", "day", "rest")
    else:
        return None
    century = 0 if len(year) == 4 else 1900 if 1900 + int(year) >= FIRST_TWO_DIGIT_YEAR else 2000
    return DateParts(century + int(year), _get_month_number(month), int(day), rest)


def _convert_clock(clock: re.Match[str]) -> timedelta:
    """Return the time since midnight. 24:00 is the end of the day, and a leap second is the next minute."""
    hour, minute, second = int(clock["hour"] or 0), int(clock["minute"] or 0), int(clock["second"] or 0)
    half = (clock["half"] or "").lower()
    if (hour, minute, second) > (24, 0, 0) or minute > 59 or second > 60 or (half == "a" and hour > 12):
        raise ValueError(clock[0])
    if half:
        hour = hour % 12 + 12 * (half == "p")
    return timedelta(0, 3600 * hour + 60 * minute + second, int((clock["fraction"] or "")[:6].ljust(6, "0")))
