"""`livestage safe-to-stop`."""

import time
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, print_json
from livestage.protocol.text import format_names

EXIT_NOT_SAFE = 3

app = typer.Typer()


@app.command()
def assess_stop(
    nodes: Annotated[
        list[str],
        typer.Argument(
            metavar="NODE...",
            help="Workers, or coordinators with their etcd members. coordinator/NAME or etcd/NAME is one of "
            "the two.",
        ),
    ],
    config: ConfigOption = None,
    wait_s: Annotated[
        float, typer.Option("--wait", min=0, metavar="SECONDS", help="Wait this long for it to become safe.")
    ] = 0.0,
    is_json: JsonOption = False,
) -> None:
    """Say whether these nodes may be stopped together now. Exits with 3 if not. It changes nothing."""
    deadline = time.monotonic() + wait_s
    with create_client(config) as client:
        assessment = client.assess_stop(nodes)
        while not assessment.is_safe and time.monotonic() < deadline:
            assessment = client.assess_stop(nodes)
    if is_json:
        print_json(assessment)
    else:
        verdict = f"{'Safe' if assessment.is_safe else 'Not safe'} to stop: {format_names(nodes)}"
        print(escape_text("\n".join([verdict, *assessment.reasons])))
    if not assessment.is_safe:
        raise typer.Exit(EXIT_NOT_SAFE)
