"""Random models, losses and optimizers against plain PyTorch, and against restarted holders.

`LIVESTAGE_TEST_SEEDS=0:3000 pytest tests/compute/test_differential.py -k random` runs other seeds.
"""

import os
import random

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch.optim.optimizer import register_optimizer_step_post_hook

from livestage.protocol.errors import InvalidInputError
from tests.compute import components, settings_models
from tests.compute.composed import (
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import PlainTraining, create_configured_job, update_pipeline

SEEDS = range(*map(int, os.environ.get("LIVESTAGE_TEST_SEEDS", "0:40").split(":")))
BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([10, 16, 3, 9, 12])]
SINGLE_MICROBATCH_LAYERS = {
    *("BalancingLoss", "InjectingHook", "NormalizingHook", "InnerBackward"),
    *("AveragedTeacher", "ClampedWeights", "RenormalizedEmbedding"),
    *("Counter", "RunningStatistics", "ScaledGradient", "InPlaceHook", "FixedPoint"),
}


@pytest.mark.parametrize("layer", [*components.LAYERS, *components.LAYER_PAIRS])
def test_layer_equals_the_unsplit_model_with_the_most_microbatches(tmp_path, layer):
    stage_count = 4 if layer in components.LAYER_PAIRS else 3
    pipeline = start_pipeline(create_job(stage_count=stage_count, layers=[layer], optimizer="adamw"))
    assert pipeline.job.microbatch_count == (1 if layer in SINGLE_MICROBATCH_LAYERS else 4)
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("loss", components.LOSSES)
def test_loss_equals_the_unsplit_model(tmp_path, loss):
    pipeline = start_pipeline(create_job(loss=loss))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


@pytest.mark.parametrize("scheduler", ["none", "warmup"])
@pytest.mark.parametrize("optimizer", ["clamping_adamw", "repeating_adamw", "resumed_adamw"])
def test_modified_adamw_equals_the_unsplit_model(tmp_path, optimizer, scheduler):
    pipeline = start_pipeline(create_job(optimizer=optimizer, scheduler=scheduler))
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


@pytest.mark.parametrize("scheduler", components.OBSERVING_SCHEDULERS)
def test_scheduler_sees_the_update_of_adamw(tmp_path, scheduler):
    pipeline = start_pipeline(create_job(optimizer="adamw", scheduler=scheduler))
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("scheduler", ["warmup", "cycle", "chained", "plateau"])
def test_stock_scheduler_keeps_the_native_update(scheduler):
    pipeline = LocalPipeline(create_job(optimizer="adamw", scheduler=scheduler))
    assert all(executor.built.state.has_fixed_layout for executor in pipeline.executors)


def test_global_optimizer_hook_runs(tmp_path):
    def clamp_weights(optimizer, arguments, options):
        for parameter in optimizer.param_groups[0]["params"]:
            parameter.data.clamp_(min=-0.3)

    job = create_job(optimizer="adamw", scheduler="warmup")
    native = start_pipeline(job)
    assert all(executor.built.state.has_fixed_layout for executor in native.executors)
    with register_optimizer_step_post_hook(clamp_weights):
        assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)
        with pytest.raises(InvalidInputError, match="got a step hook"):
            native.run_step(BATCHES[0])


def test_modified_adamw_continues_from_the_native_state_of_an_earlier_release(tmp_path):
    job = create_job(optimizer="clamping_adamw")
    released, current = LocalPipeline(replace(job, compute_version=UNSET)), LocalPipeline(job)
    released.run_step(BATCHES[0])
    assert min(weight.min() for weight in released.load_weights(tmp_path).values()) < -0.31
    for old, new in zip(released.executors, current.executors, strict=True):
        new.load(old.capture())
    released.run_step(BATCHES[1])
    current.run_step(BATCHES[1])
    expected = {name: weight.clamp(min=-0.3) for name, weight in released.load_weights(tmp_path).items()}
    torch.testing.assert_close(current.load_weights(tmp_path), expected)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_job(tmp_path, seed):
    generator = random.Random(seed)
    exact = [*components.LAYERS, *components.LAYER_PAIRS]
    splittable = [name for name in exact if name not in SINGLE_MICROBATCH_LAYERS]
    names = generator.choice([exact, splittable, splittable])
    extra_names = generator.choice(
        [[], [], [*components.BATCH_DEPENDENT_LAYERS], [*components.RANDOM_LAYERS]]
    )
    layers = generator.choices(names + 2 * extra_names, k=generator.randint(1, 5))
    optimizer = generator.choice([*components.OPTIMIZERS])
    job = create_job(
        stage_count=generator.randint(1, len(layers) + 2),
        microbatch_count=generator.randint(1, 5),
        max_gradient_norm=generator.choice([None, 0.3]),
        layers=layers,
        loss=generator.choice([*components.LOSSES]),
        optimizer=optimizer,
        scheduler="none" if optimizer == "relative" else generator.choice([*components.SCHEDULERS]),
    )
    batches = [create_batch(seed + index, generator.randint(1 if index else 2, 14)) for index in range(5)]
    pipeline = start_pipeline(job)
    is_batch_dependent = not components.BATCH_DEPENDENT_LAYERS.keys().isdisjoint(layers)
    if components.RANDOM_LAYERS.keys().isdisjoint(layers) and (
        pipeline.job.microbatch_count == 1 or not is_batch_dependent
    ):
        assert_equals_unsplit(pipeline, batches, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, batches, tmp_path)
    assert_revisions_keep_the_bits(pipeline.job, batches, tmp_path)


def assert_revisions_keep_the_bits(job, batches, directory):
    """Before each step, a revision that changes nothing begins."""
    undisturbed, updated = LocalPipeline(job), LocalPipeline(job)
    for number, batch in enumerate(batches, 1):
        update_pipeline(updated, number)
        assert updated.run_step(batch).encode() == undisturbed.run_step(batch).encode()
    expected = undisturbed.export(directory / "expected").read_bytes()
    assert updated.export(directory / "actual").read_bytes() == expected


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_random_settings(tmp_path, seed):
    generator = random.Random(seed)
    optimizer = generator.choice([*settings_models.OPTIMIZERS])
    schedulers = (
        ["none"] if optimizer in settings_models.UNSCHEDULED_OPTIMIZERS else [*settings_models.SCHEDULERS]
    )
    job = create_configured_job(
        stage_count=generator.randint(1, 3),
        optimizer=optimizer,
        scheduler=generator.choice(schedulers),
        has_buffers=generator.random() < 0.5,
    )
    assert_restarts_keep_the_bits(job, BATCHES, tmp_path)
    assert_revisions_keep_the_bits(job, BATCHES, tmp_path)
    pipeline = LocalPipeline(job)
    plain = PlainTraining(job, pipeline.load_weights(tmp_path))
    for number, batch in enumerate(BATCHES, 1):
        # The other optimizers have running values that `replace_optimizer` would lose.
        if optimizer in ("adamw", "tensor_rate", "sgd") and generator.random() < 0.5:
            name = generator.choice(["scheduler", "rate", "decay", "scale", "gamma"])
            changes = {
                name: generator.choice(schedulers) if name == "scheduler" else generator.uniform(0.01, 0.1)
            }
            update_pipeline(pipeline, number, **changes)
            plain.replace_optimizer(**changes)
        pipeline.run_step(batch)
        plain.run_step(batch)
    plain.assert_same_weights(pipeline, tmp_path)
