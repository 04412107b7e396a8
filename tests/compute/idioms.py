"""Idioms of published model code: caches that grow, `torch.compile`, and optimizers that name layers."""

from typing import ClassVar

import numpy as np
import torch
from torch import nn

from livestage.compute.model import ModuleModel, PipelineModel, split_sequential

WIDTH, CACHE_LENGTH = 4, 6


def create_batch(length):
    return {"values": np.random.default_rng(length).standard_normal((8, length, WIDTH), np.float32)}


class Rotary(nn.Module):
    def __init__(self, length=CACHE_LENGTH, is_persistent=False):
        super().__init__()
        self.length, self.is_persistent = 0, is_persistent
        self.register_buffer("frequencies", 0.5 ** torch.arange(WIDTH), persistent=False)
        self.register_buffer("cosines", None, persistent=is_persistent)
        self.extend_cache(length)

    def extend_cache(self, length):
        if length > self.length:
            self.length = length
            cosines = torch.outer(torch.arange(length), self.frequencies).cos()
            self.register_buffer("cosines", cosines, persistent=self.is_persistent)

    def forward(self, values):
        self.extend_cache(values.shape[1])
        return values * self.cosines[: values.shape[1]]


class Network(nn.Module):
    def __init__(self, create_activation=nn.Tanh):
        super().__init__()
        self.blocks = nn.ModuleList(
            nn.Sequential(nn.Linear(WIDTH, WIDTH), create_activation()) for _ in range(3)
        )
        self.head = nn.Linear(WIDTH, WIDTH)

    def forward(self, values):
        for block in self.blocks:
            values = values + block(self.mix_positions(values))
        return self.head(values)

    def mix_positions(self, values):
        return values


class RootRotary(Network, Rotary):
    mix_positions = Rotary.forward


class RootMask(Network):
    mask = None

    def mix_positions(self, values):
        if self.mask is None or len(self.mask) != values.shape[1]:
            self.mask = torch.ones(values.shape[1], values.shape[1]).tril() / values.shape[1]
        return self.mask @ values


class LateBuffer(Network):
    """Only the last stage reaches the assignment, but the first one needs the value."""

    def __init__(self):
        super().__init__()
        self.register_buffer("offset", None, persistent=False)

    def forward(self, values):
        output = super().forward(values * (1 if self.offset is None else 2))
        self.offset = torch.ones(1)
        return output


class SharedCounter(Network):
    def __init__(self):
        super().__init__()
        self.call_count = 0
        for block in self.blocks[:2]:
            block.register_forward_hook(self.count_call)

    def count_call(self, *arguments):
        self.call_count += 1


class CompiledActivation(nn.Module):
    def forward(self, values):
        return torch.compile(lambda hidden: hidden * hidden.sigmoid(), fullgraph=True)(values)


def build_compiled_blocks():
    network = Network()
    network.blocks[0].compile()
    network.blocks[1] = torch.compile(network.blocks[1])
    return network


def build_shared_rotary():
    rotary = Rotary()
    return Network(lambda: rotary)


def build_tied_head():
    network = Network()
    network.head.weight = network.blocks[0][0].weight
    return network


NETWORKS = {
    "plain": Network,
    "tied_head": build_tied_head,
    "layer_rotary": lambda: Network(Rotary),
    "lazy_rotary": lambda: Network(lambda: Rotary(0)),
    "persistent_rotary": lambda: Network(lambda: Rotary(is_persistent=True)),
    "shared_rotary": build_shared_rotary,
    "root_rotary": RootRotary,
    "root_mask": RootMask,
    "late_buffer": LateBuffer,
    "shared_counter": SharedCounter,
    "compiled_function": lambda: Network(CompiledActivation),
    "compiled_blocks": build_compiled_blocks,
}


class SequenceModel(PipelineModel):
    source_modules = (__name__,)
    variable_dimensions: ClassVar = {"values": [1]}
    scratch_attributes = ("length", "cosines", "mask")

    def __init__(self, network="plain", example_length=4, optimizer="SGD"):
        self.network, self.example_length, self.optimizer = network, example_length, optimizer

    def create_example_batch(self):
        return create_batch(self.example_length)

    def get_inputs(self, batch):
        return batch["values"]

    def compute_loss(self, output, batch):
        return (output - batch["values"].roll(1, 2)).square().mean()

    def compute_loss_weight(self, batch):
        return len(batch["values"])

    def list_groups(self, module):
        return module.parameters()

    def create_optimizer(self, module):
        return getattr(torch.optim, self.optimizer)(self.list_groups(module), lr=0.01)


class IdiomModel(SequenceModel, ModuleModel):
    def build_module(self):
        return NETWORKS[self.network]()

    build_unsplit = build_module


class LayerwiseRates(IdiomModel):
    def list_groups(self, module):
        groups = [
            {"params": block.parameters(), "lr": 0.01 * 2**index} for index, block in enumerate(module.blocks)
        ]
        return [*groups, {"params": [module.head.bias], "lr": 0.1}]


class MisspelledLayer(IdiomModel):
    def list_groups(self, module):
        return module.haed.parameters()


class TrainedOutput(SequenceModel):
    layers: ClassVar = dict.fromkeys(("input", "hidden", "output"), lambda: nn.Linear(WIDTH, WIDTH))

    def build_stage(self, stage, stage_count):
        return split_sequential(self.layers, stage, stage_count)

    def build_unsplit(self):
        return self.build_stage(0, 1)

    def list_groups(self, module):
        return module.output.named_parameters()
