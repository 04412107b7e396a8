"""A linear layer's three products. The weight gradient's is deferred, and covers all microbatches."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import nn

from livestage.compute.numerics import multiply_matrices
from livestage.compute.numerics.int8 import WeightGradient, compute_parameter_gradients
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
    quantized_weights: QuantizedWeights | None = None
    """Set in a step whose `matmul_precision` is "int8"."""
    recent_gradients: list[tuple[list[torch.Tensor], int]] = field(default_factory=list)
    """The list and index of each output gradient that the current backward pass has saved."""


class DeferredLinear:
    def __init__(self, weight: nn.Parameter, bias: nn.Parameter | None, mode: LinearMode) -> None:
        self.mode = mode
        self.is_selected = True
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

    def compute_output(
        self, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None
    ) -> torch.Tensor:
        if (
            not self.is_selected
            or weight is not self.weight
            or bias is not self.bias
            or (self.mode.is_exact and not (weight.requires_grad and (bias is None or bias.requires_grad)))
            or input.dtype is not torch.float32
            or input.layout != torch.strided
            or torch.is_autocast_enabled("cpu")
            or torch._C._are_functorch_transforms_active()
        ):
            return nn.functional.linear(input, weight, bias)
        output: torch.Tensor = _LinearFunction.apply(input, weight, bias, self)  # type: ignore[no-untyped-call]
        return output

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
                self.output_gradients, self.inputs, self.weight.grad, accumulate
            )
        else:
            inputs, output_gradients = map(_move_rows, (self.inputs, self.output_gradients))
            multiply_matrices(output_gradients.T, inputs, out=self.weight.grad, accumulate=accumulate)
            gradient = None if self.bias is None else output_gradients.sum(0)
        self._finish_gradients(gradient)

    def has_unused_input(self) -> bool:
        """Return whether an input feature is zero in every row, which makes its weights' gradient zero."""
        is_used = torch.zeros(self.weight.shape[1], dtype=torch.bool)
        for input in self.inputs:
            if is_used.logical_or_(input.reshape(-1, len(is_used)).any(0)).all():
                return False
        return True

    def pack_gradient(self) -> WeightGradient | None:
        """Like `compute_gradients`, but leave an int8 product to the caller. Otherwise do nothing."""
        if self.quantized_weights is None or not any(input.numel() for input in self.inputs):
            return None
        gradient = WeightGradient(self.output_gradients, self.inputs)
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
        context: Any, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None, layer: Any
    ) -> torch.Tensor:
        context.save_for_backward(input, weight)
        context.layer = layer
        # For an input of another shape, `linear` raises PyTorch's own error.
        if (cache := layer.quantized_weights) is not None and input.shape[-1:] == weight.shape[1:]:
            output: torch.Tensor = cache.quantize_weight(layer.weight).compute_output(input, bias)
            return output
        # Autograd forbids in-place operators on a view that a Function returns, and linear can return one.
        return nn.functional.linear(input, weight, bias).detach()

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
            input_gradient = cache.quantize_weight(layer.weight).compute_input_gradient(gradient)
        else:  # Model code may differentiate or batch a backward pass that it starts.
            input_gradient = gradient.matmul(weight)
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
        return input_gradient, rows.T @ _concatenate_rows([input]), bias_gradient, None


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
