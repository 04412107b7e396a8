"""Scores a forecaster and the baselines on the later part of each series.

A series is split at a fraction of its slots. Forecasts are made from every origin whose targets all lie
after the split, and only observed targets count. Errors are divided by the standard deviation of the values
before the split, averaged per series, and then averaged over the series with equal weight.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct

from livestage.forecasting.calibration import (
    create_model_input,
    read_backtests,
    score_quantiles,
    widen_quantiles,
)
from livestage.forecasting.evaluation import Forecaster
from livestage.forecasting.series import FloatArray, IndexArray, Series
from livestage.forecasting.time_scales import SECONDS_PER_DAY
from livestage.forecasting.windows import (
    MIN_OBSERVATION_COUNT,
    AnyWindowOptions,
    WindowOptions,
    build_history_batch,
    get_planning,
    read_windows,
    restore_values,
    sample_batch,
    split_forecast,
)
from livestage.protocol.errors import InvalidInputError

ORIGINS_PER_PASS = 256
SEASON_DAYS = {"day_before": 1, "week_before": 7}
LINEAR_WINDOW_COUNT = 8192
MAX_LINEAR_INPUT_COUNT = 2048
RIDGE_PENALTY = 0.1
"""Per window. A normalized value has a variance of about 1."""


class Score(Struct, frozen=True):
    """Mean errors over all steps of the horizon, in standard deviations. All but `pinball` are absolute."""

    name: str
    model: float
    last_value: float
    day_before: float | None = None
    """`None` if the interval is unknown, the horizon is longer than a day, or the data lacks that day."""
    week_before: float | None = None
    linear: float | None = None
    """`None` if no series is long enough before the split."""
    pinball: float | None = None
    """The mean over the model's quantiles."""
    coverage: float | None = None
    """The share of the targets from the lowest to the highest quantile."""
    shares_below: list[float] | None = None
    """For each quantile, the share of the targets that do not exceed it."""


class Evaluation(Struct, frozen=True):
    horizon: int
    log_scale: bool
    quantiles: tuple[float, ...]
    mean: Score
    improvement: float | None
    """The lower 1 - model / baseline of `last_value` and `day_before`, each on the series that have it.

    `None` if one of those forecasts is exact.
    """
    series: list[Score]
    skipped_series: list[str]
    """Those that are constant before the split, or too short after it."""
    partial_means: list[Score] = []
    """For each baseline that only some series have, the mean over those."""


class LinearBaseline:
    """One ridge regression for all series, from the model's normalized histories to its targets."""

    def __init__(self, training_series: Sequence[Series], options: AnyWindowOptions) -> None:
        input_count = min(options.context_length, MAX_LINEAR_INPUT_COUNT)
        self._options = WindowOptions(input_count, options.horizon, ORIGINS_PER_PASS, options.log_scale)
        gram = RIDGE_PENALTY * LINEAR_WINDOW_COUNT * np.eye(input_count + 1)
        products = np.zeros((input_count + 1, options.horizon))
        for draw in range(LINEAR_WINDOW_COUNT // ORIGINS_PER_PASS):
            batch = sample_batch(training_series.__getitem__, len(training_series), self._options, 0, draw)
            rows = batch["is_observed"].mean(axis=1) >= 0.5
            inputs = _append_constant(batch["history"][rows])
            gram += inputs.T @ inputs
            products += inputs.T @ batch["target"][rows]
        self._weights = np.linalg.solve(gram, products)

    def predict_values(self, history: FloatArray) -> FloatArray:
        history = history[:, -self._options.context_length :]
        inputs = _append_constant(build_history_batch(history, self._options)["history"])
        return restore_values(history, inputs @ self._weights, self._options.log_scale)


def evaluate_forecaster(
    forecaster: Forecaster, all_series: Sequence[Series], train_fraction: float = 0.8
) -> Evaluation:
    if not 0 < train_fraction < 1:
        raise InvalidInputError(f"--train-fraction is {train_fraction}, expected a value between 0 and 1")
    options, planning = forecaster.options, get_planning(forecaster.options)
    all_series = [series.apply_log_scale() for series in all_series] if options.log_scale else all_series
    prefixes = [series.select_prefix(train_fraction) for series in all_series]
    prefixes = [series for series in prefixes if len(series.slots) >= MIN_OBSERVATION_COUNT]
    linear = LinearBaseline(prefixes, options) if prefixes else None
    scores = [_score_series(forecaster, linear, series, train_fraction) for series in all_series]
    if not (scored := [score for score in scores if score is not None]):
        known = f", with values of known_columns {list(planning.known_columns)}" * bool(
            planning.known_columns
        )
        raise InvalidInputError(
            f"none of the {len(scores)} series varies before --train-fraction {train_fraction} and has "
            f"{options.horizon} slots after it{known}"
        )
    mean, partial_means = _compute_mean("mean", scored), {}
    for key in SEASON_DAYS:
        if 0 < len(subset := [score for score in scored if getattr(score, key) is not None]) < len(scored):
            partial_means[key] = _compute_mean(
                f"mean of the {len(subset)} with {key.replace('_', ' ')}", subset
            )
    daily = partial_means.get("day_before", mean)
    pairs = [(mean.model, mean.last_value)]
    pairs += [] if daily.day_before is None else [(daily.model, daily.day_before)]
    skipped = [series.name for series, score in zip(all_series, scores, strict=True) if score is None]
    has_exact = any(naive == 0 for _, naive in pairs)
    improvement = None if has_exact else min(1 - model / naive for model, naive in pairs)
    return Evaluation(
        options.horizon,
        options.log_scale,
        planning.quantiles,
        mean,
        improvement,
        scored,
        skipped,
        [*partial_means.values()],
    )


def _compute_mean(name: str, scores: Sequence[Score]) -> Score:
    """It has the columns that all `scores` have."""
    columns = {key: [getattr(score, key) for score in scores] for key in Score.__struct_fields__[1:]}
    return Score(
        name, **{key: np.mean(item, axis=0).tolist() for key, item in columns.items() if None not in item}
    )


def _score_series(
    forecaster: Forecaster, linear: LinearBaseline | None, series: Series, train_fraction: float
) -> Score | None:
    options, planning = forecaster.options, get_planning(forecaster.options)
    training_values = series.select_prefix(train_fraction).values
    split_slot = series.get_split_slot(train_fraction)
    origins = _list_origins(series, split_slot, options)
    if not len(origins) or not len(training_values) or np.ptp(training_values) == 0:
        return None
    lags, deviation = _list_seasonal_lags(series, split_slot, options.horizon), training_values.std()
    sums: dict[str, Any] = defaultdict(float)
    target_count = 0
    for start in range(0, len(origins), ORIGINS_PER_PASS):
        first_targets = origins[start : start + ORIGINS_PER_PASS] + 1
        rows = [(series, slot) for slot in first_targets]
        windows, backtests = read_windows(rows, options, is_scored=True), read_backtests(rows, options)
        history, targets = np.hsplit(windows.values, [options.context_length])
        is_scored = (windows.is_observed & windows.is_known)[:, options.context_length :]
        latest = create_model_input(rows, windows.values, windows.covariates, options)
        outputs = [forecaster.predict_values(*item) for item in [latest, *backtests.inputs]]
        median, quantiles = split_forecast(widen_quantiles(outputs, latest, backtests, options), planning)
        target_slots = first_targets[:, None] + np.arange(options.horizon)
        forecasts = {"model": median, "last_value": history[:, -1:]}
        forecasts |= {name: series.get_values(target_slots - lag)[0] for name, lag in lags.items()}
        forecasts |= {"linear": linear.predict_values(latest.replace_outliers())} if linear else {}
        for name, forecast in forecasts.items():
            sums[name] += np.abs(forecast - targets)[is_scored].sum() / deviation
        errors = (targets[..., None] - quantiles)[is_scored] / deviation
        for name, values in score_quantiles(errors, planning.quantiles).items():
            sums[name] += values.sum()
        if planning.quantiles:
            sums["shares_below"] += (errors <= 0).sum(axis=0)
        target_count += int(is_scored.sum())
    if not target_count:
        return None
    return Score(series.name, **{name: (value / target_count).tolist() for name, value in sums.items()})


def _list_seasonal_lags(series: Series, split_slot: int, horizon: int) -> dict[str, int]:
    """A lag counts if the series starts that long before every target, and was mostly observed then."""
    lags = {}
    for name, day_count in SEASON_DAYS.items():
        lag = round(day_count * SECONDS_PER_DAY / series.interval_s) if series.interval_s else 0
        slots = series.slots[series.slots >= split_slot] - lag
        if lag >= horizon and slots[0] >= 0 and series.get_values(slots)[1].mean() >= 0.5:
            lags[name] = lag
    return lags


def _list_origins(series: Series, split_slot: int, options: AnyWindowOptions) -> IndexArray:
    """Return the last history slot of each forecast that has an observed target."""
    targets = series.slots[series.slots >= split_slot]
    origins = np.unique(targets[:, None] - np.arange(1, options.horizon + 1))
    return origins[(origins >= split_slot - 1) & (origins + options.horizon < series.slot_count)]


def _append_constant(inputs: FloatArray) -> FloatArray:
    return np.hstack([inputs, np.ones((len(inputs), 1))])
