"""An optimizer of another library, which creates the tensors of its settings in its first step."""

import sys

import torch

from tests.operations.model import Regressor


class LazySGD(torch.optim.Optimizer):
    def step(self):
        # No executor restores this, and only the trial has such gradients.
        if self.param_groups[0]["params"][0].grad.eq(1).all():
            sys.has_run_trial = True
        for group in self.param_groups:
            group["step"] = group.get("step", 0) + 1
            for parameter in (item for item in group["params"] if item.grad is not None):
                state = self.state[parameter]
                if group["step"] == 1:
                    state.update({key: torch.zeros_like(parameter) for key in group["keys"]})
                for key in group["keys"]:
                    state[key].add_(parameter.grad)
                parameter.data.sub_(parameter.grad, alpha=0.02 if hasattr(sys, "has_run_trial") else 0.01)


class LazyRegressor(Regressor):
    source_modules = (__name__, *Regressor.source_modules)

    def __init__(self, keys):
        self.keys = keys

    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        module[-1].unused = torch.nn.Parameter(torch.zeros(1))
        return module

    def create_optimizer(self, module):
        return LazySGD(module.parameters(), {"keys": tuple(self.keys)})
