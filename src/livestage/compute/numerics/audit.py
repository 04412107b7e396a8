"""Detection of operators whose results may differ between CPUs.

`portable_operators.txt` lists the operators that gave equal bits on three CPU models;
`tests/numerics/sweep_operators.py` generates it. Every other operator that computes values is unportable.
"""

import functools
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from livestage.compute.numerics.profile import apply_settings, find_changed_settings
from livestage.protocol.errors import InvalidInputError

OPERATOR_LIST_PATH = Path(__file__).with_name("portable_operators.txt")

# The profile replaces BLAS for dense float32 and float64 only. For other floating-point types and layouts,
# these operators reach kernels that are selected by CPU model.
_BLAS_OPERATORS = frozenset(
    {
        *("addbmm", "addmm", "addmv", "baddbmm", "bmm", "dot", "mm", "mv", "vdot", "_addmm_activation"),
        *("convolution", "convolution_backward", "conv_tbc", "linalg_qr", "_trilinear", "_euclidean_dist"),
        *("_native_multi_head_attention", "_transformer_encoder_layer_fwd", "_cdist_forward"),
        "_scaled_dot_product_flash_attention_for_cpu",
        "_scaled_dot_product_flash_attention_for_cpu_backward",
    }
)


@contextmanager
def find_unportable_operators() -> Iterator[set[str]]:
    """Activate the profile, and yield a set that collects the unportable operators that this thread runs.

    When the block ends, the set also names each setting of the profile that the block changed.
    """
    apply_settings()
    names: set[str] = set()
    try:
        with _OperatorAudit(names):
            yield names
    finally:
        names |= find_changed_settings()
        apply_settings()


def get_operator_name(operator: OpOverload) -> str:
    """Return one name for an operator's overloads, in-place form and list form, which share a kernel."""
    name = operator._schema.name.removeprefix("aten::").removeprefix("_foreach_")
    return name if name.endswith("__") else name.removesuffix("_")


def find_unportable_variant(name: str, arguments: object) -> str | None:
    """Return the data type or layout, if any, that makes this call of operator `name` unportable."""
    if name not in _BLAS_OPERATORS:
        return None
    for tensor in tree_leaves(arguments):
        if isinstance(tensor, torch.Tensor):
            if tensor.layout != torch.strided:
                return str(tensor.layout)
            is_exact = not (tensor.is_floating_point() or tensor.is_complex())
            if not is_exact and tensor.dtype not in (torch.float32, torch.float64):
                return str(tensor.dtype)
    return None


def _can_compute_values(operator: OpOverload) -> bool:
    """Return false for views, and for queries of a size, data type or flag."""
    schema = operator._schema
    is_query = not schema.is_mutable and all(str(value.type) in ("int", "bool") for value in schema.returns)
    return not (operator.is_view or torch.Tag.inplace_view in operator.tags or is_query)


@functools.cache
def _load_portable_operators() -> frozenset[str]:
    return frozenset(OPERATOR_LIST_PATH.read_text().split())


def is_unportable_operator(operator: OpOverload) -> bool:
    return _can_compute_values(operator) and get_operator_name(operator) not in _load_portable_operators()


def create_unportable_error(names: Collection[str]) -> InvalidInputError:
    return InvalidInputError(
        f"operators {sorted(names)} can give different bits on different CPUs; "
        "use float32 and the operators in livestage/compute/numerics/portable_operators.txt"
    )


class _OperatorAudit(TorchDispatchMode):
    def __init__(self, names: set[str]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._names = names

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        """The default wraps `__torch_dispatch__` in a guard that takes a second to import `torch._dynamo`."""
        return False

    def __torch_dispatch__(
        self, operator: OpOverload, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name = get_operator_name(operator)
        if is_unportable_operator(operator):
            self._names.add(name)
        elif variant := find_unportable_variant(name, (args, kwargs)):
            self._names.add(f"{name} on {variant}")
        return operator(*args, **kwargs or {})
