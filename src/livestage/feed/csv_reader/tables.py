"""Converts CSV records to typed rows."""

import re
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec import Struct

from livestage.feed.csv_reader import numbers, times
from livestage.feed.csv_reader.cells import (
    AmbiguousCellError,
    CellError,
    CellParser,
    Column,
    ColumnKind,
    FloatArray,
    is_missing,
)
from livestage.feed.csv_reader.options import CsvOptions, DateOrder, DecimalMark, normalize_name
from livestage.feed.csv_reader.records import Header, HeaderFinder, Record, RecordReader, RecordReaderState
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError

MAX_AMBIGUOUS_RECORDS = 500_000
"""Records that are held back while waiting for a cell that decides their notation."""

TIME_NAME = re.compile(
    r"((id|unix|epoch|start|end|utc|local)_?)?(time_?stamp|date_?time|time|date|ts|t|epoch|slot|step)"
    r"(_?(id|index|interval|s|sec|seconds|ms|us|ns|utc|local))?"
)
COMMENT_NAME = re.compile(r"(.*_)?(note|comment|remark|description|annotation)s?")

ColumnSelector = Callable[[str, Header], list[Column]]
"""Returns the columns to read, given a file's name and header."""


def infer_columns(header: Header) -> list[Column]:
    """Return the named columns, with the kinds of their first cells."""
    return [
        Column(name, infer_kind(name, get_sample_cells(header, index), times.is_date), (index,))
        for index, name in enumerate(header.names)
        if name
    ]


def infer_kind(name: str, sample: Sequence[str], is_date: Callable[[str], bool]) -> ColumnKind:
    is_compact_date = TIME_NAME.fullmatch(name) and any(map(times.COMPACT_DATE.fullmatch, sample))
    if is_compact_date or any(map(is_date, sample)):
        return ColumnKind.TIME
    if (any(map(numbers.is_number, sample)) or not sample) and not COMMENT_NAME.fullmatch(name):
        return ColumnKind.NUMBER
    return ColumnKind.TEXT


def get_sample_cells(header: Header, index: int) -> list[str]:
    return [cell for cell in header.list_sample_cells(index) if not is_missing(cell)]


def find_column(columns: Sequence[Column], name: str, option: str) -> Column:
    for column in columns:
        if column.name == normalize_name(name):
            return column
    raise InvalidInputError(
        f"{option} is {name!r}, but the columns are {[column.name for column in columns]}"
    )


class TableReaderState(Struct, frozen=True, array_like=True):
    """What a reader has learned from the start of a file."""

    records: RecordReaderState | None
    decimal_marks: list[DecimalMark]
    date_orders: list[DateOrder]
    base_units: dict[str, str]


class TableReader:
    """Reads one file, from its start or from where `state` was taken."""

    def __init__(
        self,
        source_name: str,
        options: CsvOptions,
        select_columns: ColumnSelector,
        notices: Notices,
        state: TableReaderState | None = None,
        find_earlier_header: HeaderFinder = lambda: None,
    ) -> None:
        self._source_name = source_name
        self._options = options
        self._select_columns = select_columns
        self._notices = notices
        self._state = state or TableReaderState(
            None,
            [options.decimal_mark] if options.decimal_mark else list(DecimalMark),
            [options.date_order] if options.date_order else list(DateOrder),
            {},
        )
        self._record_reader = RecordReader(
            source_name, options, notices, self._state.records, find_earlier_header
        )
        self._records: list[Record] = []
        self._ambiguity: InvalidInputError | None = None

    def read_rows(self, data: bytes, is_end: bool = False) -> Rows | None:
        """Return the rows that `data` completes, or `None` if there are none or they are still ambiguous."""
        self._records += self._record_reader.read_records(data, is_end)
        header = self._record_reader.header
        if header is None or not self._records:
            return None
        rows = self._convert_records(header)
        if is_end or len(self._records) > MAX_AMBIGUOUS_RECORDS:
            self.check_unambiguous()
        return rows

    def check_unambiguous(self) -> None:
        """Raise `InvalidInputError` if rows are held back. Call it when no more data is available."""
        if self._ambiguity is not None:
            raise self._ambiguity

    def get_state(self) -> TableReaderState | None:
        """Return `None` while the header is unknown or rows are held back."""
        records, state = self._record_reader.get_state(), self._state
        if records is None or self._records:
            return None
        return TableReaderState(records, state.decimal_marks, state.date_orders, state.base_units)

    def _convert_records(self, header: Header) -> Rows | None:
        try:
            columns = self._select_columns(self._source_name, header)
        except InvalidInputError as error:
            raise InvalidInputError(f"{self._source_name}: {error}") from error
        fields = list(zip(*(record.cells for record in self._records), strict=True))
        self._report_unnamed_columns(header, columns, fields)
        cells = {column: _join_fields([fields[index] for index in column.indices]) for column in columns}
        try:
            values = self._parse_cells(header, cells)
        except CellError as error:
            record = self._records[cells[error.column].index(error.cell)]
            located = InvalidInputError(
                f"{self._source_name}, line {record.line_number}, "
                f"column {error.column.name!r}: {error.cell[:80]!r} {error}"
            )
            if not isinstance(error, AmbiguousCellError):
                raise located from error
            self._ambiguity = located
            return None
        line_numbers = np.array([record.line_number for record in self._records], np.int64)
        self._records, self._ambiguity = [], None
        arrays: dict[str, Any] = {
            column.name: values[column].astype(column.kind.value)
            if column in values
            else np.array(cells[column], object)
            for column in columns
        }
        return Rows(self._source_name, line_numbers, arrays, {column.name: column.role for column in columns})

    def _parse_cells(self, header: Header, cells: dict[Column, Sequence[str]]) -> dict[Column, FloatArray]:
        state = self._state
        # A program that writes decimal commas and groups digits with points does not delimit with commas.
        can_group_with_point = self._options.decimal_mark is not None or header.delimiter != ","
        number = numbers.NumberConverter(can_group_with_point, state.base_units, self._report_word)
        time = times.TimeConverter(header.titles)
        number_parser = CellParser(
            state.decimal_marks, number.convert_cells, number.convert_integers, numbers.AMBIGUITY_REASON
        )
        time_parser = CellParser(
            state.date_orders, time.convert_cells, time.convert_iso_times, times.AMBIGUITY_REASON
        )
        values = number_parser.parse_columns({c: cells[c] for c in cells if c.kind is ColumnKind.NUMBER})
        values |= time_parser.parse_columns({c: cells[c] for c in cells if c.kind is ColumnKind.TIME})
        self._state = TableReaderState(
            None, number_parser.notations, time_parser.notations, number.base_units
        )
        return values

    def _report_word(self, column: Column, cell: str) -> None:
        if not column.name.startswith(AUXILIARY_PREFIX):
            self._notices.report_once(
                f"{self._source_name}: column {column.name!r} has text such as {cell[:80]!r}, "
                "and only its numbers are used",
                ("text", column.name),
            )

    def _report_unnamed_columns(
        self, header: Header, columns: Sequence[Column], fields: Sequence[Sequence[str]]
    ) -> None:
        used_indices = {index for column in columns for index in column.indices}
        for index, name in enumerate(header.names):
            if not name and index not in used_indices and any(fields[index]):
                message = f"column {index + 1} has no name, and is not used"
                self._notices.report_once(f"{self._source_name}: {message}", message)


def _join_fields(fields: Sequence[Sequence[str]]) -> Sequence[str]:
    return fields[0] if len(fields) == 1 else [" ".join(cells).strip() for cells in zip(*fields, strict=True)]
