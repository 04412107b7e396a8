"""`livestage recover`."""

import tempfile
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, WorkDirectoryOption, create_client
from livestage.cli.output import print_json, show_phases

app = typer.Typer()


@app.command()
def recover_cluster(
    config: ConfigOption = None,
    from_snapshot: Annotated[
        Path | None,
        typer.Option(help="A full-state export from which to replay. Default: the newest snapshot."),
    ] = None,
    work_directory: WorkDirectoryOption = None,
    timeout_s: Annotated[float, typer.Option("--timeout", min=1, help="Seconds without progress.")] = 120.0,
    is_json: JsonOption = False,
) -> None:
    """Rebuild the stages that have no copy left, by replaying the log on this host.

    It also starts a job that has an initial_snapshot, from the coordinators' copy of that file.
    """

    from livestage.client.histories import start_job_for_recovery
    from livestage.client.log_transfer import download_initial_snapshot
    from livestage.replay.recovery import recover_stages
    from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

    with (
        create_client(config) as client,
        tempfile.TemporaryDirectory(prefix="livestage-recover-", dir=work_directory) as directory,
        show_phases() as show_progress,
    ):
        start_job_for_recovery(client)
        has_initial_snapshot = client.get_manifest().config.initial_snapshot is not None
        if from_snapshot is None and has_initial_snapshot and client.get_status().head == 0:
            # The manifest has the file's path on the host that ran `init`, which need not be this one.
            from_snapshot = Path(directory) / INITIAL_SNAPSHOT_FILE
            show_progress("Downloading initial_snapshot", 0, 1)
            download_initial_snapshot(client, from_snapshot)
        result = recover_stages(
            client,
            from_snapshot,
            work_directory=work_directory,
            timeout_s=timeout_s,
            on_progress=show_progress,
        )
    if is_json:
        print_json(result)
    elif result.stages:
        print(f"Rebuilt stages {', '.join(map(str, result.stages))} at step {result.step}.")
    else:
        print(f"Nothing to recover: every stage has a live holder at step {result.step}.")
