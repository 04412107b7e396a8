"""The native LSTM and GRU loops against PyTorch's layers."""

import copy

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.manifest import build_manifest
from livestage.compute.numerics import _native, activate_profile
from livestage.compute.step.recurrence import fuse_recurrent_layers
from tests.compute.composed import create_batch, create_job
from tests.compute.pipeline import LocalPipeline


@pytest.fixture
def native_calls(monkeypatch):
    activate_profile()
    calls, run_recurrence = [], _native.run_recurrence
    monkeypatch.setattr(
        _native, "run_recurrence", lambda *arguments: calls.append(run_recurrence(*arguments))
    )
    return calls


def compute_results(layer, values, has_penalty):
    """The second call starts from the first one's state."""
    first, state = layer(values)
    outputs = tree_leaves((first.relu_(), layer(values * 3, state)))
    loss = sum((output * index).sin().sum() for index, output in enumerate(outputs, 1))
    operands = [values, *layer.parameters()]
    if has_penalty:
        loss += sum(item.square().mean() for item in torch.autograd.grad(loss, operands, create_graph=True))
    return outputs, torch.autograd.grad(loss, operands)


@pytest.mark.parametrize("layer_type", [nn.LSTM, nn.GRU])
@pytest.mark.parametrize("has_penalty", [False, True])
@pytest.mark.parametrize(
    ("shape", "options"),
    [
        ((7, 3, 5), {}),
        ((1, 1, 5), {"bias": False}),
        ((6, 5), {"num_layers": 3, "dropout": 0.3}),
        ((4, 9, 5), {"num_layers": 2, "bidirectional": True, "batch_first": True}),
    ],
)
def test_outputs_and_gradients_equal_pytorchs(native_calls, layer_type, has_penalty, shape, options):
    torch.manual_seed(0)
    layer, values = layer_type(5, 19, **options), torch.randn(shape, requires_grad=True)
    fuse_recurrent_layers(fused := copy.deepcopy(layer))
    results = []
    for module in (fused, layer):
        torch.manual_seed(1)
        results.append(compute_results(module, values, has_penalty))
    torch.testing.assert_close(*results, rtol=1e-4, atol=1e-3 if has_penalty else 1e-5)
    assert native_calls


def test_packed_sequences_projections_and_float64_use_pytorch(native_calls):
    layers = nn.ModuleList([nn.LSTM(5, 4), nn.LSTM(5, 4, proj_size=2), nn.GRU(5, 4).double()])
    fuse_recurrent_layers(layers)
    values = torch.ones(3, 2, 5)
    inputs = (nn.utils.rnn.pack_padded_sequence(values, [3, 1]), values, values.double())
    shapes = [layer(item)[0].data.shape for layer, item in zip(layers, inputs, strict=True)]
    assert shapes == [(4, 4), (3, 2, 2), (3, 2, 4)] and not native_calls


def test_batched_backward_pass_equals_pytorchs(native_calls):
    layer, values = nn.GRU(2, 3), torch.linspace(-1, 1, 8).view(4, 1, 2)
    expected = torch.autograd.functional.jacobian(layer, values, vectorize=True)
    fuse_recurrent_layers(layer)
    torch.testing.assert_close(torch.autograd.functional.jacobian(layer, values, vectorize=True), expected)
    assert native_calls


def test_released_job_keeps_pytorchs_layers(native_calls):
    config = build_manifest(create_job(layers=["Gru"])).config
    assert native_calls
    native_calls.clear()
    LocalPipeline(replace(config, fused_recurrence=UNSET)).run_step(create_batch(0))
    assert not native_calls
