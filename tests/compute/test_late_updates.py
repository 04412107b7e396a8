"""Optimizers that run code of the model only in some later steps."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel
from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import Composed, assert_equals_unsplit, create_batch, create_job, start_pipeline


def prune_together(parameters):
    threshold = nn.utils.parameters_to_vector(parameters).abs().quantile(0.3)
    for parameter in parameters:
        parameter.data.mul_(parameter.data.abs() > threshold)


def prune_each_layer(module):
    for layer in module.modules():
        if isinstance(layer, nn.Linear):
            prune_together(list(layer.parameters()))


ACTIONS = {
    "global": lambda module: prune_together(list(module.parameters())),
    "layer": prune_each_layer,
    "log": lambda module: print(nn.utils.parameters_to_vector(module.parameters()).norm()),
    "noise": lambda module: [item.data[item.data > 0.2].normal_() for item in module.parameters()],
}
SCHEDULES = {
    "period": lambda optimizer: optimizer.step_count % 6 == 0,
    "odd_period": lambda optimizer: optimizer.step_count % 1021 == 0,
    "window": lambda optimizer: 200 <= optimizer.step_count < 300,
    "state": lambda optimizer: next(iter(optimizer.state.values()))["step"] % 100 == 0,
    "weight": lambda optimizer: 9 < optimizer.param_groups[0]["params"][-1].abs().max() < 10,
}


class Pruned(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, action, schedule="period"):
        super().__init__()
        self.action, self.schedule = action, schedule

    def create_optimizer(self, module):
        def run_action(optimizer, *arguments):
            optimizer.step_count += 1
            if SCHEDULES[self.schedule](optimizer):
                ACTIONS[self.action](module)

        optimizer_class = torch.optim.Adam if self.schedule == "state" else torch.optim.SGD
        optimizer = optimizer_class(module.parameters(), lr=0.05)
        optimizer.step_count = 0
        optimizer.register_step_post_hook(run_action)
        return optimizer


class PrunedModule(ModuleModel, Pruned):
    def build_module(self):
        return self.build_unsplit()


def create_pruned_job(model, **options):
    job = create_job(model, **options)
    return replace(job, split_points=("1", "2")) if model is PrunedModule else job


@pytest.mark.parametrize(
    ("model", "schedule"),
    [(Pruned, "period"), *((PrunedModule, name) for name in SCHEDULES if name != "weight")],
)
def test_late_global_pruning_is_refused(model, schedule):
    with pytest.raises(InvalidInputError, match=r"after \d+ steps, the update of .* several stages"):
        build_manifest(create_pruned_job(model, action="global", schedule=schedule))


@pytest.mark.parametrize("model", [Pruned, PrunedModule])
@pytest.mark.parametrize("action", ["layer", "log"])
def test_late_code_that_combines_no_stages_trains_as_unsplit(model, action, tmp_path):
    pipeline = start_pipeline(create_pruned_job(model, action=action))
    assert_equals_unsplit(pipeline, [create_batch(seed) for seed in range(7)], tmp_path)


def test_late_random_draws_are_accepted():
    build_manifest(create_pruned_job(PrunedModule, action="noise"))


@pytest.mark.xfail(strict=True, reason="no counter that `check` can extrapolate starts the pruning")
def test_global_pruning_that_a_weight_starts_is_refused():
    with pytest.raises(InvalidInputError, match="several stages"):
        build_manifest(create_pruned_job(PrunedModule, action="global", schedule="weight"))
