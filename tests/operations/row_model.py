"""A tiny model whose batches show which rows of the feed they have."""

import numpy
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential


class RowRegressor(PipelineModel):
    source_modules = (__name__,)

    def __init__(self, has_extra_layer=False):
        self.has_extra_layer = has_extra_layer

    def build_stage(self, stage, stage_count):
        layers = [lambda: nn.Linear(1, 16), nn.Tanh, lambda: nn.Linear(16, 16), lambda: nn.Linear(16, 1)]
        return split_sequential(layers + [lambda: nn.Linear(1, 1)] * self.has_extra_layer, stage, stage_count)

    def create_example_batch(self):
        return {"row": numpy.arange(4, dtype="float32"), "target": numpy.ones(4, "float32")}

    def get_inputs(self, batch):
        return batch["row"].unsqueeze(1) / 1000

    def compute_loss_weight(self, batch):
        return len(batch["target"])

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output.squeeze(1), batch["target"])
