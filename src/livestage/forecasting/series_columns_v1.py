"""The columns that release 0.1 read for the forecaster. The digests of its read log cover exactly these."""

import contextlib
from dataclasses import replace

from msgspec import structs

from livestage.feed.csv_reader.cells import Column, ColumnKind
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.tables import COMMENT_NAME
from livestage.feed.csv_reader.times import CLOCK_TIME, TIME_NAME
from livestage.feed.read_log_v1 import get_v1_sample_cells, infer_v1_columns
from livestage.forecasting.series_columns import (
    ID_NAME,
    ROW_NUMBER_NAME,
    choose_time_column,
    list_time_candidates,
)
from livestage.protocol.errors import InvalidInputError


def list_v1_layouts(header: Header, options: CsvOptions) -> list[list[Column]]:
    """The old run may have lacked an --id-column or a --value-column that the file needs now."""
    layouts = []
    for id_columns in dict.fromkeys([options.id_columns, ()]):
        for value_columns in dict.fromkeys([options.value_columns, ()]):
            old_options = structs.replace(options, id_columns=id_columns, value_columns=value_columns)
            with contextlib.suppress(InvalidInputError):
                layouts.append(_choose_columns(header, old_options))
    return layouts


def _choose_columns(header: Header, options: CsvOptions) -> list[Column]:
    columns = infer_v1_columns(header)
    samples = {column.name: get_v1_sample_cells(header, column.indices[0]) for column in columns}
    time = choose_time_column(columns, list_time_candidates(header, columns), options)
    clocks = [c for c in columns if samples[c.name] and all(map(CLOCK_TIME.fullmatch, samples[c.name]))]
    if clocks and time.kind is ColumnKind.TIME and not any(":" in cell for cell in samples[time.name]):
        time = replace(time, indices=time.indices + clocks[0].indices)

    others = [column for column in columns if column.indices[0] not in time.indices]
    values = set(map(normalize_name, options.value_columns))
    unassigned = {
        column.name: column.kind
        for column in others
        if not (
            column.name in values
            or TIME_NAME.fullmatch(column.name)
            or ROW_NUMBER_NAME.fullmatch(column.name)
        )
    }
    id_names = set(filter(ID_NAME.fullmatch, unassigned))
    texts = set(map(normalize_name, options.id_columns)) or id_names
    values = (
        values or {name for name, kind in unassigned.items() if kind is ColumnKind.NUMBER} - texts - id_names
    )
    texts = texts or {
        name
        for name, kind in unassigned.items()
        if kind is ColumnKind.TEXT and not COMMENT_NAME.fullmatch(name)
    }
    return [time] + [
        replace(column, kind=ColumnKind.NUMBER if column.name in values else ColumnKind.TEXT)
        for column in others
        if column.name in values | texts
    ]
