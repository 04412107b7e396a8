"""Finds the decimal mark and the date order that a file shows. Files with one header can differ in both."""

import itertools
from collections import Counter
from collections.abc import Sequence

from livestage.feed.csv_reader import conversion, dates, numbers
from livestage.feed.csv_reader.records import match_cells
from livestage.feed.proposer.samples import LayoutSample, select_probes
from livestage.feed.proposer.time_formats import list_date_readings
from livestage.feed.schema import VALUE_ROLES, Role, SampleTooSmallError, Schema, SchemaError, format_setting


def propose_decimal(sample: LayoutSample, names: Sequence[str], schema: Schema) -> str | None:
    """Return the mark that most deciding cells have, or `None` if there are none or the files differ."""
    layout, votes, ambiguous = sample.layout, [Counter[str]() for _ in sample.tables], []
    for name in () if sample.has_records else names:
        for counts, cells in zip(votes, sample.list_columns(name, tuple(schema.decimal_marks)), strict=True):
            if layout.delimiter == ",":
                is_float = match_cells(cells, r"^-?\d+\.\d+$")
                counts["."] += int(is_float.sum())
                cells = cells.filter(~is_float)
            may_decide = match_cells(cells, "[.,]") & ~match_cells(cells, numbers.LIST_OR_INDIAN_NUMBER)
            for cell in select_probes(cells.filter(may_decide)):
                quantity = numbers.split_quantity(cell)
                readings = numbers.list_readings(quantity[0], None, layout.delimiter) if quantity else {}
                if len(readings) == 1:
                    counts.update(readings.keys())
                # A file without evidence shares the layout's mark, which does not show a thousands separator.
                elif len(set(readings.values())) > 1 and not (layout.decimal and layout.decimal in cell):
                    ambiguous.append((name, cell))
    marks = {counts.most_common(1)[0][0] for counts in votes if counts.total()}
    if ambiguous and not (marks or schema.decimal):
        error, key = conversion.create_decimal_error(), f"decimal_marks.{sample.tables[0].file.name}"
        settings = [format_setting(key, mark) for mark in numbers.DECIMAL_MARKS if layout.decimal]
        raise SampleTooSmallError(sample.locate_cell(*ambiguous[0]) + error.cause, *settings, *error.settings)
    return marks.pop() if len(marks) == 1 else None


def check_notation(sample: LayoutSample, schema: Schema) -> bool:
    """Refuse a file in another notation than its layout's. Return whether its rows exclude any other."""
    layout, roles, file_name = sample.layout, schema.columns, sample.tables[0].file.name
    names = [name for name in layout.names if roles.get(name) in {Role.NUMBER, *VALUE_ROLES}]
    may_differ = layout.decimal and (layout.delimiter != "," or match_cells(sample.texts, '"').any())
    if (mark := propose_decimal(sample, names, schema) if may_differ else None) not in (None, layout.decimal):
        cause = f"{file_name} has the decimal mark {mark!r}, and the schema has {layout.decimal!r}"
        raise SchemaError(cause, format_setting(f"decimal_marks.{file_name}", mark))
    has_mark = mark if may_differ else not layout.decimal or match_cells(sample.texts, r"\d\.\d").any()
    is_decided = bool(has_mark)
    names = [name for name in layout.names if name == layout.time_column or roles.get(name) is Role.TIME]
    for name, order in itertools.product(names, set(dates.DATE_ORDERS) & set(layout.time_formats or ())):
        cells, readings = list_date_readings(sample.list_columns(name, tuple(schema.date_orders))[0].unique())
        # Read in another order, the days 1 to 12 of a month are one day in each month.
        days = [] if schema.date_order else sorted(set(filter(None, readings.get(order, ()))))
        is_monthly = len(days) > 1 and days[0].day <= 12 and len({(d.year, d.day) for d in days}) == 1
        if is_monthly or order not in readings:
            cause = f"{file_name}: {cells[-1][:80]!r} may have another order than the schema's {order}"
            settings = [format_setting(f"date_orders.{file_name}", item) for item in readings]
            settings += [format_setting("date_order", order)] * is_monthly
            raise (SampleTooSmallError if is_monthly else SchemaError)(cause, *settings)
        is_decided &= len(days) != 1 or days[0].day > 12
    return is_decided
