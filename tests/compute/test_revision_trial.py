"""The image that a revision's trial loaded has no effect on the state after the switch."""

import pytest
import torch

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.step.shard_state import encode_shard_state
from tests.compute.composed import create_batch
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import create_configured_job
from tests.compute.settings_models import Configured


class PeriodicSchedule(Configured):
    def create_scheduler(self, optimizer):
        period = self.options["period"]
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda count: (1 + count % period) / period)


@pytest.mark.parametrize("trial_step", range(1, 5))
def test_shard_state_does_not_depend_on_the_trial_image(trial_step):
    pipeline = LocalPipeline(create_configured_job(PeriodicSchedule, period=5))
    job = create_configured_job(PeriodicSchedule, period=7)
    standby, fresh = (TorchStageExecutor(job, 0, revision_number=1) for _ in range(2))
    for step in range(1, 5):
        pipeline.run_step(create_batch(step))
        if step == trial_step:
            standby.load(pipeline.executors[0].capture())
    shard_states = []
    for executor in (standby, fresh):
        executor.load(pipeline.executors[0].capture())
        state = executor.built.state
        shard_states.append(encode_shard_state(state, state.attributes.capture()))
    assert shard_states[0] == shard_states[1]
