"""Native float32 kernels for GELU, attention and dropout, which replace PyTorch's in int8 steps.

They are as accurate as PyTorch's, but round differently, and logged float32 steps must keep their bits. Each
kernel has its operator's signature, and returns `None` for arguments that it does not support. Logged int8
steps depend on which those are.
"""

import math
from collections.abc import Callable
from contextvars import ContextVar

import numpy as np
import torch
from torch import Tensor

from livestage.compute.numerics import _native
from livestage.compute.numerics.arrays import allocate_like, view_array, view_contiguous_arrays

MAX_ATTENTION_LENGTH, MAX_HEAD_WIDTH, HEAD_WIDTH_MULTIPLE = 2048, 128, 16
"""As in `native/fast_operators.h`."""

are_fast_operators_enabled = ContextVar("are_fast_operators_enabled", default=False)
are_version_3_kernels_enabled = ContextVar("are_version_3_kernels_enabled", default=False)
"""They add dropout, GELU with tanh, and attention that is causal, shares heads or exceeds the next length."""
MAX_LEGACY_ATTENTION_LENGTH = 64
_TANH_COEFFICIENTS = math.sqrt(8 / math.pi), math.sqrt(8 / math.pi) * 0.044715
_NO_VALUES = np.empty(0, np.float32)


def _compute_gelu(input: Tensor, gradient: Tensor | None = None, approximate: str = "none") -> Tensor | None:
    tensors = [input] if gradient is None else [input, gradient]
    for tensor in tensors:
        if tensor.dtype is not torch.float32 or tensor.shape != input.shape:
            return None
    is_tanh = approximate == "tanh" and are_version_3_kernels_enabled.get()
    if not (approximate == "none" or is_tanh) or not input.is_contiguous():
        return None
    result = torch.empty_like(input)
    output, *arrays = view_contiguous_arrays(result, *tensors)
    if is_tanh:
        rest = [] if gradient is None else [arrays[1], _NO_VALUES]
        _native.compute_activation(_TANH_COEFFICIENTS, output, arrays[0], _NO_VALUES, *rest)
    else:
        _native.compute_gelu(output, *arrays)
    return result


def _compute_gelu_gradient(gradient: Tensor, input: Tensor, approximate: str = "none") -> Tensor | None:
    return _compute_gelu(input, gradient, approximate)


def _supports_attention(query: Tensor, key: Tensor, value: Tensor, is_causal: bool) -> bool:
    return (
        query.dtype is key.dtype is value.dtype is torch.float32
        and len(shape := query.shape) == 4
        and (key_shape := key.shape) == value.shape
        and 0 not in (*shape, *key_shape)
        and (shape[0], shape[1] % key_shape[1], *shape[2:]) == (key_shape[0], 0, *key_shape[2:])
        and (
            shape[2] <= MAX_ATTENTION_LENGTH
            if are_version_3_kernels_enabled.get()
            else shape[2] <= MAX_LEGACY_ATTENTION_LENGTH and shape == key_shape and not is_causal
        )
        and shape[3] <= MAX_HEAD_WIDTH
        and shape[3] % HEAD_WIDTH_MULTIPLE == 0
    )


def _run_attention_kernel(
    tensors: list[Tensor], log_sums: Tensor, scale: float | None, is_causal: bool
) -> None:
    arrays = [view_array(item if item.stride(3) == 1 else item.contiguous()) for item in tensors]
    scale = 1 / math.sqrt(arrays[0].shape[3]) if scale is None else scale
    _native.compute_attention(arrays, view_array(log_sums.contiguous()), scale, is_causal)


def _compute_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    attn_mask: Tensor | None = None,
    scale: float | None = None,
) -> tuple[Tensor, Tensor] | None:
    if dropout_p or attn_mask is not None or not _supports_attention(query, key, value, is_causal):
        return None
    _, head_count, length, width = shape = query.shape
    # With these strides, which are PyTorch's, merging the heads needs no copy.
    output = query.new_empty_strided(shape, (length * head_count * width, width, head_count * width, 1))
    log_sums = allocate_like(query, shape[:3])
    _run_attention_kernel([query, key, value, output], log_sums, scale, is_causal)
    return output, log_sums


def _compute_attention_gradients(
    gradient: Tensor,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    output: Tensor,
    log_sums: Tensor,
    dropout_p: float,
    is_causal: bool,
    attn_mask: Tensor | None = None,
    scale: float | None = None,
) -> tuple[Tensor, ...] | None:
    if dropout_p or attn_mask is not None or not _supports_attention(query, key, value, is_causal):
        return None
    results = [allocate_like(query) for _ in range(3)]
    _run_attention_kernel([query, key, value, gradient, *results], log_sums, scale, is_causal)
    if key.shape != query.shape:
        results[1:] = (torch.unflatten(item, 1, (key.shape[1], -1)).sum(2) for item in results[1:])
    return tuple(results)


def _draw_mask(mask: Tensor, p: float = 0.5, generator: torch.Generator | None = None) -> Tensor | None:
    """PyTorch draws every element from `generator`, on one thread. This draws one seed."""
    is_supported = mask.dtype is torch.float32 and mask.numel() < 1 << 32 and 0 <= p <= 1
    if not (is_supported and are_version_3_kernels_enabled.get()):
        return None
    seed = int(torch.empty((), dtype=torch.int64).random_(generator=generator))
    values = mask if mask.is_contiguous() else mask.new_empty(mask.shape)
    _native.draw_mask(view_array(values), seed, p)
    return mask if values is mask else mask.copy_(values)


FAST_KERNELS: dict[str, Callable[..., object]] = {
    "bernoulli_.float": _draw_mask,
    "gelu": _compute_gelu,
    "gelu_backward": _compute_gelu_gradient,
    "_scaled_dot_product_flash_attention_for_cpu": _compute_attention,
    "_scaled_dot_product_flash_attention_for_cpu_backward": _compute_attention_gradients,
}
