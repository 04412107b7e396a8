"""What cannot equal the unsplit model or be replayed is refused by name, whenever it first happens."""

import pytest

from livestage.compute.check.job_check import profile_job
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import describe_state
from tests.compute.composed import assert_restarts_keep_the_bits, create_batch, create_job, start_pipeline
from tests.compute.hazards import LateReader, LossHistory, Triggered, create_triggering_batch
from tests.compute.pipeline import LocalPipeline

UNSPLITTABLE_ACTIONS = {
    "inject": "injects a gradient, such as an auxiliary loss",
    "write": "writes parameter '0.linear.bias'",
}
REFUSED_ACTIONS = {
    "resize": r"parameter '0.frozen' changed from torch.float32 \[6\]",
    "unfreeze": "parameter '0.frozen' has a gradient, but no optimizer state",
    "global": r"changes \S+hazards.total_call_count, which forward \(hazards.py:\d+\)",
    "global_dict": r"changes \S+hazards.CALL_COUNTS, which",
    "class": "changes .*class_call_count, which",
    "module": "changes module.0._modules",
    "parameter": "changes module.0._parameters",
    "parameter_hook": r"TriggeredLayer.forward \(hazards.py:\d+\) registers a hook",
    "module_hook": "registers a hook",
    "grow": "changes module.0.history",
}


@pytest.mark.parametrize(("action", "message"), (UNSPLITTABLE_ACTIONS | REFUSED_ACTIONS).items())
def test_running_job_refuses_the_step_and_keeps_its_state(action, message):
    pipeline = start_pipeline(create_job(Triggered, action=action))
    undisturbed = LocalPipeline(pipeline.job)
    for current in (pipeline, undisturbed):
        current.run_step(create_batch(0))
    with pytest.raises(InvalidInputError, match=message):
        pipeline.run_step(create_triggering_batch(4 if action in UNSPLITTABLE_ACTIONS else 0))
    for executor in pipeline.executors:
        executor.abort_step()
        assert describe_state(executor.capture().data) == executor.capture().descriptor
    for current in (pipeline, undisturbed):
        current.run_step(create_batch(2))
    assert pipeline.results == undisturbed.results


@pytest.mark.parametrize(("action", "message"), REFUSED_ACTIONS.items())
def test_check_refuses_the_model(action, message):
    with pytest.raises(InvalidInputError, match=f"stage 0: .*{message}"):
        profile_job(create_job(Triggered, action=action, threshold=0))


@pytest.mark.parametrize(("action", "message"), UNSPLITTABLE_ACTIONS.items())
def test_check_names_why_a_model_gets_one_microbatch(action, message):
    profile = profile_job(create_job(Triggered, action=action, threshold=0))
    assert profile.microbatch_count == 1
    assert message in profile.manifest.single_microbatch_reason


def test_reading_a_discarded_attribute_is_refused():
    pipeline = start_pipeline(create_job(LateReader))
    pipeline.run_step(create_batch(0))
    with pytest.raises(InvalidInputError, match=r"reads module\.0\.hidden before the pass writes it"):
        pipeline.run_step(create_triggering_batch(0))


def test_declared_history_does_not_grow_the_state(tmp_path):
    pipeline, batches = start_pipeline(create_job(LossHistory)), [create_batch(seed) for seed in range(4)]
    assert_restarts_keep_the_bits(pipeline.job, batches, tmp_path)
    for batch in batches:
        pipeline.run_step(batch)
    assert pipeline.executors[-1].capture().descriptor.size < 10_000
    assert pipeline.executors[-1].built.model.losses == []
