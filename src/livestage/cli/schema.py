"""`livestage schema`: prints the schema that the feed proposes for a source."""

from typing import Annotated

import typer

from livestage.cli.csv_options import add_csv_options
from livestage.feed.files.opening import open_source
from livestage.feed.locations import SOURCE_HELP, parse_location
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema, encode_schema
from livestage.forecasting.proposal import propose_series

app = typer.Typer()


@app.command()
@add_csv_options
def print_schema(
    source: Annotated[str, typer.Argument(help=SOURCE_HELP)],
    stated_schema: Schema,
    is_for_rows: Annotated[
        bool, typer.Option("--rows", help="For a model that takes rows. Default: for the forecaster.")
    ] = False,
) -> None:
    """Print how the feed reads SOURCE, as TOML. Edit it, and pass it to the feed with --schema."""
    proposer = None if is_for_rows else propose_series
    opened = open_source(parse_location(source), stated_schema, Notices(), proposer)
    opened.prepare_schema()
    print(encode_schema(opened.schema), end="")
