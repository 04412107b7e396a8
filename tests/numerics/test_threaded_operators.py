"""Operators that use several cores give the bits of one core."""

import random
import subprocess
import sys
from functools import partial

import pytest
import torch
from torch.nn import functional

from livestage.compute.numerics import _native, activate_profile

ACTIVATIONS = {
    "gelu": functional.gelu,
    "gelu-tanh": partial(functional.gelu, approximate="tanh"),
    "silu": functional.silu,
}


def assert_equal_bits_on_any_core_count(function, *inputs):
    results = set()
    for core_count in (1, 2, 3, 4, 7):
        activate_profile(core_count)
        leaves = [tensor.detach().requires_grad_() for tensor in inputs]
        output = function(*leaves)
        gradients = torch.autograd.grad(output, leaves, output.detach() + 0.3)
        results.add(
            b"".join(
                tensor.detach().contiguous().view(-1).view(torch.uint8).numpy().tobytes()
                for tensor in (output, *gradients)
            )
        )
    assert len(results) == 1, [tensor.shape for tensor in inputs]


@pytest.mark.parametrize("name", ACTIVATIONS)
def test_activations(name):
    generator = random.Random(1)
    torch.manual_seed(1)
    for _ in range(40):
        shape = generator.randint(30, 200), generator.randint(20, 60) * generator.choice([15, 16, 28, 48, 64])
        values = 3 * torch.randn(shape, dtype=generator.choice([torch.float32] * 3 + [torch.float64]))
        values = generator.choice([values, values, values, values.T, values[:, 1:], values[1:]])
        assert_equal_bits_on_any_core_count(ACTIVATIONS[name], values)


def apply_split_operators(values, weight):
    hidden = functional.layer_norm(values, weight.shape, weight, weight / 3).tanh() - values.sigmoid()
    hidden = hidden * (hidden.pow(2).mean(-1, keepdim=True) + 1).rsqrt() / weight.double()
    hidden = torch.cat([-hidden[:, 7:], hidden[:, :7].relu()], 1).where(values > 0, 2 * values.clone())
    return hidden.softmax(0) + hidden.log_softmax(1) + hidden.sum(0) + hidden[3]


@pytest.mark.parametrize("shape", [(97, 1501), (4001, 67)])
def test_split_operators(shape):
    torch.manual_seed(0)
    inputs = [torch.randn(shape).requires_grad_(), torch.randn(shape[1]).exp().requires_grad_()]

    def compute_gradients():
        return torch.autograd.grad(apply_split_operators(*inputs).square().mean(), inputs)

    expected = compute_gradients()
    _native.set_operator_splitting(True)
    try:
        assert_equal_bits_on_any_core_count(apply_split_operators, *inputs)
        gradients = compute_gradients()
    finally:
        _native.set_operator_splitting(False)
    torch.testing.assert_close(gradients, expected, rtol=1e-3, atol=1e-4)
    assert not all(map(torch.equal, gradients, expected))  # The parts' sums are rounded separately.


@pytest.mark.parametrize("variant", ["plain", "causal", "masked", "grouped"])
def test_attention(variant):
    generator = random.Random(2)
    torch.manual_seed(2)
    for length in (1, 16, 37, 70, 201, 530):
        row_count, head_count, width = (
            generator.randint(1, 3),
            generator.randint(1, 3),
            generator.randint(3, 40),
        )
        query = torch.randn(row_count, head_count * (3 if variant == "grouped" else 1), length, width)
        key, value = torch.randn(2, row_count, head_count, length, width)
        attend = partial(
            functional.scaled_dot_product_attention,
            attn_mask=torch.rand(length, length) < 0.3 if variant == "masked" else None,
            is_causal=variant == "causal",
            enable_gqa=variant == "grouped",
        )
        assert_equal_bits_on_any_core_count(attend, query, key, value)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_half_precision_attention(dtype):
    torch.manual_seed(3)
    query, (key, value) = torch.randn(4, 4, 70, 17).to(dtype), torch.randn(2, 4, 4, 130, 17).to(dtype)
    for query_length in (5, 70):
        attend = functional.scaled_dot_product_attention
        assert_equal_bits_on_any_core_count(attend, query[:, :, :query_length], key, value)


def test_large_activation_starts_the_native_threads():
    program = """
import os, torch
from livestage.compute.numerics import activate_profile
activate_profile(3)
initial_count = len(os.listdir("/proc/self/task"))
torch.nn.functional.gelu(torch.ones(3, 1 << 16))
print(len(os.listdir("/proc/self/task")) - initial_count)
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "2\n"
