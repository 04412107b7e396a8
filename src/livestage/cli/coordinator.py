"""`livestage coordinator`."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()


@app.command()
def start_coordinator(
    config: Annotated[
        Path, typer.Option("--config", "-c", help="The node's file, from `livestage init`.")
    ] = Path("coordinator.toml"),
) -> None:
    """Run one coordinator. SIGTERM hands leadership to another, then exits. Logs are JSON lines on stderr."""
    from livestage.coordinator.process import run_coordinator
    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import CoordinatorConfig

    path = config / "coordinator.toml" if config.is_dir() else config
    raise typer.Exit(run_coordinator(load_config(path, CoordinatorConfig)))
