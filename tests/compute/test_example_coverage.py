"""Differences from the unsplit model that neither the example batch nor the first steps show."""

import numpy as np
import pytest
import torch
from torch import nn

from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.split_jobs import BATCHES, create_job
from tests.support.training_loop_model import Base


class LayerSchedule(Base):
    source_modules = (__name__, *Base.source_modules)

    def create_optimizer(self, module):
        groups = [{"params": layer.parameters(), "name": name} for name, layer in module.named_children()]
        return torch.optim.SGD(groups, lr=0.1)

    def create_scheduler(self, optimizer):
        def create_schedule(index, group):
            is_first = index == 0 if self.kind == "position" else group["name"] == "0"
            return lambda step: 0.1 if is_first and step >= 5 else 1.0

        schedules = [create_schedule(*item) for item in enumerate(optimizer.param_groups)]
        return torch.optim.lr_scheduler.LambdaLR(optimizer, schedules)


@pytest.mark.parametrize("kind", ["position", "name"])
def test_late_schedule_by_position_trains_as_unsplit(tmp_path, kind):
    assert_equals_unsplit(start_pipeline(create_job(LayerSchedule, kind=kind)), BATCHES * 2, tmp_path)


class ImputingLayer(Dense):
    def forward(self, values):
        is_observed = values != 0
        mean = values.sum(0) / is_observed.sum(0).clamp_min(1)
        return super().forward(torch.where(is_observed, values, mean))


class MaskedValues(Base):
    """Its `compute_loss_weight` counts rows, which is wrong for the loss over the observed labels."""

    source_modules = (__name__, *Base.source_modules)

    def __init__(self, kind, is_example_masked):
        super().__init__(kind)
        self.is_example_masked = is_example_masked
        self.loss = "masked" if kind == "weight" else "squared"

    def build_unsplit(self):
        return nn.Sequential(ImputingLayer() if self.kind == "imputation" else Dense(), Dense())

    def create_example_batch(self):
        batch = create_masked_batch(0)
        if not self.is_example_masked:
            batch["features"] = create_batch(0, 12)["features"]
            batch["labels"] = batch["features"].argmax(2)
        return batch


def create_masked_batch(seed):
    batch = create_batch(seed, 12)
    batch["labels"][:, 0] = 1
    batch["features"] = np.where(batch["labels"][..., None] < 0, 0, batch["features"])
    return batch


@pytest.mark.parametrize("is_example_masked", [False, True])
@pytest.mark.parametrize("kind", ["weight", "imputation"])
def test_effect_of_masked_values_is_refused_with_shards(kind, is_example_masked):
    job = create_job(MaskedValues, 4, 2, kind=kind, is_example_masked=is_example_masked)
    message = (
        "compute_loss_weight gives" if kind == "weight" else "sum in ImputingLayer.forward .* combines rows"
    )
    with pytest.raises(InvalidInputError, match=message):
        start_pipeline(job).run_step(create_masked_batch(1))


class OptimizerPair:
    def __init__(self, optimizers):
        self.optimizers = optimizers
        self.param_groups = [group for optimizer in optimizers for group in optimizer.param_groups]

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()

    def zero_grad(self):
        for optimizer in self.optimizers:
            optimizer.zero_grad()


class HeadOptimizer(Base):
    source_modules = (__name__, *Base.source_modules)

    def create_optimizer(self, module):
        optimizers = {
            name: torch.optim.SGD([{"params": layer.parameters(), "name": name}], lr=0.1)
            for name, layer in module.named_children()
        }
        self.head_optimizer = optimizers.get("1")
        return OptimizerPair(list(optimizers.values()))


class UnconditionalLoop(HeadOptimizer):
    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            for group in self.head_optimizer.param_groups:
                group.update(lr=0.01)
        return super().compute_loss(output, batch)


class ConditionalLoop(HeadOptimizer):
    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            for group in self.head_optimizer.param_groups:
                if group["name"] == "1":
                    group.update(lr=0.01)
        return super().compute_loss(output, batch)


@pytest.mark.parametrize("model", [UnconditionalLoop, ConditionalLoop])
def test_loop_of_the_loss_over_the_groups_of_the_head_optimizer_halts(tmp_path, model):
    pipeline = start_pipeline(create_job(model))
    with pytest.raises(InvalidInputError, match="compute_loss changes"):
        assert_equals_unsplit(pipeline, BATCHES, tmp_path)
