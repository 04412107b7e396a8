"""Finds the columns that make up a row's time: a date, a clock time or an hour and a minute, and a zone."""

import itertools
import re
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec import structs

from livestage.feed.csv_reader import dates, times, zones
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.proposer import names as patterns
from livestage.feed.proposer.headers import MIN_TABLE_ROW_COUNT
from livestage.feed.proposer.samples import LayoutSample
from livestage.feed.proposer.time_formats import (
    MIN_FIT_SHARE,
    UNIX_TIME,
    detect_time_ranges,
    has_recent_times,
    propose_time_formats,
)
from livestage.feed.schema import (
    DATE_FORMATS,
    INDEX_FORMAT,
    Layout,
    Role,
    SampleTooSmallError,
    Schema,
    SchemaError,
    format_setting,
)
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT

MAX_CLOCK_ROW_COUNT = 200_000
MAX_TIMES_PER_DATE = 2
MAX_QUARTER_DAYS = 92
SHORT_MONTH_FORMAT = "%b-%y"
MIN_CLOCK_ADVANCE_SHARE = 0.75
"""Of the rows that repeat the date of their series. The start of a peak has about 1/2."""
MIN_REPEATED_DATE_SHARE = 0.4
"""Two polls a day have 1/2."""

_COMPACT_CLOCK = re.compile(r"([01]?\d|2[0-3])([0-5]\d){1,2}")
_SHORT_DATE = re.compile(r"\d\d?[-/.]\d\d?[-/.]\d\d")
_DATE_WORD = re.compile(rf"{patterns.TIME_WORD.pattern}|dat[eau]|fecha")
_YEAR = re.compile(r"(19|20)\d\d")
_SECOND_NAME = re.compile(r"second")
_CLOCK_PART = re.compile(r"\d\d?")
_REGION_CODE = re.compile(r"[CEMP]T")
"""A country or a state, and also a North American time zone."""
_DEFINITE_REGION_CODE = re.compile(r"(?!AK|AS|AZ|GU|HI|PR|VI|UK)[A-Z][A-SU-Z]")
"""A time zone's abbreviation ends with T. The excluded states and territories stand for their zones."""


def propose_times(sample: LayoutSample, schema: Schema) -> Layout:
    """Return the layout of `sample` with all keys of the time."""
    layout = sample.layout
    stated = {*schema.columns, *(schema.id_columns or ()), *(schema.value_columns or ())}
    stated -= {name for name, role in schema.columns.items() if role is Role.TIME}
    if index_name := _find_time_index(sample, schema):
        (date_name,) = set(layout.names) - {index_name}
        layout = structs.replace(layout, time_index=index_name, time_column=date_name, time_formats=None)
    others = [name for name in layout.names if name not in stated]
    name = layout.time_column or _select_time_column(sample, _omit_partition_keys(sample, others))
    if absent := [item for item in (name, *layout.list_time_parts()) if item not in layout.names]:
        source_name = sample.tables[0].file.name
        raise SchemaError(f"{source_name} lacks the time's columns {absent}, and has {list(layout.names)}")
    locate, others = partial(sample.locate_cell, name), [item for item in others if item != name]
    layout = structs.replace(layout, time_column=name)
    if layout.time_formats is None and _has_short_months(sample, name):
        layout = structs.replace(layout, time_formats=(SHORT_MONTH_FORMAT,))
    if (
        layout.time_formats is None
        and name == "year"
        and (parts := _list_date_parts(sample, [name, *others]))
    ):
        if not parts[2:]:
            parts += tuple(item for item in others if _is_clock_column(sample, item))[:1]
        layout = structs.replace(layout, time_formats=("date",), clock_columns=layout.clock_columns or parts)
    if layout.time_formats is None:
        columns = sample.list_columns(name, tuple(schema.date_orders))
        formats = propose_time_formats(name, columns, layout, schema.date_order, locate)
        layout = structs.replace(layout, time_formats=formats)
    if set(layout.time_formats or ()) <= set(DATE_FORMATS):
        if layout.clock_columns is None:
            layout = structs.replace(
                layout, clock_columns=_select_clocks(sample, layout, others, schema) or None
            )
        if layout.clock_width is None and len(layout.clock_columns or ()) == 1:
            probes = sample.list_probes(layout.list_time_parts()[1])
            if (width := max(map(len, filter(str.isdigit, probes)), default=0)) > 2:
                layout = structs.replace(layout, clock_width=6 if width > 4 else 4)
        if layout.zone_column is None:
            layout = structs.replace(layout, zone_column=_select_zone_column(sample, layout, others, schema))
    if layout.has_time_ranges is None:
        clocks = list(map(sample.get_cells, layout.clock_columns or ()))
        cells = times.join_time_cells(sample.get_cells(name), clocks, None)
        layout = structs.replace(layout, has_time_ranges=detect_time_ranges(cells, locate))
    if layout.has_recent_times is None and layout.time_formats != (INDEX_FORMAT,):
        values = times.parse_times(sample.get_cells(name), times.TimeNotation(layout, "UTC", "UTC"))
        layout = structs.replace(layout, has_recent_times=has_recent_times(values) or None)
    return layout


def has_evident_dates(sample: LayoutSample, name: str) -> bool:
    """A port such as 1/1/10 and a version such as 7.2.15 have the form of a date, but not the rows' days."""
    has_dates, layout = sample.has_dates(name), sample.layout
    if not has_dates or _DATE_WORD.search(name) or not _has_only(sample, name, _SHORT_DATE.fullmatch):
        return has_dates
    notation = times.TimeNotation(layout, "UTC", "UTC")
    row_times = times.parse_times(sample.get_cells(str(layout.time_column)), notation)
    distances = (np.abs(row_times - days) for days in _list_readings(sample, name))
    return any((item < 2 * times.SECONDS_PER_DAY).mean() >= MIN_FIT_SHARE for item in distances)


def _list_readings(sample: LayoutSample, name: str) -> list[times.FloatArray]:
    """Return the times of the column in each order of day and month."""
    layouts = (structs.replace(sample.layout, time_formats=(order,)) for order in dates.DATE_ORDERS)
    return [times.parse_times(sample.get_cells(name), times.TimeNotation(item, "UTC")) for item in layouts]


def _has_only(sample: LayoutSample, name: str, is_valid: Callable[[str], object]) -> bool:
    probes = sample.list_probes(name)
    return bool(probes) and sum(bool(is_valid(cell)) for cell in probes) >= MIN_FIT_SHARE * len(probes)


def _is_clock_column(sample: LayoutSample, name: str) -> bool:
    is_named = patterns.CLOCK_NAME.fullmatch(name) or patterns.HOUR_NAME.fullmatch(name)
    return bool(is_named) and _has_only(sample, name, dates.is_clock_time)


def _has_numbers(sample: LayoutSample, name: str) -> bool:
    kinds = sample.count_kinds(name)
    return 2 * (kinds["number"] + kinds["date"]) > kinds.total() - kinds["label"]


def _find_time_index(sample: LayoutSample, schema: Schema) -> str | None:
    """A time table has only a date and an index, which rises with it."""
    names = sample.layout.names
    if len(names) != 2 or sum(sample.has_dates(name) for name in names) != 1:
        return None
    name = next(name for name in names if not sample.has_dates(name))
    if not (patterns.TIME_NAME.fullmatch(name) or name == schema.time_column) or name in (
        schema.value_columns or ()
    ):
        return None
    notation = times.TimeNotation(structs.replace(sample.layout, time_formats=(INDEX_FORMAT,)), "UTC")
    is_rising = all(
        (np.diff(times.parse_times(cells, notation)) > 0).all() for cells in sample.list_columns(name)
    )
    return name if is_rising and _has_numbers(sample, name) else None


def _omit_partition_keys(sample: LayoutSample, names: list[str]) -> list[str]:
    """A key such as `date=2024-01-31` is the time only of files without dates or Unix times."""
    if len(own_names := [name for name in names if name not in sample.partition_keys]) == len(names):
        return names
    time_names = filter(patterns.TIME_NAME.fullmatch, own_names)
    has_unix_times = any(_has_only(sample, name, UNIX_TIME.fullmatch) for name in time_names)
    return own_names if has_unix_times or any(map(sample.has_dates, own_names)) else names


def _select_time_column(sample: LayoutSample, names: Sequence[str]) -> str:
    """Dates precede numbers, unless they are far coarser than a Unix time, as a date of installation is."""

    def select_names(candidates: Iterable[str], pattern: re.Pattern[str]) -> list[str]:
        return [name for name in candidates if _has_only(sample, name, pattern.fullmatch)]

    named = [name for name in names if patterns.TIME_NAME.fullmatch(name) and _has_numbers(sample, name)]
    dated = [name for name in names if sample.has_dates(name)]
    if (unix_names := select_names(named, UNIX_TIME)) and set(dated).isdisjoint(named):
        counts = {name: len(sample.get_cells(name).unique()) for name in (*dated, *unix_names)}
        seconds = [int(c[:10]) for c in filter(UNIX_TIME.fullmatch, sample.list_probes(unix_names[0]))]
        coarse = [name for name in dated if MAX_TIMES_PER_DATE * counts[name] <= counts[unix_names[0]]]
        # Dates over a longer period can be those of a report, and the Unix times those of its export.
        for name in (name for name in coarse if coarse == dated and counts[name] >= MIN_OBSERVATION_COUNT):
            reading = max((item[np.isfinite(item)] for item in _list_readings(sample, name)), key=len)
            if len(reading) and np.ptp(reading) > 2 * np.ptp(seconds):
                raise _create_time_column_error(sample, [name, *unix_names])
        dated = [name for name in dated if name not in coarse]
    candidates = (
        dated
        or (not unix_names and select_names((name for name in named if "date" in name), dates.COMPACT_DATE))
        or named
        or select_names(filter(patterns.UNIX_TIME_NAME.fullmatch, names), UNIX_TIME)
        or [name for name in names if _has_only(sample, name, dates.parse_month)]
        or [name for name in names if _has_short_months(sample, name)]
        or [name for name in names if name == "year" and _list_date_parts(sample, names)]
    )
    candidates = [name for name in patterns.PREFERRED_TIME_NAMES if name in candidates][:1] or candidates
    if len(candidates) != 1:
        error = _create_time_column_error(sample, candidates)
        is_growing = not any(item.file.is_complete for item in sample.tables)
        if is_growing and not candidates and len(sample.texts) < MIN_TABLE_ROW_COUNT:
            raise SampleTooSmallError(error.cause, *error.settings)  # The lines may be parameters.
        raise error
    return candidates[0]


def _has_short_months(sample: LayoutSample, name: str) -> bool:
    """`Jan-20` has a year if the rows then advance by months. Days that are read so advance by years."""
    if not _has_only(sample, name, dates.MONTH_AND_SHORT_YEAR.fullmatch):
        return False
    notation = times.TimeNotation(structs.replace(sample.layout, time_formats=(SHORT_MONTH_FORMAT,)), "UTC")
    steps_s = np.abs(np.diff(times.parse_times(pa.array(sample.list_probes(name)), notation)))
    return len(steps_s) > 1 and (steps_s <= MAX_QUARTER_DAYS * times.SECONDS_PER_DAY).mean() >= MIN_FIT_SHARE


def _list_date_parts(sample: LayoutSample, names: Sequence[str]) -> tuple[str, ...]:
    """Return the columns that complete the column `year`, from `month` on, or none without a `day`."""

    def has_numbers(name: str, pattern: re.Pattern[str] = _CLOCK_PART) -> bool:
        return name in names and _has_only(sample, name, pattern.fullmatch)

    if not (has_numbers("year", _YEAR) and has_numbers("month") and has_numbers("day")):
        return ()
    clocks = [
        [name for name in names if pattern.fullmatch(name) and has_numbers(name)][:1]
        for pattern in (patterns.HOUR_NAME, patterns.MINUTE_NAME, _SECOND_NAME)
    ]
    return ("month", "day", *(found[0] for found in itertools.takewhile(bool, clocks)))


def _create_time_column_error(sample: LayoutSample, candidates: Sequence[str]) -> SchemaError:
    problem = "several time columns" if candidates else "no time column"
    settings = [format_setting("time_column", name) for name in (candidates or sample.layout.names)[:3]]
    cause = f"found {problem} in {list(candidates or sample.layout.names)}; pass --time-column"
    return SchemaError(f"{sample.tables[0].file.name}: {cause}", *settings)


def _select_clocks(
    sample: LayoutSample, layout: Layout, names: Sequence[str], schema: Schema
) -> tuple[str, ...]:
    """SQL exports write a date with the clock time 00:00:00, but a column of times may have it too."""
    date_name = str(layout.time_column)
    cells, probes = sample.get_cells(date_name), sample.list_probes(date_name)
    has_clock = any(dates.has_time_part(cell, "hour") for cell in probes[:100])
    if has_clock and match_cells(cells, f"{dates.MIDNIGHT.pattern}|^[^:]*$").mean() < MIN_FIT_SHARE:
        return ()
    if has_clock and not any(map(dates.MIDNIGHT.search, probes)):
        return ()
    names = [name for name in names if not patterns.OTHER_CLOCK_NAME.search(name)]

    def list_columns(pattern: re.Pattern[str], is_valid: Callable[[str], object]) -> list[str]:
        return [name for name in names if pattern.fullmatch(name) and _has_only(sample, name, is_valid)]

    clocks = list_columns(patterns.CLOCK_NAME, dates.is_clock_time)
    clocks = clocks or ([] if has_clock else list_columns(re.compile(".*"), dates.is_clock_time))
    if len(clocks) > 1:
        clocks = [_select_clock(sample, layout, clocks)]
    if not clocks and (hours := list_columns(patterns.HOUR_NAME, _CLOCK_PART.fullmatch)):
        clocks = hours[:1] + list_columns(patterns.MINUTE_NAME, _CLOCK_PART.fullmatch)[:1]
    if not clocks and len(cells.unique()) < len(cells):
        clocks = list_columns(patterns.CLOCK_NAME, _COMPACT_CLOCK.fullmatch)[:1]
        if not clocks and not has_clock:
            clocks = _list_short_clocks(sample, list(filter(patterns.CLOCK_NAME.fullmatch, names)), date_name)
    if not (clocks and has_clock):
        return tuple(clocks)

    id_names = schema.id_columns or [
        name
        for name in layout.names
        if name not in (date_name, *clocks)
        and not patterns.TIME_WORD.search(name)
        and (
            patterns.NUMERIC_ID_NAME.fullmatch(name)
            or not sample.count_kinds(name).keys() & {"number", "quantity"}
        )
    ]
    id_names = [name for name in id_names if name in layout.names]
    columns = [
        sample.get_cells(name)[:MAX_CLOCK_ROW_COUNT].to_pylist() for name in (date_name, *clocks, *id_names)
    ]
    count = 1 + len(clocks)
    if _detect_sql_dates((row[count:], row[0], " ".join(row[1:count])) for row in zip(*columns, strict=True)):
        return tuple(clocks)
    if len(probes) == 1:
        raise SampleTooSmallError(
            f"{sample.locate_cell(date_name, probes[0])}is a time, or a date whose clock time is in {clocks}",
            *(format_setting("clock_columns", value) for value in (clocks, [])),
        )
    return ()


def _list_short_clocks(sample: LayoutSample, names: Sequence[str], date_name: str) -> list[str]:
    """In a day's first hour, `5` stands for 00:05. Only regular times up to one such as `105` show that."""
    for name in names:
        probes = sample.list_probes(name)
        if probes and all(_COMPACT_CLOCK.fullmatch(cell.zfill(3)) for cell in probes):
            if max(map(len, probes)) > 2 and _are_clocks_regular(probes):
                return [name]
            if len(sample.list_probes(date_name)) == 1 and not sample.tables[-1].file.is_complete:
                cause = f"{sample.locate_cell(name, probes[-1])}may be a clock time without its leading zeros"
                raise SampleTooSmallError(cause, format_setting("clock_columns", []))
    return []


def _are_clocks_regular(cells: Sequence[str]) -> bool:
    """Whether most steps between the distinct times are equal, unlike those between ids or durations."""
    values = np.unique(list(map(int, cells)))
    steps = np.diff(values // 10_000 * 3600 + values // 100 % 100 * 60 + values % 100)
    return len(steps) > 1 and bool(2 * np.unique(steps, return_counts=True)[1].max() > len(steps))


def _select_clock(sample: LayoutSample, layout: Layout, names: Sequence[str]) -> str:
    """The clock time of a date restarts when the date changes, so the times move least from row to row."""
    date_name, distances = str(layout.time_column), {}
    for zone in ("utc", "local"):
        names = [name for name in names if zone in name and zone in date_name] or names
    for name in names:
        cells = times.join_time_cells(sample.get_cells(date_name), [sample.get_cells(name)], None)
        distances[name] = np.nansum(
            np.abs(np.diff(times.parse_times(cells, times.TimeNotation(layout, "UTC"))))
        )
    return min(names, key=distances.__getitem__)


def _detect_sql_dates(rows: Iterable[tuple[Hashable, str, str]]) -> bool:
    """Return whether the clock of a series advances while its date stays.

    Each of `rows` has a series key, a date and a clock time. They may be in descending order.
    """
    last_times: dict[Hashable, tuple[str, list[int]]] = {}
    directions = Counter[int | None]()
    for key, date, clock_text in rows:
        clock = list(map(int, re.findall(r"\d{1,6}", clock_text)))
        if key in last_times:
            last_date, last_clock = last_times[key]
            directions[(clock > last_clock) - (clock < last_clock) if date == last_date else None] += 1
        last_times[key] = date, clock
    return max(directions[1], directions[-1]) > max(
        MIN_CLOCK_ADVANCE_SHARE * (directions.total() - directions[None]),
        MIN_REPEATED_DATE_SHARE * directions.total(),
    )


def _select_zone_column(
    sample: LayoutSample, layout: Layout, names: Sequence[str], schema: Schema
) -> str | None:
    """A title that states UTC or an offset overrides the column. CET may also mean summer time."""
    parts = layout.list_time_parts()
    for name in parts:
        title_zone = zones.find_title_zone(layout.header[layout.names.index(name)]) or ""
        if re.search("utc|gmt", title_zone, re.IGNORECASE) or patterns.UTC_PREFIX.match(name):
            return None
    first_cell = " ".join(cell for name in parts for cell in sample.list_probes(name)[:1])
    if dates.has_time_part(first_cell, "zone"):
        return None

    def is_zone(cell: str) -> bool:
        if zones.find_minute_count(cell) and dates.has_time_part(first_cell, "hour"):
            return True
        # A region such as `West` is a time zone's abbreviation only in capitals.
        return zones.is_zone(cell) and (cell.isupper() or cell.lower() not in ("west", "wet"))

    for name in filter(patterns.ZONE_NAME.fullmatch, names):
        cells = sample.list_probes(name)
        if name == "zone" and any(map(_DEFINITE_REGION_CODE.fullmatch, cells)):
            continue
        if (
            name == "zone"
            and schema.ambiguous_zone is None
            and (codes := list(filter(_REGION_CODE.fullmatch, cells)))
        ):
            raise SampleTooSmallError(
                f"{sample.locate_cell(name, codes[0])}is either a time zone or a region. For a time zone, "
                f"pass --ambiguous-zone. For a region, add --id-column {name} to the other ids",
                format_setting("ambiguous_zone", "America/Chicago"),
                format_setting(f"columns.{name}", Role.ID),
            )
        # A column that is still empty has zones if its name leaves no doubt.
        if 2 * sum(map(is_zone, cells)) > len(cells) or (not cells and name != "zone"):
            return name
    return None
