"""The weekly hours in which a server is unavailable. They read the time zone database, and no clock."""

import datetime
import re
import zoneinfo
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from livestage.protocol.errors import InvalidInputError

_DAY_NAMES = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY = "|".join(_DAY_NAMES)
_PERIOD = re.compile(
    rf"(?:({_DAY})(?:-({_DAY}))? +)?([01]?\d|2[0-3]):([0-5]\d) *- *([01]?\d|2[0-3]|24(?=:00)):([0-5]\d)",
    re.ASCII,
)
_ONE_DAY = datetime.timedelta(days=1)


class _Period(NamedTuple):
    weekdays: frozenset[int]
    """Of its start. Monday is 0."""
    start: datetime.timedelta
    end: datetime.timedelta
    """Clock times since the midnight before its start."""


def _parse_period(text: str) -> _Period:
    match = _PERIOD.fullmatch(text.strip().lower())
    if match is None or (int(match[3]), match[4]) == (int(match[5]), match[6]):
        raise InvalidInputError(
            f"unavailable_hours has {text!r}: expected two different times, after optional days, "
            "such as '18:00-06:00', 'Mon-Fri 07:30-09:00' or 'Sun 00:00-24:00'"
        )
    first, last = (_DAY_NAMES.index(name) for name in (match[1] or "mon", match[2] or match[1] or "sun"))
    start, end = (datetime.timedelta(hours=int(match[i]), minutes=int(match[i + 1])) for i in (3, 5))
    weekdays = frozenset((first + offset) % 7 for offset in range((last - first) % 7 + 1))
    return _Period(weekdays, start, end if end > start else end + _ONE_DAY)


class UnavailableHours:
    def __init__(self, periods: Sequence[str], time_zone: str | None) -> None:
        self._periods = [_parse_period(text) for text in periods]
        if periods and time_zone is None:
            raise InvalidInputError("unavailable_hours needs time_zone, such as 'Europe/Rome' or 'UTC'")
        try:
            self._zone = datetime.UTC if time_zone is None else zoneinfo.ZoneInfo(time_zone)
        except (KeyError, ValueError, OSError):
            raise InvalidInputError(
                f"time_zone = {time_zone!r}: expected an IANA name, such as 'Europe/Rome' or 'UTC'"
            ) from None

    def find_time_until_start(self, unix_time: float) -> float | None:
        """Return 0 within a period, and `None` if there are no periods."""
        starts = (start for start, end in self._iterate_periods(unix_time) if end > unix_time)
        return min((max(0.0, start - unix_time) for start in starts), default=None)

    def _iterate_periods(self, unix_time: float) -> Iterator[tuple[float, float]]:
        """Of the two readings of a time that a clock change repeats or skips, take the longer period."""
        today = datetime.datetime.fromtimestamp(unix_time, self._zone).date()
        for period in self._periods:
            for day in (today + offset * _ONE_DAY for offset in range(-1, 8)):
                if day.weekday() in period.weekdays:
                    midnight = datetime.datetime.combine(day, datetime.time(), self._zone)
                    starts, ends = (
                        [(midnight + time).replace(fold=fold).timestamp() for fold in (0, 1)]
                        for time in (period.start, period.end)
                    )
                    yield min(starts), max(ends)
