"""Turns series into the forecaster's batches.

A window is `context_length` values of history and the `horizon` values after them. Each is normalized by
its own history only, so the model sees no statistic of later data and serves series of any magnitude.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livestage.forecasting.options import ForecasterOptions, Size
from livestage.forecasting.series import FloatArray, Series
from livestage.protocol.errors import InvalidInputError

MIN_OBSERVATION_COUNT = 24
"""A shorter series yields no windows."""
MAX_REDRAW_COUNT = 64
"""For a series that has only gaps, such as a counter whose polls all failed. Then the window has no loss."""
MAX_NORMALIZED_VALUE = 20.0
MIN_RELATIVE_SCALE = 1e-3
MIN_SCALE = 1e-30


class WindowOptions(Struct, frozen=True):
    """Those of a `WindowModel`. `ForecasterOptions` has the same attributes."""

    context_length: Size
    horizon: Size
    batch_rows: Size
    log_scale: bool


AnyWindowOptions = WindowOptions | ForecasterOptions


def compute_normalization(history: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the offset and scale of each row, such that value = offset + scale * normalized value."""
    mean = history.mean(axis=1, keepdims=True)
    deviation = np.abs(history - mean).mean(axis=1, keepdims=True)
    return history[:, -1:], np.maximum(deviation, MIN_RELATIVE_SCALE * np.abs(mean) + MIN_SCALE)


def build_history_batch(history: FloatArray, options: AnyWindowOptions) -> dict[str, NDArray[Any]]:
    """Return the model's inputs for `history`, which has `context_length` values per row."""
    batch: dict[str, NDArray[Any]] = {"history": _normalize_values(history, history)}
    if isinstance(options, ForecasterOptions) and options.expert_count > 1:
        # Round-robin routing gives every expert the same share of every batch.
        batch["expert"] = np.arange(len(history), dtype=np.int64) % options.expert_count
    return batch


def restore_values(history: FloatArray, normalized: NDArray[Any]) -> FloatArray:
    """Return the forecast on the scale of `history`. It is negative only if its row has a negative value."""
    offset, scale = compute_normalization(history)
    lower_bound = np.where(history.min(axis=1, keepdims=True) < 0, -np.inf, 0.0)
    return np.asarray(np.maximum(offset + scale * normalized.astype(np.float64), lower_bound), np.float64)


def check_forecast_shape(forecast: Any, array_type: type[Any], row_count: int, horizon: int) -> None:
    """Refuse another shape, which could broadcast against the targets."""
    is_array = isinstance(forecast, array_type)
    if not is_array or forecast.shape != (row_count, horizon):
        actual = f"shape {list(forecast.shape)}" if is_array else type(forecast).__name__
        raise InvalidInputError(
            f"get_forecast returned {actual}, expected a tensor of shape [rows, horizon] = "
            f"{[row_count, horizon]}"
        )


def build_window_batch(
    windows: FloatArray, is_observed: NDArray[np.bool_], options: AnyWindowOptions
) -> dict[str, NDArray[Any]]:
    """Return the inputs and targets of `windows`, which has one window per row."""
    history, target = np.hsplit(windows, [options.context_length])
    return {
        **build_history_batch(history, options),
        "target": _normalize_values(target, history),
        "is_observed": is_observed[:, options.context_length :].copy(),
    }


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
) -> dict[str, NDArray[Any]]:
    """Return batch number `draw`, with equal weight for each series. It depends on no earlier draw.

    No target is in the first `skipped_fraction` of its series.
    """
    generator = np.random.default_rng([seed, draw])
    offsets = np.arange(-options.context_length, options.horizon)
    windows = np.empty((options.batch_rows, len(offsets)))
    is_observed = np.empty(windows.shape, bool)
    for row, series_index in enumerate(generator.integers(series_count, size=options.batch_rows)):
        series = get_series(int(series_index))
        for _ in range(MAX_REDRAW_COUNT):
            if len(series.slots):
                break
            series = get_series(int(generator.integers(series_count)))
        if not (count := len(series.slots)):
            windows[row], is_observed[row] = 0, False
            continue
        split_index = int(series.slots.searchsorted(series.get_split_slot(skipped_fraction)))
        first_index = max(min(options.context_length, count // 2), min(split_index, count - 1))
        first_target = series.slots[generator.integers(first_index, count)]
        windows[row], is_observed[row] = series.get_values(first_target + offsets)
    return build_window_batch(windows, is_observed, options)


def _normalize_values(values: FloatArray, history: FloatArray) -> NDArray[np.float32]:
    offset, scale = compute_normalization(history)
    return np.clip((values - offset) / scale, -MAX_NORMALIZED_VALUE, MAX_NORMALIZED_VALUE).astype(np.float32)
