"""Compares the native matrix product with stock PyTorch and with the core's measured FMA peak.

Each repeat starts one process per implementation, alternately. Weights rotate through `--working-set-mb`,
so with the default they come from memory, as in a large stage. Every native result is checked in float64.
"""

import argparse
import functools
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from typing import NamedTuple

import torch

SAMPLE_COUNT = 7
SAMPLE_DURATION_S = 0.01
MAX_WEIGHT_COUNT = 1024
MAX_RELATIVE_ERROR = 1e-5
MODEL_LAYERS = [
    (8, 320, 320),
    (16, 320, 1280),
    (16, 3232, 3232),
    (64, 1024, 4096),
    (64, 3232, 3232),
    (256, 1024, 1024),
    (256, 3232, 3232),
    (1024, 2048, 2048),
]


class Case(NamedTuple):
    """One of the three products of a linear layer."""

    kind: str
    token_count: int
    input_width: int
    output_width: int


class Result(NamedTuple):
    rate: float
    """GFLOP/s, including PyTorch's dispatch."""
    peak_rate: float
    """One core's FMA peak between the samples: a shared host's clock rate changes within seconds."""


def list_cases(seed: int, random_layer_count: int) -> list[Case]:
    generator = random.Random(seed)
    random_layers = [
        (round(2 ** generator.uniform(3, 10)), generator.randint(100, 3000), generator.randint(100, 3000))
        for _ in range(random_layer_count)
    ]
    kinds = ("forward", "input gradient", "weight gradient")
    return [Case(kind, *layer) for layer in MODEL_LAYERS + random_layers for kind in kinds]


def measure_rate(function: Callable[[], float], duration_s: float) -> float:
    """Return the GFLOP/s of calling `function`, which returns its operation count, for `duration_s`."""
    start = time.perf_counter()
    operation_count = function()
    while (elapsed_s := time.perf_counter() - start) < duration_s:
        operation_count += function()
    return 1e-9 * operation_count / elapsed_s


def measure_case(case: Case, working_set_bytes: int, run_fma_loop: Callable[[], float] | None) -> Result:
    inputs = torch.randn(case.token_count, case.input_width)
    gradients = torch.randn(case.token_count, case.output_width)
    weight = torch.randn(case.output_width, case.input_width)
    weight_count = min(MAX_WEIGHT_COUNT, max(1, working_set_bytes // weight.nbytes))
    operands = [
        {
            "forward": (inputs, copy.T, gradients),
            "input gradient": (gradients, copy, inputs),
            "weight gradient": (gradients.T, inputs, copy),
        }[case.kind]
        for copy in weight.repeat(weight_count, 1, 1)
    ]
    cycle = itertools.cycle(operands)

    def multiply_next() -> float:
        a, b, out = next(cycle)
        torch.mm(a, b, out=out)
        return 2 * case.token_count * weight.numel()

    multiply_next()
    rates, peak_rates = [], []
    for _ in range(SAMPLE_COUNT):
        rates.append(measure_rate(multiply_next, SAMPLE_DURATION_S))
        peak_rates.append(measure_rate(run_fma_loop, SAMPLE_DURATION_S) if run_fma_loop else 0)
    a, b, out = operands[0]
    expected = a.double().numpy() @ b.double().numpy()
    relative_error = abs(out.numpy() - expected).max() / abs(expected).max()
    if not relative_error < MAX_RELATIVE_ERROR:
        sys.exit(f"{case} has relative error {relative_error}")
    return Result(statistics.median(rates), statistics.median(peak_rates))


def measure_implementation(arguments: argparse.Namespace) -> list[Result]:
    run_fma_loop = None
    if arguments.implementation == "native":
        from livestage.compute.numerics import _native, activate_profile

        activate_profile(arguments.cores)
        _native.select_kernel_form(arguments.form or _native.list_kernel_forms()[0])
        run_fma_loop = functools.partial(_native.run_fma_loop, 100_000)
    else:
        torch.set_num_threads(arguments.cores)
    cases = list_cases(arguments.seed, arguments.random_layers)
    return [measure_case(case, arguments.working_set_mb * 10**6, run_fma_loop) for case in cases]


def run_process(implementation: str) -> list[Result]:
    command = [sys.executable, *sys.argv, "--implementation", implementation]
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}  # NumPy's idle threads would spin.
    return [Result(*values) for values in json.loads(subprocess.check_output(command, env=environment))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--form", choices=["avx512", "avx2", "portable"])
    parser.add_argument("--seed", type=int, default=0, help="draws the random layers")
    parser.add_argument("--random-layers", type=int, default=4)
    parser.add_argument("--working-set-mb", type=int, default=200)
    parser.add_argument("--implementation", choices=["native", "stock"], help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.implementation:
        print(json.dumps(measure_implementation(arguments)))
        return

    runs = [(run_process("native"), run_process("stock")) for _ in range(arguments.repeats)]
    peaks = [result.peak_rate for native_results, _ in runs for result in native_results]
    print(
        f"FMA peak of one core: {statistics.median(peaks):.0f} GFLOP/s ({min(peaks):.0f} to {max(peaks):.0f})"
    )
    print("Median (worst) GFLOP/s of the repeats:\n")
    print(
        "| Tokens | Layer | Product | Native | PyTorch | Ratio | Of peak | Weight GB/s |\n" + "|---" * 8 + "|"
    )
    for index, case in enumerate(list_cases(arguments.seed, arguments.random_layers)):
        native_rates, stock_rates = ([run[side][index].rate for run in runs] for side in (0, 1))
        peak_share = statistics.median(run[0][index].rate / run[0][index].peak_rate for run in runs)
        native, stock = statistics.median(native_rates), statistics.median(stock_rates)
        print(
            f"| {case.token_count} | {case.input_width} to {case.output_width} | {case.kind} "
            f"| {native:.0f} ({min(native_rates):.0f}) | {stock:.0f} ({min(stock_rates):.0f}) "
            f"| {native / stock:.1f} | {peak_share / arguments.cores:.0%} "
            f"| {2 * native / case.token_count:.0f} |"
        )


if __name__ == "__main__":
    main()
