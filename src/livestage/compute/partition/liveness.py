"""Finds the tensors that an interrupted `forward` could still use."""

import collections
import dis
import functools
import sys
from collections.abc import Iterable
from types import CodeType, FrameType

import torch


def _count_references(tensors: list[torch.Tensor], index: int) -> int:
    """Count those from Python. PyTorch holds one more while C++ code, such as autograd, has the tensor."""
    return sys.getrefcount(tensors[index]) - int(tensors[index]._use_count() > 1)  # type: ignore[attr-defined]


@functools.cache
def _list_dead_variables(code: CodeType, offset: int) -> frozenset[str]:
    """Return the local variables that no instruction mentions from `offset` on, or in a loop around it."""
    names = set(code.co_varnames) - set(code.co_cellvars)
    for instruction in reversed(list(dis.get_instructions(code))):
        if instruction.offset < offset:
            break
        if instruction.opcode in dis.hasjrel:
            offset = min(offset, instruction.argval)
        elif instruction.opcode in dis.haslocal:
            names -= (
                set(instruction.argval) if isinstance(instruction.argval, tuple) else {instruction.argval}
            )
    return frozenset(names)


def find_live_tensors(tensors: list[torch.Tensor], frames: Iterable[FrameType]) -> list[bool]:
    """Return whether each tensor has a reference besides `tensors` and the dead variables of `frames`."""
    unused_count = _count_references([torch.empty(0)], 0)
    # Reading `f_locals` adds references, so it comes second.
    counts = [_count_references(tensors, index) - unused_count for index in range(len(tensors))]
    dead_counts = collections.Counter(
        id(frame.f_locals.get(name))
        for frame in frames
        for name in _list_dead_variables(frame.f_code, frame.f_lasti)
    )
    return [count > dead_counts[id(tensor)] for tensor, count in zip(tensors, counts, strict=True)]
