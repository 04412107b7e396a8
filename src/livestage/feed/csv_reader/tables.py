"""Converts CSV records to typed data frames."""

import enum
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from livestage.feed.csv_reader import cells
from livestage.feed.csv_reader.cells import FloatArray
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header, Record, RecordReader
from livestage.protocol.errors import InvalidInputError

MAX_AMBIGUOUS_RECORDS = 500_000
"""Records that are held back while waiting for a cell that decides their notation."""

TIME_NAME = re.compile(
    r"((id|unix|epoch|start|end|utc|local)_?)?(time_?stamp|date_?time|time|date|ts|t|epoch|slot|step)"
    r"(_?(id|index|interval|s|sec|seconds|ms|us|ns|utc|local))?"
)
COMMENT_NAME = re.compile(r"(.*_)?(note|comment|remark|description|annotation)s?")


class ColumnKind(enum.Enum):
    NUMBER = enum.auto()
    TIME = enum.auto()
    TEXT = enum.auto()


@dataclass(frozen=True)
class Column:
    name: str
    kind: ColumnKind
    indices: tuple[int, ...]
    """The record's cells, which are joined by spaces. A date and a clock time can be two cells."""


ColumnSelector = Callable[[Header], list[Column]]


def infer_columns(header: Header) -> list[Column]:
    """Return the named columns, with the kinds of their first cells."""
    columns = []
    for index, name in enumerate(header.names):
        sample = get_sample_cells(header, index)
        is_compact_date = TIME_NAME.fullmatch(name) and any(map(cells.COMPACT_DATE.fullmatch, sample))
        if is_compact_date or any(map(cells.is_date, sample)):
            kind = ColumnKind.TIME
        elif (any(map(cells.is_number, sample)) or not sample) and not COMMENT_NAME.fullmatch(name):
            kind = ColumnKind.NUMBER
        else:
            kind = ColumnKind.TEXT
        if name:
            columns.append(Column(name, kind, (index,)))
    return columns


def get_sample_cells(header: Header, index: int) -> list[str]:
    sample = [record.cells[index] for record in header.sample if index < len(record.cells)]
    return [cell for cell in sample if not cells.is_missing(cell)]


def find_column(columns: Sequence[Column], name: str, option: str) -> Column:
    for column in columns:
        if column.name == normalize_name(name):
            return column
    raise InvalidInputError(
        f"{option} is {name!r}, but the columns are {[column.name for column in columns]}"
    )


class TableReader:
    """Reads one file. Frames are indexed by line number, and have `float64`, UTC time and text columns."""

    def __init__(self, source_name: str, options: CsvOptions, select_columns: ColumnSelector) -> None:
        self._source_name = source_name
        self._options = options
        self._select_columns = select_columns
        self._record_reader = RecordReader(source_name, options)
        self._columns: list[Column] = []
        self._parsers: dict[ColumnKind, cells.CellParser[Any]] = {}
        self._records: list[Record] = []
        self._ambiguity: InvalidInputError | None = None

    def read_rows(self, data: bytes, is_end: bool = False) -> pd.DataFrame | None:
        """Return the rows that `data` completes, or `None` if there are none or they are still ambiguous."""
        self._records += self._record_reader.read_records(data, is_end)
        header = self._record_reader.header
        if header is None or not self._records:
            return None
        if not self._parsers:
            self._initialize_columns(header)
        rows = self._convert_records()
        if is_end or len(self._records) > MAX_AMBIGUOUS_RECORDS:
            self.check_unambiguous()
        return rows

    def check_unambiguous(self) -> None:
        """Raise `InvalidInputError` if rows are held back. Call it when no more data is available."""
        if self._ambiguity is not None:
            raise self._ambiguity

    def _initialize_columns(self, header: Header) -> None:
        try:
            self._columns = self._select_columns(header)
        except InvalidInputError as error:
            raise InvalidInputError(f"{self._source_name}: {error}") from error
        self._parsers = {
            ColumnKind.NUMBER: cells.create_number_parser(self._options.decimal_mark, header.delimiter),
            ColumnKind.TIME: cells.create_time_parser(self._options.date_order),
        }

    def _convert_records(self) -> pd.DataFrame | None:
        values: dict[str, Any] = {}
        for kind in self._parsers:
            columns = [column for column in self._columns if column.kind is kind]
            matrix = self._parse_columns(columns, kind) if columns else None
            for column, vector in zip(columns, () if matrix is None else matrix.T, strict=False):
                is_time = kind is ColumnKind.TIME
                values[column.name] = pd.to_datetime(vector, unit="us", utc=True) if is_time else vector
        if any(column.kind in self._parsers and column.name not in values for column in self._columns):
            return None
        self._ambiguity = None
        records, self._records = self._records, []
        for column in self._columns:
            if column.kind is ColumnKind.TEXT:
                values[column.name] = [record.cells[column.indices[0]] for record in records]
        line_numbers = np.array([record.line_number for record in records])
        return pd.DataFrame(
            {column.name: values[column.name] for column in self._columns}, index=line_numbers
        )

    def _parse_columns(self, columns: Sequence[Column], kind: ColumnKind) -> FloatArray | None:
        # All columns of one kind are parsed together, because a file has one notation.
        if all(len(column.indices) == 1 for column in columns):
            indices = [column.indices[0] for column in columns]
            texts = [record.cells[index] for record in self._records for index in indices]
        else:
            texts = [
                " ".join(record.cells[index] for index in column.indices).strip()
                for record in self._records
                for column in columns
            ]
        try:
            return self._parsers[kind].parse(texts).reshape(len(self._records), len(columns))
        except cells.CellError as error:
            record_index, column_index = divmod(error.index, len(columns))
            located = InvalidInputError(
                f"{self._source_name}, line {self._records[record_index].line_number}, "
                f"column {columns[column_index].name!r}: {texts[error.index][:80]!r} {error}"
            )
            if not isinstance(error, cells.AmbiguousCellError):
                raise located from error
            self._ambiguity = located
            return None
