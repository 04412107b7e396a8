"""Models with `compute_loss_weight`, which data-parallel shards need."""

import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import ModuleModel
from tests.compute import composed, hazards, models, modules, process_state
from tests.compute.components import WIDTH, Dense


class RowWeighted:
    def compute_loss_weight(self, batch):
        return len(batch["features"])


class Composed(RowWeighted, composed.Composed):
    pass


class Unmodified(RowWeighted, modules.Unmodified):
    def __init__(self, module_class, optimizer="adamw", scheduler="none"):
        super().__init__(module_class)
        self.loss, self.optimizer, self.scheduler = "squared", optimizer, scheduler


class TiedSequential(Composed):
    def build_unsplit(self):
        layers = super().build_unsplit()
        layers[-1].linear.weight = layers[0].linear.weight
        return layers.append(layers[1])


class WideTiedSequential(Composed):
    """Its tied layers are wide enough for int8 products."""

    def build_unsplit(self):
        layers = nn.Sequential(
            nn.Linear(WIDTH, 64), *(nn.Linear(64, 64) for _ in range(4)), nn.Linear(64, WIDTH)
        )
        layers[4].weight = layers[1].weight
        return layers


class ProcessModel(RowWeighted, process_state.ProcessModel):
    pass


class ProcessModule(ModuleModel, ProcessModel):
    source_modules = (__name__, process_state.__name__)

    def build_module(self):
        return self.build_unsplit()


class Triggered(RowWeighted, hazards.Triggered):
    pass


class Regressor(RowWeighted, models.Regressor):
    """Has the layers of the subclass of `models.Regressor` that `structure` names."""

    source_modules = (__name__, models.__name__)

    def __init__(self, structure="Regressor", amsgrad=None, **options):
        super().__init__(**options)
        self.structure, self.amsgrad = structure, amsgrad
        self.allows_microbatch_effects = getattr(models, structure).allows_microbatch_effects

    def build_unsplit(self):
        return getattr(models, self.structure)(width=self.width).build_unsplit()

    def create_optimizer(self, module):
        if self.amsgrad is None:
            return super().create_optimizer(module)
        return torch.optim.Adam(module.parameters(), lr=0.1, eps=0.1, amsgrad=self.amsgrad)


class StatefulLayer(Dense):
    """Performs `action` on the microbatches in which a feature reaches `threshold`."""

    def __init__(self, action, threshold):
        super().__init__()
        self.action, self.threshold = action, threshold
        self.row_count, self.table, self.last_input = 0, None, None
        self.register_buffer("total", torch.zeros(()))
        self.register_buffer("average", torch.zeros(()))
        self.embedding = nn.Embedding(2, WIDTH, sparse=True)
        self.half_bias = nn.Parameter(torch.zeros((), dtype=torch.float16))
        if action == "minimum":
            self.register_buffer("minimum", torch.tensor(torch.inf))
        if action == "hook":
            self.linear.bias.register_hook(torch.sign)

    def forward(self, values):
        # The audit cannot see a value that is formatted, so only the effect of `action` can break a rule.
        match self.action if float(f"{values.max():f}") >= self.threshold else None:
            case "count_rows":
                self.row_count += len(values)
            case "store_rows":
                self.row_count = len(values)
                values = values.view(self.row_count, -1, WIDTH)
            case "sum_rows":
                self.total += values.abs().sum()
            case "average":
                self.total += (values.mean().detach() - self.total) / 2
            case "count_and_average":
                self.total += 1
                self.average.lerp_(values.mean().detach(), 0.5)
            case "maximum":
                self.total = torch.maximum(self.total, values.max().detach())
            case "count_outliers":
                self.total = self.total + (values >= self.threshold).sum()
            case "minimum":
                self.minimum = torch.minimum(self.minimum, values.detach().min())
            case "slow_average":
                self.total.lerp_(values.mean().detach(), 1e-4)
            case "exit_on_variant":
                self.total.lerp_(values.mean().detach(), 0.5)
                if values.max() > 100 * self.threshold:
                    raise SystemExit("the values are out of range")
            case "count_calls":
                self.total += 1
            case "set_flag":
                self.total.fill_(1)
            case "add_row_count":
                self.total += len(values)
            case "store_row_count":
                self.total.clamp_(min=len(values))
            case "random_walk":
                self.total += torch.rand(len(values))[-1]
            case "store_mean":
                self.total.copy_(values.mean().detach())
            case "initialize":
                self.total = values.mean().detach() if self.total == 0 else self.total
            case "overflow":
                self.total += torch.inf
            case "clamp":
                self.linear.bias.data.clamp_(-10, 10)
            case "sparse":
                values = values + self.embedding(torch.tensor(1))
            case "overflow_half":
                return super().forward(values) + self.half_bias.float() * 50 + 1000
            case "cache":
                self.table = torch.arange(WIDTH) / WIDTH if self.table is None else self.table
                self.last_input = values.detach()
                values = values + self.table
        return super().forward(values)


class Stateful(Composed):
    allows_microbatch_effects = True
    scratch_attributes = ("table",)

    def __init__(self, action, threshold=0.0):
        super().__init__()
        self.action, self.threshold = action, threshold

    def build_unsplit(self):
        return nn.Sequential(StatefulLayer(self.action, self.threshold), nn.Identity(), nn.Identity())

    def create_optimizer(self, module):
        if self.action == "sparse":
            return torch.optim.SparseAdam(module[0].embedding.parameters())
        return super().create_optimizer(module)


class AuditedStateful(Stateful):
    allows_microbatch_effects = False


class SignCounter(Dense):
    """Its sum does not change if the floating-point inputs are scaled, like a sum of integer inputs."""

    def __init__(self):
        super().__init__()
        self.register_buffer("total", torch.tensor(0))

    def forward(self, values):
        self.total += (values > 0).sum()
        return super().forward(values)


class CountingSigns(Composed):
    def __init__(self, stage):
        super().__init__()
        self.stage = stage

    def build_unsplit(self):
        return nn.Sequential(*(SignCounter() if index == self.stage else Dense() for index in range(3)))


class TiedAverages(Composed):
    allows_microbatch_effects = True

    def build_unsplit(self):
        layers = [StatefulLayer("count_and_average", 0.0) for _ in range(3)]
        layers[2].linear.weight = layers[0].linear.weight
        return nn.Sequential(*(nn.Sequential(layer, nn.Dropout()) for layer in layers))


class WeightedAbsoluteLoss(Composed):
    """PyTorch drops the `weight` of `l1_loss` inside any `TorchFunctionMode`."""

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense(), StatefulLayer("none", 0.0))

    def compute_loss(self, output, batch):
        weight = batch["target"].abs()
        return nn.functional.l1_loss(output, batch["target"], reduction="sum", weight=weight) / len(output)


def create_job(
    model=Composed, shard_count=3, gradient_bits=32, boundary_bits=32, precision="float32", **options
):
    job = composed.create_job(model, **options)
    return replace(
        job,
        data_parallel_size=shard_count,
        gradient_bits=gradient_bits,
        boundary_bits=boundary_bits,
        matmul_precision=precision,
    )
