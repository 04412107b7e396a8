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
}
SCHEDULES = {
    "period": lambda optimizer: optimizer.step_count % 6 == 0,
    "milestones": lambda optimizer: optimizer.step_count in {6, 500},
    "weight": lambda optimizer: 9 < optimizer.param_groups[0]["params"][-1].abs().max() < 10,
}


class Pruned(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, action, schedule="period", path=None):
        super().__init__()
        self.action, self.schedule, self.path = action, schedule, path

    def create_optimizer(self, module):
        def run_action(optimizer, *arguments):
            optimizer.step_count += 1
            if SCHEDULES[self.schedule](optimizer):
                ACTIONS[self.action](module)
                if self.path:
                    torch.save(module.state_dict(), self.path)

        optimizer = torch.optim.SGD(module.parameters(), lr=0.05)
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
    ("model", "schedule"), [(Pruned, "period"), *((PrunedModule, name) for name in SCHEDULES)]
)
def test_late_global_pruning_is_refused(model, schedule):
    with pytest.raises(
        InvalidInputError, match=r"rule 'update'.*test_late_updates\.py:\d+.*is_update_stage_local"
    ):
        pipeline = start_pipeline(create_pruned_job(model, action="global", schedule=schedule))
        for seed in range(6):
            pipeline.run_step(create_batch(seed))


@pytest.mark.parametrize("model", [Pruned, PrunedModule])
@pytest.mark.parametrize("action", ["layer", "log"])
def test_late_code_that_combines_no_stages_trains_as_unsplit(model, action, tmp_path):
    pipeline = start_pipeline(create_pruned_job(model, action=action))
    assert_equals_unsplit(pipeline, [create_batch(seed) for seed in range(7)], tmp_path)


def test_check_does_not_run_the_hook_of_a_later_step(tmp_path):
    (path := tmp_path / "latest.pt").write_bytes(b"earlier weights")
    build_manifest(create_pruned_job(PrunedModule, action="layer", path=str(path)))
    assert path.read_bytes() == b"earlier weights"
