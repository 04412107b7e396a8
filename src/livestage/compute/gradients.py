"""Weight gradients, with those of linear layers deferred to one product per step.

The backward pass of a microbatch then computes only what the previous stage waits for. One product
over all rows also writes the gradient once, where autograd reads and writes it once per microbatch.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode, redispatch_function

from livestage.compute.numerics import compute_squared_norm, multiply_matrices
from livestage.storage.files import allocate_buffer


class StageGradients:
    """Replaces the `forward` of each `nn.Linear` and `nn.MultiheadAttention`. Other layers use autograd."""

    def __init__(self, module: nn.Module) -> None:
        self.is_deferring = False
        """True during the pipeline's backward pass, and false during one that model code starts."""
        self.is_exact = True
        """False for steps of version 0.1, which also deferred frozen layers and `autograd.grad` calls."""
        self.recent_gradients: list[tuple[list[torch.Tensor], int]] = []
        """The list and index of each output gradient that the current backward pass has saved."""
        self._parameters = list(module.parameters())
        self._layers: list[_DeferredLinear] = []
        for layer in module.modules():
            if "forward" in vars(layer):
                continue
            if type(layer) is nn.Linear and (deferred := self._add_layer(layer, "weight", "bias")):
                vars(layer)["forward"] = functools.partial(_run_linear, layer, deferred)
            elif type(layer) is nn.MultiheadAttention:
                input_layer = self._add_layer(layer, "in_proj_weight", "in_proj_bias")
                output_layer = self._add_layer(layer.out_proj, "weight", "bias")
                mode = _DeferringMode([item for item in (input_layer, output_layer) if item is not None])
                vars(layer)["forward"] = functools.partial(mode.run_function, layer.forward)

    def _add_layer(self, module: nn.Module, weight_name: str, bias_name: str) -> "_DeferredLinear | None":
        # Reading a parametrized attribute would compute it, which can advance a spectral norm's buffers.
        weight, bias = module._parameters.get(weight_name), module._parameters.get(bias_name)
        if weight is None or not all(_is_deferrable(item) for item in (weight, bias) if item is not None):
            return None
        self._layers.append(_DeferredLinear(weight, bias, self))
        return self._layers[-1]

    def select_layers(self) -> None:
        """Leave to autograd the layers that `create_optimizer` has frozen or given hooks."""
        for layer in self._layers:
            layer.is_selected = all(
                _is_deferrable(item) for item in (layer.weight, layer.bias) if item is not None
            )

    @contextlib.contextmanager
    def defer_weight_gradients(self) -> Iterator[None]:
        self.is_deferring = True
        try:
            yield
        finally:
            self.is_deferring = False
            self.recent_gradients.clear()

    def copy_saved_gradient(self, exposed: torch.Tensor) -> None:
        """Model code is about to receive `exposed`, and may write to it."""
        address = exposed.untyped_storage().data_ptr()
        for gradients, index in self.recent_gradients:
            if gradients[index].untyped_storage().data_ptr() == address:
                gradients[index] = gradients[index].clone()

    def clear(self) -> None:
        for parameter in self._parameters:
            parameter.grad = None
        for layer in self._layers:
            layer.inputs.clear()
            layer.output_gradients.clear()

    def compute_deferred(self, storage: Mapping[nn.Parameter, torch.Tensor]) -> None:
        """Complete every `grad`. A deferred one is written to its tensor in `storage`, if there is one."""
        for layer in self._layers:
            layer.compute_gradients(storage)

    def compute_squared_norm(self) -> float:
        squared_norm = 0.0
        for parameter in reversed(self._parameters):  # The last gradients written are still in the cache.
            if (gradient := parameter.grad) is not None:
                if gradient.is_sparse:
                    parameter.grad = gradient.coalesce()
                    gradient = parameter.grad.values()
                squared_norm += compute_squared_norm(gradient)
        return squared_norm


def _is_deferrable(parameter: nn.Parameter) -> bool:
    return (
        parameter.requires_grad
        and parameter.dtype is torch.float32
        and parameter.numel() > 0
        and not parameter._backward_hooks
    )


def _run_linear(layer: nn.Linear, deferred: "_DeferredLinear", input: torch.Tensor) -> torch.Tensor:
    return deferred.compute_output(input, layer.weight, layer.bias)


class _DeferringMode(TorchFunctionMode):
    """Finds the projections inside `multi_head_attention_forward`, which calls no module."""

    def __init__(self, layers: "list[_DeferredLinear]") -> None:
        self._layers = {layer.weight: layer for layer in layers}

    def run_function(self, function: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
        with self:
            return function(*arguments, **options)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is nn.functional.multi_head_attention_forward:
            return self.run_function(redispatch_function, func, types, args, kwargs)
        if func is nn.functional.linear and len(args) == 3 and (layer := self._layers.get(args[1])):
            return layer.compute_output(*args)
        return func(*args, **(kwargs or {}))


class _DeferredLinear:
    def __init__(self, weight: nn.Parameter, bias: nn.Parameter | None, owner: StageGradients) -> None:
        self.owner = owner
        self.is_selected = True
        self.inputs: list[torch.Tensor] = []
        self.output_gradients: list[torch.Tensor] = []
        self.weight = weight
        self.bias = bias

    @functools.cached_property
    def _own_storage(self) -> torch.Tensor:
        memory = allocate_buffer(self.weight.nbytes)
        return torch.frombuffer(memory, dtype=torch.float32).view(self.weight.shape)

    def compute_output(
        self, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None
    ) -> torch.Tensor:
        if (
            not self.is_selected
            or weight is not self.weight
            or bias is not self.bias
            or (self.owner.is_exact and not (weight.requires_grad and (bias is None or bias.requires_grad)))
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
        if self.weight.grad is None:
            target = storage.get(self.weight)
            self.weight.grad = self._own_storage if target is None else target
            multiply_matrices(output_gradients.T, inputs, out=self.weight.grad)
        else:  # The weight is tied to another layer.
            self.weight.grad = self.weight.grad.to_dense().contiguous()
            multiply_matrices(output_gradients.T, inputs, out=self.weight.grad, accumulate=True)
        if self.bias is not None:
            gradient = output_gradients.sum(0)
            self.bias.grad = gradient if self.bias.grad is None else gradient + self.bias.grad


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
        # `_is_checkpoint_valid` is false inside `autograd.grad`, whose results must not reach `grad`.
        if layer.owner.is_deferring and (torch.autograd._is_checkpoint_valid() or not layer.owner.is_exact):  # type: ignore[no-untyped-call]
            layer.owner.recent_gradients.append((layer.output_gradients, len(layer.output_gradients)))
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
