"""`livestage status`."""

from collections import Counter
from collections.abc import Iterator
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, format_table, print_json
from livestage.protocol.health import Severity
from livestage.protocol.status import (
    ClusterStatus,
    CoordinatorStatus,
    HaltReason,
    MigrationStatus,
    StoreMemberState,
    WorkerStatus,
)
from livestage.protocol.text import (
    MAX_LISTED_NAMES,
    format_duration,
    format_names,
    format_size,
    format_stages,
)

EXIT_NOT_HEALTHY = 3
_COLORS = {
    Severity.CRITICAL: "red",
    Severity.WARNING: "yellow",
    Severity.NOTICE: "blue",
    Severity.OK: "green",
}

app = typer.Typer()


@app.command()
def show_status(
    config: ConfigOption = None,
    shows_workers: Annotated[bool, typer.Option("--workers", help="List every worker.")] = False,
    is_check: Annotated[
        bool, typer.Option("--check", help="Exit with 3 if there is a warning or a critical condition.")
    ] = False,
    timeout_s: Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait for a leader.")] = 5.0,
    is_json: JsonOption = False,
) -> None:
    """Show whether training is healthy and, if not, why and what to do."""
    with create_client(config, timeout_s) as client:
        status = client.get_status()
    if is_json:
        print_json(status)
    else:
        typer.secho(status.state.value.upper(), fg=_COLORS[status.severity], bold=True, nl=False)
        print(escape_text(f"  {status.summary}"))
        print(escape_text("\n".join(format_details(status))))
        if shows_workers:
            print(f"\n{_format_workers(status)}")
    if is_check and not status.severity.is_healthy:
        raise typer.Exit(EXIT_NOT_HEALTHY)


def format_details(status: ClusterStatus) -> Iterator[str]:
    if status.advice:
        yield f"What to do: {status.advice}"
    if status.halt is not None:
        holders = (
            f" Last holders: {format_names(status.halt.last_holders)}." if status.halt.last_holders else ""
        )
        yield f"Reason: {status.halt.reason.value}.{holders}"
    if status.halt is not None and status.halt.reason is HaltReason.MODEL_ERROR:
        yield f"\n{status.halt.detail.rstrip()}"
    for condition in status.conditions:
        if condition.message != status.summary:
            advice = f" {condition.advice}" if condition.advice else ""
            yield f"{condition.severity.value.capitalize()}: {condition.message}{advice}"
    yield ""
    for label, text in _describe_rows(status):
        yield f"{label:<14}{text}"


def _describe_rows(status: ClusterStatus) -> Iterator[tuple[str, str]]:
    yield "Job", f"{status.job_name} ({status.job_id})"
    if status.needs_upgrade:
        yield "Upgrade", "the next step waits until the workers have loaded the state by this release's rules"
    if status.revision:
        need = "still need" if status.is_earlier_revision_needed else "no longer need"
        yield "Revision", f"{status.revision}, from step {status.revision_step}; holders {need} earlier code"
    if status.pending_rollback_version is not None:
        yield "Rollback", f"the holders load step {status.pending_rollback_version}"
    elif status.rollbacks:
        yield "Rollback", "the last restored step {} as step {}".format(*status.rollbacks[-1])
    if status.retrain_batch_count:
        yield "Retraining", f"{status.retrain_batch_count} batches wait for space in the queue"
    figures = [f"{status.head} committed", f"{status.tail - status.head} waiting"]
    if status.last_commit_time is not None:
        figures.insert(
            1, f"the last {format_duration(max(0.0, status.unix_time - status.last_commit_time))} ago"
        )
    if status.step_time_s is not None:
        figures.append(f"{status.step_time_s:.2f} s each")
    if status.loss is not None:
        figures.append(f"loss {status.loss:.5g}")
    if status.learning_rate_scale != 1:
        figures.append(f"learning rate x{status.learning_rate_scale:g}")
    if status.throttle_s:
        figures.append(f"delayed {status.throttle_s:.2f} s for a drain")
    yield "Steps", ", ".join(figures)
    if status.non_finite_step_count:
        yield (
            "Non-finite",
            f"{status.non_finite_step_count} updates skipped, last at step {status.last_non_finite_step}",
        )
    if status.spike_count:
        yield (
            "Spikes",
            f"{status.spike_count} in loss or gradient norm, last at step {status.last_spike_step}",
        )
    holder_counts = " ".join(str(len(stage.holders)) for stage in status.stages)
    holders_per_stage = status.configured_holders
    target = f"the target is {holders_per_stage}"
    if status.holders_per_stage < holders_per_stage:
        target += f", which needs {holders_per_stage * len(status.stages)} workers in service"
    yield "Holders", f"{holder_counts} (by stage; {target})"
    if status.data_parallel_size > 1:
        yield "Shards", _describe_shards(status)
    yield (
        "Rate",
        f"{status.rows_per_s:,.1f} rows a second; workers compute {status.busy_share:.0%} of the time",
    )
    yield "Compute", f"{status.useful_compute_share:.0%} useful; the rest is redundant or idle"
    if (slowest := status.slowest_stage) is not None:
        yield (
            "Slowest stage",
            f"{slowest.stage}: {slowest.workers[0]} computes {slowest.duration_s * 1e3:.0f} ms a step",
        )
    if (slowest := status.slowest_link) is not None:
        link = f"{' to '.join(slowest.workers)}, after stage {slowest.stage}"
        yield "Slowest link", f"{link}: {slowest.duration_s * 1e3:.1f} ms a tensor"
    roles = Counter(_describe_role(worker) for worker in status.workers)
    yield "Workers", ", ".join(f"{count} {role}" for role, count in roles.most_common()) or "none registered"
    yield (
        "Coordinators",
        f"{len(status.live_coordinators)} of {len(status.coordinators)} live, led by {status.leader}",
    )
    yield "Software", _describe_versions(status)
    yield from _describe_storage(status)
    if status.store_members:
        healthy_count = sum(member.state is StoreMemberState.HEALTHY for member in status.store_members)
        yield "etcd", f"{healthy_count} of {len(status.store_members)} members healthy"
    offline_coordinators = [item.name for item in status.coordinators if not item.is_live]
    for label, names in (
        ("Offline", offline_coordinators + [worker.name for worker in status.workers if not worker.is_live]),
        ("Draining", [worker.name for worker in status.workers if worker.is_draining]),
        ("Quarantined", [worker.name for worker in status.workers if worker.is_quarantined]),
    ):
        if names:
            yield label, format_names(names)
    migrations = [_describe_migration(status, m) for m in status.migrations if m.ended_unix_s is None]
    problems = [f"{worker.name}: {worker.problem}" for worker in status.workers if worker.problem]
    for label, lines in (("Migration", migrations), ("Problem", problems)):
        yield from ((label, line) for line in lines[:MAX_LISTED_NAMES])
        if len(lines) > MAX_LISTED_NAMES:
            yield label, f"{len(lines) - MAX_LISTED_NAMES} more: see --json"


def _describe_versions(status: ClusterStatus) -> str:
    """Name the nodes of every version but the most frequent."""
    nodes: list[CoordinatorStatus | WorkerStatus] = [*status.coordinators, *status.workers]
    names: dict[str, list[str]] = {}
    for node in nodes:
        if node.is_live and node.software_version:
            names.setdefault(node.software_version, []).append(node.name)
    return "; ".join(
        f"{version} on {format_names(group) if index else f'{len(group)} nodes'}"
        for index, (version, group) in enumerate(sorted(names.items(), key=lambda item: -len(item[1])))
    )


def _describe_storage(status: ClusterStatus) -> Iterator[tuple[str, str]]:
    live = [coordinator for coordinator in status.coordinators if coordinator.is_live]
    steps = {item.name: step for item in live if (step := item.find_newest_snapshot(status.rollbacks))}
    newest_step = max(steps.values(), default=0)
    text = ", ".join(f"step {step} on {name}" for name, step in steps.items()) or "none"
    text += f"; a recovery replays {max(0, status.head - newest_step)} steps"
    yield "Snapshots", text + (", with earlier code" if newest_step < status.revision_step else "")
    if status.backup_time is not None:
        age = format_duration(max(0.0, status.unix_time - status.backup_time))
        need = (
            "; a restore replays with earlier code"
            if (status.backup_step or 0) < status.revision_step
            else ""
        )
        yield "Backup", f"step {status.backup_step}, {age} ago{need}"
    forecasts = [
        (item.storage.time_to_full_s, item.name, item.storage.free_bytes or 0)
        for item in live
        if item.storage.time_to_full_s is not None
    ]
    if forecasts:
        duration_s, name, free_bytes = min(forecasts)
        yield (
            "Disk",
            f"{format_size(free_bytes)} free on {name}; the log fills it in {format_duration(duration_s)}",
        )


def _describe_shards(status: ClusterStatus) -> str:
    stages: dict[str, list[int]] = {}
    for stage in status.stages:
        text = "+".join(str(len(names)) for names in stage.shards) + " holders"
        if (count := stage.count_serial_shards()) > 1:
            text += f" with up to {count} shards each"
        stages.setdefault(text, []).append(stage.stage)
    groups = (f"{text} in {format_stages(indexes)}" for text, indexes in stages.items())
    return f"{status.data_parallel_size}, on {'; '.join(groups)}"


def _describe_migration(status: ClusterStatus, migration: MigrationStatus) -> str:
    has_source = migration.received_bytes or status.stages[migration.stage].holders
    progress = f"{migration.remaining_bytes / 1e6:.1f} MB left" if has_source else "no holder to copy from"
    return f"stage {migration.stage} to {migration.learner}: {progress}"


def _describe_role(worker: WorkerStatus) -> str:
    return worker.role.value if worker.is_live else "offline"


def _format_workers(status: ClusterStatus) -> str:
    rows = []
    for worker in status.workers:
        flags = {
            "draining": worker.is_draining,
            "quarantined": worker.is_quarantined,
            "permanent": worker.is_permanent,
            "starved": worker.is_starved,
        }
        notes = [name for name, is_set in flags.items() if is_set] + (
            [worker.problem] if worker.problem else []
        )
        groups = () if worker.stage is None else status.stages[worker.stage].shards
        notes += [f"shard {shard}" for shard, names in enumerate(groups) if worker.name in names]
        stage, version = ("-", "-") if worker.stage is None else (worker.stage, worker.durable_version)
        rows.append(
            (
                worker.name,
                worker.address,
                worker.zone or "-",
                _describe_role(worker),
                stage,
                version,
                worker.software_version or "-",
                ", ".join(notes),
            )
        )
    return format_table(("WORKER", "ADDRESS", "ZONE", "ROLE", "STAGE", "VERSION", "SOFTWARE", "NOTES"), rows)
