"""Forecasts the values that follow the end of each series."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import numpy as np

from livestage.forecasting.evaluation import ORIGINS_PER_PASS, Forecaster
from livestage.forecasting.series import Series

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class ForecastRow(NamedTuple):
    series: str
    time: str
    """In UTC, or the index if the data has no dates."""
    value: float
    """In the data's base unit. For a cumulative counter, the increase during the interval before `time`."""


def iterate_forecasts(forecaster: Forecaster, all_series: Sequence[Series]) -> Iterator[ForecastRow]:
    options = forecaster.options
    offsets = np.arange(-options.context_length, 0)
    for start in range(0, len(all_series), ORIGINS_PER_PASS):
        group = all_series[start : start + ORIGINS_PER_PASS]
        scaled = [series.apply_log_scale() for series in group] if options.log_scale else group
        history = np.stack([series.get_values(series.slot_count + offsets)[0] for series in scaled])
        predictions = forecaster.predict_values(history)
        if options.log_scale:
            predictions = np.sign(predictions) * np.expm1(np.abs(predictions))
        for series, values in zip(group, predictions.tolist(), strict=True):
            for step, value in enumerate(values, 1):
                yield ForecastRow(series.name, _format_time(series, step), value)


def _format_time(series: Series, step: int) -> str:
    axis = series.axis
    time = axis.last_time + step * axis.interval
    if axis.scale is None:
        return f"{time:.15g}"
    # Fractions of a second are jitter, unless the interval is that short.
    digit_count = 0 if axis.interval * axis.scale.unit_s >= 10 else 6
    unix_time = round(axis.scale.origin_time + time * axis.scale.unit_s, digit_count)
    return (_EPOCH + timedelta(seconds=unix_time)).isoformat().replace("+00:00", "Z")
