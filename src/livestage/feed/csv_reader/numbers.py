"""Converts cells to numbers, with either decimal mark and an optional unit."""

import math
import re
from collections.abc import Callable, Sequence
from decimal import Decimal

import numpy as np

from livestage.feed.csv_reader.cells import (
    ANY_TEXT,
    CellError,
    Column,
    FloatArray,
    convert_distinct_cells,
    is_missing,
)
from livestage.feed.csv_reader.options import DecimalMark
from livestage.feed.csv_reader.units import Unit, find_unit

AMBIGUITY_REASON = "may have a decimal mark or a thousands separator; pass --decimal-mark point or comma"

_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"
_NOT_INTEGER = re.compile(r"[^0-9+-]")
_NOT_FLOAT = re.compile(r"[^0-9.eE+-]")
_NUMBER_WITH_SUFFIX = re.compile(r"(.*\d)(\s*)((?:[^\W\d_]|[%\u2030\u00b0$\u20ac\u00a3\u00a5])\D*)")
_NUMBER_WITH_CURRENCY = re.compile(r"(-?)([$\u20ac\u00a3\u00a5])\s?(.+)")
_RADIO_GENERATION = re.compile(r"[2-6](\.5|\.75)?G")
_RADIO_GENERATION_UNIT = "radio generation"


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


def is_number(cell: str) -> bool:
    return any(pattern.fullmatch(cell) for pattern in _NUMBER_PATTERNS.values())


def are_quantities(cells: Sequence[str]) -> bool:
    """Cells such as 2G and 3G are quantities only beside one that cannot be a radio generation."""
    return all(map(_split_quantity, cells)) and not all(map(_RADIO_GENERATION.fullmatch, cells))


def _split_quantity(cell: str) -> tuple[str, Unit] | None:
    """Return the number and the unit of `cell`. After a space, any word is a unit."""
    if is_number(cell):
        return cell, Unit("")
    unit: Unit | None
    if match := _NUMBER_WITH_CURRENCY.fullmatch(cell):
        number, unit = match[1] + match[3], Unit(match[2])
    elif match := _NUMBER_WITH_SUFFIX.fullmatch(cell):
        number, space, suffix = match.groups()
        unit = find_unit(suffix) or (Unit(suffix.removesuffix("s")) if space else None)
    else:
        return None
    return (number, unit) if unit and is_number(number) else None


class NumberConverter:
    """Converts the numeric columns of one file. Each column has one base unit."""

    def __init__(
        self, can_group_with_point: bool, base_units: dict[str, str], on_word: Callable[[Column, str], None]
    ) -> None:
        """`on_word` receives the cells that only `Column.missing_pattern` makes a missing value."""
        self.base_units = dict(base_units)
        self._can_group_with_point = can_group_with_point
        self._on_word = on_word

    def convert_integers(self, column: Column, cells: Sequence[str]) -> FloatArray | None:
        return None if _NOT_INTEGER.search("".join(cells)) else self._convert_floats(column, cells)

    def convert_cells(self, column: Column, cells: Sequence[str], mark: DecimalMark) -> FloatArray:
        is_plain = mark is DecimalMark.POINT and not _NOT_FLOAT.search("".join(cells))
        if is_plain and (values := self._convert_floats(column, cells)) is not None:
            return values
        return convert_distinct_cells(cells, lambda cell: self._convert_cell(column, cell, mark))

    def _convert_floats(self, column: Column, cells: Sequence[str]) -> FloatArray | None:
        """Return `None` if a cell is invalid. `_convert_cell` then finds it."""
        try:
            values = np.array(cells if all(cells) else [cell or "nan" for cell in cells], dtype=np.float64)
        except ValueError:
            return None
        has_other_unit = (np.abs(values) > 0).any() and self.base_units.setdefault(column.name, "")
        return None if has_other_unit or np.isinf(values).any() else values

    def _convert_cell(self, column: Column, cell: str, mark: DecimalMark) -> float:
        reason = "is not a finite number; correct it, or leave the cell empty"
        if (quantity := _split_quantity(cell)) and not self._is_radio_generation(column, cell):
            number, unit = quantity
            text = self._normalize_number(cell, number, mark)
            value = float(text)
            if value == 0:  # Zero is the same in every unit, and is often written without one.
                return value
            if unit.factor != 1 and math.isfinite(value):
                value = float(Decimal(text) * unit.factor)
            if (base_unit := self.base_units.setdefault(column.name, unit.base)) != unit.base:
                reason = (
                    f"has another unit than the column's earlier values, which have {base_unit or 'none'}"
                )
            elif math.isfinite(value):
                return value
        elif is_missing(cell):
            return math.nan
        if column.missing_pattern is None or not column.missing_pattern.fullmatch(cell):
            option = "--value-column for the other columns" if column.role else "--text-column"
            raise CellError(cell, f"{reason}. If the column is not numeric, pass {option}")
        self._on_word(column, cell)
        return math.nan

    def _is_radio_generation(self, column: Column, cell: str) -> bool:
        """Whether the quantity `cell` is text. A column that may be text cannot have both 4G and 900M."""
        if column.missing_pattern is None or not column.missing_pattern.fullmatch("4G"):
            return False
        is_generation = _RADIO_GENERATION.fullmatch(cell) is not None
        if column.missing_pattern is ANY_TEXT or cell == "0":
            return is_generation
        if is_generation:
            self.base_units.setdefault(column.name, _RADIO_GENERATION_UNIT)
        if is_generation != (self.base_units.get(column.name) == _RADIO_GENERATION_UNIT):
            raise CellError(
                cell,
                "is in a column whose cells like 3G may be quantities or radio generations; pass "
                f"--value-column {column.name} for quantities, or --value-column for only the other columns",
            )
        return is_generation

    def _normalize_number(self, cell: str, number: str, mark: DecimalMark) -> str:
        is_grouped_with_point = mark is DecimalMark.COMMA and "." in number and "," not in number
        if not _NUMBER_PATTERNS[mark].fullmatch(number) or (
            is_grouped_with_point and not self._can_group_with_point
        ):
            raise CellError(cell, f"does not have the decimal {mark.value} of the other numbers")
        return number.translate(_NUMBER_TRANSLATIONS[mark])
