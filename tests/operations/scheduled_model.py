"""A model whose options can shorten its schedule and change its batch schema."""

import numpy
from torch import nn
from torch.optim.lr_scheduler import OneCycleLR

from tests.operations.model import Regressor


class ScheduledRegressor(Regressor):
    source_modules = (__name__, *Regressor.source_modules)

    def __init__(self, total_steps=100, target_type="float32"):
        self.total_steps, self.target_type = total_steps, target_type

    def create_scheduler(self, optimizer):
        return OneCycleLR(optimizer, 0.01, total_steps=self.total_steps)

    def create_example_batch(self):
        targets = numpy.ones((4, 1), self.target_type)
        return super().create_example_batch() | {"targets": targets}

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["targets"].float())
