"""A spike among the first samples, which have no limit, hides no later spike."""

from types import SimpleNamespace

import msgspec
import pytest

from livestage.coordinator.leader.progress import add_commit
from livestage.coordinator.schema import Progress
from livestage.coordinator.spikes import FIRST_LIMITED_STEP, SpikeBaseline
from livestage.protocol.job import JobConfig
from livestage.protocol.records import Reduction, StepSpec

FACTOR = 10.0
PIPELINE_DEPTH = 2
MIN_SAMPLE_COUNT = FIRST_LIMITED_STEP - PIPELINE_DEPTH


def add_samples(baseline, losses):
    for loss in losses:
        stored = msgspec.json.encode(baseline.add_sample(Reduction(loss, loss**2), FACTOR, PIPELINE_DEPTH))
        baseline = msgspec.json.decode(stored, type=SpikeBaseline)
    return baseline


@pytest.mark.parametrize("spike_indices", [[0], [3], [MIN_SAMPLE_COUNT - 1], [0, 1, 2]])
def test_early_spike_counts_only_up_to_the_limit(spike_indices):
    losses = [2.0**64 if index in spike_indices else 1.0 for index in range(MIN_SAMPLE_COUNT)]
    limit = add_samples(SpikeBaseline(), losses).get_limit(FACTOR)
    expected = FACTOR * (1 + (FACTOR - 1) * len(spike_indices) / MIN_SAMPLE_COUNT)
    assert (limit.loss, limit.squared_norm) == pytest.approx((expected, expected**2))


@pytest.mark.parametrize("update_delay", [0, 1])
def test_only_the_first_eleven_steps_have_no_limit(update_delay):
    job = JobConfig(name="job", model="a:B", stage_count=1, update_delay=update_delay, spike_factor=FACTOR)
    progress, limits = Progress(), []
    for step in range(1, 15):
        limits.append(progress.spike_baselines[0].get_limit(FACTOR))
        record = SimpleNamespace(step=step, spec=StepSpec(step, b"", 1, 1), reduction=Reduction(1.0, 1.0))
        progress = add_commit(progress, record, job, 0)
    assert limits == [None] * 11 + [Reduction(FACTOR, FACTOR**2)] * 3


def test_nine_samples_that_release_39ddf362_stored_in_a_delayed_job_continue():
    baseline = SpikeBaseline(9, 1.0, 1.0, ((1.0, 1.0),) * 9).add_sample(Reduction(1.0, 1.0), FACTOR, 3)
    assert baseline.get_limit(FACTOR) == Reduction(FACTOR, FACTOR**2)


def test_baseline_of_an_earlier_release_continues():
    baseline = add_samples(msgspec.json.decode(b"[7, 1.0, 1.0]", type=SpikeBaseline), [1.0] * 3)
    assert baseline.get_limit(FACTOR) == Reduction(FACTOR, FACTOR**2)
