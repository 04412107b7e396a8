"""Reads a CSV file by a schema. The rows do not depend on how the bytes are divided into reads.

A file's header is its first record with the names of a layout. The records above it are titles, unless one
is a valid row. A file that starts with a valid row has no header. A later header starts another table.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
from msgspec import Struct, structs

from livestage.feed.column_names import is_influx_header, normalize_titles
from livestage.feed.csv_reader import headers
from livestage.feed.csv_reader.conversion import TableConverter
from livestage.feed.csv_reader.records import (
    DecoderState,
    Records,
    TextDecoder,
    match_cells,
    split_records,
    to_numpy,
)
from livestage.feed.notices import Notices
from livestage.feed.rows import RejectedRow, Rows
from livestage.feed.schema import Layout, Schema, SchemaError, UnknownHeaderError


class ReaderState(Struct, frozen=True):
    """Continues a file after the bytes that were passed to `read_rows`. It is encodable with msgspec."""

    decoder_state: DecoderState | None = None
    text: str = ""
    """Decoded, and not yet converted."""
    line_count: int = 0
    """The lines before `text`."""
    delimiter: str | None = None
    """Unset until the header is found."""
    titles: tuple[str, ...] = ()
    """Of the current table."""


class Table(NamedTuple):
    """The records below one header, without fillers."""

    layout: Layout
    titles: tuple[str, ...]
    records: Records


class CsvReader:
    """After an error, continue with a new reader from an earlier state."""

    def __init__(
        self,
        source_name: str,
        schema: Schema,
        notices: Notices,
        state: ReaderState | None = None,
        on_rejected: Callable[[list[RejectedRow]], None] | None = None,
        default_header: tuple[str, ...] | None = None,
        should_check_titles: bool = True,
    ) -> None:
        """`default_header` is the `header` of an earlier part, and applies if the file has none.

        The proposer, whose schema has no roles yet, turns `should_check_titles` off.
        """
        self._should_check_titles = should_check_titles
        self._default_header = default_header
        self._source_name, self._schema, self._notices = source_name, schema, notices
        self._on_rejected = on_rejected
        self._state = state or ReaderState()
        self._layouts = list(map(schema.resolve_layout, schema.layouts))
        self._max_header_line = max((layout.header_line or 0 for layout in self._layouts), default=0)
        self._decoder = TextDecoder(source_name, schema.encoding, self._state.decoder_state)

    @property
    def header(self) -> tuple[str, ...] | None:
        """The titles of the current table."""
        return self._state.titles or None

    def read_rows(self, data: bytes, is_end: bool = False) -> list[Rows]:
        """Return the rows that `data` completes. With `is_end`, an unterminated last line is complete."""
        return list(filter(len, map(self._convert_table, self.split_tables(data, is_end))))

    def split_tables(self, data: bytes, is_end: bool) -> Iterator[Table]:
        text = self._state.text + self._decoder.decode_bytes(data, is_end)
        text = text if self._state.line_count else text.lstrip("\0")
        text += "\n" if is_end and text and not text.endswith("\n") else ""
        self._update_state(text=text)
        if self._state.delimiter is None:
            self._find_header(is_end)
        if (delimiter := self._state.delimiter) is None:
            return
        text, line_count = self._state.text, self._state.line_count
        records, rest = split_records(self._source_name, text, delimiter, line_count + 1)
        self._update_state(text=rest, line_count=line_count + text.count("\n") - rest.count("\n"))
        records = records[~headers.mark_fillers(records, delimiter, self._schema.skip_lines)]
        for part in filter(len, self._split_at_headers(records)):
            if (layout := self._find_layout(delimiter, titles := self._state.titles)) is None:
                raise UnknownHeaderError(f"{self._source_name}: the schema has no layout for {titles}")
            yield Table(layout, titles, part)
        if is_end and rest:
            location = f"{self._source_name}, line {self._state.line_count + 1}"
            raise SchemaError(f"{location}: a quoted cell has no closing quote")

    def get_state(self) -> ReaderState:
        return structs.replace(self._state, decoder_state=self._decoder.get_state())

    def has_partial_line(self) -> bool:
        """Whether an unterminated line or an open quote waits for more bytes."""
        text = self._state.text
        return bool(text if self._state.delimiter else text.rpartition("\n")[2])

    def _update_state(self, **values: object) -> None:
        self._state = structs.replace(self._state, **values)

    def _find_layout(self, delimiter: str | None, titles: Sequence[str]) -> Layout | None:
        key = delimiter, normalize_titles(tuple(titles))
        return next((item for item in self._layouts if (item.delimiter, item.names) == key), None)

    def _find_header(self, is_end: bool) -> None:
        max_line_count = headers.MAX_TITLE_LINES + self._max_header_line
        *lines, rest = self._state.text.split("\n", max_line_count + 1)
        is_complete = is_end or len(lines) > max_line_count
        head = "\n".join([*lines, "" if len(lines) > max_line_count else rest])
        heads, starts = {}, []
        for delimiter in dict.fromkeys(layout.delimiter or "," for layout in self._layouts):
            records = split_records(self._source_name, head, delimiter).records
            heads[delimiter] = records[~headers.mark_fillers(records, delimiter, self._schema.skip_lines)]
        for layout in self._layouts:
            if start := self._find_start(layout, heads[layout.delimiter or ","], is_complete):
                starts.append((*start, layout))
        if not starts:
            if is_complete and not (is_end and headers.is_empty_export(self._state.text)):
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
        text = self._state.text.split("\n", line_count)[-1]
        self._update_state(text=text, line_count=line_count, delimiter=layout.delimiter, titles=titles)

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
        has_header, default_titles = index < len(records), layout.header
        if index and self._should_check_titles and not (layout.header_line and has_header):
            converter = TableConverter(
                self._source_name, self._schema, layout, default_titles, records[:index]
            )
            if (is_row := converter.mark_data_rows()).any():
                is_header_absent = is_complete or self._max_header_line <= records.line_numbers[-1]
                is_first = is_row[~match_cells(records.texts[:index], headers.COMMENT) | is_row][0]
                return (0, default_titles) if is_first and is_header_absent else None
        if not has_header:
            return None
        line_count = int(records.line_numbers[index]) + records.get_text(index).count("\n")
        return line_count, tuple(records.get_cells(index))

    def _split_at_headers(self, records: Records) -> Iterator[Records]:
        """Yield the records between headers. `titles` of the state belong to the last result."""
        delimiter, start = str(self._state.delimiter), 0
        may_be_header = ~match_cells(records.texts, rf'(^|\x{ord(delimiter):02x})[\s"]*\d')
        index = next((index for index, title in enumerate(self._state.titles) if title), 0)
        first_cells = pc.utf8_lower(records.get_column(index))
        may_be_header |= to_numpy(pc.equal(first_cells, self._state.titles[index].lower()))
        for index in np.flatnonzero(may_be_header).tolist():
            titles = records.get_cells(index)
            if self._find_layout(delimiter, titles):
                yield records[start:index]
                start = index + 1
                self._update_state(titles=tuple(titles))
            elif is_influx_header(titles):
                raise UnknownHeaderError(
                    f"{self._source_name}, line {records.line_numbers[index]}: the schema has no layout with "
                    f"the columns {titles}"
                )
        yield records[start:]

    def _convert_table(self, table: Table) -> Rows:
        converter = TableConverter(self._source_name, self._schema, *table)
        if self._schema.on_invalid == "stop":
            converter.check_rows()
        elif rejected := converter.list_rejected_rows():
            if self._on_rejected is not None:
                self._on_rejected(rejected)
            self._notices.report_once(
                f"{self._source_name}: {len(rejected)} invalid rows are skipped, the first in line "
                f"{rejected[0].line_number}: {rejected[0].cause}"
            )
        converter.report_notices(self._notices)
        return converter.create_rows()
