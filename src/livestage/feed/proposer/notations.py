"""Finds the decimal mark and the date order that a file shows. Files with one header can differ in both."""

import contextlib
from collections import Counter
from collections.abc import Sequence

import pyarrow as pa

from livestage.feed.csv_reader import conversion, dates, numbers
from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.proposer import samples, time_formats
from livestage.feed.schema import VALUE_ROLES, Role, SampleTooSmallError, Schema, SchemaError, format_setting


def propose_decimal(sample: samples.LayoutSample, names: Sequence[str], schema: Schema) -> str | None:
    """Return the mark that most deciding cells have, or `None` if there are none or the files differ."""
    layout, votes, ambiguous = sample.layout, [Counter[str]() for _ in sample.tables], []
    for name in names:
        for counts, cells in zip(votes, sample.list_columns(name, tuple(schema.decimal_marks)), strict=True):
            if layout.delimiter == ",":
                is_float = match_cells(cells, r"^-?\d+\.\d+$")
                counts["."] += int(is_float.sum())
                cells = cells.filter(~is_float)
            for cell in samples.select_probes(cells.filter(match_cells(cells, "[.,]"))):
                quantity = numbers.split_quantity(cell)
                readings = numbers.list_readings(quantity[0], None, layout.delimiter) if quantity else {}
                if len(readings) == 1:
                    counts.update(readings.keys())
                # A file without evidence shares the layout's mark, which does not show a thousands separator.
                elif len(set(readings.values())) > 1 and not (layout.decimal and layout.decimal in cell):
                    ambiguous.append((name, cell))
    marks = {counts.most_common(1)[0][0] for counts in votes if counts.total()}
    if ambiguous and not (marks or schema.decimal):
        raise conversion.create_decimal_error(sample.locate_cell(*ambiguous[0]), SampleTooSmallError)
    return marks.pop() if len(marks) == 1 else None


def check_notation(file: samples.SampleFile, reader: CsvReader, schema: Schema) -> None:
    """Refuse another notation than the layout's. The reader would misread 12/06, and stop only at 13/06."""
    tables, roles = [], schema.columns
    with contextlib.suppress(SchemaError):  # Reading the rows reports it.
        tables = list(reader.split_tables(file.read_start(samples.MAX_SAMPLE_BYTES), is_end=False))
    for table in tables:
        sample = samples.LayoutSample(table.layout, schema.missing, [samples.SampleTable(file, table, "")])
        layout = table.layout
        names = [name for name in layout.names if roles.get(name) in {Role.NUMBER, *VALUE_ROLES}]
        may_differ = layout.decimal and (layout.delimiter != "," or match_cells(sample.texts, '"').any())
        if may_differ and (mark := propose_decimal(sample, names, schema)) not in (None, layout.decimal):
            cause = f"{file.name} has the decimal mark {mark!r}, and the schema has {layout.decimal!r}"
            raise SchemaError(cause, format_setting(f"decimal_marks.{file.name}", mark))
        names = [name for name in layout.names if name == layout.time_column or roles.get(name) is Role.TIME]
        for order in set(dates.DATE_ORDERS).intersection(layout.time_formats or ()) if names else ():
            columns = [sample.list_columns(name, tuple(schema.date_orders))[0] for name in names]
            cells, readings = time_formats.list_date_readings(pa.concat_arrays(columns).unique())
            # Read in another order, the days 1 to 12 of a month are one day in each month.
            days = [] if schema.date_order else sorted(set(filter(None, readings.get(order, ()))))
            is_monthly = len(days) > 1 and days[0].day <= 12 and len({(d.year, d.day) for d in days}) == 1
            if is_monthly or order not in readings:
                cause = f"{file.name}: {cells[-1][:80]!r} may have another order than the schema's {order}"
                settings = (format_setting(f"date_orders.{file.name}", item) for item in readings)
                raise (SampleTooSmallError if is_monthly else SchemaError)(cause, *settings)
