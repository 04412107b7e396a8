"""Predicts from a cell's counters whether it raises an alarm."""

import numpy as np
import torch
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential

COUNTERS = ["load", "drop_rate", "temperature"]


class AlarmModel(PipelineModel):
    def __init__(self, width=64):
        self.layers = {
            "input": lambda: nn.Sequential(nn.Linear(len(COUNTERS), width), nn.GELU()),
            "hidden": lambda: nn.Sequential(nn.Linear(width, width), nn.GELU(), nn.Dropout(0.1)),
            "output": lambda: nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 2)),
        }

    def build_stage(self, stage, stage_count):
        return split_sequential(self.layers, stage, stage_count)

    def create_example_batch(self):
        return {"counters": np.zeros((32, len(COUNTERS)), np.float32), "alarm": np.zeros(32, np.int64)}

    def build_batch(self, rows):
        return {"counters": rows[COUNTERS].to_numpy(np.float32), "alarm": rows["alarm"].to_numpy(np.int64)}

    def get_inputs(self, batch):
        return batch["counters"]

    def compute_loss(self, output, batch):
        return nn.functional.cross_entropy(output, batch["alarm"])

    def create_optimizer(self, module):
        return torch.optim.AdamW(module.parameters(), lr=0.01)

    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=10)
