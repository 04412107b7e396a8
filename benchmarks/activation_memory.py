"""Times the forward passes of a new holder whose shards grow and shrink, in a real executor process.

Two steps overlap, as under a backlog. See journal/full-size-stalls.md.
"""

import contextlib
import mmap
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import torch
import typer
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.compute.numerics import activate_profile
from livestage.compute.tensors import encode_payload
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.records import BatchRecord, Reduction, StepSpec
from livestage.protocol.schedule import get_shard_microbatches, plan_step

TOKENS_PER_ROW = 16
SMALL, LARGE = (19, 35, 35, 39), (39, 35, 35, 19)
LAYOUTS = (SMALL, SMALL, SMALL, LARGE, LARGE, SMALL, SMALL, LARGE, LARGE)
"""The holder computes shard 0."""


def run_forward_passes(executor: ProcessExecutor, spec: StepSpec, payload: bytes) -> float:
    """Return the mean seconds of a pass."""
    executor.begin_step(spec, b"")
    executor.select_shard(spec.step, 0)
    executor.begin_shard(0, b"")
    indexes, start_time = get_shard_microbatches(spec, 0), time.perf_counter()
    for index in indexes:
        executor.forward(index, payload)
    return (time.perf_counter() - start_time) / len(indexes)


def finish_step(executor: ProcessExecutor, spec: StepSpec, payload: bytes) -> None:
    executor.select_shard(spec.step, 0)
    for index in get_shard_microbatches(spec, 0):
        executor.backward(index, payload)
    pieces = [executor.compute_piece(index) for index in range(spec.slice_count)]
    executor.select_shard(spec.step, None)
    for index, piece in enumerate(pieces):
        executor.load_sum(index, executor.sum_pieces(index, [piece] * spec.shard_count))
    executor.apply(Reduction(1.0, 1.0))


def read_process_usage(template: ExecutorTemplate) -> tuple[int, int]:
    """Return the page faults of the executor's main thread, and the process's resident bytes."""
    (pid,) = Path(f"/proc/{template.pid}/task/{template.pid}/children").read_text().split()
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[7]), int(fields[21]) * mmap.PAGESIZE


def main(width: int = 2624, rows: int = 1024, cores: Annotated[int, typer.Option(min=1)] = 4) -> None:
    activate_profile(cores)
    job = replace(
        create_dense_job(3, width, TOKENS_PER_ROW, 1),
        microbatch_count=sum(SMALL),
        data_parallel_size="auto",
        holders_per_stage=10,
        gradient_bits=2,
        matmul_precision="int8",
        update_delay=1,
    )
    manifest = build_manifest(job)
    payload = encode_payload([torch.randn(rows // sum(SMALL), TOKENS_PER_ROW, width).requires_grad_()])
    with (
        contextlib.closing(ExecutorTemplate(manifest, cores)) as template,
        contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 1))) as executor,
    ):
        executor.initialize()
        time.sleep(5)  # A learner's images are prefaulted during its copy.
        previous = None
        for step, layout in enumerate(LAYOUTS, 1):
            spec = plan_step(manifest, BatchRecord(step, b"", rows, "", step), layout=layout)
            fault_count = read_process_usage(template)[0]
            pass_s, start_time = run_forward_passes(executor, spec, payload), time.perf_counter()
            if previous is not None:
                finish_step(executor, previous, payload)
            previous, rest_s = spec, time.perf_counter() - start_time
            total_count, resident_bytes = read_process_usage(template)
            print(
                f"step {step}: {layout[0]} passes of {pass_s * 1e3:.1f} ms, then {rest_s:.2f} s; "
                f"{total_count - fault_count} page faults, {resident_bytes / 1e6:.0f} MB resident"
            )


if __name__ == "__main__":
    typer.run(main)
