"""Converts the records of one table to typed rows. It follows the schema, and has no rule about names."""

from collections.abc import Callable, Sequence
from functools import cached_property, partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from livestage.feed.csv_reader import headers, numbers, times
from livestage.feed.csv_reader.dates import is_date
from livestage.feed.csv_reader.records import Mask, Records, has_stray_quote, match_cells
from livestage.feed.csv_reader.units import describe_header_unit
from livestage.feed.csv_reader.zones import find_title_zone
from livestage.feed.rows import RejectedRow, Rows
from livestage.feed.schema import INDEX_FORMAT, Layout, Role, Schema, SchemaError, format_setting

TEXT_ROLES = (Role.TEXT, Role.ID, Role.ATTRIBUTE)
SKIP_INVALID = format_setting("on_invalid", "skip")
MAX_MAGNITUDE = 1e100
"""Of a series' value."""
_WORDS = r"^\P{Nd}*$"
_CODE = r"^\p{L}"
"""No notation of a number starts with a letter."""


class TableConverter:
    """Converts `records`, which have no fillers and no header."""

    def __init__(
        self,
        source_name: str,
        schema: Schema,
        layout: Layout,
        titles: Sequence[str],
        records: Records,
        has_records: bool = False,
    ) -> None:
        """`layout` is resolved. `titles` are the header's cells, which may state a zone or a unit."""
        self._source_name, self._schema, self._records = source_name, schema, records
        self._has_records = has_records
        self._layout = schema.resolve_file_layout(layout, source_name)
        self._titles = dict(zip(layout.names, titles, strict=True))
        self._problems: list[tuple[Mask, Callable[[int], SchemaError]]] = []
        """Invalid records, and the error for an index. Its cause follows the record's line number."""
        self._is_omitted = np.zeros(len(records), bool)
        self._has_data = np.zeros(len(records), bool)
        """The record has a valid number or time."""
        self.notices: list[tuple[str, object]] = []
        """The message and the subject of each."""
        self._columns: dict[str, pa.Array] = {}
        self._units: dict[str, np.ndarray] = {}
        self._check_widths()
        self._times = self._convert_row_times() if layout.time_column else None
        for name, role in self._roles.items():
            self._convert_column(name, role)
        if not has_records:
            self._check_quotes()
            self._omit_comments()
            self._omit_summaries()

    def mark_data_rows(self) -> Mask:
        """Mark the valid records that have a number or a time, so that they are no titles."""
        return self._has_data & ~(self._is_omitted | self._is_invalid)

    def check_rows(self) -> None:
        if self._is_invalid.any():
            error = self._explain_record(index := int(self._is_invalid.argmax()))
            location = f"{self._source_name}, line {self._records.line_numbers[index]}"
            raise SchemaError(location + error.cause, *error.settings, SKIP_INVALID)

    def list_rejected_rows(self) -> list[RejectedRow]:
        return [
            RejectedRow(
                self._source_name,
                int(self._records.line_numbers[index]),
                self._explain_record(index).cause.lstrip(",: "),
                self._records.get_text(index),
            )
            for index in np.flatnonzero(self._is_invalid).tolist()
        ]

    def create_rows(self) -> Rows:
        """Return the valid rows."""
        mask = ~(self._is_omitted | self._is_invalid)
        return Rows(
            self._source_name,
            self._records.line_numbers[mask],
            pa.table({name: column.filter(mask) for name, column in self._columns.items()}),
            None if self._times is None else self._times[mask],
            has_dates=self._layout.time_formats != (INDEX_FORMAT,),
            is_time_table=self._layout.time_index is not None,
            units={name: units[mask] for name, units in self._units.items()},
        )

    def close(self) -> None:
        """Break the reference cycles, which would keep the records until a full garbage collection."""
        self._problems.clear()

    @cached_property
    def _is_invalid(self) -> Mask:
        return np.asarray(np.any([mask for mask, _ in self._problems], axis=0) & ~self._is_omitted)

    @cached_property
    def _roles(self) -> dict[str, Role]:
        if self._layout.time_index:
            return {self._layout.time_index: Role.NUMBER}
        names = [name for name in self._layout.names if name not in self._layout.list_time_parts()]
        if unknown := [name for name in names if name not in self._schema.columns]:
            setting = format_setting(f"columns.{unknown[0]}", Role.IGNORE)
            raise SchemaError(f"{self._source_name}: the columns {unknown} have no role", setting)
        return {name: role for name in names if (role := self._schema.columns[name]) is not Role.IGNORE}

    def _get_cells(self, name: str) -> pa.Array:
        return self._records.get_column(self._layout.names.index(name))

    def _explain_record(self, index: int) -> SchemaError:
        return next(explain(index) for mask, explain in self._problems if mask[index])

    def _add_cell_problem(
        self, mask: Mask, name: str, cells: pa.Array, explain: Callable[[str], SchemaError], *settings: str
    ) -> None:
        def explain_record(index: int) -> SchemaError:
            error = explain(cell := cells[index].as_py())
            text = cell.replace("\0", " ")[:80]
            return SchemaError(f", column {name!r}: {text!r} {error.cause}", *error.settings, *settings)

        self._problems.append((mask, explain_record))

    def _add_line_problem(self, mask: Mask, cause: str, *settings: str) -> None:
        """The settings include the one that skips the line."""

        def explain_record(index: int) -> SchemaError:
            text = self._records.get_text(index)
            skip = format_setting("skip_lines", [headers.create_line_pattern(text)])
            details = cause.format(width=self._records.widths[index])
            return SchemaError(f": {text[:80]!r} {details}", *settings, *[skip] * (len(text) < 200))

        self._problems.append((mask, explain_record))

    def _check_widths(self) -> None:
        """A row may lack the last columns if they have no title, and may have further empty cells."""
        records, width = self._records, len(self._layout.names)
        min_width = max((i + 1 for i, title in enumerate(self._titles.values()) if title), default=1)
        mask = records.widths < min_width
        if (records.widths > width).any():
            mask |= records.count_filled_cells(width) > 0
        self._add_line_problem(mask, f"has {{width}} fields, and the header has {width}")

    def _get_time_notation(self, names: Sequence[str]) -> times.TimeNotation:
        title_zone = next(filter(None, (find_title_zone(self._titles[name]) for name in names)), "UTC")
        return times.TimeNotation(self._layout, self._layout.zone or title_zone, self._schema.ambiguous_zone)

    def _convert_row_times(self) -> times.FloatArray:
        layout = self._layout
        name, *clock_names = names = [str(layout.time_column), *(layout.clock_columns or ())]
        zones = self._get_cells(layout.zone_column) if layout.zone_column else None
        dates, notation = self._get_cells(name), self._get_time_notation(names)
        cells = times.join_time_cells(
            dates, list(map(self._get_cells, clock_names)), zones, layout.clock_width
        )
        values = times.parse_times(cells, notation)
        is_placeholder = times.mark_placeholders(dates, values, layout)
        self._is_omitted |= is_placeholder
        self._has_data |= np.isfinite(values)
        message = "rows with a placeholder time, such as {!r}, are not used"
        self.notices += [(message.format(c), message) for c in dates.filter(is_placeholder)[:1].tolist()]
        explain = partial(times.explain_invalid_time, notation=notation)
        self._add_cell_problem(np.isnan(values), name, cells, explain)
        return values

    def _convert_column(self, name: str, role: Role) -> None:
        cells = self._get_cells(name)
        if role in TEXT_ROLES:
            self._columns[name] = cells
        elif role is Role.TIME:
            values = times.parse_times(cells, notation := self._get_time_notation([name]))
            mask = np.isnan(values) & ~numbers.mark_missing(cells, self._schema.missing)
            explain = partial(times.explain_invalid_time, notation=notation)
            self._add_cell_problem(mask, name, cells, explain, format_setting(f"columns.{name}", Role.TEXT))
            self._has_data |= np.isfinite(values)
            microseconds = np.rint(np.nan_to_num(values) * 1e6).astype(np.int64)
            self._columns[name] = pa.array(microseconds, pa.timestamp("us", "UTC"), np.isnan(values))
        else:
            self._convert_numbers(name, cells, is_series=role is not Role.NUMBER)

    def _convert_numbers(self, name: str, cells: pa.Array, is_series: bool) -> None:
        layout, missing = self._layout, self._schema.missing
        values, is_invalid, units = numbers.parse_numbers(cells, layout.decimal, layout.delimiter, missing)
        if self._has_records:
            role = format_setting(f"columns.{name}", Role.IGNORE if is_series else Role.TEXT)
            comma_error = SchemaError("has a comma, expected a number as JSON writes it", role)
            has_comma = match_cells(cells, r"\d,\d")
            has_comma = has_comma & ~numbers.mark_missing(cells, missing) if missing else has_comma
            self._add_cell_problem(has_comma, name, cells, lambda _: comma_error)
        if not is_series and units is not None:
            is_invalid = is_invalid | ((units != "") & (values != 0))
        elif is_series:
            title_unit = describe_header_unit(self._titles[name])
            if title_unit or units is not None:
                names: Any = title_unit if units is None else np.where(units == "", title_unit, units)
                # Zero is the same in every unit, and is often written without one.
                self._units[name] = np.where(np.abs(values) > 0, names, np.array(None))
            if is_invalid.any():
                pattern = f"{_WORDS}|{_CODE}" if name in (layout.empty_columns or ()) else _WORDS
                is_word = is_invalid & (match_cells(cells, pattern) | bool(layout.has_text_values))
                message = f"column {name!r} has text such as {{!r:.80}}, and only its numbers are used"
                self.notices += [(message.format(c), message) for c in cells.filter(is_word)[:1].tolist()]
                is_invalid = is_invalid & ~is_word
        self._has_data |= np.isfinite(values) & (self._times is None)
        self._columns[name] = pa.array(values)
        self._add_cell_problem(is_invalid, name, cells, partial(self._explain_number, name, is_series))
        if is_series:
            limit_error = SchemaError(f"exceeds the limit of {MAX_MAGNITUDE}")
            self._add_cell_problem(np.abs(values) > MAX_MAGNITUDE, name, cells, lambda _: limit_error)
        if not is_series and self._schema.large_integers == "refuse":
            settings = format_setting(f"columns.{name}", Role.TEXT), format_setting("large_integers", "round")
            error = SchemaError("is an integer above 2^53, which float64 would round", *settings)
            self._add_cell_problem(numbers.mark_rounded_integers(cells, values), name, cells, lambda _: error)

    def _explain_number(self, name: str, is_series: bool, cell: str) -> SchemaError:
        quantity, decimal = numbers.split_quantity(cell), self._layout.decimal
        readings = numbers.list_readings(quantity[0], decimal, self._layout.delimiter) if quantity else {}
        if len(set(readings.values())) > 1:
            return create_decimal_error()
        other_role = format_setting(f"columns.{name}", Role.IGNORE if is_series else Role.TEXT)
        if quantity and not readings:
            return SchemaError(f"does not have the decimal mark {decimal!r} of the other numbers", other_role)
        missing = format_setting("missing", [*self._schema.missing, cell[:200]])
        return SchemaError("is not a finite number; correct it, or leave the cell empty", missing, other_role)

    def _check_quotes(self) -> None:
        """Refuse a record of several lines if a stray quote may have joined separate rows."""
        delimiter, header = str(self._layout.delimiter), self._layout.names
        names = [self._layout.time_column, *(n for n, role in self._roles.items() if role not in TEXT_ROLES)]
        indices = [header.index(name) for name in names if name]
        is_stray, are_rows = np.zeros((2, len(self._records)), bool)
        for index in np.flatnonzero(match_cells(self._records.texts, r"\n")).tolist():
            is_stray[index] = has_stray_quote(text := self._records.get_text(index), delimiter)
            lines = [line.replace('"', "").split(delimiter) for line in text.split("\n")]
            if not self._schema.has_multiline_cells and all(len(cells) == len(header) for cells in lines):
                rows = [[cells[i].strip() for i in indices] for cells in lines]
                valid_count = sum(all(is_data(c) or numbers.is_missing(c) for c in row) for row in rows)
                are_rows[index] = all(any(map(is_data, row)) for row in rows) and 2 * valid_count > len(rows)
                are_rows[index] |= delimiter == "\t" and "\t" in text  # A cell rarely has a tab.
        cause = 'has a quoted cell with no closing quote in its line. Write a quote in a quoted cell as ""'
        self._add_line_problem(are_rows, cause, format_setting("has_multiline_cells", True))
        self._add_line_problem(is_stray, cause)
        self._problems = self._problems[-2:] + self._problems[:-2]

    def _omit_comments(self) -> None:
        """A line that starts like a comment is a row only if it is valid, and has more than that cell."""
        texts = self._records.texts
        if not (is_comment := match_cells(texts, headers.COMMENT)).any():
            return
        may_be_row = is_comment & ~np.any([mask for mask, _ in self._problems], axis=0)
        is_quoted = match_cells(texts, r'^\s*"')
        is_row = may_be_row & (self._records.count_filled_cells(len(self._titles) > 1) > 0)
        has_comments = self._schema.has_comments
        self._is_omitted |= is_comment & (~is_row | (~is_quoted & bool(has_comments)))
        if has_comments is None:
            settings = (format_setting("has_comments", value) for value in (True, False))
            self._add_line_problem(is_row & ~is_quoted, "is either a comment or a row", *settings)

    def _omit_summaries(self) -> None:
        """A label may also be an id or a category, so a row with its required cell is never a summary."""
        layout = self._layout
        if not (mask := match_cells(self._records.texts, headers.LABEL_HINT)).any():
            return
        is_summary, is_ambiguous = np.zeros((2, len(mask)), bool)
        records = self._records[mask]
        labels, label_indices = records.find_first_cells()
        is_label = match_cells(labels, headers.SUMMARY_LABEL)
        is_certain = np.zeros(len(records), bool)
        for index, name in enumerate(layout.names):
            cells, role = records.get_column(index), self._roles.get(name, Role.IGNORE)
            if name == layout.time_column or role is Role.TIME:
                is_certain |= match_cells(cells, f"{headers.SUMMARY_LABEL}|{headers.STATISTIC_LABEL[4:]}")
            elif role is Role.NUMBER:
                is_certain |= is_label & (label_indices == index)
        required_name = layout.required_column or layout.time_column
        if required_name:
            is_empty = numbers.mark_missing(records.get_column(layout.names.index(required_name)), ())
            is_total = match_cells(records.texts, headers.TOTAL_CELL)
            is_label &= is_empty
            is_certain |= is_empty & is_total & (layout.summary_rows != "keep")
        summary_rows = layout.summary_rows or ("skip" if layout.time_column else None)
        is_summary[mask] = is_certain | (is_label & (summary_rows == "skip"))
        is_ambiguous[mask] = is_label & (summary_rows is None)
        self._is_omitted |= is_summary
        for label in pc.unique(labels.filter(is_summary[mask])).to_pylist():
            self.notices.append((f"the summary row {label!r} is skipped", label))
        settings = (format_setting("summary_rows", value) for value in ("skip", "keep"))
        self._add_line_problem(is_ambiguous, "is either a summary or a category", *settings)


def is_data(cell: str) -> bool:
    return numbers.is_number(cell) or is_date(cell)


def create_decimal_error() -> SchemaError:
    cause = "may have a decimal mark or a thousands separator, so pass --decimal-mark point or comma"
    return SchemaError(cause, *(format_setting("decimal", mark) for mark in numbers.DECIMAL_MARKS))
