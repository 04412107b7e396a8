"""The state of an optimizer whose layers an update freezes or unfreezes."""

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from tests.compute.composed import assert_restarts_keep_the_bits, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    FIRST_BATCHES,
    PlainTraining,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.compute.settings_models import NoamWrapper
from tests.support.optimizer_models import (
    SCHEDULERS,
    GroupedModel,
    Model,
)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_optimizer_of_an_unfrozen_stage_has_counted_every_step(is_frozen):
    pipeline = LocalPipeline(create_configured_job(Model, 2, False, is_frozen=is_frozen))
    run_steps(FIRST_BATCHES, pipeline)
    update_pipeline(pipeline, 1, is_frozen=False)
    pipeline.run_step(FIRST_BATCHES[0])
    counts = [item.built.state.optimizer.groups[0]["step_count"] for item in pipeline.executors]
    assert counts == [len(FIRST_BATCHES) + 1] * 2


class DecayingSGD(torch.optim.SGD):
    def __init__(self, parameters, kind):
        super().__init__(parameters, lr=0.1)
        self.kind, self.step_count = kind, 0

    def compute_norm(self):
        gradients = [item.grad for item in self.param_groups[0]["params"] if item.grad is not None]
        return torch.stack([gradient.norm() for gradient in gradients]).norm()

    def step(self):
        if self.kind == "early_norm":
            self.compute_norm()
        self.step_count += 1
        self.param_groups[0]["lr"] = 0.1 / self.step_count
        if self.kind == "late_norm":
            self.compute_norm()
        super().step()


class DecayingModel(Model):
    def build_stage(self, stage, stage_count):
        if self.options["kind"] == "own_split":
            return super().build_stage(0, 1)[stage : stage + 1 + (stage_count == 1)]
        return super().build_stage(stage, stage_count)

    def create_optimizer(self, module):
        kind = self.options["kind"]
        if kind == "wrapper":
            return NoamWrapper(torch.optim.AdamW(module.parameters()), 0.1)
        is_filtered = kind in ("filtered", "own_split")
        return DecayingSGD(
            [item for item in module.parameters() if item.requires_grad or not is_filtered], kind
        )


@pytest.mark.parametrize(
    "kind",
    [
        *("plain", "wrapper", "filtered", "late_norm", "own_split"),
        *("early_norm", "upgrade"),
    ],
)
def test_unfrozen_stage_continues_the_schedule_of_its_optimizer(tmp_path, kind):
    job = create_configured_job(
        DecayingModel, 2, kind == "upgrade", is_frozen=True, kind=kind, weighs_loss=False
    )
    pipeline = LocalPipeline(job)
    plain = PlainTraining(
        replace(job, options=job.options | {"is_frozen": False}), pipeline.load_weights(tmp_path)
    )
    plain.module[0].requires_grad_(False)
    run_steps(FIRST_BATCHES, pipeline, plain)
    update_pipeline(pipeline, 1, LegacyRevision(0, {}), is_frozen=False)
    plain.module[0].requires_grad_(True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("kind", ["plain", "wrapper", "filtered", "late_norm", "early_norm", "own_split"])
def test_frozen_stage_with_a_custom_optimizer_is_accepted_and_restarts(tmp_path, kind):
    job = create_configured_job(DecayingModel, 2, False, is_frozen=True, kind=kind)
    assert_restarts_keep_the_bits(start_pipeline(job).job, FIRST_BATCHES, tmp_path)


class AdamModel(Model):
    def create_optimizer(self, module):
        return torch.optim.AdamW(module.parameters())


@pytest.mark.parametrize("stage_count", [2, 1])
def test_frozen_layer_keeps_its_adam_moments(tmp_path, stage_count):
    def read_moments():
        tensors = safetensors.torch.load(pipeline.export(tmp_path / "state", full_state=True).read_bytes())
        return tensors["livestage/optimizer/exp_avg/0.linear.weight"]

    pipeline = LocalPipeline(create_configured_job(AdamModel, stage_count, False, is_frozen=False))
    run_steps(FIRST_BATCHES, pipeline)
    expected = read_moments()
    update_pipeline(pipeline, 1, is_frozen=True)
    pipeline.run_step(FIRST_BATCHES[0])
    update_pipeline(pipeline, 2, is_frozen=False)
    pipeline.run_step(FIRST_BATCHES[0], is_skipped=True)
    assert expected.any() and torch.equal(read_moments(), expected)


class FilteredAdamModel(Model):
    def create_optimizer(self, module):
        return torch.optim.AdamW(item for item in module.parameters() if item.requires_grad)


@pytest.mark.parametrize("model", [AdamModel, FilteredAdamModel])
@pytest.mark.parametrize("history", ["update", "upgrade", "successor", "resplit"])
def test_unfrozen_layer_continues_as_in_pytorch(tmp_path, model, history):
    stage_count = 2 if history == "resplit" else 1
    job = create_configured_job(model, stage_count, history == "upgrade", is_frozen=False, weighs_loss=False)
    pipeline = LocalPipeline(job)
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    run_steps(FIRST_BATCHES, pipeline, plain)
    if history in ("successor", "resplit"):
        pipeline = start_successor(tmp_path, pipeline, 1, model=model, is_frozen=True)
    else:
        update_pipeline(pipeline, 1, LegacyRevision(0, {}), is_frozen=True)
    plain.module[0].requires_grad_(False)
    run_steps(FIRST_BATCHES[:2], pipeline, plain)
    number = 0 if history in ("successor", "resplit") else 1
    restarted = TorchStageExecutor(pipeline.job, 0, revision_number=number)
    restarted.load(pipeline.executors[0].capture())
    pipeline.run_step(FIRST_BATCHES[2])
    expected, pipeline.executors = pipeline.executors[0].capture().descriptor, [restarted]
    pipeline.step -= 1
    run_steps(FIRST_BATCHES[2:3], pipeline, plain)
    assert restarted.capture().descriptor == expected
    update_pipeline(pipeline, 2, is_frozen=False)
    plain.module[0].requires_grad_(True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


class OwnSplitAdamModel(AdamModel):
    def build_stage(self, stage, stage_count):
        return super().build_stage(0, 1)[stage : stage + 1 + (stage_count == 1)]


class FilteredOwnSplitAdamModel(FilteredAdamModel, OwnSplitAdamModel):
    pass


@pytest.mark.parametrize(
    ("model", "is_legacy"),
    [
        (OwnSplitAdamModel, False),
        (OwnSplitAdamModel, True),
        (FilteredOwnSplitAdamModel, False),
        (FilteredOwnSplitAdamModel, True),
    ],
)
def test_update_freezes_a_whole_stage(tmp_path, model, is_legacy):
    pipeline = LocalPipeline(create_configured_job(model, 2, is_legacy, is_frozen=False, weighs_loss=False))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    for number, is_frozen in enumerate((True, False), 1):
        run_steps(FIRST_BATCHES, pipeline, plain)
        update_pipeline(pipeline, number, LegacyRevision(0, {}), is_frozen=is_frozen)
        plain.module[0].requires_grad_(not is_frozen)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


def start_grouped_runs(directory, kind, compute_version=COMPUTE_VERSION):
    job = create_configured_job(GroupedModel, 2, False, is_frozen=True, kind=kind, weighs_loss=False)
    pipeline = LocalPipeline(replace(job, compute_version=compute_version))
    plain = PlainTraining(
        replace(job, options=job.options | {"is_frozen": False}), pipeline.load_weights(directory)
    )
    plain.module[0].requires_grad_(False)
    run_steps(FIRST_BATCHES, pipeline, plain)
    return pipeline, plain


@pytest.mark.parametrize("stage_count", [None, 1, 2, 3])
@pytest.mark.parametrize("kind", ["rates", "factors", "class", "index_schedule"])
@pytest.mark.parametrize("compute_version", [2, COMPUTE_VERSION])
def test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch(
    tmp_path, kind, stage_count, compute_version
):
    """`stage_count` is that of a successor, or `None` for an update."""
    pipeline, plain = start_grouped_runs(tmp_path, kind, compute_version)
    if stage_count is None:
        update_pipeline(pipeline, is_frozen=False)
    else:
        pipeline = start_successor(tmp_path, pipeline, stage_count, model=GroupedModel, is_frozen=False)
    plain.module[0].requires_grad_(True)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("stage_count", [1, 2, 3])
@pytest.mark.parametrize("kind", ["rates", "factors", "class", "index_schedule", "unpacking_schedule"])
def test_empty_optimizer_refuses_no_successor(tmp_path, kind, stage_count):
    pipeline, plain = start_grouped_runs(tmp_path, kind)
    pipeline = start_successor(tmp_path, pipeline, stage_count, model=GroupedModel)
    run_steps(FIRST_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("kind", ["factors", "class", *SCHEDULERS])
def test_empty_optimizer_is_accepted_and_restarts(tmp_path, kind):
    job = create_configured_job(GroupedModel, 2, False, is_frozen=True, kind=kind)
    assert_restarts_keep_the_bits(start_pipeline(job).job, FIRST_BATCHES, tmp_path)


@pytest.mark.parametrize("stage_count", [None, 2, 3])
@pytest.mark.parametrize("compute_version", [2, COMPUTE_VERSION])
def test_update_unfreezes_a_stage_whose_schedule_failed(tmp_path, compute_version, stage_count):
    """It failed with `compute_version` 2. `stage_count` is that of a successor, or `None` for an update."""
    job = create_configured_job(GroupedModel, 2, False, is_frozen=True, kind="plateau_schedule")
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(replace(job, compute_version=compute_version)))
    if stage_count is None:
        update_pipeline(pipeline, is_frozen=False)
    else:
        pipeline = start_successor(tmp_path, pipeline, stage_count, model=GroupedModel, is_frozen=False)
    run_steps(FIRST_BATCHES[:2], pipeline)
    assert [group["lr"] for group in pipeline.executors[0].built.state.optimizer.groups] == [0.1, 0.025]
