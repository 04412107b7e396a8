"""Only an update gives an image a new revision and its buffers. A skipped step or a new split does not."""

import pytest
import torch
from msgspec.structs import replace

from livestage.compute.model import load_model
from livestage.compute.state.image_values import read_image_revision
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION, CONVERSION_VERSION
from tests.compute import delayed
from tests.compute.pipeline import LocalPipeline, create_executor
from tests.compute.revisions import (
    FIRST_BATCHES,
    LATER_BATCHES,
    assert_same_bits,
    create_configured_job,
    run_steps,
    update_pipeline,
)

NEW_OPTIONS = {"gain": 2.0, "temperature": 3.0, "rate": 0.01}


def list_revisions(pipeline):
    return [read_image_revision(executor.capture()) for executor in pipeline.executors]


def split_pipeline(pipeline, directory, number, stage_count, **options):
    """The holders are other executors than those that convert."""
    path = pipeline.export(directory / "split.safetensors", full_state=True)
    job = replace(pipeline.job, stage_count=stage_count, options=pipeline.job.options | options)
    job = replace(job, conversion_version=CONVERSION_VERSION)
    pipeline.job, pipeline.executors = job, []
    for stage in range(stage_count):
        converter = create_executor(replace(job, initial_snapshot=str(path)), stage, revision_number=number)
        converter.initialize()
        pipeline.executors.append(create_executor(job, stage, revision_number=number))
        pipeline.executors[-1].load(converter.capture())


@pytest.mark.parametrize("is_skipped", [False, True], ids=["not_finite", "skipped"])
@pytest.mark.parametrize("precision", ["float32", "int8"])
def test_delayed_step_without_an_update_keeps_the_image_of_another_revision(is_skipped, precision):
    pipeline = LocalPipeline(delayed.create_delayed_job(precision))
    delayed.run_serial_steps(pipeline, 3)
    digests = pipeline.digests
    update_pipeline(pipeline)
    for seed in range(2):
        pipeline.run_step(delayed.create_batch(seed, is_finite=is_skipped), is_skipped=is_skipped)
        assert pipeline.digests == digests
    pipeline.run_step(delayed.create_batch(2))
    assert set(list_revisions(pipeline)) == {1}


def test_kept_image_trains_to_the_weights_of_a_rewritten_one(tmp_path):
    kept, rewritten = (LocalPipeline(delayed.create_delayed_job("int8", 4)) for _ in range(2))
    rewritten.keeps_revision = False
    for pipeline in (kept, rewritten):
        delayed.run_serial_steps(pipeline, 3)
        update_pipeline(pipeline)
        for seed in range(5):
            pipeline.run_step(delayed.create_batch(seed, is_finite=seed > 0))
    assert_same_bits(kept, rewritten, tmp_path)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("precision", ["float32", "int8"])
def test_steps_that_overlap_one_that_keeps_its_image_equal_serial_ones(seed, precision):
    serial, overlapped = (LocalPipeline(delayed.create_delayed_job(precision)) for _ in range(2))
    for pipeline in (serial, overlapped):
        delayed.run_serial_steps(pipeline, 3)
        update_pipeline(pipeline)
    batches, specs, expected = [delayed.create_batch(index, index > seed) for index in range(7)], [], []
    for batch in batches:
        serial.run_step(batch)
        specs.append(serial.spec)
        expected.append(serial.digests)
    run = delayed.OverlappedRun(overlapped.executors, seed)
    run.run_steps(specs, batches)
    assert run.digests == expected


@pytest.mark.parametrize("is_updated_first", [False, True])
@pytest.mark.parametrize("stage_counts", [(3,), (1,), (3, 2)], ids=str)
@pytest.mark.parametrize("scheduler", ["piecewise", "sequential"])
def test_split_keeps_the_export_until_a_step_trains(tmp_path, is_updated_first, stage_counts, scheduler):
    job = create_configured_job(has_buffers=True, scheduler=scheduler)
    split, unsplit = LocalPipeline(job), LocalPipeline(job)
    run_steps(FIRST_BATCHES, split, unsplit)
    update_pipeline(unsplit, **NEW_OPTIONS)
    if is_updated_first:
        update_pipeline(split, **NEW_OPTIONS)
    for number, stage_count in enumerate(stage_counts, 2):
        split_pipeline(split, tmp_path, number, stage_count, **NEW_OPTIONS)
        assert set(list_revisions(split)) == {0}
        assert_same_bits(split, unsplit, tmp_path)
    run_steps(LATER_BATCHES, split, unsplit)
    assert set(list_revisions(split)) == {1 + len(stage_counts)}
    weights = split.load_weights(tmp_path)
    assert weights["2.gain"].unique().item() == NEW_OPTIONS["gain"]
    torch.testing.assert_close(weights, unsplit.load_weights(tmp_path), rtol=1e-5, atol=1e-6)


@pytest.mark.parametrize("stage_counts", [(1,), (2,), (2, 1)], ids=str)
def test_export_with_new_tensors_gives_no_forecast_until_a_step_trains(tmp_path, stage_counts):
    job = replace(create_forecaster_job(1, block_count=2), compute_version=COMPUTE_VERSION)
    pipeline = LocalPipeline(job)
    batch, path = load_model(job).create_example_batch(), tmp_path / "export.safetensors"
    pipeline.run_step(batch)
    split_pipeline(pipeline, tmp_path, 1, 2)
    assert load_forecaster(pipeline.export(path)).options.block_count == 2
    for number, stage_count in enumerate(stage_counts, 2):
        split_pipeline(pipeline, tmp_path, number, stage_count, block_count=3)
        pipeline.run_step(batch, is_skipped=True)
        for is_full_state in (False, True):
            with pytest.raises(InvalidInputError, match="has untrained tensors"):
                load_forecaster(pipeline.export(path, full_state=is_full_state))
    pipeline.run_step(batch)
    assert load_forecaster(pipeline.export(path)).options.block_count == 3
