"""Finds the cells that make up a row's time: a date, a clock time or an hour and a minute, and a zone."""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from datetime import timedelta
from functools import partial

from livestage.feed.csv_reader.cells import ANY_TEXT, Column, ColumnKind
from livestage.feed.csv_reader.numbers import are_quantities
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.tables import get_sample_cells
from livestage.feed.csv_reader.time_ambiguity import MIDNIGHT, detect_sql_dates
from livestage.feed.csv_reader.times import COMPACT_DATE, has_time_part, is_clock_time
from livestage.feed.csv_reader.zones import (
    REGION_CODE,
    find_minute_count,
    find_title_zone,
    find_zone,
    is_zone,
)
from livestage.protocol.errors import InvalidInputError

UNIX_TIME = re.compile(r"1\d{9}(\d{3}){0,3}(\.\d*)?")
YEAR_AND_MONTH = re.compile(r"((?:19|20)\d\d)[-/M](0[1-9]|1[0-2])")
CALENDAR_NAME = re.compile(
    r"(id_)?(year|quarter|month|week|weekday|day|hour|hr|minute|period|interval)(_?(id|no|of_[a-z]+))?|min_id"
)
"""Columns that describe the time, and so do not tell series apart."""

_HOUR_NAME = re.compile(r"(id_|start_)?(hour|hr|hh)(_?(id|no|of_day))?")
_MINUTE_NAME = re.compile(r"(id_|start_)?minute(_?(id|no|of_hour))?|min_id")
_ZONE_NAME = re.compile(r"tz|(time_?)?zone|(utc|tz|gmt)_?offset")
_CLOCK_NAME = re.compile(
    r"((local|utc)_?)?time(_(id|of_day|local|utc))?|clock|hhmm(ss)?|(.*_)?(start|begin|from)(_?time)?"
)
_OTHER_START_NAME = re.compile(
    r"(?!(period|interval|slot|bucket|time|hour|local|utc)_).*_(start|begin|from)(_?time)?"
)
"""It may be the start of a peak. That of a row's period varies within a series and day."""
_ROW_ID_NAME = re.compile(r"(row|record|sample)_?id")
_DURATION_NAME = re.compile(
    r"duration|elapsed|(^|_)(avg|average|mean|total|dur|length|delay|latency|(up|down|hold|wait|talk)_?time)(_|$)"
)
_PEAK_NAME = re.compile(r"(^|_)(peak|busy|busiest|bh|max|maximum|minimum)(_|$|hour|time)")
_UTC_PREFIX = re.compile(r"(utc|gmt)_?(date|time)")
_COMPACT_CLOCK = re.compile(r"([01]\d|2[0-3])([0-5]\d){1,2}")
_CLOCK_PART = re.compile(r"\d\d?")
_DATE_LIKE_NUMBER = re.compile(
    r"((19|20)?\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])[0-2]\d|(0[1-9]|[12]\d|3[01]){2}(19|20)\d\d)"
    r"([0-5]\d){0,3}(\d{3})?(\.\d*)?|(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d\.\d*"
)
"""YYMMDDhh, DDMMYYYY or MMDDYYYY with an optional clock time, or a `COMPACT_DATE` with a fraction."""


def complete_time_column(
    header: Header,
    columns: Sequence[Column],
    time: Column,
    options: CsvOptions,
    id_patterns: Sequence[re.Pattern[str]],
) -> Column:
    """Return `time` with the columns of the parts that its cells lack. Columns with a stated role keep it.

    `id_patterns` match the names of columns that may be ids although their cells are numbers.
    """
    dates = get_sample_cells(header, time.indices[0])
    if time.kind is ColumnKind.NUMBER and not _are_compact_dates(time.name, dates):
        return time
    if dates and all(map(YEAR_AND_MONTH.fullmatch, dates)):
        return replace(time, join_cells=_complete_month)
    stated_names = set(map(normalize_name, options.id_columns + options.value_columns))
    samples = {c: get_sample_cells(header, c.indices[0]) for c in columns if c.name not in stated_names}
    id_names = options.get_id_names() or [
        c.name
        for c in columns
        if (
            c.kind is ColumnKind.TEXT
            or c.name.endswith("id")
            or any(p.fullmatch(c.name) for p in id_patterns)
        )
        and not _ROW_ID_NAME.fullmatch(c.name)
    ]
    id_indices = [c.indices[0] for c in columns if c.name in id_names and _may_be_id(header, c)]
    add_clock = partial(_add_clock_columns, time, dates, samples, header.is_legacy)
    time = add_clock(has_sql_dates=False)
    sql_time = time if time.clock_indices else add_clock(has_sql_dates=True)
    if sql_time.clock_indices and _has_sql_dates(header, sql_time, id_indices):
        time = replace(sql_time, has_sql_dates=True)
    records = zip(*map(header.list_sample_cells, time.indices), strict=False)
    indices = time.indices
    texts = list(map(time.join_cells or " ".join, records))
    has_title_offset = not header.is_legacy and any(_has_offset(header.titles[index]) for index in indices)
    if not has_title_offset and not any(has_time_part(text, "zone") for text in texts):
        is_zone_cell = partial(_is_zone_cell, any(has_time_part(text, "hour") for text in texts))
        zones = _list_columns(samples, _ZONE_NAME, find_zone if header.is_legacy else is_zone_cell)
        if options.ambiguous_zone is None:
            for column in [
                c for c in zones if c.name == "zone" and all(map(REGION_CODE.fullmatch, samples[c]))
            ]:
                zones.remove(column)
                if not zones and column.name not in map(normalize_name, options.text_columns):
                    time = replace(time, region_index=column.indices[0])
        indices += zones[0].indices if zones else ()
    return replace(time, kind=ColumnKind.TIME, indices=indices)


def _has_offset(title: str) -> bool:
    """Whether `title` states UTC or an offset from it. A name such as CET may also stand for summer time."""
    return bool(re.search("utc|gmt", find_title_zone(title) or "", re.IGNORECASE)) or bool(
        _UTC_PREFIX.match(normalize_name(title))
    )


def find_zone_indices(header: Header) -> set[int]:
    return {index for index, name in enumerate(header.names) if _ZONE_NAME.fullmatch(name)}


def has_shifting_zone(cells: Iterable[str]) -> bool:
    """Whether `cells` include a zone other than UTC."""
    return any(zone and zone.utcoffset(None) != timedelta(0) for zone in map(find_zone, set(cells)))


def is_clock_name(name: str) -> bool:
    return any(pattern.fullmatch(name) for pattern in (_CLOCK_NAME, _HOUR_NAME, _MINUTE_NAME))


def _may_be_id(header: Header, column: Column) -> bool:
    cells = header.list_sample_cells(column.indices[0])
    return not (
        CALENDAR_NAME.fullmatch(column.name)
        or _CLOCK_NAME.fullmatch(column.name)
        or is_clock_time(cells[0], header.is_legacy)
        or (column.kind is ColumnKind.TEXT and are_quantities(cells))
    )


def _has_sql_dates(header: Header, time: Column, id_indices: Sequence[int]) -> bool:
    return time.clock_indices == header.sql_clock_indices or detect_sql_dates(
        (
            tuple(cells[index] for index in id_indices),
            cells[time.indices[0]],
            " ".join(cells[index] for index in time.clock_indices),
        )
        for _, cells in header.first_records
    )


def _is_zone_cell(has_clock: bool, cell: str) -> bool:
    """A region such as `West` is a time zone's abbreviation only in capitals."""
    if has_clock and find_minute_count(cell):
        return True
    return is_zone(cell) and (cell.isupper() or cell.lower() not in ("west", "wet"))


def _list_columns(
    samples: dict[Column, list[str]], name: re.Pattern[str], is_valid: Callable[[str], object]
) -> list[Column]:
    return [
        c for c, cells in samples.items() if name.fullmatch(c.name) and cells and all(map(is_valid, cells))
    ]


def _add_clock_columns(
    time: Column, dates: list[str], samples: dict[Column, list[str]], is_legacy: bool, has_sql_dates: bool
) -> Column:
    # SQL exports write a date with the clock time 00:00:00, but a column of times may start there too.
    has_clock = any(has_time_part(cell, "hour") for cell in dates)
    is_date_name = re.search("date(?!_?time)|day", time.name)
    if has_clock:
        if is_legacy or not all(map(MIDNIGHT.search, dates)):
            return time
        samples = {
            column: cells
            for column, cells in samples.items()
            if is_clock_name(column.name)
            and (is_date_name or "local" not in column.name)
            and (has_sql_dates or not _OTHER_START_NAME.fullmatch(column.name))
        }
    clocks, width = _list_columns(samples, ANY_TEXT, partial(is_clock_time, is_legacy=is_legacy)), 0
    if not is_legacy:
        clocks = [column for column in clocks if not _DURATION_NAME.search(column.name)]
        if not has_clock:
            clocks = [column for column in clocks if not _PEAK_NAME.search(column.name)]
        other_zone = "local" if "utc" in time.name else "utc" if "local" in time.name else None
        clocks.sort(
            key=lambda c: (not _CLOCK_NAME.fullmatch(c.name), bool(other_zone and other_zone in c.name))
        )
    clocks = clocks[:1]
    if not clocks and (hours := _list_columns(samples, _HOUR_NAME, _CLOCK_PART.fullmatch)):
        clocks = hours[:1] + _list_columns(samples, _MINUTE_NAME, _CLOCK_PART.fullmatch)[:1]
    is_daily = len(set(dates)) == len(dates) > 1
    if not (clocks or is_legacy or is_daily):
        clocks = _list_columns(samples, _CLOCK_NAME, _COMPACT_CLOCK.fullmatch)[:1]
        width = len(samples[clocks[0]][0]) if clocks else 0
    if not clocks or (has_clock and not (has_sql_dates or is_date_name)):
        return time
    clock_indices = tuple(column.indices[0] for column in clocks)
    return replace(
        time,
        indices=time.indices + clock_indices,
        clock_indices=clock_indices if has_clock else (),
        join_cells=partial(_join_date_and_clock, len(clocks), width) if has_clock or width else None,
    )


def _join_date_and_clock(clock_count: int, clock_width: int, cells: Sequence[str]) -> str:
    """A date with a clock time other than midnight keeps it. A number may have lost its leading zeros."""
    date = MIDNIGHT.sub("", cells[0])
    if ":" in date or not cells[1]:
        return " ".join([cells[0], *cells[1 + clock_count :]])
    return " ".join([date, cells[1].zfill(clock_width), *cells[2:]])


def _complete_month(cells: Sequence[str]) -> str:
    match = YEAR_AND_MONTH.fullmatch(cells[0])
    return f"{match[1]}-{match[2]}-01" if match else cells[0]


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
