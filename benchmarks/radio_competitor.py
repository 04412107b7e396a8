"""What a competing process loses beside a saturated worker, and what giving way costs the job.

    python benchmarks/radio_competitor.py --isolation session --competitor busy

One worker shares `--cores` cores with one competitor on each, and the other nodes get the remaining cores.
`--isolation slice` builds the cgroups of deploy/livestage.slice and a sibling, and needs root and cgroup v1.
"""

import argparse
import contextlib
import itertools
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from livestage.compute.executor import construct_model
from livestage.executor.lifetime import exit_with_parent
from livestage.protocol.job import JobConfig
from livestage.testbed.cluster import LocalCluster

WORKER_NAME = "server-0"
SLICE_PATH = Path(__file__).parents[1] / "deploy" / "livestage.slice"
COMPETITOR_SCRIPT = """
import sys, time
sleep_s, end_time = float(sys.argv[1]), time.monotonic() + float(sys.argv[2])
start_cpu_s = time.thread_time()
while time.monotonic() < end_time:
    burst_end_s = time.thread_time() + 0.001
    while time.thread_time() < burst_end_s:
        pass
    if sleep_s:
        time.sleep(sleep_s)
print(time.thread_time() - start_cpu_s)
"""
SLEEPS_S = {"busy": 0.0, "bursty": 0.001}


@contextlib.contextmanager
def create_cgroup(name, weight):
    path = Path(f"/sys/fs/cgroup/cpu/livestage-{os.getpid()}-{name}")
    path.mkdir()
    try:
        (path / "cpu.shares").write_text(str(weight * 1024 // 100))
        yield path
    finally:
        while (path / "cgroup.procs").read_text():
            time.sleep(0.1)
        path.rmdir()


def start_process(options, command, cores, cgroup, **arguments):
    parent_pid = os.getpid()

    def isolate_process():
        exit_with_parent(parent_pid)
        os.sched_setaffinity(0, cores)
        if cgroup is not None:
            (cgroup / "cgroup.procs").write_text(str(os.getpid()))

    has_session = options.isolation != "none"
    return subprocess.Popen(command, preexec_fn=isolate_process, start_new_session=has_session, **arguments)


def measure_competitors(options, cores, cgroup):
    """Return their CPU time."""
    if options.competitor == "none":
        time.sleep(options.seconds)
        return 1.0
    command = [
        sys.executable,
        "-c",
        COMPETITOR_SCRIPT,
        str(SLEEPS_S[options.competitor]),
        str(options.seconds),
    ]
    processes = [start_process(options, command, [core], cgroup, stdout=subprocess.PIPE) for core in cores]
    return sum(float(process.communicate()[0]) for process in processes)


def measure_priority(options, priority):
    cores, other_cores = options.all_cores[: options.cores], options.all_cores[options.cores :]
    os.sched_setaffinity(0, other_cores)
    job = JobConfig(
        name="competitor",
        model="livestage.forecasting.model:TrafficForecaster",
        stage_count=1,
        holders_per_stage=options.holders,
        data_parallel_size=options.shards,
        options={
            "width": 512,
            "attention_width": 512,
            "hidden_width": 2048,
            "block_count": 2,
            "batch_rows": 32,
        },
    )
    batch, is_done = construct_model(job).create_example_batch(), threading.Event()
    with contextlib.ExitStack() as stack:
        worker_cgroup = radio_cgroup = None
        if options.isolation == "slice":
            weight = int(re.search(r"^CPUWeight=(\d+)", SLICE_PATH.read_text(), re.MULTILINE)[1])
            worker_cgroup = stack.enter_context(create_cgroup("worker", weight))
            radio_cgroup = stack.enter_context(create_cgroup("radio", 100))
        alone_s = measure_competitors(options, cores, radio_cgroup) if options.competitor != "none" else 1.0
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(
            LocalCluster(directory, job, options.holders, stopped_nodes=[WORKER_NAME])
        )
        cluster.configure_worker(WORKER_NAME, priority=priority, core_count=options.cores)
        command = [sys.executable, "-m", "livestage", "worker", "-c", cluster.get_config_path(WORKER_NAME)]
        log = stack.enter_context(cluster.get_log_path(WORKER_NAME).open("w"))
        stack.callback(
            stack.enter_context(start_process(options, command, cores, worker_cgroup, stderr=log)).kill
        )
        statuses, commit_times = [], {}

        def feed_batches():
            submitted_count = 0
            while not is_done.wait(0.05):
                statuses.append(status := cluster.client.get_status())
                commit_times.setdefault(status.head, time.monotonic())
                while submitted_count < status.head + 4:
                    submitted_count += 1
                    cluster.client.submit_batch(batch, "feed", submitted_count)

        (feeder := threading.Thread(target=feed_batches)).start()
        stack.callback(feeder.join)
        stack.callback(is_done.set)
        head = cluster.wait_for_status(lambda status: WORKER_NAME in status.stages[0].holders, 120).head
        cluster.wait_for_step(head + 4, 120)  # Its first steps have normal priority.
        statuses.clear()
        loss = 1 - measure_competitors(options, cores, radio_cgroup) / alone_s
        samples = list(statuses)
        cluster.wait_for_step(samples[-1].head + 2, 120)
        times = [time_s for step, time_s in list(commit_times.items()) if step >= samples[0].head]
        workers = [worker for status in samples for worker in status.workers if worker.name == WORKER_NAME]
        print(
            f"priority {priority}: the competitor loses {loss:.1%}, "
            f"{samples[-1].head - samples[0].head} steps in {options.seconds:g} s, "
            f"longest step {max(end - start for start, end in itertools.pairwise(times)):.1f} s, "
            f"worker live in {sum(worker.is_live for worker in workers)} of {len(workers)} samples, "
            f"roles {sorted({worker.role.value for worker in workers})}, "
            f"halts {sum(status.halt is not None for status in samples)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--isolation", choices=["none", "session", "slice"], default="session")
    parser.add_argument("--competitor", choices=["none", *SLEEPS_S], default="busy")
    parser.add_argument("--priorities", nargs="+", default=["normal", "idle"] * 3)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--holders", type=int, default=2, help="With 2, every commit needs the worker.")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    options.all_cores = sorted(os.sched_getaffinity(0))
    for priority in options.priorities:
        measure_priority(options, priority)


if __name__ == "__main__":
    main()
