"""The state of an optimizer whose layers an update freezes or unfreezes."""

import pytest
import safetensors.torch
import torch

from livestage.compute.model import split_sequential
from tests.compute.components import Dense
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline
from tests.compute.test_schedule_continuity import FIRST_BATCHES, Configured, create_configured_job, run_steps


class CountingSGD(torch.optim.SGD):
    def step(self):
        self.param_groups[0]["step_count"] = self.param_groups[0].get("step_count", 0) + 1
        super().step()


class Model(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_stage(self, stage, stage_count):
        layers = [lambda: Dense().requires_grad_(not self.options["is_frozen"]), Dense]
        return split_sequential(layers, stage, stage_count)

    def create_optimizer(self, module):
        return CountingSGD(module.parameters(), lr=0.1)

    def create_scheduler(self, optimizer):
        return None


_OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a frozen stage omits step()")


@pytest.mark.parametrize("is_frozen", [False, pytest.param(True, marks=_OPEN_BUG)])
def test_optimizer_of_an_unfrozen_stage_has_counted_every_step(is_frozen):
    pipeline = LocalPipeline(create_configured_job(Model, 2, False, is_frozen=is_frozen))
    run_steps(FIRST_BATCHES, pipeline)
    update_pipeline(pipeline, 1, is_frozen=False)
    pipeline.run_step(FIRST_BATCHES[0])
    counts = [item.built.state.optimizer.groups[0]["step_count"] for item in pipeline.executors]
    assert counts == [len(FIRST_BATCHES) + 1] * 2


class AdamModel(Model):
    def create_optimizer(self, module):
        return torch.optim.AdamW(module.parameters())


_LOST_MOMENTS = pytest.mark.xfail(strict=True, raises=KeyError, reason="the image omits them")


@pytest.mark.parametrize("stage_count", [2, pytest.param(1, marks=_LOST_MOMENTS)])
def test_frozen_layer_keeps_its_adam_moments(tmp_path, stage_count):
    def read_moments():
        tensors = safetensors.torch.load(pipeline.export(tmp_path / "state", full_state=True).read_bytes())
        return tensors["livestage/optimizer/exp_avg/0.linear.weight"]

    pipeline = LocalPipeline(create_configured_job(AdamModel, stage_count, False, is_frozen=False))
    run_steps(FIRST_BATCHES, pipeline)
    expected = read_moments()
    update_pipeline(pipeline, 1, is_frozen=True)
    pipeline.run_step(FIRST_BATCHES[0])
    update_pipeline(pipeline, 2, is_frozen=False)
    pipeline.run_step(FIRST_BATCHES[0], is_skipped=True)
    assert expected.any() and torch.equal(read_moments(), expected)
