"""The holders' reported speeds, as of the last commit, so that assignments change only with the views."""

import math
import statistics
from collections import deque
from collections.abc import Iterable

from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.protocol.records import StepSpec
from livestage.protocol.speeds import HolderSpeed
from livestage.protocol.timeouts import TIMEOUTS

_MIN_LASTING_SAMPLE_COUNT, _MAX_LASTING_SAMPLE_COUNT = 6, 30
"""One every `TIMEOUTS.trend_s`."""


def get_speed(worker: WorkerState) -> HolderSpeed | None:
    return None if worker.report is None else worker.report.speed


class Speeds:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._speeds: dict[str, HolderSpeed] = {}
        self._microbatch_count = 0.0
        self._slowdowns: dict[str, deque[float]] = {}
        """They stay with a server that leaves its stage."""
        self._lasting_slowdowns: dict[str, float] = {}
        self._measured_stages: dict[str, set[int]] = {}
        self._sample_time = -math.inf

    def estimate_step_times(self, holders: Iterable[WorkerState], shard_count: float = 1) -> dict[str, float]:
        """Return the time of each measured holder for a step in which it computes `shard_count` shards."""
        return {
            name: self._speeds[name].estimate_step_s(self._microbatch_count, shard_count)
            for worker in holders
            if (name := worker.member.name) in self._speeds
        }

    def get_lasting_slowdown(self, name: str) -> float | None:
        """Return its median time of the last minutes, relative to the slowest stage's fastest holder."""
        return self._lasting_slowdowns.get(name)

    def has_changed_stage(self, name: str) -> bool:
        return len(self._measured_stages.get(name, ())) > 1

    def handle_commit(self, spec: StepSpec, now: float) -> None:
        if not spec.is_sharded:
            return
        holders = (worker for stage in self._fleet.stages for worker in stage.holders)
        self._speeds = {worker.member.name: speed for worker in holders if (speed := get_speed(worker))}
        self._microbatch_count = max(1.0, spec.microbatch_count / spec.shard_count)
        if now - self._sample_time >= TIMEOUTS.trend_s:
            self._sample_time = now
            self._sample_slowdowns()

    def _sample_slowdowns(self) -> None:
        """All stages share one base, or one very fast holder would make the rest of its stage slow."""
        self._slowdowns = {
            name: item for name, item in self._slowdowns.items() if name in self._fleet.workers
        }
        self._measured_stages = {name: self._measured_stages[name] for name in self._slowdowns}
        stage_times_s = [self.estimate_step_times(stage.holders) for stage in self._fleet.stages]
        base_s = max(min(times_s.values(), default=0.0) for times_s in stage_times_s)
        for index, times_s in enumerate(stage_times_s):
            for name, time_s in times_s.items():
                self._measured_stages.setdefault(name, set()).add(index)
                samples = self._slowdowns.setdefault(name, deque(maxlen=_MAX_LASTING_SAMPLE_COUNT))
                samples.append((time_s + TIMEOUTS.tick_s) / (base_s + TIMEOUTS.tick_s))
        self._lasting_slowdowns = {
            name: statistics.median_low(samples)
            for name, samples in self._slowdowns.items()
            if len(samples) >= _MIN_LASTING_SAMPLE_COUNT
        }
