"""Times each layer family on one core: in stock PyTorch, under the numerics profile, and as a whole step.

python -m benchmarks.layers [FAMILY...]

Stock PyTorch and the profile need separate processes, which alternate. Each figure is the shortest CPU time.
"""

import argparse
import multiprocessing
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import torch
from torch import nn

ROW_COUNT, LENGTH, WIDTH = 32, 96, 64
_REPETITION_COUNT = 8


class Recurrent(nn.Module):
    def __init__(self, layer_type: Callable[..., nn.Module]) -> None:
        super().__init__()
        self.layer = layer_type(WIDTH, 2 * WIDTH, num_layers=2, batch_first=True)

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        output: torch.Tensor = self.layer(values)[0]
        return output


def _repeat_layer(create_layer: Callable[[], nn.Module], activation: type[nn.Module]) -> nn.Sequential:
    return nn.Sequential(*(layer for _ in range(4) for layer in (create_layer(), activation())))


def _create_image_network(group_count: int) -> nn.Module:
    layers = _repeat_layer(lambda: nn.Conv2d(LENGTH, LENGTH, 3, padding=1, groups=group_count), nn.ReLU)
    return nn.Sequential(nn.Unflatten(2, (8, WIDTH // 8)), layers)


FAMILIES: dict[str, Callable[[], nn.Module]] = {
    "linear": lambda: _repeat_layer(lambda: nn.Linear(WIDTH, WIDTH), nn.GELU),
    "linear_tanh": lambda: _repeat_layer(lambda: nn.Linear(WIDTH, WIDTH), nn.Tanh),
    "layer_norm": lambda: _repeat_layer(lambda: nn.LayerNorm(WIDTH), nn.SiLU),
    "transformer": lambda: nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, dropout=0, batch_first=True),
    "lstm": lambda: Recurrent(nn.LSTM),
    "gru": lambda: Recurrent(nn.GRU),
    "conv1d": lambda: _repeat_layer(lambda: nn.Conv1d(LENGTH, LENGTH, 5, padding=2), nn.ReLU),
    "conv1d_dilated": lambda: _repeat_layer(lambda: nn.Conv1d(LENGTH, LENGTH, 3, 1, 4, dilation=4), nn.ReLU),
    "conv2d": lambda: _create_image_network(1),
    "conv2d_depthwise": lambda: _create_image_network(LENGTH),
}


def measure_call_ms(function: Callable[[], object]) -> float:
    durations_s = []
    for _ in range(_REPETITION_COUNT):
        start_time = time.process_time()
        function()
        durations_s.append(time.process_time() - start_time)
    return 1000 * min(durations_s)


def measure_family(family: str, is_stock: bool) -> tuple[float, float]:
    """Return the milliseconds of the passes alone, and of a step with AdamW."""
    from livestage.storage.memory import retain_freed_memory

    retain_freed_memory()  # As an executor does. Stock PyTorch gains from it too.
    torch.set_num_threads(1)
    if is_stock:
        module = FAMILIES[family]()
    else:
        from benchmarks.layer_model import create_step_function
        from livestage.compute.step.recurrence import fuse_recurrent_layers

        step_ms = measure_call_ms(create_step_function(family))
        fuse_recurrent_layers(module := FAMILIES[family]())
    optimizer, values = torch.optim.AdamW(module.parameters()), torch.randn(ROW_COUNT, LENGTH, WIDTH)

    def run_passes() -> None:
        module.zero_grad()
        module(values).square().mean().backward()

    def run_step() -> None:
        run_passes()
        optimizer.step()

    return measure_call_ms(run_passes), measure_call_ms(run_step) if is_stock else step_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("families", nargs="*", default=list(FAMILIES), help=", ".join(FAMILIES))
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    print(f"{'ms':<18}{'stock passes':>14}{'profile passes':>16}{'stock step':>12}{'livestage step':>16}")
    with ProcessPoolExecutor(1, context) as stock, ProcessPoolExecutor(1, context) as profile:
        for family in arguments.families:
            rounds = [
                stock.submit(measure_family, family, True).result()
                + profile.submit(measure_family, family, False).result()
                for _ in range(arguments.rounds)
            ]
            stock_passes, stock_step, passes, step = map(min, zip(*rounds, strict=True))
            print(
                f"{family:<18}{stock_passes:>14.1f}{passes:>16.1f}{stock_step:>12.1f}{step:>16.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
