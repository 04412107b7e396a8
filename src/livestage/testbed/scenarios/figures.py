"""The figures of `report.json` and the lines of `commits.jsonl`."""

import bisect
import math
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

from livestage.protocol.messages import Role
from livestage.protocol.status import ClusterStatus
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.checking.timeline import Interval, Timeline, measure_union
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.linux import ResourceUsage
from livestage.testbed.scenarios.injector import Drain, InjectedEvent
from livestage.testbed.scenarios.schema import Scenario

SLOWEST_STEP_COUNT = 10
_NEARBY_S = 3.0
_MAX_NEARBY_EVENTS = 20


@dataclass(frozen=True)
class ResourceSample:
    """The cluster's resource counters at one time."""

    time_s: float
    usage: dict[str, ResourceUsage]
    traffic: dict[str, tuple[int, int]]
    status: ClusterStatus | None

    @classmethod
    def read(cls, cluster: LocalCluster, recorder: Recorder) -> Self:
        traffic = cluster.network.read_traffic() if cluster.has_network else {}
        return cls(recorder.get_time(), cluster.read_usage(), traffic, recorder.status)


def iterate_commit_lines(timeline: Timeline) -> Iterator[dict[str, Any]]:
    for commit, timing in zip(timeline.history.commits, timeline.steps, strict=False):
        yield {
            "step": timing.step,
            "batch_sequence": commit.summary.sequence,
            "due_s": timing.due_s,
            "committed_s": timing.end_s,
            "loss": commit.summary.loss,
            "voters": commit.summary.voters,
        }


def determine_outcome(timeline: Timeline) -> str:
    """Return an outcome that a scenario can expect, or `incomplete` if due steps remain without a halt."""
    halts = timeline.list_halts()
    if halts and halts[-1]["end_s"] is None:
        return "halts"
    if not timeline.steps or not timeline.steps[-1].is_committed:
        return "incomplete"
    return "halts_then_resumes" if halts else "completes"


def compute_step_figures(scenario: Scenario, timeline: Timeline) -> dict[str, Any]:
    history, steps = timeline.history, timeline.measured_steps
    stalls = sorted(max(0.0, timeline.compute_stall(timing)) for timing in steps) or [0.0]
    commit_times = [commit.observed_s for commit in history.commits]
    due_times = sorted(submission.due_s for submission in history.submissions)
    backlogs = (
        count - bisect.bisect_right(commit_times, due_s) for count, due_s in enumerate(due_times, start=1)
    )
    if scenario.job.step_period_s > 0:
        due_count = float(len(due_times) - history.warmup_step_count)
    else:
        due_count = scenario.duration_s / timeline.baseline_s if timeline.baseline_s else 0.0
    timely_count = sum(timing.is_committed and timing.end_s <= scenario.duration_s for timing in steps)
    below_two = [
        part for part in timeline.list_change_intervals() if min(timeline.count_holders(part.start_s)) < 2
    ]
    bounds = Interval(0.0, history.end_s)
    return {
        "baseline_step_s": timeline.baseline_s,
        "max_stall_s": stalls[-1],
        "p99_stall_s": stalls[math.ceil(0.99 * len(stalls)) - 1],
        "max_commit_latency_s": max((timing.end_s - timing.due_s for timing in steps), default=0.0),
        "max_backlog_steps": max(backlogs, default=0),
        "goodput": timely_count / due_count if due_count > 0 else 0.0,
        "committed_step_count": len(history.commits),
        "halts": timeline.list_halts(),
        "seconds_below_two_holders": measure_union(below_two, bounds),
        "seconds_without_live_copy": measure_union(timeline.no_copy_intervals, bounds),
        "term_changes": [
            {"at_s": sample.time_s, "term": sample.term, "leader": sample.leader}
            for previous, sample in pairwise(history.samples)
            if sample.term != previous.term
        ],
    }


def list_slowest_steps(timeline: Timeline, events: Sequence[InjectedEvent]) -> list[dict[str, Any]]:
    slowest = sorted(timeline.measured_steps, key=timeline.compute_stall, reverse=True)[:SLOWEST_STEP_COUNT]
    return [
        {
            "step": timing.step,
            "start_s": timing.start_s,
            "service_s": timing.service_s,
            "stall_s": timeline.compute_stall(timing),
            "is_committed": timing.is_committed,
            "events": [
                f"{event.at_s:.2f} s: {describe_event(event)}"
                for event in events
                if timing.start_s - _NEARBY_S <= event.at_s <= timing.end_s
            ][:_MAX_NEARBY_EVENTS],
        }
        for timing in slowest
    ]


def describe_event(event: InjectedEvent) -> str:
    nodes = [f"{name} ({role})" for name, role in event.roles.items()]
    return f"{event.action} {', '.join(nodes) if len(nodes) <= 3 else f'{len(nodes)} nodes'}".strip()


def compute_drain_figures(drains: Sequence[Drain], end_s: float) -> dict[str, Any]:
    durations = [(end_s if drain.end_s is None else drain.end_s) - drain.start_s for drain in drains]
    return {
        "max_drain_s": max(durations, default=0.0),
        "drains": [
            {"node": drain.node, "start_s": drain.start_s, "duration_s": duration_s}
            | {"notice_s": drain.notice_s, "released": drain.is_released, "risk": drain.risk}
            for drain, duration_s in zip(drains, durations, strict=True)
        ],
    }


def list_migrations(
    recorder: Recorder, timeline: Timeline, link_mbps: dict[str, float]
) -> list[dict[str, Any]]:
    migrations = []
    for migration in sorted(recorder.migrations.values(), key=lambda item: item.started_unix_s):
        start_s = recorder.convert_unix_time(migration.started_unix_s)
        ended_unix_s = migration.ended_unix_s
        end_s = recorder.history.end_s if ended_unix_s is None else recorder.convert_unix_time(ended_unix_s)
        # The leader also lists a crashed holder that it demoted, although nothing is migrating to it.
        has_begun = migration.is_completed or migration.received_bytes > 0
        is_demotion = not has_begun and timeline.is_down(migration.learner, start_s)
        if 0 <= start_s <= recorder.history.end_s and not is_demotion:
            migrations.append(
                {
                    "stage": migration.stage,
                    "learner": migration.learner,
                    "sources": migration.sources,
                    "state_bytes": migration.state_bytes,
                    "sent_bytes": migration.received_bytes,
                    "chunk_bytes": migration.chunk_bytes,
                    "link_mbps": link_mbps[migration.learner],
                    "start_s": start_s,
                    "duration_s": end_s - start_s,
                    "completed": migration.is_completed,
                }
            )
    return migrations


def compute_resource_figures(
    timeline: Timeline, start: ResourceSample, end: ResourceSample
) -> dict[str, Any]:
    """Costs per holder and step count everything that holders and learners used after time 0."""
    history, elapsed_s = timeline.history, end.time_s - start.time_s
    members = {
        name
        for sample in history.samples
        for stage in sample.stages
        for name in stage.holders + stage.learners
    }
    steps = [
        timing for timing in timeline.measured_steps if timing.is_committed and timing.end_s <= end.time_s
    ]
    holder_step_count = sum(sum(timeline.count_holders(timing.end_s)) for timing in steps) or math.nan
    before = {name: start.usage.get(name, ResourceUsage()) for name in end.usage}
    cpu_s = {name: usage.cpu_s - before[name].cpu_s for name, usage in end.usage.items()}
    disk_bytes = sum(end.usage[name].disk_write_bytes - before[name].disk_write_bytes for name in members)
    sent_bytes = (
        sum(end.traffic[name][0] - start.traffic[name][0] for name in members) if end.traffic else math.nan
    )
    return {
        "stage_utilization": _compute_utilization(start, end, elapsed_s / len(steps) if steps else math.nan),
        "cpu_s_per_holder_step": sum(cpu_s[name] for name in members) / holder_step_count,
        "network_bytes_per_holder_step": sent_bytes / holder_step_count,
        "disk_bytes_per_holder_step": disk_bytes / holder_step_count,
        "peak_memory_bytes_per_holder": max(
            (end.usage[name].peak_memory_bytes for name in members), default=0
        ),
        "leader_cpu_share": _compute_leader_share(timeline, cpu_s, elapsed_s),
        "total_cpu_cores": sum(cpu_s.values()) / elapsed_s,
        "nodes": {
            name: {"cpu_share": cpu_s[name] / elapsed_s, "peak_memory_bytes": usage.peak_memory_bytes}
            for name, usage in end.usage.items()
        },
    }


def _compute_leader_share(timeline: Timeline, cpu_s: dict[str, float], elapsed_s: float) -> float:
    """Sum over all coordinators that led, which overstates the share by their time as followers."""
    leaders = {sample.leader for sample in timeline.history.samples if sample.time_s >= 0}
    leaders.add(timeline.get_sample(0.0).leader)
    return sum(cpu_s.get(name, 0.0) for name in leaders) / elapsed_s


def _compute_utilization(start: ResourceSample, end: ResourceSample, step_interval_s: float) -> float:
    """Return the median holder's compute time per step, over the mean time between commits."""
    if start.status is None or end.status is None:
        return math.nan
    before = {worker.name: worker.counters for worker in start.status.workers if worker.role is Role.HOLDER}
    compute_times = [
        (worker.counters.compute_s - counters.compute_s) / (worker.counters.step_count - counters.step_count)
        for worker in end.status.workers
        if (counters := before.get(worker.name)) and worker.counters.step_count > counters.step_count
    ]
    compute_times = [time_s for time_s in compute_times if time_s > 0]  # A restart resets the counters.
    return statistics.median(compute_times) / step_interval_s if compute_times else math.nan
