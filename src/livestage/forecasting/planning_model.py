"""The built-in forecaster of a job whose options have a key of `Planning`."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec
import torch
from torch import nn
from torch.nn import functional

from livestage.compute.model import Batch, Metrics, Tensors
from livestage.forecasting.layers import (
    POSITION_STANDARD_DEVIATION,
    ExpertTensors,
    ForecastHead,
    PatchEmbedding,
)
from livestage.forecasting.losses import compute_pinball_loss, compute_window_metrics
from livestage.forecasting.model import TrafficForecaster
from livestage.forecasting.options import ForecasterOptions
from livestage.forecasting.planning_options import Planning, parse_forecaster_options
from livestage.forecasting.windows import create_example_windows, get_planning
from livestage.protocol.errors import InvalidInputError

SETTINGS_NAME = "embedding.planning"
SETTINGS_BYTES = 4096
"""A constant size lets `livestage update` change `time_zone` and `holidays_file`."""


def count_tokens(options: ForecasterOptions) -> int:
    """With covariates, the horizon has tokens too. They take its covariates to the later stages."""
    has_covariates = get_planning(options).covariate_count > 0
    return options.patch_count + has_covariates * math.ceil(options.horizon / options.patch_length)


def decode_settings(weights: Mapping[str, torch.Tensor]) -> Planning:
    return msgspec.json.decode(weights[SETTINGS_NAME].numpy().tobytes(), type=Planning)


class PlanningEmbedding(PatchEmbedding):
    """Adds each patch's covariates to its token."""

    def __init__(self, options: ForecasterOptions) -> None:
        super().__init__(options.patch_count, options.patch_length, options.width, options.log_scale)
        planning = get_planning(options)
        settings = msgspec.json.encode(planning).ljust(SETTINGS_BYTES)
        self.register_buffer("planning", torch.tensor(list(settings), dtype=torch.uint8))
        self.has_covariates = planning.covariate_count > 0
        if self.has_covariates:
            shape = (count_tokens(options) - options.patch_count, options.width)
            self.horizon_positions = nn.Parameter(torch.randn(shape) * POSITION_STANDARD_DEVIATION)
            self.covariate_projection = nn.Linear(
                options.patch_length * planning.covariate_count, options.width, bias=False
            )

    def forward(self, history: torch.Tensor, *inputs: torch.Tensor) -> torch.Tensor | ExpertTensors:  # type: ignore[override]
        """`inputs` are the covariates and the experts, as far as the model has them."""
        hidden = super().forward(history)
        assert isinstance(hidden, torch.Tensor)
        if self.has_covariates:
            hidden = torch.cat([hidden, self.horizon_positions.expand(len(hidden), -1, -1)], dim=1)
            padding = hidden.shape[1] * self.projection.in_features - inputs[0].shape[1]
            patches = functional.pad(inputs[0], (0, 0, 0, padding)).reshape(*hidden.shape[:2], -1)
            hidden, inputs = hidden + self.covariate_projection(patches), inputs[1:]
        return (hidden, inputs[0]) if inputs else hidden


class QuantileHead(ForecastHead):
    """Returns [rows, horizon, levels], sorted by level, so that the quantiles cannot cross."""

    def __init__(self, token_count: int, width: int, horizon: int, level_count: int) -> None:
        super().__init__(token_count, width, horizon * level_count)
        self.level_count = level_count

    def forward(self, hidden: torch.Tensor, expert: torch.Tensor | None = None) -> torch.Tensor:
        return super().forward(hidden).reshape(len(hidden), -1, self.level_count).sort(stable=True).values


class PlanningForecaster(TrafficForecaster):
    source_modules = (
        *TrafficForecaster.source_modules,
        *(f"livestage.forecasting.{name}" for name in ("losses", "planning_model")),
    )

    def __init__(self, **options: Any) -> None:
        self.options = parse_forecaster_options(options)
        self.planning = get_planning(self.options)
        if (size := len(msgspec.json.encode(self.planning))) > SETTINGS_BYTES:
            raise InvalidInputError(
                f"quantiles, holidays_file and known_columns have {size} bytes, expected at most "
                f"{SETTINGS_BYTES}"
            )

    def build_stage(self, stage: int, stage_count: int) -> nn.Module:
        module, options, levels = super().build_stage(stage, stage_count), self.options, self.planning.levels
        if stage == 0:
            module.embedding = PlanningEmbedding(options)
        if stage == stage_count - 1:
            sizes = (count_tokens(options), options.width, options.horizon)
            module.head = QuantileHead(*sizes, len(levels)) if levels else ForecastHead(*sizes)
        return module

    def create_example_batch(self) -> Batch:
        return create_example_windows(self.options)

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> Tensors:
        return tuple(batch[name] for name in ("history", "covariates", "expert") if name in batch)

    def compute_loss(self, output: Any, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        return compute_pinball_loss(output, batch, self.planning.levels)

    def compute_metrics(self, output: Any, batch: Mapping[str, torch.Tensor]) -> Metrics:
        return compute_window_metrics(output, batch, self.planning)
