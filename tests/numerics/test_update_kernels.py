"""The native Adam step and squared norm: their values, and equal bits in all forms and thread counts."""

import math
import mmap

import numpy as np
import pytest
import torch

from livestage.compute.numerics import _native, activate_profile, compute_squared_norm
from livestage.compute.state.adam import ParameterUpdate, compute_coefficients
from livestage.compute.step.gradient_codec import EncodedGradient
from livestage.protocol.digests import compute_digest

OPTIMIZERS = {
    "adamw": (torch.optim.AdamW, {}),
    "adam": (torch.optim.Adam, {}),
    "penalty": (torch.optim.Adam, {"weight_decay": 0.1}),
    "maximize": (torch.optim.AdamW, {"maximize": True, "betas": (0.3, 0.9)}),
}


def describe_update(state, gradients, coefficients):
    count = len(gradients)
    offsets = [64 + index * 64 * -(-count // 16) for index in range(4)]
    step = EncodedGradient(32, 0, 0, gradients.data), coefficients
    return ParameterUpdate(0, count, 192, list(state), offsets[:3], step, None), mmap.mmap(-1, offsets[3])


def run_update(update, target, chunk_size=1024):
    chunk_count = -(-len(target) // chunk_size)
    written_sizes, digests = np.zeros(chunk_count, np.int64), np.zeros((chunk_count, 16), np.uint8)
    _native.update_parameters([update], target, chunk_size, written_sizes, digests)
    return {index: bytes(digests[index]) for index in np.flatnonzero(written_sizes == chunk_size)}


def update_state(state, gradients, group, step, divisor):
    update, target = describe_update(state, gradients, compute_coefficients(group, step, divisor))
    run_update(update, target)
    return np.stack([np.frombuffer(target, np.float32, update.stop, at) for at in update.target_offsets])


@pytest.mark.parametrize("form", _native.list_kernel_forms())
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_adam_has_the_bits_of_the_fused_optimizer(form, name):
    """PyTorch rounds differently after the last whole vector, so the element count is a multiple of 8."""
    _native.select_kernel_form(form)
    generator = torch.Generator().manual_seed(1)
    parameter = torch.nn.Parameter(torch.randn(1016, generator=generator))
    optimizer_class, options = OPTIMIZERS[name]
    optimizer = optimizer_class([parameter], lr=0.03, fused=True, **options)
    state = np.zeros((3, 1016), np.float32)
    state[0] = parameter.detach().numpy()
    for step, divisor in enumerate([1.0, 1.7, 1.0, 30.1], start=1):
        gradients = torch.randn(1016, generator=generator)
        parameter.grad = gradients / divisor
        optimizer.step()
        state = update_state(state, gradients.numpy(), optimizer.param_groups[0], step, divisor)
        moments = optimizer.state[parameter]
        expected = torch.stack([parameter.detach(), moments["exp_avg"], moments["exp_avg_sq"]]).numpy()
        assert (state != expected).sum(1).tolist() == [0, 0, 0]


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_adam_bits_depend_on_neither_form_nor_position(name):
    """Random bit patterns include denormals, and NaNs with every payload."""
    values = np.random.default_rng(2).integers(0, 1 << 32, (4, 20_003), np.uint32).view(np.float32)
    optimizer_class, options = OPTIMIZERS[name]
    (group,) = optimizer_class([torch.zeros(1)], **options).param_groups
    expected = update_state(values[1:], values[0], group, 5, 1.3)
    for form in _native.list_kernel_forms():
        _native.select_kernel_form(form)
        parts = [update_state(part[1:], part[0], group, 5, 1.3) for part in np.array_split(values, 450, 1)]
        assert np.concatenate(parts, 1).tobytes() == expected.tobytes()


@pytest.mark.parametrize("form", _native.list_kernel_forms())
@pytest.mark.parametrize("chunk_size", [1 << 10, 1 << 14, 1 << 20])
@pytest.mark.parametrize("core_count", [1, 3])
def test_update_gives_the_digests_of_the_library(form, chunk_size, core_count):
    _native.select_kernel_form(form)
    activate_profile(core_count)
    values = np.random.default_rng(4).random((4, 3 * chunk_size + 5), np.float32)
    update, target = describe_update(values[1:], values[0], (0.5,) * 9)
    digests = run_update(update, target, chunk_size)
    chunks = [target[start : start + chunk_size] for start in range(0, len(target), chunk_size)]
    assert digests == dict(enumerate(map(compute_digest, chunks[1:-1]), 1))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"sources": [np.zeros(size, np.float32) for size in (4, 3, 4)]}, "12 bytes, expected 16"),
        ({"target_offsets": [0, 64, 256]}, "offset 256"),
        ({"stop": 192}, "stop=192"),
        ({"step": (EncodedGradient(2, 0, 0, memoryview(b"x")), (1.0,) * 9)}, "payload of 1 bytes"),
    ],
)
def test_update_refuses_ranges_beyond_its_arrays(change, message):
    update, target = describe_update(np.zeros((3, 4), np.float32), np.zeros(4, np.float32), (1.0,) * 9)
    with pytest.raises(ValueError, match=message):
        run_update(update._replace(**change), target)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
@pytest.mark.parametrize("count", [0, 1, 77, 1 << 16, 3_000_001])
def test_squared_norm_is_accurate_and_independent_of_core_count(count, dtype):
    values = torch.randn(count, generator=torch.Generator().manual_seed(3)).to(dtype)
    results = set()
    for core_count in (1, 2, 5):
        activate_profile(core_count)
        results.add(compute_squared_norm(values))
    (result,) = results
    assert math.isclose(result, values.double().square().sum().item(), rel_tol=1e-4)
