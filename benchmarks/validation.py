"""Times the steps of a saturated local job, alternately without and with continuous validation.

Each worker is confined to one core, so a validation has no core that training does not use.
"""

import argparse
import itertools
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livestage.compute.model import load_model
from livestage.forecasting.jobs import create_forecaster_job
from livestage.testbed.cluster import LocalCluster

STAGE_COUNT = 2


def time_steps(client, batch, step_count):
    first = client.get_last_sequence("benchmark") + 1
    steps = [client.submit_batch(batch, "benchmark", first + index, None) for index in range(step_count + 1)]
    times = [client.wait_for_commit(step).committed_unix_s for step in steps]
    return [end - start for start, end in itertools.pairwise(times)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holders", type=int, default=3)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    width = arguments.width
    job = create_forecaster_job(
        STAGE_COUNT,
        arguments.holders,
        microbatch_count=4,
        batch_rows=16,
        width=width,
        attention_width=width,
        hidden_width=4 * width,
    )
    batch = load_model(job).create_example_batch()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), job, STAGE_COUNT * arguments.holders) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        cluster.wait_for_holders()
        for name, core in zip(cluster.worker_names, itertools.cycle(sorted(os.sched_getaffinity(0))[::2])):
            for pid in cluster.list_pids(name):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread_id), {core})
        time_steps(cluster.client, batch, 10)
        print(f"{cluster.manifest.stages[0].state_bytes / 1e6:.0f} MB a stage")
        for should_validate in [False, True] * arguments.rounds:
            steps = pool.submit(time_steps, cluster.client, batch, arguments.steps)
            durations_s = []
            while should_validate and not steps.done():
                start_time = time.monotonic()
                cluster.client.validate_model([batch] * 4, on_retry=print)
                durations_s.append(round(time.monotonic() - start_time, 1))
            median_s, max_s = statistics.median(steps.result()), max(steps.result())
            print(
                f"median step {median_s:.3f} s, longest {max_s:.3f} s, validations {durations_s} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
