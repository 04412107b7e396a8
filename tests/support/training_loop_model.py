"""The base class of models with code in their training loop."""

from torch import nn

from tests.compute.components import Dense
from tests.compute.split_models import Sequence


class Base(Sequence):
    def __init__(self, kind="", rate=0.1):
        super().__init__()
        self.kind, self.rate = kind, rate

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())

    def compute_loss_weight(self, batch):
        return len(batch["target"])
