"""`livestage check`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec import Struct

from livestage.cli.options import JsonOption
from livestage.cli.output import create_progress_bar, print_json

if TYPE_CHECKING:
    from livestage.compute.check import JobProfile

SECONDS_PER_DAY = 86_400

app = typer.Typer()


class FleetEstimate(Struct, frozen=True):
    """The worst stage's figures, on servers like this host, without link latency and fsync time."""

    step_s: float
    """The shortest step."""
    period_s: float
    migration_s: float | None
    """`None` if training leaves no link or compute time, so that the leader must delay steps."""
    disk_bytes_per_day: int


def estimate_fleet(
    profile: "JobProfile", link_mbps: float, step_period_s: float, max_lag_steps: int
) -> FleetEstimate:
    from livestage.worker.checkpointer import MAX_REPLAY_STEPS, RECORD_BYTES_FACTOR, compute_interval_s
    from livestage.worker.record_store import MIN_RETAINED_BYTES

    stages, count = profile.stages, profile.microbatch_count
    bytes_per_s = link_mbps * 1e6 / 8
    received_bytes = [
        (stages[index - 1].activation_bytes if index else 0)
        + (stages[index + 1].gradient_bytes if index + 1 < len(stages) else 0)
        + (profile.batch_bytes if index in (0, len(stages) - 1) else 0)
        for index in range(len(stages))
    ]
    # One microbatch crosses every stage and link twice. The others follow at the slowest one's pace.
    passes_s = [stage.forward_s + stage.backward_s for stage in stages]
    wires_s = [size / bytes_per_s for size in (max(s.activation_bytes, s.gradient_bytes) for s in stages)]
    round_trip_s = sum(passes_s) + sum(s.activation_bytes + s.gradient_bytes for s in stages) / bytes_per_s
    step_s = max(
        (round_trip_s + (count - 1) * max(*passes_s, *wires_s)) / count + max(s.update_s for s in stages),
        max(received_bytes) / bytes_per_s,
    )
    period_s = max(step_s, step_period_s)
    migrations_s, disk_bytes = [], []
    for stage, received in zip(stages, received_bytes, strict=True):
        # The copy gets the link time that training leaves. Replay then gains on training in its idle time.
        link_share, utilization = received / bytes_per_s / period_s, stage.compute_s / period_s
        if max(link_share, utilization) < 0.999:
            migrations_s.append(stage.state_bytes / bytes_per_s / (1 - link_share) / (1 - utilization))
        checkpoint_steps = min(
            compute_interval_s(stage.compute_s, max_lag_steps) / stage.compute_s,
            max(MIN_RETAINED_BYTES, RECORD_BYTES_FACTOR * stage.state_bytes) / received,
            MAX_REPLAY_STEPS,
        )
        disk_bytes.append(
            (received + stage.state_bytes / max(1, checkpoint_steps)) * SECONDS_PER_DAY / period_s
        )
    migration_s = max(migrations_s) if len(migrations_s) == len(stages) else None
    return FleetEstimate(step_s, period_s, migration_s, round(max(disk_bytes)))


@app.command()
def check_job(
    job_file: Annotated[Path, typer.Argument(metavar="JOB.toml")],
    link_mbps: Annotated[float, typer.Option(min=0.001, help="The link rate for the estimates.")] = 1000,
    step_period_s: Annotated[float, typer.Option(min=0, help="Time between batches; 0 is saturated.")] = 0,
    cores: Annotated[int, typer.Option(min=1, help="Cores per worker.")] = 1,
    is_json: JsonOption = False,
) -> None:
    """Try the model on its example batch, and estimate step time, migration time and disk writes."""
    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig

    config = load_config(job_file, JobConfig)

    from livestage.compute.check import profile_job
    from livestage.compute.numerics import activate_profile

    activate_profile(cores)
    with create_progress_bar() as progress:
        task = progress.add_task("Trying the stages", total=2 * config.stage_count)
        profile = profile_job(config, lambda: progress.advance(task))
    estimate = estimate_fleet(profile, link_mbps, step_period_s, config.max_lag_steps)
    if is_json:
        print_json(
            {"batch_schema": profile.manifest.batch_schema, "stages": profile.stages, "estimate": estimate}
        )
    else:
        _print_report(profile, estimate, link_mbps)


def _print_report(profile: "JobProfile", estimate: FleetEstimate, link_mbps: float) -> None:
    from rich.filesize import decimal

    print(f"{profile.manifest.config.name}: the model runs, is deterministic and uses portable operators.\n")
    print(f"Example batch: {profile.row_count} rows in {profile.microbatch_count} microbatches")
    for name, schema in profile.manifest.batch_schema.items():
        sizes = ["rows", *("any" if size is None else str(size) for size in schema.row_shape)]
        print(f"  {name}: {schema.dtype}[{', '.join(sizes)}]")
    print(f"\n{'stage':>5}  {'state':>10}  {'activations':>11}  {'compute':>10}  output per microbatch")
    for index, stage in enumerate(profile.stages):
        print(
            f"{index:>5}  {decimal(stage.state_bytes):>10}  {decimal(stage.activation_bytes):>11}  "
            f"{stage.compute_s * 1000:>7.1f} ms  {', '.join(stage.output_shapes) or 'loss'}"
        )
    migration = "needs delayed steps" if estimate.migration_s is None else f"{estimate.migration_s:.3g} s"
    print(f"\nEstimates at {link_mbps:g} Mbit/s and one step per {estimate.period_s:.3g} s:")
    print(f"  shortest step  {estimate.step_s:.3g} s, without link latency and fsync time")
    print(f"  migration      {migration}")
    print(f"  disk writes    {decimal(estimate.disk_bytes_per_day)} per holder and day")
    if estimate.period_s == estimate.step_s:
        print("These assume that steps run back to back. For a slower feed, pass --step-period-s.")
