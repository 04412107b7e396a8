"""Time one middle stage of a model through whole steps, phase by phase.

python -m benchmarks.stage_step --width 3232 --tokens 64 --microbatches 4
python -m benchmarks.stage_step --width 320 --tokens 256 --microbatches 16 --without deferred-gradients
"""

import argparse
import itertools
import json
import resource
import statistics
import time
from collections import defaultdict

import torch

from benchmarks.peers.launch import create_job
from benchmarks.peers.workload import BLOCK_BUILDERS, Workload
from livestage.compute import executor
from livestage.compute.model import load_model
from livestage.compute.numerics import _native, activate_profile
from livestage.compute.state import images, stage_state
from livestage.compute.step import gradients
from livestage.compute.tensors import encode_payload
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.storage.memory import retain_freed_memory

WARM_UP_STEPS = 2


def disable_optimization(name):
    """Restore the simpler design, to measure the optimization's own gain."""
    if name == "deferred-gradients":
        gradients._is_deferrable = lambda parameter: False
    elif name == "blockwise-adam":
        stage_state.is_blockwise_adam = lambda optimizer: False
    elif name == "image-pool":
        acquire = images.ImagePool.acquire
        images.ImagePool.acquire = lambda self, *arguments: acquire(images.ImagePool(), *arguments)


def measure_steps(arguments):
    activate_profile(arguments.cores)
    retain_freed_memory()  # As in an executor process.
    _native.select_kernel_form(arguments.form)
    workload = Workload(
        arguments.model, arguments.width, arguments.tokens, tokens_per_row=arguments.tokens_per_row
    )
    job = create_job(workload, arguments.microbatches, holder_count=2)
    stage = executor.TorchStageExecutor(job, 1, load_model(job))
    started = time.perf_counter()
    stage.prepare()
    stage.initialize()
    startup_s = time.perf_counter() - started
    stage.built.state.schedule_exchange.is_enabled = False  # No earlier stage sends its schedule.
    row_count = arguments.tokens // arguments.tokens_per_row
    values = torch.randn(row_count // arguments.microbatches, arguments.tokens_per_row, arguments.width)
    gradient, activation = encode_payload([values]), encode_payload([values.requires_grad_()])
    plan = StepPlan(arguments.microbatches, LossMode.WHOLE_BATCH, matmul_precision=arguments.precision)
    phases = defaultdict(list)
    fault_counts = []
    pinned = None
    for step in range(1, WARM_UP_STEPS + arguments.steps + 1):
        parent = stage.capture()
        pinned = pinned or parent  # One image stays referenced, as during a migration.
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        times = [time.perf_counter()]
        stage.begin_step(StepSpec(step, b"", row_count, plan), b"")
        for index in range(arguments.microbatches):
            stage.forward(index, activation)
        times.append(time.perf_counter())
        for index in range(arguments.microbatches):
            stage.backward(index, gradient)
        times.append(time.perf_counter())
        total = stage.finish_backward()
        times.append(time.perf_counter())
        stage.apply(total)
        times.append(time.perf_counter())
        if step > WARM_UP_STEPS:
            for name, (start, end) in zip(
                ("forward", "backward", "finish", "apply"), itertools.pairwise(times), strict=True
            ):
                phases[name].append(end - start)
            fault_counts.append(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - fault_count)
            phases["step"].append(times[-1] - times[0])
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    return {
        **{f"{name}_ms": round(statistics.median(values) * 1000, 2) for name, values in phases.items()},
        "max_step_ms": round(max(phases["step"]) * 1000, 2),
        "page_faults": round(statistics.mean(fault_counts)),
        "startup_s": round(startup_s, 2),
        "state_mb": round(len(parent.data) / 1e6),
        "peak_memory_over_state": round(peak_bytes / len(parent.data), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--width", type=int, default=320)
    parser.add_argument("--tokens", type=int, default=256)
    parser.add_argument("--tokens-per-row", type=int, default=16)
    parser.add_argument("--model", choices=BLOCK_BUILDERS, default="dense")
    parser.add_argument("--microbatches", type=int, default=16)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--precision", choices=["float32", "int8"], default="float32")
    parser.add_argument("--form", choices=_native.list_kernel_forms(), default=_native.list_kernel_forms()[0])
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--without", choices=["deferred-gradients", "blockwise-adam", "image-pool"])
    arguments = parser.parse_args()
    disable_optimization(arguments.without)
    print(json.dumps(measure_steps(arguments)))


if __name__ == "__main__":
    main()
