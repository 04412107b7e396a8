"""Weight gradients, with those of linear layers deferred to one product per step.

The backward pass of a microbatch then computes only what the previous stage waits for. One product
over all rows also writes the gradient once, where autograd reads and writes it once per microbatch.
"""

import contextlib
import functools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Set
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode, redispatch_function

from livestage.compute.numerics import compute_squared_norm
from livestage.compute.numerics.fast_operators import MAX_LEGACY_ATTENTION_LENGTH
from livestage.compute.numerics.int8 import WeightGradient
from livestage.compute.partition.tied_parameters import TiedPayloads, find_tied_parameters
from livestage.compute.state.quantized_weights import QuantizedWeights
from livestage.compute.step.dense_block import FusedBlock, fuse_dense_blocks
from livestage.compute.step.flat_gradient import FlatGradient
from livestage.compute.step.gradient_codec import BLOCK_ELEMENT_COUNT
from livestage.compute.step.linear import MIN_INT8_FEATURE_COUNT, DeferredLinear, LinearMode
from livestage.compute.step.parameter_products import (
    ProductKey,
    create_product_key,
    install_product_operators,
)
from livestage.protocol.job import BoundaryBits


class StageGradients:
    """Replaces the `forward` of each `nn.Linear` and `nn.MultiheadAttention`. `products` has the rest."""

    def __init__(self, module: nn.Module) -> None:
        self.mode = LinearMode()
        self.tied = find_tied_parameters(module)
        self._parameters = [item for item in module.parameters() if not self.tied.is_received(item)]
        self._all_parameters = list(module.parameters())
        self._separate_gradients: dict[nn.Parameter, torch.Tensor] = {}
        self.trainable_parameters: list[nn.Parameter] = []
        """As the build left them. A pass can change `requires_grad`."""
        self.packed_gradients: dict[nn.Parameter, WeightGradient] = {}
        self._flat_gradients: dict[int, FlatGradient] = {}
        self.direct_blocks: list[FusedBlock] = []
        """All layers of the stage, if its int8 passes need neither model code nor autograd."""
        self._layers: list[DeferredLinear] = []
        self.products: dict[ProductKey, DeferredLinear] = {}
        """The layers for the products that model code may compute with a weight. Most stay unused."""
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

    def _add_layer(self, module: nn.Module, weight_name: str, bias_name: str) -> DeferredLinear | None:
        # Reading a parametrized attribute would compute it, which can advance a spectral norm's buffers.
        weight, bias = module._parameters.get(weight_name), module._parameters.get(bias_name)
        if weight is None or not all(_is_deferrable(item) for item in (weight, bias) if item is not None):
            return None
        self._layers.append(DeferredLinear(weight, bias, self.mode))
        return self._layers[-1]

    def fuse_forecaster_blocks(
        self, module: nn.Module, max_length: int = MAX_LEGACY_ATTENTION_LENGTH
    ) -> None:
        self.direct_blocks = fuse_dense_blocks(module, self._layers, max_length)

    def add_products(self, module: nn.Module) -> None:
        """Fill `products`. Their order is that of the additions to a shared gradient, so it is fixed here."""
        install_product_operators()
        for weight, bias in _list_matrices(module):
            for is_transposed in False, True:
                has_bias = bias is not None and bias.shape == (weight.shape[is_transposed],)
                for item in (None, bias) if has_bias else (None,):
                    layer = DeferredLinear(weight, item, self.mode, is_transposed)
                    layer.allows_frozen_weight = item is None
                    self.products.setdefault(create_product_key(weight, item, is_transposed), layer)
        self._layers += self.products.values()

    def select_layers(self) -> None:
        """Leave to autograd the layers that `create_optimizer` has frozen or given hooks."""
        self.trainable_parameters = [parameter for parameter in self._parameters if parameter.requires_grad]
        for layer in self._layers:
            layer.is_selected = all(
                _is_deferrable(item) for item in (layer.weight, layer.bias) if item is not None
            )

    def set_quantized_weights(self, quantized_weights: QuantizedWeights | None) -> None:
        """Select int8 products, or float32 ones with `None`.

        Entries are added here, so that a learner, which replays only updates, has them at its first pass.
        A weight of `products` gets its entry at its first use, because it may be no operand of any product.
        """
        self.mode.quantized_weights = quantized_weights
        for layer in self._layers[: len(self._layers) - len(self.products)]:
            if layer.is_selected and layer.quantized_weights is not None:
                layer.quantized_weights.reserve_entry(layer.weight)

    @contextlib.contextmanager
    def defer_weight_gradients(self) -> Iterator[None]:
        self.mode.is_deferring = True
        try:
            yield
        finally:
            self.mode.is_deferring = False
            self.mode.recent_gradients.clear()

    def copy_saved_gradient(self, exposed: torch.Tensor) -> None:
        """Model code is about to receive `exposed`, and may write to it."""
        address = exposed.untyped_storage().data_ptr()
        for gradients, index in self.mode.recent_gradients:
            if gradients[index].untyped_storage().data_ptr() == address:
                gradients[index] = gradients[index].clone()

    def separate_gradients(self) -> None:
        """Give each new `grad` its own memory, before another backward pass adds to it in place.

        Autograd takes a view of another gradient as the first `grad` of a parameter.
        """
        for parameter in self._all_parameters:
            if parameter.grad is not None and parameter.grad is not self._separate_gradients.get(parameter):
                parameter.grad = self._separate_gradients[parameter] = parameter.grad.clone()

    def clear(self) -> None:
        self._separate_gradients.clear()
        self.packed_gradients.clear()
        self.tied.release_weights()
        for parameter in self._parameters:
            parameter.grad = None
        for layer in self._layers:
            layer.inputs.clear()
            layer.output_gradients.clear()

    def load_tied_weights(self, payloads: TiedPayloads) -> None:
        self.tied.load_weights(payloads)
        if self.mode.quantized_weights is not None:
            for parameter in self.tied.received.values():
                self.mode.quantized_weights.bind_received_parameter(parameter)

    def sum_tied_gradients(self, payloads: TiedPayloads, bits: BoundaryBits) -> TiedPayloads:
        """Add the next stage's `payloads` to this stage's gradients. Return those for the previous stage."""
        self.tied.add_gradients(payloads)
        for layer in self._layers if self.tied.received else ():
            if self.tied.is_received(layer.weight) or self.tied.is_received(layer.bias):
                layer.compute_gradients({})
        return self.tied.encode_gradients(payloads, bits)

    def compute_deferred(self, storage: Mapping[nn.Parameter, torch.Tensor]) -> None:
        """Complete every `grad`. A deferred one is written to its tensor in `storage`, if there is one."""
        for layer in self._layers:
            layer.compute_gradients(storage)

    def compute_selected(
        self,
        parameters: Set[nn.Parameter],
        find_storage: Callable[[], Mapping[nn.Parameter, torch.Tensor]],
        needs_zeros: bool,
    ) -> None:
        """Like `compute_deferred`, for only the layers that use one of `parameters`.

        A gradient that the codec can take straight from an int8 product goes to `packed_gradients` instead,
        unless the caller `needs_zeros` and it has a column of them.
        """
        layers = [layer for layer in self._layers if layer.inputs]
        use_counts, find_storage = Counter(layer.weight for layer in layers), functools.cache(find_storage)
        for layer in layers:
            if (weight := layer.weight) in parameters or layer.bias in parameters:
                is_only_term = use_counts[weight] == 1 and weight.grad is None
                is_packable = is_only_term and weight.shape[1] % BLOCK_ELEMENT_COUNT == 0
                is_packable = is_packable and not (needs_zeros and layer.has_zero_column())
                if is_packable and (gradient := layer.pack_gradient()) is not None:
                    self.packed_gradients[weight] = gradient
                else:
                    layer.compute_gradients(find_storage())

    def get_flat_gradient(self, slice_count: int) -> FlatGradient:
        if slice_count not in self._flat_gradients:
            self._flat_gradients[slice_count] = FlatGradient(self.trainable_parameters, slice_count)
        return self._flat_gradients[slice_count]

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


def _list_matrices(module: nn.Module) -> list[tuple[nn.Parameter, nn.Parameter | None]]:
    """Return each large weight with its module's bias. A plain subclass of `nn.Linear` exempts its weight."""
    exempt_ids = {
        id(layer._parameters.get("weight"))
        for layer in module.modules()
        if isinstance(layer, nn.Linear)
        and type(layer) is not nn.Linear
        and type(layer).forward is nn.Linear.forward
    }
    return [
        (
            weight,
            bias if (bias := layer._parameters.get("bias")) is not None and _is_deferrable(bias) else None,
        )
        for layer in module.modules()
        for weight in layer.parameters(recurse=False)
        if weight.dtype is torch.float32
        and weight.ndim == 2
        and min(weight.shape) >= MIN_INT8_FEATURE_COUNT
        and id(weight) not in exempt_ids
    ]


def _run_linear(layer: nn.Linear, deferred: DeferredLinear, input: torch.Tensor) -> torch.Tensor:
    return deferred.compute_output(input, layer.weight, layer.bias)


class _DeferringMode(TorchFunctionMode):
    """Finds the projections inside `multi_head_attention_forward`, which calls no module."""

    def __init__(self, layers: list[DeferredLinear]) -> None:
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
