"""Finds the decimal mark and the date order that each file shows. Files with one header can differ in both."""

import contextlib
from collections import Counter
from collections.abc import Sequence

import pyarrow as pa

from livestage.feed.csv_reader import numbers
from livestage.feed.csv_reader.conversion import create_decimal_error
from livestage.feed.csv_reader.dates import DATE_ORDERS
from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.proposer.samples import (
    MAX_SAMPLE_BYTES,
    LayoutSample,
    SampleFile,
    SampleTable,
    select_probes,
)
from livestage.feed.proposer.time_formats import list_date_readings
from livestage.feed.schema import (
    VALUE_ROLES,
    Role,
    SampleTooSmallError,
    Schema,
    SchemaError,
    format_setting,
    get_file_key,
)


def propose_decimal(sample: LayoutSample, names: Sequence[str], schema: Schema) -> str | None:
    """Return the mark that most deciding cells have, or `None` if there are none or the files differ."""
    marks, ambiguous = _find_marks(sample, names, schema)
    if ambiguous and not marks:
        raise create_decimal_error(sample.locate_cell(*ambiguous[0]), SampleTooSmallError)
    return marks.pop() if len(marks) == 1 else None


def check_notation(file: SampleFile, reader: CsvReader, schema: Schema) -> None:
    """Refuse a file whose start shows another notation than its layout, before the reader takes a row.

    The reader alone would stop at 13/06 or 1,5, after it had misread 12/06 or 1,234.
    """
    tables = []
    with contextlib.suppress(SchemaError):  # Reading the rows reports it.
        tables = list(reader.split_tables(file.read_start(MAX_SAMPLE_BYTES), is_end=False))
    for table in tables:
        layout, roles = table.layout, schema.columns
        sample = LayoutSample(layout, schema.missing, [SampleTable(file, table, "")])
        if layout.decimal and (layout.delimiter != "," or match_cells(sample.texts, '"').any()):
            _check_decimal(
                sample, [n for n in layout.names if roles.get(n) in {Role.NUMBER, *VALUE_ROLES}], schema
            )
        names = [name for name in layout.names if name == layout.time_column or roles.get(name) is Role.TIME]
        for order in set(DATE_ORDERS).intersection(layout.time_formats or ()) if names else ():
            _check_date_order(sample, names, order, schema)


def _check_decimal(sample: LayoutSample, names: Sequence[str], schema: Schema) -> None:
    """A file without evidence shares the proposed mark, but that does not show its thousands separator."""
    (marks, ambiguous), decimal = _find_marks(sample, names, schema), str(sample.layout.decimal)
    key = f"decimals.{(file_name := sample.tables[0].file.name)}"
    if marks - {decimal}:
        cause = f"{file_name} has the decimal mark {(mark := marks.pop())!r}, and the schema has {decimal!r}"
        raise SchemaError(cause, format_setting(key, mark))
    if not (marks or schema.decimal) and (grouped := [item for item in ambiguous if decimal not in item[1]]):
        cause = sample.locate_cell(*grouped[0]) + "may have a decimal mark or a thousands separator"
        raise SampleTooSmallError(
            cause, format_setting("decimal", decimal), format_setting(key, ".,".replace(decimal, ""))
        )


def _check_date_order(sample: LayoutSample, names: Sequence[str], order: str, schema: Schema) -> None:
    """Read in another order, the days 1 to 12 of a month are one day in each month."""
    if get_file_key(schema.date_orders, file_name := sample.tables[0].file.name):
        return
    cells, readings = list_date_readings(pa.concat_arrays(map(sample.get_cells, names)).unique())
    days = {day for day in readings.get(order, ()) if day}
    has_one_day = len(days) > 1 == len({(day.year, day.day) for day in days}) and len(readings) > 1
    if order not in readings or (has_one_day and not schema.date_order):
        cause = (
            f"{file_name} has dates such as {cells[0][:80]!r}, which may not have the schema's order {order}"
        )
        settings = (format_setting(f"date_orders.{file_name}", item) for item in readings)
        raise (SampleTooSmallError if order in readings else SchemaError)(cause, *settings)


def _find_marks(
    sample: LayoutSample, names: Sequence[str], schema: Schema
) -> tuple[set[str], list[tuple[str, str]]]:
    """Return the mark of most deciding cells in each file, and the columns and cells with two readings."""
    delimiter, votes, ambiguous = sample.layout.delimiter, [Counter[str]() for _ in sample.tables], []
    for name in names:
        for counts, cells in zip(votes, sample.list_columns(name, schema.decimals), strict=True):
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
                    ambiguous.append((name, cell))
    return {counts.most_common(1)[0][0] for counts in votes if counts.total()}, ambiguous
