"""Ordinary modules, written without regard to stages."""

import collections
import dataclasses
import random

import numpy as np
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from livestage.compute.model import ModuleModel
from tests.compute.components import LENGTH, WIDTH, Counter, Dense
from tests.compute.composed import Composed

Pair = collections.namedtuple("Pair", ["hidden", "gate"])


@dataclasses.dataclass
class Encoding:
    pair: Pair
    distribution: torch.distributions.Normal
    extremes: dict


class ReverseGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return -0.5 * gradient


reverse_gradient = ReverseGradient.apply


class Residual(nn.Module):
    """Its members are registered in another order than they run."""

    def __init__(self, create_block=Dense):
        super().__init__()
        self.head = nn.Linear(WIDTH, WIDTH)
        self.blocks = nn.ModuleList(create_block() for _ in range(4))
        self.positions = nn.Parameter(torch.randn(LENGTH, WIDTH))

    def forward(self, values):
        hidden = values.to(self.head.weight.device, next(self.parameters()).dtype) + self.positions
        for block in self.blocks:
            hidden = self.run_block(block, hidden)
        return self.head(hidden)

    def run_block(self, block, hidden):
        return hidden + block(hidden)


class SkipConnections(Residual):
    def forward(self, values):
        skipped = []
        for block in self.blocks[:2]:
            skipped.append(values := block(values))
        return self.blocks[2](values) * self.blocks[3](skipped.pop()) + self.head(skipped.pop())


class Branching(Residual):
    def run_block(self, block, hidden):
        with torch.no_grad():
            rows = (hidden[:, 0, 0] > -0.5).nonzero()[:, 0].tolist()
        output = block(hidden).clone()
        if rows:
            output[rows] += hidden[rows]
        return output


class EarlyExit(Residual):
    def forward(self, values):
        return self.blocks[0](values) if values.abs().min() > 0 else super().forward(values)


class CustomFunction(Residual):
    def run_block(self, block, hidden):
        return reverse_gradient(block(hidden))


class Checkpointed(Residual):
    def run_block(self, block, hidden):
        return checkpoint(block, hidden, use_reentrant=block in self.blocks[::2])


class NumpyConstants(Residual):
    def forward(self, values):
        scale = torch.from_numpy(np.ones(values.shape, np.float32))
        scale[values > 0] = 2
        scale[:, 0].mul_(0.5)
        shift = np.tanh(values.numpy())
        return super().forward(values) * scale + torch.from_numpy(shift)


class Permuted(Residual):
    def __init__(self):
        super().__init__()
        self.order, self.shift = torch.randperm(LENGTH), np.random.randint(1000)

    def run_block(self, block, hidden):
        permuted = hidden[:, self.order].roll(self.shift, 1)
        return block(permuted).roll(-self.shift, 1)[:, self.order.argsort()]


class SharedConstant(Residual):
    def __init__(self):
        super().__init__()
        self.register_buffer("ramp", torch.linspace(1, 2, WIDTH), persistent=False)
        self.register_buffer("row_count", torch.zeros(()))

    def forward(self, values):
        self.row_count = self.row_count + len(values)
        return super().forward(values)

    def run_block(self, block, hidden):
        return block(hidden) * self.ramp


class StructuredResults(Residual):
    class Block(Dense):
        def forward(self, values):
            hidden = super().forward(values)
            distribution = torch.distributions.Normal(hidden, 1.0)
            return Encoding(
                Pair(hidden, hidden.sigmoid()), distribution, {"max": hidden.max(2, keepdim=True)}
            )

    def __init__(self):
        super().__init__(self.Block)

    def forward(self, values):
        encodings = []
        for block in self.blocks:
            encodings.append(block(values))
            values = encodings[-1].pair.hidden
        terms = (
            item.distribution.log_prob(values) * item.pair.gate + item.extremes["max"].values
            for item in encodings
        )
        return self.head(sum(terms))


class Recurrent(Residual):
    def __init__(self):
        super().__init__(lambda: nn.GRU(WIDTH, WIDTH, batch_first=True))

    def run_block(self, block, hidden):
        return block(hidden)[0]


class Normalized(Residual):
    def __init__(self):
        super().__init__(lambda: nn.utils.parametrizations.weight_norm(nn.Linear(WIDTH, WIDTH)))


class CopiedLayers(nn.TransformerEncoder):
    def __init__(self):
        super().__init__(nn.TransformerEncoderLayer(WIDTH, 2, 8, dropout=0.0, batch_first=True), 4)


class LayerDrop(Residual):
    class Block(Dense):
        def forward(self, values):
            return nn.functional.dropout(super().forward(values), 0.1) * random.uniform(0.9, 1.1)

    def __init__(self):
        super().__init__(self.Block)

    def run_block(self, block, hidden):
        draws = (random.random(), np.random.rand(), np.random.default_rng().random(), torch.rand(()).item())
        return hidden if min(draws) < 0.1 else block(hidden)


class ParameterViews(Residual):
    """Each view makes the stage copy its parameter. Slicing does so only without gradients."""

    def __init__(self):
        super().__init__()
        self.scale, self.offset = nn.Parameter(torch.randn(WIDTH)), nn.Parameter(torch.randn(2 * WIDTH))

    def forward(self, values):
        return super().forward(values * self.scale / self.scale.detach().norm() + self.offset[:WIDTH])


class Tied(Residual):
    def __init__(self):
        super().__init__()
        self.head.weight = self.blocks[0].linear.weight


class TiedThreeTimes(Tied):
    """A middle stage uses one parameter, and owns another."""

    def __init__(self):
        super().__init__()
        self.blocks[2].linear.weight = self.head.weight
        self.head.bias = self.blocks[1].linear.bias


class FunctionalHead(Residual):
    def forward(self, values):
        return super().forward(values) @ self.blocks[0].linear.weight + self.positions


class RepeatedBlock(Residual):
    def forward(self, values):
        return self.blocks[0](super().forward(values))


class FrozenTied(Tied):
    def __init__(self):
        super().__init__()
        self.head.weight.requires_grad_(False)


class HookedTied(Tied):
    def __init__(self):
        super().__init__()
        self.head.weight.register_hook(lambda gradient: gradient / (gradient.norm() + 0.01))


class WrittenTied(Tied):
    def __init__(self):
        super().__init__()
        self.head.register_forward_pre_hook(self.clamp_weight)

    @staticmethod
    def clamp_weight(layer, arguments):
        layer.weight.data.clamp_(-0.1, 0.1)


class RegularizedTied(Residual):
    class Block(Dense):
        def forward(self, values):
            return super().forward(values) / sum(parameter.norm() for parameter in self.parameters())

    def __init__(self):
        super().__init__(self.Block)
        self.blocks[3].linear.weight = self.blocks[0].linear.weight


class TiedOnlyHead(Tied):
    def __init__(self):
        super().__init__()
        self.head.bias = None


class SharedBuffer(Residual):
    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.ones(WIDTH))

    def forward(self, values):
        return super().forward(values * self.scale) * self.scale


class CountingBlocks(Residual):
    def __init__(self):
        super().__init__(Counter)


class AppendingLayers(Residual):
    class Block(Dense):
        def forward(self, values, terms):
            terms.append(super().forward(values))

    def __init__(self):
        super().__init__(self.Block)

    def forward(self, values):
        terms = []
        for block in self.blocks:
            block(values, terms)
        return sum(terms)


class StoredActivations(Residual):
    class Block(Dense):
        penalty = 0.0

        def forward(self, values):
            self.penalty = super().forward(values)
            return self.penalty

    def __init__(self):
        super().__init__(self.Block)

    def forward(self, values):
        return super().forward(values) + sum(block.penalty for block in self.blocks)


class CollectingHooks(Residual):
    def forward(self, values):
        features = []
        with self.blocks[0].linear.register_forward_hook(lambda *call: features.append(call[-1])):
            return super().forward(values) + sum(features)


UNAUDITED_CLASSES = (
    "Branching",
    "EarlyExit",
    "CustomFunction",
    "NumpyConstants",
    "SharedConstant",
    "LayerDrop",
)
"""The rule 'rows' cannot show that their rows are independent."""


class Unmodified(ModuleModel, Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, module_class="Residual"):
        super().__init__(loss="masked")
        self.module_class = module_class
        self.allows_microbatch_effects = module_class in UNAUDITED_CLASSES

    def build_module(self):
        return globals()[self.module_class]()

    def build_unsplit(self):
        return self.build_module()
