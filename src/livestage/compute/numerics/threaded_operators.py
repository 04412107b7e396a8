"""Lets PyTorch split an operator over the cores, where every split gives the bits of one thread."""

import functools
from collections.abc import Callable
from typing import Any

import torch

from livestage.compute.numerics import _native
from livestage.compute.numerics.fast_operators import FAST_KERNELS, are_fast_operators_enabled
from livestage.compute.numerics.kernel_registry import wrap_kernel
from livestage.compute.numerics.threads import get_core_count

MIN_PART_ELEMENT_COUNT = 1 << 15
"""PyTorch's `GRAIN_SIZE`. It would merge smaller parts, which moves their boundaries."""
PART_ALIGNMENT = 16
"""Elementwise kernels take two AVX2 vectors at a time, and round a part's remaining elements differently."""


def _count_elementwise_parts(*tensors: torch.Tensor) -> int:
    first = tensors[0]
    element_count = first.numel()
    for part_count in range(min(get_core_count(), element_count // MIN_PART_ELEMENT_COUNT), 1, -1):
        if element_count % (part_count * PART_ALIGNMENT) == 0 and all(
            tensor.is_contiguous() and tensor.dtype is torch.float32 and tensor.shape == first.shape
            for tensor in tensors
        ):
            return part_count
    return 1


def _count_attention_parts(first: torch.Tensor, *_arguments: object) -> int:
    """The kernels divide their work by row, head and query block, and never sum across parts.

    Half-precision products are not the profile's own, and their bits change with the split.
    """
    return get_core_count() if first.dtype in (torch.float32, torch.float64) else 1


_PART_COUNTERS: dict[str, Callable[..., int]] = {
    "bernoulli_.float": lambda *arguments: 1,
    **dict.fromkeys(("gelu", "gelu_backward", "silu", "silu_backward"), _count_elementwise_parts),
    "_scaled_dot_product_flash_attention_for_cpu": _count_attention_parts,
    "_scaled_dot_product_flash_attention_for_cpu_backward": _count_attention_parts,
}


@functools.cache
def install_threaded_operators() -> None:
    """`are_fast_operators_enabled` also needs this."""
    for name, count_parts in _PART_COUNTERS.items():
        wrap_kernel(name, "CPU", _run_operator, FAST_KERNELS.get(name), count_parts)


def _run_operator(
    kernel: Any,
    fast_kernel: Callable[..., object] | None,
    count_parts: Callable[..., int],
    keys: object,
    *arguments: Any,
    **options: Any,
) -> Any:
    result = fast_kernel(*arguments, **options) if fast_kernel and are_fast_operators_enabled.get() else None
    if result is not None:
        return result
    _native.set_part_count(count_parts(*arguments))
    try:
        return kernel.call_boxed(keys, *arguments, **options)
    finally:
        _native.set_part_count(0)
