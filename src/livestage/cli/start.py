"""`livestage start`."""

import typer

from livestage.cli.options import ConfigOption, create_client

app = typer.Typer()


@app.command()
def start_cluster(config: ConfigOption = None) -> None:
    """Start the job without the workers that the coordinators wait for.

    Unless the job is new or the coordinators' disks are current, that starts a second history.
    """
    from livestage.client.histories import collect_summaries, start_job

    with create_client(config) as client:
        start_job(client, collect_summaries(client))
        status = client.get_status()
    print(f"{status.leader} leads the job at step {status.head}.")
