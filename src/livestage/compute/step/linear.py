"""A linear layer's three products. The weight gradient's is deferred, and covers all microbatches."""

import functools
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import nn

from livestage.compute.numerics import multiply_matrices
from livestage.compute.numerics.int8 import QuantizedWeight, WeightGradient, compute_parameter_gradients
from livestage.compute.state.quantized_weights import QuantizedWeights
from livestage.compute.step.losses import MIN_FREED_BYTES
from livestage.storage.files import allocate_buffer

MIN_INT8_FEATURE_COUNT = 32
"""A layer with fewer inputs or outputs stays in float32, because quantizing would cost what int8 saves.

Logged steps depend on this value.
"""


@dataclass
class LinearMode:
    """What the linear layers of one stage share."""

    is_deferring: bool = False
    """True during the pipeline's backward pass, and false during one that model code starts."""
    is_exact: bool = True
    """False for steps of version 0.1, which also deferred frozen layers and `autograd.grad` calls."""
    copies_operands: bool = False
    """Autograd and model code may write to an input or an output gradient before its deferred product."""
    refines_outliers: bool = False
    """As in `QuantizedWeight.compute_output`. False for the built-in forecaster and for earlier versions."""
    quantized_weights: QuantizedWeights | None = None
    """Set in a step whose `matmul_precision` is "int8"."""
    is_multiplying: bool = False
    """True during a layer's own float32 product, which `parameter_products` must leave alone."""
    recent_gradients: list[tuple[list[torch.Tensor], int]] = field(default_factory=list)
    """The list and index of each output gradient that the current backward pass has saved."""


class DeferredLinear:
    def __init__(
        self, weight: nn.Parameter, bias: nn.Parameter | None, mode: LinearMode, is_transposed: bool = False
    ) -> None:
        """With `is_transposed`, `weight` has a row for each input feature, as in GPT-2's `Conv1D`."""
        self.is_transposed = is_transposed
        self.mode = mode
        self.is_selected = True
        self.allows_frozen_weight = False
        """Whether int8 steps also use this layer while its weight has no gradient. It then has no bias."""
        self.inputs: list[torch.Tensor] = []
        self.output_gradients: list[torch.Tensor] = []
        self.weight = weight
        self.bias = bias

    @functools.cached_property
    def _own_storage(self) -> torch.Tensor:
        memory = allocate_buffer(self.weight.nbytes)
        return torch.frombuffer(memory, dtype=torch.float32).view(self.weight.shape)

    @property
    def quantized_weights(self) -> QuantizedWeights | None:
        """`None` if this layer's products are float32."""
        return self.mode.quantized_weights if min(self.weight.shape) >= MIN_INT8_FEATURE_COUNT else None

    def quantize_weight(self, cache: QuantizedWeights) -> QuantizedWeight:
        """Each output feature gets a scale, because trained weights have outliers in a few of them."""
        return (cache.quantize_transpose if self.is_transposed else cache.quantize_weight)(self.weight)

    def supports_input(self, input: torch.Tensor) -> bool:
        weight, bias = self.weight, self.bias
        if self.allows_frozen_weight and not weight.requires_grad:
            is_enabled = self.quantized_weights is not None
        else:
            is_trained = weight.requires_grad and (bias is None or bias.requires_grad)
            is_enabled = self.is_selected and (is_trained or not self.mode.is_exact)
        return (
            is_enabled
            and not self.mode.is_multiplying
            and input.dtype is torch.float32
            and input.layout == torch.strided
            and not torch.is_autocast_enabled("cpu")
            and not torch._C._are_functorch_transforms_active()
        )

    def compute_output(
        self, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None
    ) -> torch.Tensor:
        if weight is self.weight and bias is self.bias and self.supports_input(input):
            return self.compute_deferred_output(input)
        return nn.functional.linear(input, weight, bias)

    def compute_deferred_output(self, input: torch.Tensor) -> torch.Tensor:
        output: torch.Tensor = _LinearFunction.apply(input, self.weight, self.bias, self)  # type: ignore[no-untyped-call]
        return output

    def transpose_if_needed(self, matrix: torch.Tensor) -> torch.Tensor:
        """Convert between the layouts of `weight` and of an `nn.Linear`."""
        return matrix.T if self.is_transposed else matrix

    def multiply_in_float32(self, function: Callable[..., torch.Tensor], *operands: Any) -> torch.Tensor:
        self.mode.is_multiplying = True
        try:
            return function(*operands)
        finally:
            self.mode.is_multiplying = False

    def compute_gradients(self, storage: Mapping[nn.Parameter, torch.Tensor]) -> None:
        if not self.inputs:
            return
        accumulate = self.weight.grad is not None
        if self.weight.grad is None:
            target = storage.get(self.weight)
            self.weight.grad = self._own_storage if target is None else target
        else:  # The weight is tied to another layer.
            self.weight.grad = self.weight.grad.to_dense().contiguous()
        gradient: torch.Tensor | None
        if self.quantized_weights is not None and any(input.numel() for input in self.inputs):
            gradient = compute_parameter_gradients(
                self.output_gradients, self.inputs, self.weight.grad, accumulate, self.is_transposed
            )
        else:
            inputs, output_gradients = map(_move_rows, (self.inputs, self.output_gradients))
            left, right = (inputs, output_gradients) if self.is_transposed else (output_gradients, inputs)
            multiply_matrices(left.T, right, out=self.weight.grad, accumulate=accumulate)
            gradient = None if self.bias is None else output_gradients.sum(0)
        self._finish_gradients(gradient)

    def has_zero_column(self) -> bool:
        """Return whether a feature is zero in every row, and so a column of the weight's gradient."""
        is_used = torch.zeros(self.weight.shape[1], dtype=torch.bool)
        for operand in self.output_gradients if self.is_transposed else self.inputs:
            for rows in operand.reshape(-1, len(is_used)).tensor_split([1]):  # One row usually suffices.
                if is_used.logical_or_(rows.any(0)).all():
                    return False
        return True

    def pack_gradient(self) -> WeightGradient | None:
        """Like `compute_gradients`, but leave an int8 product to the caller. Otherwise do nothing."""
        if self.quantized_weights is None or not any(input.numel() for input in self.inputs):
            return None
        gradient = WeightGradient(self.output_gradients, self.inputs, self.is_transposed)
        self._finish_gradients(gradient.bias_gradient)
        return gradient

    def _finish_gradients(self, bias_gradient: torch.Tensor | None) -> None:
        self.inputs.clear()
        self.output_gradients.clear()
        if self.bias is not None and bias_gradient is not None:
            self.bias.grad = bias_gradient if self.bias.grad is None else bias_gradient + self.bias.grad


class _LinearFunction(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any,
        input: torch.Tensor,
        weight: torch.Tensor,
        bias: torch.Tensor | None,
        layer: DeferredLinear,
    ) -> torch.Tensor:
        context.save_for_backward(input, weight)
        context.layer = layer
        # For an input of another shape, `linear` raises PyTorch's own error.
        input_count = weight.shape[not layer.is_transposed]
        if (cache := layer.quantized_weights) is not None and input.shape[-1:] == (input_count,):
            return layer.quantize_weight(cache).compute_output(input, bias, layer.mode.refines_outliers)
        output = layer.multiply_in_float32(
            nn.functional.linear, input, layer.transpose_if_needed(weight), bias
        )
        # Autograd forbids in-place operators on a view that a Function returns, and linear can return one.
        return output.detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        (input, weight), (gradient,), layer = context.saved_tensors, gradients, context.layer
        if not context.needs_input_grad[0]:
            input_gradient = None
        elif (
            (cache := layer.quantized_weights) is not None
            and layer.mode.is_deferring
            and not torch.is_grad_enabled()
        ):
            input_gradient = layer.quantize_weight(cache).compute_input_gradient(
                gradient, layer.mode.refines_outliers
            )
        else:  # Model code may differentiate or batch a backward pass that it starts.
            input_gradient = layer.multiply_in_float32(gradient.matmul, layer.transpose_if_needed(weight))
        if layer.allows_frozen_weight and not context.needs_input_grad[1]:
            return input_gradient, None, None, None
        # `_is_checkpoint_valid` is false inside `autograd.grad`, whose results must not reach `grad`.
        if layer.mode.is_deferring and (torch.autograd._is_checkpoint_valid() or not layer.mode.is_exact):  # type: ignore[no-untyped-call]
            if layer.mode.copies_operands:
                input, gradient = input.clone(), gradient.clone()
            else:
                layer.mode.recent_gradients.append((layer.output_gradients, len(layer.output_gradients)))
            layer.inputs.append(input.detach())
            layer.output_gradients.append(gradient)
            return input_gradient, None, None, None
        rows = _concatenate_rows([gradient])
        bias_gradient = rows.sum(0) if context.needs_input_grad[2] else None
        weight_gradient = layer.transpose_if_needed(rows.T @ _concatenate_rows([input]))
        return input_gradient, weight_gradient, bias_gradient, None


def _move_rows(tensors: list[torch.Tensor]) -> torch.Tensor:
    """Like `_concatenate_rows`, but large tensors leave the list one by one, which frees their memory."""
    if tensors[0].nbytes < MIN_FREED_BYTES or not all(tensor.is_contiguous() for tensor in tensors):
        return _concatenate_rows(tensors)
    width, sizes = tensors[0].shape[-1], [tensor.numel() for tensor in tensors]
    rows = tensors[0].new_empty(sum(sizes))
    for part in rows.split_with_sizes(sizes):
        part.copy_(tensors.pop(0).detach().view(-1))
    return rows.view(-1, width)


def _concatenate_rows(tensors: list[torch.Tensor]) -> torch.Tensor:
    if len({tensor.shape[1:] for tensor in tensors}) > 1 or tensors[0].ndim < 2:
        tensors = [tensor.reshape(-1, tensor.shape[-1]) for tensor in tensors]
    return torch.cat(tensors).flatten(end_dim=-2)
