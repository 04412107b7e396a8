"""Reads a CSV file by a schema. The rows do not depend on how the bytes are divided into reads.

A file's header is its first record with the names of a layout. The records above it are titles, unless one
is a valid row. A file that starts with a valid row has no header. A later header starts another table.
"""

import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
from numpy.typing import NDArray

from livestage.feed.column_names import is_influx_header, normalize_titles
from livestage.feed.csv_reader import headers
from livestage.feed.csv_reader.conversion import SKIP_INVALID, TableConverter
from livestage.feed.csv_reader.records import (
    MALFORMED_PREFIX,
    Records,
    TextDecoder,
    match_cells,
    split_records,
    to_numpy,
)
from livestage.feed.notices import Notices
from livestage.feed.rows import RejectedRow, Rows
from livestage.feed.schema import Layout, Schema, SchemaError, UnknownHeaderError, format_setting
from livestage.protocol.errors import InvalidInputError

MAX_QUOTED_ROW_COUNT = 8
"""An open quote waits, and a stray one is an invalid row, unless it encloses this many valid rows."""


class Table(NamedTuple):
    """The records below one header, without fillers."""

    layout: Layout
    titles: tuple[str, ...]
    records: Records
    has_records: bool = False
    """The text is from `records.encoding`, so it has no comments, summaries or decimal commas."""


def check_record_schema(source_name: str, schema: Schema) -> None:
    expected = {"delimiter": ",", "decimal": ".", "encoding": "utf-8", "header_line": 1}
    if keys := [key for key, value in expected.items() if getattr(schema, key) not in (None, value)]:
        raise InvalidInputError(f"{source_name} is not CSV, so the schema's keys {keys} do not apply to it")


class CsvReader:
    """It is unusable after an error."""

    def __init__(
        self,
        source_name: str,
        schema: Schema,
        notices: Notices,
        on_rejected: Callable[[list[RejectedRow]], None] | None = None,
        default_header: tuple[str, ...] | None = None,
        should_check_titles: bool = True,
        has_records: bool = False,
        record_numbers: NDArray[np.int64] | None = None,
    ) -> None:
        """`default_header` is the `header` of an earlier part, and applies if the file has none.

        The proposer, whose schema has no roles yet, turns `should_check_titles` off.
        With `has_records`, the text is from `records.encoding` and its lines mean nothing to the user. Its
        records get `record_numbers` instead, by default 1, 2 and so on.
        """
        self._should_check_titles = should_check_titles
        self._default_header = default_header
        self._source_name, self._schema, self._notices = source_name, schema, notices
        self._on_rejected = on_rejected
        self.header: tuple[str, ...] | None = None
        """The titles of the current table."""
        self._delimiter, self.has_header = "", False
        self._text, self.line_count = "", 0
        """What is decoded and not yet converted, and the number of lines before it."""
        self._layouts = list(map(schema.resolve_layout, schema.layouts))
        if should_check_titles:  # A changed key has unset the formats, which the next sample must propose.
            self._layouts = [item for item in self._layouts if item.time_formats or not item.time_column]
        self._max_header_line = max((layout.header_line or 0 for layout in self._layouts), default=0)
        self._decoder = TextDecoder(source_name, schema.encoding)
        self._has_records = has_records
        self._record_numbers, self._record_count = record_numbers, 0
        self._malformed_rows: list[RejectedRow] = []
        """Of the last `split_tables`."""
        if self._has_records:
            check_record_schema(source_name, schema)

    def read_rows(self, data: bytes, is_end: bool = False) -> list[Rows]:
        """Return the rows that `data` completes. With `is_end`, an unterminated last line is complete."""
        parts = list(filter(len, map(self._convert_table, self.split_tables(data, is_end))))
        if self._malformed_rows and self._schema.on_invalid == "stop":
            name, line_number, cause, _ = self._malformed_rows[0]
            raise SchemaError(f"{name}, line {line_number}: {cause}", SKIP_INVALID)
        self._report_rejected(self._malformed_rows)
        if self.header is not None and (layout := self._find_layout(self.header)):
            self._check_quoted_rows(self._text.rpartition("\n")[0], self.line_count + 1, layout, self.header)
        return parts

    def split_tables(self, data: bytes, is_end: bool) -> Iterator[Table]:
        text = self._text + self._decoder.decode_bytes(data, is_end)
        text = text if self.line_count else text.lstrip("\0")
        self._text = text + "\n" if is_end and text and not text.endswith("\n") else text
        if self._has_records and self._text.lstrip("\n").startswith(MALFORMED_PREFIX):
            self._delimiter = ","  # A file without a valid record has no header.
        if not self._delimiter:
            self._find_header(is_end)
        if not (delimiter := self._delimiter):
            return
        records, rest = split_records(self._source_name, self._text, delimiter, self.line_count + 1)
        self.line_count += self._text.count("\n") - rest.count("\n")
        self._text = rest
        if self._has_records:
            indices = np.arange(self._record_count, self._record_count + len(records))
            numbers = indices + 1 if self._record_numbers is None else self._record_numbers[indices]
            records, self._record_count = (
                replace(records, line_numbers=numbers),
                self._record_count + len(records),
            )
            records = self._remove_malformed(records)
        records = records[
            ~headers.mark_fillers(records, delimiter, self._schema.skip_lines, self._has_records)
        ]
        if self.header is not None:
            yield from (table for table in self._split_at_headers(records) if len(table.records))
        if is_end and rest:
            location = f"{self._source_name}, line {self.line_count + 1}"
            raise SchemaError(f"{location}: a quoted cell has no closing quote")

    def has_partial_line(self) -> bool:
        """Whether an unterminated line or an open quote waits for more bytes."""
        return bool(self._text if self.header else self._text.rpartition("\n")[2])

    def _check_quoted_rows(self, text: str, line_number: int, layout: Layout, titles: Sequence[str]) -> None:
        """A writer that is killed within a quoted cell would otherwise lose its later rows.

        `text` is a record with an open quote, or an invalid one, whose quote a later row's may have closed.
        """
        if text.count("\n") < MAX_QUOTED_ROW_COUNT or self._has_records or self._schema.has_multiline_cells:
            return
        records, _ = split_records(self._source_name, text.partition("\n")[2] + "\n", self._delimiter)
        records = records[~headers.mark_fillers(records, self._delimiter, self._schema.skip_lines)]
        converter = TableConverter(self._source_name, self._schema, layout, titles, records)
        if converter.mark_data_rows().sum() >= max(MAX_QUOTED_ROW_COUNT, len(records) / 2):
            raise SchemaError(
                f"{self._source_name}, line {line_number}: a quoted cell has no closing quote, and "
                "valid rows follow. Correct the line, unless they are the cell's text",
                format_setting("has_multiline_cells", True),
            )

    def _remove_malformed(self, records: Records) -> Records:
        is_malformed = to_numpy(pc.starts_with(records.texts, MALFORMED_PREFIX))
        self._malformed_rows = []
        for index in np.flatnonzero(is_malformed).tolist():
            cause, _, text = records.get_text(index).removeprefix(MALFORMED_PREFIX).partition(" ")
            cause, text, number = *map(urllib.parse.unquote, (cause, text)), int(records.line_numbers[index])
            self._malformed_rows.append(RejectedRow(self._source_name, number, cause, text))
        return records[~is_malformed] if self._malformed_rows else records

    def _find_layout(self, titles: Sequence[str]) -> Layout | None:
        key = self._delimiter, normalize_titles(tuple(titles))
        return next((item for item in self._layouts if (item.delimiter, item.names) == key), None)

    def _find_header(self, is_end: bool) -> None:
        max_line_count = headers.MAX_TITLE_LINES + self._max_header_line
        *lines, rest = self._text.split("\n", max_line_count + 1)
        is_complete = is_end or len(lines) > max_line_count
        head = "\n".join([*lines, "" if len(lines) > max_line_count else rest])
        heads, starts = {}, []
        for delimiter in dict.fromkeys(layout.delimiter or "," for layout in self._layouts):
            records, _ = split_records(self._source_name, head, delimiter)
            heads[delimiter] = records[~headers.mark_fillers(records, delimiter, self._schema.skip_lines)]
        for layout in self._layouts:
            if start := self._find_start(layout, heads[layout.delimiter or ","], is_complete):
                starts.append((*start, layout))
        if not starts:
            if is_complete and not (is_end and headers.is_empty_export(self._text)):
                raise UnknownHeaderError(
                    f"{self._source_name} has no header of the schema above its rows. It starts with "
                    f"{[line[:80] for line in lines[:2]]}"
                )
            return
        if any(line_count and layout.header_line for line_count, _, layout in starts):
            starts = [start for start in starts if start[0]]
        line_count, titles, layout = min(starts, key=lambda start: start[0])
        if not line_count:
            layouts = [start[2] for start in starts if not start[0]]
            earlier = [item for item in layouts if item.names == normalize_titles(self._default_header or ())]
            if earlier and self._default_header:
                layout, titles = earlier[0], self._default_header
            elif len({item.names for item in layouts}) > 1:
                raise SchemaError(
                    f"{self._source_name} has no header, and fits several layouts. Add its header"
                )
        if sum(bool(line.strip(f' "{layout.delimiter}')) for line in lines[:line_count]) > 1:
            message = f"the data starts at line {line_count + 1}"
            self._notices.report_once(f"{self._source_name}: {message}", message)
        self._text, self.line_count = self._text.split("\n", line_count)[-1], line_count
        self._delimiter, self.header, self.has_header = str(layout.delimiter), titles, line_count > 0

    def _find_start(
        self, layout: Layout, records: Records, is_complete: bool
    ) -> tuple[int, tuple[str, ...]] | None:
        """Return the count of lines above the rows of `layout`, and its titles."""
        index = len(records)
        for candidate in np.flatnonzero(records.widths == len(layout.header)).tolist():
            is_line_valid = layout.header_line in (None, records.line_numbers[candidate])
            if is_line_valid and normalize_titles(tuple(records.get_cells(candidate))) == layout.names:
                index = candidate
                break
        has_header = index < len(records)
        if index and self._should_check_titles and not (layout.header_line and has_header):
            converter = TableConverter(
                self._source_name, self._schema, layout, layout.header, records[:index]
            )
            if (is_row := converter.mark_data_rows()).any():
                is_header_absent = is_complete or self._max_header_line <= records.line_numbers[-1]
                is_first = is_row[~match_cells(records.texts[:index], headers.COMMENT) | is_row][0]
                return (0, layout.header) if is_first and is_header_absent else None
        if not has_header:
            return None
        line_count = int(records.line_numbers[index]) + records.get_text(index).count("\n")
        return line_count, tuple(records.get_cells(index))

    def _split_at_headers(self, records: Records) -> Iterator[Table]:
        titles, start = self.header or (), 0
        layout = self._find_layout(titles)
        assert layout is not None
        if self._has_records:  # `records.encoding` writes one header, so a record that equals it is a row.
            yield Table(layout, titles, records, has_records=True)
            return
        may_be_header = ~match_cells(records.texts, rf'(^|\x{ord(self._delimiter):02x})[\s"]*\d')
        index = next((index for index, title in enumerate(titles) if title), 0)
        may_be_header |= to_numpy(pc.equal(pc.utf8_lower(records.get_column(index)), titles[index].lower()))
        for index in np.flatnonzero(may_be_header).tolist():
            if next_layout := self._find_layout(cells := tuple(records.get_cells(index))):
                yield Table(layout, titles, records[start:index])
                layout, titles, start, self.header = next_layout, cells, index + 1, cells
            elif is_influx_header(cells):
                raise UnknownHeaderError(
                    f"{self._source_name}, line {records.line_numbers[index]}: the schema has no layout with "
                    f"the columns {list(cells)}"
                )
        yield Table(layout, titles, records[start:])

    def _convert_table(self, table: Table) -> Rows:
        converter = TableConverter(self._source_name, self._schema, *table)
        if self._schema.on_invalid == "stop":
            converter.check_rows()
        else:
            for row in (rejected := converter.list_rejected_rows()):
                self._check_quoted_rows(row.text, row.line_number, table.layout, table.titles)
            self._report_rejected(rejected)
        for message, subject in converter.notices:
            self._notices.report_once(f"{self._source_name}: {message}", subject)
        rows = converter.create_rows()
        converter.close()
        return rows

    def _report_rejected(self, rejected: list[RejectedRow]) -> None:
        if not rejected:
            return
        if self._on_rejected is not None:
            self._on_rejected(rejected)
        self._notices.report_once(
            f"{self._source_name}: {len(rejected)} invalid rows are skipped, the first in line "
            f"{rejected[0].line_number}: {rejected[0].cause}"
        )
