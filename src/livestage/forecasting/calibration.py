"""Widens a series' quantiles by what they missed in its latest horizons.

A model's own quantiles are too narrow once the traffic differs from what it was trained on. The margins are
those of conformalized quantile regression (Romano, Patterson and Candès, 2019), and are never negative.
"""

import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from livestage.forecasting.covariates import Covariates
from livestage.forecasting.outliers import Mask, Origins, fill_gaps, mark_outliers
from livestage.forecasting.planning_options import MEDIAN
from livestage.forecasting.series import FloatArray, IndexArray, Series, compute_log_scale, invert_log_scale
from livestage.forecasting.windows import (
    MIN_OBSERVATION_COUNT,
    AnyWindowOptions,
    compute_lower_bounds,
    get_planning,
    read_windows,
)


class ModelInput(NamedTuple):
    history: FloatArray
    """[rows, context_length], on the model's scale."""
    covariates: Covariates | None
    is_outlier: Mask
    series_digests: IndexArray
    """They select each row's expert, which must not depend on the other rows."""

    def replace_outliers(self) -> FloatArray:
        return fill_gaps(self.history, self.is_outlier)


class Backtests(NamedTuple):
    """Forecasts from one, two and more horizons before each row's origin."""

    inputs: list[ModelInput]
    targets: FloatArray
    """[rows, backtests x horizon]. NaN if the target does not count."""


def create_model_input(
    origins: Origins, values: FloatArray, covariates: Covariates | None, options: AnyWindowOptions
) -> ModelInput:
    """`values` and `covariates` are those of `read_windows`."""
    history = values[:, : options.context_length]
    digests = np.array([zlib.crc32(series.name.encode(errors="replace")) for series, _ in origins], np.int64)
    return ModelInput(history, covariates, mark_outliers(history, options.log_scale, origins), digests)


def count_backtests(options: AnyWindowOptions) -> int:
    return planning.backtest_count if (planning := get_planning(options)).quantiles else 0


def count_history_slots(options: AnyWindowOptions) -> int:
    """Return how many of a series' last slots its forecast uses."""
    return options.context_length + count_backtests(options) * options.horizon


def read_backtests(origins: Sequence[tuple[Series, int]], options: AnyWindowOptions) -> Backtests:
    """See `read_windows`. A forecast from the start of a series has too little history to count."""
    inputs, parts = [], [np.zeros((len(origins), 0))]
    for count in range(1, 1 + count_backtests(options)):
        earlier = [(series, slot - count * options.horizon) for series, slot in origins]
        values, is_observed, is_known, covariates = read_windows(earlier, options)
        has_history = np.array([[slot >= MIN_OBSERVATION_COUNT] for _, slot in earlier])
        inputs.append(create_model_input(earlier, values, covariates, options))
        parts.append(
            np.where(is_observed & is_known & has_history, values, np.nan)[:, options.context_length :]
        )
    return Backtests(inputs, np.hstack(parts))


def widen_quantiles(
    forecasts: Sequence[FloatArray], latest: ModelInput, backtests: Backtests, options: AnyWindowOptions
) -> FloatArray:
    """`forecasts` are that of `latest`, and then those of the `backtests`."""
    if not backtests.inputs:
        return forecasts[0]
    history, levels = latest.history, get_planning(options).levels
    signs = np.sign(np.array(levels) - MEDIAN)
    misses = signs * (backtests.targets[..., None] - np.concatenate(forecasts[1:], axis=1))
    margins = np.zeros((len(history), 1, len(levels)))
    for index in np.flatnonzero(signs).tolist():
        # Two levels such as 0.1 and 0.9 are one interval, with one margin.
        indices = [index, *np.flatnonzero(np.isclose(levels, 1 - levels[index], rtol=0, atol=1e-12))]
        coverage = 1 - len(indices) * min(levels[index], 1 - levels[index])
        margins[:, 0, index] = _compute_margins(misses[..., indices].max(axis=2), coverage)
    usual = latest.replace_outliers()[..., None]
    lowest = -_compute_upper_limits(-forecasts[0], -usual, options.log_scale)
    highest = _compute_upper_limits(forecasts[0], usual, options.log_scale)
    widened = np.sort(np.clip(forecasts[0] + signs * margins, lowest, highest))
    return np.asarray(np.maximum(widened, compute_lower_bounds(history)[..., None]))


def score_quantiles(errors: FloatArray, quantiles: Sequence[float]) -> dict[str, FloatArray]:
    """Return each target's `pinball` and `coverage`. `errors` is target - quantile: [targets, quantiles]."""
    scores = {"pinball": (errors * (np.array(quantiles) - (errors < 0))).mean(axis=1)} if quantiles else {}
    if len(quantiles) > 1:
        scores["coverage"] = ((errors[:, 0] >= 0) & (errors[:, -1] <= 0)).astype(np.float64)
    return scores


def _compute_upper_limits(quantiles: FloatArray, history: FloatArray, log_scale: bool) -> FloatArray:
    """Return the history's highest value, or if it is more, each quantile plus its magnitude.

    The miss of an outage or an outlier has any size. With `log_scale`, a margin is even a factor.
    """
    values = invert_log_scale(quantiles) if log_scale else quantiles
    doubled = values + np.abs(values)
    limits = compute_log_scale(doubled) if log_scale else doubled
    return np.asarray(np.maximum(limits, history.max(axis=1, keepdims=True)))


def _compute_margins(misses: FloatArray, coverage: float) -> FloatArray:
    """Return the smallest margin of each row that covers that share of its misses. NaN is sorted last."""
    indices = np.ceil(coverage * np.count_nonzero(~np.isnan(misses), axis=1) - 1e-9).astype(np.int64) - 1
    return np.asarray(np.fmax(np.sort(misses)[np.arange(len(misses)), np.maximum(indices, 0)], 0))
