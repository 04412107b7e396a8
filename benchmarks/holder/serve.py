"""Runs one step for each line of standard input, and prints its parts' seconds as a line of JSON."""

import argparse
import json
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from livestage.storage.memory import retain_freed_memory


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", help="forecaster, or a key of blocks.SPLIT_POINTS")
    parser.add_argument("--stock", action="store_true", help="use stock PyTorch with bfloat16 autocast")
    parser.add_argument("--form", help="a kernel form, such as avx2")
    parser.add_argument("--dropout", type=float, default=0.0)
    defaults = {"width": 2624, "layers": 1, "tokens": 2048, "microbatch": 64, "row": 16, "cores": 4}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def create_stock_step(options: argparse.Namespace, call_timed: Callable[..., Any]) -> Callable[[], bytes]:
    """The process must not import `livestage.compute`, which limits PyTorch to AVX2."""
    import torch

    from benchmarks.holder.blocks import BlockNetwork

    torch.set_num_threads(options.cores)
    network = BlockNetwork(options.family, options.width, options.layers, options.row, options.dropout)
    optimizer = torch.optim.AdamW(network.blocks.parameters(), lr=1e-5, fused=True)
    values, gradient = torch.randn(2, options.microbatch // options.row, options.row, options.width)

    def run_step() -> bytes:
        with torch.autocast("cpu", torch.bfloat16):
            outputs = [
                call_timed("forward", network.run_blocks, values.clone().requires_grad_())
                for _ in range(options.tokens // options.microbatch)
            ]
        while outputs:
            call_timed("backward", outputs.pop(0).backward, gradient)
        call_timed("update", optimizer.step)
        call_timed("update", optimizer.zero_grad)
        return b""

    return run_step


def main() -> None:
    options, durations_s = parse_options(), defaultdict[str, float](float)
    read_clock = time.perf_counter  # A step's guards replace the module's attribute.

    def call_timed(name: str, function: Callable[..., Any], *arguments: object) -> Any:
        start_time = read_clock()
        result = function(*arguments)
        durations_s[name] += read_clock() - start_time
        return result

    retain_freed_memory()
    if options.stock:
        run_step = create_stock_step(options, call_timed)
    else:
        import livestage.compute  # noqa: F401
        from benchmarks.holder.livestage_step import create_step_function

        run_step = create_step_function(options, call_timed)
    for _ in sys.stdin:
        durations_s.clear()
        digest = run_step()
        print(json.dumps([digest.hex()[:8], {"step": sum(durations_s.values()), **durations_s}]), flush=True)


if __name__ == "__main__":
    main()
