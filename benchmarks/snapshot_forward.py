"""Times a snapshot's forward passes with float32 and int8 products, against stock PyTorch in bfloat16.

Each variant runs in a process of its own, since importing livestage changes PyTorch's kernels.
"""

import argparse
import importlib.util
import os
import subprocess
import sys
import tempfile
import time
from collections import OrderedDict
from pathlib import Path

import numpy as np

VARIANTS = ("stock-float32", "stock-bfloat16", "float32", "int8")
PATCH_COUNT, PATCH_LENGTH, HORIZON = 16, 8, 12
STOCK_BATCH_ROWS = (16, 64, 256)
"""Stock PyTorch gets the fastest of these."""


def build_stock_module(width, block_count):
    """Load the layers by their path, which does not import the package."""
    import torch

    path = Path(__file__).parents[1] / "src" / "livestage" / "forecasting" / "layers.py"
    layers = importlib.util.module_from_spec(spec := importlib.util.spec_from_file_location("layers", path))
    spec.loader.exec_module(layers)
    torch.manual_seed(0)
    blocks = {
        f"block{index}": layers.DenseBlock(width, width, 4 * width, block_count**-0.5)
        for index in range(block_count)
    }
    embedding = layers.PatchEmbedding(PATCH_COUNT, PATCH_LENGTH, width, False)
    head = layers.ForecastHead(PATCH_COUNT, width, HORIZON)
    return torch.nn.Sequential(OrderedDict(embedding=embedding, **blocks, head=head)).eval()


def time_stock_module(arguments, history):
    import safetensors.torch
    import torch

    torch.set_num_threads(len(os.sched_getaffinity(0)))
    module = build_stock_module(arguments.width, arguments.blocks)
    if not arguments.snapshot.exists():
        safetensors.torch.save_file(module.state_dict(), arguments.snapshot)
    dtype = getattr(torch, arguments.variant.removeprefix("stock-"))
    module, inputs, durations_s = module.to(dtype), torch.tensor(history).to(dtype), []
    with torch.inference_mode():
        for row_count in STOCK_BATCH_ROWS:
            module(inputs[:row_count])
            start_time = time.perf_counter()
            for rows in inputs.split(row_count):
                module(rows)
            durations_s.append(time.perf_counter() - start_time)
    return min(durations_s)


def time_snapshot(arguments, history):
    from livestage.forecasting.evaluation import load_forecaster
    from livestage.forecasting.forecast import iterate_forecasts
    from livestage.forecasting.series import Series

    forecaster = load_forecaster(arguments.snapshot, None, arguments.variant)
    all_series = [Series("", np.arange(len(values)), values, None) for values in history]
    list(iterate_forecasts(forecaster, all_series[:256]))
    start_time = time.perf_counter()
    list(iterate_forecasts(forecaster, all_series))
    return time.perf_counter() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=2624)
    parser.add_argument("--blocks", type=int, default=2)
    parser.add_argument("--series", type=int, default=1024)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS[1:])
    parser.add_argument("--variant", choices=VARIANTS, help=argparse.SUPPRESS)
    parser.add_argument("--snapshot", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.variant is not None:
        history = np.random.default_rng(0).normal(size=(arguments.series, PATCH_COUNT * PATCH_LENGTH))
        duration_s = (time_stock_module if "stock" in arguments.variant else time_snapshot)(
            arguments, history
        )
        operation_count = 24 * arguments.width**2 * arguments.blocks * PATCH_COUNT * arguments.series
        rates = (
            f"{arguments.series / duration_s:.1f} series/s, {operation_count / duration_s / 1e9:.0f} GOP/s"
        )
        print(f"{arguments.variant}: {rates}")
        return
    with tempfile.TemporaryDirectory() as directory:  # The first stock variant writes the snapshot.
        for variant in arguments.variants * arguments.rounds:
            options = ["--variant", variant, "--snapshot", f"{directory}/snapshot.safetensors"]
            subprocess.run([sys.executable, *sys.argv, *options], check=True)


if __name__ == "__main__":
    main()
