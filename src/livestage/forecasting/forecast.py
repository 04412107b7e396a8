"""Forecasts the values that follow the end of each series. Importing it does not load PyTorch."""

import csv
import io
import itertools
from collections.abc import Iterable, Iterator, Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from livestage.forecasting.options import ForecasterOptions
from livestage.forecasting.series import FloatArray, Series, TimeAxis
from livestage.forecasting.time_scales import EPOCH
from livestage.forecasting.windows import AnyWindowOptions
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.forecasting.evaluation import Forecaster

MAX_BATCH_ROWS = 256
MAX_BATCH_ACTIVATION_COUNT = 1 << 21
"""Enough tokens for efficient products. Larger batches would take longer to fill the fleet's pipeline."""


class ForecastRow(NamedTuple):
    series: str
    time: str
    """In UTC, or the index if the data has no dates."""
    value: float
    """In the data's base unit. For a cumulative counter, the increase during the interval before `time`."""


class SeriesGroup(NamedTuple):
    """The series of one batch."""

    names: list[str]
    axes: list[TimeAxis]
    history: FloatArray
    """[series, context_length], on the model's scale."""


class SeriesForecast(NamedTuple):
    name: str
    axis: TimeAxis
    times: Sequence[str]
    values: list[float]

    def iterate_rows(self) -> Iterator[ForecastRow]:
        return map(ForecastRow, itertools.repeat(self.name), self.times, self.values)


def count_batch_rows(options: AnyWindowOptions) -> int:
    """A row's position in its batch selects its expert, so a model with experts keeps `MAX_BATCH_ROWS`."""
    if not isinstance(options, ForecasterOptions) or options.expert_count > 1:
        return MAX_BATCH_ROWS
    return min(MAX_BATCH_ROWS, max(2, MAX_BATCH_ACTIVATION_COUNT // (options.patch_count * options.width)))


def iterate_groups(all_series: Iterable[Series], options: AnyWindowOptions) -> Iterator[SeriesGroup]:
    """The fleet and a snapshot get the same batches."""
    offsets, remaining = np.arange(-options.context_length, 0), iter(all_series)
    while group := list(itertools.islice(remaining, count_batch_rows(options))):
        scaled = [series.apply_log_scale() for series in group] if options.log_scale else group
        history = [
            series.get_values(series.slot_count + series.axis.trailing_slot_count + offsets)[0]
            for series in scaled
        ]
        yield SeriesGroup(
            [series.name for series in group], [series.axis for series in group], np.stack(history)
        )


def create_forecasts(
    group: SeriesGroup, predictions: FloatArray, options: AnyWindowOptions
) -> Iterator[SeriesForecast]:
    """`predictions` are on the scale of `group.history`."""
    if options.log_scale:
        predictions = np.sign(predictions) * np.expm1(np.abs(predictions))
    times: dict[TimeAxis, list[str]] = {}
    for name, axis, values in zip(group.names, group.axes, predictions.tolist(), strict=True):
        if axis not in times:
            times[axis] = [_format_time(name, axis, step) for step in range(1, len(values) + 1)]
        yield SeriesForecast(name, axis, times[axis], values)


def iterate_forecasts(forecaster: "Forecaster", all_series: Iterable[Series]) -> Iterator[ForecastRow]:
    for group in iterate_groups(all_series, forecaster.options):
        for forecast in create_forecasts(group, forecaster.predict_values(group.history), forecaster.options):
            yield from forecast.iterate_rows()


def format_csv(header: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    buffer = io.BytesIO()
    with io.TextIOWrapper(buffer, "utf-8", newline="") as text:
        csv.writer(text, lineterminator="\n").writerows(itertools.chain([header], rows))
        text.flush()
        return buffer.getvalue()


def format_unix_time(unix_time: float) -> str:
    return (EPOCH + timedelta(seconds=unix_time)).isoformat().replace("+00:00", "Z")


def _format_time(name: str, axis: TimeAxis, step: int) -> str:
    time = axis.last_time + (axis.trailing_slot_count + step) * axis.interval
    if axis.scale is None:
        return f"{time:.15g}"
    # Fractions of a second are jitter, unless the interval is that short.
    digit_count = 0 if axis.interval * axis.scale.unit_s >= 10 else 6
    unix_time = round(axis.scale.get_unix_time(time), digit_count)
    try:
        return format_unix_time(unix_time)
    except OverflowError as error:
        raise InvalidInputError(f"series {name}: Unix time {unix_time} is after the year 9999") from error
