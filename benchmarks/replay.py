"""Time replay against its bound, and show that its memory does not follow the log's length.

    python -m benchmarks.replay --stages 24 --width 320 --tokens 128 --microbatches 16 --cores 4

The bound is the larger of all work divided by the cores, and one step's longest chain of dependent work.
The work is the executors' own time in plain loops, one per replay process, that run at the same time and
exchange nothing. So the bound includes what the cores lose to shared caches and memory.
"""

import argparse
import functools
import itertools
import json
import multiprocessing
import resource
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from livestage.compute.manifest import build_manifest
from livestage.forecasting.jobs import create_dense_job, iterate_batches
from livestage.protocol.batches import decode_batch
from livestage.replay import replay_states
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log

WARM_UP_STEPS = 3
PHASES = {"forward": "passes", "backward": "passes", "finish_backward": "update", "apply": "update"}


def create_job(arguments, stage_count):
    return create_dense_job(
        stage_count, arguments.width, arguments.tokens, arguments.microbatches, tokens_per_row=8
    )


def run_steps(pipeline, step_count):
    batches = itertools.islice(iterate_batches(pipeline.job, None, 0), step_count)
    return [create_entry(pipeline, decode_batch(batch)) for batch in batches]


def record_log(arguments, directory):
    job = create_job(arguments, arguments.stages)
    write_log(directory, build_manifest(job), run_steps(LocalPipeline(job), arguments.steps))


def measure_stage_times(arguments, stage_count):
    """Return the mean time per step and stage of the passes and of the update."""
    pipeline = LocalPipeline(create_job(arguments, stage_count))
    durations = defaultdict(float)

    def run_timed(method, *values):
        started = time.perf_counter()
        result = method(*values)
        if pipeline.step >= WARM_UP_STEPS:
            durations[PHASES[method.__name__]] += time.perf_counter() - started
        return result

    for executor, name in itertools.product(pipeline.executors, PHASES):
        setattr(executor, name, functools.partial(run_timed, getattr(executor, name)))
    run_steps(pipeline, arguments.steps)
    return [
        durations[phase] / (arguments.steps - WARM_UP_STEPS) / stage_count for phase in ("passes", "update")
    ]


def measure_bound(arguments, core_count):
    process_count = min(core_count, arguments.stages)
    with multiprocessing.Pool(process_count) as pool:
        stage_count = min(arguments.stages, max(3, arguments.stages // process_count))
        times = pool.starmap(measure_stage_times, [(arguments, stage_count)] * process_count)
    passes_s, update_s = map(statistics.mean, zip(*times, strict=True))
    chain_s = passes_s * (arguments.stages + arguments.microbatches - 1) / arguments.microbatches + update_s
    return max(arguments.stages * (passes_s + update_s) / core_count, chain_s)


def measure_resident_bytes():
    pids = ["self", *(child.pid for child in multiprocessing.active_children())]
    return (
        sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) * resource.getpagesize()
    )


def measure_replay(arguments, directory, core_count):
    times, resident_bytes = [time.perf_counter()], []

    def record_progress(step, last_step):
        times.append(time.perf_counter())
        resident_bytes.append(measure_resident_bytes())

    replay_states(directory, core_count=core_count, on_progress=record_progress)
    # The last step's reports wait behind the copy of the final images.
    step_s = (times[-2] - times[WARM_UP_STEPS]) / (arguments.steps - 1 - WARM_UP_STEPS)
    total_s = time.perf_counter() - times[0]
    bound_s = measure_bound(arguments, core_count)
    return {
        "cores": core_count,
        "step_ms": step_s * 1000,
        "bound_ms": bound_s * 1000,
        "ratio": step_s / bound_s,
        "total_s": total_s,
        "memory_growth": resident_bytes[-3] / resident_bytes[WARM_UP_STEPS],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"stages": 24, "width": 320, "tokens": 128, "microbatches": 16, "steps": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--cores", type=int, nargs="+", default=[4])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        with multiprocessing.Pool(1) as pool:  # Keeps this process, which replay forks, small.
            pool.apply(record_log, (arguments, Path(directory)))
        for core_count in arguments.cores:
            figures = measure_replay(arguments, Path(directory), core_count)
            print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
