"""Models with state that belongs to no single layer."""

import functools

import torch
from torch import nn

from tests.compute import components, settings_models, sharded
from tests.compute.composed import Composed


class CountingModel(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self):
        super().__init__()
        self.counter = nn.Module()
        self.counter.register_buffer("step_count", torch.tensor(0))

    def compute_loss(self, output, batch):
        self.counter.step_count += 1
        return super().compute_loss(output, batch) / self.counter.step_count.clone()


class ScaledSGD(torch.optim.SGD):
    def step(self):
        for group in self.param_groups:
            assert len(group["param_names"]) == len(group["params"])
            for parameter in group["params"]:
                parameter.grad *= group["scale"]
        super().step()


class GroupedModel(Composed):
    """The number and the order of its parameter groups depend on the split. The last layer has no state."""

    def build_unsplit(self):
        return super().build_unsplit()[:-1].append(nn.Identity())

    def create_optimizer(self, module):
        groups = [
            {"params": list(layer.named_parameters(name)), "scale": 1 + int(name)}
            for name, layer in module.named_children()
            if list(layer.parameters())
        ]
        return ScaledSGD(groups, lr=0.01, momentum=0.9)


class NormalizedSGD(torch.optim.Optimizer):
    """AdaGrad-Norm. Like Prodigy and D-Adaptation, it keeps a sum over all parameters in their group."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr, "squared_norm": 0.0})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            group["squared_norm"] += sum(float(item.grad.square().sum()) for item in group["params"])
            for parameter in group["params"]:
                parameter -= group["lr"] * parameter.grad / (1 + group["squared_norm"]) ** 0.5


class GroupStatisticModel(Composed):
    is_update_stage_local = True

    def create_optimizer(self, module):
        return NormalizedSGD(module.parameters(), lr=0.1)


class IndexedOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.averages = [torch.zeros_like(parameter) for parameter in self.param_groups[0]["params"]]

    @torch.no_grad()
    def step(self):
        for parameter, average in zip(self.param_groups[0]["params"], self.averages, strict=True):
            parameter -= average.lerp_(parameter.grad, 0.1)


class IndexedOptimizerModel(Composed):
    def create_optimizer(self, module):
        return IndexedOptimizer(module.parameters())


class StageBufferModel(Composed):
    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        module.register_buffer("stage_index", torch.tensor(stage), persistent=False)
        return module


SCHEDULERS = {
    "sequential": functools.partial(settings_models.SCHEDULERS["sequential"], gamma=0.5),
    **{name: components.SCHEDULERS[name] for name in ("restarts", "chained", "plateau")},
    "nested": lambda optimizer: torch.optim.lr_scheduler.SequentialLR(
        optimizer, [components.SCHEDULERS[name](optimizer) for name in ("chained", "restarts")], [4]
    ),
}


class ScheduledBlocks(sharded.Unmodified):
    source_modules = (__name__, settings_models.__name__, *sharded.Unmodified.source_modules)

    def create_scheduler(self, optimizer):
        return SCHEDULERS[self.scheduler](optimizer)
