"""Buffers and attributes to which steps assign other objects."""

import pytest
from msgspec.structs import replace

from livestage.protocol.errors import InvalidInputError
from tests.compute import split_models as models
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.split_jobs import BATCHES, create_job


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job(models.AnnealingHook, module_class="WithFirst", layer="Gate"), "temperature before"),
        (
            create_job(models.LateAnnealingHook, 2, 2, module_class="WithFirst", layer="Gate"),
            r"update of a step with shards assigns module\.first\.temperature",
        ),
        (create_job(module_class="WithFirst", layer="AnnealedGate"), "temperature before"),
        (create_job(models.AliasedHistory), r"compute_loss changes model\.epochs"),
        (
            create_job(module_class="WithFirst", layer="ReassignedFrequency"),
            r"buffer module\.first\.frequency",
        ),
    ],
)
def test_state_outside_persistent_buffers_is_refused(tmp_path, job, message):
    with pytest.raises(InvalidInputError, match=message):
        assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


def test_attribute_keeps_the_tensor_of_a_reassigned_buffer(tmp_path):
    job = create_job(module_class="WithFirst", layer="ReassignedPersistentFrequency")
    assert_equals_unsplit(pipeline := start_pipeline(job), BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("is_full_state", [False, True])
def test_successor_continues_a_buffer_that_was_none(tmp_path, is_full_state):
    pipeline = start_pipeline(job := create_job(module_class="WithFirst", layer="LazyMean"))
    assert_restarts_keep_the_bits(pipeline.job, BATCHES[:3], tmp_path)
    pipeline.run_step(BATCHES[0])
    assert pipeline.load_weights(tmp_path)["first.mean"].item() == pytest.approx(
        BATCHES[0]["features"].mean() / 10, rel=1e-4
    )
    path = pipeline.export(tmp_path / "export", is_full_state)
    successor = start_pipeline(replace(job, initial_snapshot=str(path)))
    assert successor.run_step(BATCHES[1]) == pipeline.run_step(BATCHES[1])
    assert successor.load_weights(tmp_path)["first.mean"] == pipeline.load_weights(tmp_path)["first.mean"]
