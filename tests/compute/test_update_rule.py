"""Every stage runs the whole model's update, with the other stages' parameters on the meta device."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import split_sequential
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import WIDTH
from tests.compute.composed import (
    Composed,
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline

BATCHES = [create_batch(seed) for seed in range(7)]


def list_parameters(optimizer):
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def divide_by_the_count(optimizer):
    parameters = [item for item in list_parameters(optimizer) if item.grad is not None]
    for parameter in parameters:
        parameter.mul_(1 - 1 / (len(parameters) + sum(item.numel() for item in parameters) / 100))


def halve_in_turn(optimizer):
    parameters = list_parameters(optimizer)
    parameters[optimizer.step_count % len(parameters)].mul_(0.5)


def halve_at_a_step_of_the_first_parameter(optimizer):
    if optimizer.state[list_parameters(optimizer)[0]]["step"].item() % 2 == 0:
        torch._foreach_mul_(list_parameters(optimizer), 0.5)


def normalize_each_layer(optimizer):
    parameters = list_parameters(optimizer)
    for weight, bias in zip(parameters[::2], parameters[1::2], strict=True):
        bias.div_(weight.norm() + torch.ones(WIDTH))


def normalize_all_layers(optimizer):
    norm = torch.stack(torch._foreach_norm(list_parameters(optimizer))).sum()
    torch._foreach_div_(list_parameters(optimizer), norm)


def store_a_global_norm(optimizer):
    parameters = list_parameters(optimizer)
    optimizer.state[parameters[0]]["norm"] = sum(item.norm() for item in parameters)


def sum_in_place(optimizer):
    total = torch.zeros(())
    for parameter in list_parameters(optimizer):
        total += parameter.norm()


def catch_a_read(optimizer):
    try:
        optimizer.norms = [item.norm().tolist() for item in list_parameters(optimizer)]
    except Exception:
        return


def count_own_parameters(optimizer):
    optimizer.param_groups[0]["lr"] /= sum(
        item.numel() for item in list_parameters(optimizer) if not item.is_meta
    )


class LateCode(Composed):
    """From step 5, which `check` does not reach, a hook calls the function `action`."""

    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, action):
        super().__init__()
        self.action = action

    def build_unsplit(self):
        return self.build_stage(0, 1)

    def build_stage(self, stage, stage_count):
        return split_sequential([lambda: nn.Linear(WIDTH, WIDTH)] * 4, stage, stage_count)

    def compute_loss_weight(self, batch):
        return len(batch["target"])

    def create_optimizer(self, module):
        @torch.no_grad()
        def run_action(optimizer, *_):
            optimizer.step_count += 1
            if optimizer.step_count >= 5:
                globals()[self.action](optimizer)

        optimizer = torch.optim.Adam(module.parameters(), lr=0.01, eps=1e-3)
        optimizer.step_count = 0
        optimizer.register_step_post_hook(run_action)
        return optimizer


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize(
    "action",
    [divide_by_the_count, halve_in_turn, halve_at_a_step_of_the_first_parameter, normalize_each_layer],
)
def test_update_has_the_counts_and_positions_of_the_unsplit_model(tmp_path, action, shard_count):
    job = replace(create_job(LateCode, action=action.__name__), data_parallel_size=shard_count)
    assert_equals_unsplit(pipeline := start_pipeline(job), BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize(
    ("action", "message"),
    [
        (normalize_all_layers, "combines values of several stages"),
        (sum_in_place, "combines values of several stages"),
        (store_a_global_norm, "the state of '0.weight' depends on another stage"),
        (catch_a_read, "tolist reads a value of a parameter into Python"),
        (count_own_parameters, "rule 'schedule': a rate or a counter"),
    ],
)
def test_value_of_another_stage_halts_the_step(action, message):
    pipeline = LocalPipeline(create_job(LateCode, action=action.__name__))
    with pytest.raises(InvalidInputError, match=message):
        for batch in BATCHES:
            pipeline.run_step(batch)
    assert pipeline.step == 4 + (action is count_own_parameters)


def test_update_ends_a_halt_of_the_schedule_rule():
    pipeline = LocalPipeline(create_job(LateCode, action="count_own_parameters"))
    for batch in BATCHES[:5]:
        pipeline.run_step(batch)
    update_pipeline(pipeline, action="halve_in_turn")
    for batch in BATCHES[5:]:
        pipeline.run_step(batch)
    assert len({item.built.state.optimizer.groups[0]["lr"] for item in pipeline.executors}) == 1


class TemperatureLayer(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.temperature = 2.0

    def forward(self, values):
        return super().forward(values) / self.temperature


def lower_temperature(optimizer):
    for layer in optimizer.list_layers():
        layer.temperature = 0.5


class LateAssignment(LateCode):
    def build_stage(self, stage, stage_count):
        return split_sequential([TemperatureLayer] * 4, stage, stage_count)

    def create_optimizer(self, module):
        optimizer = super().create_optimizer(module)
        optimizer.list_layers = lambda: [item for item in module.modules() if type(item) is TemperatureLayer]
        return optimizer


@pytest.mark.parametrize("shard_count", [1, 2])
def test_update_ends_the_halt_after_a_hook_assigned_an_attribute(shard_count):
    job = replace(create_job(LateAssignment, action="lower_temperature"), data_parallel_size=shard_count)
    pipeline = start_pipeline(job)
    with pytest.raises(InvalidInputError, match=r"rule 'state': .*temperature"):
        for batch in BATCHES:
            pipeline.run_step(batch)
    for executor in pipeline.executors:
        executor.abort_step()
    committed_step = pipeline.step
    update_pipeline(pipeline, action="halve_in_turn")
    for batch in BATCHES[committed_step:]:
        pipeline.run_step(batch)
    assert committed_step == 4


def add_noise(optimizer):
    for parameter in list_parameters(optimizer):
        optimizer.state[parameter]["noise"] = torch.randn_like(parameter)
    optimizer.param_groups[0]["lr"] = 0.01 * torch.rand(()).item()


def test_stages_draw_one_rate_but_different_noise():
    pipeline = LocalPipeline(create_job(LateCode, 4, action="add_noise"))
    for batch in BATCHES:
        pipeline.run_step(batch)
    optimizers = [executor.built.state.optimizer for executor in pipeline.executors]
    assert len({item.groups[0]["lr"] for item in optimizers}) == 1
    assert len({item.state[next(iter(item.names))]["noise"].sum().item() for item in optimizers}) == 4


class ListedMomentum(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.averages = [None] * len(self.param_groups[0]["params"])

    @torch.no_grad()
    def step(self):
        for index, parameter in enumerate(self.param_groups[0]["params"]):
            if self.averages[index] is None:
                self.averages[index] = torch.zeros_like(parameter)
            parameter -= self.averages[index].lerp_(parameter.grad, 0.1)


class ListedState(LateCode):
    def create_optimizer(self, module):
        return ListedMomentum(module.parameters())


class LocalListedState(ListedState):
    is_update_stage_local = True


def test_state_in_a_list_trains_as_unsplit(tmp_path):
    assert_equals_unsplit(pipeline := start_pipeline(create_job(ListedState, action="")), BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


def test_upgrade_of_state_in_a_list_needs_the_declaration(tmp_path):
    job = replace(create_job(ListedState, action=""), compute_version=2)
    upgraded, undisturbed = LocalPipeline(job), LocalPipeline(job)
    for pipeline in (upgraded, undisturbed):
        pipeline.run_step(BATCHES[0])
    executors = upgraded.executors
    with pytest.raises(
        InvalidInputError, match=r"optimizer\.averages by the position.*is_update_stage_local"
    ):
        update_pipeline(upgraded)
    upgraded.job, upgraded.executors = create_job(LocalListedState, action=""), executors
    update_pipeline(upgraded)
    assert upgraded.run_step(BATCHES[1]) == undisturbed.run_step(BATCHES[1])
    torch.testing.assert_close(
        upgraded.load_weights(tmp_path), undisturbed.load_weights(tmp_path), rtol=0, atol=0
    )
