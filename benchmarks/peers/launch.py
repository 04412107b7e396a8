"""Starts livestage clusters and the other systems' processes."""

import contextlib
import dataclasses
import os
import signal
import subprocess
from pathlib import Path

import livestage
from benchmarks.peers.workload import create_batch
from livestage.protocol.job import JobConfig
from livestage.provisioning.fleet import WorkerSettings
from livestage.testbed.cluster import LocalCluster

QUEUED_BATCH_COUNT = 4
COMMIT_TIMEOUT_S = 300.0

os.environ["PYTHONPATH"] = f"{Path(livestage.__file__).parents[1]}:{Path(__file__).parents[2]}"
# A copy from before `livestage.compute` is imported, which sets the numerics profile's variables.
STOCK_ENVIRONMENT = dict(os.environ)


def create_job(workload, microbatch_count, holder_count, precision="float32"):
    return JobConfig(
        name="peers",
        model="benchmarks.peers.livestage_model:WorkloadModel",
        stage_count=workload.stage_count,
        microbatch_count=microbatch_count,
        holders_per_stage=holder_count,
        matmul_precision=precision,
        options=dataclasses.asdict(workload),
    )


def create_cluster(
    directory,
    workload,
    microbatch_count,
    holder_count,
    *,
    spare_count=0,
    core_count=1,
    precision="float32",
    **options,
):
    """Return a cluster with three coordinators on etcd, and default settings otherwise."""
    job = create_job(workload, microbatch_count, holder_count, precision)
    worker_count = workload.stage_count * holder_count + spare_count
    settings = WorkerSettings(core_count=core_count)
    return LocalCluster(directory, job, worker_count, store="etcd", worker_settings=settings, **options)


def iterate_commits(cluster, workload):
    """Keep the pipeline saturated, and yield each step's commit."""
    submitted_count = step = 0
    while True:
        step += 1
        while submitted_count < step + QUEUED_BATCH_COUNT:
            submitted_count += 1
            cluster.client.submit_batch(create_batch(workload, submitted_count), "peers", submitted_count)
        yield cluster.client.wait_for_commit(step, COMMIT_TIMEOUT_S)


def pin_process(pid, cpus):
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


def list_process_tree(pid):
    pids = [pid]
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child in path.read_text().split():
                pids += list_process_tree(int(child))
    return pids


def signal_process_tree(process, number):
    if process.poll() is None:
        for pid in list_process_tree(process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


@contextlib.contextmanager
def start_process(command, log_path, network=None, host=None, environment=None):
    """Run `command` on `host` of `network`, or on loopback. Leaving the context kills it and its children."""
    variables = STOCK_ENVIRONMENT | {"GLOO_SOCKET_IFNAME": "eth0" if network else "lo"} | (environment or {})

    def spawn_process():
        with log_path.open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, env=variables)

    process = network.get_namespace(host).call(spawn_process) if network else spawn_process()
    try:
        yield process
    finally:
        signal_process_tree(process, signal.SIGKILL)
        process.wait()
