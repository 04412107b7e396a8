"""Measures what a worker adds to each pass, from the trace of the reference job's middle stage on this host.

python -m benchmarks.hops

There are three stages with two holders, each of which computes one shard on its own cores. Times are medians
in microseconds. `worker_cpu_ms` is the worker process's CPU time in a step, without its executor.
"""

import argparse
import itertools
import json
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.peers.launch import pin_process
from benchmarks.peers.steps import assign_cpus
from benchmarks.reference.job import create_manifest
from livestage.client.tracing.collection import collect_traces
from livestage.client.tracing.timeline import Timeline
from livestage.forecasting.jobs import iterate_batches
from livestage.protocol.trace import EventKind
from livestage.provisioning.fleet import WorkerSettings
from livestage.testbed.cluster import LocalCluster

WARM_UP_STEP_COUNT = 4
TIMEOUT_S = 300
JOB = {
    "holders_per_stage": 2,
    "data_parallel_size": 2,
    "computations_per_shard": 1,
    "microbatch_count": 128,
    "matmul_precision": "int8",
    "gradient_bits": 2,
    "boundary_bits": 8,
}


def read_cpu_s(pid):
    """The clock id is that of `clock_getcpuclockid`."""
    return time.clock_gettime(~pid << 3 | 2)


def summarize_timeline(timeline, steps):
    samples = defaultdict(list)
    for span in timeline.spans:
        event, previous = span.event, span.predecessor
        if span.stage != 1 or event.step not in steps or previous is None:
            continue
        gap_s = span.start_time - previous.end_time
        if event.kind is EventKind.TASK:
            samples[event.name].append(span.end_time - span.start_time - event.ipc_s)
            samples[f"{event.name} IPC"].append(event.ipc_s)
            if event.name.endswith("Pass"):
                samples[f"{previous.event.kind.name.lower()} to pass"].append(gap_s)
        elif event.name.startswith("Activation"):
            samples["pass to send" if event.kind is EventKind.SEND else "transfer"].append(gap_s)
    return {
        name: median for name in sorted(samples) if (median := round(statistics.median(samples[name]) * 1e6))
    }


def measure_cluster(cluster, options):
    client = cluster.client
    cluster.wait_for_holders(TIMEOUT_S)
    node_cpus, _ = assign_cpus(len(cluster.worker_names), options.cores)
    for name, cpus in zip(cluster.worker_names, node_cpus, strict=True):
        for pid in cluster.list_pids(name):
            pin_process(pid, cpus)
    status = client.get_status()
    pid = cluster.get_host_processes(status.stages[1].holders[0])[0].pid
    steps = range(WARM_UP_STEP_COUNT + 1, WARM_UP_STEP_COUNT + options.steps + 1)
    batches = itertools.islice(iterate_batches(cluster.manifest.config, None, 0), steps[-1])
    for sequence, batch in enumerate(batches, start=1):
        client.submit_batch(batch, "hops", sequence)
    first, start_cpu_s = client.wait_for_commit(WARM_UP_STEP_COUNT, TIMEOUT_S), read_cpu_s(pid)
    last, end_cpu_s = client.wait_for_commit(steps[-1], TIMEOUT_S), read_cpu_s(pid)
    traces, _ = collect_traces(client.config.tls, status.job_id, status.workers, steps)
    return summarize_timeline(Timeline(traces), steps) | {
        "step_ms": round((last.committed_unix_s - first.committed_unix_s) / len(steps) * 1e3),
        "worker_cpu_ms": round((end_cpu_s - start_cpu_s) / len(steps) * 1e3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--tokens", type=int, default=4096)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument(
        "--cache-directory", type=Path, default=Path(tempfile.gettempdir()) / "livestage-hops"
    )
    options = parser.parse_args(namespace=argparse.Namespace(stages=3, scale=0.0, job=list(JOB.items())))
    settings = WorkerSettings(core_count=options.cores)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), create_manifest(options), 6, worker_settings=settings) as cluster,
    ):
        print(json.dumps(measure_cluster(cluster, options)))


if __name__ == "__main__":
    main()
