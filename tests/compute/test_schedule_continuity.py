"""A revision without a difference continues optimizers and schedulers that PyTorch's base classes omit."""

import collections
import functools
import warnings

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn
from torch.optim import lr_scheduler

from livestage.compute.manifest import build_manifest
from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from tests.compute.components import Dense
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    FIRST_BATCHES,
    LATER_BATCHES,
    PlainTraining,
    assert_same_bits,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.compute.settings_models import Configured
from tests.support.observing_scheduler import ObservingScheduler

Counts = collections.namedtuple("Counts", ["step_count"])


class UninitializedWrapper(torch.optim.Optimizer):
    """Like most implementations of Lookahead, it does not call `Optimizer.__init__`."""

    def __init__(self, optimizer):
        self.optimizer, self.param_groups, self.state = optimizer, optimizer.param_groups, optimizer.state

    def step(self):
        self.optimizer.step()


class NamedTupleSGD(torch.optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["counts"] = Counts(self.state[parameter].get("counts", [0])[0] + 1)
        super().step()


class OwnCounter(lr_scheduler.LRScheduler):
    """It advances neither `last_epoch` nor `_step_count`."""

    def __init__(self, optimizer):
        self.count = 0
        super().__init__(optimizer)

    def step(self):
        self.count += 1
        for group, rate in zip(self.optimizer.param_groups, self.base_lrs, strict=True):
            group["lr"] = rate / self.count


class WarmupWrapper(lr_scheduler.LRScheduler):
    """Like `GradualWarmupScheduler`, it stops counting when it starts to delegate."""

    def __init__(self, optimizer, gamma=0.8):
        self.inner = lr_scheduler.ExponentialLR(optimizer, gamma)
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (self.last_epoch + 1) / 2 for rate in self.base_lrs]

    def step(self):
        (super() if self.last_epoch < 1 else self.inner).step()

    def state_dict(self):
        return super().state_dict() | {"inner": self.inner.state_dict()}

    def load_state_dict(self, state):
        self.inner.load_state_dict(state["inner"])
        super().load_state_dict(state | {"inner": self.inner})


class RestartingScheduler(lr_scheduler.LRScheduler):
    """It resets `last_epoch`, so only the rate shows the number of restarts."""

    def __init__(self, optimizer, gamma=0.8):
        self.gamma = gamma
        super().__init__(optimizer)

    def step(self):
        self.last_epoch = (self.last_epoch + 1) % 3
        for group in self.optimizer.param_groups:
            group["lr"] *= self.gamma


def create_advanced_scheduler(optimizer):
    scheduler = lr_scheduler.ExponentialLR(optimizer, 0.8)
    with warnings.catch_warnings(action="ignore"):
        scheduler.step()
    return scheduler


ACTIONS = ("read_weight", "read_momentum", "write_weight", "write_momentum", "clear_state", "keep_history")
SCHEDULERS = {
    "none": lambda optimizer: None,
    "warm_restarts": lambda optimizer: lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 2, 2),
    "advanced": create_advanced_scheduler,
    "own_counter": OwnCounter,
    "warmup_wrapper": WarmupWrapper,
    "restarting": RestartingScheduler,
    **{action: functools.partial(ObservingScheduler, action=action) for action in ACTIONS},
}


class Scheduled(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def create_optimizer(self, module):
        if self.options["optimizer"] == "counting":
            return torch.optim.Adam(module.parameters(), 0.1, eps=1e-3)
        optimizer_class = NamedTupleSGD if self.options["optimizer"] == "named_tuple" else torch.optim.SGD
        optimizer = optimizer_class(module.parameters(), 0.1, 0.9)
        return UninitializedWrapper(optimizer) if self.options["optimizer"] == "wrapper" else optimizer

    def create_scheduler(self, optimizer):
        return SCHEDULERS[self.options["scheduler"]](optimizer, **self.options.get("arguments", {}))

    @property
    def is_update_stage_local(self):
        """These schedulers use the first parameter of each stage, as they did before `compute_version` 3."""
        return self.options["scheduler"] in ACTIONS[:-1]


class CachingLayer(torch.nn.Module):
    def __init__(self, gain):
        super().__init__()
        self.gain, self.table = gain, None

    def forward(self, hidden):
        if self.table is None:
            self.table = torch.full(hidden.shape[-1:], self.gain)
        return hidden * self.table


class Caching(Scheduled):
    scratch_attributes = ("table",)

    def build_unsplit(self):
        return super().build_unsplit().append(CachingLayer(self.options["gain"]))


def start_pipelines(**options):
    """The skipped step makes the step number differ from the update count."""
    job = create_configured_job(Scheduled, weighs_loss=False, **options)
    pipelines = LocalPipeline(job), LocalPipeline(job)
    for pipeline in pipelines:
        pipeline.run_step(FIRST_BATCHES[0], is_skipped=True)
    run_steps(FIRST_BATCHES, *pipelines)
    return pipelines


def assert_revisions_change_no_bit(directory, **options):
    updated, undisturbed = start_pipelines(**options)
    for number, batch in enumerate(LATER_BATCHES[:2], 1):
        update_pipeline(updated, number, LegacyRevision(0, {}))
        assert all(executor.capture().find_corrupt_chunk() is None for executor in updated.executors)
        run_steps([batch], updated, undisturbed)
    assert_same_bits(updated, undisturbed, directory)


@pytest.mark.parametrize("is_legacy", [False, True])
@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_revision_continues_the_scheduler(tmp_path, scheduler, is_legacy):
    assert_revisions_change_no_bit(tmp_path, scheduler=scheduler, is_legacy=is_legacy)


@pytest.mark.parametrize("is_legacy", [False, True])
@pytest.mark.parametrize(
    "scheduler",
    ["warm_restarts", "own_counter", "clear_state", "write_weight", "warmup_wrapper", "restarting"],
)
def test_successor_continues_the_scheduler(tmp_path, scheduler, is_legacy):
    pipeline, _ = start_pipelines(scheduler=scheduler, is_legacy=is_legacy)
    successor = start_successor(tmp_path, pipeline, model=Scheduled)
    run_steps(LATER_BATCHES, pipeline, successor)
    assert_same_bits(successor, pipeline, tmp_path)


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("optimizer", ["sgd", "counting"])
@pytest.mark.parametrize("scheduler", ["warmup_wrapper", "restarting"])
def test_new_schedule_of_a_legacy_job_continues_at_its_update_count(
    tmp_path, scheduler, optimizer, is_upgraded
):
    options = {"scheduler": scheduler, "optimizer": optimizer, "weighs_loss": False}
    pipeline = LocalPipeline(create_configured_job(Scheduled, is_legacy=True, **options))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    if (scheduler, optimizer) != ("restarting", "sgd"):  # There, the step number is the only count.
        pipeline.run_step(FIRST_BATCHES[0], is_skipped=True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    if is_upgraded:
        update_pipeline(pipeline, 1, LegacyRevision(0, {}))
    run_steps(LATER_BATCHES[:1], pipeline, plain)
    update_pipeline(pipeline, 2, arguments={"gamma": 0.5})
    plain.replace_optimizer(arguments={"gamma": 0.5})
    run_steps(LATER_BATCHES[1:], pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_optimizer_need_not_initialize_its_base_class(tmp_path, is_legacy):
    assert_revisions_change_no_bit(tmp_path, optimizer="wrapper", is_legacy=is_legacy)


def test_upgrade_continues_an_optimizer_with_a_named_tuple(tmp_path):
    assert_revisions_change_no_bit(tmp_path, optimizer="named_tuple", is_legacy=True)


@pytest.mark.parametrize("compute_version", [UNSET, 2, COMPUTE_VERSION])
@pytest.mark.parametrize("is_successor", [False, True])
def test_update_refills_a_cache_that_depends_on_an_option(tmp_path, compute_version, is_successor):
    job = create_configured_job(Caching, weighs_loss=False)
    pipeline = LocalPipeline(replace(job, compute_version=compute_version))
    plain = PlainTraining(job, pipeline.load_weights(tmp_path))
    run_steps(FIRST_BATCHES, pipeline, plain)
    if is_successor:
        pipeline = start_successor(tmp_path, pipeline, model=Caching, gain=2.0)
    else:
        update_pipeline(pipeline, gain=2.0)
    plain.module[-1] = CachingLayer(2.0)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


def test_buffer_of_an_option_needs_an_export_that_has_its_built_value(tmp_path):
    """Without `compute_version`, a trained buffer and that of another option give the same export."""
    pipeline, _ = start_pipelines(has_buffers=True, is_legacy=True)
    assert (
        start_successor(tmp_path, pipeline, model=Scheduled, gain=2.0)
        .load_weights(tmp_path)["2.gain"]
        .eq(1)
        .all()
    )
    update_pipeline(pipeline, 1, LegacyRevision(0, {}))
    pipeline.run_step(LATER_BATCHES[0])
    assert (
        start_successor(tmp_path, pipeline, model=Scheduled, gain=2.0)
        .load_weights(tmp_path)["2.gain"]
        .eq(2)
        .all()
    )


class FrozenBackbone(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_stage(self, stage, stage_count):
        """With `split_sequential`, a frozen stage would have an optimizer."""
        layers = [("backbone", Dense().requires_grad_(not self.options["is_frozen"])), ("head", Dense())]
        return nn.Sequential(collections.OrderedDict(layers[stage::stage_count]))

    def create_optimizer(self, module):
        return torch.optim.SGD([item for item in module.parameters() if item.requires_grad], lr=0.1)

    def create_scheduler(self, optimizer):
        return lr_scheduler.ExponentialLR(optimizer, 0.9)


class BackboneWithoutOptimizer(FrozenBackbone):
    def create_optimizer(self, module):
        if not any(item.requires_grad for item in module.parameters()):
            raise ValueError("module has no trainable parameter")
        return super().create_optimizer(module)


@pytest.mark.parametrize("model", [FrozenBackbone, BackboneWithoutOptimizer])
@pytest.mark.parametrize(
    "history",
    [
        *("successor", "resplit", "skipped", "upgrade"),
        "skipped_before_upgrade",
    ],
)
def test_unfrozen_stage_joins_the_schedule_of_the_others(tmp_path, history, model):
    stage_count = 1 if history == "resplit" else 2
    job = create_configured_job(model, stage_count, "upgrade" in history, is_frozen=True)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    if "skipped" in history:
        pipeline.run_step(FIRST_BATCHES[0], is_skipped=True)
    if "upgrade" in history:
        update_pipeline(pipeline, 1, LegacyRevision(0, {}))
    if history in ("successor", "resplit"):
        pipeline = start_successor(tmp_path, pipeline, model=model)
        pipeline.step = 0
    run_steps(LATER_BATCHES, pipeline)
    update_pipeline(pipeline, 2, is_frozen=False)
    pipeline.run_step(FIRST_BATCHES[0])
    rates = [executor.built.state.optimizer.groups[0]["lr"] for executor in pipeline.executors]
    assert rates == pytest.approx([0.1 * 0.9 ** (len(FIRST_BATCHES) + len(LATER_BATCHES) + 1)] * 2)


def test_init_accepts_the_successor_of_a_legacy_export_with_a_frozen_stage(tmp_path):
    job = create_configured_job(FrozenBackbone, is_legacy=True, is_frozen=True, weighs_loss=False)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    path = pipeline.export(tmp_path / "full.safetensors", full_state=True)
    manifest = build_manifest(replace(job, initial_snapshot=str(path), microbatch_count=2))
    assert manifest.microbatch_count == 2
    run_steps(LATER_BATCHES, pipeline, successor := LocalPipeline(manifest.config))
    torch.testing.assert_close(successor.load_weights(tmp_path), pipeline.load_weights(tmp_path))


class PlateauBackbone(FrozenBackbone):
    def create_optimizer(self, module):
        trained = [item for item in module.parameters() if item.requires_grad]
        return getattr(torch.optim, self.options["optimizer_class"])(trained, lr=0.1)

    def create_scheduler(self, optimizer):
        """Every second step halves the rate."""
        return lr_scheduler.ReduceLROnPlateau(
            optimizer, factor=0.5, patience=1, threshold=1e9, threshold_mode="abs"
        )


@pytest.mark.parametrize("optimizer_class", ["SGD", "AdamW"])
@pytest.mark.parametrize(
    "history",
    [
        *("update", "successor", "frozen_successor", "resplit"),
        "upgrade",
    ],
)
def test_unfrozen_stage_has_the_reductions_of_a_plateau(tmp_path, history, optimizer_class):
    stage_count, options = 1 if history == "resplit" else 2, {"optimizer_class": optimizer_class}
    job = create_configured_job(PlateauBackbone, stage_count, history == "upgrade", is_frozen=True, **options)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    if history == "upgrade":
        update_pipeline(pipeline, 1, LegacyRevision(0, {}))
    if history in ("frozen_successor", "resplit"):
        pipeline = start_successor(tmp_path, pipeline, model=PlateauBackbone)
    run_steps(LATER_BATCHES, pipeline)
    if history == "successor":
        pipeline = start_successor(tmp_path, pipeline, model=PlateauBackbone, is_frozen=False)
    else:
        update_pipeline(pipeline, 2, is_frozen=False)
    for index, batch in enumerate(FIRST_BATCHES, len(FIRST_BATCHES) + len(LATER_BATCHES)):
        pipeline.run_step(batch)
        rates = [executor.built.state.optimizer.groups[0]["lr"] for executor in pipeline.executors]
        assert rates == pytest.approx([0.1 * 0.5 ** (index // 2)] * 2)


class GroupedPlateau(PlateauBackbone):
    def create_optimizer(self, module):
        groups = [{"params": [item]} for item in module.parameters()]
        return torch.optim.AdamW(groups if self.options["is_grouped"] else module.parameters(), lr=0.1)


@pytest.mark.parametrize("is_grouped", [False, True])
def test_successor_of_a_legacy_export_keeps_a_reduced_rate(tmp_path, is_grouped):
    job = create_configured_job(GroupedPlateau, is_legacy=True, is_frozen=False, is_grouped=False)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    successor = start_successor(tmp_path, pipeline, model=GroupedPlateau, is_grouped=is_grouped)
    expected, actual = (
        item.executors[0].built.state.optimizer.groups[0]["lr"] for item in (pipeline, successor)
    )
    assert actual == expected < 0.1
