"""Stage 0 is wholly frozen, and `create_optimizer` omits frozen parameters."""

import pytest
import torch
from msgspec.structs import replace
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    FIRST_BATCHES,
    PlainTraining,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.support.optimizer_models import GroupDecayingSGD, GroupedModel


def list_trained_parameters(module):
    return [item for item in module.parameters() if item.requires_grad]


def create_groups(module, rates):
    trained = list_trained_parameters(module)
    groups = [
        {"params": [item for item in trained if item.ndim == rank], "lr": rate}
        for rank, rate in zip((2, 1), rates, strict=True)
    ]
    return [group for group in groups if group["params"]]


def start_runs(directory, model, is_frozen):
    job = create_configured_job(model, 2, False, is_frozen=is_frozen, kind="", weighs_loss=False)
    pipeline = LocalPipeline(job)
    plain_job = replace(job, options=job.options | {"is_frozen": False})
    plain = PlainTraining(plain_job, pipeline.load_weights(directory))
    plain.module[0].requires_grad_(not is_frozen)
    run_steps(FIRST_BATCHES, pipeline, plain)
    return pipeline, plain


class OptimizerWrapper:
    def __init__(self, inner):
        self.inner = inner

    @property
    def param_groups(self):
        return self.inner.param_groups

    def step(self):
        self.inner.step()


class WrappedAdamModel(GroupedModel):
    def create_optimizer(self, module):
        return OptimizerWrapper(torch.optim.AdamW(list_trained_parameters(module), lr=0.01))


@pytest.mark.parametrize("stage_count", [1, 3])
def test_new_split_keeps_the_wrapped_moments_of_a_frozen_stage(tmp_path, stage_count):
    pipeline, plain = start_runs(tmp_path, WrappedAdamModel, is_frozen=False)
    update_pipeline(pipeline, is_frozen=True)
    plain.module[0].requires_grad_(False)
    run_steps(FIRST_BATCHES, pipeline, plain)
    pipeline = start_successor(tmp_path, pipeline, stage_count, model=WrappedAdamModel, is_frozen=False)
    plain.module[0].requires_grad_(True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


class ClassSelectingModel(GroupedModel):
    def create_optimizer(self, module):
        trained = list_trained_parameters(module)
        return (GroupDecayingSGD if trained else torch.optim.SGD)(trained, lr=0.1)


def test_unfreezing_with_another_class_continues_the_rate(tmp_path):
    pipeline, plain = start_runs(tmp_path, ClassSelectingModel, is_frozen=True)
    update_pipeline(pipeline, is_frozen=False)
    plain.module[0].requires_grad_(True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


class PlateauModel(GroupedModel):
    def create_optimizer(self, module):
        return torch.optim.SGD(create_groups(module, (0.1, 0.05)), lr=0.001)

    def create_scheduler(self, optimizer):
        return ReduceLROnPlateau(optimizer, factor=0.1, patience=0, threshold=0.99, min_lr=0.02)


@pytest.mark.parametrize("starts_frozen", [False, True])
def test_unfrozen_groups_have_the_minimum_rate_of_a_plateau(starts_frozen):
    pipeline = LocalPipeline(create_configured_job(PlateauModel, 2, False, is_frozen=starts_frozen))
    for number, is_frozen in enumerate((True, False), 1):
        run_steps(FIRST_BATCHES, pipeline)
        update_pipeline(pipeline, number, is_frozen=is_frozen)
    rates = [[group["lr"] for group in item.built.state.optimizer.groups] for item in pipeline.executors]
    assert rates == [pytest.approx([0.02, 0.02])] * 2


class UnfreezingSchedule(LRScheduler):
    def get_lr(self):
        return [group["lr"] for group in self.optimizer.param_groups]

    def step(self):
        super().step()
        if self.last_epoch == len(FIRST_BATCHES) and (parameters := self.optimizer.frozen_parameters):
            rate = self.optimizer.param_groups[1]["lr"]
            self.optimizer.add_param_group(
                {"params": [item.requires_grad_() for item in parameters], "lr": rate}
            )


class UnfreezingModel(GroupedModel):
    def create_optimizer(self, module):
        optimizer = torch.optim.SGD(create_groups(module, (0.1, 0.1)), lr=0.1)
        optimizer.frozen_parameters = [item for item in module.parameters() if not item.requires_grad]
        return optimizer

    def create_scheduler(self, optimizer):
        return UnfreezingSchedule(optimizer)


def test_scheduler_that_reads_a_second_group_unfreezes_its_stage(tmp_path):
    job = create_configured_job(UnfreezingModel, 2, False, is_frozen=True, weighs_loss=False)
    pipeline = LocalPipeline(job)
    plain = PlainTraining(job, pipeline.load_weights(tmp_path))
    run_steps([*FIRST_BATCHES, *FIRST_BATCHES], pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)
