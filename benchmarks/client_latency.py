"""Measures what a client sees: leader failover, the cost of status polling, and command start-up.

It runs three coordinators on etcd in network namespaces. A fault hits the leader's etcd member too.
`client_delay_s` runs from the new leader's first answer as leader, which a separate poller observes, to
the return of a call that was already waiting on the old leader.
"""

import argparse
import contextlib
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from livestage.client import UnavailableError
from livestage.client.session import compute_deadline
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.namespaces import run_isolated

POLLER_COUNT = 4
SETTLE_S = 2.0


def measure_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 4)


def wait_for_election(cluster: LocalCluster, old_leader: str) -> float:
    """Return the time at which another coordinator first says that it leads."""
    with cluster.create_client() as client:
        for name in itertools.cycle(set(cluster.coordinator_names) - {old_leader}):
            with contextlib.suppress(UnavailableError):
                if client.session.send_request(
                    "GET", "/v1/leader", json.load, deadline=compute_deadline(0), coordinator=name
                )["leading_term"]:
                    break
            time.sleep(0.002)
    return time.monotonic()


def measure_failover(
    cluster: LocalCluster, commit_step: Callable[[], object], fault: str
) -> dict[str, object]:
    def wait_for_status() -> float:
        cluster.client.get_status()
        return time.monotonic()

    leader = cluster.get_leader()
    with contextlib.ExitStack() as recovery, ThreadPoolExecutor() as pool:
        if fault == "freeze":
            cluster.pause_node(leader)
            recovery.callback(cluster.resume_node, leader)
        elif fault == "drop_packets":
            recovery.callback(cluster.network.drop_packets([leader], "both"))
        else:
            cluster.kill_node(leader)
            recovery.callback(cluster.start_node, leader)
        election, status = pool.submit(wait_for_election, cluster, leader), pool.submit(wait_for_status)
        step_s = measure_call(commit_step)
        return {
            "fault": fault,
            "step_s": step_s,
            "client_delay_s": round(status.result() - election.result(), 3),
        }


def measure_polling(
    cluster: LocalCluster, commit_step: Callable[[], object], poller_count: int
) -> dict[str, object]:
    should_stop = threading.Event()
    status_times = []

    def poll_status() -> None:
        while not should_stop.wait(0.1):
            status_times.append(measure_call(cluster.client.get_status))

    with ThreadPoolExecutor(POLLER_COUNT) as pool:
        for _ in range(poller_count):
            pool.submit(poll_status)
        step_s = statistics.median(measure_call(commit_step) for _ in range(101))
        should_stop.set()
    return {"pollers": poller_count, "median_step_s": step_s, "status_calls": len(status_times)}


def run_benchmark(repeat_count: int) -> None:
    job = create_forecaster_job(stage_count=1, holders_per_stage=2)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), job, 2, store="etcd", link_mbps=1000) as cluster,
    ):
        batches = enumerate(iterate_batches(job, None, 0), 1)

        def commit_step() -> None:
            sequence, batch = next(batches)
            cluster.client.wait_for_commit(cluster.client.submit_batch(batch, "benchmark", sequence), 60)

        cluster.wait_for_holders()
        for arguments in (["--help"], ["status", "--help"], ["status", "--config", directory]):
            run = partial(
                subprocess.run,
                [sys.executable, "-m", "livestage", *arguments],
                check=True,
                capture_output=True,
            )
            print(
                json.dumps(
                    {"command": arguments[:2], "times_s": sorted(measure_call(run) for _ in range(5))}
                ),
                flush=True,
            )
        for _, poller_count in itertools.product(range(repeat_count), (0, POLLER_COUNT)):
            print(json.dumps(measure_polling(cluster, commit_step, poller_count)), flush=True)
        for _, fault in itertools.product(range(repeat_count), ("freeze", "drop_packets", "kill")):
            print(json.dumps(measure_failover(cluster, commit_step, fault)), flush=True)
            cluster.wait_for_status(lambda status: len(status.live_coordinators) == 3)
            time.sleep(SETTLE_S)
            commit_step()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    run_isolated(partial(run_benchmark, parser.parse_args().repeats))
