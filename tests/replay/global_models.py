"""Models whose results depend on what else their process has built."""

import numpy as np
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential

SETTINGS = {"activation": "Tanh"}


def create_batch(seed):
    generator = np.random.default_rng(seed)
    return {name: generator.standard_normal((4, 4), np.float32) for name in ("inputs", "target")}


class CountedBlock(nn.Linear):
    block_count = 0

    def __init__(self):
        super().__init__(4, 4)
        CountedBlock.block_count += 1
        self.depth = CountedBlock.block_count

    def forward(self, inputs):
        return super().forward(inputs) / self.depth


class GlobalSettings(PipelineModel):
    source_modules = (__name__,)

    def __init__(self, counts_blocks=False, **settings):
        SETTINGS.update(settings)
        self.build_block = CountedBlock if counts_blocks else lambda: nn.Linear(4, 4)

    def build_stage(self, stage, stage_count):
        layers = [self.build_block, getattr(nn, SETTINGS["activation"]), self.build_block]
        return split_sequential(layers, stage, stage_count)

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        return batch["inputs"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["target"])
