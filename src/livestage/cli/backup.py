"""`livestage backup`."""

import sys
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, WorkDirectoryOption, create_client
from livestage.cli.output import escape_text, print_json, show_phases
from livestage.cli.repetition import run_periodically
from livestage.protocol.text import format_size

MAX_INTERVAL_S = 366 * 86400

app = typer.Typer()


@app.command()
def back_up_job(
    url: Annotated[
        str | None, typer.Argument(metavar="URL", help="A directory, or s3://BUCKET/PREFIX.")
    ] = None,
    every_s: Annotated[
        float | None,
        typer.Option("--every", min=1, max=MAX_INTERVAL_S, metavar="SECONDS", help="Keep making backups."),
    ] = None,
    keep_count: Annotated[
        int, typer.Option("--keep", min=1, metavar="COUNT", help="The backups to keep. The whole log stays.")
    ] = 3,
    should_forget: Annotated[
        bool, typer.Option("--forget", help="Make no backup, and let trims and alerts ignore earlier ones.")
    ] = False,
    work_directory: WorkDirectoryOption = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Make or extend a backup of the running job: a snapshot, the log, the queue and the cursors."""
    from livestage.backup.creation import create_backup
    from livestage.backup.locations import open_location

    if (url is None) != should_forget or (should_forget and every_s):
        raise typer.BadParameter("expected either URL, or --forget alone")
    if url is None:
        with create_client(config) as client:
            client.record_backup(None)
        print("Until the next backup, trims do not wait for one. No backup was deleted.", file=sys.stderr)
        return
    location = open_location(url)

    def back_up_once() -> None:
        with show_phases() as show_progress:
            backup, written_bytes, warnings = create_backup(
                client, location, keep_count, every_s, work_directory, show_progress
            )
        for warning in warnings:
            print(escape_text(f"warning: {warning}"), file=sys.stderr)
        if is_json:
            print_json(backup.summarize() | {"written_bytes": written_bytes, "warnings": warnings})
        else:
            print(f"Verified: {backup.describe()}. Wrote {format_size(written_bytes)}.", flush=True)

    with create_client(config) as client:
        run_periodically(back_up_once, every_s)
