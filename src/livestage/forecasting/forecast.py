"""Forecasts the values that follow the end of each series. Importing it does not load PyTorch."""

import csv
import io
import itertools
from collections.abc import Iterable, Iterator, Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from livestage.feed.notices import Notices
from livestage.forecasting.calibration import (
    Backtests,
    ModelInput,
    create_model_input,
    read_backtests,
    widen_quantiles,
)
from livestage.forecasting.covariates import load_holidays
from livestage.forecasting.options import ForecasterOptions
from livestage.forecasting.prefetch import prefetch_items
from livestage.forecasting.series import FloatArray, Series, TimeAxis, invert_log_scale
from livestage.forecasting.time_scales import EPOCH, SECONDS_PER_DAY
from livestage.forecasting.windows import AnyWindowOptions, get_planning, read_windows, split_forecast
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.forecasting.evaluation import Forecaster

MAX_PREFETCHED_GROUPS = 4
MAX_BATCH_ROWS = 256
MAX_BATCH_ACTIVATION_COUNT = 1 << 21
"""Enough tokens for efficient products. Larger batches would take longer to fill the fleet's pipeline."""


class MissingKnownValuesError(InvalidInputError):
    """No series has its known columns for the whole horizon. Further rows can add them."""


class ForecastRow(NamedTuple):
    series: str
    time: str
    """In UTC, or the index if the data has no dates."""
    value: float
    """In the data's base unit. For a cumulative counter, the increase during the interval before `time`."""
    quantiles: Sequence[float] = ()

    def get_cells(self) -> tuple[object, ...]:
        """In the order of `list_columns`."""
        return self.series, self.time, self.value, *self.quantiles


class SeriesGroup(NamedTuple):
    """Series that share their batches."""

    names: list[str]
    axes: list[TimeAxis]
    latest: ModelInput
    backtests: Backtests

    def list_inputs(self) -> list[ModelInput]:
        return [self.latest, *self.backtests.inputs]


class SeriesForecast(NamedTuple):
    name: str
    axis: TimeAxis
    times: Sequence[str]
    values: FloatArray
    """[horizon, 1 + quantiles]."""

    def iterate_rows(self) -> Iterator[ForecastRow]:
        values, quantiles = self.values[:, 0].tolist(), self.values[:, 1:].tolist()
        return map(ForecastRow, itertools.repeat(self.name), self.times, values, quantiles)


def list_columns(options: AnyWindowOptions) -> list[str]:
    return ["series", "time", "value", *(f"q{quantile}" for quantile in get_planning(options).quantiles)]


def count_batch_rows(options: AnyWindowOptions) -> int:
    """A model with experts computes each row by itself, and keeps `MAX_BATCH_ROWS`."""
    if not isinstance(options, ForecasterOptions) or options.expert_count > 1:
        return MAX_BATCH_ROWS
    return min(MAX_BATCH_ROWS, max(2, MAX_BATCH_ACTIVATION_COUNT // (options.patch_count * options.width)))


def iterate_groups(all_series: Iterable[Series], options: AnyWindowOptions) -> Iterator[SeriesGroup]:
    """The fleet and a snapshot get the same batches. They omit a series without its known columns' values."""
    planning, notices, remaining = get_planning(options), Notices(), iter(all_series)
    omitted_names: list[str] = []
    has_group = False
    while group := list(itertools.islice(remaining, count_batch_rows(options))):
        scaled = [series.apply_log_scale() for series in group] if options.log_scale else group
        origins = [(series, series.slot_count + series.axis.trailing_slot_count) for series in scaled]
        values, _, is_known, covariates = read_windows(origins, options)
        _report_expired_holidays(*origins[0], options, notices)
        is_complete = np.asarray(is_known[:, options.context_length :].all(axis=1))
        omitted_names += [series.name for series in itertools.compress(group, ~is_complete)]
        if group := list(itertools.compress(group, is_complete)):
            has_group = True
            origins = list(itertools.compress(origins, is_complete))
            covariates = None if covariates is None else covariates[is_complete]
            latest = create_model_input(origins, values[is_complete], covariates, options)
            backtests = read_backtests(origins, options)
            yield SeriesGroup([item.name for item in group], [item.axis for item in group], latest, backtests)
    lacked = f"numbers in known_columns {list(planning.known_columns)} for all {options.horizon} next slots"
    if omitted_names and not has_group:
        raise MissingKnownValuesError(
            f"no series, such as {omitted_names[0]}, has {lacked}. Add rows with those times, ids and "
            "columns, and with empty values. Files without an id column need --merge-files"
        )
    notices.report_names(f"series that have no forecast, because they lack {lacked}", omitted_names)


def _report_expired_holidays(series: Series, slot: int, options: AnyWindowOptions, notices: Notices) -> None:
    planning = get_planning(options)
    for day in load_holidays(planning)[-1:].tolist():
        next_year = (year := (EPOCH + timedelta(day)).year) + 1
        end_day = np.datetime64(f"{next_year:04}-01-01").astype(np.int64)
        if series.get_times(np.array([slot + options.horizon - 1]))[0] >= end_day * SECONDS_PER_DAY:
            notices.report_once(
                f"holidays_file {planning.holidays_file!r} ends in {year}, so later days count as no holidays"
            )


def create_forecasts(
    group: SeriesGroup, outputs: Sequence[FloatArray], options: AnyWindowOptions
) -> Iterator[SeriesForecast]:
    """`outputs` are the forecasts of `group.list_inputs()`, on the scale of their histories."""
    predictions = widen_quantiles(outputs, group.latest, group.backtests, options)
    if options.log_scale:
        predictions = invert_log_scale(predictions)
    times: dict[TimeAxis, list[str]] = {}
    median, quantiles = split_forecast(predictions, get_planning(options))
    columns = np.dstack([median, quantiles])
    for name, axis, values in zip(group.names, group.axes, columns, strict=True):
        if axis not in times:
            times[axis] = [_format_time(name, axis, step) for step in range(1, options.horizon + 1)]
        yield SeriesForecast(name, axis, times[axis], values)


def iterate_forecasts(forecaster: "Forecaster", all_series: Iterable[Series]) -> Iterator[ForecastRow]:
    groups = iterate_groups(all_series, forecaster.options)
    for group in prefetch_items(groups, MAX_PREFETCHED_GROUPS):
        outputs = [forecaster.predict_values(*item) for item in group.list_inputs()]
        for forecast in create_forecasts(group, outputs, forecaster.options):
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
