"""A user's model, written with no knowledge of the numerics profile."""

import numpy as np
import torch
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential


def create_batch(seed: int) -> dict[str, np.ndarray]:
    history = np.random.default_rng(seed).standard_normal((10, 3, 21), np.float32)
    return {"history": history, "target": history[:, :, -1].copy()}


class Recurrence(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.lstm = nn.LSTM(18, 27, num_layers=2, dropout=0.1, batch_first=True)
        nn.init.orthogonal_(self.lstm.weight_hh_l0)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return self.lstm(features.mT)[0][:, -1]


class ConvolutionalLstm(PipelineModel):
    def build_stage(self, stage, stage_count):
        layers = nn.Sequential(
            nn.Sequential(nn.Conv1d(3, 18, 5), nn.BatchNorm1d(18), nn.GELU(), nn.Dropout(0.2)),
            Recurrence(),
            # The wide layers' products are large enough to use several threads.
            nn.Sequential(nn.Linear(27, 600), nn.Tanh(), nn.Linear(600, 600), nn.SiLU(), nn.Linear(600, 3)),
        )
        return split_sequential(layers, stage, stage_count)

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        return batch["history"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["target"])

    def create_optimizer(self, module):
        return torch.optim.Adam(module.parameters(), lr=0.01)
