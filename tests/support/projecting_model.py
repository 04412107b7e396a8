"""A forecaster with a random buffer that is not in its state."""

import torch
from torch import nn

from livestage.compute.model import ModuleModel
from livestage.forecasting.window_model import WindowModel


class DrawnProjection(nn.Linear):
    def __init__(self):
        super().__init__(24, 24)
        self.register_buffer("matrix", torch.empty(24, 24).normal_(), persistent=False)

    def forward(self, history):
        return super().forward(history @ self.matrix)


class ProjectingForecaster(WindowModel, ModuleModel):
    source_modules = (__name__,)
    context_length, horizon = 24, 4

    def build_module(self):
        return nn.Sequential(DrawnProjection(), nn.Linear(24, 4))
