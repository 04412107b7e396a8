"""Workers that join with a token, as processes of the `livestage` command."""

import asyncio
import contextlib
import subprocess

from livestage.provisioning.join import JoinedWorker
from tests.commands import ROOT, build_command, run_command


def write_token(cluster, path, *options):
    path.write_text(run_command("token", *options, cluster=cluster).stdout)
    return path


def join_fleet(cluster, token_path, name, data_directory):
    """Get the files, and start no worker."""
    worker = JoinedWorker(cluster.client.config.coordinators[0].api_address, token_path, name, data_directory)
    asyncio.run(asyncio.wait_for(worker.join_fleet(print), 20))
    return worker


def list_join_arguments(cluster, token_path, name, data_directory):
    address = cluster.client.config.coordinators[-1].api_address
    return [
        "worker",
        "--join",
        address,
        "--token-file",
        token_path,
        "--name",
        name,
        "--data-directory",
        data_directory,
    ]


@contextlib.contextmanager
def run_process(command, log_path, **options):
    with log_path.open("a") as log, subprocess.Popen(command, stderr=log, cwd=ROOT, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def run_joined_worker(cluster, token_path, name, data_directory, *options):
    command = build_command(*list_join_arguments(cluster, token_path, name, data_directory), *options)
    return run_process(command, cluster.log_directory / f"{name}.log")


@contextlib.contextmanager
def run_joined_workers(cluster, token_path, count, directory):
    """Join on new disks in `directory`. Idle executors would starve behind this host's other processes."""
    directory.mkdir()
    (settings_path := directory / "worker.toml").write_text('priority = "normal"\n')
    with contextlib.ExitStack() as stack:
        for name in (f"cabinet-{index}" for index in range(count)):
            stack.enter_context(
                run_joined_worker(cluster, token_path, name, directory / name, "--config", settings_path)
            )
        cluster.wait_for_status(lambda status: sum(item.is_live for item in status.workers) == count, 120)
        yield


def wait_for_worker(cluster, name, predicate=lambda worker: worker.is_live):
    status = cluster.wait_for_status(
        lambda status: any(item.name == name and predicate(item) for item in status.workers), 60, name
    )
    return next(item for item in status.workers if item.name == name)
