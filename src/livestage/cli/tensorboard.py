"""`livestage tensorboard`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, create_client
from livestage.cli.repetition import run_periodically

app = typer.Typer()


@app.command()
def write_event_files(
    log_directory: Annotated[Path, typer.Argument(help="TensorBoard's --logdir. Each job is one run in it.")],
    config: ConfigOption = None,
    every_s: Annotated[
        float | None, typer.Option("--every", min=1, metavar="SECONDS", help="Keep adding new points.")
    ] = None,
) -> None:
    """Write the training loss and the validation results as TensorBoard event files."""
    from livestage.client.tensorboard import EventFileWriter, get_run_directory
    from livestage.storage.files import lock_directory

    with create_client(config) as client:
        directory = get_run_directory(client, log_directory)
        directory.mkdir(parents=True, exist_ok=True)
        with lock_directory(directory), contextlib.closing(EventFileWriter(client, directory)) as writer:
            print(f"Writing to {directory}", flush=True)
            run_periodically(writer.write_new_points, every_s)
