"""Checks a finished run, and computes the figures that the command prints."""

import math
import statistics
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from benchmarks.machines.observation import MAX_HEARTBEAT_GAP_S
from benchmarks.machines.recorded_run import check_run, load_run
from benchmarks.reference.plan import UNSCALED_LINK_MBPS, Outage
from livestage.forecasting.options import get_forecaster_options
from livestage.protocol.job import JobManifest
from livestage.testbed.checking.history import Fault
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios.schema import Scenario, ScenarioFleet, ScenarioJob

LOSS_INTERVAL_COUNT = 5


def compute_summary(
    options: Namespace,
    manifest: JobManifest,
    directory: Path,
    outages: dict[str, Outage],
    usages: list[dict[str, Any]],
) -> dict[str, Any]:
    frozen_nodes = [name for name, outage in outages.items() if outage.kind == "freeze"]
    timeline, results = load_run(directory, frozen_nodes)
    history, drains, migrations = timeline.history, results["drains"], results["migrations"]
    released = {item["node"] for item in drains if (item["duration_s"] or math.inf) < item["notice_s"]}

    def is_planned_stop(fault: Fault) -> bool:
        return (
            fault.node in released and abs(fault.start_s - outages[fault.node].stop_s) < MAX_HEARTBEAT_GAP_S
        )

    history.faults = [fault for fault in history.faults if not is_planned_stop(fault)]
    timeline = Timeline(history)
    scenario = Scenario(  # The figures use only its period and duration.
        name="reference",
        duration_s=options.duration,
        job=ScenarioJob(stage_count=options.stages, stage_state_mb=math.nan, step_period_s=options.period),
        fleet=ScenarioFleet(server_count=options.workers),
    )
    report = check_run(scenario, directory, timeline, results, options.replay)
    workers = [usage for usage in usages if usage["node"] not in history.coordinators]
    completed = [migration for migration in migrations if migration["completed"]]
    last_due_s = history.submissions[-1].due_s
    model_options = get_forecaster_options(manifest.config)
    token_count = model_options.batch_rows * model_options.patch_count
    return {
        "workers": options.workers,
        "holders_per_stage": describe_values(timeline.count_holders(0.0)),
        "tokens_per_step": token_count,
        "tokens_per_s": token_count * compute_commit_rate(timeline),
        "committed_steps": report["committed_step_count"],
        "baseline_step_s": report["baseline_step_s"],
        "link_bound_s": compute_link_bound(manifest, UNSCALED_LINK_MBPS / options.scale)
        if options.scale
        else None,
        "step_s": describe_values(item.service_s for item in timeline.measured_steps if item.is_committed),
        "max_backlog_steps": report["max_backlog_steps"],
        "final_backlog_steps": len(history.submissions)
        - sum(item.observed_s <= last_due_s for item in history.commits),
        "max_commit_latency_s": report["max_commit_latency_s"],
        "max_stall_s": report["max_stall_s"],
        "max_stall_by_phase_s": compute_phase_stalls(options, timeline, outages),
        "drain_s": describe_values(item["duration_s"] for item in drains if item["node"] in released),
        "missed_deadlines": len(drains) - len(released),
        "migration_s": describe_values(item["duration_s"] for item in completed),
        "incomplete_migrations": len(migrations) - len(completed),
        "export_s": [item.ended_s - item.requested_s for item in history.exports if item.ended_s],
        "seconds_below_two_holders": report["seconds_below_two_holders"],
        "faults": report["fault_count"],
        "resumption_s": compute_resumption_time(timeline),
        "worker_disk_write_mb_per_s": describe_values(
            item["disk_write_bytes"] / item["duration_s"] / 1e6 for item in workers
        ),
        "total_disk_write_gb": sum(item["disk_write_bytes"] for item in workers) / 1e9,
        "worker_peak_memory_gb": describe_values(item["peak_memory_bytes"] / 1e9 for item in workers),
        "worker_cpu_cores": describe_values(item["cpu_s"] / item["duration_s"] for item in workers),
        "coordinator_cpu_cores": compute_coordinator_cpu(timeline, usages),
        "loss_trend": compute_loss_trend(timeline),
        "outcome": report["outcome"],
        "snapshots_match_replay": report["snapshots_match_replay"] if options.replay else "not replayed",
        "violations": [f"{item.promise}: {item.message}" for item in report["violations"]],
        "errors": [
            *results["client_errors"],
            *(f"the export failed: {error or 'timeout'}" for error in report["export_errors"]),
            *(
                f"a process of {item['node']} exited with code {code}"
                for item in usages
                for code in item["exit_codes"]
            ),
        ],
    }


def compute_commit_rate(timeline: Timeline) -> float:
    """Return the steps a second after the warm-up."""
    times_s = [commit.observed_s for commit in timeline.history.commits[timeline.history.warmup_step_count :]]
    return (len(times_s) - 1) / (times_s[-1] - times_s[0]) if len(set(times_s)) > 1 else 0.0


def compute_link_bound(manifest: JobManifest, link_mbps: float) -> float:
    """Return the time for one shard's microbatches to cross all boundaries and return, without latency."""
    job = manifest.config
    sizes = [stage.activation_bytes for stage in manifest.stages[:-1]]
    times_s = [8 * size / job.microbatch_count / (link_mbps * 1e6) for size in sizes]
    return 2 * sum(times_s) + (job.microbatch_count / job.max_shard_count - 1) * max(times_s, default=0.0)


def compute_coordinator_cpu(timeline: Timeline, usages: list[dict[str, Any]]) -> dict[str, list[float]]:
    """Return the cores that each coordinator used with its etcd member, for each time that it ran."""
    leaders = {sample.leader for sample in timeline.history.samples}
    cores: dict[str, list[float]] = {}
    for item in usages:
        if (name := item["node"]) in timeline.history.coordinators:
            label = f"{name} (led)" if name in leaders else name
            cores.setdefault(label, []).append(item["cpu_s"] / item["duration_s"])
    return cores


def describe_values(values: Iterable[float]) -> dict[str, float]:
    if not (ordered := sorted(values)):
        return {}
    return {
        "min": ordered[0],
        "median": statistics.median(ordered),
        "max": ordered[-1],
        "count": len(ordered),
    }


def compute_phase_stalls(
    options: Namespace, timeline: Timeline, outages: dict[str, Outage]
) -> dict[str, float]:
    """A step belongs to the phase of the last event before its commit."""
    events = [(-math.inf, "undisturbed"), *((item.event_s, item.kind) for item in outages.values())]
    events += [(item.restart_s, "return") for item in outages.values() if item.kind == "reclaim"]
    events += [(fault.start_s, fault.kind) for fault in timeline.history.faults]
    if options.export_at is not None:
        events.append((options.export_at, "export"))
    stalls: dict[str, float] = {}
    for timing in timeline.measured_steps:
        _, phase = max(event for event in events if event[0] <= timing.end_s)
        stalls[phase] = max(stalls.get(phase, 0.0), timeline.compute_stall(timing))
    return stalls


def compute_resumption_time(timeline: Timeline) -> float | None:
    """Return the time to the next commit from the restart that last gave every stage a live copy again."""
    return_s = max((interval.end_s for interval in timeline.no_copy_intervals), default=math.inf)
    commit_times = (commit.observed_s for commit in timeline.history.commits)
    return next((time_s - return_s for time_s in commit_times if time_s > return_s), None)


def compute_loss_trend(timeline: Timeline) -> list[float]:
    """Return the mean loss of consecutive intervals of steps."""
    losses = [item.summary.loss for item in timeline.history.commits if item.summary.loss is not None]
    size = max(1, math.ceil(len(losses) / LOSS_INTERVAL_COUNT))
    return [statistics.mean(losses[index : index + size]) for index in range(0, len(losses), size)]


def format_summary(summary: dict[str, Any]) -> str:
    return "\n".join(f"{name:<28}{format_value(value) or '-'}" for name, value in summary.items())


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {format_value(item)}" for name, item in value.items())
    if isinstance(value, list):
        return ", ".join(map(format_value, value))
    return "" if value is None else f"{value:.3f}" if isinstance(value, float) else str(value)
