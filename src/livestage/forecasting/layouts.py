"""Proposes the keys of the times and numbers in each layout, and converts its sample by them."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import structs

from livestage.feed.column_names import is_influx_header
from livestage.feed.csv_reader import numbers
from livestage.feed.csv_reader.conversion import MAX_MAGNITUDE, TableConverter
from livestage.feed.proposer.names import TIME_NAME
from livestage.feed.proposer.notations import check_notation, propose_decimal
from livestage.feed.proposer.proposal import store_layout
from livestage.feed.proposer.samples import LayoutSample
from livestage.feed.proposer.summaries import select_required_column
from livestage.feed.rows import Rows
from livestage.feed.schema import INDEX_FORMAT, Role, Schema
from livestage.forecasting.export_labels import propose_label_roles
from livestage.forecasting.time_columns import has_evident_dates, propose_times


class SampleRows(NamedTuple):
    """The sampled rows of one file, or of one table in it."""

    rows: Rows
    """`table` has each column without a stated role as float64 if its cells are numbers, and else as text."""
    cells: pa.Table
    """The same columns as trimmed text."""
    titles: tuple[str, ...]
    """The header as in the file."""


def prepare_samples(schema: Schema, samples: Sequence[LayoutSample]) -> tuple[Schema, list[SampleRows]]:
    """Return `schema` with the keys of each layout, and the sampled rows."""
    for sample in samples:
        schema = store_layout(_propose_layout(sample, schema), sample.layout)
    return schema, [rows for sample in samples for rows in _convert_sample(sample, schema)]


def _propose_layout(sample: LayoutSample, schema: Schema) -> Schema:
    """Set the keys of the time and of numbers, and the roles that the kind of export states."""
    if sample.is_new or not (sample.layout.time_column and sample.layout.time_formats):
        sample.layout = propose_times(sample, schema)
    layout = sample.layout
    names = [name for name in layout.names if name not in (*layout.list_time_parts(), layout.time_index)]
    roles = propose_label_roles(sample, names, schema)
    for name in names:
        is_named = name in (*(schema.id_columns or ()), *(schema.value_columns or ()))
        is_other_time = TIME_NAME.fullmatch(name.removesuffix("_raw")) and name != "slot"
        has_title = layout.header[layout.names.index(name)]
        if (
            not is_named
            and name not in roles
            and (is_other_time or not has_title or has_evident_dates(sample, name))
        ):
            roles[name] = Role.IGNORE
        if is_other_time and len(names) == 1 and not sample.has_dates(name):
            roles[name] = Role.VALUE  # Such as the `time_ms` of a ping.
    roles |= {name: Role.IGNORE if role is Role.TEXT else role for name, role in schema.columns.items()}
    if sample.is_new:
        value_names = [name for name in names if _has_values(sample, name, schema, roles)]
        value_names = [name for name in value_names if name in (schema.value_columns or value_names)]
        value_names += [str(layout.time_column)] if layout.time_formats == (INDEX_FORMAT,) else []
        # A summary may have a number in a numeric time column, but has no date.
        dated = [
            name for name in names if sample.has_dates(name) and not sample.has_dates(str(layout.time_column))
        ]
        sample.layout = structs.replace(
            layout,
            decimal=layout.decimal or propose_decimal(sample, value_names, schema),
            has_text_values=layout.has_text_values or is_influx_header(layout.header) or None,
            empty_columns=layout.empty_columns
            or tuple(name for name in value_names if name not in roles and not sample.count_kinds(name))
            or None,
            required_column=layout.required_column
            or (select_required_column(sample, dated) if dated else None),
        )
    return structs.replace(schema, columns=roles)


def _has_values(sample: LayoutSample, name: str, schema: Schema, roles: dict[str, Role]) -> bool:
    """Whether the column `name` is read as numbers, in which words are gaps."""
    if name in roles:
        return roles[name] not in (Role.ID, Role.ATTRIBUTE, Role.IGNORE)
    if name in (schema.value_columns or ()) or (name == "value" and is_influx_header(sample.layout.header)):
        return True
    kinds = sample.count_kinds(name)
    is_numeric = not kinds or kinds["number"] + kinds["quantity"] > kinds["text"] + kinds["date"]
    return is_numeric and name not in (schema.id_columns or ())


def _convert_sample(sample: LayoutSample, schema: Schema) -> Iterator[SampleRows]:
    """Yield the rows that have a valid time. Raise the reader's error if most rows have none."""
    layout = sample.layout
    names = [name for name in layout.names if name not in layout.list_time_parts()]
    names = [name for name in names if schema.columns.get(name) is not Role.IGNORE]
    value_names = [name for name in names if _has_values(sample, name, schema, schema.columns)]
    text_schema = structs.replace(schema, columns=schema.columns | dict.fromkeys(names, Role.ID))
    for item in sample.tables:
        check_notation(LayoutSample(layout, schema.missing, [item]), text_schema)
        converter = TableConverter(item.file.name, text_schema, *item.table._replace(layout=layout))
        rows = converter.create_rows()
        if 2 * len(rows) < len(item.table.records) and schema.on_invalid == "stop":
            converter.check_rows()
        cells, decimal = rows.table, schema.resolve_file_layout(layout, item.file.name).decimal
        columns = dict(zip(cells.column_names, cells.columns, strict=True))
        for name in value_names if not rows.is_time_table else ():
            texts = columns[name].combine_chunks()
            values = numbers.parse_numbers(texts, decimal, layout.delimiter, schema.missing).values
            columns[name] = np.where(np.abs(values) > MAX_MAGNITUDE, np.nan, values)
        table = pa.table(columns)
        if len(rows):
            yield SampleRows(replace(rows, table=table, stem=item.file.stem), cells, item.table.titles)
