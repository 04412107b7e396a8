"""A spike among the first samples, which have no limit, hides no later spike."""

import msgspec
import pytest

from livestage.coordinator.spikes import MIN_SAMPLE_COUNT, SpikeBaseline
from livestage.protocol.records import Reduction

FACTOR = 10.0


def add_samples(baseline, losses):
    for loss in losses:
        stored = msgspec.json.encode(baseline.add_sample(Reduction(loss, loss**2), FACTOR))
        baseline = msgspec.json.decode(stored, type=SpikeBaseline)
    return baseline


@pytest.mark.parametrize("spike_indices", [[0], [3], [MIN_SAMPLE_COUNT - 1], [0, 1, 2]])
def test_early_spike_counts_only_up_to_the_limit(spike_indices):
    losses = [2.0**64 if index in spike_indices else 1.0 for index in range(MIN_SAMPLE_COUNT)]
    limit = add_samples(SpikeBaseline(), losses).get_limit(FACTOR)
    expected = FACTOR * (1 + (FACTOR - 1) * len(spike_indices) / MIN_SAMPLE_COUNT)
    assert (limit.loss, limit.squared_norm) == pytest.approx((expected, expected**2))


def test_baseline_of_an_earlier_release_continues():
    baseline = add_samples(msgspec.json.decode(b"[7, 1.0, 1.0]", type=SpikeBaseline), [1.0] * 3)
    assert baseline.get_limit(FACTOR) == Reduction(FACTOR, FACTOR**2)
