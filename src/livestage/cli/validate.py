"""`livestage validate`."""

import re
from typing import Annotated, Any

import typer

from livestage.cli.csv_options import DEFAULT_SCHEMA, add_csv_options
from livestage.cli.feed import adopt_trained_order, create_job_batcher, select_proposer
from livestage.cli.options import ConfigOption, JsonOption, create_client, require_option
from livestage.cli.output import escape_text, print_json
from livestage.cli.repetition import run_periodically
from livestage.feed.locations import SOURCE_HELP, Location, parse_location
from livestage.feed.notices import Notices, print_notice
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.validation import ValidationResult, check_curve_name

DEFAULT_FOLLOW_EVERY_S = 60.0

app = typer.Typer()


def get_default_name(source: Location, suffix: str = "") -> str:
    name = re.sub(r"[^A-Za-z0-9._-]", "_", source.name).lstrip("._-") or "validation"
    return name[: 64 - len(suffix)] + suffix


@app.command()
@add_csv_options
def validate_model(
    source: Annotated[str, typer.Argument(help=SOURCE_HELP)],
    config: ConfigOption = None,
    every_s: Annotated[
        float | None,
        typer.Option(
            "--every", min=1, metavar="SECONDS", help="Keep validating. With --follow, default: 60."
        ),
    ] = None,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Forecaster: score new rows before they are trained on.")
    ] = False,
    train_fraction: Annotated[
        float, typer.Option(help="Leave out this leading share, on which `feed --train-fraction` trains.")
    ] = 0.0,
    batch_count: Annotated[
        int | None,
        typer.Option("--batches", min=1, help="At most this many. Default: all rows; forecaster: 16."),
    ] = None,
    name: Annotated[str | None, typer.Option(help="The curve's name. Default: the source's.")] = None,
    rows_per_batch: Annotated[
        int | None,
        typer.Option(min=1, help="Own model: CSV rows per batch. Default: as in the example batch."),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="Forecaster: the seed that draws the windows.")] = 0,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=1, help="Seconds for one call of the model on a holder.")
    ] = 300.0,
    stated_schema: Schema = DEFAULT_SCHEMA,
    is_json: JsonOption = False,
) -> None:
    """Measure the loss and the model's metrics on held-out data, on the fleet, while training continues."""
    from livestage.client.validation import store_fleet_result
    from livestage.feed.files.opening import check_path, open_source
    from livestage.feed.model_updates import check_model_code

    if not 0 <= train_fraction < 1:
        raise InvalidInputError(f"--train-fraction is {train_fraction}, expected a value in [0, 1)")
    fixed_options = {"--train-fraction": train_fraction or None, "--batches": batch_count}
    fixed_options |= {"--rows-per-batch": rows_per_batch, "--seed": seed or None}
    require_option("fixed batches, and so no --follow", not follow, fixed_options)
    check_path(location := parse_location(source))
    curve_name = get_default_name(location, "-live" * follow) if name is None else name
    check_curve_name(curve_name)
    options: dict[str, Any] = {
        "timeout_s": timeout_s,
        "on_retry": lambda cause: print_notice(f"repeating the validation: {escape_text(cause)}"),
    }

    def build_batches(manifest: JobManifest) -> list[bytes]:
        has_earlier_model = bool(manifest.revision or client.get_predecessor_job_ids())
        batcher = create_job_batcher(manifest.config, rows_per_batch, seed, Notices(), has_earlier_model)
        adopt_trained_order(batcher, client)
        proposer = select_proposer(batcher, stated_schema, manifest.config)
        rows = open_source(location, batcher.extend_schema(stated_schema), batcher.notices, proposer)
        return batcher.build_validation_batches(rows, train_fraction, batch_count)

    manifest: JobManifest
    batches: list[bytes]

    def refresh_batches(current: JobManifest) -> list[bytes]:
        nonlocal manifest, batches
        check_model_code(current, manifest)
        if (current.config.model, current.config.options) != (manifest.config.model, manifest.config.options):
            manifest, batches = current, build_batches(current)
        return batches

    def validate_once() -> None:
        _print_result(client.validate_model(refresh_batches, curve_name, **options), is_json)

    def score_new_values() -> None:
        if (result := tracker.score_new_values()) is not None:
            _print_result(store_fleet_result(client, result), is_json)

    with create_client(config) as client:
        if follow:
            from livestage.forecasting.fleet_forecast import FleetForecaster
            from livestage.forecasting.live_accuracy import AccuracyTracker
            from livestage.forecasting.live_series import follow_series

            forecaster = FleetForecaster(client, **options)
            series = follow_series(location, stated_schema, forecaster.options, retains_season=True)
            tracker = AccuracyTracker(forecaster, series, curve_name)
            print_notice("the first result follows the first new rows")
            run_periodically(score_new_values, every_s or DEFAULT_FOLLOW_EVERY_S)
        else:
            manifest = client.get_current_manifest()
            check_model_code(manifest)
            batches = build_batches(manifest)
            run_periodically(validate_once, every_s)


def _print_result(result: ValidationResult, is_json: bool) -> None:
    if is_json:
        print_json(result)
        return
    values = {"loss": result.loss, **result.metrics}
    text = ", ".join(
        f"{key} {'not finite' if value is None else f'{value:.6g}'}" for key, value in values.items()
    )
    print(f"Step {result.step}, {result.row_count} rows of {result.name}: {text}", flush=True)
