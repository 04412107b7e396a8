"""Native float32 convolutions. Without oneDNN, PyTorch runs several operators for each group or row.

The bits are those of PyTorch's kernels, except in the bias's gradient for a strided output gradient.
"""

import enum
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any

import torch
from torch import Tensor

from livestage.compute.numerics import _native

are_native_convolutions_enabled = ContextVar("are_native_convolutions_enabled", default=True)
"""False in the steps of the releases that had none."""
_MIN_DEPTHWISE_GROUP_COUNT = 4
"""The depthwise kernel is vectorized over the groups."""


class _Target(enum.IntEnum):
    INPUT_GRADIENT = 0
    WEIGHT_GRADIENT = 1
    OUTPUT = 2


def _has_default_strides(tensor: Tensor) -> bool:
    """PyTorch may take a contiguous tensor with a dimension of size 1 as channels-last, and sum otherwise."""
    return tensor.stride() == tuple(tensor.shape[index + 1 :].numel() for index in range(tensor.ndim))


class _Convolution:
    """One call's geometry. A one-dimensional convolution has a height of 1."""

    def __init__(self, input: Tensor, weight: Tensor, *settings: Any) -> None:
        """`output_shape` is `None` if PyTorch must compute the call, or report its error."""
        stride, padding, dilation, is_transposed, _, self.group_count = settings
        self.output_shape: tuple[int, ...] | None = None
        if input.ndim == 3:
            input = input.contiguous()
        if (
            is_transposed
            or not are_native_convolutions_enabled.get()
            or not input.dtype == weight.dtype == torch.float32
            or not input.ndim - 2 == weight.ndim - 2 == len(stride) == len(padding) == len(dilation) in (1, 2)
            or min(*stride, *dilation, self.group_count, input.numel(), weight.numel(), min(padding) + 1) < 1
            or (input.shape[1], len(weight) % self.group_count) != (self.group_count * weight.shape[1], 0)
            or not (_has_default_strides(input) and _has_default_strides(weight))
        ):
            return
        self.input, self.weight, self.is_dilated = input, weight, max(dilation) > 1
        self._is_depthwise = self.group_count == input.shape[1] == len(weight)
        self._interior: Any = (..., *(slice(size, -size or None) for size in padding))
        sizes = [size + 2 * added for size, added in zip(input.shape[2:], padding, strict=True)]
        self._padded_shape, kernel = (*input.shape[:2], *sizes), weight.shape[2:]
        output_sizes = [
            (size - spacing * (tap_count - 1) - 1) // step + 1
            for size, spacing, tap_count, step in zip(sizes, dilation, kernel, stride, strict=True)
        ]
        pairs = [[1, *values][-2:] for values in (sizes, output_sizes, kernel, stride, dilation)]
        counts = (len(input), self.group_count, weight.shape[1], len(weight) // self.group_count)
        self._native_shape = (*counts, *(value for pair in pairs for value in pair))
        is_plain_product = self.group_count == kernel.numel() == 1
        is_narrow = self._is_depthwise and self.group_count < _MIN_DEPTHWISE_GROUP_COUNT
        if min(output_sizes) > 0 and not (is_plain_product or is_narrow):
            self.output_shape = (len(input), len(weight), *output_sizes)

    def _allocate_operand(self, shape: Sequence[int], group_dimension: int = 1) -> Tensor:
        if not self._is_depthwise:
            return self.input.new_empty(shape)
        sizes = [*shape[:group_dimension], *shape[group_dimension + 1 :], self.group_count]
        return self.input.new_empty(sizes).movedim(-1, group_dimension)

    def _convert_operand(self, tensor: Tensor, group_dimension: int = 1) -> Tensor:
        return (tensor.movedim(group_dimension, -1) if self._is_depthwise else tensor).contiguous()

    def _pad_input(self) -> Tensor:
        if self._padded_shape == self.input.shape:
            return self._convert_operand(self.input)
        padded = self._allocate_operand(self._padded_shape).zero_()
        padded[self._interior] = self.input
        return padded

    def _run_kernel(self, target: _Target, input: Tensor, weight: Tensor, output: Tensor) -> None:
        _native.convolve(target, self._native_shape, input.data_ptr(), weight.data_ptr(), output.data_ptr())

    def compute_output(self, shape: Sequence[int], bias: Tensor | None) -> Tensor:
        output = self._allocate_operand(shape)
        output.movedim(1, -1)[...] = 0 if bias is None else bias
        self._run_kernel(_Target.OUTPUT, self._pad_input(), self._convert_operand(self.weight, 0), output)
        return _restore_strides(output)

    def compute_gradients(self, gradient: Tensor, mask: Sequence[bool]) -> tuple[Tensor | None, ...]:
        results: list[Tensor | None] = [None] * 3
        converted = self._convert_operand(gradient)
        if mask[0]:
            padded = self._allocate_operand(self._padded_shape).zero_()
            self._run_kernel(_Target.INPUT_GRADIENT, padded, self._convert_operand(self.weight, 0), converted)
            results[0] = _restore_strides(padded[self._interior])
        if mask[1]:
            weight_gradient = self._allocate_operand(self.weight.shape, 0).zero_()
            self._run_kernel(_Target.WEIGHT_GRADIENT, self._pad_input(), weight_gradient, converted)
            results[1] = _restore_strides(weight_gradient)
        if mask[2]:
            results[2] = self._compute_bias_gradient(gradient.contiguous().flatten(2))
        return tuple(results)

    def _compute_bias_gradient(self, gradient: Tensor) -> Tensor:
        """PyTorch sums a contiguous copy of each group and, with dilation, adds the rows one by one."""
        if self.is_dilated:
            return sum(gradient.sum(2), gradient.new_zeros(gradient.shape[1]))
        if self.group_count == gradient.shape[1]:
            return gradient.transpose(0, 1).contiguous().sum((1, 2))
        return torch.cat([group.contiguous().sum((0, 2)) for group in gradient.chunk(self.group_count, 1)])


def _restore_strides(tensor: Tensor) -> Tensor:
    return tensor if _has_default_strides(tensor) else tensor.clone(memory_format=torch.contiguous_format)


def _compute_output(
    original: Any, keys: object, input: Tensor, weight: Tensor, bias: Tensor | None, *settings: Any
) -> Any:
    convolution = _Convolution(input, weight, *settings)
    is_valid_bias = bias is None or (bias.dtype, bias.shape) == (weight.dtype, weight.shape[:1])
    if convolution.output_shape is None or not is_valid_bias:
        return original.call_boxed(keys, input, weight, bias, *settings)
    return convolution.compute_output(convolution.output_shape, bias)


def _compute_gradients(
    original: Any, keys: object, gradient: Tensor, input: Tensor, weight: Tensor, *arguments: Any
) -> Any:
    _, *settings, mask = arguments
    convolution = _Convolution(input, weight, *settings)
    if (gradient.dtype, gradient.shape) != (input.dtype, convolution.output_shape):
        return original.call_boxed(keys, gradient, input, weight, *arguments)
    return convolution.compute_gradients(gradient, mask)


CONVOLUTION_KERNELS: dict[str, Callable[..., Any]] = {
    "convolution": _compute_output,
    "convolution_backward": _compute_gradients,
}
"""Each gets PyTorch's kernel and the dispatch keys before the operator's arguments."""
