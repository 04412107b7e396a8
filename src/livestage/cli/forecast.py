"""`livestage forecast`: a forecaster's next values for each series, as CSV."""

import csv
import io
import sys
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.csv_options import DEFAULT_SCHEMA, add_csv_options
from livestage.cli.options import WindowJobOption
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError

app = typer.Typer()


@app.command()
@add_csv_options
def write_forecast(
    snapshot: Annotated[Path, typer.Argument(help="An export of the built-in forecaster or a WindowModel.")],
    data: Annotated[Path, typer.Option(help="A CSV file, a directory of them, or - for standard input.")],
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="The file to write. Default: standard output.")
    ] = None,
    job: WindowJobOption = None,
    stated_schema: Schema = DEFAULT_SCHEMA,
) -> None:
    """Write the values that follow each series, as CSV with the columns series, time and value."""
    from livestage.forecasting.dataset import load_series
    from livestage.forecasting.evaluation import load_forecaster
    from livestage.forecasting.forecast import ForecastRow, iterate_forecasts

    if output is not None and output.exists() and data.exists() and output.samefile(data):
        raise InvalidInputError(f"--output is {str(output)!r}, which would overwrite --data")
    rows = iterate_forecasts(load_forecaster(snapshot, job), load_series(data, stated_schema))
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows([ForecastRow._fields, *rows])
    if output is None:
        sys.stdout.write(text.getvalue())
    else:
        output.write_text(text.getvalue(), encoding="utf-8")
