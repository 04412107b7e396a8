"""The delay-based window against a model of a FIFO link."""

import random
from collections.abc import Callable

import pytest

from livestage.transfer.window import MIN_REQUEST_SIZE, MIN_SHARE, TARGET_DELAYS_S, DelayWindow, ReadPriority
from tests.transfer.link_model import Copy, Link

TARGET_DELAY_S = TARGET_DELAYS_S[ReadPriority.BACKGROUND]
GIGABIT_BYTES_PER_S = 125e6
CHANGE_S = 4.0


def measure_copy(
    bytes_per_s: float,
    get_round_trip: Callable[[float], float],
    start_s: float,
    end_s: float,
    priority: ReadPriority = ReadPriority.BACKGROUND,
) -> tuple[float, float]:
    link = Link(bytes_per_s, get_round_trip)
    copy = link.add_copy(Copy(priority))
    link.run_until(end_s)
    return link.measure_copy(copy, start_s)


@pytest.mark.parametrize("round_trip_s", [0.0002, 0.02])
@pytest.mark.parametrize("link_mbps", [10, 1000, 10_000])
def test_window_fills_an_idle_link_with_a_short_queue(link_mbps, round_trip_s):
    share, delay_s = measure_copy(link_mbps * 1e6 / 8, lambda _: round_trip_s, 2.0, 6.0)
    assert share > 0.9
    assert delay_s < 2 * TARGET_DELAY_S


def test_window_fills_a_long_route_within_seconds():
    share, _ = measure_copy(GIGABIT_BYTES_PER_S, lambda _: 0.2, 6.0, 16.0)
    assert share > 0.85


@pytest.mark.parametrize("change_s", [0.0, CHANGE_S])
@pytest.mark.parametrize("round_trip_s", [0.4, 0.6])
@pytest.mark.parametrize("link_mbps", [10, 100])
def test_window_fills_a_satellite_route(link_mbps, round_trip_s, change_s):
    def get_round_trip(now_s: float) -> float:
        return 0.01 if now_s < change_s else round_trip_s

    share, _ = measure_copy(link_mbps * 1e6 / 8, get_round_trip, 20.0, 40.0)
    assert share > 0.85


def test_jitter_does_not_shrink_the_window():
    generator = random.Random(1)
    share, _ = measure_copy(GIGABIT_BYTES_PER_S, lambda _: 0.01 + generator.uniform(0, 0.01), 2.0, 6.0)
    assert share > 0.85


@pytest.mark.parametrize(("jitter_s", "min_share"), [(0.01, 0.85), (0.03, 0.75), (0.06, 0.6), (0.15, 0.4)])
def test_jitter_does_not_starve_a_copy(jitter_s, min_share):
    generator = random.Random(1)
    share, _ = measure_copy(GIGABIT_BYTES_PER_S, lambda _: 0.01 + generator.uniform(0, jitter_s), 6.0, 20.0)
    assert share > min_share


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="jitter above 0.1 s counts as a queue")
def test_urgent_copy_fills_a_link_with_a_second_of_jitter():
    generator = random.Random(1)
    share, _ = measure_copy(10e6 / 8, lambda _: generator.uniform(0.2, 1.5), 30, 60, ReadPriority.CRITICAL)
    assert share > 0.75


@pytest.mark.parametrize("priority", list(ReadPriority))
@pytest.mark.parametrize("round_trip_s", [0.025, 0.07, 0.15])
def test_copy_regains_its_rate_after_the_route_has_become_longer(round_trip_s, priority):
    def get_round_trip(now_s: float) -> float:
        return 0.01 if now_s < CHANGE_S else round_trip_s

    share, _ = measure_copy(GIGABIT_BYTES_PER_S, get_round_trip, CHANGE_S + 5, 20.0, priority)
    assert share > 0.85


def test_queue_shrinks_after_the_route_has_become_shorter():
    _, delay_s = measure_copy(
        GIGABIT_BYTES_PER_S, lambda now_s: 0.07 if now_s < CHANGE_S else 0.01, 8.0, 12.0
    )
    assert delay_s < 2 * TARGET_DELAY_S


def test_window_yields_to_added_delay_at_first_but_keeps_a_minimum_share():
    share, _ = measure_copy(GIGABIT_BYTES_PER_S, lambda now_s: 0.051 if now_s > 1.5 else 0.001, 1.8, 2.8)
    assert 0.7 * MIN_SHARE < share < 2 * MIN_SHARE


@pytest.mark.parametrize("training_start_s", [0.0, 2.0])
@pytest.mark.parametrize("wire_s", [0.3, 0.65, 0.9])
def test_background_copy_yields_to_training(wire_s, training_start_s):
    step_times_s = []
    for copy_count in (0, 1):
        link = Link(GIGABIT_BYTES_PER_S, lambda _: 0.01)
        link.add_training(training_start_s, wire_s, 1 - wire_s)
        for _ in range(copy_count):
            link.add_copy(Copy(start_s=1.0))
        link.run_until(30.0)
        step_times_s.append(link.measure_step_time())
    assert step_times_s[1] < 1.2 * step_times_s[0]


def test_background_copy_keeps_a_minimum_share_of_a_link_that_training_saturates():
    link = Link(GIGABIT_BYTES_PER_S, lambda _: 0.01)
    link.add_training(0.0, 0.9, 0.1)
    copy = link.add_copy(Copy(start_s=1.0))
    link.run_until(30.0)
    assert 0.7 * MIN_SHARE < link.measure_copy(copy, 2.0)[0] < 2 * MIN_SHARE


def test_critical_copy_gets_most_of_a_link_that_training_saturates():
    link = Link(GIGABIT_BYTES_PER_S, lambda _: 0.01)
    link.add_training(0.0, 0.9, 0.1)
    copy = link.add_copy(Copy(ReadPriority.CRITICAL, 1.0))
    link.run_until(20.0)
    assert link.measure_copy(copy, 2.0)[0] > 0.6


def test_copies_do_not_take_each_others_queue_for_the_base():
    link = Link(GIGABIT_BYTES_PER_S / 100, lambda _: 0.01)
    copies = [link.add_copy(Copy(start_s=index)) for index in range(4)]
    link.run_until(60.0)
    assert max(link.measure_copy(copy, 50.0)[1] for copy in copies) < 2 * TARGET_DELAY_S


def test_timeout_leaves_one_small_request_and_backs_off():
    window = DelayWindow()
    window.size = 1e6
    timeout_s = window.timeout_s
    window.record_timeout()
    assert window.get_request_size() == MIN_REQUEST_SIZE
    assert window.timeout_s == 2 * timeout_s
