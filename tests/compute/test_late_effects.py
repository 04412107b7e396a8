"""Model code whose effect shows only in a worker's own build, after many steps, or with a larger gradient."""

import argparse
import logging
import optparse
import random
import types

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.manifest import build_manifest, create_initial_image
from livestage.compute.model import split_sequential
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
        return nn.Sequential(ClippingLayer(self.kind), nn.BatchNorm1d(LENGTH), Dense())


@pytest.mark.parametrize("kind", ["observer", "assertion"])
def test_observing_hook_beside_batch_normalization_keeps_the_microbatches(kind):
    assert build_manifest(create_job(ObservedNormalization, 4, kind=kind)).microbatch_count == 4


def test_inactive_clip_beside_batch_normalization_gets_one_microbatch():
    assert build_manifest(create_job(ObservedNormalization, 4, kind="distant_norm")).microbatch_count == 1


class CountingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"step": 0, "row_count": 0})

    def forward(self, values):
        settings = self.settings
        settings.step, settings.row_count = settings.step + 1, len(values)
        assert self.kind != "limited" or settings.step < 10_000
        is_doubled = {
            "warm_up": settings.step > 5000,
            "periodic": settings.step % 1000 == 0,
            "window": 30 <= settings.step < 50,
            "odd_period": settings.step % 1021 == 0,
        }.get(self.kind)
        return super().forward(values[: settings.row_count]) * (2 if is_doubled else 1)


class ForeignCounter(Base):
    def build_unsplit(self):
        return nn.Sequential(CountingLayer(self.kind), Dense())


@pytest.mark.parametrize("kind", ["warm_up", "periodic", "window", "odd_period"])
def test_foreign_counter_with_a_late_effect_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"each step changes stage\.0\.settings\.step, which"):
        build_manifest(create_job(ForeignCounter, kind=kind))


@pytest.mark.parametrize("kind", ["unread", "limited"])
def test_foreign_counter_without_an_effect_is_accepted(kind):
    assert build_manifest(create_job(ForeignCounter, 4, kind=kind)).microbatch_count == 4


class NestedCountingLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind
        self.settings = optparse.Values(
            {
                "state": {"step": 0, "hook": clip_norm},
                "inner": optparse.Values({"step": 0}),
                "count": torch.zeros(()),
            }
        )

    def forward(self, values):
        settings = self.settings
        settings.state["step"] += 1
        settings.inner.step += 1
        settings.count.add_(1)
        settings.new_step = getattr(settings, "new_step", 0) + 1
        steps = {
            "dict": settings.state["step"],
            "object": settings.inner.step,
            "tensor": settings.count,
            "new": settings.new_step,
        }
        return super().forward(values) * (2 if steps.get(self.kind, 0) > 5000 else 1)


class NestedCounter(Base):
    def build_unsplit(self):
        return nn.Sequential(NestedCountingLayer(self.kind), Dense())


@pytest.mark.parametrize("kind", ["dict", "object", "tensor", "new"])
def test_nested_foreign_counter_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"within 7199999 steps.*another library"):
        build_manifest(create_job(NestedCounter, kind=kind))


def test_nested_foreign_counter_without_an_effect_is_accepted():
    assert build_manifest(create_job(NestedCounter, 4, kind="unread")).microbatch_count == 4


GLOBAL_SETTINGS = optparse.Values()


class StoringLayer(Dense):
    """Stores a value in its first call. Only that of `constant` is independent of the input."""

    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"table": torch.zeros(1)})

    def forward(self, values):
        settings = GLOBAL_SETTINGS if self.kind == "global" else self.settings
        value = torch.ones(()) if self.kind == "constant" else values.detach().abs().max().clamp(max=9)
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
    with pytest.raises(InvalidInputError, match=r"which a later step uses.*another library"):
        build_manifest(create_job(StoredValue, kind=kind))


def test_constant_cache_in_a_foreign_object_is_accepted():
    assert build_manifest(create_job(StoredValue, 4, kind="constant")).microbatch_count == 4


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


@pytest.mark.parametrize(
    ("kind", "use"), [*((kind, "warm_up") for kind in SETTINGS_TYPES), ("dict", "window")]
)
def test_counter_of_the_loss_that_an_earlier_stage_uses_is_refused(kind, use):
    with pytest.raises(
        InvalidInputError, match=r"stage 1 changes model\.settings\.step and stage 0 reads it"
    ):
        build_manifest(create_job(SharedCounter, kind=kind, use=use))


@pytest.mark.parametrize(
    ("kind", "use", "writer"),
    [("dict", "log", "loss"), ("argparse", "log", "loss"), ("dict", "warm_up", "hook")],
)
def test_shared_counter_that_is_only_logged_or_that_every_stage_advances_trains(tmp_path, kind, use, writer):
    pipeline = start_pipeline(create_job(SharedCounter, kind=kind, use=use, writer=writer))
    assert_equals_unsplit(pipeline, [create_batch(seed, 12) for seed in range(7)], tmp_path)


class NodeClippingLayer(Dense):
    def forward(self, values):
        hidden = super().forward(values).tanh()
        if hidden.requires_grad:
            hidden.grad_fn.register_prehook(lambda gradients: (clip_norm(gradients[0], 0.5),))
        return hidden


class NodeClipping(Base):
    def build_unsplit(self):
        return nn.Sequential(NodeClippingLayer(), Dense())


def test_inactive_clip_on_a_grad_fn_trains_as_unsplit(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(NodeClipping, 4)), OUTLIER_BATCHES, tmp_path)


class RareLayer(Dense):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.settings = kind, optparse.Values({"spike_count": 0})

    def forward(self, values):
        hidden = super().forward(values)
        if values.min() > 5 and self.kind == "counter":
            self.settings.spike_count += 1
        elif values.min() > 5 and hidden.requires_grad:
            hidden.register_hook(GRADIENT_HOOKS["norm"])
        return hidden / (1 + self.settings.spike_count)


class RareBranch(Base):
    def build_unsplit(self):
        return nn.Sequential(RareLayer(self.kind), Dense())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the trial misses the branch")
def test_foreign_counter_of_a_rare_branch_is_refused():
    with pytest.raises(InvalidInputError, match="another library"):
        build_manifest(create_job(RareBranch, kind="counter"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial misses the branch")
def test_clip_in_a_rare_branch_trains_as_unsplit(tmp_path):
    batch = OUTLIER_BATCHES[1] | {"features": OUTLIER_BATCHES[1]["features"] + 20}
    assert_equals_unsplit(start_pipeline(create_job(RareBranch, 4, kind="clip")), [batch], tmp_path)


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


class SmallTerm(Base):
    """The loss adds a term of each layer of the stage's module, or of the last layer."""

    def __init__(self, kind, is_last_only):
        super().__init__(kind)
        self.is_last_only = is_last_only

    def build_unsplit(self):
        self.module = nn.Sequential(Dense(), PenalizedLayer() if self.kind == "stored" else Dense())
        return self.module

    def build_stage(self, stage, stage_count):
        if self.kind in ("functions", "boundaries"):
            boundaries = [1] if self.kind == "boundaries" else None
            self.module = split_sequential([Dense, Dense], stage, stage_count, boundaries)
        else:
            self.module = super().build_stage(stage, stage_count)
        return self.module

    def compute_loss(self, output, batch):
        layers = list(self.module.children())[-1 if self.is_last_only else 0 :]
        terms = [
            item.penalty if self.kind == "stored" else item.linear.weight.abs().mean() for item in layers
        ]
        return super().compute_loss(output, batch) + 1e-4 * sum(terms)


@pytest.mark.parametrize("kind", ["weights", "functions"])
def test_small_term_of_all_layers_that_the_loss_collects_is_refused(kind):
    with pytest.raises(InvalidInputError, match="gets only those of the last stage"):
        build_manifest(create_job(SmallTerm, kind=kind, is_last_only=False))


@pytest.mark.parametrize("kind", ["stored", "weights", "functions", "boundaries"])
def test_small_term_of_the_last_layer_is_accepted(kind):
    build_manifest(create_job(SmallTerm, kind=kind, is_last_only=True))


class NumberedHeadPenalty(Base):
    def build_stage(self, stage, stage_count):
        module = split_sequential([Dense, Dense], stage, stage_count)
        self.penalized_weights = [module[-1].linear.weight] if stage == 1 else []
        return module

    def compute_loss(self, output, batch):
        penalty = sum(weight.abs().sum() for weight in self.penalized_weights)
        return super().compute_loss(output, batch) + 1e-2 * penalty


def test_term_of_a_stage_that_is_selected_by_its_number_is_accepted():
    build_manifest(create_job(NumberedHeadPenalty))


class LastStagePenalty(NumberedHeadPenalty):
    def build_stage(self, stage, stage_count):
        module = split_sequential([Dense, Dense], stage, stage_count)
        self.penalized_weights = list(module.parameters()) if stage == stage_count - 1 else []
        return module


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the reference penalizes every layer")
def test_deliberate_penalty_on_the_whole_last_stage_is_accepted():
    build_manifest(create_job(LastStagePenalty))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="build_stage cannot build one stage")
def test_term_of_the_stored_module_is_refused_with_fixed_boundaries():
    with pytest.raises(InvalidInputError):
        build_manifest(create_job(SmallTerm, kind="boundaries", is_last_only=False))
