"""Copy-on-write for parameters, which are views of an immutable image.

PyTorch has no such mechanism for foreign memory, and a dispatch mode would slow every operator. So the
methods of `nn.Parameter` through which model code can write first give the parameter memory of its own.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from typing import Any

import torch
from torch import nn

from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import InvalidInputError

_DATA: Any = torch.Tensor.data
_IN_PLACE_OPERATORS = ("iadd", "isub", "imul", "itruediv", "ipow", "iand", "ior", "ixor", "setitem")
_active: ContextVar["ParameterWrites | None"] = ContextVar("parameter_writes", default=None)


class ParameterWrites:
    """One step's writes to the parameters in `names`, outside the optimizer."""

    def __init__(self, names: Mapping[nn.Parameter, str]) -> None:
        _intercept_writes()
        self._names = names
        self._versions = {parameter: parameter._version for parameter in names}
        self._originals: dict[nn.Parameter, torch.Tensor] = {}
        self._aliases: list[tuple[nn.Parameter, torch.Tensor]] = []
        """Results of `parameter.data`, which have their own version counters."""
        self._assigned: dict[nn.Parameter, torch.Tensor] = {}
        """The values that assignments to `parameter.data` replaced."""

    @contextlib.contextmanager
    def intercept(self) -> Iterator[None]:
        token = _active.set(self)
        try:
            yield
        finally:
            _active.reset(token)

    def copy_parameter(self, parameter: nn.Parameter) -> None:
        if parameter in self._names and parameter not in self._originals:
            # A split module would record these calls, which its other stages do not make.
            with torch._C.DisableTorchFunction():
                self._check_version(parameter)
                self._originals[parameter] = _DATA.__get__(parameter)
                _DATA.__set__(parameter, self._originals[parameter].clone())

    def get_data(self, parameter: nn.Parameter) -> torch.Tensor:
        self.copy_parameter(parameter)
        self._aliases.append((parameter, _DATA.__get__(parameter)))
        return self._aliases[-1][1]

    def record_assignment(self, parameter: nn.Parameter) -> None:
        self.copy_parameter(parameter)
        if parameter in self._names:
            with torch._C.DisableTorchFunction():
                self._assigned.setdefault(parameter, _DATA.__get__(parameter))

    def discard_assignments(self) -> None:
        for parameter, value in self._assigned.items():
            _DATA.__set__(parameter, value)

    def list_written_names(self) -> list[str]:
        """Include the parameters whose values a write left as they were."""
        written = self._assigned.keys() | {parameter for parameter, alias in self._aliases if alias._version}
        return [
            self._names[parameter]
            for parameter in self._originals
            if parameter in written or parameter._version != self._versions[parameter]
        ]

    def describe_changes(self) -> set[tuple[str, int, bytes]]:
        """Return the name, version counter and digest of each parameter for which one of these changed."""
        return {
            (self._names[parameter], parameter._version, digest)
            for parameter, original in self._originals.items()
            if (digest := compute_digest(read_tensor_bytes(parameter)))
            != compute_digest(read_tensor_bytes(original))
            or parameter._version != self._versions[parameter]
        }

    def check_writes(self) -> None:
        """Refuse a write that reached the image, or that the next image cannot hold."""
        for parameter, name in self._names.items():
            if (original := self._originals.get(parameter)) is None:
                self._check_version(parameter)
            elif (parameter.dtype, parameter.shape) != (original.dtype, original.shape):
                raise InvalidInputError(
                    f"parameter {name!r} changed from {original.dtype} {list(original.shape)} to "
                    f"{parameter.dtype} {list(parameter.shape)}; a parameter must keep its dtype and shape"
                )

    def _check_version(self, parameter: nn.Parameter) -> None:
        if parameter._version != self._versions[parameter]:
            raise InvalidInputError(
                f"the forward or backward pass wrote parameter {self._names[parameter]!r} through a view "
                "or a function's argument; write to its `.data`"
            )


@functools.cache
def _intercept_writes() -> None:
    """Outside `ParameterWrites.intercept`, the replacements behave as the originals do."""

    def wrap_method(method: Callable[..., Any], is_view: bool) -> Callable[..., Any]:
        @functools.wraps(method)
        def copy_and_call(parameter: nn.Parameter, /, *arguments: Any, **options: Any) -> Any:
            # Autograd itself refuses a write to a view of a leaf that requires a gradient.
            is_protected = is_view and parameter.requires_grad and torch.is_grad_enabled()
            if (writes := _active.get()) is not None and not is_protected:
                writes.copy_parameter(parameter)
            return method(parameter, *arguments, **options)

        return copy_and_call

    def get_data(parameter: nn.Parameter) -> Any:
        return _DATA.__get__(parameter) if (writes := _active.get()) is None else writes.get_data(parameter)

    def set_data(parameter: nn.Parameter, value: torch.Tensor) -> None:
        if (writes := _active.get()) is not None:
            writes.record_assignment(parameter)
            if isinstance(value, nn.Parameter):
                writes.copy_parameter(value)
        _DATA.__set__(parameter, value)

    names = [name for name in dir(torch.Tensor) if name.endswith("_") and not name.startswith("_")]
    names += ["detach", "__getitem__", *(f"__{name}__" for name in _IN_PLACE_OPERATORS)]
    for name in set(names) - {"requires_grad_"}:
        setattr(nn.Parameter, name, wrap_method(getattr(torch.Tensor, name), is_view=name == "__getitem__"))
    nn.Parameter.data = property(get_data, set_data)  # type: ignore[assignment]
