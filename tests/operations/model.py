"""A tiny model that raises on a poisoned batch."""

import numpy
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential

POISON_MESSAGE = "<img src=x id=injected> is out of range"


class Regressor(PipelineModel):
    source_modules = (__name__,)
    allows_microbatch_effects = True  # The range test changes no result.

    def build_stage(self, stage, stage_count):
        layers = [lambda: nn.Linear(8, 128), lambda: nn.Linear(128, 128), nn.ReLU, lambda: nn.Linear(128, 1)]
        return split_sequential(layers, stage, stage_count)

    def create_example_batch(self):
        return {"inputs": numpy.ones((4, 8), "float32"), "targets": numpy.ones((4, 1), "float32")}

    def get_inputs(self, batch):
        if batch["inputs"].max() > 100:
            raise ValueError(POISON_MESSAGE)
        return batch["inputs"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["targets"])
