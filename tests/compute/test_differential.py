"""Random models, losses and optimizers against plain PyTorch, and against restarted holders.

`LIVESTAGE_TEST_SEEDS=0:3000 pytest tests/compute/test_differential.py -k random` runs other seeds.
"""

import os
import random

import pytest

from tests.compute import components
from tests.compute.composed import (
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)

SEEDS = range(*map(int, os.environ.get("LIVESTAGE_TEST_SEEDS", "0:40").split(":")))
BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([10, 16, 3, 9, 12])]
SINGLE_MICROBATCH_LAYERS = {
    *("BalancingLoss", "InjectingHook", "NormalizingHook", "InnerBackward"),
    *("AveragedTeacher", "ClampedWeights", "RenormalizedEmbedding"),
    *("Counter", "RunningStatistics", "ClosureCounter", "OwnGenerators"),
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
