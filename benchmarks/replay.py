"""Time replay against its bound, and show that its memory does not follow the log's length.

    python -m benchmarks.replay --stages 24 --width 320 --tokens 128 --microbatches 16 --cores 4

The bound is the larger of two times, from the executors' own time in a loop with no processes, log or
checks: all work divided by the cores, and one step's longest chain of dependent work.
"""

import argparse
import itertools
import json
import multiprocessing
import resource
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import safetensors.numpy

from livestage.compute.manifest import build_manifest
from livestage.forecasting.jobs import create_dense_job, iterate_batches
from livestage.replay import replay_states
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log

WARM_UP_STEPS = 3


def record_log(job, step_count, directory):
    """Return the mean time per step and stage of the passes and of the update."""
    pipeline = LocalPipeline(job)
    durations = defaultdict(float)

    def add_timer(executor, name):
        method = getattr(executor, name)

        def run_timed(*arguments):
            started = time.perf_counter()
            result = method(*arguments)
            durations[name, pipeline.step] += time.perf_counter() - started
            return result

        setattr(executor, name, run_timed)

    for executor, name in itertools.product(
        pipeline.executors, ("forward", "backward", "finish_backward", "apply")
    ):
        add_timer(executor, name)
    batches = itertools.islice(iterate_batches(job, None, 0), step_count)
    write_log(
        directory, build_manifest(job), [create_entry(pipeline, safetensors.numpy.load(b)) for b in batches]
    )
    return [
        statistics.mean(
            sum(durations[name, step] for name in names) for step in range(WARM_UP_STEPS, step_count)
        )
        / job.stage_count
        for names in (("forward", "backward"), ("finish_backward", "apply"))
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"stages": 24, "width": 320, "tokens": 128, "microbatches": 16, "steps": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--cores", type=int, nargs="+", default=[4])
    arguments = parser.parse_args()
    stage_count, microbatch_count = arguments.stages, arguments.microbatches
    job = create_dense_job(stage_count, arguments.width, arguments.tokens, microbatch_count, tokens_per_row=8)
    with tempfile.TemporaryDirectory() as directory:
        passes_s, update_s = record_log(job, arguments.steps, Path(directory))
        chain_s = passes_s * (stage_count + microbatch_count - 1) / microbatch_count + update_s
        for core_count in arguments.cores:
            bound_s = max(stage_count * (passes_s + update_s) / core_count, chain_s)
            times, resident_bytes = [time.perf_counter()], []

            def record_progress(step, last_step, times=times, resident_bytes=resident_bytes):
                times.append(time.perf_counter())
                if step in (last_step // 2, last_step - 2):
                    resident_bytes.append(measure_resident_bytes())

            replay_states(Path(directory), core_count=core_count, on_progress=record_progress)
            step_s = (times[-1] - times[WARM_UP_STEPS]) / (arguments.steps - WARM_UP_STEPS)
            figures = {
                "cores": core_count,
                "step_ms": step_s * 1000,
                "bound_ms": bound_s * 1000,
                "ratio": step_s / bound_s,
                "total_s": time.perf_counter() - times[0],
                "memory_at_end_over_middle": resident_bytes[1] / resident_bytes[0],
            }
            print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


def measure_resident_bytes():
    pids = ["self", *(child.pid for child in multiprocessing.active_children())]
    return (
        sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) * resource.getpagesize()
    )


if __name__ == "__main__":
    main()
