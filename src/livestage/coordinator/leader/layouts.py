"""With `data_parallel_size = "auto"`, chooses each step's layout, and the order of the holders for it.

A layout is stored before a view lists its step, so every leader lists the same one: a commit stores that of
the step `pipeline_depth` later. No step is listed before the first of a job or a revision is stored.
"""

import statistics
from collections.abc import Sequence

from msgspec.structs import astuple

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import WorkerState
from livestage.coordinator.leader.speeds import get_speed
from livestage.coordinator.placement import shard_sizes
from livestage.coordinator.placement.slots import rank_slots
from livestage.coordinator.schema import StoredState
from livestage.protocol.schedule import count_layout_microbatches
from livestage.protocol.speeds import HolderSpeed

_UNMEASURED_SPEED = HolderSpeed(1e-3, 0.0, 0.0, 0.0)


def _get_speeds(holders: Sequence[WorkerState]) -> dict[str, HolderSpeed]:
    """A holder that has not computed a shard yet counts as the stage's median."""
    speeds = {worker.member.name: get_speed(worker) for worker in holders}
    measured = [astuple(speed) for speed in speeds.values() if speed is not None]
    usual = HolderSpeed(*map(statistics.median, zip(*measured, strict=True))) if measured else None
    return {name: speed or usual or _UNMEASURED_SPEED for name, speed in speeds.items()}


class Layouts:
    def __init__(self, context: Context, state: StoredState) -> None:
        self._context = context
        self._state = state
        self._rankings: dict[int, list[str]] = {}
        """By stage. Holders of similar speeds keep their order, and so their shards."""
        self._holder_counts: dict[tuple[int, ...], int] = {}
        """By the sizes of the layouts that this leader has chosen for uncommitted steps."""

    @property
    def is_first_layout_missing(self) -> bool:
        return self._context.job.has_auto_layout and not self._state.progress.shard_layouts

    def rank_holders(self, stage: int, holders: Sequence[WorkerState]) -> dict[str, HolderSpeed]:
        """Return the speeds of `holders`, the fastest first."""
        speeds, manifest = _get_speeds(holders), self._context.manifest
        usual_size = count_layout_microbatches(manifest) / manifest.config.max_shard_count
        times_s = {name: speed.estimate_step_s(usual_size) for name, speed in speeds.items()}
        names = [name for name in dict.fromkeys([*self._rankings.get(stage, ()), *speeds]) if name in speeds]
        self._rankings[stage] = rank_slots(names, times_s, range(len(names) - 1, 0, -1))
        return {name: speeds[name] for name in self._rankings[stage]}

    def choose_layout(self, stages: Sequence[Sequence[HolderSpeed]]) -> tuple[int, ...]:
        manifest, layouts = self._context.manifest, self._state.progress.shard_layouts
        microbatch_count = count_layout_microbatches(manifest)
        previous = shard_sizes.Layout(layouts[-1], self.count_holders(layouts[-1])) if layouts else None
        sizes, holder_count = shard_sizes.choose_layout(stages, microbatch_count, manifest.config, previous)
        self._holder_counts = {item: self.count_holders(item) for item in layouts} | {sizes: holder_count}
        return sizes

    def count_holders(self, sizes: tuple[int, ...]) -> int:
        """Return for how many holders `sizes` are. In an earlier leader's layout, no ring is assumed."""
        job = self._context.job
        return self._holder_counts.get(
            sizes, job.computations_per_shard * (len(sizes) or job.max_shard_count)
        )
