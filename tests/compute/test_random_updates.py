"""An optimizer that draws random numbers must not combine the gradients of several stages."""

import random

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.split_jobs import create_job
from tests.compute.split_models import Sequence


def add_noise(kind, parameters):
    if kind == "flat":
        sizes = [item.numel() for item in parameters]
        for parameter, noise in zip(parameters, torch.randn(sum(sizes)).split(sizes), strict=True):
            parameter.grad += noise.view_as(parameter)
    elif kind == "choice":
        random.choice(parameters).grad = None
    elif kind == "threshold":  # The draw count depends on the gradients.
        for gradient in (item.grad for item in parameters):
            mask = gradient.abs() < 0.01
            gradient[mask] += torch.randn(int(mask.sum()))
    elif kind == "numpy":
        for parameter in parameters:
            parameter.grad += torch.from_numpy(np.random.normal(size=parameter.shape))
    else:
        for parameter in parameters:
            parameter.grad += torch.randn_like(parameter)


class Model(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, noise, clip):
        super().__init__()
        self.noise, self.clip = noise, clip

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())

    def create_optimizer(self, module):
        def edit_gradients(*_):
            groups = [list(layer.parameters()) for layer in module.children()]
            for group in groups if self.clip == "layer" else [parameters]:
                norm = nn.utils.clip_grad_norm_(group, 1e30 if self.clip == "assert" else 50)
                assert self.clip != "assert" or norm < 1e4
            add_noise(self.noise, parameters)

        optimizer = torch.optim.SGD(parameters := list(module.parameters()), lr=1e-3)
        optimizer.register_step_pre_hook(edit_gradients)
        return optimizer

    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(1, step / 500))


@pytest.mark.parametrize("noise", ["torch", "numpy", "flat", "threshold"])
def test_global_clip_of_a_random_update_is_refused(noise):
    with pytest.raises(InvalidInputError, match="combines values of several stages"):
        build_manifest(create_job(Model, noise=noise, clip="global"))


class LocalModel(Model):
    is_update_stage_local = True


@pytest.mark.parametrize("noise", ["torch", "flat", "choice", "numpy"])
def test_random_update_of_each_layer_is_accepted(noise):
    build_manifest(create_job(Model, noise=noise, clip="layer"))


@pytest.mark.parametrize(("noise", "clip"), [("torch", "assert"), ("threshold", "layer")])
def test_update_that_reads_its_gradients_needs_the_declaration(noise, clip):
    with pytest.raises(InvalidInputError, match="is_update_stage_local = True"):
        build_manifest(create_job(Model, noise=noise, clip=clip))
    build_manifest(create_job(LocalModel, noise=noise, clip=clip))


class TiedModel(ModuleModel, Model):
    source_modules = Model.source_modules

    def build_module(self):
        module = self.build_unsplit()
        module[1].linear.weight = module[0].linear.weight
        return module


def test_global_clip_is_refused_if_the_first_parameter_is_tied():
    job = replace(create_job(TiedModel, noise="torch", clip="global"), split_points=("1",))
    with pytest.raises(InvalidInputError, match="combines values of several stages"):
        build_manifest(job)


def test_global_clip_above_max_gradient_norm_needs_the_declaration():
    build_manifest(replace(create_job(LocalModel, noise="torch", clip="global"), max_gradient_norm=1.0))
