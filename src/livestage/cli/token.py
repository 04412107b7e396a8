"""`livestage token`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, create_client
from livestage.cli.revoke import revoke_and_record
from livestage.protocol.api import MAX_TOKEN_LIFETIME_S

app = typer.Typer()


@app.command()
def issue_token(
    config: ConfigOption = None,
    lifetime_s: Annotated[
        int,
        typer.Option(
            "--expires-in", metavar="SECONDS", min=1, max=MAX_TOKEN_LIFETIME_S, help="Its lifetime."
        ),
    ] = 86400,
    revoked_path: Annotated[
        Path | None,
        typer.Option("--revoke", metavar="FILE", help="Revoke this token instead. Its workers stay."),
    ] = None,
) -> None:
    """Print a secret token, with which any number of workers can join: see `livestage worker --join`."""
    from livestage.provisioning.tokens import JoinToken

    with create_client(config) as client:
        if revoked_path is not None:
            revoke_and_record(client, JoinToken.load(revoked_path).name)
            return
        token = JoinToken.request(client, lifetime_s)
    print(token.encode())
    print(f"Issued {token.name}, which expires on {token.expiry:%Y-%m-%d %H:%M:%S} UTC.", file=sys.stderr)
