"""Finds products with a stage's weights by their operator, whichever module or function calls it.

`linear`, `matmul` and `@` all reach `mm` or `addmm`. The wrappers replace those two's kernels of autograd.
"""

import functools
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any, NamedTuple

import torch
from torch import nn

from livestage.compute.numerics.kernel_registry import wrap_kernel
from livestage.compute.step.linear import DeferredLinear

_TRANSPOSING_NODES = ("TBackward0", "TransposeBackward0", "PermuteBackward0")


class ProductKey(NamedTuple):
    """Has the identities of the parameters, because `==` compares their elements."""

    weight_id: int
    bias_id: int
    is_transposed: bool
    """As in `DeferredLinear`."""


active_products: ContextVar[Mapping[ProductKey, DeferredLinear] | None] = ContextVar(
    "active_products", default=None
)


def create_product_key(weight: nn.Parameter, bias: nn.Parameter | None, is_transposed: bool) -> ProductKey:
    return ProductKey(id(weight), id(bias), is_transposed)


@functools.cache
def install_product_operators() -> None:
    """Without `active_products`, the wrappers behave as the originals do."""
    for name in "mm", "addmm":
        wrap_kernel(name, "AutogradCPU", _run_product)


def _run_product(kernel: Any, keys: object, *tensors: torch.Tensor, **factors: float) -> Any:
    """`tensors` are `addmm`'s addend, if any, and the two matrices."""
    *addends, input, matrix = tensors
    products = active_products.get()
    if products and not factors and type(input) is torch.Tensor and input.ndim == 2:
        weight = matrix if isinstance(matrix, nn.Parameter) else _find_transposed_parameter(matrix)
        if weight is not None and input.shape[1] == matrix.shape[0]:
            for bias in (*addends, None):
                layer = products.get(ProductKey(id(weight), id(bias), weight is matrix))
                if layer is not None and layer.supports_input(input):
                    output = layer.compute_deferred_output(input)
                    if bias is not None or not addends:
                        return output
                    return output + addends[0].expand_as(output)
    return kernel.call_boxed(keys, *tensors, **factors)


def _find_transposed_parameter(matrix: torch.Tensor) -> torch.Tensor | None:
    """Return the parameter whose transpose `matrix` is, unless something else lies on the gradient's path."""
    base = matrix._base
    if not (
        isinstance(base, nn.Parameter)
        and (matrix.shape, matrix.stride()) == (base.shape[::-1], base.stride()[::-1])
        and matrix.data_ptr() == base.data_ptr()
    ):
        return None
    if not (torch.is_grad_enabled() and base.requires_grad):
        return base
    node = matrix.grad_fn
    is_direct = (
        node is not None
        and node.name() in _TRANSPOSING_NODES
        and getattr(node.next_functions[0][0], "variable", None) is base
    )
    return base if is_direct and not (matrix._backward_hooks or matrix.retains_grad) else None
