"""`livestage cluster up`."""

import contextlib
import shlex
import signal
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.options import CONFIG_VARIABLE, Store
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.testbed.cluster import LocalCluster

_STARTUP_TIMEOUT_S = 300.0
_WATCH_INTERVAL_S = 0.25
_PID_FILE = "pids.json"

app = typer.Typer(no_args_is_help=True)


@app.callback()
def describe_group() -> None:
    """Start coordinators and workers on this host."""


@app.command("up")
def start_cluster(
    job_file: Annotated[Path, typer.Argument(metavar="JOB.toml", help="The job file.")],
    workers: Annotated[int, typer.Option(min=2, max=2000, help="At least two per stage.")],
    directory: Annotated[
        Path, typer.Option(help="For configuration, data and logs. A cluster that is there continues.")
    ] = Path("livestage-cluster"),
    store: Annotated[Store, typer.Option(help="The metadata store.")] = Store.SQLITE,
    coordinators: Annotated[
        int | None, typer.Option(min=1, max=7, help="Default: 1 with SQLite, 3 with etcd.")
    ] = None,
    core_count: Annotated[
        int | None,
        typer.Option(min=1, max=256, help="Threads for each worker's tensor math. Default: cores / workers."),
    ] = None,
) -> None:
    """Run a cluster on loopback until Ctrl-C. Its data stays, so the same command continues the job."""
    import msgspec

    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig
    from livestage.provisioning.fleet import WorkerSettings
    from livestage.testbed.cluster import LocalCluster

    job = load_config(job_file, JobConfig)
    if workers < 2 * job.stage_count:
        raise InvalidInputError(
            f"workers = {workers}: stage_count = {job.stage_count} needs at least {2 * job.stage_count}"
        )
    cluster = LocalCluster(
        directory,
        job,
        workers,
        coordinator_count=coordinators,
        store=store.value,
        worker_settings=WorkerSettings(core_count=core_count),
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"Starting {workers} workers for job {job.name!r} in {cluster.directory}", flush=True)
    with contextlib.suppress(KeyboardInterrupt), cluster:
        pids = {name: cluster.get_pid(name) for name in cluster.node_names}
        (cluster.directory / _PID_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(pids)))
        _wait_until_ready(cluster)
        _print_usage(cluster)
        while True:
            for process in cluster.pop_failed_processes():
                print(
                    f"{process.name} exited with code {process.exit_code}: see {process.log_path}", flush=True
                )
            time.sleep(_WATCH_INTERVAL_S)
    print("Stopped. The same command continues the job.", file=sys.stderr)


def _wait_until_ready(cluster: "LocalCluster") -> None:
    status = cluster.wait_for_status(
        lambda status: (
            sum(worker.is_live for worker in status.workers)
            >= len(set(cluster.worker_names) - cluster.revoked_names)
        ),
        _STARTUP_TIMEOUT_S,
        "all workers",
    )
    if cluster.manifest.config.initial_snapshot is not None and status.head == 0:
        from livestage.replay.recovery import seed_initial_state

        print(f"Sending {cluster.manifest.config.initial_snapshot} to the workers", flush=True)
        seed_initial_state(cluster.client)


def _print_usage(cluster: "LocalCluster") -> None:
    print(
        f"""
The cluster is ready. In another terminal:

  export {CONFIG_VARIABLE}={shlex.quote(str(cluster.client_config_path))}
  livestage status
  livestage feed --help
  livestage dashboard
  livestage drain {cluster.worker_names[0]}
  livestage export weights.safetensors

Logs are in {cluster.log_directory}, and process ids in {cluster.directory / _PID_FILE}.
Ctrl-C stops the cluster and keeps its data.""",
        flush=True,
    )
