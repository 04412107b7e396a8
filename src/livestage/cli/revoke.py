"""`livestage revoke`."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.options import ConfigOption, create_client
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.client import Client

app = typer.Typer()


def revoke_and_record(client: "Client", name: str) -> None:
    from livestage.client.revocation_record import record_revocations

    job_id = client.get_manifest().job_id
    client.revoke_certificate(name)
    print(f"Revoked {name}.")
    try:
        record_revocations(client.config, job_id, [name])
    except (OSError, InvalidInputError) as error:
        print(f"warning: {error}. Run `livestage backup`, so that a restore keeps it", file=sys.stderr)


@app.command()
def revoke_certificate(
    name: Annotated[str, typer.Argument(help="The name of a worker, an operator or a stopped coordinator.")],
    config: ConfigOption = None,
    is_forced: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Revoke an operator, a coordinator, a worker that is not registered, or a last holder.",
        ),
    ] = False,
) -> None:
    """Refuse a name's certificates on all nodes, permanently. A replacement needs a new name.

    An operator's tokens are revoked with it.

    A coordinator also has keys for etcd, which its removal with `change-coordinators` revokes.
    """
    with create_client(config) as client:
        if not is_forced:
            status = client.get_status()
            if all(worker.name != name for worker in status.workers):
                raise InvalidInputError(
                    f"name = {name!r}: no registered worker has it. Check it, or add --force"
                )
            for stage in status.stages:
                if name in (stage.holders + stage.offline) and set(stage.holders) <= {name}:
                    raise InvalidInputError(
                        f"name = {name!r}: stage {stage.stage} has no other live holder, so it could need "
                        "`livestage recover` afterwards. Add --force to revoke it now"
                    )
        revoke_and_record(client, name)
    if any(endpoint.name == name for endpoint in client.config.coordinators):
        print("Its keys for etcd need further steps (docs/security.md#revoking-a-coordinator).")
