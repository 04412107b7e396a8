"""No gradient is part of the state, so an optimizer whose `zero_grad` keeps one must be refused."""

import pytest
import torch
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.split_jobs import create_job
from tests.compute.split_models import Sequence


class Accumulating(torch.optim.SGD):
    call_count = 0

    def step(self):
        self.call_count += 1
        if self.call_count % 4 == 0:
            super().step()

    def zero_grad(self):
        if self.call_count % 4 == 0:
            super().zero_grad()


class Decaying(torch.optim.SGD):
    def zero_grad(self):
        for parameter in self.param_groups[0]["params"]:
            if parameter.grad is not None:
                parameter.grad *= 0.9


class Zeroing(torch.optim.SGD):
    def zero_grad(self):
        super().zero_grad(set_to_none=False)


class Stub(torch.optim.SGD):
    def zero_grad(self):
        """The caller clears the module's gradients."""


class AccumulatingInStep(Stub):
    call_count = 0

    def step(self):
        self.call_count += 1
        if self.call_count % 4 == 0:
            super().step()
            torch.optim.SGD.zero_grad(self)


class Raising(torch.optim.SGD):
    def zero_grad(self):
        raise NotImplementedError


class ClearingInStep(torch.optim.SGD):
    def step(self):
        super().step()
        super().zero_grad()

    def zero_grad(self):
        print("the gradients are already cleared")


class Wrapper:
    """Has no `param_groups`."""

    classes = (torch.optim.SGD, torch.optim.SGD)

    def __init__(self, parameters, lr):
        self.optimizers = [
            kind([item for item in parameters if item.ndim == ndim], lr=lr)
            for ndim, kind in enumerate(self.classes, 1)
        ]

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()

    def zero_grad(self):
        for optimizer in self.optimizers:
            optimizer.zero_grad()


class AccumulatingWrapper(Wrapper):
    classes = (Accumulating, Accumulating)


class PartlyAccumulating(Wrapper):
    classes = (torch.optim.SGD, Accumulating)


class Alternating(Wrapper):
    index = 0

    def step(self):
        self.optimizers[self.index].step()
        self.index = 1 - self.index

    def zero_grad(self):
        self.optimizers[self.index].zero_grad()


class MasterWeights:
    """Its `zero_grad` leaves the module's gradients to the training loop."""

    def __init__(self, parameters, lr):
        self.pairs, self.rate = [(item, item.detach().double()) for item in parameters], lr

    @torch.no_grad()
    def step(self):
        for parameter, master in self.pairs:
            parameter.copy_(master.sub_(self.rate * parameter.grad))

    def zero_grad(self):
        for _, master in self.pairs:
            master.grad = None


class Model(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, optimizer_name):
        super().__init__()
        self.optimizer_name = optimizer_name

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())

    def create_optimizer(self, module):
        return globals()[self.optimizer_name](list(module.parameters()), lr=0.1)


class WithoutZeroGrad:
    def __init__(self, parameters, lr):
        self.inner, self.call_count = torch.optim.SGD(parameters, lr=lr), 0

    def step(self):
        self.call_count += 1
        if self.call_count % 4 == 0:
            self.inner.step()
            self.inner.zero_grad()


@pytest.mark.parametrize(
    "name",
    [
        *("Accumulating", "Decaying", "AccumulatingWrapper", "AccumulatingInStep", "PartlyAccumulating"),
        # The first steps do not tell these from an optimizer that accumulates.
        *("WithoutZeroGrad", "Stub", "Alternating", "MasterWeights"),
    ],
)
def test_zero_grad_that_keeps_gradients_is_refused(name):
    with pytest.raises(InvalidInputError, match=f"{name}.zero_grad is absent or keeps the gradient"):
        build_manifest(create_job(Model, optimizer_name=name))


class ClearingMasterWeights(MasterWeights):
    def zero_grad(self):
        for parameter, _ in self.pairs:
            parameter.grad = None


@pytest.mark.parametrize("name", ["Zeroing", "ClearingInStep", "Wrapper", "ClearingMasterWeights"])
def test_zero_grad_that_accumulates_nothing_is_accepted(name):
    build_manifest(create_job(Model, optimizer_name=name))


def test_exception_of_zero_grad_is_reported():
    with pytest.raises(InvalidInputError, match="NotImplementedError"):
        build_manifest(create_job(Model, optimizer_name="Raising"))
