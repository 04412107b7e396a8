"""Models that a split into two stages changes. Each is split before `second`."""

import contextlib
import copy
import functools
import types

import numpy as np
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from livestage.compute.model import ModuleModel
from tests.compute.components import LENGTH, WIDTH, Dense
from tests.compute.composed import Composed, create_batch


class Pair(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = Dense(), Dense()

    def forward(self, values):
        return self.second(self.first(values))


class Sequence(Composed):
    """Split by `split_sequential`."""

    source_modules = (__name__, *Composed.source_modules)
    scratch_attributes = ("get_mask", "GROWING_MASK")

    def create_example_batch(self):
        return create_batch(0, 12)


class Split(ModuleModel, Sequence):
    def __init__(self, module_class="Pair", optimizer="sgd", optimizer_settings=None, **module_options):
        super().__init__(optimizer=optimizer)
        self.module_class, self.module_options = module_class, module_options
        self.optimizer_settings = optimizer_settings

    def build_module(self):
        return globals()[self.module_class](**self.module_options)

    def build_unsplit(self):
        return self.build_module().train()

    def create_optimizer(self, module):
        if self.optimizer_settings is None:
            return super().create_optimizer(module)
        return torch.optim.AdamW(module.parameters(), **self.optimizer_settings)


class WeightedSplit(Split):
    def compute_loss_weight(self, batch):
        return len(batch["target"])


# Forward passes.


class Thawing(Dense):
    def __init__(self):
        super().__init__()
        self.requires_grad_(False).register_buffer("call_count", torch.zeros(()))

    def forward(self, values):
        self.call_count += 1
        self.requires_grad_(bool(self.call_count > 2))
        return super().forward(values)


class FrozenStart(Pair):
    def __init__(self):
        super().__init__()
        self.first = Thawing()


class HookedFeatures(Pair):
    """Averages the layers' outputs, which hooks collect, if a feature exceeds `threshold`."""

    def __init__(self, threshold=0.0):
        super().__init__()
        self.threshold = threshold

    def forward(self, values):
        features = []
        with contextlib.ExitStack() as stack:
            for layer in (self.first, self.second):
                stack.enter_context(layer.register_forward_hook(lambda *call: features.append(call[-1])))
            output = super().forward(values)
        return torch.stack(features).mean(0) if values.max() > self.threshold else output


class WeightedDistance(Pair):
    """PyTorch drops the `weight` of `l1_loss` inside any `TorchFunctionMode`."""

    def __init__(self, has_weight=True):
        super().__init__()
        self.has_weight = has_weight

    def forward(self, values):
        output = super().forward(values)
        weight = torch.full_like(output, 3.0) if self.has_weight else None
        return nn.functional.l1_loss(output, torch.ones_like(output), reduction="none", weight=weight)


class DrawnScale(Pair):
    """Its output is independent of the draw."""

    def __init__(self):
        super().__init__()
        self.first, self.second = (nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
        self.register_buffer("scale", torch.empty(()).uniform_(0.5, 2), persistent=False)

    def forward(self, values):
        return super().forward(values / self.scale) * self.scale


class LateHook(Pair):
    def forward(self, values):
        hidden = self.first(values)
        output = hidden.square() / 4 + self.second(hidden)
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output


class NodeHook(Pair):
    """Like `LateHook`, but on the tensor's `grad_fn`."""

    threshold = -torch.inf

    def forward(self, values):
        hidden = self.first(values)
        output = hidden.square() / 4 + self.second(hidden)
        if hidden.requires_grad and values.max() > self.threshold:
            hidden.grad_fn.register_prehook(lambda gradients: (gradients[0] / 10,))
        return output


class WholeGradientClamp(Pair):
    """Only stage 0's part exceeds the limit, so only a comparison with the unsplit model shows the effect."""

    threshold = -torch.inf

    def forward(self, values):
        hidden = self.first(values) / 1000
        output = self.second(hidden * 1000) + hidden
        if hidden.requires_grad and values.max() > self.threshold:
            hidden.register_hook(lambda gradient: gradient.clamp(-0.5, 0.5))
        return output


class CheckpointedNoise(Pair):
    """The noise cancels."""

    def _add_noise(self, hidden):
        noisy = hidden + torch.randn_like(hidden)
        return self.second(noisy), noisy

    def forward(self, values):
        hidden = self.first(values)
        output, noisy = checkpoint(self._add_noise, hidden, use_reentrant=False)
        return hidden + (output - self.second(noisy))


class Memory(Pair):
    def __init__(self):
        super().__init__()
        self.memory = torch.zeros(WIDTH)

    def forward(self, values):
        output = super().forward(values + self.memory)
        self.memory.copy_(output.detach().amax((0, 1)) / 4)
        return output


class OwnGenerator(Pair):
    def __init__(self):
        super().__init__()
        self.generator = np.random.default_rng(0)

    def forward(self, values):
        scale = self.generator.uniform(0.5, 2)
        return self.second(self.first(values * scale)) * self.generator.uniform(0.5, 1) / scale


class ReassignedFrequency(Dense):
    """Returns to its original buffer after a batch with a large feature, as dynamic RoPE does."""

    def __init__(self):
        super().__init__()
        self.register_buffer("frequency", torch.ones(()), persistent=False)
        self.original = self.frequency

    def forward(self, values):
        self.frequency = torch.tensor(0.25) if values.max() > 5 else self.original
        return super().forward(values * self.frequency)


class ReassignedPersistentFrequency(ReassignedFrequency):
    def __init__(self):
        super().__init__()
        self.register_buffer("frequency", self.original)


class LazyMean(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", None)

    def forward(self, values):
        previous = torch.zeros(()) if self.mean is None else self.mean
        self.mean = previous.lerp(values.mean(), 0.1)
        return super().forward(values.nan_to_num() - previous)


class OutlierCounter(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(()))

    def forward(self, values):
        self.count += (values > 5).sum()
        return super().forward(values)


class Gate(Dense):
    temperature = 1.0

    def forward(self, values):
        return super().forward(values / self.temperature)


class AnnealedGate(Gate):
    def forward(self, values):
        if self.training:
            self.temperature *= 0.5
        return super().forward(values)


class MergingLinear(nn.Linear):
    """Merges its adapter in evaluation mode, as LoRA layers do."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.adapter, self.is_merged = nn.Parameter(torch.zeros(WIDTH, WIDTH)), False

    def train(self, mode=True):
        if mode == self.is_merged:
            self.weight.data += self.adapter * (-1 if mode else 1)
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, values):
        return super().forward(values) + (0 if self.is_merged else values @ self.adapter.T)


class RowNormalization(nn.BatchNorm1d):
    def __init__(self):
        super().__init__(LENGTH * WIDTH)

    def forward(self, values):
        return super().forward(values.flatten(1)).view_as(values)


class WithFirst(Pair):
    def __init__(self, layer):
        super().__init__()
        self.first = globals()[layer]()


class FrozenNormalization(WithFirst):
    def __init__(self):
        super().__init__("RowNormalization")

    def train(self, mode=True):
        super().train(mode).first.eval()
        return self


class IndexedSum(Pair):
    def forward(self, values):
        hidden = values.clone()
        hidden[:, 0] += self.second(self.first(values).mean(1))
        return hidden


class Squeezed(Pair):
    def forward(self, values):
        return super().forward(values).mean((1, 2), keepdim=True).squeeze()


@functools.cache
def get_mask(length):
    return torch.ones(length, length).tril() / length


class CachedMask(Pair):
    def forward(self, values):
        mask = get_mask(values.shape[1])
        return self.second(mask @ self.first(mask @ values))


GROWING_MASK = None


class GrowingMask(Dense):
    def forward(self, values):
        global GROWING_MASK
        if GROWING_MASK is None or len(GROWING_MASK) < len(values):
            GROWING_MASK = torch.ones(len(values), len(values)).tril()
        return super().forward(values * GROWING_MASK[: len(values), :1, None])


class PaddedEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 8, dropout=0.0, batch_first=True)
        self.encoder = nn.TransformerEncoder(layer, 2)

    def forward(self, values):
        is_padding = (torch.arange(LENGTH) == LENGTH - 1) & (values[:, :1, 0] > 0)
        return self.encoder(values, src_key_padding_mask=is_padding)


class RecordingScale(Dense):
    scale = 1.0

    def forward(self, values):
        if not self.training:
            self.scale = 5 * values.std((1, 2), keepdim=True)
        return super().forward(values)


class EvaluationScale(WithFirst):
    def __init__(self):
        super().__init__("RecordingScale")

    def forward(self, values):
        output = super().forward(values)
        return output if self.training else output * self.first.scale


class EvaluationMemory(Pair):
    """Also returns a time-major tensor in evaluation mode, as XLNet does."""

    def forward(self, values):
        output = super().forward(values)
        return output, None if self.training else output.transpose(0, 1)


# Constructors.


class Seeded(Pair):
    def __init__(self):
        torch.manual_seed(42)
        super().__init__()


class Copied(Pair):
    def __init__(self):
        super().__init__()
        self.second = copy.deepcopy(self.first)


class SeededConstant(Pair):
    def __init__(self):
        super().__init__()
        with torch.random.fork_rng([]):
            torch.manual_seed(7)
            self.register_buffer("offsets", torch.randn(WIDTH), persistent=False)

    def forward(self, values):
        return super().forward(values + self.offsets)


class ExtraState(Pair):
    def get_extra_state(self):
        return torch.ones(1)

    def set_extra_state(self, state):
        pass


class ReversedTie(nn.Module):
    def __init__(self):
        super().__init__()
        self.second, self.first = Dense(), Dense()
        self.second.linear.weight = self.first.linear.weight

    forward = Pair.forward


class DeclaredExclusions(Pair):
    def list_undecayed_names(self):
        return ["first.linear.weight"]


# Optimizers and losses.


class UndecayedGroup(Split):
    def create_optimizer(self, module):
        names = module.list_undecayed_names() if hasattr(module, "list_undecayed_names") else []
        groups = [
            {"params": [item], "weight_decay": 0.5 * (name not in names)}
            for name, item in module.named_parameters()
        ]
        return torch.optim.SGD(groups, lr=0.05)


class RateByName(Split):
    def create_optimizer(self, module):
        named = module.named_parameters()
        return torch.optim.SGD(
            [{"params": [item], "lr": 0.1 if "second" in name else 0.01} for name, item in named]
        )


def create_layer_groups(module):
    return [{"params": module.first.parameters()}, {"params": module.second.parameters()}]


class AnnealingHook(Split):
    def create_optimizer(self, module):
        def anneal_gates(*arguments):
            for layer in module.modules():
                if isinstance(layer, Gate):
                    layer.temperature *= 0.7

        optimizer = torch.optim.SGD(create_layer_groups(module), lr=0.05)
        optimizer.register_step_post_hook(anneal_gates)
        return optimizer


class LateAnnealingHook(WeightedSplit):
    def create_optimizer(self, module):
        def anneal_gates(optimizer, *arguments):
            for layer in module.modules():
                if isinstance(layer, Gate) and optimizer.state[layer.linear.bias]["step"] >= 4:
                    layer.temperature = 0.5

        optimizer = torch.optim.AdamW(module.parameters(), lr=0.01, eps=1e-3)
        optimizer.register_step_post_hook(anneal_gates)
        return optimizer


class GradientHooks(Split):
    def create_optimizer(self, module):
        for parameter in module.parameters():
            parameter.register_hook(lambda gradient: gradient / 2)
        return torch.optim.SGD(create_layer_groups(module), lr=0.05)


class ClippingSgd(torch.optim.SGD):
    def step(self):
        nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 0.05)
        super().step()


class GlobalNorm(Split):
    def create_optimizer(self, module):
        return ClippingSgd(module.parameters(), lr=0.1)


class PruningScheduler(torch.optim.lr_scheduler.ConstantLR):
    def step(self):
        super().step()
        for parameter in self.optimizer.param_groups[0]["params"] if self.last_epoch > 2 else ():
            parameter.data.mul_(parameter.data.abs() > 0.1)


class Pruning(Split):
    def create_scheduler(self, optimizer):
        return PruningScheduler(optimizer)


class AliasedHistory(Split):
    def __init__(self):
        super().__init__()
        self.epochs = []

    def compute_loss(self, output, batch):
        if not self.epochs:
            self.losses = []
            self.epochs.append(self.losses)
        loss = super().compute_loss(output, batch)
        self.losses.append(loss.item())
        return loss / len(self.epochs[0])


class RowLoss(WeightedSplit):
    def compute_loss(self, output, batch):
        return nn.functional.binary_cross_entropy_with_logits(output, batch["target"][:, 0, 0].sigmoid())


class FirstOutput(Split):
    def compute_loss(self, output, batch):
        return super().compute_loss(output[0], batch)


class Standardize(Dense):
    def __init__(self, statistics):
        super().__init__()
        self.statistics = statistics

    def forward(self, values):
        self.statistics.deviation = 2 * values.std((1, 2), keepdim=True)
        return super().forward(values / self.statistics.deviation)


class Restore(Standardize):
    def forward(self, values):
        return Dense.forward(self, values) * self.statistics.deviation


class SharedStatistics(Sequence):
    def build_unsplit(self):
        statistics = types.SimpleNamespace(deviation=1.0)
        return nn.Sequential(Standardize(statistics), Restore(statistics))


class TargetEncoder(Sequence):
    def build_unsplit(self):
        self.encoder = Dense()
        return nn.Sequential(self.encoder, Dense())

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, self.encoder(batch["target"]).detach())


class TargetScale(Sequence):
    def build_unsplit(self):
        self.normalization = RowNormalization()
        return nn.Sequential(self.normalization, Dense())

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["target"] * self.normalization.running_var.mean())


class WeightMetric(TargetEncoder):
    compute_loss = Sequence.compute_loss

    def compute_metrics(self, output, batch):
        return {"norm": self.encoder.linear.weight.norm()}


class WideSgd(Sequence):
    def build_unsplit(self):
        layers = nn.Linear(WIDTH, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, 256)
        return nn.Sequential(nn.Sequential(*layers), nn.Linear(256, WIDTH))

    def create_example_batch(self):
        return create_batch(0, 128)

    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), lr=0.1)
