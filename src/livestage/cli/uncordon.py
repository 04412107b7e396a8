"""`livestage uncordon`."""

from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, create_client
from livestage.protocol.text import format_names

app = typer.Typer()


@app.command()
def uncordon_workers(
    workers: Annotated[list[str], typer.Argument(metavar="WORKER...", help="Worker names.")],
    config: ConfigOption = None,
) -> None:
    """Return drained or quarantined workers to service."""
    with create_client(config) as client:
        client.uncordon_workers(workers)
    print(f"In service: {format_names(workers)}")
