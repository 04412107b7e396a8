"""Small user models. Each exercises something that pipeline implementations get wrong."""

import functools
import io
import itertools
import math
import random

import numpy as np
import torch
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential
from livestage.protocol.job import BUILD_VERSION, COMPUTE_VERSION, JobConfig

WIDTH = 12


class DelayedSgd(torch.optim.Optimizer):
    """Moves a state tensor from one key to another, and keeps a Python number per parameter."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state["count"] = state.get("count", 0) + 1
            parameter -= self.param_groups[0]["lr"] / state["count"] * state.get("older", parameter.grad)
            state["older"], state["newer"] = state.get("newer", parameter.grad), parameter.grad.clone()


OPTIMIZERS = {
    "delayed": DelayedSgd,
    "adamw": functools.partial(torch.optim.AdamW, lr=0.01, eps=1e-3),
    "adam": functools.partial(torch.optim.Adam, lr=0.01, eps=1e-3, weight_decay=0.1),
    "amsgrad": functools.partial(torch.optim.Adam, lr=0.01, eps=1e-3, amsgrad=True),
    "sgd": functools.partial(torch.optim.SGD, lr=0.1, momentum=0.9),
    "adagrad": functools.partial(torch.optim.Adagrad, lr=0.05, eps=1e-3),
}
SCHEDULERS = {
    "warmup": lambda optimizer: torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min(1, (step + 1) / 8)
    ),
    "milestones": lambda optimizer: torch.optim.lr_scheduler.MultiStepLR(optimizer, [2, 5], 0.5),
    "chain": lambda optimizer: torch.optim.lr_scheduler.SequentialLR(
        optimizer,
        [
            torch.optim.lr_scheduler.LinearLR(optimizer, total_iters=3),
            torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20),
        ],
        [3],
    ),
}


def create_job(
    model="Regressor", stage_count=3, microbatch_count=3, max_gradient_norm=None, seed=7, **options
):
    return JobConfig(
        compute_version=COMPUTE_VERSION,
        build_version=BUILD_VERSION,
        name="test",
        model=f"{__name__}:{model}",
        stage_count=stage_count,
        microbatch_count=microbatch_count,
        max_gradient_norm=max_gradient_norm,
        seed=seed,
        options=options,
    )


def create_batch(seed, row_count=8, length=5):
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, length, 4), np.float32)
    return {"features": features, "target": features.sum(2, keepdims=True) * np.float32(0.5)}


class Regressor(PipelineModel):
    variable_dimensions = {"features": [1], "target": [1]}  # noqa: RUF012

    def __init__(self, optimizer="adamw", scheduler="warmup", width=WIDTH):
        self.optimizer, self.scheduler, self.width = optimizer, scheduler, width

    def build_unsplit(self):
        width = self.width
        return nn.Sequential(
            nn.Linear(4, width),
            nn.ReLU(inplace=True),
            nn.Linear(width, width, bias=False),
            nn.LayerNorm(width),
            nn.GELU(),
            nn.Linear(width, 1),
        )

    def build_stage(self, stage, stage_count):
        return split_sequential(self.build_unsplit(), stage, stage_count)

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        return batch["features"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["target"])

    def create_optimizer(self, module):
        return OPTIMIZERS[self.optimizer](module.parameters())

    def create_scheduler(self, optimizer):
        return SCHEDULERS[self.scheduler](optimizer)


class Smooth(Regressor):
    """No element of its gradients is zero."""

    def build_unsplit(self):
        layers = super().build_unsplit()
        layers[1] = nn.Tanh()
        return layers


class RunningMean(nn.Module):
    """Assigns a new tensor to a buffer."""

    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(()))

    def forward(self, values):
        self.mean = 0.9 * self.mean + 0.1 * values.detach().mean()
        return values - self.mean


class Stochastic(Regressor):
    allows_microbatch_effects = True

    def build_unsplit(self):
        return nn.Sequential(
            *(nn.Linear(4, WIDTH), nn.BatchNorm1d(5), nn.Dropout(0.3)),
            *(nn.Linear(WIDTH, WIDTH), RunningMean(), nn.Dropout(0.3)),
            *(nn.BatchNorm1d(5), nn.Tanh(), nn.Linear(WIDTH, 1)),
        )


class TiedWithinStage(Regressor):
    class Transposed(nn.Module):
        def __init__(self, weight):
            super().__init__()
            self.weight = weight

        def forward(self, values):
            return values @ self.weight

    def build_unsplit(self):
        shared, other = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
        other.weight = shared.weight
        middle = nn.Sequential(shared, nn.Tanh(), shared, other, self.Transposed(shared.weight))
        return nn.Sequential(nn.Linear(4, WIDTH), middle, nn.Linear(WIDTH, 1))


class TiedAcrossStages(Regressor):
    def __init__(self, split="helper"):
        super().__init__()
        self.split = split
        self.shared = nn.Linear(4, 4)

    def build_unsplit(self):
        first, last = nn.Linear(4, 4), nn.Linear(4, 4)
        last.weight = first.weight
        return nn.Sequential(first, last, nn.Linear(4, 1))

    def build_stage(self, stage, stage_count):
        if self.split == "slice":
            return self.build_unsplit()[stage : stage + 1]
        if self.split == "factories":
            layers = [lambda: self.shared, lambda: self.shared, lambda: nn.Linear(4, 1)]
            return split_sequential(layers, stage, stage_count)
        return super().build_stage(stage, stage_count)


class Routed(Regressor):
    """Passes floats, integers and booleans between stages. One expert never gets a gradient."""

    class Router(nn.Module):
        def __init__(self):
            super().__init__()
            self.projection = nn.Linear(4, WIDTH)

        def forward(self, values):
            hidden = self.projection(values)
            return hidden, hidden.tanh(), (values[..., 0] > 0).long(), values[..., 1:2] > 0, hidden * 2

    class Experts(nn.Module):
        def __init__(self):
            super().__init__()
            self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(3))
            self.embedding = nn.Embedding(2, WIDTH)

        def forward(self, tensors):
            hidden, skip, route, mask, _unused = tensors
            mixed = torch.where(mask, self.experts[0](hidden), self.experts[1](hidden))
            return mixed + self.embedding(route), skip

    class Head(nn.Module):
        def __init__(self):
            super().__init__()
            self.output = nn.Linear(WIDTH, 1)

        def forward(self, tensors):
            return self.output(tensors[0] * tensors[1])

    def build_unsplit(self):
        return nn.Sequential(self.Router(), self.Experts(), self.Head())


class Frozen(Regressor):
    def build_unsplit(self):
        layers = super().build_unsplit()
        layers[0].requires_grad_(False)
        layers[2].requires_grad_(False)
        return layers


class InnerGradient(Regressor):
    """Calls autograd in its forward pass, and recomputes activations in its backward pass."""

    allows_microbatch_effects = True  # The audit cannot tell that the gradient of a sum has independent rows.

    class Slope(nn.Module):
        def __init__(self):
            super().__init__()
            self.inner = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH))

        def forward(self, values):
            slope = torch.autograd.grad(self.inner(values).sum(), values, create_graph=True)[0]
            return slope + torch.utils.checkpoint.checkpoint(self.inner, values, use_reentrant=False)

    def build_unsplit(self):
        return nn.Sequential(nn.Linear(4, WIDTH), self.Slope(), nn.Linear(WIDTH, 1))


class Recurrent(Regressor):
    """Has layers that keep references to their parameters or use them without calling `nn.Linear`."""

    class Memory(nn.LSTM):
        def forward(self, values):
            return super().forward(values)[0]

    def build_unsplit(self):
        attention = nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0, batch_first=True)
        convolution = nn.utils.parametrizations.weight_norm(nn.Conv1d(5, 5, 3, padding=1))
        return nn.Sequential(
            self.Memory(4, WIDTH, batch_first=True), attention, convolution, nn.Linear(WIDTH, 1)
        )


class Attention(Regressor):
    """Uses one attention layer for self-attention, for cross-attention and under recomputation."""

    class Block(nn.Module):
        def __init__(self):
            super().__init__()
            self.shared = nn.MultiheadAttention(WIDTH, 2, batch_first=True)
            self.narrow = nn.MultiheadAttention(WIDTH, 1, bias=False, kdim=3, vdim=3, batch_first=True)

        def forward(self, values):
            hidden = values + self.shared(values, values, values)[0]
            hidden = hidden + self.shared(hidden, values, values, need_weights=False)[0]
            hidden = hidden + self.narrow(hidden, key=values[..., :3], value=values[..., -3:])[0]
            return torch.utils.checkpoint.checkpoint(
                self.shared, hidden, hidden, hidden, use_reentrant=False
            )[0]

    def build_unsplit(self):
        return nn.Sequential(nn.Linear(4, WIDTH), self.Block(), nn.Linear(WIDTH, 1))


class SparseEmbedding(Regressor):
    class Lookup(nn.Embedding):
        def forward(self, values):
            return super().forward((values.abs() * 2).long()).sum(2)

    def build_unsplit(self):
        return nn.Sequential(self.Lookup(20_000, WIDTH, sparse=True), nn.Tanh(), nn.Linear(WIDTH, 1))


class Faulty(Regressor):
    class Layer(nn.Linear):
        def __init__(self, fault):
            super().__init__(4, 4)
            self.fault = fault
            self.counter = itertools.count(1) if fault == "iterator" else io.StringIO()

        def forward(self, values):
            if self.fault == "raises":
                raise ZeroDivisionError("fault in model code")
            if self.fault == "writes_parameter":
                with torch.no_grad():
                    self.bias.view(2, 2).add_(1)
            if self.fault == "writes_data":
                self.bias.view(2, 2).data.add_(1)
            if self.fault == "unportable":
                values = (values.bfloat16() @ torch.eye(4).bfloat16()).float()
            if self.fault == "returns_dict":
                return {"values": values}
            if self.fault == "system_entropy":
                values = values * random.SystemRandom().uniform(1, 2)
            if self.fault == "hidden_state":
                self.counter.write(" ")
                values = values * math.sqrt(self.counter.tell())
            return super().forward(values)

    def __init__(self, fault):
        super().__init__()
        self.fault = fault

    def build_stage(self, stage, stage_count):
        if self.fault == "repeated_names":
            return nn.Linear(4, 4)
        layers = [lambda: nn.Linear(4, 4), lambda: self.Layer(self.fault), lambda: nn.Linear(4, 1)]
        return split_sequential(layers, stage, stage_count)
