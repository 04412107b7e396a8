"""Measure what the executor process adds to a step of one middle stage, and the time to replace it.

python benchmarks/executor_process.py --state-mb 15 --activation-mb 0.16
python benchmarks/executor_process.py --state-mb 1500 --activation-mb 16 --steps 10

The forms take turns at each step, and their state digests must agree. `thread` runs the model on a lane
thread, as version 0.1 did. `process` calls the executor process from that thread. `loop` calls it without
the thread, which bounds what a non-blocking interface could save.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from sized_stage import create_payloads

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.forecasting.jobs import create_sized_job
from livestage.forecasting.options import get_forecaster_options
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.storage.memory import retain_freed_memory
from livestage.transport.environment import run_event_loop

WARM_UP_STEPS = 3


def list_children(pid):
    children = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == pid:
                children.append(int(path.parent.name))
    return children


def read_cpu_s(pids):
    """Add this process's CPU time to that of `pids`. The clock ids are those of `clock_getcpuclockid`."""
    return time.process_time() + sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


async def run_step(executor, lane, spec, payloads):
    async def call_method(method, *arguments):
        if lane is None:
            return method(*arguments)
        return await asyncio.get_running_loop().run_in_executor(lane, method, *arguments)

    await call_method(executor.begin_step, spec, b"")
    for direction, method in enumerate((executor.forward, executor.backward)):
        for index, pair in enumerate(payloads):
            await call_method(method, index, pair[direction])
    return await call_method(executor.apply, await call_method(executor.finish_backward))


async def measure_forms(job, template, step_count):
    options, lane = get_forecaster_options(job), ThreadPoolExecutor(1)
    plan = StepPlan(min(job.microbatch_count, options.batch_rows), LossMode.WHOLE_BATCH)
    payloads = create_payloads(options, plan.microbatch_count)
    forms = {
        "thread": (TorchStageExecutor(job, 1), lane),
        "process": (ProcessExecutor(partial(ExecutorProcess, template, 1)), lane),
        "loop": (ProcessExecutor(partial(ExecutorProcess, template, 1)), None),
    }
    for executor, _ in forms.values():
        executor.prepare()
        executor.initialize()
    pids, samples = list_children(template.pid), defaultdict(list)
    for step in range(1, WARM_UP_STEPS + step_count + 1):
        digests = set()
        for name, (executor, form_lane) in forms.items():
            start_cpu_s, start_time = read_cpu_s(pids), time.monotonic()
            digests.add(
                await run_step(executor, form_lane, StepSpec(step, b"", options.batch_rows, plan), payloads)
            )
            if step > WARM_UP_STEPS:
                samples[f"{name}_step_ms"].append(time.monotonic() - start_time)
                samples[f"{name}_cpu_ms"].append(read_cpu_s(pids) - start_cpu_s)
        assert len(digests) == 1
    for _ in range(3):
        image, start_time = executor.capture(), time.monotonic()
        executor.interrupt()
        executor.load(image)
        samples["replacement_ms"].append(time.monotonic() - start_time)
    medians = {name: round(statistics.median(values) * 1000, 2) for name, values in samples.items()}
    return {"microbatch_count": plan.microbatch_count, **medians}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--state-mb", type=float, default=15)
    parser.add_argument("--activation-mb", type=float, default=0.16)
    parser.add_argument("--steps", type=int, default=200)
    arguments = parser.parse_args()
    retain_freed_memory()
    job = create_sized_job(3, int(arguments.state_mb * 1e6), int(arguments.activation_mb * 1e6), 2)
    manifest = build_manifest(job)
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        print(json.dumps(run_event_loop(measure_forms(manifest.config, template, arguments.steps))))


if __name__ == "__main__":
    main()
