"""Time the stage of `benchmarks.stage_step` in stock PyTorch, which neither hashes nor keeps a version.

python -m benchmarks.peers.stock_stage --width 2624 --tokens 2048 --microbatches 32 --cores 4 --bfloat16
"""

import argparse
import json
import statistics
import time

import torch

from benchmarks.peers.workload import BLOCK_BUILDERS, Workload, build_stage, create_optimizer
from livestage.storage.memory import retain_freed_memory

WARM_UP_STEPS = 2


def measure_steps(arguments):
    torch.set_num_threads(arguments.cores)
    retain_freed_memory()
    workload = Workload(arguments.model, arguments.width, arguments.tokens)
    module = build_stage(workload, 1, workload.stage_count)
    optimizer = create_optimizer(workload, module.parameters())
    values = torch.randn(
        workload.row_count // arguments.microbatches, workload.tokens_per_row, workload.width
    )
    durations = []
    for _ in range(WARM_UP_STEPS + arguments.steps):
        started = time.perf_counter()
        with torch.autocast("cpu", enabled=arguments.bfloat16):  # One region casts each weight once.
            outputs = [module(values.clone().requires_grad_()) for _ in range(arguments.microbatches)]
        for output in outputs:
            output.backward(values)
        optimizer.step()
        optimizer.zero_grad()
        durations.append(time.perf_counter() - started)
    return {"step_ms": round(statistics.median(durations[WARM_UP_STEPS:]) * 1000, 2)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--width", type=int, default=320)
    parser.add_argument("--tokens", type=int, default=256)
    parser.add_argument("--model", choices=BLOCK_BUILDERS, default="dense")
    parser.add_argument("--microbatches", type=int, default=16)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--bfloat16", action="store_true", help="run the forward passes under autocast")
    print(json.dumps(measure_steps(parser.parse_args())))


if __name__ == "__main__":
    main()
