"""A layer's writes to NumPy arrays among its arguments, which a later stage repeats in its own arrays."""

import contextlib
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any

import numpy as np
import torch

from livestage.compute.partition.results import ResultTable


def list_members(value: Any) -> Iterable[Any]:
    """Return the items of a container, or the attributes of another object that holds data."""
    if isinstance(value, torch.Tensor | ModuleType) or callable(value):
        return ()
    if not isinstance(value, tuple | list | set | dict):
        value = getattr(value, "__dict__", ())
    return value.values() if isinstance(value, dict) else value


def _iterate_paths(value: Any, visited_ids: set[int]) -> Iterator[tuple[list[int], Any]]:
    """Yield each reachable object after its indices in `list_members`. A set has no reproducible order."""
    if id(value) not in visited_ids and not isinstance(value, set):
        visited_ids.add(id(value))
        yield [], value
        for index, member in enumerate(list_members(value)):
            yield from (([index, *path], item) for path, item in _iterate_paths(member, visited_ids))


def _get_array(value: Any) -> np.ndarray | None:
    """`torch.from_numpy` is no call, so each stage has its own result, whose storage is not resizable."""
    is_dense_tensor = type(value) is torch.Tensor and value.layout is torch.strided
    if is_dense_tensor and not value.untyped_storage().resizable():
        with contextlib.suppress(RuntimeError, TypeError):  # It requires a gradient, or has another dtype.
            value = value.numpy()
    is_writable = type(value) is np.ndarray and value.flags.writeable and value.dtype.kind in "biufc"
    return value if is_writable else None


class ArgumentWrites:
    """Create it before the layer runs. `references` are the objects that its arguments reach."""

    def __init__(self, references: Iterable[Any], table: ResultTable) -> None:
        self._table = table
        self._contents = {
            id(item): (array, array.tobytes())
            for item in references
            if not table.contains_tensor(item) and (array := _get_array(item)) is not None
        }
        self.written_tensors: list[torch.Tensor] = []
        """Those whose new values require a gradient. They are sent only while a reference remains."""

    def encode_writes(self, arguments: Any) -> list[Any]:
        """Only the changed elements are sent, since a later stage may keep its own state in the others."""
        writes: list[Any] = []
        for path, item in _iterate_paths(arguments, set()) if self._contents else ():
            if id(item) not in self._contents:
                continue
            array, previous = self._contents[id(item)]
            if torch.is_tensor(item) and item.grad_fn is not None:
                self.written_tensors.append(item)
                writes.append([path, self._table.encode_value(item)])
            elif (content := array.tobytes()) != previous:
                old, new = (np.frombuffer(data, f"V{array.itemsize}") for data in (previous, content))
                mask = old != new
                writes.append([path, np.packbits(mask).tobytes(), new[mask].tobytes()])
        return writes


def apply_writes(writes: list[Any], arguments: Any, table: ResultTable) -> None:
    """Skip a target that is a placeholder or inside one, since that refuses every use."""
    for path, *content in writes:
        target = arguments
        for index in path:
            target = dict(enumerate(list_members(target))).get(index)
        if type(target) not in (torch.Tensor, np.ndarray):
            continue
        if len(content) == 1:
            table.move_tensor(table.decode_value(content[0]), target)
        else:
            array = target.detach().numpy() if torch.is_tensor(target) else target
            mask = np.unpackbits(np.frombuffer(content[0], np.uint8), count=array.size).astype(bool)
            array[mask.reshape(array.shape)] = np.frombuffer(content[1], array.dtype)
