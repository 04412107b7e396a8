"""Finds different tensors that share memory. PyTorch updates them together, but an image has two copies."""

import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple, TypeVar

import torch
from torch._prims_common import is_non_overlapping_and_dense_or_false
from torch.utils.weak import WeakIdKeyDictionary

Key = TypeVar("Key")

_storage_numbers, _storage_counter = WeakIdKeyDictionary(), itertools.count()
"""An address does not identify a storage: a freed one's is reused, and a meta tensor has none."""


class MemoryRange(NamedTuple):
    storage_number: int
    start: int
    stop: int
    is_trainable: bool


def get_memory_range(tensor: torch.Tensor) -> MemoryRange | None:
    """A tensor with gaps, such as some columns of a matrix, counts only with its first element."""
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.layout is not torch.strided:
        return None
    number = _storage_numbers.setdefault(tensor.untyped_storage(), next(_storage_counter))  # type: ignore[no-untyped-call]
    start = int(tensor.storage_offset()) * tensor.itemsize
    size = tensor.nbytes if is_non_overlapping_and_dense_or_false(tensor) else tensor.itemsize
    return MemoryRange(number, start, start + size, tensor.requires_grad) if tensor.numel() else None


def iterate_overlaps(ranges: Mapping[Key, MemoryRange | None]) -> Iterator[tuple[Key, Key]]:
    """Yield the keys of each two ranges that overlap, unless neither is trainable."""
    open_ranges: dict[Key, MemoryRange] = {}
    for key, item in sorted(((key, item) for key, item in ranges.items() if item), key=lambda pair: pair[1]):
        open_ranges = {
            other_key: other
            for other_key, other in open_ranges.items()
            if other.storage_number == item.storage_number and other.stop > item.start
        }
        for other_key, other in open_ranges.items():
            if item.is_trainable or other.is_trainable:
                yield other_key, key
        open_ranges[key] = item
