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
    is_etcd_check: Annotated[
        bool, typer.Option("--check-etcd", help="Only check that this host's stopped etcd member may start.")
    ] = False,
) -> None:
    """Run one coordinator. SIGTERM hands leadership to another, then exits. Logs are JSON lines on stderr."""
    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import CoordinatorConfig

    path = config / "coordinator.toml" if config.is_dir() else config
    coordinator_config = load_config(path, CoordinatorConfig)
    if is_etcd_check:
        from livestage.provisioning.etcd_start import check_member_start

        check_member_start(path.parent, coordinator_config.store)
        return
    from livestage.coordinator.process import run_coordinator

    raise typer.Exit(run_coordinator(coordinator_config, path))
