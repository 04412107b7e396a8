"""The contract's rules 'state', 'boundary' and 'hooks' hold in branches that the example batch misses."""

import collections
import contextlib
import contextvars
import functools
import itertools
import optparse
import threading
import types

import numpy as np
import pandas as pd
import pytest
import torch
from torch import nn

from livestage.compute.check.job_check import profile_job
from livestage.compute.model import map_gradient
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import WIDTH, Dense
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.split_jobs import BATCHES, create_job
from tests.compute.split_models import Pair, Sequence, WeightedSplit

LINE = r"\(test_state_rule\.py:\d+\)"
GLOBAL_LOG = []


def is_rare(values):
    """True only for `BATCHES[1]`."""
    return values.max() > 5


class Model(WeightedSplit):
    source_modules = (__name__, *WeightedSplit.source_modules)

    def build_module(self):
        return globals()[self.module_class](**self.module_options)


class UnauditedModel(Model):
    allows_microbatch_effects = True


@functools.cache
def create_ramp(width):
    return torch.linspace(1, 2, width)


class Slots:
    __slots__ = ("count",)

    def __init__(self):
        self.count = 0


class WritingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.count, self.history, self.table = kind, 0, [], torch.ones(WIDTH)
        self.array, self.slots, self.options = np.ones(2), Slots(), optparse.Values({"count": 0})
        self.generator, self.text, self.order = np.random.default_rng(0), bytearray(1), {"a": 1, "b": 2}
        self.register_buffer("level", torch.ones(()), persistent=False)

    def write_value(self):
        match self.kind:
            case "count":
                self.count += 1
            case "history":
                self.history.append(1)
            case "table":
                self.table.data.mul_(2)
            case "array":
                self.array[0] = 2
            case "slots":
                self.slots.count += 1
            case "options":
                self.options.count += 1
            case "generator":
                self.generator.random()
            case "text":
                self.text.append(1)
            case "order":
                self.order["a"] = self.order.pop("a")
            case "level":
                self.level += 1
            case "GLOBAL_LOG":
                GLOBAL_LOG.append(1)
            case "create_ramp":
                create_ramp(WIDTH)

    def forward(self, values):
        if is_rare(values):
            self.write_value()
        return super().forward(values)


class Writing(Pair):
    def __init__(self, kind):
        super().__init__()
        self.first = WritingLayer(kind)


WRITTEN_NAMES = [
    *("count", "history", "table", "array", "slots", "options", "generator", "text", "order", "level"),
    *("GLOBAL_LOG", "create_ramp"),
]


class ScratchModel(Model):
    scratch_attributes = WRITTEN_NAMES


@pytest.mark.parametrize("name", WRITTEN_NAMES)
def test_rare_write_halts_with_its_line_and_leaves_no_trace(name):
    pipeline = start_pipeline(create_job(Model, module_class="Writing", kind=name))
    remedy = "default generator" if name == "generator" else "scratch_attributes"
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=f"rule 'state': (?=.*{name})(?=.*{LINE}).*{remedy}"):
            pipeline.run_step(BATCHES[1])
        for executor in pipeline.executors:
            executor.abort_step()
        if name in ("options", "text"):  # They cannot be restored. A halted job starts new processes.
            return
    assert pipeline.run_step(BATCHES[0]) == LocalPipeline(pipeline.job).run_step(BATCHES[0])


@pytest.mark.parametrize("name", WRITTEN_NAMES)
def test_scratch_attribute_is_not_stored(tmp_path, name):
    pipeline = start_pipeline(create_job(ScratchModel, module_class="Writing", kind=name))
    assert_equals_unsplit(pipeline, BATCHES[:3], tmp_path)
    layer = pipeline.executors[0].module.first
    assert (layer.count, layer.history, layer.level.item()) == (0, [], 1)
    assert not pipeline.executors[0].built.state.stored_attributes.get_carried_values()


class LargeTables(Pair):
    def __init__(self, kind):
        super().__init__()
        self.table = {"dict": dict.fromkeys(range(5000), 0), "list": [0] * 5000, "array": np.zeros(5000)}[
            kind
        ]

    def forward(self, values):
        self.table[4999] += int(is_rare(values))
        return super().forward(values)


@pytest.mark.parametrize("kind", ["dict", "list", "array"])
def test_rare_write_to_a_large_table_halts(kind):
    pipeline = start_pipeline(create_job(Model, module_class="LargeTables", kind=kind))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=rf"rule 'state': .*module\.table.*{LINE}"):
        pipeline.run_step(BATCHES[1])


OBJECT_FACTORIES = {
    "iterator": itertools.count,
    "context": lambda: contextvars.ContextVar("name"),
    "local": threading.local,
    "frame": lambda: pd.DataFrame({"scale": [2.0]}),
    "proxy": lambda: types.MappingProxyType({"scale": [2.0]}),
    "tuple": lambda: collections.namedtuple("Settings", "scale")([2.0]),
}


class Holding(Pair):
    def __init__(self, kind):
        super().__init__()
        self.settings = OBJECT_FACTORIES[kind]()

    def forward(self, values):
        scales = self.settings.scale if isinstance(self.settings, tuple) else [1]
        scales = self.settings["scale"] if hasattr(self.settings, "keys") else scales
        return super().forward(values) * float(scales[0])


@pytest.mark.parametrize("kind", ["iterator", "context", "local"])
def test_object_that_cannot_be_observed_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"module\.settings is a .* cannot be observed"):
        start_pipeline(create_job(Model, module_class="Holding", kind=kind))


@pytest.mark.parametrize("kind", ["frame", "proxy", "tuple"])
def test_constant_object_is_accepted(tmp_path, kind):
    assert_equals_unsplit(
        start_pipeline(create_job(Model, 4, module_class="Holding", kind=kind)), BATCHES, tmp_path
    )


@pytest.mark.parametrize("shard_count", [1, 2])
def test_constant_non_persistent_buffer_is_accepted(tmp_path, shard_count):
    profile = profile_job(create_job(WeightedSplit, 4, shard_count, module_class="SeededConstant"))
    assert_equals_unsplit(LocalPipeline(profile.manifest.config), BATCHES[:2], tmp_path)


class LoggingLayer(Dense):
    def __init__(self):
        super().__init__()
        self.attention, self.total, self.dropout = None, 0, nn.Dropout()
        self.linear.register_forward_hook(lambda layer, _, output: setattr(layer, "activation", output))

    def forward(self, values):
        self.dropout.eval()
        self.attention, self.mean = values.softmax(1), values.mean()
        self.total = 0
        for part in (self.attention, values):
            self.total += part
        return super().forward(self.dropout(self.total))


class Logging(Pair):
    def __init__(self):
        super().__init__()
        self.first, self.second = Dense(), LoggingLayer()

    def forward(self, values):
        self.hidden = self.first(values)
        return self.second(self.hidden) + self.hidden


class LoggingSequence(Sequence):
    def build_unsplit(self):
        return nn.Sequential(LoggingLayer(), LoggingLayer())

    def compute_loss(self, output, batch):
        self.last_loss = super().compute_loss(output, batch)
        return self.last_loss


@pytest.mark.parametrize(
    "job",
    [
        create_job(LoggingSequence, 4),
        create_job(Model, 4, module_class="Logging"),
        create_job(Model, 4, 2, module_class="Logging"),
    ],
    ids=["sequence", "module", "shards"],
)
def test_attribute_that_is_written_before_it_is_read_needs_no_declaration(tmp_path, job):
    pipeline = start_pipeline(job)
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, BATCHES[:3], tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES[:3], tmp_path)


class RareWriter(Dense):
    """`BATCHES[1]` writes the attribute, and a batch with a large negative value reads it."""

    peak = None

    def forward(self, values):
        if is_rare(values):
            self.peak = values.detach().max()
        has_peak = values.min() < -5 and self.peak is not None
        return super().forward(values) * (2 if has_peak else 1)


class LateRead(Pair):
    def __init__(self):
        super().__init__()
        self.first = RareWriter()


@pytest.mark.parametrize("shard_count", [1, 2])
def test_new_holder_refuses_to_read_what_an_earlier_step_has_written(shard_count):
    pipeline = start_pipeline(create_job(UnauditedModel, 2, shard_count, module_class="LateRead"))
    features = BATCHES[0]["features"].copy()
    features[-1, 0, 0] = 6  # Only in the last shard.
    pipeline.run_step(BATCHES[0] | {"features": features})
    successor = LocalPipeline(pipeline.job)
    for executor, previous in zip(successor.executors, pipeline.executors, strict=True):
        executor.load(previous.capture())
    successor.run_step(BATCHES[0])
    with pytest.raises(
        InvalidInputError, match=rf"RareWriter\.forward {LINE} reads module\.first\.peak before"
    ):
        successor.run_step(BATCHES[0] | {"features": -features})


class Accumulating(Pair):
    """`forward` resets an attribute in every stage, and a hook of the first layer adds to it."""

    def __init__(self, kind):
        super().__init__()
        self.kind = kind
        self.first.register_forward_hook(self.add_term)

    def add_term(self, layer, inputs, output):
        if is_rare(inputs[0]) and self.kind == "sum":
            self.term = self.term + output
        elif is_rare(inputs[0]):
            self.terms.append(output)

    def forward(self, values):
        self.term, self.terms = 0, []
        output = super().forward(values)
        with contextlib.suppress(Exception):
            output = output + self.term + sum(self.terms)
        return output


@pytest.mark.parametrize(
    ("kind", "message"),
    [
        ("sum", rf"{LINE} reads module\.term, which another stage"),
        ("list", r"layer first, which Pair\.forward .* changes module\.terms"),
    ],
)
def test_term_that_a_layer_adds_to_an_attribute_of_forward_halts(kind, message):
    pipeline = start_pipeline(create_job(Model, module_class="Accumulating", kind=kind))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=f"rule 'boundary': .*{message}"):
        pipeline.run_step(BATCHES[1])


class CountingLoss(Sequence):
    def __init__(self, is_read_by_inputs):
        super().__init__()
        self.is_read_by_inputs, self.counters = is_read_by_inputs, nn.Module()
        self.counters.register_buffer("step", torch.zeros(()))

    def get_inputs(self, batch):
        return batch["features"] * (1 + self.counters.step if self.is_read_by_inputs else 1)

    def compute_loss(self, output, batch):
        self.counters.step += 1
        return super().compute_loss(output, batch) / self.counters.step.clone()


def test_buffer_of_the_loss_is_state_and_keeps_the_microbatches(tmp_path):
    pipeline = start_pipeline(create_job(CountingLoss, 4, is_read_by_inputs=False))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, BATCHES[:3], tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES[:3], tmp_path)


def test_buffer_of_the_loss_that_another_stage_reads_is_refused():
    with pytest.raises(
        InvalidInputError, match=rf"get_inputs {LINE} reads model\.counters\.step, which another"
    ):
        start_pipeline(create_job(CountingLoss, is_read_by_inputs=True))


class ContextLayer(Dense):
    def __init__(self, context, is_writer):
        super().__init__()
        self.context, self.is_writer = context, is_writer

    def forward(self, values):
        if self.is_writer:
            self.context.scale = values.std()
        return super().forward(values) * (self.context.scale if values.max() > 4 else 1)


class SharedContext(Sequence):
    def build_unsplit(self):
        context = nn.Module()
        context.scale = 1.0
        return nn.Sequential(ContextLayer(context, True), ContextLayer(context, False))


class RareStatistics(Sequence):
    def build_unsplit(self):
        self.normalization = nn.BatchNorm1d(3)
        return nn.Sequential(self.normalization, Dense())

    def compute_loss(self, output, batch):
        scale = self.normalization.running_var.mean() if is_rare(batch["features"]) else 1
        return super().compute_loss(output * scale, batch)


@pytest.mark.parametrize(("model", "name"), [(SharedContext, "scale"), (RareStatistics, "running_var")])
def test_rare_read_of_a_module_that_another_stage_has_changed_halts(model, name):
    pipeline = start_pipeline(create_job(model))
    with pytest.raises(InvalidInputError, match=rf"{LINE} reads \S+\.{name}, which another stage writes"):
        pipeline.run_step(BATCHES[1])


class Hooking(Pair):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def forward(self, values):
        hidden = self.first(values).sin()
        if self.kind == "mapped":
            hidden = map_gradient(hidden, lambda gradient: gradient / (gradient.norm() + 0.1)).mul_(2)
        output = hidden.square() + self.second(hidden.tanh())
        if self.kind == "tensor" and is_rare(values):
            hidden.register_hook(torch.neg)
        elif self.kind == "module" and is_rare(values):
            self.first.register_forward_hook(print).remove()
        elif self.kind.startswith("register") and is_rare(values):
            getattr(hidden.grad_fn, self.kind)(print)
        return output


@pytest.mark.parametrize("kind", ["tensor", "module", "register_hook", "register_prehook"])
def test_rare_hook_halts_with_its_line(kind):
    pipeline = start_pipeline(create_job(Model, module_class="Hooking", kind=kind))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=rf"rule 'hooks': Hooking\.forward {LINE} .*map_gradient"):
        pipeline.run_step(BATCHES[1])


def test_map_gradient_gets_the_whole_gradient_of_a_tensor_that_two_stages_use(tmp_path):
    pipeline = start_pipeline(create_job(Model, 4, module_class="Hooking", kind="mapped"))
    assert pipeline.job.microbatch_count == 1
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


def test_map_gradient_equals_a_hook():
    values, hooked = (torch.arange(3.0, requires_grad=True) for _ in range(2))
    hooked.register_hook(torch.sqrt)
    for tensor in (map_gradient(map_gradient(values, torch.sqrt), lambda gradient: None), hooked):
        tensor.square().sum().backward()
    assert torch.equal(values.grad, hooked.grad)
