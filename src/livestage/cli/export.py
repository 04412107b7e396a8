"""`livestage export`."""

from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import create_progress_bar, print_json
from livestage.cli.repetition import run_periodically

DEFAULT_KEEP_COUNT = 3

app = typer.Typer()


@app.command()
def export_snapshot(
    output: Annotated[
        Path, typer.Argument(help="The safetensors file. With --every or --keep, a directory of them.")
    ],
    config: ConfigOption = None,
    full_state: Annotated[
        bool, typer.Option("--full-state", help="Add the optimizer state, to recover or continue from.")
    ] = False,
    is_pretrained: Annotated[
        bool, typer.Option("--pretrained", help="Write a new directory for from_pretrained of transformers.")
    ] = False,
    every_s: Annotated[
        float | None,
        typer.Option("--every", min=1, metavar="SECONDS", help="Keep taking full-state snapshots."),
    ] = None,
    keep_count: Annotated[
        int | None,
        typer.Option(
            "--keep",
            min=1,
            help=f"Add a full-state snapshot, and keep this many. With --every: {DEFAULT_KEEP_COUNT}.",
        ),
    ] = None,
    timeout_s: Annotated[float, typer.Option("--timeout", min=1, help="Seconds without progress.")] = 60.0,
    is_json: JsonOption = False,
) -> None:
    """Write a snapshot of one committed step, while training continues."""
    from rich.progress import DownloadColumn, TransferSpeedColumn

    from livestage.client import export

    if is_pretrained and (full_state or every_s or keep_count):
        raise typer.BadParameter("--pretrained excludes --full-state, --every and --keep")

    def export_once() -> None:
        with create_progress_bar(DownloadColumn(), TransferSpeedColumn()) as progress:
            task = progress.add_task("Exporting", total=None)

            def show_progress(received_bytes: int, total_bytes: int) -> None:
                progress.update(task, completed=received_bytes, total=total_bytes)

            def export_file(path: Path) -> int:
                return export.export_snapshot(
                    client, path, full_state=full_state, timeout_s=timeout_s, on_progress=show_progress
                )

            if is_pretrained:
                from livestage.compute.pretrained import export_pretrained

                step, path = export_pretrained(client.get_current_manifest(), output, export_file), output
            elif every_s is None and keep_count is None:
                step, path = export_file(output), output
            else:
                step, path = export.export_with_retention(
                    client,
                    output,
                    keep_count or DEFAULT_KEEP_COUNT,
                    timeout_s=timeout_s,
                    on_progress=show_progress,
                )
        size = sum(item.stat().st_size for item in (path.iterdir() if is_pretrained else [path]))
        if is_json:
            print_json({"step": step, "path": str(path), "bytes": size})
        else:
            print(f"Exported step {step} to {path} ({size / 1e6:.1f} MB)", flush=True)

    with create_client(config) as client:
        run_periodically(export_once, every_s)
