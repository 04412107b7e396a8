"""Times one holder's calls in a sharded step of the reference job, with and without an executor process.

The holder computes one shard of a middle stage, adds its share of the slices, and applies all sums.
"""

import argparse
import contextlib
import statistics
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from msgspec.structs import replace

from livestage.compute.executor_factory import create_stage_executor
from livestage.compute.manifest import build_manifest
from livestage.compute.numerics import activate_profile
from livestage.compute.tensors import encode_payload
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.records import BatchRecord, Reduction, StepSpec
from livestage.protocol.schedule import iterate_passes, plan_step
from livestage.protocol.state import StageExecutor
from livestage.storage.memory import retain_freed_memory

TOKENS_PER_ROW = 16
WARMUP_STEP_COUNT = 2


def measure_step(executor: StageExecutor, spec: StepSpec, payload: bytes) -> Counter[str]:
    """Return the nanoseconds spent in each method."""
    durations_ns: Counter[str] = Counter()

    def call_method(method: Callable[..., Any], *arguments: object) -> Any:
        start_ns = time.perf_counter_ns()
        result = method(*arguments)
        durations_ns[method.__name__] += time.perf_counter_ns() - start_ns
        return result

    call_method(executor.begin_step, spec, b"")
    call_method(executor.begin_shard, 0, b"")
    for is_forward, index in iterate_passes(spec):
        call_method(executor.forward if is_forward else executor.backward, index, payload)
    pieces = [call_method(executor.compute_piece, index) for index in range(spec.slice_count)]
    for index, piece in enumerate(pieces):
        arguments = index, [piece] * spec.shard_count
        is_own = index % spec.shard_count == 0
        total = call_method(executor.sum_pieces, *arguments) if is_own else executor.sum_pieces(*arguments)
        call_method(executor.load_sum, index, total)
    call_method(executor.apply, Reduction(1.0, 1.0))
    return durations_ns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "width": 2624,
        "rows": 256,
        "microbatches": 128,
        "shards": 4,
        "bits": 4,
        "cores": 4,
        "steps": 5,
        "update-delay": 0,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--precision", choices=["float32", "int8"], default="int8")
    options = parser.parse_args()
    activate_profile(options.cores)
    retain_freed_memory()
    job = replace(
        create_dense_job(3, options.width, TOKENS_PER_ROW, 1),
        microbatch_count=options.microbatches,
        data_parallel_size=options.shards,
        gradient_bits=options.bits,
        matmul_precision=options.precision,
        update_delay=options.update_delay,
    )
    manifest = build_manifest(job)
    shape = (options.rows // options.microbatches, TOKENS_PER_ROW, options.width)
    payload = encode_payload([torch.randn(shape).requires_grad_()])
    with (
        contextlib.closing(ExecutorTemplate(manifest, options.cores)) as template,
        contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 1))) as process_executor,
    ):
        if refusal := template.wait_for_refusal():
            parser.error(refusal)
        executors: list[StageExecutor] = [create_stage_executor(manifest, 1, False), process_executor]
        for executor in executors:
            executor.initialize()
        steps = range(1, 1 + WARMUP_STEP_COUNT + options.steps)
        specs = [plan_step(manifest, BatchRecord(step, b"", options.rows, "", step)) for step in steps]
        results = [[measure_step(executor, spec, payload) for executor in executors] for spec in specs]
    print(f"{specs[0].slice_count} slices; median ms per step, in this process and in an executor process")
    columns = list(zip(*results[WARMUP_STEP_COUNT:], strict=True))
    for name in results[0][0]:
        medians_ms = (statistics.median(item[name] for item in column) / 1e6 for column in columns)
        print(f"{name:>14}", *(f"{median_ms:8.1f}" for median_ms in medians_ms))


if __name__ == "__main__":
    main()
