"""The encoding of gradients between shards."""

import math

import numpy as np
import pytest

from livestage.compute.numerics import _native, activate_profile
from livestage.compute.step.gradient_codec import GradientCodec
from tests.numerics.codec_reference import create_extreme_shards, decode_values, encode_values, run_exchange

ALL_BITS = (32, 8, 4, 2)


@pytest.mark.parametrize("bits", ALL_BITS)
@pytest.mark.parametrize(("shape", "core_count"), [((2, 1), 1), ((9, 4160), 1), ((2, 140_001), 3)])
@pytest.mark.parametrize("form", _native.list_kernel_forms())
@np.errstate(all="ignore")
def test_every_form_gives_the_bits_of_the_reference(form, bits, shape, core_count):
    _native.select_kernel_form(form)
    activate_profile(core_count)
    codec, shards, offset = GradientCodec(bits, 2**64 - 3), create_extreme_shards(*shape), 2**33 + 64
    payloads, total, _ = run_exchange(codec, shards, offset)
    pieces = [encode_values(codec, values, offset, 1 + shard % 7) for shard, values in enumerate(shards)]
    expected_sum = sum(decode_values(codec, piece, offset, len(total)) for piece in pieces)
    assert payloads == [*pieces, encode_values(codec, expected_sum, offset, 0)]
    assert total.tobytes() == decode_values(codec, payloads[-1], offset, len(total)).tobytes()


@pytest.mark.parametrize(("bits", "max_error"), [(32, 1e-6), (8, 0.01), (4, 0.14), (2, 0.54)])
def test_sum_of_pieces_approximates_the_sum_and_reports_its_norm(bits, max_error):
    shards = np.random.default_rng(0).standard_t(4, (4, 140_001)).astype(np.float32)
    _, total, squared_norm = run_exchange(GradientCodec(bits, 1), shards)
    assert np.linalg.norm(total - shards.sum(0)) < max_error * np.linalg.norm(shards.sum(0))
    assert squared_norm == pytest.approx(np.square(total, dtype=np.float64).sum(), rel=1e-6)
    activate_profile(3)
    assert run_exchange(GradientCodec(bits, 1), shards)[2] == squared_norm


@pytest.mark.parametrize("bits", [8, 4, 2])
def test_mean_of_many_encodings_keeps_small_elements_and_small_shards(bits):
    blocks = np.zeros((2, 64), np.float32)
    blocks[0, :2], blocks[1, 2] = (1, 0.1), 0.05
    _, total, _ = run_exchange(GradientCodec(bits, 1), np.tile(blocks, 10_000))
    assert total.reshape(-1, 64).mean(0) == pytest.approx(blocks.sum(0), abs=0.01)


@pytest.mark.parametrize("bits", ALL_BITS)
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_zero_block_stays_zero_and_non_finite_element_makes_the_norm_non_finite(bits, value):
    shards = np.zeros((2, 130), np.float32)
    shards[1, 129] = value
    _, total, squared_norm = run_exchange(GradientCodec(bits, 1), shards)
    assert total[:128].tobytes() == bytes(512)
    assert not math.isfinite(squared_norm)


def test_invalid_arguments_are_rejected():
    codec, values, payload = GradientCodec(2, 1), np.zeros(65, np.float32), memoryview(bytearray(36))
    for call in (
        lambda: codec.encode(values, 0, 0, payload[:18]),
        lambda: codec.decode(payload[:18], 0, values),
        lambda: codec.add([payload, payload[:18]], 0, 65, payload),
        lambda: codec.add([payload], 0, 65, payload[:18]),
    ):
        with pytest.raises(ValueError, match="18 bytes does not encode 65 elements"):
            call()
    with pytest.raises(ValueError, match="multiple of 64, got 3"):
        codec.decode(payload, 3, values)
    with pytest.raises(ValueError, match="bits must be"):
        GradientCodec(3, 1).decode(payload, 0, values)
