"""Completes a schema from a sample. Each unset key gets the only reading that fits, or is refused."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import pyarrow as pa
from msgspec import structs

from livestage.feed.column_names import is_influx_header
from livestage.feed.csv_reader import numbers
from livestage.feed.csv_reader.conversion import TableConverter, create_decimal_error
from livestage.feed.csv_reader.dates import COMPACT_DATE
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.notices import Notices
from livestage.feed.proposer.exports import propose_label_roles
from livestage.feed.proposer.names import COMMENT_NAME, TIME_NAME
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES as MAX_SAMPLE_BYTES
from livestage.feed.proposer.samples import LayoutSample, Sampler, select_probes
from livestage.feed.proposer.samples import SampleFile as SampleFile
from livestage.feed.proposer.summaries import propose_summary_rows, select_required_column
from livestage.feed.proposer.time_columns import has_dates, propose_times
from livestage.feed.proposer.time_formats import detect_time_ranges, propose_date_formats
from livestage.feed.rows import Rows
from livestage.feed.schema import (
    INDEX_FORMAT,
    Layout,
    Notation,
    Role,
    SampleTooSmallError,
    Schema,
    SchemaError,
    format_setting,
)
from livestage.feed.schema_options import resolve_names


class SampleRows(NamedTuple):
    """The sampled rows of one file, or of one table in it."""

    rows: Rows
    """`table` has each column without a stated role as float64 if its cells are numbers, and else as text."""
    cells: pa.Table
    """The same columns as trimmed text."""
    titles: tuple[str, ...]
    """The header as in the file."""


SeriesProposer = Callable[[Schema, Sequence[SampleRows], Notices], Schema]
"""Gives each column of the samples that is not in `Schema.columns` a role, and sets the keys of series."""


def propose_schema(
    files: Iterable[SampleFile],
    stated: Schema,
    notices: Notices,
    propose_series: SeriesProposer | None = None,
) -> Schema:
    """Return `stated` with a layout for each header and a role for each column. No set key changes.

    Without `propose_series`, the schema is for a model that takes rows.
    """
    sampler = Sampler(stated)
    sampler.read_files(files)
    schema, samples = sampler.schema, list(sampler.samples.values())
    if samples:
        schema = resolve_names(schema, {name for layout in schema.layouts for name in layout.names})
    known_headers = {(item.delimiter, item.names) for item in map(stated.resolve_layout, stated.layouts)}
    for sample in samples:
        sample.layout = schema.resolve_layout(sample.layout)
        is_new = (sample.layout.delimiter, sample.layout.names) not in known_headers
        if propose_series is None:
            schema = _propose_row_layout(sample, schema, is_new)
        else:
            schema = _propose_series_layout(sample, schema, is_new)
        schema = _store_layout(schema, sample.layout)
    if propose_series is not None and samples:
        schema = propose_series(
            schema, [rows for item in samples for rows in _convert_sample(item, schema)], notices
        )
    sampler.check_unread_files(schema)
    if propose_series is None:
        names = [name for name, role in schema.columns.items() if role is Role.IGNORE]
        filled = [n for item in samples for n in item.layout.names if n in names and item.count_kinds(n)]
        notices.report_names("columns that are not used", filled)
    return schema


def _store_layout(schema: Schema, resolved: Layout) -> Schema:
    """Copy the keys that are not set for all layouts to each layout with the header of `resolved`."""
    keys = [
        key for key in Notation.__struct_fields__ if getattr(schema, key) is None and key != "header_line"
    ]
    keys += ["time_index", "time_column", "time_formats"] if resolved.time_index else []
    layouts = tuple(
        structs.replace(layout, **{key: getattr(resolved, key) for key in keys})
        if (layout.names, schema.resolve_layout(layout).delimiter) == (resolved.names, resolved.delimiter)
        else layout
        for layout in schema.layouts
    )
    return structs.replace(schema, layouts=layouts)


def _propose_row_layout(sample: LayoutSample, schema: Schema, is_new: bool) -> Schema:
    layout, stated_roles = sample.layout, schema.columns
    roles = {
        name: stated_roles.get(name) or (_infer_row_role(sample, name) if title else Role.IGNORE)
        for name, title in zip(layout.names, layout.header, strict=True)
    }
    if (time_names := [n for n, role in roles.items() if role is Role.TIME]) and not layout.time_formats:
        layout = _propose_row_times(sample, schema, time_names)
    schema = structs.replace(schema, columns=stated_roles | roles)
    if is_new:
        number_names = [name for name, role in roles.items() if role is Role.NUMBER]
        candidates = [name for name in roles if TIME_NAME.fullmatch(name)] + time_names
        candidates += [name for name, role in roles.items() if role is Role.TEXT]
        layout = structs.replace(
            layout,
            decimal=layout.decimal or _propose_decimal(sample, number_names),
            required_column=layout.required_column or select_required_column(sample, candidates),
        )
        summary_rows = propose_summary_rows(sample, layout.required_column)
        # A stated column of text has categories.
        if (
            summary_rows is None
            and stated_roles.get(layout.names[0]) is Role.TEXT
            and len(schema.layouts) == 1
        ):
            summary_rows = "keep"
        layout = structs.replace(layout, summary_rows=layout.summary_rows or summary_rows)
    sample.layout = layout
    return schema


def _propose_row_times(sample: LayoutSample, schema: Schema, names: Sequence[str]) -> Layout:
    layout, columns = sample.layout, [cells for name in names for cells in sample.list_columns(name)]
    located_names = []

    def locate_cell(cell: str) -> str:
        located_names.append(next(name for name in names if sample.get_cells(name).index(cell).as_py() >= 0))
        return sample.locate_cell(located_names[-1], cell)

    try:
        if (has_ranges := layout.has_time_ranges) is None:
            has_ranges = detect_time_ranges(pa.concat_arrays(columns), locate_cell)
        formats = propose_date_formats(columns, schema.date_order, locate_cell)
    except SchemaError as error:
        # A version such as 2.1.11 has the form of a date.
        setting = format_setting(f"columns.{located_names[-1]}", Role.TEXT)
        raise type(error)(error.cause, *error.settings, setting) from None
    return structs.replace(layout, has_time_ranges=has_ranges, time_formats=formats)


def _infer_row_role(sample: LayoutSample, name: str) -> Role:
    """The reader refuses the cells that differ from most, and names the keys for both readings."""
    kinds, is_comment = sample.count_kinds(name), COMMENT_NAME.fullmatch(name) is not None
    probes = sample.list_probes(name) if TIME_NAME.fullmatch(name) else []
    if has_dates(sample, name) or (probes and all(map(COMPACT_DATE.fullmatch, probes))):
        return Role.TIME
    if is_comment:
        return Role.NUMBER if kinds.keys() == {"number"} else Role.TEXT
    return (
        Role.NUMBER
        if 2 * kinds["number"] >= kinds.total() - kinds["label"] * bool(kinds["number"])
        else Role.TEXT
    )


def _propose_series_layout(sample: LayoutSample, schema: Schema, is_new: bool) -> Schema:
    """Set the keys of the time and of numbers, and the roles that the kind of export states."""
    if is_new or not (sample.layout.time_column and sample.layout.time_formats):
        sample.layout = propose_times(sample, schema)
    layout = sample.layout
    names = [name for name in layout.names if name not in (*layout.list_time_parts(), layout.time_index)]
    roles = propose_label_roles(sample, names, schema)
    for name in names:
        is_named = name in (*(schema.id_columns or ()), *(schema.value_columns or ()))
        is_other_time = TIME_NAME.fullmatch(name.removesuffix("_raw")) and name != "slot"
        has_title = layout.header[layout.names.index(name)]
        if not is_named and name not in roles and (is_other_time or not has_title or has_dates(sample, name)):
            roles[name] = Role.IGNORE
        if is_other_time and len(names) == 1 and not has_dates(sample, name):
            roles[name] = Role.VALUE  # Such as the `time_ms` of a ping.
    roles |= {name: Role.IGNORE if role is Role.TEXT else role for name, role in schema.columns.items()}
    if is_new:
        value_names = [name for name in names if _has_values(sample, name, schema, roles)]
        value_names = [name for name in value_names if name in (schema.value_columns or value_names)]
        value_names += [str(layout.time_column)] if layout.time_formats == (INDEX_FORMAT,) else []
        # A summary may have a number in a numeric time column, but has no date.
        dated = [
            name
            for name in names
            if has_dates(sample, name) and not has_dates(sample, str(layout.time_column))
        ]
        sample.layout = structs.replace(
            layout,
            decimal=layout.decimal or _propose_decimal(sample, value_names),
            has_text_values=layout.has_text_values or is_influx_header(layout.header) or None,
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


def _propose_decimal(sample: LayoutSample, names: Sequence[str]) -> str | None:
    """Return the mark that most deciding cells have, or `None` if there are none or the files differ."""
    delimiter, votes, ambiguous = sample.layout.delimiter, [Counter[str]() for _ in sample.tables], None
    for name in names:
        for counts, cells in zip(votes, sample.list_columns(name), strict=True):
            if delimiter == ",":
                is_float = match_cells(cells, r"^-?\d+\.\d+$")
                counts["."] += int(is_float.sum())
                cells = cells.filter(~is_float)
            for cell in select_probes(cells.filter(match_cells(cells, "[.,]"))):
                quantity = numbers.split_quantity(cell)
                readings = numbers.list_readings(quantity[0], None, delimiter) if quantity else {}
                if len(readings) == 1:
                    counts.update(readings.keys())
                elif len(set(readings.values())) > 1:
                    ambiguous = ambiguous or (name, cell)
    marks = {counts.most_common(1)[0][0] for counts in votes if counts.total()}
    if ambiguous and not marks:
        raise create_decimal_error(sample.locate_cell(*ambiguous), SampleTooSmallError)
    return marks.pop() if len(marks) == 1 else None


def _convert_sample(sample: LayoutSample, schema: Schema) -> Iterator[SampleRows]:
    """Yield the rows that have a valid time. Raise the reader's error if most rows have none."""
    layout = sample.layout
    names = [name for name in layout.names if name not in layout.list_time_parts()]
    names = [name for name in names if schema.columns.get(name) is not Role.IGNORE]
    value_names = [name for name in names if _has_values(sample, name, schema, schema.columns)]
    text_schema = structs.replace(schema, columns=schema.columns | dict.fromkeys(names, Role.ID))
    for item in sample.tables:
        converter = TableConverter(item.file.name, text_schema, layout, item.table.titles, item.table.records)
        rows = converter.create_rows()
        if 2 * len(rows) < len(item.table.records) and schema.on_invalid == "stop":
            converter.check_rows()
        cells = rows.table
        columns = dict(zip(cells.column_names, cells.columns, strict=True))
        for name in value_names if not rows.is_time_table else ():
            texts = columns[name].combine_chunks()
            columns[name] = numbers.parse_numbers(
                texts, layout.decimal, layout.delimiter, schema.missing
            ).values
        table = pa.table(columns)
        if len(rows):
            yield SampleRows(replace(rows, table=table, stem=item.file.stem), cells, item.table.titles)
