"""An optimizer that counts its steps, in a stage that an update unfreezes."""

import pytest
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
