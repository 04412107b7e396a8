"""int8 products for a module whose weights no longer change. A holder and a snapshot get the same bits."""

import functools

import torch
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.numerics.int8 import QuantizedWeight
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.linear import MIN_INT8_FEATURE_COUNT


def quantize_linear_layers(module: nn.Module, model: PipelineModel) -> None:
    """Replace the `forward` of each large `nn.Linear`, frozen or not. Its first call quantizes the weight."""
    refines_outliers = not is_built_in_forecaster(model)
    for layer in module.modules():
        if type(layer) is not nn.Linear:
            continue
        weight = layer._parameters.get("weight")
        if (
            weight is not None
            and weight.dtype is torch.float32
            and min(weight.shape) >= MIN_INT8_FEATURE_COUNT
        ):
            quantized = QuantizedWeight(*weight.shape)
            vars(layer)["forward"] = functools.partial(_run_linear, layer, quantized, refines_outliers)


def _run_linear(
    layer: nn.Linear, quantized: QuantizedWeight, refines_outliers: bool, input: torch.Tensor
) -> torch.Tensor:
    is_supported = input.dtype is torch.float32 and input.layout is torch.strided and not input.is_nested
    if not is_supported or input.shape[-1:] != layer.weight.shape[1:] or torch.is_autocast_enabled("cpu"):
        return nn.functional.linear(input, layer.weight, layer.bias)
    quantized.quantize_stale_rows(layer.weight)
    return quantized.compute_output(input, layer.bias, refines_outliers)
