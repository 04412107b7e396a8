"""Measures the stalls of `livestage update` and `livestage rollback`, on stages of the reference job.

One client submits a batch and waits for its commit, in a loop. A stall is that time minus its median
before the first update.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from livestage.forecasting.jobs import create_dense_job, iterate_batches
from livestage.protocol.config_files import save_config
from livestage.testbed.cluster import LocalCluster

WARM_UP_STEPS = 8
STEPS_AFTER_COMMAND = 8


def iterate_latencies(cluster: LocalCluster, period_s: float) -> Iterator[float]:
    for sequence, batch in enumerate(iterate_batches(cluster.manifest.config, None, 0), 1):
        start_time = time.monotonic()
        cluster.client.wait_for_commit(cluster.client.submit_batch(batch, "benchmark", sequence), 300)
        latency_s = time.monotonic() - start_time
        time.sleep(max(0.0, period_s - latency_s))
        yield latency_s


def run_command(cluster: LocalCluster, latencies: Iterator[float], *arguments: object) -> tuple[float, float]:
    """Return the command's duration, and the longest step during and after it."""
    command = [sys.executable, "-m", "livestage", *arguments, "--config", cluster.client_config_path]
    start_time, samples = time.monotonic(), []
    with subprocess.Popen(list(map(str, command)), stdout=sys.stderr) as process:
        while process.poll() is None:
            samples.append(next(latencies))
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    duration_s = time.monotonic() - start_time
    samples += [next(latencies) for _ in range(STEPS_AFTER_COMMAND)]
    print("Steps, s:", *(f"{sample:.2f}" for sample in samples), file=sys.stderr)
    return duration_s, max(samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=2)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--tokens", type=int, default=256)
    parser.add_argument("--period", type=float, default=2.0)
    options = parser.parse_args()
    job = replace(create_dense_job(options.stages, options.width, options.tokens), matmul_precision="int8")
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), job, 2 * options.stages) as cluster,
    ):
        cluster.wait_for_holders(300)
        latencies, results = iterate_latencies(cluster, options.period), []
        baseline_s = statistics.median(next(latencies) for _ in range(WARM_UP_STEPS))
        for learning_rate in (4e-5, 3e-5, 2e-5):
            revised = replace(job, options=job.options | {"learning_rate": learning_rate})
            save_config(path := Path(directory, "job.toml"), revised)
            results.append(("update", *run_command(cluster, latencies, "update", path)))
        step = cluster.client.export_snapshot(path := Path(directory, "state.safetensors"), full_state=True)
        arguments = ("rollback", "--to-step", step, "--from-snapshot", path, "--yes")
        results.append(("rollback", *run_command(cluster, latencies, *arguments)))
    for command, duration_s, longest_s in results:
        figures = {"baseline_s": baseline_s, "duration_s": duration_s, "stall_s": longest_s - baseline_s}
        print(json.dumps({"command": command} | {key: round(value, 2) for key, value in figures.items()}))


if __name__ == "__main__":
    main()
