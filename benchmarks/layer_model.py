"""A family of `benchmarks.layers` as a job. The stock process must not import this module."""

from collections.abc import Callable, Mapping

import numpy as np
import torch
from torch import nn

from benchmarks.layers import FAMILIES, LENGTH, ROW_COUNT, WIDTH
from livestage.compute.check.trial import ExampleStep, complete_gradients, run_stage_passes
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import Batch, PipelineModel
from livestage.protocol.job import JobConfig


class LayerModel(PipelineModel):
    source_modules = (__name__,)

    def __init__(self, family: str) -> None:
        self.family = family

    def build_stage(self, stage: int, stage_count: int) -> nn.Module:
        return FAMILIES[self.family]()

    def create_example_batch(self) -> Batch:
        return {"values": np.random.default_rng(0).standard_normal((ROW_COUNT, LENGTH, WIDTH), np.float32)}

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        return batch["values"]

    def compute_loss(self, output: torch.Tensor, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        return output.square().mean()


def create_step_function(family: str) -> Callable[[], object]:
    """The step has one stage and the default microbatch count, and includes the guards and the digest."""
    config = JobConfig(
        name="layers",
        model=f"{__name__}:LayerModel",
        stage_count=1,
        fused_recurrence=True,
        options={"family": family},
    )
    executor = TorchStageExecutor(config, 0)
    executor.initialize()
    example = ExampleStep.create(LayerModel(family).create_example_batch(), config.microbatch_count)
    inputs = [b""] * config.microbatch_count
    return lambda: executor.apply(complete_gradients(executor, run_stage_passes(executor, example, inputs)))
