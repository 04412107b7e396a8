"""Weight gradients, with those of linear layers deferred to one product per step.

The backward pass of a microbatch then computes only what the previous stage waits for. One product
over all rows also writes the gradient once, where autograd reads and writes it once per microbatch.
"""

import functools
from collections.abc import Mapping
from typing import Any

import torch
from torch import nn

from livestage.compute.numerics import compute_squared_norm, multiply_matrices
from livestage.storage.files import allocate_buffer


class StageGradients:
    """Replaces the `forward` of each `nn.Linear` in `module`. Other layers use autograd's accumulation."""

    def __init__(self, module: nn.Module) -> None:
        self.is_deferring = False
        """True during the pipeline's backward pass, and false during one that model code starts."""
        self._parameters = list(module.parameters())
        self._layers = [_DeferredLinear(layer, self) for layer in module.modules() if _is_deferrable(layer)]

    def clear(self) -> None:
        for parameter in self._parameters:
            parameter.grad = None
        for layer in self._layers:
            layer.inputs.clear()
            layer.output_gradients.clear()

    def finish(self, storage: Mapping[nn.Parameter, torch.Tensor]) -> float:
        """Complete every parameter's `grad`, and return the sum of their squares.

        A deferred gradient is written to its parameter's tensor in `storage`, if there is one.
        """
        for layer in self._layers:
            layer.compute_gradients(storage)
        squared_norm = 0.0
        for parameter in reversed(self._parameters):  # The last gradients written are still in the cache.
            if (gradient := parameter.grad) is not None:
                if gradient.is_sparse:
                    parameter.grad = gradient.coalesce()
                    gradient = parameter.grad.values()
                squared_norm += compute_squared_norm(gradient)
        return squared_norm


def _is_deferrable(layer: nn.Module) -> bool:
    return (
        type(layer) is nn.Linear
        and "forward" not in vars(layer)
        and all(
            isinstance(parameter, nn.Parameter)
            and parameter.requires_grad
            and parameter.dtype is torch.float32
            and parameter.numel() > 0
            and not parameter._backward_hooks
            for parameter in (layer.weight, layer.bias)
            if parameter is not None
        )
    )


class _DeferredLinear:
    def __init__(self, layer: Any, owner: StageGradients) -> None:
        self.owner = owner
        self.inputs: list[torch.Tensor] = []
        self.output_gradients: list[torch.Tensor] = []
        self._layer = layer
        self._weight: nn.Parameter = layer.weight
        self._bias: nn.Parameter | None = layer.bias
        layer.forward = self.forward

    @functools.cached_property
    def _own_storage(self) -> torch.Tensor:
        memory = allocate_buffer(self._weight.nbytes)
        return torch.frombuffer(memory, dtype=torch.float32).view(self._weight.shape)

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        weight, bias = self._layer.weight, self._layer.bias
        if (
            weight is not self._weight
            or bias is not self._bias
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
        inputs, output_gradients = _concatenate_rows(self.inputs), _concatenate_rows(self.output_gradients)
        self.inputs.clear()
        self.output_gradients.clear()
        if self._weight.grad is None:
            target = storage.get(self._weight)
            self._weight.grad = self._own_storage if target is None else target
            multiply_matrices(output_gradients.T, inputs, out=self._weight.grad)
        else:  # The weight is tied to another layer.
            self._weight.grad = self._weight.grad.to_dense().contiguous()
            multiply_matrices(output_gradients.T, inputs, out=self._weight.grad, accumulate=True)
        if self._bias is not None:
            gradient = output_gradients.sum(0)
            self._bias.grad = gradient if self._bias.grad is None else gradient + self._bias.grad


class _LinearFunction(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None, layer: Any
    ) -> torch.Tensor:
        context.save_for_backward(input, weight)
        context.layer = layer
        # Autograd forbids in-place operators on a view that a Function returns, and linear can return one.
        return nn.functional.linear(input, weight, bias).detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        (input, weight), (gradient,), layer = context.saved_tensors, gradients, context.layer
        input_gradient = gradient.matmul(weight) if context.needs_input_grad[0] else None
        if layer.owner.is_deferring:
            layer.inputs.append(input.detach())
            layer.output_gradients.append(gradient)
            return input_gradient, None, None, None
        rows = _concatenate_rows([gradient])
        bias_gradient = rows.sum(0) if context.needs_input_grad[2] else None
        return input_gradient, rows.T @ _concatenate_rows([input]), bias_gradient, None


def _concatenate_rows(tensors: list[torch.Tensor]) -> torch.Tensor:
    if len({tensor.shape[1:] for tensor in tensors}) > 1 or tensors[0].ndim < 2:
        tensors = [tensor.reshape(-1, tensor.shape[-1]) for tensor in tensors]
    return torch.cat(tensors).flatten(end_dim=-2)
