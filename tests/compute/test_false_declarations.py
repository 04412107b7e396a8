"""`check` refuses a declaration whose falsity changes one of its steps."""

import pytest
import torch
from torch import nn

from livestage.compute.check.job_check import profile_job
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import Composed, create_job

COUNTS = {"calls": 0}


class CountingLayer(Dense):
    def __init__(self, is_global, gain):
        super().__init__()
        self.is_global, self.gain, self.counts = is_global, gain, {"calls": 0}

    def forward(self, values):
        counts = COUNTS if self.is_global else self.counts
        counts["calls"] += 1
        return super().forward(values) * (1 + self.gain * (counts["calls"] % 7))


class CountingModel(Composed):
    source_modules = (__name__, *Composed.source_modules)
    scratch_attributes = ("counts", "COUNTS")

    def __init__(self, is_global, gain):
        super().__init__()
        self.is_global, self.gain = is_global, gain

    def build_unsplit(self):
        return nn.Sequential(Dense(), CountingLayer(self.is_global, self.gain), Dense())


@pytest.mark.parametrize("is_global", [False, True])
def test_scratch_counter_is_refused_only_if_a_result_depends_on_it(monkeypatch, is_global):
    monkeypatch.setitem(COUNTS, "calls", 0)
    profile_job(create_job(CountingModel, microbatch_count=1, is_global=is_global, gain=0.0))
    with pytest.raises(InvalidInputError, match=r"differs from the unsplit|not deterministic"):
        profile_job(create_job(CountingModel, microbatch_count=1, is_global=is_global, gain=0.1))


class NormalizingModel(Composed):
    source_modules = (__name__, *Composed.source_modules)
    is_update_stage_local = True

    class Optimizer(torch.optim.SGD):
        def step(self, closure=None):
            nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 0.01)
            super().step()

    def create_optimizer(self, module):
        return self.Optimizer(module.parameters(), lr=1.0)


def test_global_clip_is_refused_despite_is_update_stage_local():
    with pytest.raises(InvalidInputError, match="clip with max_gradient_norm"):
        profile_job(create_job(NormalizingModel))
