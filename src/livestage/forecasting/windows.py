"""Turns series into the forecaster's batches.

A window is `context_length` values of history and the `horizon` values after them. Each is normalized by
its own history only, so the model sees no statistic of later data and serves series of any magnitude.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from livestage.feed.schema import Role, Schema
from livestage.forecasting.covariates import Covariates, compute_covariates
from livestage.forecasting.options import ForecasterOptions, Size
from livestage.forecasting.planning_options import MEDIAN, NO_PLANNING, Planning, PlanningOptions
from livestage.forecasting.series import FloatArray, IndexArray, Series
from livestage.protocol.errors import InvalidInputError

MIN_OBSERVATION_COUNT = 24
"""A shorter series yields no windows."""
MAX_REDRAW_COUNT = 64
"""For a series that has only gaps, such as a counter whose polls all failed. Then the window has no loss."""
MAX_NORMALIZED_VALUE = 20.0
"""Of the model's inputs, and of the targets that it trains on."""
MAX_SCORED_VALUE = 1e30
"""Sums of such errors fit in float32."""
MAX_UNBOUNDED_LOG_RATIO = 1000.0
MAX_LOG_GROWTH = 2.0
"""With `log_scale`, a forecast is at most this multiple of the highest value, if the history spans more than
`MAX_UNBOUNDED_LOG_RATIO`, as with outages. A small error of the model is then a large factor.
"""
MIN_RELATIVE_SCALE = 1e-3
MIN_SCALE = 1e-30


class WindowOptions(Struct, frozen=True):
    """Those of a `WindowModel`. `PlanningOptions` has the same attributes."""

    context_length: Size
    horizon: Size
    batch_rows: Size
    log_scale: bool
    planning: Planning = NO_PLANNING


AnyWindowOptions = WindowOptions | ForecasterOptions


class Windows(NamedTuple):
    """Each array has one row per window, of `context_length` + `horizon` slots."""

    values: FloatArray
    is_observed: NDArray[np.bool_]
    is_known: NDArray[np.bool_]
    """Whether all `known_columns` have a value."""
    covariates: Covariates | None


def get_planning(options: AnyWindowOptions) -> Planning:
    return options.planning if isinstance(options, WindowOptions | PlanningOptions) else NO_PLANNING


def state_known_columns(schema: Schema, options: AnyWindowOptions) -> Schema:
    """Return `schema` with the role `known` for the model's `known_columns`."""
    roles = dict.fromkeys(get_planning(options).known_names, Role.KNOWN)
    return structs.replace(schema, columns=schema.columns | roles)


def read_windows(
    origins: Sequence[tuple[Series, int]], options: AnyWindowOptions, is_scored: bool = False
) -> Windows:
    """Each origin is a series and the slot of the first target. A series without slots gives zeros.

    With `is_scored`, the horizon has the first revision of each known value, as a later one may be hindsight.
    """
    planning, offsets = get_planning(options), np.arange(-options.context_length, options.horizon)
    shape, count = (len(origins), len(offsets)), planning.covariate_count
    covariates = np.zeros((*shape, count), np.float32) if count else None
    values, is_observed, is_known = np.zeros(shape), np.zeros(shape, np.bool_), np.ones(shape, np.bool_)
    for row, (series, first_target) in enumerate(origins):
        if len(series.slots):
            values[row], is_observed[row] = series.get_values(slots := first_target + offsets)
            if covariates is not None:
                covariates[row], is_known[row] = compute_covariates(
                    series, slots, options.context_length, planning, is_scored
                )
    return Windows(values, is_observed, is_known, covariates)


def compute_normalization(history: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the offset and scale of each row, such that value = offset + scale * normalized value."""
    mean = history.mean(axis=1, keepdims=True)
    deviation = np.abs(history - mean).mean(axis=1, keepdims=True)
    return history[:, -1:], np.maximum(deviation, MIN_RELATIVE_SCALE * np.abs(mean) + MIN_SCALE)


def build_history_batch(
    history: FloatArray,
    options: AnyWindowOptions,
    covariates: Covariates | None = None,
    series_digests: IndexArray | None = None,
) -> dict[str, NDArray[Any]]:
    """Return the model's inputs for `history`, which has `context_length` values per row."""
    batch: dict[str, NDArray[Any]] = {"history": _normalize_values(history, history)}
    if count := get_planning(options).covariate_count:
        shape = (len(history), options.context_length + options.horizon, count)
        if covariates is None or covariates.shape != shape:
            actual = None if covariates is None else list(covariates.shape)
            raise InvalidInputError(f"covariates has the shape {actual}, expected {list(shape)}")
        batch["covariates"] = np.ascontiguousarray(covariates, np.float32)
    if isinstance(options, ForecasterOptions) and options.expert_count > 1:
        # In training, round-robin routing gives every expert the same share of every batch.
        keys = np.arange(len(history), dtype=np.int64) if series_digests is None else series_digests
        batch["expert"] = keys % options.expert_count
    return batch


def compute_lower_bounds(history: FloatArray) -> FloatArray:
    return np.where(history.min(axis=1, keepdims=True) < 0, -np.inf, 0.0)


def restore_values(history: FloatArray, normalized: NDArray[Any], log_scale: bool = False) -> FloatArray:
    """Return the forecast on the scale of `history`. It is negative only if its row has a negative value.

    Quantiles are sorted, so that those of no model cross.
    """
    offset, scale = compute_normalization(history)
    lower_bound = compute_lower_bounds(history)
    highest = history.max(axis=1, keepdims=True)
    is_wide = log_scale & (np.ptp(history, axis=1, keepdims=True) > np.log(MAX_UNBOUNDED_LOG_RATIO))
    upper_bound = np.where(is_wide, highest + np.log(MAX_LOG_GROWTH), np.inf)
    if normalized.ndim == 3:
        normalized = np.sort(normalized)
        offset, scale = offset[..., None], scale[..., None]
        lower_bound, upper_bound = lower_bound[..., None], upper_bound[..., None]
    return np.asarray(
        np.clip(offset + scale * normalized.astype(np.float64), lower_bound, upper_bound), np.float64
    )


def split_forecast(forecast: FloatArray, planning: Planning) -> tuple[FloatArray, FloatArray]:
    """Return the values, of shape [rows, horizon], and the quantiles, of shape [rows, horizon, quantiles]."""
    if not (levels := planning.levels):
        return forecast, np.zeros((*forecast.shape, 0))
    return forecast[..., levels.index(MEDIAN)], forecast[..., list(map(levels.index, planning.quantiles))]


def check_forecast_shape(
    forecast: Any, array_type: type[Any], row_count: int, horizon: int, levels: Sequence[float] = ()
) -> None:
    """Refuse another shape, which could broadcast against the targets."""
    is_array, shape = isinstance(forecast, array_type), [row_count, horizon, *[len(levels)] * bool(levels)]
    if not is_array or list(forecast.shape) != shape:
        actual = f"shape {list(forecast.shape)}" if is_array else type(forecast).__name__
        expected = (
            f"[rows, horizon, levels] = {shape} for {list(levels)}"
            if levels
            else f"[rows, horizon] = {shape}"
        )
        raise InvalidInputError(f"get_forecast returned {actual}, expected a tensor of shape {expected}")


def build_window_batch(
    windows: FloatArray,
    is_observed: NDArray[np.bool_],
    options: AnyWindowOptions,
    covariates: Covariates | None = None,
) -> dict[str, NDArray[Any]]:
    """Return the inputs and targets of `windows`, which has one window per row."""
    history, target = np.hsplit(windows, [options.context_length])
    return {
        **build_history_batch(history, options, covariates),
        "target": _normalize_values(target, history),
        "is_observed": is_observed[:, options.context_length :].copy(),
    }


def create_example_covariates(options: AnyWindowOptions, row_count: int) -> Covariates:
    shape = (row_count, options.context_length + options.horizon, get_planning(options).covariate_count)
    return np.random.default_rng(0).uniform(-1, 1, shape).astype(np.float32)


def create_example_windows(options: AnyWindowOptions) -> dict[str, NDArray[Any]]:
    shape = (options.batch_rows, options.context_length + options.horizon)
    windows = np.random.default_rng(0).integers(1, 1000, shape).astype(np.float64)
    covariates = create_example_covariates(options, options.batch_rows)
    return build_window_batch(windows, np.ones(shape, bool), options, covariates)


def select_training_series(
    all_series: Sequence[Series], options: AnyWindowOptions, train_fraction: float = 1.0
) -> list[Series]:
    """Return the first `train_fraction` of each series that is long enough, on the model's scale."""
    if not 0 < train_fraction <= 1:
        raise InvalidInputError(f"train_fraction is {train_fraction}, expected a value in (0, 1]")
    prefixes = [series.select_prefix(train_fraction) for series in all_series]
    selected = [series for series in prefixes if len(series.slots) >= MIN_OBSERVATION_COUNT]
    if not selected:
        longest = max((len(series.slots) for series in prefixes), default=0)
        raise InvalidInputError(
            f"the longest series has {longest} observations, and training needs {MIN_OBSERVATION_COUNT}"
        )
    return [series.apply_log_scale() for series in selected] if options.log_scale else selected


def sample_batch(
    get_series: Callable[[int], Series],
    series_count: int,
    options: AnyWindowOptions,
    seed: int,
    draw: int,
    skipped_fraction: float = 0.0,
    is_scored: bool = False,
) -> dict[str, NDArray[Any]]:
    """Return batch number `draw`, with equal weight for each series. It depends on no earlier draw.

    No target is in the first `skipped_fraction` of its series. With `is_scored`, no target is clipped.
    """
    generator = np.random.default_rng([seed, draw])
    origins = []
    for series_index in generator.integers(series_count, size=options.batch_rows):
        series = get_series(int(series_index))
        for _ in range(MAX_REDRAW_COUNT):
            if len(series.slots):
                break
            series = get_series(int(generator.integers(series_count)))
        if not (count := len(series.slots)):
            origins.append((series, 0))
            continue
        split_index = int(series.slots.searchsorted(series.get_split_slot(skipped_fraction)))
        first_index = max(min(options.context_length, count // 2), min(split_index, count - 1))
        origins.append((series, series.slots[generator.integers(first_index, count)]))
    values, is_observed, is_known, covariates = read_windows(origins, options, is_scored)
    batch = build_window_batch(values, is_observed & is_known, options, covariates)
    if is_scored:
        history, target = np.hsplit(values, [options.context_length])
        batch["is_observed"] &= (has_unit := mark_scorable(history))
        batch["target"] = _normalize_values(target, history, np.where(has_unit, MAX_SCORED_VALUE, 0.0))
    return batch


def mark_scorable(history: FloatArray) -> NDArray[np.bool_]:
    """A score's unit is the history's deviation, so a constant history has no score."""
    return np.asarray(np.ptp(history, axis=1, keepdims=True) > 0)


def _normalize_values(
    values: FloatArray, history: FloatArray, limit: FloatArray | float = MAX_NORMALIZED_VALUE
) -> NDArray[np.float32]:
    offset, scale = compute_normalization(history)
    return np.clip((values - offset) / scale, -limit, limit).astype(np.float32)
