"""Decides the notations of a time that no single cell shows, from the changes between cells."""

import itertools
import re
from collections import Counter
from collections.abc import Hashable, Iterable, Sequence

from livestage.feed.csv_reader.cells import AmbiguousCellError, CellError

MINUTES_PER_DAY = 1440
MIN_CLOCK_ADVANCE_SHARE = 0.75
"""Of the rows that repeat the date of their series. The start of a peak has about 1/2."""
MIN_REPEATED_DATE_SHARE = 0.4
"""Two polls a day have 1/2."""
MIDNIGHT = re.compile(r"[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$")
TIME_RANGE = re.compile(r"(.* (\d\d?):(\d\d))[-\u2013](\d\d?):(\d\d)", re.ASCII)
"""Also the form of a time with a negative UTC offset."""
SHORT_YEAR_DATE = re.compile(r"(\d\d)([-. ]+[a-z]{3,9}[-. ]+)(\d\d)(?![\d:])(.*)", re.IGNORECASE | re.ASCII)

_DATE_HOUR = re.compile(r"[T ](\d\d?):", re.ASCII)
_CLOCK_HOUR = re.compile(r"(\d\d?)(?::|$|(?:\d\d){1,2}$)", re.ASCII)
_REPORT_PERIODS_MIN = (1, 5, 10, 15, 30, 60)
_NEGATIVE_OFFSETS_MIN = frozenset({*range(0, 721, 60), 150, 210, 270, 570})


def detect_time_ranges(cells: Iterable[str]) -> bool | None:
    """Return whether `cells` end with time ranges or with UTC offsets, or `None` if none has that form."""
    if not (matches := list(filter(None, map(TIME_RANGE.fullmatch, dict.fromkeys(cells))))):
        return None
    bounds = {(60 * int(m[2]) + int(m[3]), 60 * int(m[4]) + int(m[5])) for m in matches}
    ends, lengths = {end for _, end in bounds}, {(end - start) % MINUTES_PER_DAY for start, end in bounds}
    is_period = len(lengths) == 1 and min(lengths) in _REPORT_PERIODS_MIN
    if not ends <= _NEGATIVE_OFFSETS_MIN:
        return len(lengths) <= len(ends)
    if is_period and len(ends) == 1:
        raise AmbiguousCellError(
            matches[0][0],
            "may end with a time range or a UTC offset; write a range as 04:00 - 05:00, and an offset as "
            "04:00:00-05:00",
        )
    return is_period or (len(lengths) == 1 < len(ends) and any(start in ends for start, _ in bounds))


def detect_other_clock(first_date: str, dates: Sequence[str], clocks: Sequence[str]) -> bool | None:
    """Return whether `dates` are timestamps, and `clocks` another time, such as the local one.

    The first date that is not at midnight or differs from `first_date` decides, so later rows never change a
    result other than `None`.
    """
    for date, clock in zip(dates, clocks, strict=False):
        date_hour = None if MIDNIGHT.search(date) else _DATE_HOUR.search(date)
        if (date_hour or date not in (first_date, "")) and (clock_hour := _CLOCK_HOUR.match(clock)):
            return date_hour is not None and int(date_hour[1]) != int(clock_hour[1])
    return None


def detect_sql_dates(rows: Iterable[tuple[Hashable, str, str]]) -> bool:
    """Return whether all dates are at midnight, and the clock of a series advances while its date stays.

    Each of `rows` has a series key, a date and a clock time. They may be in descending order.
    """
    last_times: dict[Hashable, tuple[str, list[int]]] = {}
    directions = Counter[int | None]()
    for key, date, clock_text in rows:
        if date and not MIDNIGHT.search(date):
            return False
        clock = list(map(int, re.findall(r"\d{1,6}", clock_text)))
        if key in last_times:
            last_date, last_clock = last_times[key]
            directions[(clock > last_clock) - (clock < last_clock) if date == last_date else None] += 1
        last_times[key] = date, clock
    advance_count = max(directions[1], directions[-1])
    return advance_count > max(
        len(last_times) - 1,
        MIN_CLOCK_ADVANCE_SHARE * (directions.total() - directions[None]),
        MIN_REPEATED_DATE_SHARE * directions.total(),
    )


def check_day_first(cells: Sequence[str]) -> None:
    """Refuse dates such as 24-Jun-14 if their last number advances like a day, and not like a year."""
    dates = list(filter(None, map(SHORT_YEAR_DATE.fullmatch, dict.fromkeys(cells))))
    changes = [(a, b) for a, b in itertools.pairwise(dates) if a.group(1, 2, 3) != b.group(1, 2, 3)]
    steps = [b for a, b in changes if a.group(1, 2) == b.group(1, 2) and abs(int(a[3]) - int(b[3])) == 1]
    is_annual = len({date.group(1, 2, 4) for date in dates}) == 1
    if 2 * len(steps) > len(changes) and not is_annual:
        raise CellError(steps[0][0], "may start with its year or with its day; pass --date-order ymd or dmy")
