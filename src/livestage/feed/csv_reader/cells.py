"""Converts CSV cells to values without guessing.

A parser starts with every notation as a candidate and drops those that a cell rules out. It returns values
only when all remaining candidates agree on them, so the result does not depend on how the input was split.
"""

import enum
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from livestage.feed.csv_reader.options import DateOrder

FloatArray = NDArray[np.float64]
Notation = TypeVar("Notation")

ANY_TEXT = re.compile(".*", re.DOTALL)
_MISSING_CELL = re.compile(
    r"[-\u2013\u2014?]*|#?n/?a|n\.a\.?|n/d|-?nan|nat|nil|null|none|\\n|missing|undefined|no ?data|"
    r"[(<](na|nil|null|none)>|#(div/0|value|ref|num|null)!|/0",
    re.IGNORECASE,
)


class ColumnKind(enum.Enum):
    NUMBER = "float64"
    TIME = "datetime64[us]"
    TEXT = "object"


@dataclass(frozen=True)
class Column:
    name: str
    kind: ColumnKind
    indices: tuple[int, ...]
    """The record's cells, which are joined by spaces. A date, a clock time and a zone can be three cells."""
    role: str = ""
    """Set and interpreted by the batcher."""
    missing_pattern: re.Pattern[str] | None = None
    """In a numeric column, text that matches is a missing value. Other text is an error."""
    convert_times: Callable[[Sequence[str], DateOrder], FloatArray] | None = None
    """Replaces the standard conversion of a time column."""
    join_cells: Callable[[Sequence[str]], str] | None = None
    """Replaces the joining by spaces."""
    clock_indices: tuple[int, ...] = ()
    """Of the cells in `indices` that apply only if the first is an SQL date, and no timestamp at midnight."""
    has_sql_dates: bool = False
    """The rows of this file, or of an earlier one, have shown that `clock_indices` apply."""
    region_index: int | None = None
    """Of a cell outside `indices` that starts with codes such as PT, which may also be the time's zone."""
    is_legacy: bool = False
    """See `Header.is_legacy`."""


class CellError(Exception):
    """The text `cell` is invalid."""

    column: Column
    """Set by `CellParser`."""

    def __init__(self, cell: str, reason: str) -> None:
        super().__init__(reason)
        self.cell = cell


class AmbiguousCellError(CellError):
    """The text `cell` has several values. A later cell may decide between them."""


def is_missing(cell: str) -> bool:
    return _MISSING_CELL.fullmatch(cell) is not None


def convert_distinct_cells(cells: Sequence[str], convert_cell: Callable[[str], float]) -> FloatArray:
    values = {cell: convert_cell(cell) for cell in dict.fromkeys(cells)}
    return np.array([values[cell] for cell in cells], np.float64)


class CellParser(Generic[Notation]):
    """Parses all columns of one kind, because a file has one notation. A missing cell becomes NaN."""

    def __init__(
        self,
        notations: Sequence[Notation],
        convert: Callable[[Column, Sequence[str], Notation], FloatArray],
        convert_plain: Callable[[Column, Sequence[str]], FloatArray | None],
        ambiguity_reason: str,
    ) -> None:
        """`convert_plain` returns the values of cells that are equal in all notations, or else `None`."""
        self.notations = list(notations)
        self._convert = convert
        self._convert_plain = convert_plain
        self._ambiguity_reason = ambiguity_reason

    def parse_columns(self, cells: Mapping[Column, Sequence[str]]) -> dict[Column, FloatArray]:
        plain = {
            column: values
            for column in cells
            if (values := self._convert_plain(column, cells[column])) is not None
        }
        results: dict[Notation, dict[Column, FloatArray]] = {}
        errors = []
        for notation in self.notations:
            results[notation] = {}
            for column in (column for column in cells if column not in plain):
                try:
                    results[notation][column] = self._convert(column, cells[column], notation)
                except CellError as error:
                    error.column = column
                    if error.cell not in cells[column]:  # An earlier read had it.
                        error.cell = cells[column][0]
                    errors.append(error)
                    del results[notation]
                    break
        if not results:
            # The notation that converted the most cells is the file's.
            raise max(errors, key=lambda e: (list(cells).index(e.column), cells[e.column].index(e.cell)))
        self.notations = list(results)
        result, *alternatives = results.values()
        for alternative in alternatives:
            for column, values in result.items():
                if (is_different := (values != alternative[column]) & ~np.isnan(values)).any():
                    ambiguity = AmbiguousCellError(
                        cells[column][is_different.argmax()], self._ambiguity_reason
                    )
                    ambiguity.column = column
                    raise ambiguity
        return plain | result
