"""`livestage check`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.fleet_estimate import FleetEstimate, estimate_fleet
from livestage.cli.options import JsonOption
from livestage.cli.output import create_progress_bar, print_json

if TYPE_CHECKING:
    from livestage.compute.check.job_check import JobProfile


app = typer.Typer()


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

    from livestage.compute.check.job_check import profile_job
    from livestage.compute.numerics import activate_profile

    activate_profile(cores)
    with create_progress_bar() as progress:
        task = progress.add_task("Trying the stages", total=2 * config.stage_count)
        profile = profile_job(config, lambda: progress.advance(task))
    estimate = estimate_fleet(profile, link_mbps, step_period_s, config.max_lag_steps)
    if is_json:
        reason = profile.manifest.single_microbatch_reason
        print_json(
            {
                "batch_schema": profile.manifest.batch_schema,
                "microbatch_count": profile.microbatch_count,
                "single_microbatch_reason": reason if isinstance(reason, str) else None,
                "microbatch_effect": profile.microbatch_effect,
                "stage_layers": profile.manifest.config.stage_layers or None,
                "stages": profile.stages,
                "estimate": estimate,
            }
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
    if stage_layers := profile.manifest.config.stage_layers:
        print(f"\n{'stage':>5}  layers")
        for index, layers in enumerate(stage_layers):
            print(f"{index:>5}  {', '.join(layers)}")
    migration = "needs delayed steps" if estimate.migration_s is None else f"{estimate.migration_s:.3g} s"
    print(f"\nEstimates at {link_mbps:g} Mbit/s and one step per {estimate.period_s:.3g} s:")
    print(f"  shortest step  {estimate.step_s:.3g} s, without link latency and fsync time")
    print(f"  migration      {migration}")
    print(f"  disk writes    {decimal(estimate.disk_bytes_per_day)} per holder and day")
    if estimate.period_s == estimate.step_s:
        print("These assume that steps run back to back. For a slower feed, pass --step-period-s.")
    _print_notes(profile)


def _print_notes(profile: "JobProfile") -> None:
    configured_count = profile.manifest.config.microbatch_count
    for index, stage in enumerate(profile.stages):
        if stage.attributes:
            print(f"\nThe state of stage {index} includes the attributes {', '.join(stage.attributes)}.")
        if stage.evaluation_modules:
            print(
                f"\nIn stage {index}, {', '.join(stage.evaluation_modules)} will run in eval mode, without "
                "dropout or updates of running statistics. To change that, call their train() method."
            )
        if stage.host_reads:
            print(
                f"\nStage {index} will compute each step twice, to verify that the result does not depend on "
                f"{' or '.join(stage.host_reads)}. To avoid that, log the value where it is read."
            )
    if isinstance(reason := profile.manifest.single_microbatch_reason, str):
        print(
            f"\nThe job will use 1 microbatch instead of {configured_count}, to equal the unsplit model. "
            f"That makes steps slower. The cause: {reason}."
        )
    if profile.microbatch_effect is not None:
        print(
            f"\nWarning: microbatch_count = {configured_count} changes the result: "
            f"{profile.microbatch_effect} differs from the unsplit model's. Layers such as batch "
            "normalization see one microbatch at a time. Set microbatch_count = 1 to equal the unsplit model."
        )
