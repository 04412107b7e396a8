"""Completes a schema from a sample. Each unset key gets the only reading that fits, or is refused."""

from collections.abc import Callable, Collection, Iterable, Sequence

import pyarrow as pa
from msgspec import structs

from livestage.feed.csv_reader.dates import COMPACT_DATE
from livestage.feed.notices import Notices
from livestage.feed.proposer.names import COMMENT_NAME, TIME_NAME
from livestage.feed.proposer.notations import propose_decimal
from livestage.feed.proposer.samples import LayoutSample, Sampler
from livestage.feed.proposer.samples import SampleFile as SampleFile
from livestage.feed.proposer.summaries import propose_summary_rows, select_required_column
from livestage.feed.proposer.time_formats import detect_time_ranges, propose_date_formats
from livestage.feed.schema import Layout, Notation, Role, Schema, SchemaError, format_setting
from livestage.feed.schema_options import resolve_names

SeriesProposer = Callable[[Schema, Sequence[LayoutSample], Notices], Schema]
"""Completes the layouts of the samples, gives each of their columns a role, and sets the keys of series."""


def propose_schema(
    files: Iterable[SampleFile],
    stated: Schema,
    notices: Notices,
    propose_series: SeriesProposer | None = None,
    earlier_columns: Collection[str] = (),
) -> Schema:
    """Return `stated` with a layout for each header and a role for each column. No set key changes.

    Without `propose_series`, the schema is for a model that takes rows. A key may name one of
    `earlier_columns`, although no file has it any more.
    """
    sampler = Sampler(stated)
    sampler.read_files(files)
    schema, samples = sampler.schema, list(sampler.samples.values())
    if patterns := [item for item in schema.skip_lines or () if item not in (stated.skip_lines or ())]:
        notices.report_once(f"lines of units are skipped by `{format_setting('skip_lines', patterns)}`")
    if samples:
        schema = resolve_names(
            schema, {name for layout in schema.layouts for name in layout.names}, earlier_columns
        )
    known_headers = {(item.delimiter, item.names) for item in map(stated.resolve_layout, stated.layouts)}
    for sample in samples:
        sample.layout = schema.resolve_layout(sample.layout)
        sample.is_new = (sample.layout.delimiter, sample.layout.names) not in known_headers
        if propose_series is None:
            schema = store_layout(_propose_row_layout(sample, schema), sample.layout)
    if propose_series is not None and samples:
        schema = propose_series(schema, samples, notices)
    sampler.check_unread_files(schema)
    if propose_series is None:
        names = [name for name, role in schema.columns.items() if role is Role.IGNORE]
        filled = [n for item in samples for n in item.layout.names if n in names and item.count_kinds(n)]
        notices.report_names("columns that are not used", filled)
    return schema


def store_layout(schema: Schema, resolved: Layout) -> Schema:
    """Copy the keys that are not set for all layouts to each layout with the header of `resolved`."""
    keys = [key for key in set(Notation.__struct_fields__) - {"header_line"} if getattr(schema, key) is None]
    keys += ["time_index", "time_column", "time_formats"] if resolved.time_index else []
    layouts = tuple(
        structs.replace(layout, **{key: getattr(resolved, key) for key in keys})
        if (layout.names, schema.resolve_layout(layout).delimiter) == (resolved.names, resolved.delimiter)
        else layout
        for layout in schema.layouts
    )
    return structs.replace(schema, layouts=layouts)


def _propose_row_layout(sample: LayoutSample, schema: Schema) -> Schema:
    layout, stated_roles = sample.layout, schema.columns
    roles = {
        name: stated_roles.get(name) or (infer_row_role(sample, name) if title else Role.IGNORE)
        for name, title in zip(layout.names, layout.header, strict=True)
    }
    if (time_names := [n for n, role in roles.items() if role is Role.TIME]) and not layout.time_formats:
        layout = _propose_row_times(sample, schema, time_names)
    schema = structs.replace(schema, columns=stated_roles | roles)
    if sample.is_new:
        number_names = [name for name, role in roles.items() if role is Role.NUMBER]
        candidates = [name for name in roles if TIME_NAME.fullmatch(name)] + time_names
        candidates += [name for name, role in roles.items() if role is Role.TEXT]
        layout = structs.replace(
            layout,
            decimal=layout.decimal or propose_decimal(sample, number_names, schema),
            required_column=layout.required_column or select_required_column(sample, candidates),
        )
        summary_rows = propose_summary_rows(sample, layout.required_column)
        # A stated column of text has categories.
        if stated_roles.get(layout.names[0]) is Role.TEXT and len(schema.layouts) == 1:
            summary_rows = summary_rows or "keep"
        layout = structs.replace(layout, summary_rows=layout.summary_rows or summary_rows)
    sample.layout = layout
    return schema


def _propose_row_times(sample: LayoutSample, schema: Schema, names: Sequence[str]) -> Layout:
    layout, located_names = sample.layout, []
    columns = [cells for name in names for cells in sample.list_columns(name, tuple(schema.date_orders))]

    def locate_cell(cell: str) -> str:
        located_names.append(next(name for name in names if sample.get_cells(name).index(cell).as_py() >= 0))
        return sample.locate_cell(located_names[-1], cell)

    try:
        if (has_ranges := layout.has_time_ranges) is None:
            has_ranges = detect_time_ranges(pa.concat_arrays(map(sample.get_cells, names)), locate_cell)
        formats = propose_date_formats(columns, schema.date_order, locate_cell)
    except SchemaError as error:
        # A version such as 2.1.11 has the form of a date.
        setting = format_setting(f"columns.{located_names[-1]}", Role.TEXT)
        raise type(error)(error.cause, *error.settings, setting) from None
    return structs.replace(layout, has_time_ranges=has_ranges, time_formats=formats)


def infer_row_role(sample: LayoutSample, name: str) -> Role:
    """The reader refuses the cells that differ from most, and names the keys for both readings."""
    kinds, is_comment = sample.count_kinds(name), COMMENT_NAME.fullmatch(name) is not None
    probes = sample.list_probes(name) if TIME_NAME.fullmatch(name) else []
    if sample.has_dates(name) or (probes and all(map(COMPACT_DATE.fullmatch, probes))):
        return Role.TIME
    if is_comment:
        return Role.NUMBER if kinds.keys() == {"number"} else Role.TEXT
    cell_count = kinds.total() - kinds["label"] * bool(kinds["number"])
    return Role.NUMBER if 2 * kinds["number"] >= cell_count else Role.TEXT
