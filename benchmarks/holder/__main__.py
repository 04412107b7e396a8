"""Alternates the steps of several variants, and prints their median times under each kind of interference.

    taskset -c 0-3 python -m benchmarks.holder forecaster gpt2 'gpt2 --stock' 'OLD/src forecaster'

A variant is the arguments of `benchmarks.holder.serve`, optionally after another checkout's source directory.
Unknown options go to every variant. Equal digests show equal bits.
"""

import argparse
import contextlib
import json
import math
import multiprocessing
import os
import random
import shlex
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

WARMUP_STEP_COUNT = 4


class Interference(NamedTuple):
    """Processes that alternate between a burst and a sleep of random length."""

    cpu_indexes: tuple[int | None, ...]
    """One for each process. `None` lets the kernel choose."""
    burst_s: float = 1.0
    mean_sleep_s: float = 0.0
    is_hypervisor: bool = False
    """The bursts have real-time priority, and the holder's threads cannot migrate. This needs root."""


INTERFERENCES = {
    "none": Interference(()),
    "worker": Interference((None,), 0.0003, 0.0003),
    "busy-loops": Interference((2, 3)),
    "steal-one": Interference((3,), 0.003, 0.003, is_hypervisor=True),
    "steal-all": Interference((0, 1, 2, 3), 0.003, 0.009, is_hypervisor=True),
}


def run_bursts(interference: Interference, cpu_index: int | None, parent_id: int) -> None:
    if cpu_index is not None:
        os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[cpu_index]])
    if interference.is_hypervisor:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent_id:
        end_time = time.perf_counter() + interference.burst_s
        while time.perf_counter() < end_time:
            pass
        time.sleep(interference.mean_sleep_s * random.expovariate(1))


def set_thread_affinities(process_id: int, is_pinned: bool) -> None:
    """Applies to the threads with the most CPU time, one for each CPU."""
    cpus = sorted(os.sched_getaffinity(0))
    threads = Path(f"/proc/{process_id}/task").iterdir()
    busiest = sorted(threads, key=lambda path: -int((path / "schedstat").read_text().split()[0]))[: len(cpus)]
    for thread_id, cpu in zip(sorted(int(path.name) for path in busiest), cpus, strict=False):
        os.sched_setaffinity(thread_id, [cpu] if is_pinned else cpus)


@contextlib.contextmanager
def start_interference(interference: Interference) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for index in interference.cpu_indexes:
            process = multiprocessing.Process(target=run_bursts, args=(interference, index, os.getpid()))
            process.start()
            stack.callback(process.kill)
        yield


def start_variant(variant: str, shared_arguments: list[str]) -> "subprocess.Popen[str]":
    arguments, environment = shlex.split(variant), dict(os.environ)
    if "/" in arguments[0]:
        environment["PYTHONPATH"] = arguments.pop(0)
    command = [sys.executable, "-m", "benchmarks.holder.serve", *shared_arguments, *arguments]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, bufsize=1, env=environment)


def run_step(process: "subprocess.Popen[str]") -> Any:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write("\n")
    if not (line := process.stdout.readline()):
        sys.exit(f"{process.args!r} ended with code {process.wait()}")
    return json.loads(line)


def describe_steps(rounds: list[list[Any]], index: int) -> str:
    """Each part has its median, and its median ratio to the first variant's in the same round."""
    digest, pairs, parts = rounds[-1][index][0], [(item[index][1], item[0][1]) for item in rounds], []
    for key in pairs[0][0]:
        ratio = statistics.median(own[key] / first.get(key, math.nan) for own, first in pairs)
        parts.append(f"{key} {1000 * statistics.median(own[key] for own, _ in pairs):.0f} ms ({ratio:.2f})")
    totals_ms = [round(1000 * own["step"]) for own, _ in pairs]
    return f"{', '.join(parts)}; steps of {min(totals_ms)} to {max(totals_ms)} ms; {digest}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--interference", nargs="+", choices=INTERFERENCES, default=["none"])
    parser.add_argument("--rounds", type=int, default=5)
    options, shared_arguments = parser.parse_known_args()
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_variant(item, shared_arguments)) for item in options.variants]
        for process in processes * WARMUP_STEP_COUNT:
            run_step(process)
        for name in options.interference:
            for process in processes:
                set_thread_affinities(process.pid, INTERFERENCES[name].is_hypervisor)
            with start_interference(INTERFERENCES[name]):
                rounds = [list(map(run_step, processes)) for _ in range(options.rounds)]
            for index, variant in enumerate(options.variants):
                print(f"{name}, {variant}: {describe_steps(rounds, index)}")


if __name__ == "__main__":
    main()
