"""`create_optimizer` and its hooks work on the user's own module."""

import copy
from collections import OrderedDict

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.protocol.job import LegacyRevision
from tests.compute import split_models as models
from tests.compute.components import Dense
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import PlainTraining, update_pipeline
from tests.compute.split_jobs import BATCHES, create_job


class Scaled(models.Pair):
    def __init__(self):
        super().__init__()
        self.activation = nn.LeakyReLU(0.5)
        self.register_buffer("scale", torch.ones(()))
        self.register_buffer("offset", torch.zeros(()))

    def forward(self, values):
        return self.second(self.activation(self.first(values * self.scale))) + self.offset


class RootEdits(models.Split):
    def build_module(self):
        return Scaled()

    def create_optimizer(self, module):
        average = copy.deepcopy(module.state_dict())

        def edit_module(*arguments):
            module.scale, module.offset = module.scale * 0.9, module.offset + 0.1
            for name, parameter in module.named_parameters():
                average[name] = average[name].lerp(parameter.detach(), 0.5)
                parameter.data.clamp_(max=average[name].max())

        optimizer = super().create_optimizer(module)
        optimizer.register_step_post_hook(edit_module)
        return optimizer


class BufferedGate(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("temperature", torch.ones(()))

    def forward(self, values):
        return super().forward(values / self.temperature)


class NamedSequence(models.Sequence):
    def build_unsplit(self):
        return nn.Sequential(OrderedDict(first=BufferedGate(), second=BufferedGate()))

    def create_optimizer(self, module):
        models.GradientHooks.create_optimizer(self, module)
        optimizer = torch.optim.SGD(models.create_layer_groups(module), lr=0.05)
        optimizer.register_step_post_hook(lambda *_: [layer.temperature.mul_(0.7) for layer in module])
        return optimizer


class Scheduled(models.Split):
    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)


class TrainableOnly(Scheduled):
    def create_optimizer(self, module):
        return torch.optim.SGD([item for item in module.parameters() if item.requires_grad], 0.1)


class GroupPerModule(Scheduled):
    build_module = RootEdits.build_module

    def create_optimizer(self, module):
        return torch.optim.SGD([{"params": item.parameters(False)} for item in module.modules()], 0.1)


UPGRADED_JOBS = [
    create_job(Scheduled, module_class="FrozenStart"),
    create_job(Scheduled, module_class="FrozenStart", optimizer="adamw"),
    create_job(TrainableOnly, module_class="FrozenStart"),
    create_job(GroupPerModule),
    create_job(models.RateByName),
]


@pytest.mark.parametrize("job", [create_job(RootEdits), create_job(NamedSequence), *UPGRADED_JOBS])
def test_optimizer_trains_as_unsplit(tmp_path, job):
    assert_equals_unsplit(pipeline := start_pipeline(job), BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES[:4], tmp_path)


@pytest.mark.parametrize("job", UPGRADED_JOBS)
def test_upgraded_job_trains_as_unsplit(tmp_path, job):
    pipeline = LocalPipeline(replace(start_pipeline(job).job, compute_version=UNSET, build_version=UNSET))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    for index, batch in enumerate(BATCHES):
        if index == 2:
            update_pipeline(pipeline, 1, LegacyRevision(0, {}))
        pipeline.run_step(batch)
        plain.run_step(batch)
    plain.assert_same_weights(pipeline, tmp_path)
