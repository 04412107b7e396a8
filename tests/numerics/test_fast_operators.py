"""The GELU, attention and dropout of int8 steps: accuracy, and equal bits in all forms and on any cores."""

import math
from functools import partial

import pytest
import torch
from torch.nn import functional

from tests.numerics.operators import compute_fast_results, compute_results, read_bits

compute_attention = functional.scaled_dot_product_attention


def assert_accurate(function, inputs, tolerance):
    results = compute_fast_results(function, inputs)
    expected = compute_results(function, [tensor.double() for tensor in inputs])
    torch.testing.assert_close(results, expected, atol=tolerance, rtol=tolerance, check_dtype=False)
    return results


@pytest.mark.parametrize("shape", [(), (0,), (7,), (33, 1501)])
@pytest.mark.parametrize("approximate", ["none", "tanh"])
def test_gelu_is_accurate(shape, approximate):
    torch.manual_seed(0)
    assert_accurate(partial(functional.gelu, approximate=approximate), [4 * torch.randn(shape)], 2e-6)


def test_gelu_of_extreme_values():
    values = torch.tensor([0.0, -0.0, 1e-40, 20, -20, 3e38, -3e38, math.inf, -math.inf, math.nan, -math.nan])
    assert_accurate(functional.gelu, [values[:7]], 2e-6)
    for result in compute_fast_results(functional.gelu, [values[7:]]):
        assert not result.isfinite().any()


@pytest.mark.parametrize(("length", "width"), [(2, 16), (5, 32), (16, 16), (37, 48), (64, 128)])
@pytest.mark.parametrize("scale", [None, 3.0])
def test_attention_is_accurate(length, width, scale):
    torch.manual_seed(0)
    query, key = torch.randn(3, length, 2, 7, width).permute(2, 0, 3, 1, 4)
    inputs, function = [query, key, torch.randn(query.shape)], partial(compute_attention, scale=scale)
    results = assert_accurate(function, inputs, 1e-5 if scale is None else 3e-3)
    assert read_bits(results) != read_bits(compute_results(function, inputs))


@pytest.mark.parametrize(("length", "width"), [(1, 16), (17, 16), (33, 48), (128, 64), (203, 32)])
@pytest.mark.parametrize(("is_causal", "key_head_count"), [(False, 6), (True, 6), (True, 2), (False, 1)])
def test_long_causal_and_grouped_attention_is_accurate(length, width, is_causal, key_head_count):
    torch.manual_seed(0)
    inputs = [
        torch.randn(2, length, count, width).transpose(1, 2) for count in (6, key_head_count, key_head_count)
    ]
    function = partial(compute_attention, is_causal=is_causal, enable_gqa=True)
    results = assert_accurate(function, inputs, 2e-5)
    assert length == 1 or read_bits(results) != read_bits(compute_results(function, inputs))


def drop_twice(values, probability=0.3):
    torch.manual_seed(0)
    return torch.stack([functional.dropout(values, probability) for _ in range(2)])


@pytest.mark.parametrize("probability", [0.001, 0.1, 0.5])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_dropout_masks_are_independent(probability, is_transposed):
    values, function = torch.ones(1024, 1024), partial(drop_twice, probability=probability)
    inputs = [values.T if is_transposed else values]
    output, gradient = compute_fast_results(function, inputs)
    assert not torch.equal(output, compute_results(function, inputs)[0])
    first, second = (output == 0).double()
    assert torch.equal(gradient == 0, (first * second).bool())
    pairs = [first * other for other in (second, first.roll(1, 0), first.roll(1, 1))]
    for sample, expected in [(first, probability), *((pair, probability**2) for pair in pairs)]:
        assert abs(sample.mean() - expected) < 4 * math.sqrt(expected / sample.numel())


@pytest.mark.parametrize("value", [math.inf, -math.nan])
@pytest.mark.parametrize("index", range(3))
def test_non_finite_value_stays_in_its_head(value, index):
    torch.manual_seed(0)
    inputs = torch.randn(3, 1, 2, 9, 16)
    inputs[index, 0, 1, 4, 3] = value
    results = torch.cat(compute_fast_results(compute_attention, inputs))
    assert results[:, 0].isfinite().all()
    assert not results[0, 1].isfinite().all()


@pytest.mark.parametrize(
    ("function", "shape", "is_legacy"),
    [
        (partial(functional.gelu, approximate="tanh"), (1, 50), True),
        (partial(compute_attention, is_causal=True), (3, 1, 2, 8, 16), True),
        (partial(compute_attention, attn_mask=torch.eye(8)), (3, 1, 2, 8, 16), False),
        (drop_twice, (1, 50), True),
        (compute_attention, (3, 1, 2, 65, 16), True),
        (compute_attention, (3, 1, 1, 2049, 16), False),
        (compute_attention, (3, 1, 2, 8, 20), False),
    ],
)
def test_other_arguments_keep_the_bits_of_pytorch(function, shape, is_legacy):
    inputs = torch.randn(shape)
    results = compute_fast_results(function, inputs, is_legacy)
    assert read_bits(results) == read_bits(compute_results(function, inputs))
