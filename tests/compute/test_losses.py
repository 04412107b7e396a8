"""Outputs that cannot be joined, declared loss weights, and jobs that version 0.1 started."""

import math

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.check.job_check import profile_job
from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import BatchRecord, LossMode
from livestage.protocol.revisions import create_upgraded_manifest
from livestage.protocol.schedule import plan_step
from tests.compute import hazards
from tests.compute.composed import (
    IGNORED_LABEL,
    assert_equals_unsplit,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.hazards import OutputForm, SideChannel, WeightedOutputForm
from tests.compute.pipeline import LocalPipeline

# With 12 rows, a microbatch has as many rows as time steps.
BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([12, 10, 5, 3])]
JOINABLE_FORMS = ("nested", "squeezed")


@pytest.fixture(autouse=True)
def clear_auxiliary_losses():
    hazards.AUXILIARY_LOSSES.clear()


@pytest.mark.parametrize("form", hazards.OUTPUT_FORMS)
def test_masked_loss_is_exact_for_any_output(tmp_path, form):
    pipeline = start_pipeline(create_job(OutputForm, form=form, loss="masked"))
    assert pipeline.job.microbatch_count == (4 if form in JOINABLE_FORMS else 1)
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


@pytest.mark.parametrize("form", ["flattened", "time_major", "dataclass"])
def test_declared_weights_keep_the_microbatches(tmp_path, form):
    pipeline = start_pipeline(create_job(WeightedOutputForm, form=form, loss="masked"))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


def test_check_finds_weights_that_do_not_fit_the_loss():
    assert profile_job(create_job(WeightedOutputForm, form="nested", loss="masked")).microbatch_effect is None
    profile = profile_job(create_job(WeightedOutputForm, form="nested", loss="contrastive"))
    assert "compute_loss_weight gives a microbatch the share" in profile.microbatch_effect


@pytest.mark.parametrize("model", [OutputForm, WeightedOutputForm])
def test_batch_without_labels_changes_nothing(model):
    pipeline = LocalPipeline(create_job(model, form="nested", loss="masked"))
    digests, batch = pipeline.digests, create_batch(0)
    batch["labels"][:] = IGNORED_LABEL
    assert math.isnan(pipeline.run_step(batch).loss)
    assert pipeline.digests == digests


def test_auxiliary_loss_of_the_last_stage_is_exact(tmp_path):
    pipeline = start_pipeline(create_job(SideChannel, channel="attribute", position=2))
    assert pipeline.job.microbatch_count == 1
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


@pytest.mark.parametrize(
    ("channel", "message"),
    [
        ("attribute", "stage 2: .* reads model.auxiliary_loss, which another stage writes"),
        ("global", "stage 1: .* changes tests.compute.hazards.AUXILIARY_LOSSES"),
        ("number", "stage 2: .* reads model.auxiliary_loss, which another stage writes"),
        ("parameter", "stage 2: .*compute_loss.* uses a parameter through a stored module"),
    ],
)
def test_auxiliary_loss_that_cannot_reach_the_last_stage_is_refused(channel, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(create_job(SideChannel, channel=channel, position=1))


@pytest.mark.parametrize(
    ("channel", "message"),
    [
        ("list", "changes module.0.losses"),
        ("module", r"stage 2: .* reads \S+ ?\S*\.loss, which another stage writes"),
        ("view", "stage.0.transposed is a view of a parameter"),
    ],
)
def test_object_that_a_split_would_duplicate_is_refused(channel, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(create_job(hazards.SharedObject, channel=channel))


def test_running_job_refuses_outputs_that_it_cannot_join():
    with pytest.raises(InvalidInputError, match=r"shape \[9, 6\] for 3 rows, .* microbatch_count = 1"):
        LocalPipeline(create_job(OutputForm, form="flattened")).run_step(BATCHES[0])


@pytest.mark.parametrize(
    "job",
    [
        *(create_job(OutputForm, form=form) for form in hazards.OUTPUT_FORMS),
        *(create_job(SideChannel, channel=channel, position=2) for channel in ("attribute", "global")),
    ],
)
def test_step_of_an_upgraded_0_1_job_replays_with_a_mean_over_rows(tmp_path, job):
    job = replace(job, compute_version=UNSET, build_version=UNSET)
    assert_equals_unsplit(LocalPipeline(job, LossMode.WHOLE_BATCH_IF_JOINABLE), BATCHES, tmp_path)


def test_job_of_version_0_1_continues_with_the_exact_loss(tmp_path):
    job = create_job(loss="masked")
    first = replace(build_manifest(job), microbatch_count=UNSET)
    spec = plan_step(create_upgraded_manifest(first, first, 0), BatchRecord(1, b"", 16, "feed", 1))
    assert (spec.microbatch_count, spec.loss_mode) == (4, LossMode.WHOLE_BATCH)
    assert_equals_unsplit(LocalPipeline(job, spec.loss_mode), [create_batch(0, 16), *BATCHES], tmp_path)
