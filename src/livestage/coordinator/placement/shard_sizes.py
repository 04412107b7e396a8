"""Chooses the count and the sizes of a step's shards from the holders' speeds. See journal/shard-layouts.md.

A *layout* has the microbatches of each shard, and is the same in all stages. With c computations a shard, the
c fastest holders of every stage compute shard 0, the next c shard 1, and so on. If c is 2 and the number of
holders is odd, the last three form a *ring*: each two of them compute one of the last three shards.
"""

import functools
import heapq
import itertools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from livestage.protocol.job import MAX_SHARD_COUNT, MIN_AUTO_SHARD_COUNT, JobConfig
from livestage.protocol.speeds import HolderSpeed

MIN_GAIN = 1.03
"""The predicted gain for which a layout changes, or gets a further shard, which adds gradient traffic."""
MIN_WORK_RATIO = 0.25
"""Of a holder's usual microbatches. A slower holder adds little, and often starts a step behind."""


class Layout(NamedTuple):
    sizes: tuple[int, ...]
    holder_count: int
    """Of each stage, for which `sizes` were chosen. No result depends on it, so it is not stored."""


class _Cost(NamedTuple):
    """The time of the holders that compute the same shards in their stages, as a function of the size."""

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


_Group = tuple[int, ...]
"""A shard's holders, as indexes into a stage's holders in the order of their speeds."""
_Costs = Mapping[tuple[int, ...], _Cost]
"""By the shards that the holders compute."""


def list_groups(holder_count: int, group_size: int) -> list[_Group]:
    ring = range(holder_count - 3 * (holder_count % group_size), holder_count)
    groups = [tuple(range(start, start + group_size)) for start in range(0, ring.start, group_size)]
    return groups + list(itertools.pairwise([*ring, *ring[:1]]))


def _estimate_crossing_s(speed: HolderSpeed) -> float:
    """The adjacent stages wait neither for the weight gradients nor for their exchange."""
    return speed.microbatch_s * 2 / 3 + speed.link_s / 2


def _estimate_cost(
    stages: Sequence[Sequence[HolderSpeed]], usual_size: float, job: JobConfig, groups: tuple[_Group, ...]
) -> _Cost:
    """Return that of the holders which are in all `groups`. A shard's first result goes on."""
    indexes = set.intersection(*map(set, groups))
    speeds = [stage[index] for stage in stages for index in indexes]
    microbatch_s = max(speed.microbatch_s for speed in speeds)
    step_s = max(speed.estimate_step_s(usual_size / len(groups), len(groups)) for speed in speeds)
    fill_s = max(
        sum(min(_estimate_crossing_s(stage[index]) for index in group) for stage in stages)
        for group in groups
    )
    return _Cost(fill_s, step_s - usual_size * microbatch_s, microbatch_s, 1 + job.update_delay)


def _estimate_period_s(costs: _Costs, sizes: Sequence[int], added_count: int = 0) -> float:
    return max(
        cost.estimate_period_s(sum(map(sizes.__getitem__, shards), added_count))
        for shards, cost in costs.items()
    )


def _divide_microbatches(costs: _Costs, shard_count: int, microbatch_count: int) -> tuple[int, ...]:
    """Give each shard one, and each further one to the shard whose holders then end first."""
    sizes = [1] * shard_count
    shard_costs = [{key: costs[key] for key in costs if shard in key} for shard in range(shard_count)]
    queue = [(0.0, 1, shard) for shard in range(shard_count)]
    for _ in range(microbatch_count - shard_count):
        while True:  # An entry is outdated if its shard, or another of the ring, has grown.
            shard = queue[0][-1]
            entry = _estimate_period_s(shard_costs[shard], sizes, 1), sizes[shard], shard
            if heapq.heapreplace(queue, entry) == entry:
                break
        sizes[shard] += 1
    return tuple(sizes)


def choose_layout(
    stages: Sequence[Sequence[HolderSpeed]], microbatch_count: int, job: JobConfig, previous: Layout | None
) -> Layout:
    """`stages` has the speeds of each stage's usable holders, the fastest first."""
    group_size = job.computations_per_shard
    max_count = min(job.target_holder_count, group_size * MAX_SHARD_COUNT, *map(len, stages))
    usual_size = microbatch_count * group_size / max(1, max_count)
    estimate_cost = functools.cache(functools.partial(_estimate_cost, stages, usual_size, job))
    scores: dict[Layout, float] = {}
    for holder_count in range(group_size + 1, max_count + 1):
        groups = list_groups(holder_count, group_size)
        # Without an update delay, a holder's two shards would each take a round trip through the pipeline.
        is_serial_ring = holder_count % group_size and not job.update_delay
        if is_serial_ring or len(groups) > min(MAX_SHARD_COUNT, microbatch_count):
            continue
        work = (tuple(group for group in groups if index in group) for index in range(holder_count))
        costs = {tuple(map(groups.index, own_groups)): estimate_cost(own_groups) for own_groups in work}
        layouts = [Layout(_divide_microbatches(costs, len(groups), microbatch_count), holder_count)]
        if previous is not None and (previous.holder_count, len(previous.sizes)) == (
            holder_count,
            len(groups),
        ):
            layouts.insert(0, previous)
        for layout in layouts:
            min_size = min(sum(map(layout.sizes.__getitem__, shards)) for shards in costs)
            if min_size < MIN_WORK_RATIO * usual_size and len(groups) > MIN_AUTO_SHARD_COUNT:
                continue
            period_s = _estimate_period_s(costs, layout.sizes)
            scores[layout] = period_s * MIN_GAIN ** (len(groups) - (layout == previous))
    halves = microbatch_count - microbatch_count // 2, microbatch_count // 2  # Some holder computes both.
    return min(scores, key=scores.__getitem__, default=Layout(halves, MIN_AUTO_SHARD_COUNT * group_size))
