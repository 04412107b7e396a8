"""Converts cells to numbers, with either decimal mark and an optional unit."""

import math
import re
from collections.abc import Sequence
from decimal import Decimal
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from livestage.feed.csv_reader.records import Mask, match_cells, to_numpy
from livestage.feed.csv_reader.units import Unit, find_unit

DECIMAL_MARKS = (".", ",")
MISSING_CELL = (
    "(?i)^([-\u2013\u2014?]*|"
    r"#?n/?a|n\.a\.?|n/d|-?nan|nat|nil|null|none|\\n|missing|undefined|no ?data|"
    r"[(<](na|nil|null|none)>|#(div/0|value|ref|num|null)!|#name\?|/0)$"
)
INTEGER = r"^-?\d+$"
FLOAT = r"^-?\d+(\.\d*)?([eE][-+]?\d{1,3})?$"
LIST_OR_INDIAN_NUMBER = r"^[1-9]\d?(,[1-9]\d)+,[1-9]\d\d$"
"""Such as the ports `22,80,443`. A list has no leading zero and no fraction, so other numbers are evident."""

_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"
_NUMBER_WITH_SUFFIX = re.compile(r"(.*\d)(\s*)((?:[^\W\d_]|[%\u2030\u00b0$\u20ac\u00a3\u00a5])\D*)")
_NUMBER_WITH_CURRENCY = re.compile(r"(-?)([$\u20ac\u00a3\u00a5])\s?(.+)")


def _compile_number_pattern(mark: str, separator: str) -> re.Pattern[str]:
    grouped = rf"[1-9]\d{{0,2}}(?:[{separator}{_GROUP_SEPARATORS}]\d{{3}})+"
    if separator == ",":
        grouped += r"|[1-9]\d?(?:,\d\d)+,\d{3}"  # As in India.
    mantissa = rf"(?:\d+|{grouped})(?:[{mark}]\d*)?|[{mark}]\d+"
    return re.compile(rf"[-+\u2212]?(?:{mantissa})(?:[eE][-+]?\d+)?", re.ASCII)


_NUMBER_PATTERNS = {".": _compile_number_pattern(".", ","), ",": _compile_number_pattern(",", ".")}
_COMMON_TRANSLATIONS = {"\u2212": "-", **dict.fromkeys(_GROUP_SEPARATORS, "")}
_NUMBER_TRANSLATIONS = {
    ".": str.maketrans({**_COMMON_TRANSLATIONS, ",": ""}),
    ",": str.maketrans({**_COMMON_TRANSLATIONS, ".": "", ",": "."}),
}


class Numbers(NamedTuple):
    values: NDArray[np.float64]
    """NaN for a missing value and for an invalid cell."""
    is_invalid: Mask
    units: NDArray[np.object_] | None
    """The base unit of each cell, if one states a unit."""


def is_missing(cell: str) -> bool:
    return re.match(MISSING_CELL, cell) is not None


def mark_missing(cells: pa.Array, further_cells: Sequence[str]) -> Mask:
    is_further: Mask = to_numpy(pc.is_in(cells, pa.array(further_cells, pa.string())))
    return match_cells(cells, MISSING_CELL) | is_further


def is_number(cell: str) -> bool:
    return any(pattern.fullmatch(cell) for pattern in _NUMBER_PATTERNS.values())


def has_indian_groups(cell: str) -> bool:
    return re.search(r",\d\d,", cell) is not None and is_number(cell)


def split_quantity(cell: str) -> tuple[str, Unit] | None:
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


def list_readings(number: str, decimal: str | None, delimiter: str | None) -> dict[str, str]:
    """Return `number` in Python's notation for each decimal mark that fits, or only for a set `decimal`."""
    # A program that groups digits with points does not delimit with commas.
    marks = (decimal,) if decimal else (".",) if delimiter == "," and "," not in number else DECIMAL_MARKS
    fitting = (mark for mark in marks if _NUMBER_PATTERNS[mark].fullmatch(number))
    return {mark: number.translate(_NUMBER_TRANSLATIONS[mark]) for mark in fitting}


def parse_numbers(
    cells: pa.Array, decimal: str | None, delimiter: str | None, missing_cells: Sequence[str] = ()
) -> Numbers:
    mark = decimal or ("." if delimiter == "," else None)
    is_absent = np.zeros(len(cells), bool)
    is_plain = match_cells(cells, FLOAT.replace(r"\.", f"[{mark}]") if mark else INTEGER)
    if missing_cells or not is_plain.all():
        is_absent = mark_missing(cells, missing_cells)
        is_plain = is_plain & ~is_absent
    values, units = np.full(len(cells), np.nan), None
    plain = cells if is_plain.all() else cells.filter(is_plain)
    values[is_plain] = to_numpy(
        (pc.replace_substring(plain, ",", ".") if mark == "," else plain).cast(pa.float64())
    )
    if (is_other := ~(is_plain | is_absent)).any():
        encoded = cells.filter(is_other).dictionary_encode()
        results = [_parse_quantity(cell, decimal, delimiter) for cell in encoded.dictionary.to_pylist()]
        indices = to_numpy(encoded.indices)
        values[is_other] = np.array([value for value, _ in results])[indices]
        if any(unit for _, unit in results):
            units = np.full(len(cells), "", object)
            units[is_other] = np.array([unit for _, unit in results], object)[indices]
    is_finite = np.isfinite(values)
    return Numbers(np.where(is_finite, values, np.nan), ~(is_finite | is_absent), units)


def mark_rounded_integers(cells: pa.Array, values: NDArray[np.float64]) -> Mask:
    mask = np.abs(values) >= 2.0**53
    pairs = zip(cells.filter(mask).to_pylist(), values[mask].tolist(), strict=True)
    mask[mask.copy()] = [bool(re.fullmatch(r"[-+]?\d+", c)) and Decimal(c) != Decimal(v) for c, v in pairs]
    return mask


def _parse_quantity(cell: str, decimal: str | None, delimiter: str | None) -> tuple[float, str]:
    """Return the value in the base unit, or NaN unless `cell` has exactly one reading."""
    if (quantity := split_quantity(cell)) is None:
        return math.nan, ""
    number, unit = quantity
    if len(texts := set(list_readings(number, decimal, delimiter).values())) != 1:
        return math.nan, ""
    value = float(text := texts.pop())
    is_scaled = unit.factor != 1 and math.isfinite(value) and value != 0
    return float(Decimal(text) * unit.factor) if is_scaled else value, unit.base
