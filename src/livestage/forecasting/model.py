"""The built-in traffic forecaster: a patch transformer on windows of one series at a time.

An edit of its `source_modules` does not change its code digest, so it must keep the bits of released jobs.
"""

from collections.abc import Mapping
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn

from livestage.compute.model import Batch, LayerFactory, PipelineModel, Tensors, split_sequential
from livestage.forecasting.layers import DenseBlock, ExpertBlock, ForecastHead, PatchEmbedding
from livestage.forecasting.options import parse_options
from livestage.forecasting.windows import build_window_batch
from livestage.protocol.errors import InvalidInputError


class TrafficForecaster(PipelineModel):
    """Takes the fields of `ForecasterOptions`. `windows.build_window_batch` defines its batches."""

    source_modules = tuple(f"livestage.forecasting.{name}" for name in ("layers", "model", "options"))

    def __init__(self, **options: Any) -> None:
        self.options = parse_options(options)

    def build_stage(self, stage: int, stage_count: int) -> nn.Module:
        options = self.options
        if stage_count > options.block_count:
            raise InvalidInputError(
                f"stage_count is {stage_count}, but options.block_count is {options.block_count}; "
                "every stage needs a block"
            )
        layers: dict[str, LayerFactory] = {
            "embedding": partial(
                PatchEmbedding, options.patch_count, options.patch_length, options.width, options.log_scale
            ),
            **{f"block{index}": partial(self._build_block, index) for index in range(options.block_count)},
            "head": partial(ForecastHead, options.patch_count, options.width, options.horizon),
        }
        boundaries = [1 + index * options.block_count // stage_count for index in range(1, stage_count)]
        return split_sequential(layers, stage, stage_count, boundaries)

    def create_example_batch(self) -> Batch:
        shape = (self.options.batch_rows, self.options.context_length + self.options.horizon)
        windows = np.random.default_rng(0).integers(1, 1000, shape).astype(np.float64)
        return build_window_batch(windows, np.ones(shape, bool), self.options)

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> Tensors:
        return batch["history"] if self.options.expert_count == 1 else (batch["history"], batch["expert"])

    def compute_loss(self, output: Any, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        loss: torch.Tensor = ((output - batch["target"]).abs() * batch["is_observed"]).mean()
        return loss

    def create_optimizer(self, module: nn.Module) -> torch.optim.Optimizer:
        return torch.optim.AdamW(
            [parameter for parameter in module.parameters() if parameter.requires_grad],
            lr=self.options.learning_rate,
            betas=(0.9, 0.98),
            weight_decay=self.options.weight_decay,
            fused=True,
        )

    def create_scheduler(self, optimizer: torch.optim.Optimizer) -> torch.optim.lr_scheduler.LRScheduler:
        options = self.options

        def get_ratio(update_count: int) -> float:
            warmup = min(1.0, (update_count + 1) / options.warmup_steps)
            return warmup * max(options.final_learning_rate_ratio, 1 - update_count / options.decay_steps)

        return torch.optim.lr_scheduler.LambdaLR(optimizer, get_ratio)

    def _build_block(self, index: int) -> nn.Module:
        options = self.options
        # The scale keeps the variance of the residual stream independent of block_count.
        output_scale = options.block_count**-0.5
        sizes = (options.width, options.attention_width, options.get_hidden_width(index), output_scale)
        block = DenseBlock(*sizes) if options.expert_count == 1 else ExpertBlock(*sizes, options.expert_count)
        block.feed_forward.requires_grad_(not options.freeze_feed_forward)
        return block
