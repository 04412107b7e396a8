"""Models whose last stage or whose Python state needs special treatment."""

import collections
import dataclasses

import torch
from torch import nn

from tests.compute import components
from tests.compute.components import LENGTH, WIDTH, AttachLoss, Dense
from tests.compute.composed import Composed, create_batch

AUXILIARY_LOSSES = []
CALL_COUNTS = {"forward": 0}
TRIGGER_VALUE = 50.0
total_call_count = 0


def create_triggering_batch(row):
    batch = create_batch(1)
    batch["features"][row] = TRIGGER_VALUE
    return batch


@dataclasses.dataclass
class Prediction:
    values: torch.Tensor


OUTPUT_FORMS = {
    "nested": (lambda values: {"a": [values, None], "b": values > 0}, lambda output: output["a"][0]),
    "squeezed": (torch.squeeze, lambda output: output.view(-1, LENGTH, WIDTH)),
    "time_major": (lambda values: values.transpose(0, 1), lambda output: output.transpose(0, 1)),
    "flattened": (lambda values: values.flatten(0, 1), lambda output: output.view(-1, LENGTH, WIDTH)),
    "with_scalar": (lambda values: (values, values.mean()), lambda output: output[0] + 0 * output[1]),
    "dataclass": (Prediction, lambda output: output.values),
}


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, values):
        return self.function(values)


class OutputForm(Composed):
    def __init__(self, form, **options):
        super().__init__(**options)
        self.pack_output, self.unpack_output = OUTPUT_FORMS[form]

    def build_unsplit(self):
        return super().build_unsplit().append(Function(self.pack_output))

    def compute_loss(self, output, batch):
        return super().compute_loss(self.unpack_output(output), batch)


class WeightedOutputForm(OutputForm):
    def compute_loss_weight(self, batch):
        return (batch["labels"] >= 0).sum()


class SideChannel(Composed):
    """Layer `position` hands an auxiliary loss to `compute_loss` outside its output."""

    def __init__(self, channel, position):
        super().__init__()
        self.channel, self.position = channel, position
        self.auxiliary_loss = 0.0

    def build_unsplit(self):
        def store_loss(module, inputs, output):
            if self.channel == "attribute":
                self.auxiliary_loss = output.square().mean()
            elif self.channel == "number":
                self.auxiliary_loss = output.square().mean().item()
            elif self.channel == "global":
                AUXILIARY_LOSSES.append(output.square().mean())

        layers = super().build_unsplit()
        layers[self.position].register_forward_hook(store_loss)
        self.penalized = [layers[self.position].linear.weight] if self.channel == "parameter" else []
        return layers

    def compute_loss(self, output, batch):
        terms = [self.auxiliary_loss, *AUXILIARY_LOSSES, *(item.square().sum() for item in self.penalized)]
        AUXILIARY_LOSSES.clear()
        return super().compute_loss(output, batch) + sum(terms)


class SharedObject(Composed):
    """The first and the last layer communicate through an object that the model does not refer to."""

    class Writer(Dense):
        def __init__(self, losses):
            super().__init__()
            self.losses, self.loss = losses, 0.0

        def forward(self, values):
            self.loss = self.linear(values).mean()
            if self.losses is not None:
                self.losses.append(self.loss)
            return super().forward(values)

    def __init__(self, channel):
        super().__init__()
        self.channel = channel

    def build_unsplit(self):
        losses = []
        writer = self.Writer(losses if self.channel == "list" else None)
        if self.channel == "view":
            writer.transposed = writer.linear.weight.detach().T
        return nn.Sequential(writer, Dense(), Function(lambda values: values + writer.loss + sum(losses)))


class TriggeredLayer(Dense):
    """Misbehaves once a feature reaches `threshold`."""

    class_call_count = 0

    def __init__(self, action, threshold):
        super().__init__()
        self.action, self.threshold = action, threshold
        self.frozen = nn.Parameter(torch.ones(WIDTH), requires_grad=False)
        self.history = collections.deque()

    def forward(self, values):
        global total_call_count
        hidden = super().forward(values)
        match self.action if values.max() >= self.threshold else None:
            case "inject":
                hidden = AttachLoss.apply(hidden, hidden.mean())
            case "write":
                self.linear.bias.data += values.mean()
            case "resize":
                self.frozen.data = torch.ones(1)
            case "unfreeze":
                self.frozen.requires_grad_(True)
            case "global":
                total_call_count += 1
            case "global_dict":
                CALL_COUNTS["forward"] += 1
            case "class":
                TriggeredLayer.class_call_count += 1
            case "module":
                self.extra = nn.Identity()
            case "parameter":
                self.frozen = nn.Parameter(torch.ones(WIDTH))
            case "parameter_hook":
                self.linear.bias.register_hook(torch.neg)
            case "module_hook":
                self.linear.register_forward_hook(lambda *call: None)
            case "grow":
                self.history.extend(range(100_000))
        call_count = total_call_count + CALL_COUNTS["forward"] + TriggeredLayer.class_call_count
        return hidden * self.frozen * (2 if call_count > 10_000 else 1)


class Triggered(Composed):
    allows_microbatch_effects = True  # For the test of `threshold`.

    def __init__(self, action, threshold=TRIGGER_VALUE):
        super().__init__(optimizer="adamw")
        self.action, self.threshold = action, threshold

    def build_unsplit(self):
        return nn.Sequential(TriggeredLayer(self.action, self.threshold), Dense(), Dense())


class LateReader(Composed):
    allows_microbatch_effects = True

    class Layer(Dense):
        def forward(self, values):
            shift = self.hidden.mean().item() if values.max() >= TRIGGER_VALUE else 0
            self.hidden = super().forward(values)
            return self.hidden + shift

    def build_unsplit(self):
        return nn.Sequential(self.Layer(), Dense(), Dense())


class LossHistory(Composed):
    scratch_attributes = ("losses",)

    def __init__(self):
        super().__init__()
        self.losses = []

    def compute_loss(self, output, batch):
        loss = super().compute_loss(output, batch)
        self.losses.extend([loss.item()] * 8000)
        return loss


class Tuned(Composed):
    def __init__(self, optimizer="AdamW", learning_rate=0.01, weight_decay=0.0, schedule=None, total_steps=8):
        super().__init__(optimizer=optimizer, scheduler=schedule or "none")
        self.settings = {"lr": learning_rate} | (
            {"weight_decay": weight_decay} if optimizer != "Rprop" else {}
        )
        self.total_steps = total_steps

    def create_optimizer(self, module):
        return getattr(torch.optim, self.optimizer)(module.parameters(), **self.settings)

    def create_scheduler(self, optimizer):
        if self.scheduler == "cycle":
            return torch.optim.lr_scheduler.OneCycleLR(optimizer, self.settings["lr"], self.total_steps)
        return components.SCHEDULERS[self.scheduler](optimizer)
