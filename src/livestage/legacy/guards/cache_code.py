"""Finds the instructions that run only in a process whose global cache lacks an entry."""

import dis
import functools
import sys
from types import CodeType

ALL_OFFSETS = range(sys.maxsize)
_STORE_GLOBAL = dis.opmap["STORE_GLOBAL"]


def find_filling_offsets(code: CodeType, dict_names: frozenset[str]) -> list[range]:
    """Return the offsets from a branch on a global variable or dict up to an assignment to it."""
    names = dict_names.intersection(code.co_names)
    return _find_offsets(code, names) if names or _STORE_GLOBAL in code.co_code[::2] else []


@functools.cache
def _find_offsets(code: CodeType, dict_names: frozenset[str]) -> list[range]:
    starts: dict[str, int] = {}
    stops: dict[str, int] = {}
    reads: dict[str, int | None] = {}
    """The line of each name's latest read."""
    for instruction in dis.get_instructions(code):
        line = instruction.positions.lineno if instruction.positions else None
        if instruction.opname in ("LOAD_GLOBAL", "LOAD_ATTR"):
            reads[instruction.argval] = line
        elif "JUMP" in instruction.opname and "_IF_" in instruction.opname:
            starts = dict.fromkeys(reads, instruction.offset) | starts
        elif instruction.opname == "STORE_GLOBAL" and reads.get(instruction.argval) != line:  # Not a counter.
            stops[instruction.argval] = instruction.offset
        elif instruction.opname == "STORE_SUBSCR":
            stops |= {name: instruction.offset for name in dict_names if reads.get(name) == line}
    return [range(starts[name], stop) for name, stop in stops.items() if name in starts]
