"""The base class of a user's model that trains on the built-in forecaster's windows."""

from collections.abc import Mapping, Sequence
from typing import Any, cast

import msgspec
import torch

from livestage.compute.model import Batch, Metrics, PipelineModel, Tensors
from livestage.forecasting.losses import compute_pinball_loss, compute_window_metrics
from livestage.forecasting.planning_options import NO_PLANNING, Planning
from livestage.forecasting.windows import WindowOptions, check_forecast_shape, create_example_windows
from livestage.protocol.errors import InvalidInputError


class WindowModel(PipelineModel):
    """Maps the normalized `history` of a window to its `target`. A constructor may set the attributes."""

    context_length = 336
    horizon = 12
    batch_rows = 32
    log_scale = False
    quantiles: Sequence[float] = ()
    backtest_count = 1
    calendar: Sequence[str] = ()
    time_zone = "UTC"
    holidays_file: str | None = None
    known_columns: Sequence[str] = ()

    def get_inputs(self, batch: Mapping[str, torch.Tensor]) -> Tensors | Mapping[str, Any]:
        """Use only `history` and, with `calendar` or `known_columns`, `covariates`. Forecasts lack others."""
        return (batch["history"], batch["covariates"]) if "covariates" in batch else batch["history"]

    def get_forecast(self, output: Any) -> Any:
        """Return the [rows, horizon] tensor in `output`, or with `quantiles` [rows, horizon, levels]."""
        return output

    def compute_loss(self, output: Any, batch: Mapping[str, torch.Tensor]) -> torch.Tensor:
        """Return the mean absolute error, or twice the mean pinball loss, with 0 for a target in a gap."""
        forecast, (row_count, horizon) = self.get_forecast(output), batch["target"].shape
        levels = self._select_planning(forecast).levels
        return compute_pinball_loss(check_forecast(forecast, row_count, horizon, levels), batch, levels)

    def compute_metrics(self, output: Any, batch: Mapping[str, torch.Tensor]) -> Metrics:
        forecast = self.get_forecast(output)
        return compute_window_metrics(forecast, batch, self._select_planning(forecast))

    def create_example_batch(self) -> Batch:
        return create_example_windows(self._convert_attributes(quantiles=()))

    def get_window_options(self) -> WindowOptions:
        return self._convert_attributes(self.quantiles)

    def _select_planning(self, forecast: object) -> Planning:
        """A point forecast ignores `quantiles`: a model in a released log may have its own such attribute."""
        has_levels = isinstance(forecast, torch.Tensor) and forecast.ndim == 3
        return self.get_window_options().planning if has_levels else NO_PLANNING

    def _convert_attributes(self, quantiles: object) -> WindowOptions:
        planning = {key: getattr(self, key) for key in Planning.__struct_fields__} | {"quantiles": quantiles}
        sizes = {key: getattr(self, key) for key in WindowOptions.__struct_fields__ if key != "planning"}
        try:
            return msgspec.convert(sizes | {"planning": planning}, WindowOptions)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"{type(self).__name__} has an invalid attribute: {error}") from error


def check_forecast(forecast: object, row_count: int, horizon: int, levels: Sequence[float]) -> torch.Tensor:
    check_forecast_shape(forecast, torch.Tensor, row_count, horizon, levels)
    return cast(torch.Tensor, forecast)
