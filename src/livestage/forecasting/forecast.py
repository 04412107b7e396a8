"""Forecasts the values that follow the end of each series."""

from collections.abc import Iterator, Sequence
from datetime import timedelta
from typing import NamedTuple

import numpy as np

from livestage.forecasting.evaluation import ORIGINS_PER_PASS, Forecaster
from livestage.forecasting.series import Series
from livestage.forecasting.time_scales import EPOCH
from livestage.protocol.errors import InvalidInputError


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
        history = np.stack(
            [
                series.get_values(series.slot_count + series.axis.trailing_slot_count + offsets)[0]
                for series in scaled
            ]
        )
        predictions = forecaster.predict_values(history)
        if options.log_scale:
            predictions = np.sign(predictions) * np.expm1(np.abs(predictions))
        for series, values in zip(group, predictions.tolist(), strict=True):
            for step, value in enumerate(values, 1):
                yield ForecastRow(series.name, _format_time(series, step), value)


def _format_time(series: Series, step: int) -> str:
    axis = series.axis
    time = axis.last_time + (axis.trailing_slot_count + step) * axis.interval
    if axis.scale is None:
        return f"{time:.15g}"
    # Fractions of a second are jitter, unless the interval is that short.
    digit_count = 0 if axis.interval * axis.scale.unit_s >= 10 else 6
    unix_time = round(axis.scale.get_unix_time(time), digit_count)
    try:
        return (EPOCH + timedelta(seconds=unix_time)).isoformat().replace("+00:00", "Z")
    except OverflowError as error:
        raise InvalidInputError(
            f"series {series.name}: Unix time {unix_time} is after the year 9999"
        ) from error
