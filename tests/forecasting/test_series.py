"""Polls are laid on the right slots, and cumulative counters become rates."""

import numpy as np
import pytest

from livestage.feed.schema import Role
from livestage.forecasting import series as grids
from livestage.forecasting.synthetic import generate_traffic
from livestage.forecasting.time_scales import SECONDS
from livestage.forecasting.trends import Sample, find_contradiction

START_TIME = 1_710_000_000.0
RATES = np.rint(1000 + 600 * np.sin(np.arange(500) / 20) + np.random.default_rng(0).uniform(0, 300, 500))


def build_series(times, values, role=Role.GAUGE):
    return grids.build_series("a", grids.create_grid("a", times.astype(float), SECONDS), values, role)


def build_regular_series(values, metric="load"):
    """Read `values` as a counter if they cannot be a gauge."""
    times, values = START_TIME + 300 * np.arange(len(values)), values.astype(float)
    is_counter = find_contradiction(metric, Role.GAUGE, Sample(times, values)) is not None
    return build_series(times, values, Role.COUNTER32 if is_counter else Role.GAUGE)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("poll_count", "interval_s", "jitter_s", "gap_length"),
    [(10_080, 60, 2, 2000), (10_080, 60, 25, 30), (5000, 5, 2, 30), (40, 60, 2, 5), (5000, 60.7, 0.5, 100)],
)
def test_jitter_neither_creates_nor_hides_a_gap(seed, poll_count, interval_s, jitter_s, gap_length):
    generator = np.random.default_rng(seed)
    slots = np.delete(np.arange(poll_count), [7, *range(20, 20 + gap_length)])
    times = START_TIME + interval_s * slots + generator.uniform(0, jitter_s, len(slots))
    series = build_series(times, generator.normal(size=len(slots)))
    assert series.slots.tolist() == slots.tolist()
    assert series.interval_s == pytest.approx(interval_s, rel=0.005)


def test_poller_that_restarts_at_another_phase_loses_no_poll():
    times = START_TIME + np.r_[0:6000:60, 6030:12_000:60] + np.random.default_rng(0).uniform(0, 2, 200)
    assert len(build_series(times, RATES[:200]).slots) == 200


def test_stretch_of_faster_polls_keeps_its_duration():
    times = START_TIME + np.r_[0:30_000:300, 30_000:33_000:60, 33_000:60_000:300]
    assert build_series(times, RATES[: len(times)]).slots.tolist() == list(range(200))


@pytest.mark.parametrize(
    ("factor", "initial", "modulus"),
    [
        (1, 0, 2**64),
        (1, 10**15, 2**64),
        (1, 2**32 - 200_000, 2**32),
        (2**19, 0, 2**32),
    ],
    ids=["small", "large", "one_wrap", "frequent_wraps"],
)
def test_counter_gives_its_increases(factor, initial, modulus):
    series = build_regular_series((initial + np.cumsum(RATES * factor)) % modulus)
    assert series.values.tolist() == (RATES[1:] * factor).tolist()
    assert series.slots.tolist() == list(range(499))


def test_wrap_of_a_64_bit_counter_is_a_gap():
    totals = (2**63 + np.cumsum(RATES * 2**45)) % 2**64
    assert build_regular_series(totals).values.tolist() == (RATES[1:] * 2**45)[np.diff(totals) > 0].tolist()


@pytest.mark.parametrize("initial", [0, 3 * 10**9, 10**13])
def test_counter_reset_is_a_gap(initial):
    series = build_regular_series(np.r_[initial + np.cumsum(RATES[:200]), np.cumsum(RATES[200:])])
    assert series.values.tolist() == np.delete(RATES, [0, 200]).tolist()
    assert series.slots.tolist() == [slot for slot in range(499) if slot != 199]


def test_counter_increase_is_scaled_after_a_late_poll_and_a_gap_after_missed_ones():
    times = np.delete(300.0 * np.arange(100) + 30 * (np.arange(100) % 10 == 3), [50, 51])
    series = build_series(START_TIME + times, 2 * times, Role.COUNTER32)
    assert series.values.tolist() == pytest.approx([600] * 96)


def test_mostly_idle_counter_is_recognized():
    errors = np.random.default_rng(0).random(500) < 0.1
    assert build_regular_series(np.cumsum(errors), "errors").values.tolist() == errors[1:].tolist()


GAUGES = {
    "traffic": RATES,
    "smooth_cycle": 5 + np.sin(np.arange(500) / 100),
    "noisy_growth": RATES + 100 * np.arange(500),
    "straight_line": np.arange(500),
    "hour_of_day": np.arange(500) % 24,
    "synthetic": generate_traffic(0, 1)[0].values,
}


@pytest.mark.parametrize("name", GAUGES)
def test_gauge_is_unchanged(name):
    assert build_regular_series(GAUGES[name]).values.tolist() == GAUGES[name].tolist()


def test_values_that_fill_32_bits_evenly_are_no_evident_gauge():
    sample = Sample(300.0 * np.arange(500), np.random.default_rng(0).integers(2**32, size=500).astype(float))
    assert find_contradiction("a", Role.GAUGE, sample) == "may be a 32-bit counter that often wraps"


def test_shortened_interval_of_most_polls_is_the_interval():
    times = START_TIME + np.r_[0:60_000:300, 60_000:85_000:60]
    series = build_series(times, np.ones(len(times)))
    assert (series.interval_s, len(series.slots)) == (60, len(times))


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("observed_share", [0.3, 0.48])
@pytest.mark.parametrize("jitter_s", [0, 5])
def test_mostly_missed_polls_keep_the_interval(seed, observed_share, jitter_s):
    generator = np.random.default_rng(seed)
    slots = np.flatnonzero(generator.random(1000) < observed_share)
    times = START_TIME + 300 * slots + generator.uniform(0, jitter_s, len(slots))
    series = build_series(times, np.ones(len(slots)))
    assert series.slots.tolist() == (slots - slots[0]).tolist()
    assert series.interval_s == pytest.approx(300, abs=1)


def test_faster_polls_show_the_wraps_within_a_slot():
    times = np.r_[0:120_000:300, 120_000:132_001:60]
    totals = 5e6 * times + 14e6 * np.maximum(times - 120_000, 0)
    series = build_series(START_TIME + times, totals % 2**32, Role.COUNTER32)
    assert series.values[-39:] == pytest.approx([300 * 19e6] * 39, rel=1e-6)
