"""Tensors from `torch.empty` and the like, whose bytes depend on the history of the process."""

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np
import torch
import torch.jit._builtins
import torch.utils._device
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.guards.interception import intercept_function

_ALLOCATION_OPERATORS = frozenset(
    f"aten::{name}" for name in ("empty", "empty_like", "empty_strided", "new_empty", "new_empty_strided")
)
_MAX_ZEROED_BUILD_BYTES = 1 << 20
"""A build allocates the other stages' parameters too. Zeroing those would fault in the whole model."""
_is_zeroing: ContextVar[bool] = ContextVar("is_zeroing", default=False)


@contextlib.contextmanager
def zero_new_tensors() -> Iterator[None]:
    """An element that model code never writes can still reach a payload or the state, and so a digest."""
    _intercept_allocations()
    token = _is_zeroing.set(True)
    try:
        with zero_new_arrays():
            yield
    finally:
        _is_zeroing.reset(token)


@contextlib.contextmanager
def zero_new_arrays() -> Iterator[None]:
    originals = {name: vars(np)[name] for name in ("empty", "empty_like")}
    vars(np).update(empty=np.zeros, empty_like=np.zeros_like)
    try:
        yield
    finally:
        vars(np).update(originals)


def _should_zero(caller_depth: int) -> bool:
    """Livestage's kernels write their whole output."""
    return _is_zeroing.get() and not str(
        sys._getframe(caller_depth + 1).f_globals.get("__name__")
    ).startswith("livestage.")


def _are_sizes(arguments: tuple[Any, ...]) -> bool:
    """The constructors of `Tensor` take either sizes or values."""
    return bool(arguments) and all(type(item) in (int, torch.Size) for item in arguments)


@functools.cache
def _intercept_allocations() -> None:
    """Outside `zero_new_tensors`, the replacements behave as the originals do."""
    new_empty, new = torch.Tensor.new_empty, torch.Tensor.new

    def create_zeros(tensor: torch.Tensor, options: dict[str, Any]) -> torch.Tensor:
        # Not in place: a split module's later stages get the recorded result, with the values written since.
        return torch.zeros_like(tensor, requires_grad=options.get("requires_grad", False))

    def allocate_tensor(original: Callable[..., torch.Tensor], *arguments: Any, **options: Any) -> Any:
        tensor = original(*arguments, **options)
        return create_zeros(tensor, options) if _should_zero(2) and "out" not in options else tensor

    @functools.wraps(new_empty)
    def allocate_empty(source: torch.Tensor, /, *arguments: Any, **options: Any) -> torch.Tensor:
        tensor = new_empty(source, *arguments, **options)
        return create_zeros(tensor, options) if _should_zero(1) else tensor

    @functools.wraps(new)
    def allocate_new(source: torch.Tensor, /, *arguments: Any, **options: Any) -> torch.Tensor:
        tensor = new(source, *arguments, **options)
        return create_zeros(tensor, options) if _are_sizes(arguments) and _should_zero(1) else tensor

    def initialize_tensor(tensor: torch.Tensor, /, *arguments: Any, **options: Any) -> None:
        if type(tensor) is torch.Tensor and _are_sizes(arguments) and _should_zero(1):
            with torch._C.DisableTorchFunction():
                tensor.zero_()

    torch.utils._device._device_constructors()  # Caches the originals, which `torch.device` contexts receive.
    for name in ("empty", "empty_like"):
        intercept_function(torch, name, allocate_tensor)
        torch.jit._builtins._register_builtin(getattr(torch, name), f"aten::{name}")
    methods = {"new_empty": allocate_empty, "new": allocate_new, "__init__": initialize_tensor}
    for name, method in methods.items():
        setattr(torch.Tensor, name, method)


class UninitializedTensors(TorchDispatchMode):
    """For a build. It zeroes small allocations, and records the others until an operator overwrites them."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._storages: Any = WeakIdKeyDictionary()

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def contains_tensor(self, tensor: torch.Tensor) -> bool:
        return _has_storage(tensor) and tensor.untyped_storage() in self._storages

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = operator(*args, **kwargs or {})
        if _has_storage(result):
            storage = result.untyped_storage()
            is_allocation = operator._schema.name in _ALLOCATION_OPERATORS
            if is_allocation and storage.nbytes() <= _MAX_ZEROED_BUILD_BYTES:
                storage.fill_(0)
            elif is_allocation:
                self._storages[storage] = None
            elif operator._schema.is_mutable and result.nbytes == storage.nbytes():
                self._storages.pop(storage, None)
        return result


def _has_storage(value: Any) -> bool:
    return type(value) is torch.Tensor and value.layout is torch.strided and value.is_cpu
