"""Step times and copy availability, derived from a history. The checker and the report share these."""

import bisect
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from livestage.protocol.status import JobState
from livestage.testbed.checking.history import WARMUP_STEP_COUNT, Fault, History, StatusSample


class Interval(NamedTuple):
    start_s: float
    end_s: float

    @property
    def duration_s(self) -> float:
        return self.end_s - self.start_s


class StepTiming(NamedTuple):
    step: int
    due_s: float
    start_s: float
    """The later of `due_s` and the previous commit."""
    end_s: float
    """The commit, or the end of the run."""
    is_committed: bool

    @property
    def service_s(self) -> float:
        return self.end_s - self.start_s


class StageOutage(NamedTuple):
    stage: int
    interval: Interval


def subtract_intervals(interval: Interval, removed: Iterable[Interval]) -> list[Interval]:
    """Return the parts of `interval` that none of `removed` covers."""
    parts, start_s = [], interval.start_s
    for other in sorted(removed):
        if other.start_s < interval.end_s and other.end_s > start_s and other.duration_s > 0:
            if other.start_s > start_s:
                parts.append(Interval(start_s, other.start_s))
            start_s = other.end_s
    return [*parts, Interval(start_s, interval.end_s)] if start_s < interval.end_s else parts


def measure_union(intervals: Iterable[Interval], bounds: Interval) -> float:
    return bounds.duration_s - sum(part.duration_s for part in subtract_intervals(bounds, intervals))


class Timeline:
    def __init__(self, history: History) -> None:
        self.history = history
        self._sample_times = [sample.time_s for sample in history.samples]
        self._faults: dict[str, list[Fault]] = defaultdict(list)
        for fault in history.faults:
            if fault.kind in ("crash", "unreachable"):
                self._faults[fault.node].append(fault)
        self.steps = self._compute_step_timings()
        warmup = [timing.service_s for timing in self.steps[: history.warmup_step_count]]
        self.baseline_s = statistics.median(warmup[-WARMUP_STEP_COUNT:]) if warmup else 0.0
        self.measured_steps = self.steps[history.warmup_step_count :]
        self.no_copy_intervals = [outage.interval for outage in self.find_outages(has_all_members=False)]

    def _compute_step_timings(self) -> list[StepTiming]:
        """Return the committed steps, and the first that was due and did not commit."""
        due_times = {(item.producer, item.sequence): item.due_s for item in self.history.submissions}
        timings: list[StepTiming] = []
        previous_s, step = -math.inf, 0
        for commit in self.history.commits:
            summary, step = commit.summary, commit.summary.step
            due_s = due_times.pop((summary.producer, summary.sequence), commit.observed_s)
            timings.append(StepTiming(step, due_s, max(due_s, previous_s), commit.observed_s, True))
            previous_s = commit.observed_s
        if due_times:
            due_s = min(due_times.values())
            start_s = max(due_s, previous_s)
            timings.append(StepTiming(step + 1, due_s, start_s, max(start_s, self.history.end_s), False))
        return timings

    def compute_stall(self, timing: StepTiming) -> float:
        parts = subtract_intervals(Interval(timing.start_s, timing.end_s), self.no_copy_intervals)
        return sum(part.duration_s for part in parts) - self.baseline_s

    def get_sample(self, time_s: float) -> StatusSample:
        return self.history.samples[max(0, bisect.bisect_right(self._sample_times, time_s) - 1)]

    def is_down(self, node: str, time_s: float) -> bool:
        return any(fault.start_s <= time_s < fault.get_end_s() for fault in self._faults.get(node, ()))

    def _find_copy_return(self, node: str, time_s: float, lost_disks: tuple[str, ...]) -> float:
        """Return when the node is next up with the data that it had at `time_s`."""
        for fault in sorted(self._faults.get(node, ()), key=lambda fault: fault.start_s):
            if fault.start_s <= time_s < fault.get_end_s():
                time_s = math.inf if fault.disk in lost_disks else fault.get_end_s()
        return time_s

    def find_outages(self, has_all_members: bool) -> list[StageOutage]:
        """Return the intervals in which faults left a stage no live copy.

        With `has_all_members`, no copy can exist: every member is down, and a restart with any data ends
        the interval. Otherwise none is known to exist: every holder is down, until one returns with its
        disk intact or the leader lists a holder that is up.
        """
        outages: list[StageOutage] = []
        lost_disks = ("empty",) if has_all_members else ("empty", "stale", "corrupt")
        for start_s in (
            sorted({fault.start_s for fault in self.history.faults}) if self.history.samples else ()
        ):
            for stage in self.get_sample(start_s).stages:
                names = (
                    (*stage.holders, *stage.learners, *stage.offline) if has_all_members else stage.holders
                )
                returns = (self._find_copy_return(name, start_s, lost_disks) for name in names)
                end_s = min(self.history.end_s, min(returns, default=start_s))
                for recovery in self.history.recoveries:
                    if recovery.stage == stage.stage and recovery.start_s >= start_s:
                        end_s = min(end_s, recovery.start_s)
                if end_s > start_s and not has_all_members:
                    end_s = min(end_s, self._find_new_holder(stage.stage, start_s, names))
                if end_s > start_s:
                    outages.append(StageOutage(stage.stage, Interval(start_s, end_s)))
        return outages

    def _find_new_holder(self, stage: int, start_s: float, lost_holders: Iterable[str]) -> float:
        listed = set(lost_holders)
        for sample in self.history.samples[bisect.bisect_right(self._sample_times, start_s) :]:
            listed &= set(sample.stages[stage].holders)
            if any(
                not self.is_down(name, sample.time_s) for name in set(sample.stages[stage].holders) - listed
            ):
                return sample.time_s
        return math.inf

    def list_change_intervals(self) -> list[Interval]:
        """Return the intervals after time 0 in which neither the status nor the set of faults changes."""
        faults = self.history.faults
        times = {0.0, self.history.end_s, *self._sample_times}
        times |= {time_s for fault in faults for time_s in (fault.start_s, fault.get_end_s())}
        bounds = sorted(time_s for time_s in times if 0 <= time_s <= self.history.end_s)
        return [Interval(start_s, end_s) for start_s, end_s in pairwise(bounds)]

    def count_holders(self, time_s: float) -> list[int]:
        """Return the number of each stage's holders that are up, without waiting for the leader to notice."""
        stages = self.get_sample(time_s).stages
        return [sum(not self.is_down(name, time_s) for name in stage.holders) for stage in stages]

    def find_quorum_losses(self) -> list[Interval]:
        names = self.history.coordinators
        return [
            interval
            for interval in self.list_change_intervals()
            if 2 * sum(not self.is_down(name, interval.start_s) for name in names) <= len(names)
        ]

    def list_halts(self) -> list[dict[str, object]]:
        """Return each period in which the leader reported a halt. `end_s` is `None` if it never ended."""
        halts: list[dict[str, object]] = []
        stages: set[int] = set()
        for sample in self.history.samples:
            is_open = bool(halts) and halts[-1]["end_s"] is None
            if sample.state is JobState.HALTED and sample.halt is not None:
                if not is_open:
                    stages = set()
                    step, reason = sample.halt.last_committed_step, sample.halt.reason.value
                    halts.append({"step": step, "reason": reason, "start_s": sample.time_s, "end_s": None})
                stages.update(sample.halt.stages)
                halts[-1]["stages"] = sorted(stages)
            elif is_open:
                halts[-1]["end_s"] = sample.time_s
        return halts
