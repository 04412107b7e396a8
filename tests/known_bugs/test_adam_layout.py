"""The layout of version 0 determines its digest, which a replay compares with the manifest's."""

import pytest
import torch
from torch import nn

from tests.compute.components import Dense
from tests.compute.composed import start_pipeline
from tests.compute.test_training_loop_code import Base
from tests.known_bugs.test_split_models import create_job


class StateLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.state = Dense()

    def forward(self, values):
        return self.state(values)


class StoredOptimizer(Base):
    def build_unsplit(self):
        return nn.Sequential(Dense(), StateLayer())

    def create_optimizer(self, module):
        self.optimizer = torch.optim.AdamW(module.parameters(), lr=0.01)
        return self.optimizer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name `state` disables the native Adam")
def test_layer_named_state_keeps_the_layout_of_381b7df():
    assert start_pipeline(create_job(StoredOptimizer)).executors[1].built.state.has_fixed_layout
