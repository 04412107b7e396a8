"""Times refreshes of the forecasts on a fleet, and what they cost its training rate.

With --config, it measures a running job that something else feeds. Otherwise it starts a saturated local job
with the reference job's stages, whose workers each get one core, and so a quarter of a server's tokens.
"""

import argparse
import contextlib
import itertools
import os
import statistics
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from livestage.cli.options import create_client
from livestage.client.errors import WaitTimeoutError
from livestage.client.inference import runner
from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.series import Series
from livestage.protocol.config_files import load_config
from livestage.protocol.job import JobConfig

PERIOD_S = 300
QUEUED_BATCH_COUNT = 4
STEP_TIMEOUT_S = 120


@contextlib.contextmanager
def run_local_job(arguments):
    from livestage.compute.model import load_model
    from livestage.testbed.cluster import LocalCluster

    def submit_batches():
        for sequence in itertools.count(1):
            step = client.submit_batch(batch, "benchmark", sequence, None)
            if step > QUEUED_BATCH_COUNT:
                client.wait_for_commit(step - QUEUED_BATCH_COUNT)
            if should_stop.is_set():
                return

    job = load_config(Path(__file__).parents[1] / "examples" / "burnmoor.toml", JobConfig)
    row_count = arguments.holders * arguments.tokens // job.options["patch_count"]
    widths = dict.fromkeys(("width", "attention_width"), arguments.width) | {
        "hidden_width": 4 * arguments.width
    }
    job = replace(
        job,
        stage_count=arguments.stages,
        holders_per_stage=arguments.holders,
        data_parallel_size=arguments.holders,
        computations_per_shard=1,
        microbatch_count=row_count // 2,
        update_delay=arguments.update_delay,
        options=job.options | widths | {"block_count": arguments.stages, "batch_rows": row_count},
    )
    batch, should_stop = load_model(job).create_example_batch(), threading.Event()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), job, arguments.stages * arguments.holders) as cluster,
    ):
        client = cluster.client
        cluster.wait_for_holders(300)
        for name, core in zip(cluster.worker_names, itertools.cycle(sorted(os.sched_getaffinity(0)))):
            for pid in cluster.list_pids(name):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread_id), {core})
        (producer := threading.Thread(target=submit_batches, daemon=True)).start()
        client.wait_for_commit(3)
        yield client
        should_stop.set()
        producer.join()


def time_steps(client, function):
    """Return the duration of `function`, and those of the steps that overlap it."""
    first_step, start_time = client.get_status().head, time.monotonic()
    function()
    duration_s, last_step = time.monotonic() - start_time, client.get_status().head + 1
    try:
        client.wait_for_commit(last_step, STEP_TIMEOUT_S)
    except WaitTimeoutError as error:
        sys.exit(f"the call took {duration_s:.1f} s, and training has stopped: {error}")
    times = [client.wait_for_commit(step).committed_unix_s for step in range(first_step, last_step + 1)]
    return duration_s, np.diff(times).tolist()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path)
    parser.add_argument("--series", type=int, default=2500)
    parser.add_argument("--precisions", nargs="+", choices=("float32", "int8"), default=["int8"])
    parser.add_argument(
        "--quorum-sizes", nargs="+", type=int, default=[2], help="The servers that compute each batch."
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--idle-s", type=float, default=30, help="Of training alone, around each refresh.")
    parser.add_argument("--stages", type=int, default=2)
    parser.add_argument("--holders", type=int, default=2)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--tokens", type=int, default=512, help="Of a holder in each step.")
    parser.add_argument("--update-delay", type=int, default=0)
    arguments = parser.parse_args()

    def create_series(options):
        generator, slots = np.random.default_rng(0), np.arange(options.context_length)
        return (
            Series(str(index), slots, generator.gamma(2, size=len(slots)), None)
            for index in range(arguments.series)
        )

    with create_client(arguments.config) if arguments.config else run_local_job(arguments) as client:
        _, earlier = time_steps(client, lambda: time.sleep(arguments.idle_s))
        for _, precision, quorum_size in itertools.product(
            range(arguments.rounds), arguments.precisions, arguments.quorum_sizes
        ):
            runner.get_quorum_size = lambda job, size=quorum_size: size
            forecaster = FleetForecaster(client, matmul_precision=precision, on_retry=print)
            duration_s, during = time_steps(client, lambda: forecaster.forecast_series(create_series))  # noqa: B023
            _, later = time_steps(client, lambda: time.sleep(arguments.idle_s))
            means_s = [statistics.fmean(item) for item in (earlier, during, later)]
            lost_s = sum(during) - len(during) * statistics.fmean(earlier + later)
            print(
                f"{precision} on {quorum_size}: {duration_s:.1f} s; mean step before, during and after "
                f"{', '.join(f'{item:.2f}' for item in means_s)} s; "
                f"longest {max(earlier + later):.2f} s alone, "
                f"{max(during):.2f} s during; lost {lost_s:.1f} s, {lost_s / PERIOD_S:.1%} of {PERIOD_S} s",
                flush=True,
            )
            earlier = later


if __name__ == "__main__":
    main()
