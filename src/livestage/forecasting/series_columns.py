"""Decides which columns of a long or wide table hold the time, the series ids and the values."""

import re
from dataclasses import dataclass, field, replace

from livestage.feed.csv_reader.cells import CLOCK_TIME
from livestage.feed.csv_reader.options import NO_ID_COLUMN, CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.tables import (
    COMMENT_NAME,
    TIME_NAME,
    Column,
    ColumnKind,
    find_column,
    get_sample_cells,
    infer_columns,
)
from livestage.protocol.errors import InvalidInputError

_ID_NAME = re.compile(
    r".*_(id|name)|id_.*|id|name|metric|direction|interface|location|region|ip|address|"
    r"(series|cell|square|site|station|sensor|host|server|node|device|link|router|cabinet|item)(id|name)?"
)
_ROW_NUMBER_NAME = re.compile(r"index|row|row_(id|number)|no|unnamed_\d+")
_PREFERRED_TIME_NAMES = ("timestamp", "datetime", "time", "date", "start_time")


@dataclass(frozen=True)
class SeriesColumns:
    time: Column
    ids: list[Column]
    values: list[Column]
    time_index: Column | None = None
    """Set for a time table, which has no values and maps other files' time index to dates."""

    possible_ids: list[Column] = field(default_factory=list)
    """Text columns of unknown meaning in a table without ids. One that varies makes the table ambiguous."""

    def list_columns(self) -> list[Column]:
        return [self.time, *self.ids, *self.values, *self.possible_ids, *filter(None, [self.time_index])]


def choose_series_columns(header: Header, options: CsvOptions) -> SeriesColumns:
    columns = infer_columns(header)
    numeric_times = [
        column
        for column in columns
        if column.kind is ColumnKind.NUMBER
        and TIME_NAME.fullmatch(column.name)
        and get_sample_cells(header, column.indices[0])
    ]
    dates = [column for column in columns if column.kind is ColumnKind.TIME]
    if len(columns) == 2 and dates and numeric_times and dates[0].name != numeric_times[0].name:
        return SeriesColumns(dates[0], [], [], numeric_times[0])

    time = _choose_time_column(header, columns, dates or numeric_times, options)
    others = [column for column in columns if column.indices[0] not in time.indices]
    values = [find_column(others, name, "--value-column") for name in options.value_columns]
    others = [column for column in others if column not in values]
    unassigned = [
        column
        for column in others
        if not TIME_NAME.fullmatch(column.name) and not _ROW_NUMBER_NAME.fullmatch(column.name)
    ]
    if options.id_columns:
        ids = [
            find_column(others, name, "--id-column") for name in options.id_columns if name != NO_ID_COLUMN
        ]
    else:
        ids = [column for column in unassigned if _ID_NAME.fullmatch(column.name)]
    values = values or [
        column
        for column in unassigned
        if column.kind is ColumnKind.NUMBER and column not in ids and not _ID_NAME.fullmatch(column.name)
    ]
    if not values:
        first_row = dict(zip(header.names, header.sample[0].cells, strict=False))
        raise InvalidInputError(f"no column of values in the row {first_row}; pass --value-column")
    possible_ids = [
        column
        for column in ([] if ids or options.id_columns else unassigned)
        if column.kind is ColumnKind.TEXT and not COMMENT_NAME.fullmatch(column.name)
    ]
    return SeriesColumns(
        time,
        sorted((replace(column, kind=ColumnKind.TEXT) for column in ids), key=lambda column: column.name),
        [replace(column, kind=ColumnKind.NUMBER) for column in values],
        possible_ids=possible_ids,
    )


def _choose_time_column(
    header: Header, columns: list[Column], candidates: list[Column], options: CsvOptions
) -> Column:
    if options.time_column is not None:
        time = find_column(columns, options.time_column, "--time-column")
        time = replace(time, kind=ColumnKind.TIME) if time.kind is ColumnKind.TEXT else time
    else:
        preferred = [column for name in _PREFERRED_TIME_NAMES for column in candidates if column.name == name]
        candidates = preferred[:1] or candidates
        if len(candidates) != 1:
            problem = "several time columns" if candidates else "no time column"
            names = [column.name for column in candidates or columns]
            raise InvalidInputError(f"found {problem} in {names}; pass --time-column")
        time = candidates[0]
    if time.kind is ColumnKind.TIME and not any(
        ":" in cell for cell in get_sample_cells(header, time.indices[0])
    ):
        for column in columns:
            sample = get_sample_cells(header, column.indices[0])
            if sample and all(map(CLOCK_TIME.fullmatch, sample)):
                return replace(time, indices=time.indices + column.indices)
    return time
