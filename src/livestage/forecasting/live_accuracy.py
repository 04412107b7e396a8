"""Scores the fleet's forecasts against the values that arrive later. See journal/live-accuracy.md.

A forecast becomes *pending* only after the source has been read to its end once more, and is scored only on
later values. Its step was committed before, so it has trained on none of them.
"""

import math
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.feed.notices import print_notice
from livestage.forecasting.calibration import score_quantiles
from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.forecast import MissingKnownValuesError
from livestage.forecasting.live_series import LiveSeries
from livestage.forecasting.series import FloatArray, Series, compute_log_scale
from livestage.forecasting.windows import (
    AnyWindowOptions,
    compute_normalization,
    get_planning,
    mark_scorable,
)
from livestage.protocol.validation import ValidationResult

MAX_PENDING_COUNT = 8
"""Of a series. Their origins divide the horizon evenly, so each result has near and far targets."""


class _Origin(NamedTuple):
    """What a series' history says about the horizon after it."""

    time: float
    """Of the slot before the first target. Like `interval`, it is in the unit of the time column."""
    interval: float
    log_scale: bool
    offset: float
    scale: float
    seasonal: FloatArray
    """The seasonal naive forecast."""

    def normalize_values(self, values: FloatArray) -> FloatArray:
        """As a training batch does, but without a limit. The last value of the history becomes 0."""
        scaled = compute_log_scale(values) if self.log_scale else values
        return (scaled - self.offset) / self.scale

    def count_slots(self, times: FloatArray | float) -> NDArray[np.int64]:
        return np.asarray(np.rint((times - self.time) / self.interval)).astype(np.int64)


class _PendingForecast(NamedTuple):
    step: int
    origin: _Origin
    values: NDArray[np.float32]
    """Normalized, of shape [horizon, 1 + quantiles]."""
    quantiles: tuple[float, ...]


@dataclass
class _SeriesState:
    seen_time: float = -math.inf
    """That of the last value. Only later ones are scored."""
    seen_value: float = math.nan
    is_provisional: bool = False
    """Whether a last value has changed, as a partial total does. Each is then scored once another follows."""
    pending: list[_PendingForecast] = field(default_factory=list)


class _NothingDueError(Exception):
    pass


class AccuracyTracker:
    def __init__(self, forecaster: FleetForecaster, series: LiveSeries, name: str) -> None:
        self._forecaster = forecaster
        self._series = series
        self._name = name
        self._states: dict[str, _SeriesState] = defaultdict(_SeriesState)

    def score_new_values(self) -> ValidationResult | None:
        """Return `None` if no pending forecast has a new target. The result's step is their newest."""
        forecasts = self._issue_forecasts()
        if not self._series.wait_for_scan() and forecasts:
            print_notice("discarding the new forecasts, since their step may have trained on unreadable rows")
            forecasts = {}
        sums: dict[str, FloatArray] = defaultdict(lambda: np.zeros(2))
        steps, value_count = set(), 0
        for series in self._series.iterate_series(self._forecaster.options):
            assert series.times is not None
            state = self._states[series.name]
            seen_values = series.values[series.times == state.seen_time]
            state.is_provisional |= not np.allclose(seen_values, state.seen_value, rtol=1e-3, atol=0)
            is_new = series.times > state.seen_time
            is_new[-1] &= not (state.is_provisional or series.is_averaged)
            times, values = series.times[is_new], series.values[is_new]
            is_scored = np.zeros(len(times), np.bool_)
            for item in state.pending if len(times) else ():
                indices = item.origin.count_slots(times) - 1
                if (is_target := (indices >= 0) & (indices < len(item.values))).any():
                    for key, errors in _compute_errors(item, indices[is_target], values[is_target]).items():
                        sums[key] += errors.sum(), len(errors)
                    steps.add(item.step)
                    is_scored |= is_target
            value_count += int(is_scored.sum())
            if len(times):
                state.seen_time, state.seen_value = times[-1], values[-1]
            state.pending = [
                item
                for item in (*state.pending, *forecasts.get(series.name, ()))
                if item.origin.count_slots(state.seen_time) < len(item.values)
            ]
        if not steps:
            return None
        means = {key: float(total / count) for key, (total, count) in sums.items()}
        means["relative_mae"] = means["mae"] / means["seasonal_mae"] if means["seasonal_mae"] else math.nan
        metrics = {key: value if math.isfinite(value) else None for key, value in means.items()}
        return ValidationResult(
            name=self._name,
            step=max(steps),
            loss=metrics["mae"],
            metrics=metrics,
            row_count=value_count,
            unix_time=time.time(),
        )

    def _issue_forecasts(self) -> dict[str, list[_PendingForecast]]:
        origins: dict[str, _Origin] = {}

        def iterate_due_series(options: AnyWindowOptions) -> Iterator[Series]:
            origins.clear()
            for series in self._series.iterate_series(options):
                if self._is_due(series, options.horizon) and (origin := _describe_origin(series, options)):
                    origins[series.name] = origin
                    yield series
            if not origins:
                raise _NothingDueError

        try:
            refresh = self._forecaster.forecast_series(iterate_due_series)
        except _NothingDueError:
            return {}
        except MissingKnownValuesError as error:
            print_notice(str(error))
            return {}
        for state in self._states.values():  # A restore has abandoned the later steps.
            state.pending = [item for item in state.pending if item.step <= refresh.step]
        quantiles, forecasts = get_planning(self._forecaster.options).quantiles, {}
        for name, _, _, values in refresh.forecasts:
            normalized = origins[name].normalize_values(values).astype(np.float32)
            forecasts[name] = [_PendingForecast(refresh.step, origins[name], normalized, quantiles)]
        return forecasts

    def _is_due(self, series: Series, horizon: int) -> bool:
        return all(
            item.origin.count_slots(_get_origin_time(series)) >= horizon / MAX_PENDING_COUNT
            for item in self._states[series.name].pending
        )


def _get_origin_time(series: Series) -> float:
    return series.axis.last_time + series.axis.trailing_slot_count * series.axis.interval


def _describe_origin(series: Series, options: AnyWindowOptions) -> _Origin | None:
    """Return `None` if it has no score. A series that is shorter than its season has a season of one slot."""
    first_target = series.slot_count + series.axis.trailing_slot_count
    period = series.count_season_slots() if series.count_season_slots() <= first_target else 1
    history = series.get_values(first_target + np.arange(-options.context_length, 0))[0]
    if not mark_scorable(history[None]):
        return None
    seasonal = series.get_values(first_target - period + np.arange(options.horizon) % period)[0]
    offset, scale = compute_normalization(
        (compute_log_scale(history) if options.log_scale else history)[None]
    )
    return _Origin(
        _get_origin_time(series),
        series.axis.interval,
        options.log_scale,
        offset.item(),
        scale.item(),
        seasonal,
    )


def _compute_errors(
    item: _PendingForecast, indices: NDArray[np.int64], values: FloatArray
) -> dict[str, FloatArray]:
    """Return each metric's value for each target. `indices` are those of `values` in the horizon."""
    targets = item.origin.normalize_values(values)
    errors = targets[:, None] - item.values[indices]
    seasonal = item.origin.normalize_values(item.origin.seasonal[indices])
    metrics = {
        "mae": np.abs(errors[:, 0]),
        "seasonal_mae": np.abs(targets - seasonal),
        "last_value_mae": np.abs(targets),
    }
    return metrics | score_quantiles(errors[:, 1:], item.quantiles)
