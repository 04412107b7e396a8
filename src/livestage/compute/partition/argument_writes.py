"""A layer's writes to NumPy arrays among its arguments, which a later stage repeats in its own arrays."""

from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any

import numpy as np
import torch


def list_members(value: Any) -> Iterable[Any]:
    """Return the items of a container, or the attributes of another object that holds data."""
    if isinstance(value, torch.Tensor | ModuleType) or callable(value):
        return ()
    if not isinstance(value, tuple | list | set | dict):
        value = getattr(value, "__dict__", ())
    return value.values() if isinstance(value, dict) else value


def iterate_references(value: Any, visited_ids: set[int]) -> Iterator[object]:
    """Yield the objects that are reachable from `value` through containers and attributes."""
    if id(value) not in visited_ids:
        visited_ids.add(id(value))
        for item in list_members(value):
            yield item
            yield from iterate_references(item, visited_ids)


def _iterate_paths(value: Any, visited_ids: set[int]) -> Iterator[tuple[list[int], Any]]:
    """Yield each reachable object after its indices in `list_members`. A set has no reproducible order."""
    if id(value) not in visited_ids and not isinstance(value, set):
        visited_ids.add(id(value))
        yield [], value
        for index, member in enumerate(list_members(value)):
            yield from (([index, *path], item) for path, item in _iterate_paths(member, visited_ids))


def _is_writable_array(value: Any) -> bool:
    return type(value) is np.ndarray and value.flags.writeable and value.dtype.kind in "biufc"


class ArgumentWrites:
    """Create it before the layer runs. `references` are the objects that its arguments reach."""

    def __init__(self, references: Iterable[Any]) -> None:
        self._contents = {id(item): (item, item.tobytes()) for item in filter(_is_writable_array, references)}

    def encode_writes(self, arguments: Any) -> list[Any]:
        """Only the changed elements are sent, since a later stage may keep its own state in the others."""
        writes: list[Any] = []
        for path, item in _iterate_paths(arguments, set()) if self._contents else ():
            if id(item) not in self._contents:
                continue
            array, previous = self._contents[id(item)]
            if (content := array.tobytes()) != previous:
                old, new = (np.frombuffer(data, f"V{array.itemsize}") for data in (previous, content))
                mask = old != new
                writes.append([path, np.packbits(mask).tobytes(), new[mask].tobytes()])
        return writes


def apply_writes(writes: list[Any], arguments: Any) -> None:
    """Skip a target that is a placeholder or inside one, since that refuses every use."""
    for path, mask_bits, content in writes:
        target = arguments
        for index in path:
            target = dict(enumerate(list_members(target))).get(index)
        if type(target) is np.ndarray:
            mask = np.unpackbits(np.frombuffer(mask_bits, np.uint8), count=target.size).astype(bool)
            target[mask.reshape(target.shape)] = np.frombuffer(content, target.dtype)
