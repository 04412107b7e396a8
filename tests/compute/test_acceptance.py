"""The acceptance test names the first wrong result, and accepts models that draw random numbers."""

import ctypes
import errno
import random
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.check.paging import page_tensors, repeat_values
from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute import split_models as models
from tests.compute.components import WIDTH, Dense
from tests.compute.split_jobs import create_job


class NoisyLayer(Dense):
    def forward(self, values):
        scale = random.uniform(1, 2) * np.random.uniform(1, 2) * np.random.default_rng().uniform(1, 2)
        return torch.nn.functional.dropout(super().forward(values)) * scale


class NoisyModule(models.Split):
    def build_module(self):
        return torch.nn.Sequential(NoisyLayer(), NoisyLayer())


class NoisySequence(models.Sequence):
    build_unsplit = NoisyModule.build_module


@pytest.mark.parametrize("model", [NoisyModule, NoisySequence])
def test_random_model_is_compared_and_accepted(model):
    assert len(build_manifest(create_job(model, split_point="1")).stages) == 2


class FalselyDeclaredLayer(Dense):
    """Hands a value to the next layer, in an object that the model declares as scratch."""

    def __init__(self, channel, is_gradient):
        super().__init__()
        self.channel, self.is_gradient = channel, is_gradient

    def forward(self, values):
        previous = self.channel.pop() if self.channel else values.detach()
        self.channel.append(hidden := super().forward(values))
        if not values.requires_grad:
            return hidden
        self.channel.clear()
        return hidden + (previous - previous.detach() if self.is_gradient else previous.grad_fn is not None)


class StageDependent(models.Sequence):
    scratch_attributes = ("channel",)

    def __init__(self, is_gradient):
        super().__init__()
        self.is_gradient = is_gradient

    def build_unsplit(self):
        channel = []
        return nn.Sequential(*(FalselyDeclaredLayer(channel, self.is_gradient) for _ in range(2)))


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job(module_class="Memory"), r"rule 'state'.* changes module\.memory"),
        (create_job(module_class="NodeHook"), "stage 1: contract rule 'hooks'"),
        (create_job(StageDependent, is_gradient=False), "step 1.*the loss"),
        (create_job(StageDependent, is_gradient=True), "step 1.*gradient of '0.linear.weight'"),
        (create_job(models.GlobalNorm), "rule 'update'"),
    ],
)
def test_new_job_and_update_are_refused_with_the_cause(job, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(job)
    current = build_manifest(create_job() if job.split_points else create_job(NoisySequence))
    with pytest.raises(InvalidInputError, match=message):
        build_revised_manifest(current, job)


@pytest.fixture
def paging(monkeypatch):
    """Every model is large, and every tensor of 26 elements is evicted after each operator."""
    monkeypatch.setattr("livestage.compute.check.acceptance.MAX_RESIDENT_STATE_BYTES", 0)
    monkeypatch.setattr("livestage.compute.check.paging.BLOCK_BYTES", 8 * 7)
    monkeypatch.setattr("livestage.compute.check.paging.MAX_RESIDENT_BYTES", 0)


def test_large_model_with_a_wrong_gradient_is_refused(paging):
    with pytest.raises(InvalidInputError, match=r"gradient of '0\.linear\.weight'"):
        build_manifest(create_job(StageDependent, is_gradient=True))


class DeclaredGlobalNorm(models.GlobalNorm):
    is_update_stage_local = True


def test_large_model_with_a_wrong_update_is_refused(paging):
    with pytest.raises(InvalidInputError, match=r"new value of 'first\.linear\.weight'"):
        build_manifest(create_job(DeclaredGlobalNorm))


class WideModule(models.Split):
    """Its tensors span pages, so that eviction frees them."""

    def build_module(self):
        return nn.Sequential(nn.Linear(WIDTH, 64), nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, WIDTH))


@pytest.mark.parametrize("settings", [{}, {"foreach": True}])
def test_large_model_is_accepted(paging, settings):
    build_manifest(create_job(WideModule, split_point="3", optimizer_settings=settings))


def test_full_temporary_directory_is_named(paging, monkeypatch):
    monkeypatch.setattr("os.pwrite", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    with pytest.raises(InvalidInputError, match="No space left on device; set TMPDIR"):
        build_manifest(create_job(WideModule, split_point="3"))


def test_paged_tensors_keep_their_values_and_free_their_memory(monkeypatch):
    monkeypatch.setattr("livestage.compute.check.paging.MAX_RESIDENT_BYTES", 0)
    expected = torch.rand(2, 1 << 18)
    repeat_values(expected[0])
    with page_tensors():
        tensors = [row.clone() for row in expected]
        torch.zeros(1)
        assert [ctypes.c_float.from_address(item.data_ptr() + (1 << 19)).value for item in tensors] == [0, 0]
        assert torch.equal(tensors[0], expected[0])
    assert torch.equal(torch.stack(tensors), expected)


class SplitOnlyLayer(Dense):
    def forward(self, values):
        if values.grad_fn is not None and values.grad_fn.name() == "TanhBackward0":
            raise RuntimeError("the layers are in one process")
        return super().forward(values)


class SplitOnly(models.Sequence):
    def build_unsplit(self):
        return nn.Sequential(nn.Sequential(Dense(), nn.Tanh()), SplitOnlyLayer())


def test_model_that_fails_unsplit_is_refused():
    with pytest.raises(InvalidInputError, match=r"cannot be compared.*the layers are in one process"):
        build_manifest(create_job(SplitOnly))


class MaskedLayer(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("mask", torch.arange(WIDTH) > 0)

    def forward(self, values):
        return super().forward(values) * self.mask


class SparseLookup(nn.Embedding):
    def __init__(self):
        super().__init__(WIDTH, WIDTH, sparse=True)

    def forward(self, values):
        return super().forward(values.argmax(-1))


class BooleanBuffer(models.Sequence):
    def build_unsplit(self):
        return nn.Sequential(MaskedLayer(), Dense())


class SparseAdamW(models.Sequence):
    def build_unsplit(self):
        return nn.Sequential(SparseLookup(), Dense())

    def create_optimizer(self, module):
        return torch.optim.AdamW(module.parameters())


@pytest.mark.parametrize("model", [BooleanBuffer, SparseAdamW])
def test_boolean_buffer_and_sparse_gradient_are_accepted(model):
    assert len(build_manifest(create_job(model)).stages) == 2


class NoisySGD(torch.optim.SGD):
    def __init__(self, parameters, source):
        super().__init__(parameters, 0.1)
        self.source = source

    def step(self):
        super().step()
        generator = {"numpy": np.random, "python": random}.get(self.source) or np.random.default_rng()
        for parameter in self.param_groups[0]["params"]:
            parameter.data += generator.uniform(0, 0.1)


class NoisyUpdate(NoisySequence):
    def __init__(self, source):
        super().__init__()
        self.source = source

    def create_optimizer(self, module):
        return NoisySGD(module.parameters(), self.source)


@pytest.mark.parametrize("source", ["numpy", "python", "unseeded"])
def test_optimizer_that_draws_noise_is_accepted(source):
    assert len(build_manifest(create_job(NoisyUpdate, source=source)).stages) == 2
