"""The results of calls as plain data, with their tensors in a table."""

import contextlib
import dataclasses
import functools
import re
import sys
from collections import OrderedDict
from collections.abc import Iterable
from types import FrameType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from msgspec import Struct
from torch.utils._pytree import tree_leaves

from livestage.compute.partition.absent import AbsentObject, AbsentTensor
from livestage.compute.partition.liveness import find_live_tensors
from livestage.protocol.errors import CorruptDataError

_ADDRESS = re.compile("0x[0-9a-f]{8,}")
"""In an object's `repr`. It differs between holders."""


class TensorRecord(Struct, array_like=True):
    shape: list[int]
    dtype: str
    requires_grad: bool
    is_sent: bool


def _find_imported_object(module_name: str, name: str) -> Any:
    return functools.reduce(
        lambda owner, part: getattr(owner, part, None), name.split("."), sys.modules.get(module_name)
    )


def _find_record_type(module_name: str, name: str) -> Any:
    """Return an imported class whose instances consist of their items and attributes, or `None`."""
    kind = _find_imported_object(module_name, name)
    if not isinstance(kind, type):
        return None
    has_attributes = dataclasses.is_dataclass(kind) and not hasattr(kind, "__slots__")
    bases = (tuple, OrderedDict, SimpleNamespace, torch.distributions.Distribution)
    return kind if has_attributes or kind in (list, dict) or issubclass(kind, bases) else None


class ResultTable:
    def __init__(
        self, records: Iterable[TensorRecord], received: Iterable[torch.Tensor], keeps_strides: bool = False
    ) -> None:
        """`view_as` changes the stride of a dimension of size 1. Then `x[:, 0] += y` finds an overlap."""
        # Views, because the caller's references to `received` would make every tensor seem to be in use.
        views = (tensor[...] if keeps_strides else tensor.view_as(tensor) for tensor in received)
        self._tensors = [
            next(views)
            if record.is_sent
            else AbsentTensor.create(
                record.shape, getattr(torch, record.dtype), record.requires_grad, "an earlier activation"
            )
            for record in records
        ]
        self._indices = {id(tensor): index for index, tensor in enumerate(self._tensors)}

    def contains_tensor(self, tensor: torch.Tensor) -> bool:
        return id(tensor) in self._indices

    def move_tensor(self, tensor: torch.Tensor, target: torch.Tensor) -> None:
        """Copy `tensor` to `target`, which takes its index."""
        index = self._indices[id(target)] = self._indices.pop(id(tensor))
        self._tensors[index] = target.copy_(tensor)

    def select_live_tensors(
        self, frames: Iterable[FrameType]
    ) -> tuple[list[TensorRecord], list[torch.Tensor]]:
        """Describe all tensors, and return those that the functions in `frames` could still use."""
        are_live = find_live_tensors(self._tensors, frames)
        records = [
            TensorRecord(
                list(tensor.shape),
                str(tensor.dtype).removeprefix("torch."),
                tensor.requires_grad,
                is_live and not isinstance(tensor, AbsentTensor),
            )
            for tensor, is_live in zip(self._tensors, are_live, strict=True)
        ]
        return records, [
            tensor for tensor, record in zip(self._tensors, records, strict=True) if record.is_sent
        ]

    def encode_value(self, value: Any, encodes_numpy_scalars: bool = False) -> Any:
        """A Python scalar stands for itself. Any other value is a list that starts with a type tag.

        In a call's result, a NumPy scalar is a placeholder, since the logs have that payload's digest.
        """
        kind = type(value)
        if kind in (type(None), bool, int, float, str):
            return value
        if isinstance(value, torch.Tensor):
            if self._indices.setdefault(id(value), len(self._tensors)) == len(self._tensors):
                self._tensors.append(value)
            return ["tensor", self._indices[id(value)]]
        if kind in (torch.dtype, torch.device):
            return [kind.__name__, str(value).removeprefix("torch.")]
        if kind is np.ndarray and value.dtype.kind in "biufc":
            return ["array", value.dtype.str, value.shape, value.tobytes()]
        if encodes_numpy_scalars and isinstance(value, np.generic) and value.dtype.kind in "biufc":
            return ["scalar", value.dtype.str, value.tobytes()]
        if _find_record_type(kind.__module__, kind.__qualname__) is not kind:
            return ["absent", kind.__name__]
        contents = (
            value.items() if isinstance(value, dict) else value if isinstance(value, tuple | list) else ()
        )
        encode_item = functools.partial(self.encode_value, encodes_numpy_scalars=encodes_numpy_scalars)
        attributes = {name: encode_item(item) for name, item in getattr(value, "__dict__", {}).items()}
        return [
            "record",
            kind.__module__,
            kind.__qualname__,
            list(map(encode_item, contents)),
            attributes,
        ]

    def decode_value(self, data: Any) -> Any:
        match data:
            case ["tensor", index]:
                return self._tensors[index]
            case ["dtype", name] if isinstance(dtype := getattr(torch, name), torch.dtype):
                return dtype
            case ["device", name]:
                return torch.device(name)
            case ["array", dtype, shape, content]:
                return np.frombuffer(content, dtype).reshape(shape).copy()
            case ["scalar", dtype, content]:
                return np.frombuffer(content, dtype)[0]
            case ["absent", name]:
                return AbsentObject(name)
            case ["record", module_name, name, items, attributes] if kind := _find_record_type(
                module_name, name
            ):
                value = _create_record(kind, list(map(self.decode_value, items)))
                for attribute, item in attributes.items():
                    vars(value)[attribute] = self.decode_value(item)
                return value
            case list():
                raise CorruptDataError(f"the previous stage sent the unknown value {data[:3]}")
        return data

    def encode_error(self, error: Exception, allows_placeholders: bool = True) -> Any:
        """Return `None` if `decode_error` would not give the class and the message of `error`."""
        names = [[base.__module__, base.__qualname__] for base in type(error).__mro__]
        arguments = [_ADDRESS.sub("0x", item) if type(item) is str else item for item in error.args]
        data = [names, self.encode_value([arguments, vars(error)], encodes_numpy_scalars=True)]
        with contextlib.suppress(Exception):  # The class's `__new__` or `__str__` may raise.
            decoded = self.decode_error(data)
            messages = {_ADDRESS.sub("0x", str(item)) for item in (error, decoded)}
            has_placeholder = any(
                type(item) is AbsentObject for item in tree_leaves([decoded.args, vars(decoded)])
            )
            if (
                type(decoded) is type(error)
                and len(messages) == 1
                and (allows_placeholders or not has_placeholder)
            ):
                return data
        return None

    def decode_error(self, data: Any) -> Exception:
        """Calls no constructor of a user's class.

        No handler names a class whose module this process has not imported, so its base class replaces it.
        """
        classes = (_find_imported_object(*name) for name in data[0])
        kind = next(
            (item for item in classes if isinstance(item, type) and issubclass(item, Exception)), None
        )
        if kind is None:
            raise CorruptDataError(f"the previous stage sent the unknown exception {data[0]}")
        arguments, attributes = self.decode_value(data[1])
        error = kind.__new__(kind)
        error.args = tuple(arguments)
        vars(error).update(attributes)
        return error


def _create_record(kind: Any, items: list[Any]) -> Any:
    """Calls no constructor of a user's class."""
    if issubclass(kind, tuple) and not kind.__module__.endswith(("torch", "return_types")):
        return tuple.__new__(kind, items)
    if issubclass(kind, tuple) or kind in (list, dict):
        return kind(items)
    value = kind.__new__(kind)
    for key, item in items:
        OrderedDict.__setitem__(value, key, item)
    return value
