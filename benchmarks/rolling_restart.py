"""Measures the stall that a client sees while every worker and coordinator restarts in turn, on etcd.

One client submits a batch and waits for its commit, in a loop. A stall is that time minus its median
before the first restart. A coordinator's etcd member restarts with it.
"""

import argparse
import json
import statistics
import tempfile
import threading
import time
from pathlib import Path

from livestage.forecasting.jobs import create_sized_job, iterate_batches
from livestage.testbed.cluster import LocalCluster

WARM_UP_STEPS = 20


def measure_restarts(cluster: LocalCluster, period_s: float) -> dict[str, object]:
    latencies: list[tuple[str, float]] = []
    phase = "warm-up"
    should_stop = threading.Event()

    def submit_batches() -> None:
        for sequence, batch in enumerate(iterate_batches(cluster.manifest.config, None, 0), 1):
            start_time = time.monotonic()
            step = cluster.client.submit_batch(batch, "benchmark", sequence)
            if cluster.client.wait_for_commit(step, 60).step != sequence:
                raise RuntimeError(f"sequence {sequence} got step {step}")
            latencies.append((phase, time.monotonic() - start_time))
            if should_stop.wait(start_time + period_s - time.monotonic()):
                return

    def wait_for_commits(count: int) -> None:
        expected_count = len(latencies) + count
        cluster.wait_until(lambda: len(latencies) >= expected_count)

    cluster.wait_for_holders(300)
    producer = threading.Thread(target=submit_batches, daemon=True)
    producer.start()
    wait_for_commits(WARM_UP_STEPS)
    baseline_s = statistics.median(latency_s for _, latency_s in latencies)
    earlier_ids = {migration.migration_id for migration in cluster.wait_for_holders().migrations}
    chunk_bytes = {}
    for name in [*cluster.worker_names, *cluster.coordinator_names]:
        phase = "workers" if name in cluster.worker_names else "coordinators"
        cluster.terminate_node(name)
        cluster.wait_for_exit(name)
        for process in cluster.get_host_processes(name):
            process.exited.wait(60)
        cluster.start_node(name)
        migrations = cluster.wait_for_holders().migrations
        chunk_bytes |= {
            m.migration_id: m.chunk_bytes for m in migrations if m.migration_id not in earlier_ids
        }
        cluster.wait_for_status(
            lambda status: len(status.live_coordinators) == len(cluster.coordinator_names)
        )
        wait_for_commits(3)
    should_stop.set()
    producer.join()
    stalls = {
        f"max_stall_s_{kind}": round(max(value for name, value in latencies if name == kind) - baseline_s, 3)
        for kind in ("workers", "coordinators")
    }
    return {
        "steps": len(latencies),
        "baseline_s": round(baseline_s, 3),
        **stalls,
        "copied_chunk_bytes": sum(chunk_bytes.values()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=2)
    parser.add_argument("--holders", type=int, default=3)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--state-mb", type=float, default=6.0)
    parser.add_argument("--period", type=float, default=0.5)
    options = parser.parse_args()
    job = create_sized_job(
        options.stages, int(options.state_mb * 1e6), 64_000, options.period, options.holders
    )
    worker_count = options.stages * options.holders + options.spares
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), job, worker_count, store="etcd") as cluster,
    ):
        print(json.dumps(measure_restarts(cluster, options.period)))


if __name__ == "__main__":
    main()
