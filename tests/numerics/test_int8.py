"""The int8 products against their definition, in every kernel form and at several core counts."""

import itertools
import math

import numpy as np
import pytest
import torch

from livestage.compute.numerics import _native, activate_profile
from livestage.compute.numerics.int8 import QuantizedWeight, WeightGradient, compute_parameter_gradients
from livestage.compute.step.gradient_codec import GradientCodec

BLOCK_DEPTH = 1024
SHAPES = [
    (1, 1, 1),
    (8, 48, 64),
    (37, 75, 131),
    (64, 1100, 530),
    (19, 50, 2100),
    (2070, 33, 520),
    (2, 2050, 2060),
]
"""Rows, outputs and inputs."""


@pytest.fixture(params=itertools.product(_native.list_kernel_forms(), (1, 3)), ids=str, autouse=True)
def select_kernels(request, use_default_profile) -> None:
    form, core_count = request.param
    _native.select_kernel_form(form)
    activate_profile(core_count)


def create_operands(row_count: int, output_count: int, input_count: int) -> list[torch.Tensor]:
    """Return inputs, a weight and output gradients, whose rows differ in magnitude."""
    torch.manual_seed(row_count)
    shapes = (row_count, input_count), (output_count, input_count), (row_count, output_count)
    return [torch.randn(shape) * torch.randn(shape[0], 1).exp() for shape in shapes]


def compute_products(inputs, weight, gradients, bias=None) -> list[torch.Tensor]:
    quantized, weight_gradient = QuantizedWeight(*weight.shape), torch.full_like(weight, math.nan)
    quantized.quantize_stale_rows(weight)
    compute_parameter_gradients(gradients.split(7), inputs.split(11), weight_gradient, accumulate=False)
    return [
        quantized.compute_output(inputs, bias),
        quantized.compute_input_gradient(gradients),
        weight_gradient,
    ]


def quantize_rows(values: torch.Tensor, is_dithered: bool = False) -> tuple[torch.Tensor, torch.Tensor]:
    maxima = values.abs().amax(1, keepdim=True)
    limits = torch.full_like(maxima, 127)
    hashes = values.view(torch.int32).long() * 0x9E3779B1 % 2**32 >> 20
    return (values * (limits / maxima) + is_dithered * (hashes - 2047.5) / 4096).round(), maxima / limits


def multiply_blocks(a: torch.Tensor, b_blocks, addend: torch.Tensor, is_dithered=False) -> torch.Tensor:
    """Return `a @ b.T + addend`, given the integers and scales of each block of `b`."""
    for block, (b_integers, b_scales) in zip(a.split(BLOCK_DEPTH, 1), b_blocks, strict=True):
        a_integers, a_scales = quantize_rows(block, is_dithered)
        sums = (a_integers.long() @ b_integers.long().T).float()
        addend = ((sums * b_scales.T).double() * a_scales + addend).float()
    return addend


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_products_have_the_bits_of_their_definition(shape) -> None:
    inputs, weight, gradients = create_operands(*shape)
    bias, zero, one = torch.randn(len(weight)), torch.zeros(1), torch.ones(1, 1)
    integers, scales = quantize_rows(weight)
    expected = [
        multiply_blocks(inputs, [(block, scales) for block in integers.split(BLOCK_DEPTH, 1)], bias),
        multiply_blocks(
            gradients * scales.T, [(block.T, one) for block in integers.split(BLOCK_DEPTH)], zero
        ),
        multiply_blocks(
            gradients.T, map(quantize_rows, inputs.T.split(BLOCK_DEPTH, 1)), zero, is_dithered=True
        ),
    ]
    unquantized = [inputs @ weight.T + bias, gradients @ weight, gradients.T @ inputs]
    for index, actual in enumerate(compute_products(inputs, weight, gradients, bias)):
        assert torch.equal(actual, expected[index])
        assert (actual - unquantized[index]).norm() < 0.07 * unquantized[index].norm()


def test_weight_gradient_accumulates_and_bias_gradient_is_unquantized() -> None:
    inputs, initial, gradients = create_operands(1500, 35, 50)
    actual = initial.clone()
    bias_gradient = compute_parameter_gradients([gradients], [inputs], actual, accumulate=True)
    blocks = map(quantize_rows, inputs.T.split(BLOCK_DEPTH, 1))
    assert torch.equal(actual, multiply_blocks(gradients.T, blocks, initial, is_dithered=True))
    sums = [block.numpy().cumsum(0)[-1] for block in gradients.split(BLOCK_DEPTH)]
    assert np.array_equal(bias_gradient.numpy(), sum(sums))


def test_weight_gradient_keeps_the_sum_of_small_output_gradients() -> None:
    torch.manual_seed(0)
    gradients, actual = torch.rand(1024, 64) / 512, torch.empty(64, 1)
    gradients[0] = -1  # As for the target class of a softmax.
    compute_parameter_gradients([gradients], [torch.ones(1024, 1)], actual, accumulate=False)
    assert (actual[:, 0] - gradients.sum(0)).mean().abs() < 0.05


@pytest.mark.parametrize("signs", [(1, 1, 1), (-1, -1, -1), (1, -1, 1), (-1, 1, 1)], ids=str)
def test_extreme_values_neither_saturate_nor_overflow(signs) -> None:
    depth = 140_000  # depth * 127 * 127 exceeds 2**31.
    for shape in (depth, 2, 2), (2, depth, 2), (2, 2, depth):
        inputs, weight, gradients = map(torch.full_like, create_operands(*shape), signs)
        expected = [inputs @ weight.T, gradients @ weight, gradients.T @ inputs]
        torch.testing.assert_close(compute_products(inputs, weight, gradients), expected)


@pytest.mark.parametrize("density", [0.1, 0.3, 0.5, 1.0])
def test_values_at_the_limits_of_16_bit_sums_are_exact(density: float) -> None:
    """The AVX2 tile adds four products in 16 bits, and splits the inputs for which that can overflow."""
    torch.manual_seed(0)
    magnitudes = torch.tensor([1.0, 2, 4, 63, 64, 64, 65, 65, 66, 127])[torch.randint(10, (300, BLOCK_DEPTH))]
    inputs = magnitudes * torch.randn_like(magnitudes).sign() * (torch.rand_like(magnitudes) < density)
    inputs[:, 0] = 127
    weight = 127 * torch.randn(200, BLOCK_DEPTH).sign()
    outputs = compute_products(inputs, weight, torch.ones(len(inputs), len(weight)))[0]
    assert torch.equal(outputs.double(), inputs.double() @ weight.double().T)


@pytest.mark.parametrize("value", [math.nan, -math.nan, math.inf, -math.inf])
def test_non_finite_value_makes_every_dependent_output_nan(value: float) -> None:
    for index, factor in itertools.product(range(3), (0, 1)):
        inputs, weight, gradients = operands = [item * factor for item in create_operands(21, 35, 1040)]
        operands[index][17, 30] = value
        expected = [inputs @ weight.T, gradients @ weight, gradients.T @ inputs]
        if operands[index] is weight:  # The row's scale multiplies the output gradients.
            expected[1].fill_(math.nan)
        for actual, reference in zip(compute_products(*operands), expected, strict=True):
            assert torch.equal(actual.isnan(), ~reference.isfinite())
            assert (actual[actual.isnan()].view(torch.int32) == 0x7FC00000).all()


@pytest.mark.parametrize("magnitude", [0, 1e-44, 1e-38, 1e-34])
def test_tiny_operands_give_zeros(magnitude: float) -> None:
    inputs, weight, gradients = create_operands(9, 20, 30)
    for product in compute_products(inputs * magnitude, weight, gradients * magnitude):
        assert not product.any()


def test_denormal_mode_of_the_caller_changes_no_bit() -> None:
    operands = [item * 1e-19 for item in create_operands(40, 300, 300)]
    expected = compute_products(*operands)
    torch.set_flush_denormal(True)
    actual = compute_products(*operands)
    torch.set_flush_denormal(False)
    assert all(map(torch.equal, actual, expected))


@pytest.mark.parametrize("bits", [32, 2])
@pytest.mark.parametrize("shape", [(1, 1, 64), (37, 301, 192), (1100, 21, 1664)], ids=str)
def test_encoded_product_equals_the_encoding_of_the_product(shape, bits) -> None:
    inputs, weight, gradients = create_operands(*shape)
    gradient, codec = WeightGradient([gradients], [inputs]), GradientCodec(bits, 7)
    gradient.write_values(weight, accumulate=False)
    block_count = weight.numel() // 64
    bounds = sorted({64 * index for index in (0, 1, block_count // 3, block_count - 1, block_count)})
    for start, stop in itertools.pairwise(bounds):
        actual, expected = (memoryview(bytearray(codec.get_encoded_size(stop - start))) for _ in range(2))
        codec.encode_product(gradient, range(start, stop), 640 + start, 3, actual)
        codec.encode(weight.numpy().ravel()[start:stop], 640 + start, 3, expected)
        assert actual == expected
    with pytest.raises(ValueError, match=f"start={start + 64}"):
        codec.encode_product(gradient, range(start + 64, stop + 64), 0, 3, actual)


def test_mismatched_operands_are_refused() -> None:
    inputs, weight, gradients = create_operands(5, 20, 40)
    with pytest.raises(ValueError, match="inputs has 400 bytes, expected 800"):
        QuantizedWeight(20, 40).compute_output(gradients, None)
    with pytest.raises(ValueError, match="inputs has 4 rows and output_gradients has 5"):
        compute_parameter_gradients([gradients], [inputs[:4]], weight, accumulate=False)


@pytest.mark.parametrize("shape", [(33, 70), (64, 16), (200, 1101)])
def test_transposed_weight_gives_the_same_products(shape):
    weight, expected, actual = torch.randn(shape), QuantizedWeight(*shape), QuantizedWeight(*shape)
    expected.quantize_stale_rows(weight)
    actual.quantize_stale_columns(weight.T.contiguous())
    input, gradient = torch.randn(5, shape[1]), torch.randn(5, shape[0])
    assert torch.equal(actual.compute_output(input, None), expected.compute_output(input, None))
    assert torch.equal(actual.compute_input_gradient(gradient), expected.compute_input_gradient(gradient))


@pytest.mark.parametrize("outlier_rows", [[], [1, 2, 17, 36], list(range(37))], ids=len)
@pytest.mark.parametrize("is_backward", [False, True])
def test_only_rows_with_outliers_get_a_product_of_their_rounding_errors(outlier_rows, is_backward) -> None:
    inputs, weight, gradients = create_operands(37, 1100, 1100)
    weight /= weight.abs().amax(1, keepdim=True)
    rows, bias = (gradients, None) if is_backward else (inputs, torch.randn(1100))
    rows[outlier_rows, 1090] = 100 * rows[outlier_rows].abs().amax(1)
    rows[20, :BLOCK_DEPTH] *= 20 in outlier_rows  # A block of zeros has no outliers.
    quantized = QuantizedWeight(*weight.shape)
    quantized.quantize_stale_rows(weight)
    integers, scales = quantize_rows(weight)
    if is_backward:
        plain, actual = (quantized.compute_input_gradient(rows, flag) for flag in (False, True))
        rows, integers, scales = rows * scales.T, integers.T, torch.ones_like(scales)
    else:
        plain, actual = (quantized.compute_output(rows, bias, flag) for flag in (False, True))
    residuals = torch.cat(
        [block - torch.mul(*quantize_rows(block)) for block in rows.split(BLOCK_DEPTH, 1)], 1
    )
    weight_blocks = [(block, scales) for block in integers.split(BLOCK_DEPTH, 1)]
    expected = plain.clone()
    expected[outlier_rows] = multiply_blocks(residuals, weight_blocks, plain)[outlier_rows]
    assert torch.equal(actual, expected)
