"""A stage whose state has no count of updates does not count the steps that a rollback discarded."""

import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.executor import TorchStageExecutor
from tests.compute.composed import Composed, create_batch, create_job
from tests.compute.pipeline import LocalPipeline


class DecayingModel(Composed):
    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), lr=0.01)

    def create_scheduler(self, optimizer):
        return (
            None if self.scheduler == "none" else torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, 50)
        )


def test_added_scheduler_starts_at_the_restored_step():
    job = create_job(DecayingModel, 1, 1)
    pipeline = LocalPipeline(replace(job, compute_version=UNSET))
    for seed in range(10):
        pipeline.run_step(create_batch(seed))
    executor = TorchStageExecutor(replace(job, options={"scheduler": "linear"}), 0, revision_number=1)
    executor.load(pipeline.executors[0].capture())
    pipeline.executors, pipeline.step = [executor], 41
    spec = pipeline.create_spec(batch := create_batch(10))
    spec = replace(spec, plan=replace(spec.full_plan, discarded_step_count=31))
    executor.apply(pipeline.run_passes(spec, batch)[0])
    assert executor.built.state.optimizer.scheduler.last_epoch == 11
