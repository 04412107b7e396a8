"""Time the int8 products of a dense block's four linear layers, beside this machine's limits.

python -m benchmarks.int8_matmul --width 2624 --cores 4
"""

import argparse
import functools
import statistics
import time

import torch

from livestage.compute.numerics import _native, activate_profile, compute_squared_norm
from livestage.compute.numerics.int8 import QuantizedWeight, compute_parameter_gradients
from livestage.storage.memory import retain_freed_memory

FMA_ITERATION_COUNT = 2_000_000


def create_cases(width, token_counts):
    """Return each case's calls, its count of operations or bytes, and the unit of its rate."""
    weights = [
        torch.randn(outputs * width, inputs * width) for outputs, inputs in ((3, 1), (1, 1), (4, 1), (1, 4))
    ]
    layers = [(weight, QuantizedWeight(*weight.shape)) for weight in weights]
    targets = [torch.zeros_like(weight) for weight in weights]
    element_count = sum(map(torch.numel, weights))
    run_fma_loop = functools.partial(_native.run_fma_loop, FMA_ITERATION_COUNT)
    cases = {"float32 peak of one core": ([run_fma_loop], run_fma_loop(), "GOP/s")}

    def add_call(name, count, unit, *call):
        cases.setdefault(name, ([], count, unit))[0].append(functools.partial(*call))

    for (weight, quantized), target in zip(layers, targets, strict=True):
        add_call("read float32 weights", 4 * element_count, "GB/s", compute_squared_norm, weight)
        add_call("quantize weights", 6 * element_count, "GB/s", quantized.invalidate_rows)
        add_call("quantize weights", 6 * element_count, "GB/s", quantized.quantize_stale_rows, weight)
        for token_count in token_counts:
            gradients, inputs = (torch.randn(token_count, size) for size in weight.shape)
            calls = {
                "output": (quantized.compute_output, inputs, None),
                "input gradient": (quantized.compute_input_gradient, gradients),
                "weight gradient": (compute_parameter_gradients, [gradients], [inputs], target, False),
            }
            for name, call in calls.items():
                add_call(f"{name}, {token_count} tokens", 2 * element_count * token_count, "GOP/s", *call)
    return cases


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--tokens", type=int, nargs="+", default=[16, 32, 64, 2048])
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--form", choices=_native.list_kernel_forms(), default=_native.list_kernel_forms()[0])
    arguments = parser.parse_args()
    activate_profile(arguments.cores)
    retain_freed_memory()
    _native.select_kernel_form(arguments.form)
    cases = create_cases(arguments.width, arguments.tokens)
    durations = {name: [] for name in cases}
    for _ in range(arguments.repeats):
        for name, (calls, _, _) in cases.items():
            started = time.perf_counter()
            for call in calls:
                call()
            durations[name].append(time.perf_counter() - started)
    for name, (_, count, unit) in cases.items():
        best, median = min(durations[name]), statistics.median(durations[name])
        rate = count / best / 1e9
        print(f"{name:30} median {median * 1e3:7.2f} ms, best {best * 1e3:7.2f} ms = {rate:5.0f} {unit}")


if __name__ == "__main__":
    main()
