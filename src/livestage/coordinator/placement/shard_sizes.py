"""Chooses the count and the sizes of a step's shards from the holders' speeds. See journal/shard-layouts.md.

A *layout* has the microbatches of each shard, and is the same in all stages. With c computations a shard, the
c fastest holders of every stage compute shard 0, the next c shard 1, and so on.
"""

import heapq
import itertools
from collections.abc import Sequence
from typing import NamedTuple

from livestage.protocol.job import MIN_AUTO_SHARD_COUNT, JobConfig
from livestage.protocol.speeds import HolderSpeed

Layout = tuple[int, ...]

MIN_GAIN = 1.03
"""The predicted gain for which a layout changes, or gets a further shard, which takes its third sources."""


class _ShardCost(NamedTuple):
    """The time of one shard, as a function of its size."""

    fill_s: float
    """For one microbatch to cross all stages and return."""
    fixed_s: float
    microbatch_s: float
    """With `fixed_s`, of the slowest holder."""
    step_count: int
    """The steps that are in the pipeline together."""

    def estimate_period_s(self, size: int) -> float:
        busy_s = self.fixed_s + size * self.microbatch_s
        return max(busy_s, (self.fill_s + busy_s) / self.step_count)


def _estimate_crossing_s(speed: HolderSpeed) -> float:
    """The adjacent stages wait neither for the weight gradients nor for their exchange."""
    return speed.microbatch_s * 2 / 3 + speed.link_s / 2


def _estimate_cost(groups: Sequence[Sequence[HolderSpeed]], usual_size: float, job: JobConfig) -> _ShardCost:
    """`groups` has the shard's holders by stage. The first result goes on, and the others must keep up."""
    speeds = list(itertools.chain.from_iterable(groups))
    microbatch_s = max(speed.microbatch_s for speed in speeds)
    return _ShardCost(
        sum(min(map(_estimate_crossing_s, group)) for group in groups),
        max(speed.estimate_step_s(usual_size) for speed in speeds) - usual_size * microbatch_s,
        microbatch_s,
        1 + job.update_delay,
    )


def _divide_microbatches(costs: Sequence[_ShardCost], microbatch_count: int) -> Layout:
    """Give each shard one, and each further one to the shard that then ends first."""
    sizes = [1] * len(costs)
    queue = sorted((cost.estimate_period_s(2), 1, shard) for shard, cost in enumerate(costs))
    for _ in range(microbatch_count - len(costs)):
        shard = queue[0][-1]
        sizes[shard] += 1
        heapq.heapreplace(queue, (costs[shard].estimate_period_s(sizes[shard] + 1), sizes[shard], shard))
    return tuple(sizes)


def choose_layout(
    stages: Sequence[Sequence[HolderSpeed]], microbatch_count: int, job: JobConfig, previous: Layout
) -> Layout:
    """`stages` has the speeds of each stage's usable holders, the fastest first."""
    group_size = job.computations_per_shard
    max_count = min(job.max_shard_count, min(map(len, stages)) // group_size)
    if max_count < MIN_AUTO_SHARD_COUNT:  # Some holder computes both shards.
        return microbatch_count - microbatch_count // 2, microbatch_count // 2
    costs = [
        _estimate_cost([s[start : start + group_size] for s in stages], microbatch_count / max_count, job)
        for start in range(0, max_count * group_size, group_size)
    ]

    def compute_score(layout: Layout) -> float:
        period_s = max(map(_ShardCost.estimate_period_s, costs, layout))
        return period_s * MIN_GAIN ** (len(layout) - (layout == previous))

    counts = range(MIN_AUTO_SHARD_COUNT, max_count + 1)
    layouts = [_divide_microbatches(costs[:count], microbatch_count) for count in counts]
    return min([previous] * (len(previous) in counts) + layouts, key=compute_score)
