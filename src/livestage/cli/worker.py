"""`livestage worker`."""

import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.executor.startup_drain import StartupDrain
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.provisioning.fleet_config import WorkerSettings
    from livestage.provisioning.join import JoinedWorker
    from livestage.worker.process import Service

app = typer.Typer()


@app.command()
def start_worker(
    config: Annotated[
        Path | None,
        typer.Option(
            "--config",
            "-c",
            help="The node's file, from `livestage init`. Default: worker.toml. "
            "With --join, an optional file with the keys of a fleet file's [worker_defaults].",
        ),
    ] = None,
    coordinator_address: Annotated[
        str | None, typer.Option("--join", metavar="HOST:PORT", help="Join through this coordinator's API.")
    ] = None,
    token_path: Annotated[
        Path | None, typer.Option("--token-file", help="With --join: the output of `livestage token`.")
    ] = None,
    name: Annotated[str | None, typer.Option(help="With --join: this worker's unique name.")] = None,
    data_directory: Annotated[
        Path | None, typer.Option(help="With --join: for its state and its key.")
    ] = None,
    address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="With --join: where peers reach it. Default: a free port."),
    ] = None,
    health_port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="Serve /healthz and /readyz on this loopback port.")
    ] = None,
    pod_name: Annotated[
        str | None,
        typer.Option("--pod", help="Drain while this Kubernetes pod's node is cordoned or tainted."),
    ] = None,
    account_directory: Annotated[
        Path, typer.Option("--service-account", help="With --pod: the directory of its credentials.")
    ] = Path("/var/run/secrets/kubernetes.io/serviceaccount"),
) -> None:
    """Run one worker. SIGTERM drains it, and SIGHUP reloads its limits. Logs are JSON lines on stderr."""
    startup_drain = StartupDrain()

    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import WorkerConfig
    from livestage.worker.process import run_worker

    services: list[Service] = []
    if health_port is not None or pod_name is not None:
        from livestage.cli.worker_services import create_node, serve_health, watch_node

        services += [partial(serve_health, health_port)] if health_port is not None else []
        services += (
            [partial(watch_node, create_node(pod_name, account_directory))] if pod_name is not None else []
        )
    if coordinator_address is None:
        if any(value is not None for value in (token_path, name, data_directory, address)):
            raise InvalidInputError("--token-file, --name, --data-directory and --address need --join")
        config = config or Path("worker.toml")
        path = config / "worker.toml" if config.is_dir() else config

        def read_config() -> WorkerConfig:
            return load_config(path, WorkerConfig)

    else:
        from livestage.provisioning.join import JoinedWorker

        if name is None or data_directory is None:
            raise InvalidInputError("--join needs --name and --data-directory")
        name = name.replace(".", "-")  # A Kubernetes node's name can be a DNS name.
        _load_settings(name, config)
        joined = JoinedWorker(coordinator_address, token_path, name, data_directory, address)
        if not joined.has_joined:
            startup_drain.set_timeout(0.0)  # The worker has no stage yet.
            _join_fleet(joined, name, data_directory)

        def read_config() -> WorkerConfig:
            return joined.create_config(_load_settings(name, config))

        services.append(lambda _, environment: joined.maintain_files(environment.log_event))
    raise typer.Exit(run_worker(read_config, startup_drain, services))


def _load_settings(name: str, path: Path | None) -> "WorkerSettings":
    from livestage.protocol.config_files import load_config
    from livestage.provisioning.fleet_config import WorkerSettings, check_hours, check_worker_settings

    settings = WorkerSettings() if path is None else load_config(path, WorkerSettings)
    check_worker_settings(name, settings)
    check_hours(name, settings, WorkerSettings())
    return settings


def _join_fleet(joined: "JoinedWorker", name: str, data_directory: Path) -> None:
    from livestage.storage.files import lock_directory
    from livestage.transport.environment import run_event_loop
    from livestage.transport.event_log import format_event

    def log_event(event: str, **fields: object) -> None:
        print(format_event(event, {"node": name, **fields}), end="", file=sys.stderr, flush=True)

    with lock_directory(data_directory):
        run_event_loop(joined.join_fleet(log_event))
