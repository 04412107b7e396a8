"""`livestage events`."""

from datetime import datetime
from itertools import islice
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import format_table, print_json

app = typer.Typer()


@app.command()
def list_events(
    config: ConfigOption = None,
    limit: Annotated[int, typer.Option(min=1, help="How many of the newest events to list.")] = 50,
    node: Annotated[str | None, typer.Option(help="Only the events of this server.")] = None,
    stage: Annotated[int | None, typer.Option(min=0, help="Only the events of this stage's servers.")] = None,
    is_json: JsonOption = False,
) -> None:
    """List what happened, in local time: drains, crashes, migrations, halts, elections and stalls."""
    with create_client(config) as client:
        matches = (e for e in client.iterate_events() if node in (None, e.node) and stage in (None, e.stage))
        events = list(islice(matches, limit))[::-1]
    if is_json:
        print_json(events)
        return
    rows = [
        (
            datetime.fromtimestamp(event.unix_time).isoformat(" ", "seconds"),
            event.severity.value,
            event.message,
        )
        for event in events
    ]
    print(format_table(("TIME", "SEVERITY", "EVENT"), rows))
