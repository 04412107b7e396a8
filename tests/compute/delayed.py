"""Jobs with `update_delay = 1`, their definition in plain PyTorch, and a driver that overlaps their steps."""

import copy
import random

import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import load_model
from livestage.protocol.batches import encode_batch
from livestage.protocol.records import Reduction
from livestage.protocol.schedule import can_overlap, iterate_passes
from tests.compute import models, sharded


class Regressor(sharded.RowWeighted, models.Regressor):
    """`kind` selects a variant. Its width is no multiple of a panel or a cache line."""

    source_modules = (__name__, sharded.__name__, models.__name__)

    def __init__(self, kind="plain", width=70, **options):
        super().__init__(width=width, **options)
        self.kind = kind
        self.allows_microbatch_effects = kind in ("batch_norm", "assigned_buffer")

    def build_unsplit(self):
        width = self.width
        middle = {
            "batch_norm": lambda: nn.BatchNorm1d(5),
            "assigned_buffer": AssignedBuffer,
            "dropout": nn.Dropout,
            "hidden_write": HiddenWrite,
            "transposed": lambda: Transposed(width),
            "float_read": lambda: FloatRead(width),
        }.get(self.kind, nn.Tanh)
        layers = nn.Sequential(
            nn.Linear(4, width),
            middle(),
            nn.Linear(width, width, bias=False),
            nn.LayerNorm(width),
            nn.Linear(width, width),
            nn.Linear(width, 1),
        )
        if self.kind == "dropout":  # Its first stage accepts only one length.
            layers[0] = nn.Sequential(layers[0], nn.LayerNorm((5, width)))
        if self.kind == "frozen":  # All of stage 0, and a part of stage 2.
            layers[0].requires_grad_(False)
            layers[4].requires_grad_(False)
        return layers

    def create_optimizer(self, module):
        optimizer = super().create_optimizer(module)
        if self.kind == "stored_optimizer":
            self.stored_optimizer = optimizer
        return optimizer

    def create_scheduler(self, optimizer):
        if self.kind == "optimizer_in_schedule":
            return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + len(optimizer.state)))
        return super().create_scheduler(optimizer)


class AssignedBuffer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("offset", None)

    def forward(self, hidden):
        if self.offset is None:
            self.offset = torch.ones(())
        return hidden + self.offset


class HiddenWrite(nn.Module):
    """For large inputs, it writes its parameter in a way that no version counter shows."""

    def __init__(self):
        super().__init__()
        self.gain = nn.Parameter(torch.ones(1))

    def forward(self, hidden):
        if float(f"{hidden.max():f}") > 1000:
            self.gain.view(-1).detach().numpy()[0] = 2
        return hidden * self.gain


class Transposed(nn.Module):
    """Its weight is quantized from float32 predictions, because only a pass shows that it is an operand."""

    def __init__(self, width):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(width, width) / 8)

    def forward(self, hidden):
        return hidden @ self.weight


class FloatRead(nn.Module):
    """Reads the float32 values of an int8 weight, and leaves an attribute that no step reads first."""

    def __init__(self, width):
        super().__init__()
        self.linear, self.last_output = nn.Linear(width, width), None

    def forward(self, hidden):
        self.last_output = self.linear(hidden) * self.linear.weight.data.abs().mean()
        return self.last_output + hidden


def create_delayed_job(precision="float32", bits=32, max_gradient_norm=None, **options):
    job = models.create_job(microbatch_count=4, max_gradient_norm=max_gradient_norm, **options)
    settings = {"matmul_precision": precision, "gradient_bits": bits, "data_parallel_size": 2}
    return replace(job, model=f"{__name__}:Regressor", update_delay=1, **settings)


def create_batch(seed, is_finite=True):
    batch = models.create_batch(seed)
    return batch if is_finite else batch | {"target": batch["target"] * float("nan")}


class PlainDelayedTraining:
    """Uses only `torch.optim`, on the unsplit model."""

    def __init__(self, job, weights):
        self.job, self.model = job, load_model(job)
        self.module, self._pass_module = self.model.build_unsplit(), self.model.build_unsplit()
        self.module.load_state_dict(weights)
        self.optimizer = self.model.create_optimizer(self.module)
        self.scheduler = self.model.create_scheduler(self.optimizer)
        self.drop_predictions()

    def drop_predictions(self):
        self.predictions = [copy.deepcopy(self.module.state_dict())] * 2

    def run_step(self, batch, learning_rate_scale=1.0, is_skipped=False):
        tensors = {name: torch.tensor(array) for name, array in batch.items()}
        self._pass_module.load_state_dict(self.predictions[0])
        self._pass_module.zero_grad()
        loss = self.model.compute_loss(self._pass_module(tensors["features"]), tensors)
        loss.backward()
        predicted = self.module
        if loss.isfinite() and not is_skipped:
            if self.job.max_gradient_norm is not None:
                nn.utils.clip_grad_norm_(self._pass_module.parameters(), self.job.max_gradient_norm)
            self._step_optimizer(self.module, self.optimizer, learning_rate_scale)
            predicted, optimizer = copy.deepcopy((self.module, self.optimizer))
            self._step_optimizer(predicted, optimizer, learning_rate_scale)
            self.scheduler.step()
        self.predictions = [self.predictions[1], copy.deepcopy(predicted.state_dict())]
        return loss.item()

    def _step_optimizer(self, module, optimizer, learning_rate_scale):
        for parameter, source in zip(module.parameters(), self._pass_module.parameters(), strict=True):
            parameter.grad = source.grad
        (group,) = optimizer.param_groups
        rate, group["lr"] = group["lr"], group["lr"] * learning_rate_scale
        optimizer.step()
        group["lr"] = rate


class OverlappedRun:
    """Makes the calls of all shards of two steps in a random order. Shards may be restarted or repeated."""

    def __init__(self, executors, seed):
        self.digests, self.pieces = [], []
        """By step."""
        self.early_call_count = 0
        self._executors, self._random = executors, random.Random(seed)

    def run_steps(self, specs, batches):
        pending, tasks, open_specs = list(zip(specs, batches, strict=True)), [], []
        while pending or open_specs:
            can_begin = pending and (
                not open_specs or (len(open_specs) == 1 and can_overlap(open_specs[0], pending[0][0]))
            )
            if can_begin and (not open_specs or self._random.random() < 0.1):
                spec, batch = pending.pop(0)
                for executor in self._executors:
                    executor.begin_step(spec, b"")
                open_specs.append(spec)
                tasks.append(self._run_step(spec, encode_batch(batch), open_specs))
            else:
                task = self._random.choice(tasks)
                self.early_call_count += task is not tasks[0]
                if next(task, "finished") == "finished":
                    del tasks[0], open_specs[0]

    def _select_executor(self, stage, spec, shard=None):
        self._executors[stage].select_shard(spec.step, shard)
        return self._executors[stage]

    def _run_step(self, spec, batch, open_specs):
        stages, pieces = range(len(self._executors)), {}
        shards = range(spec.shard_count if spec.is_sharded else 0)
        tasks = [self._run_shard(spec, shard, batch, pieces) for shard in shards]
        while tasks:
            if next(task := self._random.choice(tasks), "finished") == "finished":
                tasks.remove(task)
            yield
        sums = {}
        for stage in stages:
            for index in range(spec.slice_count):
                terms = [pieces[stage, shard, index] for shard in shards]
                sums[stage, index] = self._select_executor(stage, spec).sum_pieces(index, terms)
                yield
        while open_specs[0] is not spec:
            yield
        total = Reduction()
        for stage in reversed(stages):
            own = Reduction()
            for index in range(spec.slice_count):
                own = own.add(self._select_executor(stage, spec).load_sum(index, sums[stage, index]))
                yield
            total = total.add(own)
        if shards and self._random.random() < 0.5:  # Another holder needs a shard after the early update.
            repeated = {}
            yield from self._run_shard(spec, 0, batch, repeated)
            assert repeated.items() <= pieces.items()
        self.pieces.append(pieces)
        self.digests.append([self._select_executor(stage, spec).apply(total) for stage in stages])

    def _run_shard(self, spec, shard, batch, pieces):
        stages, payloads = range(len(self._executors)), {}
        for stage in stages:
            self._select_executor(stage, spec).begin_shard(shard, batch)
            yield
        for is_forward, index in iterate_passes(spec, shard):
            for stage in stages if is_forward else reversed(stages):
                executor = self._select_executor(stage, spec, shard)
                run_pass = executor.forward if is_forward else executor.backward
                payloads[index] = run_pass(index, payloads.get(index, b""))
                yield
        for stage in stages:
            for index in range(spec.slice_count):
                piece = self._select_executor(stage, spec, shard).compute_piece(index)
                pieces[stage, shard, index] = bytes(piece)
                yield


def run_serial_steps(pipeline, step_count=9):
    """Return the specs, batches and digests of steps of which the 4th is non-finite and the 7th skipped."""
    specs, batches, digests = [], [], []
    for step in range(1, step_count + 1):
        batches.append(create_batch(step, is_finite=step != 4))
        pipeline.run_step(batches[-1], is_skipped=step == 7)
        specs.append(pipeline.spec)
        digests.append(pipeline.digests)
    return specs, batches, digests
