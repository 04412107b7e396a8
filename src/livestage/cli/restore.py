"""`livestage restore`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, WorkDirectoryOption, create_client
from livestage.cli.output import print_json, show_phases
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.text import format_names

app = typer.Typer()


@app.command()
def restore_job(
    url: Annotated[str, typer.Argument(metavar="URL", help="That of `livestage backup`.")],
    number: Annotated[int | None, typer.Option(min=1, help="Of the backup. Default: the newest.")] = None,
    log_directory: Annotated[
        Path | None,
        typer.Option("--log-only", metavar="LOG_DIR", help="Use no fleet: write the log, for `replay`."),
    ] = None,
    work_directory: WorkDirectoryOption = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Make a running fleet whose disks are empty continue a backup's job. It needs the model's packages."""
    from livestage.backup import catalog, restoration
    from livestage.backup.locations import open_location

    location = open_location(url)
    absent_workers: list[str] = []
    try:
        backup = catalog.read_backup(location, number)
        if not is_json:
            print(f"At {location.url}, {backup.describe()}.", flush=True)
        with show_phases() as show_progress:
            if log_directory is not None:
                backup, first_step = restoration.extract_log(
                    location, backup, log_directory, show_progress, number
                )
                outcome = f"Wrote steps {first_step} to {backup.record.step} to {log_directory}."
            else:
                with create_client(config) as client:
                    absent_workers = restoration.restore_backup(
                        client, location, backup, work_directory, show_progress
                    )
                outcome = f"Restored. The job continues after step {backup.record.step}."
    except CorruptDataError as error:
        numbers = list(catalog.list_indexes(location).values())
        raise CorruptDataError(f"{error}. --number selects one of the backups {numbers[-20:]}") from error
    if absent_workers:
        print(
            f"warning: {format_names(absent_workers)} did not report. If one returns with newer data, "
            "the job stops until `livestage history choose`",
            file=sys.stderr,
        )
    if is_json:
        print_json(backup.summarize())
    else:
        print(outcome)
