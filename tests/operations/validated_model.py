"""A model whose training and evaluation modes differ, and that fails on marked batches."""

import os

import numpy
from torch import nn

from livestage.compute.model import split_sequential
from tests.operations.model import Regressor

CRASH_VALUE, HANG_VALUE = -1000, -2000


class NormalizedRegressor(Regressor):
    source_modules = (__name__, *Regressor.source_modules)
    allows_microbatch_effects = True

    def build_stage(self, stage, stage_count):
        layers = [
            lambda: nn.Sequential(nn.Linear(8, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Dropout(0.3)),
            lambda: nn.Sequential(nn.Linear(64, 64), nn.BatchNorm1d(64), nn.Dropout(0.3), nn.Linear(64, 1)),
        ]
        return split_sequential(layers, stage, stage_count)

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        if batch["inputs"].min() == CRASH_VALUE:
            os.abort()
        while batch["inputs"].min() == HANG_VALUE:
            pass
        return super().get_inputs(batch)

    def compute_loss_weight(self, batch):
        return len(batch["inputs"])

    def compute_metrics(self, output, batch):
        return {"mae": (output - batch["targets"]).abs().mean()}

    def build_batch(self, rows):
        inputs = rows.to_numpy("float32")
        return {"inputs": inputs, "targets": inputs[:, :1]}


def create_batch(seed, row_count=16):
    inputs = numpy.random.default_rng(seed).uniform(-1, 1, (row_count, 8)).astype("float32")
    return {"inputs": inputs, "targets": inputs[:, :1]}
