"""Model code whose effect shows only in a worker's own build, after many steps, or with a larger gradient."""

import optparse
import random

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.manifest import build_manifest, create_initial_image
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import LENGTH, Dense
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.known_bugs.split_models import Sequence
from tests.known_bugs.test_split_models import create_job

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
        if hidden.requires_grad:
            hidden.register_hook(GRADIENT_HOOKS[self.kind])
        return hidden.tanh()


class ActivationClipping(Base):
    def build_unsplit(self):
        return nn.Sequential(ClippingLayer(self.kind), Dense())


@pytest.mark.parametrize(
    ("kind", "expected_count"),
    [("norm", 1), ("function", 1), ("distant_norm", 1), ("row_norm", 4), ("clamp", 4), ("assertion", 4)],
)
def test_clip_that_only_a_later_batch_activates_trains_as_unsplit(tmp_path, kind, expected_count):
    pipeline = start_pipeline(create_job(ActivationClipping, 4, kind=kind))
    assert_equals_unsplit(pipeline, OUTLIER_BATCHES, tmp_path)
    assert pipeline.job.microbatch_count == expected_count


class ObservedNormalization(Base):
    def build_unsplit(self):
        return nn.Sequential(ClippingLayer("observer"), nn.BatchNorm1d(LENGTH), Dense())


def test_observing_hook_beside_batch_normalization_keeps_the_microbatches():
    assert build_manifest(create_job(ObservedNormalization, 4)).microbatch_count == 4


class CountingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"step": 0, "row_count": 0})

    def forward(self, values):
        settings = self.settings
        settings.step, settings.row_count = settings.step + 1, len(values)
        assert self.kind != "limited" or settings.step < 10_000
        is_doubled = {"warm_up": settings.step > 5000, "periodic": settings.step % 1000 == 0}.get(self.kind)
        return super().forward(values[: settings.row_count]) * (2 if is_doubled else 1)


class ForeignCounter(Base):
    def build_unsplit(self):
        return nn.Sequential(CountingLayer(self.kind), Dense())


@pytest.mark.parametrize("kind", ["warm_up", "periodic"])
def test_foreign_counter_with_a_late_effect_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"each step changes stage\.0\.settings\.step, which"):
        build_manifest(create_job(ForeignCounter, kind=kind))


@pytest.mark.parametrize("kind", ["unread", "limited"])
def test_foreign_counter_without_an_effect_is_accepted(kind):
    assert build_manifest(create_job(ForeignCounter, 4, kind=kind)).microbatch_count == 4


class NestedCountingLayer(Dense):
    def __init__(self):
        super().__init__()
        self.settings = optparse.Values({"state": {"step": 0}})

    def forward(self, values):
        self.settings.state["step"] += 1
        return super().forward(values) * (1 + (self.settings.state["step"] > 5000))


class NestedCounter(Base):
    def build_unsplit(self):
        return nn.Sequential(NestedCountingLayer(), Dense())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the object's own numbers are read")
def test_nested_foreign_counter_is_refused():
    with pytest.raises(InvalidInputError, match="another library"):
        build_manifest(create_job(NestedCounter))


class NodeClippingLayer(Dense):
    def forward(self, values):
        hidden = super().forward(values).tanh()
        if hidden.requires_grad:
            hidden.grad_fn.register_prehook(lambda gradients: (clip_norm(gradients[0], 0.5),))
        return hidden


class NodeClipping(Base):
    def build_unsplit(self):
        return nn.Sequential(NodeClippingLayer(), Dense())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial does not see a hook on a grad_fn")
def test_inactive_clip_on_a_grad_fn_trains_as_unsplit(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(NodeClipping, 4)), OUTLIER_BATCHES, tmp_path)


class SpikeCountingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.large_norms = kind, []

    def record_norm(self, gradient):
        if gradient.norm() > 0.5:
            self.large_norms.append(gradient.norm().item())
        return clip_norm(gradient, 0.5) if self.kind == "clip" else None

    def forward(self, values):
        hidden = super().forward(values)
        if hidden.requires_grad:
            hidden.register_hook(self.record_norm)
        return hidden.tanh() / (1 + len(self.large_norms) if self.kind == "read" else 1)


class SpikeCounting(Base):
    def build_unsplit(self):
        return nn.Sequential(SpikeCountingLayer(self.kind), Dense())


@pytest.mark.parametrize(
    ("kind", "expected_count"),
    [
        ("read", 1),
        ("clip", 1),
        pytest.param(
            "unread",
            4,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial treats it as read"),
        ),
    ],
)
def test_hook_that_records_large_gradients_trains_as_unsplit(tmp_path, kind, expected_count):
    pipeline = start_pipeline(create_job(SpikeCounting, 4, kind=kind))
    assert_equals_unsplit(pipeline, OUTLIER_BATCHES * 2, tmp_path)
    assert pipeline.job.microbatch_count == expected_count
