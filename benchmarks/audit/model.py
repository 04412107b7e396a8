"""The built-in forecaster, except that a marked batch raises, hangs or kills the executor process."""

import os
import signal
import time
from collections.abc import Mapping
from typing import Any

import torch

from livestage.compute.model import Tensors
from livestage.forecasting.model import TrafficForecaster
from livestage.protocol.batches import decode_batch, encode_batch

FAULTY_MODEL = f"{__name__}:FaultyForecaster"
SHARDED_FAULTY_MODEL = f"{__name__}:ShardedFaultyForecaster"
MARKERS = {"raise": -7001.0, "kill": -7002.0, "hang": -7003.0}
"""The first element of `history` triggers the fault in the first stage, and that of `target` in the last."""


class FaultyForecaster(TrafficForecaster):
    source_modules = (*TrafficForecaster.source_modules, __name__)
    allows_microbatch_effects = True
    """`get_inputs` reads the marker into Python, and no result depends on it."""

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> Tensors:
        _trigger_fault(batch["history"])
        return super().get_inputs(batch)

    def compute_loss(self, output: Any, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        _trigger_fault(batch["target"])
        return super().compute_loss(output, batch)


class ShardedFaultyForecaster(FaultyForecaster):
    def compute_loss_weight(self, batch: Mapping[str, torch.Tensor]) -> float:
        return len(batch["target"])


def mark_batch(payload: bytes, kind: str, is_first_stage: bool) -> bytes:
    arrays = {name: array.copy() for name, array in decode_batch(payload).items()}
    arrays["history" if is_first_stage else "target"].flat[0] = MARKERS[kind]
    return encode_batch(arrays)


def _trigger_fault(tensor: torch.Tensor) -> None:
    marker = float(tensor.flatten()[0])
    if marker == MARKERS["raise"]:
        raise ValueError(f"the batch has the marker {marker}")
    if marker == MARKERS["kill"]:
        os.kill(os.getpid(), signal.SIGKILL)
    while marker == MARKERS["hang"]:
        time.sleep(1.0)
