"""Models whose optimizers and schedulers keep state in their parameter groups."""

import torch

from livestage.compute.model import split_sequential
from tests.compute.components import Dense
from tests.compute.settings_models import Configured


class CountingSGD(torch.optim.SGD):
    def step(self):
        self.param_groups[0]["step_count"] = self.param_groups[0].get("step_count", 0) + 1
        super().step()


class Model(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_unsplit(self):
        return self.build_stage(0, 1)

    def build_stage(self, stage, stage_count):
        layers = [lambda: Dense().requires_grad_(not self.options["is_frozen"]), Dense]
        return split_sequential(layers, stage, stage_count)

    def create_optimizer(self, module):
        return CountingSGD(module.parameters(), lr=0.1)

    def create_scheduler(self, optimizer):
        return None


class GroupDecayingSGD(torch.optim.SGD):
    def step(self):
        super().step()
        for group in self.param_groups:
            group["lr"] *= group.get("factor", 0.9)


class GroupCountingSGD(GroupDecayingSGD):
    def step(self):
        super().step()
        self.group_step_count = getattr(self, "group_step_count", 0) + len(self.param_groups)


class GroupedModel(Model):
    """Stage 0 of 2 or 3 has only the first layer. With `compute_version` 2, it had one empty group."""

    def build_stage(self, stage, stage_count):
        layers = torch.nn.Sequential(Dense().requires_grad_(not self.options["is_frozen"]), Dense(), Dense())
        return layers[stage : stage + 1 if stage + 1 < stage_count else None]

    def create_optimizer(self, module):
        trained = [item for item in module.parameters() if item.requires_grad]
        if self.options["kind"] == "class":
            return (torch.optim.AdamW if trained else torch.optim.SGD)(trained, lr=0.01)
        key = "factor" if self.options["kind"] == "factors" else "lr"
        groups = [
            {"params": [item for item in trained if item.ndim == rank], key: value}
            for rank, value in ((2, 0.1), (1, 0.05))
        ]
        classes = {"rates": GroupDecayingSGD, "factors": GroupCountingSGD}
        optimizer_class = classes.get(self.options["kind"], torch.optim.SGD)
        return optimizer_class([group for group in groups if group["params"]], lr=0.1)

    def create_scheduler(self, optimizer):
        return SCHEDULERS.get(self.options["kind"], lambda _: None)(optimizer)


class SecondGroupSchedule(torch.optim.lr_scheduler.LRScheduler):
    def get_lr(self):
        rates = [group["lr"] for group in self.optimizer.param_groups]
        return [rates[0] * 0.9, rates[1] * 0.5] if self.last_epoch else rates


class UnpackingSchedule(SecondGroupSchedule):
    def get_lr(self):
        if self.last_epoch:
            _weights, _biases = self.optimizer.param_groups  # A ValueError, unlike that of an index.
        return super().get_lr()


class SecondGroupPlateau(torch.optim.lr_scheduler.ReduceLROnPlateau):
    def step(self, metrics):
        self.last_epoch += 1
        if self.last_epoch == 2:
            self.optimizer.param_groups[1]["lr"] *= 0.5


SCHEDULERS = {
    "index_schedule": SecondGroupSchedule,
    "unpacking_schedule": UnpackingSchedule,
    "plateau_schedule": SecondGroupPlateau,
}
