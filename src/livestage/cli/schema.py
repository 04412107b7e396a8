"""`livestage schema`: prints the schema that the feed proposes for a source."""

from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.csv_options import add_csv_options
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import Schema, encode_schema
from livestage.forecasting.proposal import propose_series

app = typer.Typer()


@app.command()
@add_csv_options
def print_schema(
    source: Annotated[Path, typer.Argument(help="A CSV file, a directory of them, or - for standard input.")],
    stated_schema: Schema,
    is_for_rows: Annotated[
        bool, typer.Option("--rows", help="For a model that takes rows. Default: for the forecaster.")
    ] = False,
) -> None:
    """Print how the feed reads SOURCE, as TOML. Edit it, and pass it to the feed with --schema."""
    notices = Notices()
    files = open_source(source, Schema(), notices).read_samples()
    schema = propose_schema(files, stated_schema, notices, None if is_for_rows else propose_series)
    print(encode_schema(schema), end="")
