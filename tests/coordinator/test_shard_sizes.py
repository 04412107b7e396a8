"""The choice of a layout from the holders' speeds, and the plan that a batch gets from it."""

import itertools
import random

import pytest
from msgspec.structs import replace

from livestage.coordinator.placement.shard_sizes import Layout, choose_layout
from livestage.protocol.job import JobConfig
from livestage.protocol.records import LossMode, StepSpec
from livestage.protocol.schedule import create_plan, get_shard_microbatches
from livestage.protocol.speeds import HolderSpeed

JOB = JobConfig(name="a", model="a:B", stage_count=4, data_parallel_size="auto", holders_per_stage=48)
FAST = HolderSpeed(0.01, 0.0, 0.0, 0.0)
SLOW = HolderSpeed(0.03, 0.0, 0.0, 0.0)


@pytest.mark.parametrize(
    ("holder_count", "shard_count"), [(1, 2), (2, 2), (3, 2), (4, 2), (7, 3), (10, 5), (32, 16), (48, 16)]
)
def test_equal_holders_get_equal_shards(holder_count: int, shard_count: int) -> None:
    stages = [[FAST] * 48, [FAST] * holder_count]
    assert choose_layout(stages, 960, JOB, None).sizes == (960 // shard_count,) * shard_count


@pytest.mark.parametrize(
    ("speeds", "sizes"),
    [
        ([FAST] * 3, (30, 30, 30)),
        ([FAST] * 9, (20, 20, 20, 10, 10, 10)),
        ([FAST] * 4 + [HolderSpeed(0.02, 0, 0, 0)], (40, 30, 10, 10)),
    ],
)
def test_odd_holder_joins_a_ring(speeds: list[HolderSpeed], sizes: tuple[int, ...]) -> None:
    stages = [[FAST] * 48, speeds]
    assert choose_layout(stages, 90, replace(JOB, update_delay=1), None) == Layout(sizes, len(speeds))


def test_ring_is_not_worth_a_second_shard_on_slow_links() -> None:
    stages = [[HolderSpeed(0.01, 0, 0, 0.1)] * 5]
    assert choose_layout(stages, 90, replace(JOB, update_delay=1), None) == Layout((45, 45), 4)


def test_each_holder_has_a_shard_if_it_is_computed_once() -> None:
    assert choose_layout([[FAST] * 5], 80, replace(JOB, computations_per_shard=1), None).sizes == (16,) * 5


def test_slowest_holder_of_any_stage_sizes_a_shard() -> None:
    job = replace(JOB, update_delay=1)
    assert choose_layout([[FAST] * 6, [FAST] * 4 + [SLOW] * 2], 70, job, None).sizes == (30, 30, 10)


@pytest.mark.parametrize(
    "slow", [HolderSpeed(0.07, 0, 0, 0), HolderSpeed(0.01, 0, 1, 0), HolderSpeed(0.01, 0, 0, 1)]
)
def test_holders_that_would_delay_the_step_get_no_shard(slow: HolderSpeed) -> None:
    assert choose_layout([[FAST] * 4 + [slow] * 2] * 4, 80, JOB, None).sizes == (40, 40)


def test_layout_changes_only_for_a_gain() -> None:
    assert choose_layout([[FAST] * 4], 100, JOB, Layout((51, 49), 4)).sizes == (51, 49)
    assert choose_layout([[FAST] * 4], 100, JOB, Layout((55, 45), 4)).sizes == (50, 50)
    assert choose_layout([[FAST] * 4], 100, JOB, Layout((34, 33, 33), 6)).sizes == (50, 50)


def test_shards_partition_any_batch_and_are_empty_only_without_rows() -> None:
    generator = random.Random(0)
    for _ in range(500):
        layout = [generator.randint(1, 9) for _ in range(generator.randint(2, 16))]
        job, row_count = replace(JOB, holders_per_stage=2 * len(layout)), generator.randint(1, 150)
        plan = create_plan(job, row_count, sum(layout), LossMode.WHOLE_BATCH, 0, layout=layout)
        spec = StepSpec(1, b"", row_count, plan)
        shards = [get_shard_microbatches(spec, shard) for shard in range(spec.shard_count)]
        assert all(shards[:row_count])
        assert list(itertools.chain(*shards)) == list(range(min(row_count, sum(layout))))
        assert row_count < sum(layout) or list(plan.shard_sizes) == layout
