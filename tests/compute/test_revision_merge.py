"""What differs between two newly built revisions takes effect, and everything else continues."""

import pytest
import torch
from msgspec.structs import replace

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.compute.state.schedule import Schedule
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from livestage.protocol.revisions import apply_revision, create_revision, describe_changes
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    BATCHES,
    FIRST_BATCHES,
    LATER_BATCHES,
    PlainTraining,
    assert_same_bits,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.compute.settings_models import OPTIMIZERS, SCHEDULERS, Dropping, Tied


def start_runs(directory, **options):
    pipeline = LocalPipeline(create_configured_job(**options))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(directory))
    run_steps(FIRST_BATCHES, pipeline, plain)
    return pipeline, plain


@pytest.mark.parametrize("is_legacy", [False, True])
@pytest.mark.parametrize(
    ("optimizer", "scheduler"),
    [
        *(("adamw", name) for name in ("resumed", "swa", "sequential", "random", "plateau")),
        *(("decaying", name) for name in ("none", "step")),
        ("wrapped", "none"),
    ],
)
def test_revision_without_a_difference_changes_no_bit(tmp_path, optimizer, scheduler, is_legacy):
    job = create_configured_job(optimizer=optimizer, scheduler=scheduler, is_legacy=is_legacy)
    if is_legacy:  # Such a revision does not store the loss's counters.
        job = replace(job, options=job.options | {"weighs_loss": False})
    if is_legacy and scheduler == "random":  # Each stage drew its own rates, and the upgrade copies one.
        job = replace(job, stage_count=1)
    updated, undisturbed = LocalPipeline(job), LocalPipeline(job)
    run_steps(FIRST_BATCHES, updated, undisturbed)
    for number, batch in enumerate(LATER_BATCHES, 1):
        update_pipeline(updated, number, LegacyRevision(0, {}))
        run_steps([batch], updated, undisturbed)
    assert_same_bits(updated, undisturbed, tmp_path)


@pytest.mark.parametrize("kind", ["update", "successor", "split", "legacy update", "legacy successor"])
@pytest.mark.parametrize(
    ("options", "changes"),
    [
        ({"scheduler": "swa"}, {"gamma": 0.01}),
        ({"scheduler": "piecewise"}, {"scale": 0.1}),
        ({"scheduler": "lambda"}, {"gamma": 0.9}),
        ({"scheduler": "closure"}, {"gamma": 0.9}),
        ({"scheduler": "resumed"}, {"rate": 0.05}),
        ({}, {"scheduler": "sequential"}),
        ({"optimizer": "sgd"}, {"scheduler": "step"}),
        ({"optimizer": "tensor_rate", "scheduler": "step"}, {"scheduler": "none"}),
    ],
)
def test_new_settings_take_effect(tmp_path, options, changes, kind):
    is_legacy = kind.startswith("legacy")
    pipeline, plain = start_runs(tmp_path, is_legacy=is_legacy, weighs_loss=not is_legacy, **options)
    if kind.endswith("update"):
        update_pipeline(pipeline, **changes)
    else:
        pipeline = start_successor(tmp_path, pipeline, 1 if kind == "split" else 2, **changes)
    plain.replace_optimizer(**changes)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("optimizer", ["wrapped", "decaying", "growing"])
def test_running_rate_continues_while_the_weight_decay_changes(tmp_path, optimizer):
    pipeline, plain = start_runs(tmp_path, optimizer=optimizer)
    update_pipeline(pipeline, decay=0.5)
    groups = getattr(plain.optimizer, "optimizer", plain.optimizer).param_groups
    for group in groups[:1] if optimizer == "growing" else groups:
        group["weight_decay"] = 0.5
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("kind", ["update", "legacy update", "seed", "split"])
def test_constant_buffer_and_initial_number_change_but_random_and_trained_buffers_continue(tmp_path, kind):
    is_legacy = kind == "legacy update"
    pipeline, plain = start_runs(tmp_path, has_buffers=True, is_legacy=is_legacy, weighs_loss=False)
    changes = {"gain": 2.0, "temperature": 3.0}
    if kind.endswith("update"):
        legacy = LegacyRevision(0, {"gain": [], "temperature": []})
        update_pipeline(pipeline, legacy_revision=legacy, **changes)
    else:
        pipeline = start_successor(tmp_path, pipeline, *((2, 1) if kind == "seed" else (1, 0)), **changes)
    plain.module[2].gain.fill_(2)
    plain.module[2].temperature.fill_(3)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("kind", ["update", "weights"])
def test_log_scale_of_the_forecaster_follows_its_option_despite_a_stale_flag(tmp_path, kind):
    job = create_forecaster_job(2, 2, 0, microbatch_count=1, width=16, patch_count=2, batch_rows=4)
    pipeline = LocalPipeline(job)
    pipeline.job = job = replace(job, options=job.options | {"log_scale": True})
    if kind == "update":
        update_pipeline(pipeline, legacy_revision=LegacyRevision(0, {}))
    else:
        path = pipeline.export(tmp_path / "initial.safetensors")
        pipeline = LocalPipeline(replace(job, initial_snapshot=str(path), compute_version=COMPUTE_VERSION))
    pipeline.run_step(decode_batch(next(iterate_batches(job, None, 0))))
    assert pipeline.load_weights(tmp_path)["embedding.is_log_scale"] == 1


def test_rollback_to_an_earlier_revision_keeps_the_current_settings(tmp_path):
    pipeline, plain = start_runs(tmp_path, scheduler="closure")
    images = [executor.capture() for executor in pipeline.executors]
    update_pipeline(pipeline, gamma=0.9)
    run_steps(LATER_BATCHES, pipeline)
    for executor, image in zip(pipeline.executors, images, strict=True):
        executor.load(image)
    plain.replace_optimizer(gamma=0.9)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_successor_without_a_difference_has_the_same_state(tmp_path, scheduler):
    pipeline, _ = start_runs(tmp_path, optimizer="decaying", scheduler=scheduler)
    assert_same_bits(successor := start_successor(tmp_path, pipeline), pipeline, tmp_path)
    run_steps(LATER_BATCHES, pipeline, successor)
    assert_same_bits(successor, pipeline, tmp_path)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_attributes_move_with_a_layer_that_has_no_tensor(tmp_path, is_legacy):
    pipeline, _ = start_runs(tmp_path, boundaries=[3], is_legacy=is_legacy, weighs_loss=not is_legacy)
    successor = start_successor(tmp_path, pipeline, boundaries=[2])
    run_steps(LATER_BATCHES, pipeline, successor)
    assert_same_bits(successor, pipeline, tmp_path)


@pytest.mark.parametrize(("old", "new"), [("one_group", "adamw"), ("adamw", "one_group")])
def test_update_regroups_the_parameters(tmp_path, monkeypatch, old, new):
    monkeypatch.setitem(
        OPTIMIZERS, "one_group", lambda items, rate, *_: torch.optim.AdamW(items, rate, eps=1e-3)
    )
    pipeline, plain = start_runs(tmp_path, optimizer=old)
    update_pipeline(pipeline, optimizer=new)
    plain.replace_optimizer(optimizer=new)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("kind", ["update", "split"])
@pytest.mark.parametrize(
    ("optimizer_class", "settings", "key"),
    [
        (torch.optim.AdamW, {"amsgrad": True}, "max_exp_avg_sq"),
        (torch.optim.RMSprop, {"momentum": 0.5}, "momentum_buffer"),
        (torch.optim.RMSprop, {"centered": True}, "grad_avg"),
    ],
)
def test_moment_of_a_new_setting_starts_at_zero(tmp_path, monkeypatch, optimizer_class, settings, key, kind):
    monkeypatch.setitem(OPTIMIZERS, "old", lambda items, *_: optimizer_class(items, eps=1e-2))
    monkeypatch.setitem(OPTIMIZERS, "new", lambda items, *_: optimizer_class(items, eps=1e-2, **settings))
    pipeline, plain = start_runs(tmp_path, optimizer="old")
    if kind == "update":
        update_pipeline(pipeline, optimizer="new")
    else:
        pipeline = start_successor(tmp_path, pipeline, stage_count=1, optimizer="new")
    plain.replace_optimizer(optimizer="new")
    for parameter, state in plain.optimizer.state.items():
        state[key] = torch.zeros_like(parameter)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


def test_update_turns_off_amsgrad(tmp_path, monkeypatch):
    monkeypatch.setitem(OPTIMIZERS, "old", lambda items, *_: torch.optim.AdamW(items, eps=1e-2, amsgrad=True))
    monkeypatch.setitem(OPTIMIZERS, "new", lambda items, *_: torch.optim.AdamW(items, eps=1e-2))
    pipeline, plain = start_runs(tmp_path, optimizer="old")
    update_pipeline(pipeline, optimizer="new")
    plain.replace_optimizer(optimizer="new")
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


def test_added_group_cannot_move_to_another_split(tmp_path):
    pipeline, _ = start_runs(tmp_path, optimizer="growing")
    with pytest.raises(InvalidInputError, match="steps have added a parameter group"):
        start_successor(tmp_path, pipeline, stage_count=1)


def test_group_that_a_legacy_revision_added_is_not_dropped(tmp_path):
    pipeline, _ = start_runs(tmp_path, optimizer="growing", is_legacy=True)
    with pytest.raises(InvalidInputError, match="steps have added a parameter group"):
        update_pipeline(pipeline, legacy_revision=LegacyRevision(0, {}))


def test_unchanged_schedule_of_pytorch_is_not_recomputed(tmp_path, monkeypatch):
    pipeline, plain = start_runs(tmp_path, scheduler="sequential")
    with monkeypatch.context() as patch:
        patch.delattr(Schedule, "advance_scheduler")
        update_pipeline(pipeline, gain=2.0)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


def test_update_ties_parameters_that_shared_memory_across_stages(tmp_path):
    pipeline = LocalPipeline(create_configured_job(Tied, is_legacy=True, tie="data", weighs_loss=False))
    run_steps(FIRST_BATCHES, pipeline)
    weights = pipeline.load_weights(tmp_path)
    assert not torch.equal(weights["0.weight"], weights["4.weight"])
    update_pipeline(pipeline, tie="parameter", rate=0.0)
    run_steps(LATER_BATCHES, pipeline)
    changes = {"4.weight": weights["0.weight"], "2.call_count": torch.tensor(float(len(BATCHES)))}
    torch.testing.assert_close(pipeline.load_weights(tmp_path), weights | changes)


def test_update_turns_on_the_training_mode():
    pipeline = LocalPipeline(create_configured_job(Dropping, is_legacy=True))
    run_steps(FIRST_BATCHES, pipeline)
    assert not pipeline.executors[1].module[-1].training
    pipeline.job = replace(pipeline.job, training_mode=True)
    update_pipeline(pipeline, legacy_revision=LegacyRevision(0, {}))
    run_steps(LATER_BATCHES, pipeline)
    assert pipeline.executors[1].module[-1].training


def test_update_gives_a_successor_of_version_0_1_the_rate_of_its_job_file(tmp_path):
    predecessor, _ = start_runs(tmp_path, is_legacy=True)
    job = create_configured_job(rate=0.5)
    executor = TorchStageExecutor(job, 0, revision_number=1, legacy_revision=LegacyRevision(0, {}))
    executor.load(predecessor.executors[0].capture())
    assert [group["lr"] for group in executor.built.state.optimizer.groups] == [0.5, 0.5]


def test_revisions_carry_the_options_of_the_last_legacy_one():
    job = create_configured_job(rate=0.1)
    initial = replace(build_manifest(job), config=create_configured_job(is_legacy=True, rate=0.1))
    first = build_revised_manifest(initial, job)
    assert first.legacy_revision == LegacyRevision(0, {})
    assert not any("legacy" in line for line in describe_changes(initial, first))
    second = build_revised_manifest(first, create_configured_job(gain=2.0))
    stored = apply_revision(initial, create_revision(initial, second))
    assert stored.legacy_revision == LegacyRevision(0, {"gain": [], "rate": [0.1]})
