"""Measures the time from the restart of a whole killed fleet to its next commit, at a full state size.

    python benchmarks/fleet_restart.py --state-mb 1500

The fleet is killed while a checkpoint is being written, which is when the most steps must be replayed.
Its files are evicted from the page cache, and every node starts as a new `livestage` process. All nodes
share this host's disk. The exit code is 0 only if every restart took under 30 s.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from livestage.client import UnavailableError
from livestage.forecasting.jobs import create_sized_job, iterate_batches
from livestage.provisioning.fleet import WorkerSettings
from livestage.storage.files import TEMPORARY_SUFFIX
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster

TIMEOUT_S = 300.0
QUEUED_BATCH_COUNT = 3


def feed_batches(cluster: LocalCluster) -> None:
    with contextlib.suppress(UnavailableError):
        for sequence, batch in enumerate(iterate_batches(cluster.manifest.config, None, 0), 1):
            step = cluster.client.submit_batch(batch, "benchmark", sequence, timeout_s=None)
            if step > QUEUED_BATCH_COUNT:
                cluster.client.wait_for_commit(step - QUEUED_BATCH_COUNT)


def evict_files(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def run_nodes(cluster: LocalCluster) -> Iterator[None]:
    """Start every node without the testbed's fork server. Leaving the context kills them."""
    with contextlib.ExitStack() as stack:
        for name in cluster.node_names:
            config_path = cluster.get_config_path(name)
            commands = [[sys.executable, "-m", "livestage", config_path.stem, "--config", str(config_path)]]
            if name in cluster.coordinator_names:
                commands.append(["etcd", "--config-file", str(cluster.choose_etcd_config(name))])
            log = stack.enter_context(cluster.get_log_path(name).open("ab"))
            for command in commands:
                process = subprocess.Popen(command, cwd=config_path.parent, stdout=log, stderr=log)
                stack.callback(process.wait)
                stack.callback(process.kill)
        yield


def wait_for_checkpoint_write(cluster: LocalCluster) -> None:
    def is_writing() -> bool:
        return any(cluster.directory.glob(f"nodes/*/data/checkpoints/*{TEMPORARY_SUFFIX}"))

    cluster.wait_until(lambda: not is_writing(), TIMEOUT_S, "the end of a checkpoint")
    cluster.wait_until(is_writing, TIMEOUT_S, "a checkpoint")


def measure_restarts(cluster: LocalCluster, restart_count: int) -> Iterator[dict[str, float]]:
    threading.Thread(target=feed_batches, args=(cluster,), daemon=True).start()
    for index in range(restart_count + 1):
        evict_files(cluster.directory)
        versions = [
            max(int(path.stem[4:]) for path in cluster.get_data_directory(name).glob("*/*.checkpoint"))
            for name in (cluster.worker_names if index else ())
        ]
        start_time = time.monotonic()
        with run_nodes(cluster):
            head = cluster.wait_for_status(timeout_s=TIMEOUT_S).head
            cluster.client.wait_for_commit(head + 1, TIMEOUT_S)
            if index:
                restart_s = round(time.monotonic() - start_time, 1)
                yield {"restart_s": restart_s, "head": head, "max_replayed_steps": head - min(versions)}
            if index < restart_count:
                cluster.wait_for_step(head + 4, TIMEOUT_S)
                wait_for_checkpoint_write(cluster)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stages", type=int, default=1)
    parser.add_argument("--state-mb", type=float, default=1500.0)
    parser.add_argument("--activation-mb", type=float, default=16.0)
    parser.add_argument("--step-period-s", type=float, default=2.0, help="sizes the compute of a step")
    parser.add_argument("--cores", type=int, default=1, help="for each worker")
    parser.add_argument("--restarts", type=int, default=3)
    parser.add_argument("--work-directory", type=Path, help="on the disk to measure")
    options = parser.parse_args()
    sizes = (int(options.state_mb * 1e6), int(options.activation_mb * 1e6))
    job = create_sized_job(options.stages, *sizes, options.step_period_s, holders_per_stage=2)
    worker_count = 2 * options.stages
    names = [f"coordinator-{i}" for i in range(3)] + [f"server-{i}" for i in range(worker_count)]
    settings = WorkerSettings(core_count=options.cores)
    is_within_limit = True
    with (
        tempfile.TemporaryDirectory(dir=options.work_directory) as directory,
        LocalCluster(
            Path(directory), job, worker_count, store="etcd", worker_settings=settings, stopped_nodes=names
        ) as cluster,
    ):
        for result in measure_restarts(cluster, options.restarts):
            print(json.dumps(result), flush=True)
            is_within_limit &= result["restart_s"] < RECOVERY_LIMIT_S
    return 0 if is_within_limit else 1


if __name__ == "__main__":
    sys.exit(main())
