"""`boundary_bits = 8`: the native encoding against a NumPy definition."""

import math

import msgspec
import numpy as np
import pytest
import torch

from livestage.compute.tensors import decode_payload, encode_gradients, encode_payload
from livestage.protocol.errors import CorruptDataError


def quantize_block(block):
    magnitude = np.abs(block).max(initial=2.0**-100)
    scale = ((magnitude.view(np.uint32) + np.uint32(0xFFFF)) & np.uint32(0xFFFF0000)).view(np.float32)
    return np.rint(block * (np.float32(127) / scale)).astype(np.int8) * (scale / np.float32(127))


@pytest.mark.parametrize("shape", [(), (1,), (31,), (32,), (3, 11), (200, 67)])
def test_values_equal_the_definition(shape):
    generator, count = np.random.default_rng(0), math.prod(shape)
    magnitudes = np.repeat(2.0 ** generator.integers(-140, 14, count), 32)[:count]
    values = (generator.uniform(-1, 1, count) * magnitudes).astype(np.float32)
    (decoded,) = decode_payload(encode_gradients([torch.from_numpy(values).reshape(shape)], 8))
    expected = np.concatenate([quantize_block(values[start : start + 32]) for start in range(0, count, 32)])
    assert decoded.shape == shape
    assert decoded.numpy().tobytes() == expected.tobytes()
    assert (np.abs(expected - values) <= np.maximum(magnitudes, 2.0**-100) / 253).all()


def test_only_differentiable_float32_tensors_are_quantized():
    values = torch.linspace(-3, 3, 1024).reshape(32, 32).T
    exact = [values, values.double().requires_grad_(), torch.zeros(0, 3, requires_grad=True), None]
    payload = encode_payload([values.clone().requires_grad_()], bits=8)
    assert len(payload) < 1024 * 34 / 32 + 20
    assert decode_payload(payload)[0].requires_grad
    assert payload == encode_payload([values.contiguous().requires_grad_()], bits=8)
    torch.testing.assert_close(decode_payload(encode_payload(exact, bits=8)), exact, rtol=0, atol=0)


@pytest.mark.parametrize("value", [-1e4, torch.finfo().min, -math.inf, math.nan])
@pytest.mark.parametrize("index", [0, 39])
def test_tensor_with_a_mask_value_or_a_nan_keeps_16_bits(value, index):
    values = torch.linspace(-3, 3, 40)
    values[index] = value
    assert encode_gradients([values], 8) == encode_gradients([values], 16)


@pytest.mark.parametrize("data", [b"\x80\x3f\x01", b"\x80\x3f\x01\x01\x01", b"\xc0\x7f\x01\x01"])
def test_wrong_size_or_scale_is_corrupt(data):
    assert decode_payload(msgspec.msgpack.encode([["F32/I8", [2], False, b"\x80\x3f\x01\x01"]]))
    with pytest.raises(CorruptDataError):
        decode_payload(msgspec.msgpack.encode([["F32/I8", [2], False, data]]))
