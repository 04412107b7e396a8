"""Models whose options are settings of optimizers, schedulers and layers that also keep running values."""

import random

import torch
from torch import nn
from torch.optim import lr_scheduler, swa_utils

from livestage.compute.model import PipelineModel, split_sequential
from tests.compute.components import WIDTH
from tests.compute.composed import create_batch


class DecayingSGD(torch.optim.SGD):
    def step(self):
        super().step()
        for group in self.param_groups:
            group["lr"] *= 0.9


class HistorySGD(torch.optim.SGD):
    """Its state has a dict whose order matters, and an initial item with a string key."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.state["shared"] = {"count": 0}

    def step(self):
        self.state["shared"]["count"] += 1
        for parameter in self.param_groups[0]["params"]:
            factors = self.state[parameter].setdefault("factors", {})
            factors[7 + self.state["shared"]["count"]] = 1 / self.state["shared"]["count"]
            parameter.grad *= sum(index * factor for index, factor in enumerate(factors.values()))
        super().step()


class NoamWrapper:
    def __init__(self, optimizer, factor):
        self.optimizer, self.factor, self.step_count = optimizer, factor, 0

    def step(self):
        self.step_count += 1
        for group in self.optimizer.param_groups:
            group["lr"] = self.factor * min(self.step_count**-0.5, self.step_count * 5**-1.5)
        self.optimizer.step()


def create_groups(parameters, scale):
    return [{"params": parameters[::2], "lr_scale": scale}, {"params": parameters[1::2], "lr_scale": 1.0}]


def create_growing_optimizer(parameters, rate, decay, scale):
    optimizer = torch.optim.AdamW([{"params": parameters[::2]}], rate, eps=1e-3, weight_decay=decay)

    def add_group(optimizer, *arguments):
        if optimizer.state[parameters[0]]["step"] == 2:
            optimizer.add_param_group({"params": parameters[1::2], "lr": 0.003})

    optimizer.register_step_post_hook(add_group)
    return optimizer


OPTIMIZERS = {
    "adamw": lambda items, rate, decay, scale: torch.optim.AdamW(
        create_groups(items, scale), rate, eps=1e-3, weight_decay=decay
    ),
    "tensor_rate": lambda items, rate, decay, scale: torch.optim.AdamW(
        create_groups(items, scale), torch.tensor(rate), eps=1e-3, weight_decay=decay
    ),
    "sgd": lambda items, rate, decay, scale: torch.optim.SGD(
        create_groups(items, scale), rate, weight_decay=decay
    ),
    "decaying": lambda items, rate, decay, scale: DecayingSGD(
        create_groups(items, scale), rate, weight_decay=decay
    ),
    "history": lambda items, rate, decay, scale: HistorySGD(
        create_groups(items, scale), rate, weight_decay=decay
    ),
    "wrapped": lambda items, rate, decay, scale: NoamWrapper(
        torch.optim.AdamW(items, eps=1e-3, weight_decay=decay), rate
    ),
    "growing": create_growing_optimizer,
}
UNSCHEDULED_OPTIMIZERS = ("wrapped", "growing")


class PiecewiseConstant(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, factors):
        self.factors = factors
        super().__init__(optimizer)

    def get_lr(self):
        factor = [factor for start, factor in self.factors.items() if start <= self.last_epoch + 7][-1]
        groups = zip(self.base_lrs, self.optimizer.param_groups, strict=True)
        return [rate * factor * group["lr_scale"] for rate, group in groups]


class OmittedCounter(lr_scheduler.LRScheduler):
    call_count = 0

    def get_lr(self):
        self.call_count += 1
        return [rate / self.call_count for rate in self.base_lrs]

    def state_dict(self):
        return {"last_epoch": self.last_epoch}


def create_closure_schedule(optimizer, gamma):
    factor = 1.0

    def get_factor(position):
        nonlocal factor
        factor *= gamma if position % 3 == 2 else 1
        return factor

    return lr_scheduler.LambdaLR(optimizer, get_factor)


def create_resumed_schedule(optimizer, gamma):
    for group in optimizer.param_groups:
        group["initial_lr"] = group["lr"] * 1
    return lr_scheduler.MultiStepLR(optimizer, [102, 106, 150], gamma, last_epoch=99)


SCHEDULERS = {
    "none": lambda optimizer, gamma: None,
    "step": lambda optimizer, gamma: lr_scheduler.StepLR(optimizer, 2, gamma),
    "lambda": lambda optimizer, gamma: lr_scheduler.LambdaLR(optimizer, lambda position: gamma**position),
    "sequential": lambda optimizer, gamma: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.ExponentialLR(optimizer, gamma)], [3]
    ),
    "swa": lambda optimizer, gamma: swa_utils.SWALR(optimizer, 0.01 * gamma, 3),
    "piecewise": lambda optimizer, gamma: PiecewiseConstant(optimizer, {0: 1.0, 9: gamma, 10: gamma**2}),
    "omitted": lambda optimizer, gamma: OmittedCounter(optimizer),
    "closure": create_closure_schedule,
    "resumed": create_resumed_schedule,
}
"""Each is a function of the position."""


class Scale(nn.Module):
    """Has a buffer from an option, a random one, a trained one, and an annealed number."""

    def __init__(self, gain, temperature):
        super().__init__()
        self.register_buffer("gain", torch.full((WIDTH,), gain))
        self.register_buffer("offset", torch.randn(WIDTH) / 10)
        self.register_buffer("trained", torch.full((WIDTH,), gain))
        self.register_buffer("temperature", torch.tensor(temperature))

    def forward(self, hidden):
        self.temperature *= 0.9
        self.trained *= 0.99
        return hidden * self.gain * self.trained.clone() / (1 + self.temperature) + self.offset


class Configured(PipelineModel):
    source_modules = (__name__,)

    def __init__(self, **options):
        self.options = {
            "optimizer": "adamw",
            "scheduler": "none",
            "rate": 0.02,
            "decay": 0.0,
            "scale": 1.0,
            "gamma": 0.5,
            "gain": 1.0,
            "temperature": 1.0,
            "boundaries": None,
            "has_buffers": False,
            "weighs_loss": True,
            **options,
        }
        self.loss_warm_up = WarmUp()

    def build_unsplit(self):
        options = self.options
        layer = Scale(options["gain"], options["temperature"]) if options["has_buffers"] else WarmUp()
        return nn.Sequential(
            nn.Linear(WIDTH, WIDTH), nn.Tanh(), layer, nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
        )

    def build_stage(self, stage, stage_count):
        return split_sequential(self.build_unsplit(), stage, stage_count, self.options["boundaries"])

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        return batch["features"]

    def compute_loss(self, output, batch):
        loss = nn.functional.mse_loss(output, batch["target"])
        return loss + self.loss_warm_up(loss) if self.options["weighs_loss"] else loss

    def create_optimizer(self, module):
        settings = (self.options[name] for name in ("rate", "decay", "scale"))
        return OPTIMIZERS[self.options["optimizer"]](list(module.parameters()), *settings)

    def create_scheduler(self, optimizer):
        if self.options["scheduler"] == "random":
            return lr_scheduler.MultiplicativeLR(optimizer, lambda position: random.uniform(0.5, 1))
        if self.options["scheduler"] == "plateau":
            return lr_scheduler.ReduceLROnPlateau(optimizer, "min", 0.5, 1, 0.9)
        return SCHEDULERS[self.options["scheduler"]](optimizer, self.options["gamma"])


class WarmUp(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("call_count", torch.zeros(()))

    def forward(self, hidden):
        self.call_count += 1
        return hidden * (self.call_count / 10).clamp(max=1)


class Tied(Configured):
    def build_unsplit(self):
        module = super().build_unsplit()
        if self.options["tie"] == "parameter":
            module[4].weight = module[0].weight
        else:
            module[4].weight.data = module[0].weight.data
        return module


class Dropping(Configured):
    def build_unsplit(self):
        return super().build_unsplit().append(nn.Dropout(0.5)).eval()


class IntegerKeys(Configured):
    def create_optimizer(self, module):
        optimizer, kind = torch.optim.SGD(module.parameters(), 0.1), self.options["kind"]

        def scale_gradient(optimizer, *arguments):
            parameter = optimizer.param_groups[0]["params"][0]
            values = optimizer.state[0 if kind == "owner" else parameter]
            values[1] = values.get(1, 0) + 1
            if self.options.get("has_tensor"):
                values[-2] = parameter.grad = values.get(-2, 0) + parameter.grad
            parameter.grad = parameter.grad / values[1]

        optimizer.register_step_pre_hook(scale_gradient)
        return optimizer
