"""`livestage change-coordinators`."""

from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, create_client
from livestage.cli.output import escape_text
from livestage.protocol.text import format_names

app = typer.Typer()


@app.command()
def change_coordinators(
    directory: Annotated[Path, typer.Argument(help="The fleet's directory, from `init`.")] = Path("fleet"),
    config: ConfigOption = None,
    replaced_name: Annotated[
        str | None,
        typer.Option("--replace-etcd", metavar="NAME", help="Only replace this coordinator's etcd member."),
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Stop waiting after this long.")
    ] = 3600.0,
) -> None:
    """Add, remove or move the coordinator that `init --update` changed, with its etcd member."""
    from livestage.provisioning.coordinator_change import CoordinatorChange

    change = CoordinatorChange(directory, timeout_s, lambda text: print(escape_text(text), flush=True))
    if replaced_name is not None:
        change.replace_etcd_member(replaced_name)
        return
    with create_client(config or directory / change.fleet.operators[0]) as client:
        change.apply_fleet_file(client)
    names = format_names([coordinator.name for coordinator in change.fleet.coordinators])
    print(f"The coordinators are {names}. Stop any other coordinator, and its etcd member.")
