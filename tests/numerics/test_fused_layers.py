"""The native forms of elementwise layers: which layers get them, and that they compute those layers."""

import contextvars
import copy

import pytest
import torch
from torch import nn
from transformers import LlamaConfig
from transformers.activations import NewGELUActivation
from transformers.models.cohere import modeling_cohere
from transformers.models.gemma.modeling_gemma import GemmaRMSNorm
from transformers.models.llama import modeling_llama
from transformers.models.qwen3.modeling_qwen3 import Qwen3RMSNorm

from livestage.compute.numerics.fast_operators import (
    are_fast_operators_enabled,
    are_version_3_kernels_enabled,
)
from livestage.compute.step.fused_layers import fuse_layers
from tests.numerics.operators import compute_fast_results, compute_results, read_bits

WIDTH = 44


def create_fast_context():
    context = contextvars.copy_context()
    for variable in (are_fast_operators_enabled, are_version_3_kernels_enabled):
        context.run(variable.set, True)
    return context


def create_gated_layer(activation="silu"):
    config = LlamaConfig(
        hidden_size=WIDTH, intermediate_size=203, num_attention_heads=1, hidden_act=activation
    )
    return modeling_llama.LlamaMLP(config)


def create_hooked_layer():
    layer = create_gated_layer()
    layer.act_fn.register_forward_hook(lambda module, inputs, output: output * 2)
    return layer


class RenamedNorm(modeling_llama.LlamaRMSNorm):
    def forward(self, x):
        """Only the names and this docstring differ."""
        kind = x.dtype
        x = x.to(torch.float32)
        mean = x.pow(2).mean(-1, keepdim=True)
        x = x * torch.rsqrt(mean + self.variance_epsilon)
        return self.weight * x.to(kind)


class QuarticNorm(modeling_llama.LlamaRMSNorm):
    def forward(self, x):
        kind = x.dtype
        x = x.to(torch.float32)
        mean = x.pow(4).mean(-1, keepdim=True)
        x = x * torch.rsqrt(mean + self.variance_epsilon)
        return self.weight * x.to(kind)


FUSED_LAYERS = {
    "llama_norm": lambda: modeling_llama.LlamaRMSNorm(WIDTH, 0.1),
    "qwen3_norm": lambda: Qwen3RMSNorm(WIDTH),
    "renamed_norm": lambda: RenamedNorm(WIDTH),
    "stock_norm": lambda: nn.RMSNorm(WIDTH),
    "gelu": NewGELUActivation,
    "gated": create_gated_layer,
    "gated_stock_silu": lambda: create_gated_layer("swish"),
}
OTHER_LAYERS = {
    "quartic_norm": lambda: QuarticNorm(WIDTH),
    "gemma_norm": lambda: GemmaRMSNorm(WIDTH),
    "norm_without_weight": lambda: nn.RMSNorm(WIDTH, elementwise_affine=False),
    "gated_mish": lambda: create_gated_layer("mish"),
    "hooked": create_hooked_layer,
}


def create_functions(create_layer):
    """Return the original and the fused layer as functions of the input and the parameters, and those."""
    torch.manual_seed(0)
    layers = [layer := create_layer(), copy.deepcopy(layer)]
    fuse_layers(layers[1])
    parameters = {name: item + 0.1 * torch.randn_like(item) for name, item in layer.named_parameters()}

    def create_function(layer):
        return lambda x, *values: torch.func.functional_call(
            layer, dict(zip(parameters, values, strict=True)), x
        )

    return *map(create_function, layers), [2 * torch.randn(37, 9, WIDTH), *parameters.values()]


@pytest.mark.parametrize("name", FUSED_LAYERS | OTHER_LAYERS)
def test_layer_is_fused_only_if_it_has_a_known_formula(name):
    original, fused, inputs = create_functions((FUSED_LAYERS | OTHER_LAYERS)[name])
    results, expected = compute_fast_results(fused, inputs), compute_results(original, inputs)
    for result, item in zip(results, expected, strict=True):
        torch.testing.assert_close(result, item, rtol=0, atol=3e-6 * item.abs().max().item())
    assert (read_bits(results) != read_bits(expected)) == (name in FUSED_LAYERS)
    assert read_bits(compute_results(fused, inputs)) == read_bits(expected)
    assert read_bits(compute_fast_results(fused, inputs, is_legacy=True)) == read_bits(expected)


def create_rotation(module, angle_row_count):
    torch.manual_seed(0)
    cos, sin = torch.randn(2, angle_row_count, 50, 20)
    inputs = [torch.randn(3, 50, 6, 20).transpose(1, 2), torch.randn(3, 2, 20, 50).mT]
    return lambda query, key: torch.cat(module.apply_rotary_pos_emb(query, key, cos, sin), 1), inputs


@pytest.mark.parametrize("angle_row_count", [1, 3])
@pytest.mark.parametrize(("module", "is_fused"), [(modeling_llama, True), (modeling_cohere, False)])
def test_rotary_embedding_keeps_its_values(module, is_fused, angle_row_count):
    """Cohere's function rotates adjacent pairs."""
    function, inputs = create_rotation(module, angle_row_count)
    expected, node_names = compute_results(function, inputs), set()
    fuse_layers(nn.Module())

    def compute_and_record(*heads):
        output = function(*heads)
        node_names.add(output.grad_fn.next_functions[0][0].name())
        return output

    torch.testing.assert_close(compute_fast_results(compute_and_record, inputs), expected, rtol=0, atol=0)
    assert ("_RotationBackward" in node_names) == is_fused


@pytest.mark.parametrize("name", ["llama_norm", "gelu", "gated", "rotary"])
def test_gradient_penalty_differentiates_the_kernel(name):
    if name == "rotary":
        fuse_layers(nn.Module())
        fused, inputs = create_rotation(modeling_llama, 1)
    else:
        _, fused, inputs = create_functions(FUSED_LAYERS[name])

    def compute_penalty(*leaves):
        return torch.autograd.grad(fused(*leaves).sin().sum(), leaves[0], create_graph=True)[0]

    results, expected = (
        create_fast_context().run(compute_results, compute_penalty, inputs),
        compute_results(compute_penalty, inputs),
    )
    for result, item in zip(results, expected, strict=True):
        torch.testing.assert_close(result, item, rtol=0, atol=1e-4 * item.abs().max().item())


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (0, 2, 1, 3), (0, 2, 3, 1)], ids=str)
@pytest.mark.parametrize("name", ["llama_norm", "stock_norm", "gelu", "rotary"])
def test_result_has_the_strides_of_the_formula(name, order):
    """A later `view` depends on them."""
    values = torch.randn(2, WIDTH, WIDTH, WIDTH).permute(order)
    fuse_layers(layer := FUSED_LAYERS.get(name, nn.Module)())

    def compute_strides():
        if name == "rotary":
            return modeling_llama.apply_rotary_pos_emb(values, values, *torch.randn(2, 1, WIDTH, WIDTH))[
                0
            ].stride()
        return layer(values).stride()

    assert create_fast_context().run(compute_strides) == compute_strides()
