"""In int8 steps, each pass of the built-in forecaster's `DenseBlock` is one native call.

The products evict Python's and PyTorch's code from the caches, so each operator between two of them takes
about 0.1 ms. The block cannot do this itself: released jobs fingerprint its source.
"""

import functools
from collections.abc import Iterable, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from livestage.compute.model import PipelineModel
from livestage.compute.numerics import _native
from livestage.compute.numerics.fast_operators import HEAD_WIDTH_MULTIPLE
from livestage.compute.step.linear import MIN_INT8_FEATURE_COUNT, DeferredLinear


def is_built_in_forecaster(model: PipelineModel) -> bool:
    """A user's subclass does not count, because it can add hooks, replace layers or start backward passes."""
    return type(model).__module__ in ("livestage.forecasting.model", "livestage.forecasting.planning_model")


class FusedBlock:
    def __init__(self, block: Any, layers: list[DeferredLinear], max_length: int) -> None:
        """`layers` are the input and output layers of the attention, and then those of the feed-forward."""
        self._layers = layers
        self._max_length = max_length
        self._head_count: int = block.attention.head_count
        self._attention_width, self._hidden_width = layers[1].weight.shape[1], layers[3].weight.shape[1]
        self._norm_parameters = block.norm.weight, block.norm.bias
        self._epsilon: float = block.norm.eps
        self._run_unfused = block.forward

    def supports_input(self, input: Tensor) -> bool:
        return self._layers[0].mode.quantized_weights is not None and input.shape[1] <= self._max_length

    def run_with_autograd(self, hidden: Tensor) -> Any:
        if not self.supports_input(hidden):
            return self._run_unfused(hidden)
        return _BlockFunction.apply(hidden, self)  # type: ignore[no-untyped-call]

    def run_forward(self, input: Tensor) -> tuple[Tensor, list[Tensor]]:
        """Return the output, and the tensors that `run_backward` needs."""
        row_count, length, width = input.shape
        sizes = [2, 3 * self._attention_width, self._head_count, self._hidden_width]
        sizes += [width, self._attention_width, self._hidden_width, width]
        tensors = [input.contiguous(), *[_allocate_floats(row_count, length, size) for size in sizes]]
        self._run_kernel(tensors)
        return tensors.pop(), tensors

    def run_backward(self, saved_tensors: Sequence[Tensor], output_gradient: Tensor) -> Tensor:
        """Return the input's gradient. Add to the normalization's gradients, and defer the layers'."""
        *intermediates, normalized, attended, activated = saved_tensors
        output = output_gradient.contiguous()
        row_count, length, width = output.shape
        sizes = 3 * self._attention_width, self._hidden_width, width
        projected, hidden, input = [_allocate_floats(row_count, length, size) for size in sizes]
        for parameter in self._norm_parameters:
            if parameter.grad is None:
                parameter.grad = torch.zeros_like(parameter)
        norm_gradients = [parameter.grad for parameter in self._norm_parameters]
        self._run_kernel([*intermediates, output, projected, hidden, input], norm_gradients)
        operands = (normalized, projected), (attended, output), (normalized, hidden), (activated, output)
        for layer, (layer_input, gradient) in zip(self._layers, operands, strict=True):
            layer.inputs.append(layer_input)
            layer.output_gradients.append(gradient)
        return input

    def _run_kernel(self, tensors: list[Tensor], norm_gradients: Sequence[Tensor] = ()) -> None:
        weights = [
            cache.quantize_weight(layer.weight).native_arguments[1]
            for layer in self._layers
            if (cache := layer.mode.quantized_weights) is not None
        ]
        arrays = [
            (item.data_ptr(), item.nbytes) for item in (*self._norm_parameters, *tensors, *norm_gradients)
        ]
        sizes = self._attention_width, self._hidden_width, self._head_count
        # A tensor would keep its autograd graph alive, and with it the image.
        owner = [tensor.untyped_storage() for tensor in tensors]
        _native.compute_dense_block(weights, arrays, tensors[0].shape, *sizes, self._epsilon, owner)


def fuse_dense_blocks(
    module: nn.Module, deferred_layers: Iterable[DeferredLinear], max_length: int
) -> list[FusedBlock]:
    """`module` is a stage of the built-in forecaster. Return its fused blocks if it has no other layer."""
    int8_layers = {
        layer.weight: layer for layer in deferred_layers if min(layer.weight.shape) >= MIN_INT8_FEATURE_COUNT
    }
    children, fused_blocks = list(module.children()), []
    for block in children:
        weights = [parameter for parameter in block.parameters() if parameter.ndim == 2]
        if (
            type(block).__name__ == "DenseBlock"
            and all(weight in int8_layers for weight in weights)
            and weights[1].shape[1] % HEAD_WIDTH_MULTIPLE == 0
        ):
            fused_blocks.append(FusedBlock(block, [int8_layers[weight] for weight in weights], max_length))
            vars(block)["forward"] = functools.partial(FusedBlock.run_with_autograd, fused_blocks[-1])
    return fused_blocks if len(fused_blocks) == len(children) else []


class _BlockFunction(torch.autograd.Function):
    """The input always requires a gradient, because the embedding is trainable."""

    @staticmethod
    def forward(context: Any, input: Tensor, block: FusedBlock) -> Tensor:
        output, saved_tensors = block.run_forward(input)
        context.save_for_backward(*saved_tensors)
        context.block = block
        return output

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None]:
        return context.block.run_backward(context.saved_tensors, *gradients), None


def _allocate_floats(*shape: int) -> Tensor:
    return torch.empty(shape, dtype=torch.float32)
