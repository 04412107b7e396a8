"""The acceptance test names the first wrong result, and accepts models that draw random numbers."""

import random

import numpy as np
import pytest
import torch

from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.known_bugs import split_models as models
from tests.known_bugs.test_split_models import create_job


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
def test_random_model_is_compared_and_accepted(caplog, model):
    build_manifest(create_job(model, split_point="1"))
    assert "not compared" not in caplog.text


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job(module_class="Memory"), "step 2.*the loss.*attribute"),
        (create_job(module_class="LateHook"), "step 1.*gradient of 'first.linear.weight'.*hook"),
        (create_job(models.GlobalNorm), "step 1.*new value of 'first.linear.weight'.*optimizer"),
    ],
)
def test_new_job_and_update_are_refused_with_the_cause(job, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(job)
    current = build_manifest(create_job())
    with pytest.raises(InvalidInputError, match=message):
        build_revised_manifest(current, job)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only its output is compared")
def test_large_model_with_a_wrong_gradient_is_refused(monkeypatch):
    monkeypatch.setattr("livestage.compute.check.acceptance.MAX_TRAINED_STATE_BYTES", 0)
    with pytest.raises(InvalidInputError):
        build_manifest(create_job(module_class="LateHook"))
