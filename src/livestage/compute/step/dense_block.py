"""In int8 steps, each pass of the built-in forecaster's `DenseBlock` is one native call.

The products evict Python's and PyTorch's code from the caches, so each operator between two of them takes
about 0.1 ms. The block cannot do this itself: released jobs fingerprint its source.
"""

import functools
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor, nn

from livestage.compute.model import PipelineModel
from livestage.compute.numerics import _native
from livestage.compute.numerics.fast_operators import HEAD_WIDTH_MULTIPLE, MAX_ATTENTION_LENGTH
from livestage.compute.step.linear import DeferredLinear


def is_built_in_forecaster(model: PipelineModel) -> bool:
    """A subclass does not count, because it can add hooks, replace layers or start backward passes."""
    return type(model).__module__ == "livestage.forecasting.model"


def fuse_dense_blocks(module: nn.Module, deferred_layers: Iterable[DeferredLinear]) -> None:
    """`module` is a stage of the built-in forecaster. A block with a frozen layer stays as it is."""
    layers = {layer.weight: layer for layer in deferred_layers}
    for block in module.children():
        if type(block).__name__ == "DenseBlock":
            weights = [parameter for parameter in block.parameters() if parameter.ndim == 2]
            if all(weight in layers for weight in weights) and weights[1].shape[1] % HEAD_WIDTH_MULTIPLE == 0:
                fused = _FusedBlock(block, [layers[weight] for weight in weights])
                vars(block)["forward"] = functools.partial(fused.compute_output)


class _FusedBlock:
    def __init__(self, block: Any, layers: list[DeferredLinear]) -> None:
        """`layers` are the input and output layers of the attention, and then those of the feed-forward."""
        self.layers = layers
        self.head_count: int = block.attention.head_count
        self.attention_width, self.hidden_width = layers[1].weight.shape[1], layers[3].weight.shape[1]
        self._norm_parameters = block.norm.weight, block.norm.bias
        self._epsilon: float = block.norm.eps
        self._run_unfused = block.forward

    def compute_output(self, hidden: Tensor) -> Any:
        if hidden.shape[1] > MAX_ATTENTION_LENGTH or None in [item.quantized_weights for item in self.layers]:
            return self._run_unfused(hidden)
        return _BlockFunction.apply(self, *self._norm_parameters, hidden.contiguous())  # type: ignore[no-untyped-call]

    def run_kernel(self, shape: torch.Size, tensors: list[Tensor]) -> None:
        weights = [
            cache.quantize_weight(layer.weight).native_arguments[1]
            for layer in self.layers
            if (cache := layer.mode.quantized_weights) is not None
        ]
        arrays = [tensor.numpy(force=True) for tensor in tensors]
        _native.compute_dense_block(
            weights, arrays, shape, self.attention_width, self.hidden_width, self.head_count, self._epsilon
        )


class _BlockFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, block: _FusedBlock, weight: Tensor, bias: Tensor, input: Tensor) -> Tensor:
        row_count, length, width = input.shape
        sizes = [2, 3 * block.attention_width, block.head_count, block.hidden_width]
        sizes += [width, block.attention_width, block.hidden_width, width]
        tensors = [weight, bias, input, *[torch.empty((row_count, length, size)) for size in sizes]]
        block.run_kernel(input.shape, tensors)
        context.save_for_backward(*tensors[:-1])
        context.block = block
        return tensors[-1]

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        block, (*saved, normalized, attended, activated) = context.block, context.saved_tensors
        output = gradients[0].contiguous()
        row_count, length, width = output.shape
        sizes = 3 * block.attention_width, block.hidden_width, width
        projected, hidden, input = [torch.empty((row_count, length, size)) for size in sizes]
        weight, bias = torch.empty((width,)), torch.empty((width,))
        block.run_kernel(output.shape, [*saved, output, projected, hidden, input, weight, bias])
        operands = (normalized, projected), (attended, output), (normalized, hidden), (activated, output)
        for layer, (layer_input, gradient) in zip(block.layers, operands, strict=True):
            layer.inputs.append(layer_input)
            layer.output_gradients.append(gradient)
        return None, weight, bias, input
