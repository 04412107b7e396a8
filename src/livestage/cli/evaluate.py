"""`livestage evaluate`: the error of a forecaster snapshot on the later part of a data set."""

from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.csv_options import DEFAULT_SCHEMA, add_csv_options
from livestage.cli.options import JsonOption, WindowJobOption
from livestage.cli.output import print_json
from livestage.feed.locations import parse_location
from livestage.feed.notices import Notices, print_notice
from livestage.feed.schema import Schema

MAX_LISTED_SERIES = 40
_ERROR_KEYS = ("model", "last_value", "day_before", "week_before", "linear")
_QUANTILE_KEYS = ("pinball", "coverage")

app = typer.Typer()


@app.command()
@add_csv_options
def evaluate_snapshot(
    snapshot: Annotated[Path, typer.Argument(help="An export of the built-in forecaster or a WindowModel.")],
    data: Annotated[
        str | None,
        typer.Option(help="A CSV file or a directory of them. Default: synthetic traffic from --seed."),
    ] = None,
    train_fraction: Annotated[
        float, typer.Option(help="The share of each series before the scored part.")
    ] = 0.8,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the synthetic traffic.")] = 0,
    job: WindowJobOption = None,
    stated_schema: Schema = DEFAULT_SCHEMA,
    is_json: JsonOption = False,
) -> None:
    """Compare a snapshot's mean absolute error with that of the naive and linear forecasts.

    The result is out of sample only if the model was not trained on the scored part: feed it with
    --steps and the same --train-fraction.
    """
    from livestage.forecasting.dataset import load_series
    from livestage.forecasting.evaluation import load_forecaster
    from livestage.forecasting.scoring import evaluate_forecaster
    from livestage.forecasting.synthetic import generate_traffic
    from livestage.forecasting.windows import state_known_columns

    forecaster = load_forecaster(snapshot, job)
    stated_schema = state_known_columns(stated_schema, forecaster.options)
    all_series = generate_traffic(seed) if data is None else load_series(parse_location(data), stated_schema)
    evaluation = evaluate_forecaster(forecaster, all_series, train_fraction)
    if any(series.first_known for series in all_series):
        print_notice(
            "each horizon is scored with the first value of known_columns, and not with its revisions"
        )
    if is_json:
        print_json(evaluation)
        return

    scale = "log(1 + value)" if evaluation.log_scale else "the value"
    print(
        f"MAE of {scale} over steps 1 to {evaluation.horizon}, in standard deviations, "
        f"on the last {1 - train_fraction:.0%} of {len(evaluation.series)} series"
    )
    scores = [*(evaluation.series if len(evaluation.series) <= MAX_LISTED_SERIES else ()), evaluation.mean]
    scores += evaluation.partial_means
    name_width = max(6, *(len(score.name) for score in scores))
    keys = [*_ERROR_KEYS, *(key for key in _QUANTILE_KEYS if getattr(evaluation.mean, key) is not None)]
    table = [["series", *(key.replace("_", " ") for key in keys)]]
    for score in scores:
        values = [getattr(score, key) for key in keys]
        table.append([score.name, *("-" if value is None else f"{value:.3f}" for value in values)])
    for name, *cells in table:
        columns = (cell.rjust(max(7, len(key))) for key, cell in zip(keys, cells, strict=True))
        print(name.ljust(name_width), *columns, sep="  ")
    for quantile, share in zip(evaluation.quantiles, evaluation.mean.shares_below or (), strict=True):
        print(f"{share:.1%} of the values do not exceed q{quantile}.")
    skipped = evaluation.skipped_series
    Notices(print).report_names(f"Skipped {len(skipped)} series that are constant or too short", skipped)
    if evaluation.improvement is not None:
        relation = "below" if evaluation.improvement >= 0 else "above"
        print(f"The model's MAE is {abs(evaluation.improvement):.1%} {relation} the better naive forecast's.")
