"""The images that an executor loaded earlier, as in a revision's trial, have no effect on its results."""

import pytest
from msgspec.structs import replace
from torch import nn
from torch.optim import lr_scheduler

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.state import schedule
from livestage.compute.state.object_graph import ObjectGraph
from tests.compute import settings_models
from tests.compute.composed import create_batch
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import create_configured_job, update_pipeline
from tests.compute.settings_models import Configured
from tests.compute.sharded import RowWeighted
from tests.support import observing_scheduler

PERIOD = 4
SWITCH_STEPS = (PERIOD, PERIOD + 1)
"""A periodic schedule has its initial rate at the first."""


class ResettingScheduler(lr_scheduler.LRScheduler):
    """Each period ends with new objects that equal the initial ones."""

    def __init__(self, optimizer, gamma):
        self.gamma, self.history, self.bounds = gamma, [], (0, PERIOD)
        super().__init__(optimizer)

    def get_lr(self):
        if (index := self.last_epoch % PERIOD) > 0:
            self.history.append(index)
        elif self.last_epoch > 0:
            self.history = []
        self.bounds = (index, PERIOD)
        return [rate * self.gamma ** len(self.history) for rate in self.base_lrs]


SCHEDULERS = {
    **settings_models.SCHEDULERS,
    "periodic": lambda optimizer, gamma: lr_scheduler.LambdaLR(optimizer, lambda n: gamma ** (n % PERIOD)),
    "cyclic": lambda optimizer, gamma: lr_scheduler.CyclicLR(optimizer, 0.01, gamma, PERIOD // 2),
    "restarts": lambda optimizer, gamma: lr_scheduler.CosineAnnealingWarmRestarts(
        optimizer, PERIOD, eta_min=gamma / 100
    ),
    "resetting": ResettingScheduler,
    "observing": lambda optimizer, gamma: observing_scheduler.ObservingScheduler(optimizer, "read_weight"),
}


class Scheduled(RowWeighted, Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_unsplit(self):
        return super().build_unsplit()[:2]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["target"])

    def create_scheduler(self, optimizer):
        create = SCHEDULERS.get(self.options["scheduler"])
        return create(optimizer, self.options["gamma"]) if create else super().create_scheduler(optimizer)


def start_pipeline(shard_count=1, **options):
    """Return the pipeline and the image of each step."""
    job = create_configured_job(Scheduled, stage_count=1, **options)
    pipeline = LocalPipeline(replace(job, data_parallel_size=shard_count, microbatch_count=shard_count))
    images = [pipeline.executors[0].capture()]
    for step in range(max(SWITCH_STEPS)):
        pipeline.run_step(create_batch(step))
        images.append(pipeline.executors[0].capture())
    return pipeline, images


def run_step_after_loads(pipeline, executor, images, steps):
    for step in steps:
        executor.load(images[step])
    pipeline.executors, pipeline.step = [executor], steps[-1]
    pipeline.run_step(create_batch(steps[-1]))
    return pipeline.results


@pytest.mark.parametrize(
    ("scheduler", "shard_count", "options"),
    [
        *((name, 2, {}) for name in (*SCHEDULERS, "random", "plateau")),
        *((name, 1, {}) for name in ("periodic", "resetting")),
        ("periodic", 2, {"optimizer": "tensor_rate"}),
        ("periodic", 2, {"is_legacy": True}),
    ],
)
def test_first_step_does_not_depend_on_the_trial_image(monkeypatch, scheduler, shard_count, options):
    monkeypatch.setattr(schedule, "CHECKPOINT_INTERVAL", 3)
    pipeline, images = start_pipeline(shard_count, scheduler=scheduler, **options)
    update_pipeline(pipeline, gamma=0.25)
    standby = pipeline.executors[0]
    for step in SWITCH_STEPS:
        fresh = TorchStageExecutor(pipeline.job, 0, revision_number=1)
        expected = run_step_after_loads(pipeline, fresh, images, [step])
        for trial_step in range(len(images)):
            assert run_step_after_loads(pipeline, standby, images, [0, trial_step, step]) == expected


def test_switch_repeats_no_checkpointed_step_of_the_trial(monkeypatch):
    monkeypatch.setattr(schedule, "CHECKPOINT_INTERVAL", 3)
    pipeline, images = start_pipeline(scheduler="step")
    update_pipeline(pipeline, gamma=0.25)
    positions, take_step = [], lr_scheduler.StepLR.step
    monkeypatch.setattr(
        lr_scheduler.StepLR, "step", lambda self: (take_step(self), positions.append(self.last_epoch))
    )
    pipeline.executors[0].load(images[5])
    assert positions == [4, 5]


@pytest.mark.parametrize(
    ("value", "is_changed"), [((0.0, (1,)), False), ((-0.0, (1,)), True), ((0.0, (True,)), True)]
)
def test_tuples_are_compared_by_value(value, is_changed):
    group = {"betas": (0.0, tuple(range(1, 2)))}
    graph = ObjectGraph({"group": group}, ())
    graph.extend_coverage()
    group["betas"] = value
    assert bool(graph.find_changes()) == is_changed
