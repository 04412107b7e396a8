"""Converts CSV cells to numbers and timestamps without guessing.

A parser starts with every notation as a candidate and drops those that a cell rules out. It returns values
only when all remaining candidates agree on them, so the result does not depend on how the input was split.
"""

import math
import re
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from livestage.feed.csv_reader.options import DateOrder, DecimalMark

FloatArray = NDArray[np.float64]
Notation = TypeVar("Notation")

MISSING_CELLS = frozenset({"", "-", "na", "n/a", "#n/a", "nan", "null", "none", "\\n"})
CLOCK_TIME = re.compile(r"\d{1,2}:\d\d(:\d\d([.,]\d+)?)?( ?[ap]m)?", re.IGNORECASE)
COMPACT_DATE = re.compile(
    r"((?:19|20)\d\d)(0[1-9]|1[0-2])([0-3]\d)(?:T?([0-2]\d)([0-5]\d)?([0-5]\d)?(Z?))?", re.ASCII
)

_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"
_NOT_PLAIN_NUMBER = re.compile(r"[^0-9.eE+-]")
_YEAR_FIRST_DATE = re.compile(r"(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?!\d)(.*)")
_NUMERIC_DATE = re.compile(r"(\d\d?)([-/.])(\d\d?)\2(\d{4}|\d\d)(?![\d.])(.*)")
_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?"
_NAMED_MONTH_DATE = re.compile(
    rf"(?:[a-z]+,? )?(?:\d\d?[-. ]+{_MONTH}|{_MONTH} \d\d?)[-, ]+(?:\d{{4}}|\d\d)(?![\d:]).*", re.IGNORECASE
)


class CellError(Exception):
    """The cell at `index` is invalid."""

    def __init__(self, index: int, reason: str) -> None:
        super().__init__(reason)
        self.index = index


class AmbiguousCellError(CellError):
    """The cell at `index` has several values. A later cell may decide between them."""


def is_missing(cell: str) -> bool:
    return cell.lower() in MISSING_CELLS


def is_number(cell: str) -> bool:
    return any(pattern.fullmatch(cell) for pattern in _NUMBER_PATTERNS.values())


def is_date(cell: str) -> bool:
    if "T" in cell and COMPACT_DATE.fullmatch(cell):
        return True
    return any(pattern.fullmatch(cell) for pattern in (_YEAR_FIRST_DATE, _NUMERIC_DATE, _NAMED_MONTH_DATE))


class CellParser(Generic[Notation]):
    """Parses cells to floats, with NaN for a missing cell."""

    def __init__(
        self,
        notations: Sequence[Notation],
        convert: Callable[[Sequence[str], Notation], FloatArray],
        ambiguity_reason: str,
    ) -> None:
        self._notations = list(notations)
        self._convert = convert
        self._ambiguity_reason = ambiguity_reason

    def parse(self, cells: Sequence[str]) -> FloatArray:
        results: dict[Notation, FloatArray] = {}
        errors = []
        for notation in self._notations:
            try:
                results[notation] = self._convert(cells, notation)
            except CellError as error:
                errors.append(error)
        if not results:
            raise max(errors, key=lambda error: error.index)
        self._notations = list(results)
        values, *alternatives = results.values()
        for alternative in alternatives:
            is_different = (values != alternative) & ~np.isnan(values)
            if is_different.any():
                raise AmbiguousCellError(int(is_different.argmax()), self._ambiguity_reason)
        return values


def create_number_parser(mark: DecimalMark | None, delimiter: str) -> CellParser[DecimalMark]:
    # A program that writes decimal commas and groups digits with points does not delimit with commas.
    can_group_with_point = mark is not None or delimiter != ","

    def convert(cells: Sequence[str], notation: DecimalMark) -> FloatArray:
        if notation is DecimalMark.POINT and not _NOT_PLAIN_NUMBER.search("".join(cells)):
            try:
                values = np.array([cell or "nan" for cell in cells], dtype=np.float64)
                if not np.isinf(values).any():
                    return values
            except ValueError:
                pass  # The loop below finds the cell.
        return np.array(
            [_convert_number(index, cell, notation, can_group_with_point) for index, cell in enumerate(cells)]
        )

    reason = "may have a decimal mark or a thousands separator; pass --decimal-mark point or comma"
    return CellParser([mark] if mark else list(DecimalMark), convert, reason)


def create_time_parser(order: DateOrder | None) -> CellParser[DateOrder]:
    """Return a parser to microseconds since 1970. A time without a zone is taken as UTC."""

    def convert(cells: Sequence[str], notation: DateOrder) -> FloatArray:
        texts = pd.Series(
            [_rewrite_date(index, cell, notation, order is not None) for index, cell in enumerate(cells)],
            dtype=object,
        )
        microseconds = _convert_dates(texts, "ISO8601")
        is_pending = np.isnan(microseconds) & texts.notna().to_numpy()
        if is_pending.any():
            microseconds[is_pending] = _convert_dates(texts[is_pending], "mixed")
            if (is_invalid := is_pending & np.isnan(microseconds)).any():
                raise CellError(int(is_invalid.argmax()), "is not a valid date and time")
        return microseconds

    reason = "is a date whose order of day and month is ambiguous; pass --date-order dmy, mdy or ymd"
    return CellParser([order] if order else list(DateOrder), convert, reason)


def _compile_number_pattern(mark: str, separator: str) -> re.Pattern[str]:
    grouped = rf"[1-9]\d{{0,2}}(?:[{separator}{_GROUP_SEPARATORS}]\d{{3}})+"
    mantissa = rf"(?:\d+|{grouped})(?:[{mark}]\d*)?|[{mark}]\d+"
    return re.compile(rf"[-+\u2212]?(?:{mantissa})(?:[eE][-+]?\d+)?", re.ASCII)


_NUMBER_PATTERNS = {
    DecimalMark.POINT: _compile_number_pattern(".", ","),
    DecimalMark.COMMA: _compile_number_pattern(",", "."),
}
_COMMON_TRANSLATIONS = {"\u2212": "-", **dict.fromkeys(_GROUP_SEPARATORS, "")}
_NUMBER_TRANSLATIONS = {
    DecimalMark.POINT: str.maketrans({**_COMMON_TRANSLATIONS, ",": ""}),
    DecimalMark.COMMA: str.maketrans({**_COMMON_TRANSLATIONS, ".": "", ",": "."}),
}


def _convert_number(index: int, cell: str, mark: DecimalMark, can_group_with_point: bool) -> float:
    is_excluded = mark is DecimalMark.COMMA and "." in cell and "," not in cell and not can_group_with_point
    if _NUMBER_PATTERNS[mark].fullmatch(cell) and not is_excluded:
        value = float(cell.translate(_NUMBER_TRANSLATIONS[mark]))
        if math.isfinite(value):
            return value
    elif is_missing(cell):
        return math.nan
    elif is_number(cell):
        raise CellError(index, f"does not have the decimal {mark.value} of the other numbers")
    raise CellError(index, "is not a finite number; correct it, or leave the cell empty")


def _rewrite_date(index: int, cell: str, order: DateOrder, is_order_stated: bool) -> str | None:
    """Return `cell` with its date in a notation that has only one reading."""
    if match := _YEAR_FIRST_DATE.fullmatch(cell):
        year, month, day, rest = match.groups()
    elif match := _NUMERIC_DATE.fullmatch(cell):
        first, separator, second, third, rest = match.groups()
        if separator == "." and not is_order_stated:
            order = DateOrder.DAY_FIRST
        year, month, day = {
            DateOrder.DAY_FIRST: (third, second, first),
            DateOrder.MONTH_FIRST: (third, first, second),
            DateOrder.YEAR_FIRST: (first, second, third),
        }[order]
    elif match := COMPACT_DATE.fullmatch(cell):
        year, month, day, hour, minute, second, zone = match.groups()
        rest = f" {hour or '00'}:{minute or '00'}:{second or '00'}{zone or ''}"
    elif _NAMED_MONTH_DATE.fullmatch(cell):
        return cell
    elif is_missing(cell):
        return None
    else:
        raise CellError(index, "is not a date such as 2024-01-31 18:00")
    if int(month) > 12 or int(day) > 31:
        raise CellError(index, f"is not a valid date if its month is {month} and its day is {day}")
    century = "" if len(year) == 4 else "20"
    return f"{century}{year:0>2}-{month:0>2}-{day:0>2}{rest.removeprefix(',')}"


def _convert_dates(texts: "pd.Series[str]", date_format: str) -> FloatArray:
    timestamps = pd.to_datetime(texts, format=date_format, utc=True, errors="coerce")
    instants = timestamps.dt.tz_localize(None).to_numpy(dtype="datetime64[us]")
    return np.where(np.isnat(instants), np.nan, instants.astype(np.int64))
