"""Placeholders for the values that only another stage has."""

from collections.abc import Callable, Sequence
from typing import Any, NoReturn, Self

import torch
from torch.utils._pytree import tree_leaves

from livestage.protocol.errors import InvalidInputError

_METADATA_PROPERTIES = (
    *("shape", "ndim", "dtype", "device", "layout", "requires_grad"),
    *("is_cpu", "is_cuda", "is_meta", "is_nested", "is_sparse"),
)
_METADATA_METHODS = ("size", "dim", "numel", "__len__", "element_size", "is_floating_point", "is_complex")
METADATA_FUNCTIONS = frozenset(
    {
        *(getattr(torch.Tensor, name).__get__ for name in _METADATA_PROPERTIES),
        *(getattr(torch.Tensor, name) for name in _METADATA_METHODS),
    }
)
"""A placeholder answers these as the tensor would."""


class AbsentValueError(InvalidInputError):
    def __init__(self, description: str, is_in_later_stage: bool = False) -> None:
        super().__init__(
            f"forward uses {description}, which this stage does not have; split the module elsewhere, and "
            "make the example batch reach every branch"
        )
        self.is_in_later_stage = is_in_later_stage


class AbsentTensor(torch.Tensor):
    """Has a shape and a dtype, but memory for only one element."""

    description: str
    is_in_later_stage: bool

    @classmethod
    def create(
        cls,
        shape: Sequence[int],
        dtype: torch.dtype,
        requires_grad: bool,
        description: str,
        is_in_later_stage: bool = False,
    ) -> Self:
        with torch._C.DisableTorchFunction():
            tensor = torch.Tensor._make_subclass(
                cls, torch.zeros((), dtype=dtype).expand(shape), requires_grad
            )
        tensor.description, tensor.is_in_later_stage = description, is_in_later_stage
        return tensor

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with torch._C.DisableTorchFunctionSubclass():
            if func in METADATA_FUNCTIONS:
                return func(*args, **kwargs or {})
            return cls.compute_result(func, args, kwargs or {})

    @classmethod
    def compute_result(cls, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        tensors = [leaf for leaf in tree_leaves((arguments, options)) if isinstance(leaf, AbsentTensor)]
        tensor = max(tensors, key=lambda item: item.is_in_later_stage)
        raise AbsentValueError(tensor.description, tensor.is_in_later_stage)


class AbsentObject:
    """Stands for a result whose type cannot cross a stage boundary."""

    def __init__(self, type_name: str) -> None:
        self._type_name = type_name

    def _refuse_use(self, *arguments: object) -> NoReturn:
        raise AbsentValueError(f"a {self._type_name} from an earlier stage")

    __getattr__ = __getitem__ = __bool__ = __call__ = __eq__ = _refuse_use
