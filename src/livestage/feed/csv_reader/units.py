"""Reduces the unit of a cell such as `1.5 Mb/s` to a base unit and a factor."""

import functools
import re
from decimal import Decimal
from typing import NamedTuple


class Unit(NamedTuple):
    base: str
    factor: Decimal = Decimal(1)


_DECIMAL_EXPONENTS = {"n": -9, "u": -6, "\u00b5": -6, "\u03bc": -6, "m": -3, "": 0, "k": 3, "K": 3, "M": 6}
_DECIMAL_EXPONENTS |= {"G": 9, "T": 12}
_COUNT_EXPONENTS = {"": 0, "k": 3, "K": 3, "M": 6, "Mil": 6, "G": 9, "Bil": 9, "T": 12, "Tri": 12}
_DURATIONS_S = {"sec": 1, "second": 1, "min": 60, "minute": 60, "h": 3600, "hour": 3600, "day": 86_400}
_DATA_UNIT = re.compile(r"(?:([kmgtp])(i)?)? ?(b|bits?|bytes?|p|pkts?|packets?)(ps|/s|/sec)?", re.IGNORECASE)
_SI_UNIT = re.compile(rf"([{''.join(_DECIMAL_EXPONENTS)}]?) ?(s|Hz|W|Wh|V|(?:req|ops)/s)")
_UNSCALED_UNIT = re.compile(
    r"[%\u2030$\u20ac\u00a3\u00a5]|dB[a-zA-Z]?|\u00b0[CF]?|deg[CF]?|Erl|rpm|ppm|[a-z]+(ps|/s|/min)"
)


@functools.lru_cache(maxsize=1024)
def find_unit(text: str) -> Unit | None:
    """Return `None` unless `text` is a known unit. A plain count has the empty base."""
    if text in _COUNT_EXPONENTS:
        return Unit("", Decimal(10) ** _COUNT_EXPONENTS[text])
    if match := _DATA_UNIT.fullmatch(text):
        prefix, binary_marker, name, rate = match.groups()
        is_byte = name == "B" or name.lower().startswith("byte")
        base = "packet" if name[0] in "pP" else "byte" if is_byte else "bit"
        # Data has no fractional prefixes, so the m of mbps is mega.
        exponent = "kmgtp".index(prefix.lower()) + 1 if prefix else 0
        return Unit(base + ("/s" if rate else ""), Decimal(1024 if binary_marker else 1000) ** exponent)
    if match := _SI_UNIT.fullmatch(text):
        return Unit(match[2], Decimal(10) ** _DECIMAL_EXPONENTS[match[1]])
    if duration_s := _DURATIONS_S.get(text.removesuffix("s")):
        return Unit("s", Decimal(duration_s))
    multiplier, _, name = text.partition(" ")
    if name and multiplier in _COUNT_EXPONENTS and (unit := find_unit(name)):
        return Unit(unit.base, unit.factor * 10 ** _COUNT_EXPONENTS[multiplier])
    return Unit(text) if _UNSCALED_UNIT.fullmatch(text) else None


def describe_header_unit(title: str) -> str:
    """Return the unit that a title such as `Rate (MB/s)` states. It is not applied."""
    # In a title of one letter case, B and b do not tell bytes from bits.
    match = None if title.isupper() or title.islower() else re.search(r"[(\[]([^(\[]+)[)\]]$", title)
    unit = find_unit(match[1]) if match else None
    return f"{unit.factor:f} {unit.base}" if unit and unit.base else ""


def are_units_compatible(first: str, second: str) -> bool:
    """A plain number may omit a unit such as %, but not a unit of data, whose prefixes are applied."""
    is_data_unit = (first or second).removesuffix("/s") in ("bit", "byte")
    return first == second or not ((first and second) or is_data_unit)
