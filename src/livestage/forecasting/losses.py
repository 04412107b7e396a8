"""The loss and the metrics of normalized forecasts, of shape [rows, horizon] or [rows, horizon, levels]."""

from collections.abc import Mapping, Sequence

import torch

from livestage.compute.inference import compute_forecast_metrics
from livestage.compute.model import Metrics
from livestage.forecasting.planning_options import MEDIAN, Planning


def compute_pinball_loss(
    forecast: torch.Tensor, batch: Mapping[str, torch.Tensor], levels: Sequence[float]
) -> torch.Tensor:
    """A mean over rows, with 0 for a target in a gap. Doubled, the median's is the absolute error."""
    if not levels:
        return ((forecast - batch["target"]).abs() * batch["is_observed"]).mean()
    losses = _compute_pinball_losses(forecast, batch["target"], levels)
    return 2 * (losses * batch["is_observed"].unsqueeze(-1)).mean()


def compute_window_metrics(
    forecast: torch.Tensor, batch: Mapping[str, torch.Tensor], planning: Planning
) -> Metrics:
    if not (levels := planning.levels):
        return compute_forecast_metrics(forecast, batch)
    forecast = forecast.sort().values
    metrics = dict(compute_forecast_metrics(forecast[..., levels.index(MEDIAN)], batch))
    quantiles = forecast[batch["is_observed"]][:, list(map(levels.index, planning.quantiles))]
    target = batch["target"][batch["is_observed"]]
    losses = _compute_pinball_losses(quantiles, target, planning.quantiles)
    metrics["pinball"] = (losses.mean(dim=1).sum(), len(target))
    if len(planning.quantiles) > 1:
        metrics["coverage"] = (
            ((quantiles[:, 0] <= target) & (target <= quantiles[:, -1])).sum(),
            len(target),
        )
    return metrics


def _compute_pinball_losses(
    forecast: torch.Tensor, target: torch.Tensor, levels: Sequence[float]
) -> torch.Tensor:
    errors = target.unsqueeze(-1) - forecast
    return errors * (torch.tensor(levels) - (errors < 0).float())
