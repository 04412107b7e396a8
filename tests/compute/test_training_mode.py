"""Modules that are built in evaluation mode, as `from_pretrained` returns them."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.check.job_check import profile_job
from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel, PipelineModel, split_sequential
from livestage.protocol.job import JobConfig
from tests.compute.pipeline import LocalPipeline

BATCH = {"x": np.random.default_rng(0).random((8, 4), np.float32)}


class Sequential(PipelineModel):
    source_modules = (__name__,)

    def __init__(self, evaluated=(), frozen=()):
        self.evaluated, self.frozen = evaluated, frozen

    def build_module(self):
        blocks = [nn.Sequential(nn.Linear(4, 4), nn.Dropout(), nn.BatchNorm1d(4)) for _ in range(3)]
        root = nn.Sequential(*blocks)
        for name in self.evaluated:
            root.get_submodule(name).eval()
        for name in self.frozen:
            root.get_submodule(name).requires_grad_(False)
        return root

    def build_stage(self, stage, stage_count):
        return split_sequential(self.build_module(), stage, stage_count)

    def create_example_batch(self):
        return BATCH

    def get_inputs(self, batch):
        return batch["x"]

    def compute_loss(self, output, batch):
        return (output - batch["x"]).square().mean()


class Unmodified(Sequential, ModuleModel):
    build_stage = ModuleModel.build_stage


def create_job(model_class, **options):
    return JobConfig(name="mode", model=f"{__name__}:{model_class.__name__}", stage_count=2, options=options)


def train_step(config):
    pipeline = LocalPipeline(config)
    pipeline.run_step(BATCH)
    return pipeline.digests


@pytest.mark.parametrize("model_class", [Sequential, Unmodified])
@pytest.mark.parametrize("evaluated", ["", "1", "2.1"])
def test_new_job_trains_in_training_mode_and_released_job_keeps_its_bits(model_class, evaluated):
    config = build_manifest(create_job(model_class, evaluated=[evaluated])).config
    expected = train_step(replace(config, options={}))
    assert train_step(config) == expected
    released = train_step(replace(config, training_mode=UNSET))
    assert released != expected
    assert train_step(build_manifest(replace(config, training_mode=False)).config) == released


def test_check_names_frozen_modules_and_normalization_that_stay_in_evaluation_mode():
    profile = profile_job(create_job(Sequential, evaluated=["0.2", "1"], frozen=["1"]))
    assert [stage.evaluation_modules for stage in profile.stages] == [["0.2"], ["1"]]
