"""`livestage check`."""

import json
import math
import tomllib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict, replace

from livestage.cli.fleet_estimate import (
    FleetEstimate,
    Link,
    Workload,
    estimate_fleet,
    estimate_peak_disk_bytes,
)
from livestage.cli.options import JsonOption, require_option
from livestage.cli.output import create_progress_bar, print_json, show_progress
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.quorum import QUORUM_SIZE

if TYPE_CHECKING:
    from livestage.cli.recommendation import Advice, Recommendation
    from livestage.compute.check.profiles import JobProfile
    from livestage.protocol.job import JobConfig


app = typer.Typer()


@app.command()
def check_job(
    job_file: Annotated[Path, typer.Argument(metavar="JOB.toml")],
    link_mbps: Annotated[float, typer.Option(min=0.001, help="The link rate for the estimates.")] = 1000,
    round_trip_ms: Annotated[float, typer.Option(min=0, help="The round-trip time between servers.")] = 10,
    step_period_s: Annotated[float, typer.Option(min=0, help="Time between batches; 0 is saturated.")] = 0,
    cores: Annotated[int, typer.Option(min=1, help="Cores per worker.")] = 1,
    servers: Annotated[int | None, typer.Option(help="Recommend settings for this many workers.")] = None,
    min_servers: Annotated[
        int | None, typer.Option(help="Workers left after a reclaim. Default: one fewer for each stage.")
    ] = None,
    memory_gb: Annotated[
        float | None, typer.Option(min=0.001, help="The memory that a worker may use.")
    ] = None,
    output_path: Annotated[
        Path | None,
        typer.Option("--output", "-o", help="With --servers: write the recommended job to this new file."),
    ] = None,
    is_exact: Annotated[
        bool, typer.Option("--exact", help="With --output: write the one in float32.")
    ] = False,
    is_json: JsonOption = False,
) -> None:
    """Try the model on its example batch and estimate its costs. With --servers, only recommend settings."""
    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig

    config = load_config(job_file, JobConfig)
    server_range = _resolve_server_range(servers, min_servers, config.stage_count)
    require_option("--servers", servers is not None, {"--output": output_path})
    require_option("--servers or --step-period-s", bool(servers or step_period_s), {"--memory-gb": memory_gb})
    require_option("--output", output_path is not None, {"--exact": is_exact or None})
    if output_path is not None and (output_path.exists() or not output_path.absolute().parent.is_dir()):
        raise InvalidInputError(
            f"--output {str(output_path)!r}: expected a new file in an existing directory"
        )

    from livestage.cli.recommendation import Advice, SettingsSearch, create_advice
    from livestage.compute.check.job_check import profile_job
    from livestage.compute.check.scaling import measure_scaling
    from livestage.compute.numerics import activate_profile

    activate_profile(cores)
    link, memory_bytes = Link(link_mbps, round_trip_ms / 1000), (memory_gb or math.inf) * 1e9
    if server_range is not None:
        with show_progress("Timing the distinct blocks") as update_progress:
            scaling = measure_scaling(config, update_progress)
        advice = create_advice(SettingsSearch(scaling, link, step_period_s, memory_bytes), server_range)
        if is_json:
            print_json(advice)
        else:
            if step_period_s:
                _print_largest_batch(advice, step_period_s)
                if (needed_count := config.stage_count * config.leading_holder_count) > server_range[0]:
                    print(f"That needs {needed_count} servers, but only {server_range[0]} stay.")
            _print_recommendations(advice, *server_range)
        if output_path is not None:
            _write_job(job_file, config, advice.exact if is_exact else advice.quantized, output_path)
        return
    with create_progress_bar() as progress:
        task = progress.add_task("Trying the stages", total=2 * config.stage_count)
        profile, advice = profile_job(config, lambda: progress.advance(task)), Advice()
    if step_period_s:
        with show_progress("Timing the distinct blocks") as update_progress:
            scaling = measure_scaling(
                replace(config, microbatch_count=profile.microbatch_count), update_progress
            )
        if profile.microbatch_effect is not None or profile.manifest.single_microbatch_reason:
            scaling = replace(scaling, is_microbatch_count_fixed=True)
        advice = create_advice(SettingsSearch(scaling, link, step_period_s, memory_bytes), None)
    config = replace(config, microbatch_count=profile.microbatch_count)
    workload = Workload(config, profile.row_count, profile.batch_bytes, profile.stages)
    estimate, disk_sizes = estimate_fleet(workload, link, step_period_s), estimate_peak_disk_bytes(workload)
    if is_json:
        reason = profile.manifest.single_microbatch_reason
        print_json(
            {
                "batch_schema": profile.manifest.batch_schema,
                "microbatch_count": profile.microbatch_count,
                "single_microbatch_reason": reason if isinstance(reason, str) else None,
                "microbatch_effect": profile.microbatch_effect,
                "stage_layers": profile.manifest.config.stage_layers or None,
                "stages": [
                    asdict(stage) | {"peak_disk_bytes": size}
                    for stage, size in zip(profile.stages, disk_sizes, strict=True)
                ],
                "estimate": estimate,
                **asdict(advice),
            }
        )
    else:
        _print_report(profile, estimate, disk_sizes, link)
        if step_period_s:
            _print_largest_batch(advice, step_period_s)
        _print_notes(profile)


def _resolve_server_range(
    servers: int | None, min_servers: int | None, stage_count: int
) -> tuple[int, int] | None:
    """Return the smallest and the usual number of workers."""
    if servers is None:
        if min_servers is not None:
            raise InvalidInputError("--min-servers needs --servers")
        return None
    required_count = QUORUM_SIZE * stage_count
    if servers < required_count:
        raise InvalidInputError(f"--servers is {servers}, but {stage_count} stages need {required_count}")
    if min_servers is None:
        min_servers = max(required_count, servers - stage_count)
    if not required_count <= min_servers <= servers:
        raise InvalidInputError(f"--min-servers is {min_servers}; expected {required_count} to {servers}")
    return min_servers, servers


def _print_report(profile: "JobProfile", estimate: FleetEstimate, disk_sizes: list[int], link: Link) -> None:
    from rich.filesize import decimal

    print(f"{profile.manifest.config.name}: the model runs, is deterministic and uses portable operators.\n")
    shard_count = profile.manifest.config.max_shard_count
    shards = f" and {shard_count} shards. Activations and compute are one shard's." if shard_count > 1 else ""
    print(f"Example batch: {profile.row_count} rows in {profile.microbatch_count} microbatches{shards}")
    for name, schema in profile.manifest.batch_schema.items():
        sizes = ["rows", *("any" if size is None else str(size) for size in schema.row_shape)]
        print(f"  {name}: {schema.dtype}[{', '.join(sizes)}]")
    print("\nstage       state  peak memory   peak disk  activations     compute  output per microbatch")
    for index, stage in enumerate(profile.stages):
        print(
            f"{index:>5}  {decimal(stage.state_bytes):>10}  {decimal(stage.peak_memory_bytes):>11}  "
            f"{decimal(disk_sizes[index]):>10}  {decimal(stage.activation_bytes):>11}  "
            f"{stage.compute_s * 1000:>7.1f} ms  {', '.join(stage.output_shapes) or 'loss'}"
        )
    if count := sum(stage.operation_count for stage in profile.stages):
        share = sum(stage.int8_operation_count for stage in profile.stages) / count
        print(f"\n{share:.0%} of the arithmetic in products, convolutions and attention runs in int8.")
    if stage_layers := profile.manifest.config.stage_layers:
        print(f"\n{'stage':>5}  layers")
        for index, layers in enumerate(stage_layers):
            print(f"{index:>5}  {', '.join(layers)}")
    migration = "needs delayed steps" if estimate.migration_s is None else f"{estimate.migration_s:.3g} s"
    print(
        f"\nEstimates at {link.mbps:g} Mbit/s, round trips of {link.round_trip_s * 1000:g} ms "
        f"and one step per {estimate.period_s:.3g} s:"
    )
    print(f"  shortest step  {estimate.step_s:.3g} s")
    print(f"  migration      {migration}")
    print(f"  disk writes    {decimal(estimate.disk_bytes_per_day)} per holder and day")
    if estimate.period_s == estimate.step_s:
        print("These assume that steps run back to back. For a slower feed, pass --step-period-s.")


def _print_largest_batch(advice: "Advice", period_s: float) -> None:
    if (batch := advice.largest_batch) is None:
        print(f"\nWith the job's settings, no batch fits a period of {period_s:g} s.")
    else:
        print(
            f"\nWith the job's settings and microbatch_count = {batch.settings['microbatch_count']}, "
            f"{batch.row_count} rows fit a period of {period_s:g} s."
        )


def _print_recommendations(advice: "Advice", min_server_count: int, server_count: int) -> None:
    from rich.filesize import decimal

    print(f"\nRecommended for {server_count} servers, of which at least {min_server_count} stay:")
    for title, item in (("In float32", advice.exact), ("With quantization", advice.quantized)):
        if item is None:
            print(f"\n  {title}: no batch fits the period and the memory.")
        elif item is advice.quantized and item == advice.exact:
            print("\n  Quantization gains too little.")
        else:
            used_count = item.settings["stage_count"] * item.settings["holders_per_stage"]
            print(
                f"\n  {title}: {item.row_count} rows a batch, a step of {item.estimate.step_s:.3g} s, "
                f"{used_count} servers, {decimal(item.peak_memory_bytes)} of memory, "
                f"{decimal(item.estimate.disk_bytes_per_day)} of disk writes per holder and day"
            )
            for key, value in item.settings.items():
                print(f"    {key} = {json.dumps(value)}")
    if advice.shard_refusal is not None:
        print(
            f"\nThis model gains only from more stages, not from shards. The cause: {advice.shard_refusal}."
        )
    print("\nThe model was only timed. To test a job, run `livestage check` without --servers.")


def _write_job(source_path: Path, config: "JobConfig", item: "Recommendation | None", path: Path) -> None:
    import tomli_w

    if item is None:
        raise InvalidInputError(
            f"--output {str(path)!r} is not written: no batch fits the period and the memory"
        )
    document = tomllib.loads(source_path.read_text("utf-8-sig"))
    if "split_points" in item.settings or item.settings["stage_count"] != config.stage_count:
        document = {
            key: value for key, value in document.items() if key not in ("split_points", "stage_layers")
        }
    if config.initial_snapshot is not None:
        document["initial_snapshot"] = config.initial_snapshot  # It was relative to `source_path`.
    if config.model.startswith("livestage.forecasting."):
        document.setdefault("options", {})["batch_rows"] = item.row_count
    header = (
        f"# From `livestage check`: {item.row_count} rows a batch take about {item.estimate.step_s:.3g} s.\n"
        "# The model was only timed. `livestage check` without --servers tests it with these settings.\n"
    )
    path.write_text(header + tomli_w.dumps(document | item.settings), "utf-8")


def _print_notes(profile: "JobProfile") -> None:
    config = profile.manifest.config
    configured_count = max(config.microbatch_count, config.max_shard_count)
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
        if config.is_sharded:
            print(
                "That also needs data_parallel_size = 1. With shards, only shard 0's rows update the buffers."
            )
