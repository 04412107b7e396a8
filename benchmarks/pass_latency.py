"""Time single passes of the reference stage, with idle gaps between them as in a pipeline.

taskset -c 0-3 python -m benchmarks.pass_latency --tokens 32 --gap-ms 5
"""

import argparse
import json
import resource
import statistics
import time

import torch

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.numerics import activate_profile
from livestage.compute.tensors import encode_gradients, encode_payload
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.digests import compute_digest
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.storage.memory import retain_freed_memory

TOKENS_PER_ROW = 16


def create_stage(arguments):
    activate_profile(arguments.cores)
    retain_freed_memory()  # As in an executor process.
    token_count = arguments.tokens * arguments.microbatches
    stage = TorchStageExecutor(create_dense_job(3, arguments.width, token_count, arguments.microbatches), 1)
    stage.initialize()
    return stage


def measure_step(stage, arguments):
    """Return the duration of each pass in ms by direction, and the digest of the outputs."""
    torch.manual_seed(0)
    count, values = arguments.microbatches, torch.randn(arguments.tokens, arguments.width)
    values = values.view(-1, TOKENS_PER_ROW, arguments.width).requires_grad_()
    bits = arguments.boundary_bits
    payloads = {"forward": encode_payload([values], bits=bits), "backward": encode_gradients([values], bits)}
    plan = StepPlan(count, LossMode.WHOLE_BATCH, matmul_precision=arguments.precision, boundary_bits=bits)
    stage.begin_step(StepSpec(1, b"", len(values) * count, plan), b"")
    durations, digests = {name: [] for name in payloads}, []
    for name, payload in payloads.items():
        for index in range(count):
            time.sleep(arguments.gap_ms / 1000)
            start_time = time.perf_counter()
            output = getattr(stage, name)(index, payload)
            durations[name].append((time.perf_counter() - start_time) * 1000)
            digests.append(compute_digest(output))
    stage.abort_step()
    return durations, compute_digest(b"".join(digests)).hex()[:8]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--tokens", type=int, default=32, help="of one microbatch")
    parser.add_argument("--microbatches", type=int, default=16)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--precision", choices=["float32", "int8"], default="int8")
    parser.add_argument("--boundary-bits", type=int, default=16)
    parser.add_argument("--gap-ms", type=float, default=5)
    parser.add_argument("--steps", type=int, default=10)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    stage = create_stage(arguments)
    _, digest = measure_step(stage, arguments)
    initial_fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    steps = [measure_step(stage, arguments)[0] for _ in range(arguments.steps)]
    fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt - initial_fault_count
    result = {"digest": digest, "page_faults_per_step": fault_count // arguments.steps}
    for name in steps[0]:
        values = [value for step in steps for value in step[name]]
        summary = {"min": min(values), "median": statistics.median(values), "mean": statistics.mean(values)}
        result[f"{name}_ms"] = {key: round(value, 2) for key, value in summary.items()}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
