"""The base class of a user's model that trains on the built-in forecaster's windows."""

from collections.abc import Mapping
from typing import Any, cast

import msgspec
import numpy as np
import torch

from livestage.compute.inference import compute_forecast_metrics
from livestage.compute.model import Batch, Metrics, PipelineModel, Tensors
from livestage.forecasting.windows import WindowOptions, build_window_batch, check_forecast_shape
from livestage.protocol.errors import InvalidInputError


class WindowModel(PipelineModel):
    """Maps the normalized `history` of a window to its `target`. A constructor may set the attributes."""

    context_length = 336
    horizon = 12
    batch_rows = 32
    log_scale = False

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> Tensors | Mapping[str, Any]:
        """Use only `history`, of shape [rows, context_length]. A forecast's batch has nothing else."""
        return batch["history"]

    def get_forecast(self, output: Any) -> Any:
        """Return the tensor of shape [rows, horizon] in the last stage's `output`."""
        return output

    def compute_loss(self, output: Any, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        """Return the mean absolute error, with 0 for a target in a gap."""
        forecast = check_forecast(self.get_forecast(output), *batch["target"].shape)
        return ((forecast - batch["target"]).abs() * batch["is_observed"]).mean()

    def compute_metrics(self, output: Any, batch: Mapping[str, torch.Tensor]) -> Metrics:
        return compute_forecast_metrics(self.get_forecast(output), batch)

    def create_example_batch(self) -> Batch:
        options = self.get_window_options()
        shape = (options.batch_rows, options.context_length + options.horizon)
        windows = np.random.default_rng(0).integers(1, 1000, shape).astype(np.float64)
        return build_window_batch(windows, np.ones(shape, bool), options)

    def get_window_options(self) -> WindowOptions:
        try:
            return msgspec.convert(self, WindowOptions, from_attributes=True)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"{type(self).__name__} has an invalid attribute: {error}") from error


def check_forecast(forecast: object, row_count: int, horizon: int) -> torch.Tensor:
    check_forecast_shape(forecast, torch.Tensor, row_count, horizon)
    return cast(torch.Tensor, forecast)
