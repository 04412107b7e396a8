"""Model code whose effect shows only in a worker's own build, after many steps, or with a larger gradient."""

import argparse
import logging
import optparse
import random
import types

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest, create_initial_image
from livestage.compute.model import map_gradient, split_sequential
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import LENGTH, Dense
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.split_jobs import create_job
from tests.compute.split_models import Sequence

GLOBAL_GENERATOR = random.Random(0)
OUTLIER_BATCHES = [create_batch(seed, 12) for seed in range(2)]
OUTLIER_BATCHES[1]["target"] *= 30


class Base(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, kind=""):
        super().__init__()
        self.kind = kind


class StatefulBuild(Base):
    def __init__(self, kind, drawing_stages):
        super().__init__(kind)
        self.drawing_stages, self.generator, self.layer_count = drawing_stages, np.random.default_rng(0), 0

    def draw_value(self):
        self.layer_count += 1
        generator = {"constructor": self.generator, "global": GLOBAL_GENERATOR}.get(self.kind)
        return generator.random() if generator else self.layer_count

    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        for name, layer in module.named_children():
            if int(name) in self.drawing_stages:
                layer.linear.weight.data *= self.draw_value()
        return module


@pytest.mark.parametrize("kind", ["constructor", "global", "counter"])
def test_build_that_depends_on_an_earlier_build_is_refused(kind):
    with pytest.raises(InvalidInputError, match="stage 1: two builds gave different initial weights"):
        build_manifest(create_job(StatefulBuild, kind=kind, drawing_stages=[0, 1]))


@pytest.mark.parametrize(("kind", "stage"), [("constructor", 1), ("global", 0), ("counter", 1)])
def test_generator_that_only_one_stage_uses_is_accepted(kind, stage):
    GLOBAL_GENERATOR.seed(0)
    manifest = build_manifest(create_job(StatefulBuild, kind=kind, drawing_stages=[stage]))
    GLOBAL_GENERATOR.seed(0)
    create_initial_image(manifest, stage)


def clip_norm(gradient, limit):
    return gradient * (limit / gradient.norm()) if gradient.norm() > limit else gradient


def assert_small_norm(gradient):
    assert gradient.norm() < 10


GRADIENT_HOOKS = {
    "norm": lambda gradient: clip_norm(gradient, 0.5),
    "distant_norm": lambda gradient: clip_norm(gradient, 10_000),
    "row_norm": lambda gradient: gradient.renorm(2, 0, 0.5),
    "clamp": lambda gradient: gradient.clamp(-0.05, 0.05),
    "observer": lambda gradient: None,
    "assertion": assert_small_norm,
}


class ClipNorm(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return clip_norm(gradient, 0.5)


class ClippingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def forward(self, values):
        hidden = super().forward(values)
        if self.kind == "function":
            return ClipNorm.apply(hidden)
        return map_gradient(hidden, GRADIENT_HOOKS[self.kind]).tanh()


class ActivationClipping(Base):
    def build_unsplit(self):
        return nn.Sequential(ClippingLayer(self.kind), Dense())


class DeclaredClipping(ActivationClipping):
    allows_microbatch_effects = True


@pytest.mark.parametrize(
    ("model", "kind", "expected_count"),
    [
        *((ActivationClipping, kind, 1) for kind in ("norm", "function", "distant_norm", "clamp")),
        *((DeclaredClipping, kind, 4) for kind in ("row_norm", "clamp", "observer", "assertion")),
    ],
)
def test_clip_that_only_a_later_batch_activates_trains_as_unsplit(tmp_path, model, kind, expected_count):
    pipeline = start_pipeline(create_job(model, 4, kind=kind))
    assert_equals_unsplit(pipeline, OUTLIER_BATCHES, tmp_path)
    assert pipeline.job.microbatch_count == expected_count


class ClippedNormalization(Base):
    def build_unsplit(self):
        return nn.Sequential(ClippingLayer(self.kind), nn.BatchNorm1d(LENGTH), Dense())


def test_inactive_clip_beside_batch_normalization_gets_one_microbatch():
    assert build_manifest(create_job(ClippedNormalization, 4, kind="distant_norm")).microbatch_count == 1


class CountingLayer(Dense):
    """No step of a trial shows an effect of its counter."""

    def __init__(self, kind):
        super().__init__()
        self.kind = kind
        self.settings = optparse.Values(
            {"step": 0, "state": {"step": 0}, "inner": optparse.Values({"step": 0}), "count": torch.zeros(())}
        )

    def forward(self, values):
        settings = self.settings
        match self.kind:
            case "step":
                settings.step += 1
            case "state":
                settings.state["step"] += 1
            case "inner":
                settings.inner.step += 1
            case "count":
                settings.count.add_(1)
            case "new_step":
                settings.new_step = getattr(settings, "new_step", 0) + 1
        return super().forward(values)


class ForeignCounter(Base):
    def build_unsplit(self):
        return nn.Sequential(CountingLayer(self.kind), Dense())


class ScratchCounter(ForeignCounter):
    scratch_attributes = ("settings",)


@pytest.mark.parametrize("kind", ["step", "state", "inner", "count", "new_step"])
def test_counter_in_an_object_of_another_library_needs_a_declaration(kind):
    with pytest.raises(InvalidInputError, match=rf"changes module\.0\.settings\.{kind}.*scratch_attributes"):
        build_manifest(create_job(ForeignCounter, kind=kind))
    assert build_manifest(create_job(ScratchCounter, 4, kind=kind)).microbatch_count == 4


GLOBAL_SETTINGS = optparse.Values()


class StoringLayer(Dense):
    """Stores a value in its first call."""

    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"table": torch.zeros(1)})

    def forward(self, values):
        settings = GLOBAL_SETTINGS if self.kind == "global" else self.settings
        value = values.detach().abs().max() + 1
        if self.kind == "in_place":
            offset = settings.table if settings.table.any() else settings.table.copy_(value)
        else:
            offset = settings.ensure_value("offset", value.item())
        return super().forward(values - offset)


class StoredValue(Base):
    def build_unsplit(self):
        return nn.Sequential(StoringLayer(self.kind), Dense())


@pytest.mark.parametrize("kind", ["number", "in_place", "global"])
def test_value_that_the_first_step_stores_in_a_foreign_object_is_refused(kind):
    vars(GLOBAL_SETTINGS).clear()
    with pytest.raises(InvalidInputError, match=r"rule 'state': .* changes .*(offset|table)"):
        build_manifest(create_job(StoredValue, kind=kind))


class SettingsReader(Dense):
    def __init__(self, settings, use):
        super().__init__()
        self.settings, self.use = settings, use

    def forward(self, values):
        step = self.settings["step"] if isinstance(self.settings, dict) else self.settings.step
        if step % 100 == 0:
            logging.getLogger(__name__).debug("step %d", step)
        is_doubled = {"warm_up": step >= 5, "window": 8 <= step < 50}.get(self.use)
        return super().forward(values) * (2 if is_doubled else 1)


SETTINGS_TYPES = {"dict": dict, "simple": types.SimpleNamespace, "argparse": argparse.Namespace}


class SharedCounter(Base):
    """The loss advances a counter that a layer of stage 0 reads. With `hook`, every optimizer advances it."""

    def __init__(self, kind, use, writer="loss"):
        super().__init__(kind)
        self.settings, self.use, self.writer = SETTINGS_TYPES[kind](step=0), use, writer

    def build_unsplit(self):
        return nn.Sequential(SettingsReader(self.settings, self.use), Dense())

    def count_step(self, writer):
        if writer == self.writer:
            (self.settings if self.kind == "dict" else vars(self.settings))["step"] += 1

    def compute_loss(self, output, batch):
        self.count_step("loss")
        return super().compute_loss(output, batch)

    def create_optimizer(self, module):
        optimizer = super().create_optimizer(module)
        optimizer.register_step_post_hook(lambda *_: self.count_step("hook"))
        return optimizer


@pytest.mark.parametrize("writer", ["loss", "hook"])
@pytest.mark.parametrize("kind", SETTINGS_TYPES)
def test_counter_in_a_shared_object_is_refused(kind, writer):
    with pytest.raises(InvalidInputError, match=r"rule 'state': .* changes \S+\.settings"):
        build_manifest(create_job(SharedCounter, kind=kind, use="warm_up", writer=writer))


class LoggedCounter(SharedCounter):
    scratch_attributes = ("settings",)


@pytest.mark.parametrize("kind", ["dict", "argparse"])
def test_declared_counter_that_is_only_logged_trains(tmp_path, kind):
    pipeline = start_pipeline(create_job(LoggedCounter, kind=kind, use="log"))
    assert_equals_unsplit(pipeline, [create_batch(seed, 12) for seed in range(7)], tmp_path)


class RareLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"spike_count": 0})

    def forward(self, values):
        hidden = super().forward(values)
        if values.min() > 5 and self.kind == "counter":
            self.settings.spike_count += 1
        elif values.min() > 5:
            hidden = map_gradient(hidden, GRADIENT_HOOKS["norm"])
        return hidden / (1 + self.settings.spike_count)


class RareBranch(Base):
    def build_unsplit(self):
        return nn.Sequential(RareLayer(self.kind), Dense())


RARE_BATCH = OUTLIER_BATCHES[1] | {"features": OUTLIER_BATCHES[1]["features"] + 20}


def test_foreign_counter_of_a_rare_branch_is_refused():
    pipeline = start_pipeline(create_job(RareBranch, kind="counter"))
    with pytest.raises(InvalidInputError, match=r"changes module\.0\.settings\.spike_count"):
        pipeline.run_step(RARE_BATCH)


def test_clip_in_a_rare_branch_trains_as_unsplit(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(RareBranch, 4, kind="clip")), [RARE_BATCH], tmp_path)


class SpikeCountingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.large_norms = kind, []
        self.register_buffer("spike_count", torch.zeros(()))

    def record_norm(self, gradient):
        if gradient.norm() > 0.5 and self.kind == "read":
            self.spike_count += 1
        elif gradient.norm() > 0.5:
            self.large_norms.append(gradient.norm().item())
        return clip_norm(gradient, 0.5) if self.kind == "clip" else None

    def forward(self, values):
        return map_gradient(super().forward(values), self.record_norm).tanh() / (1 + self.spike_count)


class SpikeCounting(Base):
    scratch_attributes = ("large_norms",)

    def __init__(self, kind):
        super().__init__(kind)
        self.allows_microbatch_effects = kind == "unread"

    def build_unsplit(self):
        return nn.Sequential(SpikeCountingLayer(self.kind), Dense())


@pytest.mark.parametrize(("kind", "expected_count"), [("read", 1), ("clip", 1), ("unread", 4)])
def test_hook_that_records_large_gradients_trains_as_unsplit(tmp_path, kind, expected_count):
    pipeline = start_pipeline(create_job(SpikeCounting, 4, kind=kind))
    assert_equals_unsplit(pipeline, OUTLIER_BATCHES * 2, tmp_path)
    assert pipeline.job.microbatch_count == expected_count


class Similarities(Dense):
    def forward(self, values):
        return super().forward(values).flatten(1) @ values.flatten(1).T


class SimilarityMatrix(Base):
    def build_unsplit(self):
        return nn.Sequential(Dense(), Similarities())

    def compute_loss(self, output, batch):
        if self.kind == "cross_entropy":
            return nn.functional.cross_entropy(output, torch.arange(len(output)))
        return -output.log_softmax(1).diag().mean()


@pytest.mark.parametrize("kind", ["diagonal", "cross_entropy"])
def test_output_with_a_column_for_each_row_trains_as_unsplit(tmp_path, kind):
    assert_equals_unsplit(
        start_pipeline(create_job(SimilarityMatrix, 4, kind=kind)), OUTLIER_BATCHES, tmp_path
    )


class PenalizedLayer(Dense):
    def forward(self, values):
        self.penalty = (output := super().forward(values)).square().mean()
        return output


class StoredModule(Base):
    """The loss adds a term of each layer of the module that `build_stage` stores."""

    def build_unsplit(self):
        self.module = nn.Sequential(PenalizedLayer() if self.kind == "attribute" else Dense(), Dense())
        return self.module

    def build_stage(self, stage, stage_count):
        if self.kind in ("functions", "boundaries"):
            boundaries = [1] if self.kind == "boundaries" else None
            self.module = split_sequential([Dense, Dense], stage, stage_count, boundaries)
        else:
            self.module = super().build_stage(stage, stage_count)
        return self.module

    def compute_loss(self, output, batch):
        terms = [
            getattr(item, "penalty", 0) if self.kind == "attribute" else item.linear.weight.abs().mean()
            for item in self.module.children()
        ]
        return super().compute_loss(output, batch) + 1e-4 * sum(terms)


@pytest.mark.parametrize("kind", ["attribute", "weights", "functions", "boundaries"])
def test_term_of_the_stored_module_is_refused(kind):
    message = (
        r"changes module\.0\.penalty" if kind == "attribute" else "uses a parameter through a stored module"
    )
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(create_job(StoredModule, kind=kind))


@pytest.mark.parametrize("kind", ["attribute", "weights"])
def test_term_of_the_stored_module_trains_in_one_stage(tmp_path, kind):
    job = replace(create_job(StoredModule, 4, kind=kind), stage_count=1)
    assert_equals_unsplit(start_pipeline(job), OUTLIER_BATCHES, tmp_path)


class PenalizedHead(Dense):
    def forward(self, values):
        return super().forward(values), self.linear.weight


class ReturnedWeight(Base):
    def build_unsplit(self):
        self.module = nn.Sequential(Dense(), PenalizedHead())
        return self.module

    def compute_loss(self, output, batch):
        return super().compute_loss(output[0], batch) + 1e-2 * output[1].abs().sum()


def test_penalty_on_a_weight_that_the_last_layer_returns_trains_as_unsplit(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(ReturnedWeight, 4)), OUTLIER_BATCHES, tmp_path)
