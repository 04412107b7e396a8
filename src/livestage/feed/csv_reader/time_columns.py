"""Finds the cells that make up a row's time: a date, a clock time or an hour and a minute, and a zone."""

import re
from collections.abc import Callable, Sequence
from dataclasses import replace

from livestage.feed.csv_reader.cells import ANY_TEXT, Column, ColumnKind
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.tables import get_sample_cells
from livestage.feed.csv_reader.times import COMPACT_DATE, has_time_part, is_clock_time
from livestage.feed.csv_reader.zones import find_zone
from livestage.protocol.errors import InvalidInputError

UNIX_TIME = re.compile(r"1\d{9}(\d{3}){0,3}(\.\d*)?")
CALENDAR_NAME = re.compile(
    r"(id_)?(year|quarter|month|week|weekday|day|hour|hr|minute|period|interval)(_?(id|no|of_[a-z]+))?|min_id"
)
"""Columns that describe the time, and so do not tell series apart."""

_HOUR_NAME = re.compile(r"(id_|start_)?(hour|hr|hh)(_?(id|no|of_day))?")
_MINUTE_NAME = re.compile(r"(id_|start_)?minute(_?(id|no|of_hour))?|min_id")
_ZONE_NAME = re.compile(r"tz|(time_?)?zone|(utc|tz|gmt)_?offset")
_CLOCK_PART = re.compile(r"\d\d?")
_DATE_LIKE_NUMBER = re.compile(
    r"((19|20)?\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])[0-2]\d|(0[1-9]|[12]\d|3[01]){2}(19|20)\d\d)"
    r"([0-5]\d){0,3}(\d{3})?(\.\d*)?|(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d\.\d*"
)
"""YYMMDDhh, DDMMYYYY or MMDDYYYY with an optional clock time, or a `COMPACT_DATE` with a fraction."""


def complete_time_column(
    header: Header, columns: Sequence[Column], time: Column, options: CsvOptions
) -> Column:
    """Return `time` with the columns of the parts that its cells lack. Columns with a stated role keep it."""
    dates = get_sample_cells(header, time.indices[0])
    if time.kind is ColumnKind.NUMBER and not _are_compact_dates(time.name, dates):
        return time
    stated_names = set(map(normalize_name, options.id_columns + options.value_columns))

    def find_indices(name: re.Pattern[str], is_valid: Callable[[str], object]) -> tuple[int, ...]:
        for column in columns:
            if name.fullmatch(column.name) and column.name not in stated_names:
                sample = get_sample_cells(header, column.indices[0])
                if sample and all(map(is_valid, sample)):
                    return column.indices
        return ()

    indices = time.indices
    if not any(has_time_part(cell, "hour") for cell in dates):
        if clock_indices := find_indices(ANY_TEXT, is_clock_time):
            indices += clock_indices
        elif hour_indices := find_indices(_HOUR_NAME, _CLOCK_PART.fullmatch):
            indices += hour_indices + find_indices(_MINUTE_NAME, _CLOCK_PART.fullmatch)
    texts = map(" ".join, zip(*(header.list_sample_cells(index) for index in indices), strict=False))
    if not any(has_time_part(text, "zone") for text in texts):
        indices += find_indices(_ZONE_NAME, find_zone)
    return replace(time, kind=ColumnKind.TIME, indices=indices)


def _are_compact_dates(name: str, cells: Sequence[str]) -> bool:
    """Other numbers are Unix times or an index. Raises `InvalidInputError` if they may also be dates."""
    if all(map(UNIX_TIME.fullmatch, cells)):
        return False
    if all(map(COMPACT_DATE.fullmatch, cells)):
        return True
    if all(map(_DATE_LIKE_NUMBER.fullmatch, cells)):
        raise InvalidInputError(
            f"column {name!r}: {cells[0]!r} may be a date without separators, a Unix time or an index; "
            "write the times as 2024-01-31 18:00 or 202401311800"
        )
    return False
