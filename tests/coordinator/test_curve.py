"""The curve keeps every stall and loss spike, and reads each record once."""

import asyncio
import itertools
import tracemalloc

import pytest

from livestage.coordinator.api.curve import (
    MAX_CURVE_POINTS,
    MAX_STEP_TIMES,
    MAX_STEPS_PER_READ,
    Curve,
    select_trimmed_points,
)
from tests.support.synthetic_log import SyntheticLog


@pytest.mark.parametrize("outlier_step", [2, 64, 65, 128, 129, 7_777, 19_999])
def test_points_cover_every_step_once_while_the_log_grows(outlier_step):
    log = SyntheticLog(outlier_step)
    curve = Curve(log.read_commits)
    for head in [300, 9_000, 16_000, *[20_000] * 8]:
        previous_count = log.read_count
        points = asyncio.run(curve.read_points(1, head))
        assert len(points) <= MAX_CURVE_POINTS
        assert log.read_count - previous_count <= MAX_CURVE_POINTS * MAX_STEPS_PER_READ
    assert sum(point.step_count for point in points) == 20_000
    intervals = [second.unix_time - first.last_unix_time for first, second in itertools.pairwise(points)]
    assert sorted(intervals + [point.max_interval_s for point in points])[-2:] == [2, 75]
    assert max(point.max_loss for point in points) == 40
    assert sum(point.mean_loss * point.loss_count for point in points) == pytest.approx(19_998 + 40)


def test_complete_points_are_not_read_again_when_the_stride_doubles():
    log = SyntheticLog(1)
    curve = Curve(log.read_commits)
    for head in range(10, 2_001, 10):
        assert sum(point.step_count for point in asyncio.run(curve.read_points(1, head))) == head
    assert log.read_count == 2_000


def test_curve_covers_the_whole_run_after_each_trim():
    log, stored = SyntheticLog(outlier_step=100), []
    curve = Curve(log.read_commits)
    for snapshot_step, first_log_step, head in [
        (2_400, 257, 2_500),
        (5_001, 2_817, 9_000),
        (9_003, 6_913, 70_000),
    ]:
        for _ in range(16):
            stored = asyncio.run(curve.extend_summary(stored, log.first_step, snapshot_step))
        log.first_step, trimmed = first_log_step, select_trimmed_points(stored, 1, first_log_step)
        for _ in range(32):
            points = asyncio.run(curve.read_points(1, head, trimmed))
        assert max(len(stored), len(points)) <= MAX_CURVE_POINTS
        assert [point.step for point in points] + [head + 1] == [1] + [p.step + p.step_count for p in points]
        assert max((point.max_loss, point.max_interval_s) for point in points) == (40, 75)
    # A trim beyond the summary leaves a gap, and the curve then starts with the log.
    assert select_trimmed_points(stored, 1, 20_000) == []
    assert asyncio.run(curve.extend_summary(stored, 20_000, 21_000))[0].step == 20_000


def test_step_times_use_constant_memory_and_the_newest_remain():
    curve, head = Curve(SyntheticLog(1).read_commits), MAX_STEP_TIMES + 2
    tracemalloc.start()
    for step in range(1, head + 1):
        curve.record_step_time(step, step / 1000)
    allocated_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert allocated_bytes < MAX_STEP_TIMES
    assert [point.max_step_s for point in asyncio.run(curve.read_points(1, 3))] == [None, None, 0.003]
    assert asyncio.run(curve.read_points(head, head))[0].max_step_s == head / 1000
