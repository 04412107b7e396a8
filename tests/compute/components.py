"""Layers, losses and optimizers that tests compose. Every layer keeps the shape [rows, LENGTH, WIDTH]."""

import functools
import random
import types

import numpy as np
import torch
import torch.nn.utils.prune
import torch.utils.checkpoint
from torch import nn
from torch.nn import functional
from torch.optim import lr_scheduler

from livestage.compute.model import map_gradient

LENGTH, WIDTH = 3, 6
LAYERS = {}
"""With any microbatch count, these equal the unsplit model."""
BATCH_DEPENDENT_LAYERS = {}
"""These equal it with one microbatch."""
RANDOM_LAYERS = {}
"""These draw from the default generators, so only their replay can be compared."""
GLOBAL_GENERATOR = np.random.default_rng()
GLOBAL_MASKS = {}
CACHE_NAMES = ("GLOBAL_MASKS", "cached_length", "cached_device", "rotation", "offsets")


def register_in(registry):
    def register(factory):
        registry[factory.__name__] = factory
        return factory

    return register


@register_in(LAYERS)
class Dense(nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = nn.Linear(WIDTH, WIDTH)

    def forward(self, values):
        return values + self.linear(values).tanh()


class Wrapped(nn.Module):
    """Calls one of PyTorch's layers, optionally under activation checkpointing."""

    def __init__(self, create_layer, is_reentrant=None):
        super().__init__()
        self.layer, self.is_reentrant = create_layer(), is_reentrant

    def forward(self, values):
        if self.is_reentrant is not None:
            return torch.utils.checkpoint.checkpoint(self.layer, values, use_reentrant=self.is_reentrant)
        output = self.layer(values)
        return output[0] if isinstance(output, tuple) else output


def create_normalized_block():
    return nn.Sequential(Dense(), nn.BatchNorm1d(LENGTH), Dense())


def create_masked_linear():
    layer = nn.Linear(WIDTH, WIDTH)

    def mask_gradient(parameter):
        parameter.grad.mul_(torch.ones(WIDTH, WIDTH).tril()).add_(0.01)

    layer.weight.register_post_accumulate_grad_hook(mask_gradient)
    return layer


def create_clipped_linear():
    layer = nn.Linear(WIDTH, WIDTH)
    layer.weight.register_hook(lambda gradient: gradient.clamp(-0.002, 0.002))
    return layer


def create_pruned_linear():
    return torch.nn.utils.prune.random_unstructured(nn.Linear(WIDTH, WIDTH), "weight", 0.3)


def wrap_layers(**factories):
    return {name: functools.partial(Wrapped, factory) for name, factory in factories.items()}


LAYERS |= wrap_layers(
    Gru=lambda: nn.GRU(WIDTH, WIDTH, batch_first=True),
    Rnn=lambda: nn.RNN(WIDTH, WIDTH // 2, batch_first=True, bidirectional=True),
    Lstm=lambda: nn.LSTM(WIDTH, WIDTH, batch_first=True),
    Transformer=lambda: nn.TransformerEncoderLayer(WIDTH, 2, 8, 0, "gelu", batch_first=True),
    Convolution=lambda: nn.utils.parametrizations.weight_norm(nn.Conv1d(LENGTH, LENGTH, 3, padding=1)),
    Frozen=lambda: Dense().requires_grad_(False),
    PostAccumulateHook=create_masked_linear,
    ParameterHook=create_clipped_linear,
    Pruned=create_pruned_linear,
    Checkpointed=lambda: Wrapped(Dense, is_reentrant=False),
    Reentrant=lambda: Wrapped(Dense, is_reentrant=True),
)
BATCH_DEPENDENT_LAYERS |= wrap_layers(
    BatchNorm=create_normalized_block,
    StatelessBatchNorm=lambda: nn.BatchNorm1d(LENGTH, track_running_stats=False),
    CheckpointedBatchNorm=lambda: Wrapped(create_normalized_block, is_reentrant=False),
    ReentrantBatchNorm=lambda: Wrapped(create_normalized_block, is_reentrant=True),
)
RANDOM_LAYERS |= wrap_layers(
    Dropout=lambda: nn.Dropout(0.2),
    CheckpointedDropout=lambda: Wrapped(lambda: nn.Sequential(Dense(), nn.Dropout()), is_reentrant=False),
)


class AttachLoss(torch.autograd.Function):
    @staticmethod
    def forward(context, values, loss):
        context.save_for_backward(loss)
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient, torch.ones_like(context.saved_tensors[0])


class ScaleGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        return values.view_as(values)

    @staticmethod
    def backward(context, gradient):
        return gradient * 0.5


@register_in(LAYERS)
class BalancingLoss(Dense):
    """The injected loss is neither a mean nor a sum over rows."""

    def forward(self, values):
        return AttachLoss.apply(values, self.linear(values).softmax(2).mean((0, 1)).square().sum())


@register_in(LAYERS)
class InjectingHook(Dense):
    def forward(self, values):
        hidden = super().forward(values)
        penalty = hidden.detach() / hidden.numel()
        return map_gradient(hidden, lambda gradient: gradient + penalty)


@register_in(LAYERS)
class NormalizingHook(Dense):
    def __init__(self):
        super().__init__()
        self.linear.register_full_backward_pre_hook(
            lambda _, outputs: (outputs[0] / (outputs[0].norm() + 0.1),)
        )


@register_in(LAYERS)
class InnerBackward(Dense):
    def forward(self, values):
        self.linear(values.detach()).square().mean().backward()
        return super().forward(values)


@register_in(LAYERS)
class ScaledGradient(Dense):
    def forward(self, values):
        return ScaleGradient.apply(super().forward(values))


@register_in(LAYERS)
class InPlaceHook(Dense):
    """The addition gives the hook the tensor that the linear layer has already received."""

    def forward(self, values):
        return map_gradient(values, lambda gradient: gradient.mul_(0.5)) + self.linear(values)


@register_in(LAYERS)
class FixedPoint(Dense):
    """Differentiates implicitly, with `autograd.grad` in the backward pass."""

    def forward(self, values):
        hidden, point = self.linear(values).tanh(), values.detach().requires_grad_()
        image = self.linear(point).tanh()
        hidden = map_gradient(
            hidden,
            lambda gradient: gradient + torch.autograd.grad(image, point, gradient, retain_graph=True)[0],
        )
        return hidden + values


@register_in(LAYERS)
class AveragedTeacher(Dense):
    def __init__(self):
        super().__init__()
        self.teacher = nn.Linear(WIDTH, WIDTH).requires_grad_(False)

    def forward(self, values):
        self.teacher.weight.data = 0.5 * self.teacher.weight.data + 0.5 * self.linear.weight.data
        self.teacher.bias.data.lerp_(self.linear.bias.data, 0.5)
        return super().forward(values) + self.teacher(values).tanh()


@register_in(LAYERS)
class ClampedWeights(Dense):
    def forward(self, values):
        with torch.no_grad():
            self.linear.weight.clamp_(-0.3, 0.3)
            self.linear.bias[0].zero_()
        return super().forward(values)


@register_in(LAYERS)
class RenormalizedEmbedding(nn.Embedding):
    def __init__(self):
        super().__init__(LENGTH, WIDTH, max_norm=1.0)

    def forward(self, values):
        return values + super().forward(torch.arange(LENGTH))


@register_in(LAYERS)
class Counter(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("call_count", torch.tensor(0))

    def forward(self, values):
        self.call_count += self.training
        self.linear.requires_grad_(bool(self.call_count % 3))
        return super().forward(values) * (self.call_count / 4).clamp(max=1)


@register_in(LAYERS)
class RunningStatistics(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("total", torch.zeros(WIDTH))
        self.register_buffer("previous_mean", torch.zeros(()))

    def forward(self, values):
        shift = self.previous_mean
        if self.training:
            self.total += 0.1 * values.detach().mean((0, 1))
            self.previous_mean = values.detach().mean()
        return super().forward(values - shift - self.total)


@register_in(LAYERS)
class Caches(Dense):
    """Has caches and scratch attributes, none of which affects a result."""

    def __init__(self):
        super().__init__()
        self.cached_length, self.rotation = 0, None
        self.register_buffer("frequencies", torch.arange(WIDTH) / WIDTH, persistent=False)

    def forward(self, values):
        if self.cached_length < LENGTH:
            self.cached_length, self.cached_device = LENGTH, values.device
            self.rotation = torch.complex(self.frequencies.cos(), self.frequencies.sin())
            self.register_buffer("offsets", torch.arange(LENGTH)[:, None] / LENGTH, persistent=False)
        mask = GLOBAL_MASKS.setdefault(WIDTH, torch.ones(WIDTH))
        self.hidden = super().forward(values * self.rotation.real * mask + self.offsets)
        self.distribution = torch.distributions.Normal(self.hidden, 1, validate_args=False)
        return self.distribution.mean


@register_in(LAYERS)
class Positions(Dense):
    """Autograd passes views of one gradient to the linear layer and to both parameters."""

    def __init__(self):
        super().__init__()
        self.positions, self.seasons = (nn.Parameter(torch.randn(LENGTH, WIDTH) / 4) for _ in range(2))

    def forward(self, values):
        return (self.linear(values) + (self.positions.unsqueeze(0) + self.seasons.unsqueeze(0))).tanh()


@register_in(LAYERS)
class Spectral(Dense):
    def forward(self, values):
        return super().forward(torch.fft.irfft(torch.fft.rfft(values)[..., :3], WIDTH))


@register_in(RANDOM_LAYERS)
class LayerDrop(Dense):
    def __init__(self):
        super().__init__()
        self.order = np.random.permutation(WIDTH)

    def forward(self, values):
        draws = (np.random.default_rng().random(), random.Random().random(), GLOBAL_GENERATOR.random())
        values = values[..., self.order] + 0.1 * (random.random() + sum(draws))
        return values if np.random.uniform() < 0.3 else super().forward(values)


class Fork(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def forward(self, values):
        hidden = super().forward(values)
        if self.kind == "views":
            return hidden.transpose(1, 2)[:, 1:4], hidden
        return (hidden, hidden) if self.kind == "same" else (hidden, hidden.detach())


class Merge(Dense):
    def forward(self, pair):
        return super().forward(pair[0].mul_(0.5).sum((1, 2), keepdim=True) / 9 + pair[1])


class Allocate(Dense):
    def forward(self, values):
        outputs = torch.zeros_like(values)
        return super().forward(values), outputs[:, 1], outputs


class Fill(Dense):
    def forward(self, triple):
        hidden, view, outputs = triple
        view.copy_(super().forward(hidden[:, 0]))
        return hidden + outputs


LAYER_PAIRS = {
    f"Aliased{kind.title()}": (functools.partial(Fork, kind), Merge) for kind in ("same", "views", "detached")
} | {"WrittenView": (Allocate, Fill)}


def compute_cross_entropy(output, batch, **options):
    return functional.cross_entropy(output.transpose(1, 2), batch["labels"], **options)


def compute_padded_loss(output, batch):
    is_observed = batch["labels"] >= 0
    return ((output - batch["target"]).square().mean(2) * is_observed).sum() / is_observed.sum()


def compute_contrastive_loss(output, batch):
    scores = output.flatten(1) @ batch["target"].flatten(1).T / WIDTH
    return functional.cross_entropy(scores, torch.arange(len(scores)))


LOSSES = {
    "squared": lambda output, batch: functional.mse_loss(output, batch["target"]),
    "summed": lambda output, batch: functional.mse_loss(output, batch["target"], reduction="sum") / 100,
    "root": lambda output, batch: functional.mse_loss(output, batch["target"]).sqrt(),
    "masked": compute_cross_entropy,
    "class_weighted": functools.partial(compute_cross_entropy, weight=torch.arange(1.0, WIDTH + 1)),
    "padded": compute_padded_loss,
    "contrastive": compute_contrastive_loss,
}


class RelativeStepOptimizer(torch.optim.Optimizer):
    """Chooses its own rate, as Adafactor does, from counts outside the parameters' state."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": None, "count": 0})
        self.call_count = 0

    @torch.no_grad()
    def step(self):
        group = self.param_groups[0]
        self.call_count += 1
        group["count"] += 1
        self.state["count"] = self.state.get("count", 0) + 1
        for parameter in group["params"]:
            if parameter.grad is not None:
                parameter -= 0.2 / (self.call_count + group["count"] + self.state["count"]) * parameter.grad


class TwoOptimizers(torch.optim.Optimizer):
    def __init__(self, parameters):
        parameters = list(parameters)
        matrices = [parameter for parameter in parameters if parameter.ndim > 1]
        vectors = [parameter for parameter in parameters if parameter.ndim <= 1]
        super().__init__(parameters, {})
        self.optimizers = [
            OPTIMIZERS["sgd"]([{"params": matrices}]),
            OPTIMIZERS["adamw"]([{"params": vectors}]),
        ]
        self.param_groups = [group for optimizer in self.optimizers for group in optimizer.param_groups]

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()


def create_clamping_adamw(parameters):
    optimizer = OPTIMIZERS["adamw"](parameters)

    @functools.wraps(torch.optim.AdamW.step)
    def step_and_clamp(self):
        torch.optim.AdamW.step(self)
        for parameter in self.param_groups[0]["params"]:
            parameter.data.clamp_(min=-0.3)

    optimizer.step = types.MethodType(step_and_clamp, optimizer)
    return optimizer


def create_repeating_adamw(parameters):
    parameters = list(parameters)
    optimizer = OPTIMIZERS["adamw"](parameters)
    optimizer.param_groups[0]["params"] += parameters
    return optimizer


def create_resumed_adamw(parameters):
    optimizer = OPTIMIZERS["adamw"](parameters)
    for parameter in optimizer.param_groups[0]["params"]:
        moments = {key: torch.full_like(parameter, 0.01) for key in ("exp_avg", "exp_avg_sq")}
        optimizer.state[parameter] = {"step": torch.tensor(50.0), **moments}
    return optimizer


# A large `eps` keeps rounding errors in gradients near zero from becoming whole updates.
OPTIMIZERS = {
    "adamw": functools.partial(torch.optim.AdamW, lr=0.01, eps=1e-3),
    "adam": functools.partial(torch.optim.Adam, lr=0.01, eps=1e-3, weight_decay=0.1, fused=True),
    "amsgrad": functools.partial(torch.optim.Adam, lr=0.01, eps=1e-3, amsgrad=True),
    "sgd": functools.partial(torch.optim.SGD, lr=0.03, momentum=0.9, nesterov=True),
    "adagrad": functools.partial(torch.optim.Adagrad, lr=0.02, eps=1e-3, initial_accumulator_value=0.1),
    "rmsprop": functools.partial(torch.optim.RMSprop, lr=0.002, eps=1e-3, momentum=0.5, foreach=True),
    "nadam": functools.partial(torch.optim.NAdam, lr=0.01, eps=1e-3),
    "radam": functools.partial(torch.optim.RAdam, lr=0.02, eps=1e-3),
    "adadelta": functools.partial(torch.optim.Adadelta, lr=0.5, eps=1e-4),
    "asgd": functools.partial(torch.optim.ASGD, lr=0.03),
    "clamping_adamw": create_clamping_adamw,
    "repeating_adamw": create_repeating_adamw,
    "resumed_adamw": create_resumed_adamw,
    "two": TwoOptimizers,
    "relative": RelativeStepOptimizer,
}


class RestartingScheduler(lr_scheduler.LRScheduler):
    def get_lr(self):
        for values in self.optimizer.state.values() if self.last_epoch % 2 else ():
            if isinstance(values, dict) and "exp_avg" in values:
                values["exp_avg"].zero_()
        return self.base_lrs


def create_observing_scheduler(optimizer):
    """Its rate follows the number of updates that the optimizer has counted."""

    def get_ratio(_):
        steps = [item.get("step", 0) for item in optimizer.state.values() if isinstance(item, dict)]
        return 1 / (1 + float(max(steps, default=0)))

    return lr_scheduler.LambdaLR(optimizer, get_ratio)


OBSERVING_SCHEDULERS = {"restarting": RestartingScheduler, "observing": create_observing_scheduler}
SCHEDULERS = {
    "none": lambda optimizer: None,
    "warmup": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: min(1, (step + 1) / 4)),
    "restarts": lambda optimizer: lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 2, 2),
    "cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.02, 12, cycle_momentum=False),
    "chained": lambda optimizer: lr_scheduler.ChainedScheduler(
        [lr_scheduler.LinearLR(optimizer), lr_scheduler.StepLR(optimizer, 2, 0.5)]
    ),
    "plateau": lambda optimizer: lr_scheduler.ReduceLROnPlateau(optimizer, "min", 0.5, 1, 0.9),
}
