"""Time replay against its bound, and show that its memory does not follow the log's length.

    python -m benchmarks.replay --stages 24 --width 320 --tokens 128 --microbatches 16 --cores 4

The bound is all work divided by the cores, with no allowance for a pipeline's idle time. The work is the
executors' own time in plain loops, one per core, that run at the same time and exchange nothing. So the bound
includes what the cores lose to shared caches and memory. Replay and the loops take turns about every second,
so that a change in the host's speed affects both.

`chain_ms` is one step's longest chain of dependent work, with one core per stage. `core_spread` is the
slowest loop's time over the mean: a pipeline runs at the speed of its slowest core.
`command_s` is a whole `livestage replay`, and `fixed_s` the same command with `--until-step 0`.
"""

import argparse
import functools
import itertools
import json
import multiprocessing
import os
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.compute.numerics import activate_profile
from livestage.forecasting.jobs import create_dense_job, iterate_batches
from livestage.protocol.batches import decode_batch
from livestage.protocol.job import COMPUTE_VERSION
from livestage.replay import replay_states
from livestage.storage.memory import retain_freed_memory
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log

WARM_UP_STEPS = 3
TURN_S = 1.0
PHASES = {"forward": "passes", "backward": "passes", "finish_backward": "update", "apply": "update"}


def create_job(arguments, stage_count):
    return create_dense_job(
        stage_count, arguments.width, arguments.tokens, arguments.microbatches, tokens_per_row=8
    )


def run_steps(pipeline, step_count):
    batches = itertools.islice(iterate_batches(pipeline.job, None, 0), step_count)
    return [create_entry(pipeline, decode_batch(batch)) for batch in batches]


def record_log(arguments, directory):
    activate_profile(len(os.sched_getaffinity(0)))
    manifest = build_manifest(create_job(arguments, arguments.stages))
    write_log(directory, manifest, run_steps(LocalPipeline(manifest.config), arguments.steps))


def serve_loop(arguments, stage_count, connection):
    """Run as many steps as `connection` requests, and reply with the executors' time per stage."""
    retain_freed_memory()
    job = replace(create_job(arguments, stage_count), compute_version=COMPUTE_VERSION)
    pipeline, durations_s = LocalPipeline(job), Counter()

    def run_timed(method, *values):
        start_time = time.perf_counter()
        result = method(*values)
        durations_s[PHASES[method.__name__]] += (time.perf_counter() - start_time) / stage_count
        return result

    for executor, name in itertools.product(pipeline.executors, PHASES):
        setattr(executor, name, functools.partial(run_timed, getattr(executor, name)))
    while step_count := connection.recv():
        durations_s.clear()
        run_steps(pipeline, step_count)
        connection.send((durations_s["passes"], durations_s["update"]))


class ReferenceLoops:
    def __init__(self, arguments, core_count):
        self.stages_per_core = arguments.stages / core_count
        self.pipeline_factor = (arguments.stages + arguments.microbatches - 1) / arguments.microbatches
        self.connections, self.processes = [], []
        stage_count = min(arguments.stages, max(3, arguments.stages // core_count))
        for _ in range(core_count):
            connection, child_end = multiprocessing.Pipe()
            process = multiprocessing.Process(
                target=serve_loop, args=(arguments, stage_count, child_end), daemon=True
            )
            process.start()
            self.connections.append(connection)
            self.processes.append(process)
        self.measure_bounds_s(WARM_UP_STEPS)

    def measure_bounds_s(self, step_count):
        """Return the mean work per core, the slowest core's work, and the chain."""
        for connection in self.connections:
            connection.send(step_count)
        replies = [connection.recv() for connection in self.connections]
        passes_s, update_s = map(statistics.mean, zip(*replies, strict=True))
        return (
            self.stages_per_core * (passes_s + update_s),
            self.stages_per_core * max(map(sum, replies)),
            self.pipeline_factor * passes_s + update_s,
        )

    def close(self):
        for connection, process in zip(self.connections, self.processes, strict=True):
            connection.send(0)
            process.join()


def measure_resident_bytes(pids):
    page_counts = (int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    return sum(page_counts) * resource.getpagesize()


def measure_steps(arguments, directory, core_count):
    loops, turns = ReferenceLoops(arguments, core_count), []
    start_time, start_step = 0.0, 0

    def record_progress(step, last_step):
        nonlocal start_time, start_step
        elapsed_s = time.perf_counter() - start_time
        # The last two steps overlap with the copy of the final images.
        if WARM_UP_STEPS < step <= last_step - 2:
            if elapsed_s < TURN_S and step < last_step - 2:
                return
            pids = [child.pid for child in multiprocessing.active_children() if child not in loops.processes]
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            elapsed_s = time.perf_counter() - start_time
            resident_bytes = measure_resident_bytes(["self", *pids])
            turns.append(
                (step - start_step, elapsed_s, *loops.measure_bounds_s(step - start_step), resident_bytes)
            )
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        start_time, start_step = time.perf_counter(), step

    replay_states(directory, core_count=core_count, on_progress=record_progress)
    loops.close()
    step_counts, durations_s, bounds_s, slowest_s, chains_s, resident_bytes = zip(*turns, strict=True)
    return {
        "cores": core_count,
        "step_ms": sum(durations_s) / sum(step_counts) * 1000,
        "bound_ms": sum(bounds_s) / sum(step_counts) * 1000,
        "ratio": sum(durations_s) / sum(bounds_s),
        "chain_ms": sum(chains_s) / sum(step_counts) * 1000,
        "core_spread": sum(slowest_s) / sum(bounds_s),
        "memory_growth": resident_bytes[-1] / resident_bytes[0],
    }


def measure_command_s(directory, core_count, *options):
    command = [Path(sys.executable).with_name("livestage"), "replay", directory, "--cores", str(core_count)]
    start_time = time.perf_counter()
    subprocess.run(
        [*command, "--output", directory / "output", *options], check=True, stdout=subprocess.DEVNULL
    )
    duration_s = time.perf_counter() - start_time
    (directory / "output").unlink()
    return duration_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"stages": 24, "width": 320, "tokens": 128, "microbatches": 16, "steps": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--cores", type=int, nargs="+", default=[4])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if arguments.steps < WARM_UP_STEPS + 3:
        parser.error(f"--steps is {arguments.steps}; expected at least {WARM_UP_STEPS + 3}")
    with tempfile.TemporaryDirectory() as directory:
        with multiprocessing.Pool(1) as pool:  # Keeps this process, which replay forks, small.
            pool.apply(record_log, (arguments, Path(directory)))
        for core_count in arguments.cores * arguments.repeats:
            figures = measure_steps(arguments, Path(directory), core_count)
            figures["command_s"] = measure_command_s(Path(directory), core_count)
            figures["fixed_s"] = measure_command_s(Path(directory), core_count, "--until-step", "0")
            print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
