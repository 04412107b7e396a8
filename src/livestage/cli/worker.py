"""`livestage worker`."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()


@app.command()
def start_worker(
    config: Annotated[
        Path, typer.Option("--config", "-c", help="The node's file, from `livestage init`.")
    ] = Path("worker.toml"),
) -> None:
    """Run one worker. SIGTERM drains it for up to drain_timeout_s. Logs are JSON lines on stderr."""
    from livestage.executor.startup_drain import StartupDrain

    startup_drain = StartupDrain()

    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import WorkerConfig
    from livestage.worker.process import run_worker

    worker_config = load_config(config / "worker.toml" if config.is_dir() else config, WorkerConfig)
    raise typer.Exit(run_worker(worker_config, startup_drain))
