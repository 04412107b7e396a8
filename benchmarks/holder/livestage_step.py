"""The step of a middle stage's holder, which computes one of four shards and never waits."""

from argparse import Namespace
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from benchmarks.holder import blocks
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.compute.model import Batch, ModuleModel, load_model
from livestage.compute.numerics import _native, activate_profile
from livestage.compute.state.images import ImagePool
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.batches import encode_batch
from livestage.protocol.digests import Buffer
from livestage.protocol.job import JobConfig
from livestage.protocol.records import LossMode, Reduction, StepPlan, StepSpec
from livestage.protocol.schedule import create_plan, iterate_passes

SHARD_COUNT = 4
TRIAL_WIDTH = 192
SETTINGS: dict[str, Any] = {
    "data_parallel_size": SHARD_COUNT,
    "gradient_bits": 2,
    "boundary_bits": 8,
    "matmul_precision": "int8",
}


class BlockModel(ModuleModel):
    source_modules = (__name__, blocks.__name__)

    def __init__(self, row_count: int, **options: Any) -> None:
        self.row_count, self.options = row_count, options

    def build_module(self) -> nn.Module:
        return blocks.BlockNetwork(**self.options)

    def create_example_batch(self) -> Batch:
        shape = (self.row_count, self.options["row_tokens"], blocks.FEATURE_COUNT)
        return {"values": np.random.default_rng(0).standard_normal(shape, np.float32)}

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        return batch["values"]

    def compute_loss(self, output: torch.Tensor, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        return (output - batch["values"]).square().mean()

    def compute_loss_weight(self, batch: Mapping[str, torch.Tensor]) -> float:
        return len(batch["values"])

    def create_optimizer(self, module: nn.Module) -> torch.optim.Optimizer:
        return torch.optim.AdamW(module.parameters(), lr=1e-5, fused=True)


def create_job(options: Namespace) -> JobConfig:
    """The example batch is one microbatch. A small model passes the trials, which add the job's last keys."""
    if options.family == "forecaster":
        job = create_dense_job(3, options.width, options.microbatch, 1, tokens_per_row=options.row)
        trial, model_options = create_dense_job(3, TRIAL_WIDTH, 64, 4), job.options
    else:
        model_options = {
            "family": options.family,
            "width": options.width,
            "layer_count": options.layers,
            "row_tokens": options.row,
            "dropout": options.dropout,
            "row_count": options.microbatch // options.row,
        }
        trial = JobConfig(
            name="blocks",
            model=f"{__name__}:BlockModel",
            stage_count=3,
            options=model_options | {"width": TRIAL_WIDTH, "row_tokens": 16, "row_count": 8},
            split_points=blocks.SPLIT_POINTS[options.family],
        )
    return replace(build_manifest(replace(trial, **SETTINGS)).config, options=model_options)


def record_payloads(job: JobConfig, stage: TorchStageExecutor, row_count: int) -> tuple[Buffer, Buffer]:
    """Return an activation and a gradient that `stage` receives."""
    stages = [TorchStageExecutor(job, 0), stage, TorchStageExecutor(job, 2)]
    batch = encode_batch(load_model(job).create_example_batch())
    plan = StepPlan(1, LossMode.WHOLE_BATCH, matmul_precision="int8", boundary_bits=8)
    for item in stages:
        item.initialize()
        item.begin_step(StepSpec(1, b"", row_count, plan), batch)
    activation = stages[0].forward(0, b"")
    stages[2].forward(0, stage.forward(0, activation))
    gradient = stages[2].backward(0, b"")
    for item in stages:
        item.abort_step()
    return activation, gradient


def create_step_function(options: Namespace, call_timed: Callable[..., Any]) -> Callable[[], bytes]:
    job = create_job(options)
    activate_profile(options.cores)
    _native.select_kernel_form(options.form or _native.list_kernel_forms()[0])
    stage = TorchStageExecutor(job, 1, image_pool=ImagePool(is_shared=True))
    activation, gradient = record_payloads(job, stage, options.microbatch // options.row)
    token_count = SHARD_COUNT * options.tokens
    row_count, microbatch_count = token_count // options.row, token_count // options.microbatch
    plan = create_plan(job, row_count, microbatch_count, LossMode.WHOLE_BATCH, len(stage.capture().data))

    spec, parent = StepSpec(1, b"", row_count, plan), stage.capture()

    def run_step() -> bytes:
        stage.load(parent)  # `activation` has the schedule of the first step.
        call_timed("forward", stage.begin_step, spec, b"")
        call_timed("forward", stage.begin_shard, 0, b"")
        for is_forward, index in iterate_passes(spec):
            if is_forward:
                call_timed("forward", stage.forward, index, activation)
            else:
                call_timed("backward", stage.backward, index, gradient)
        pieces = [call_timed("pieces", stage.compute_piece, index) for index in range(spec.slice_count)]
        for index, piece in enumerate(pieces):
            arguments = index, [piece] * SHARD_COUNT
            is_own = index % SHARD_COUNT == 0
            total = (
                call_timed("sums", stage.sum_pieces, *arguments) if is_own else stage.sum_pieces(*arguments)
            )
            call_timed("update", stage.load_sum, index, total)
        digest: bytes = call_timed("update", stage.apply, Reduction(1.0, 0.25))
        return digest

    return run_step
