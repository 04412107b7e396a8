"""Forecasts on the running fleet. Each refresh uses one committed step."""

import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.client import Client
from livestage.feed.model_updates import check_model_code
from livestage.feed.notices import Notices
from livestage.forecasting.batcher import WindowBatcher, create_batcher
from livestage.forecasting.calibration import ModelInput
from livestage.forecasting.forecast import (
    SeriesForecast,
    SeriesGroup,
    create_forecasts,
    iterate_groups,
    list_columns,
)
from livestage.forecasting.series import FloatArray, Series
from livestage.forecasting.windows import (
    AnyWindowOptions,
    build_history_batch,
    check_forecast_shape,
    get_planning,
    restore_values,
)
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inference import ResultKind
from livestage.protocol.job import JobManifest


class Refresh(NamedTuple):
    step: int
    issue_time: int
    """The Unix time at which the forecasts were complete."""
    forecasts: list[SeriesForecast]
    columns: list[str]
    """The names of the cells in a forecast's rows."""


class FleetForecaster:
    """It follows updates of the model's options, and raises `ModelCodeError` after one of its code."""

    def __init__(self, client: Client, **predict_options: Any) -> None:
        self._client = client
        self._predict_options = predict_options
        self._manifest = client.get_current_manifest()
        check_model_code(self._manifest)
        self.options = _load_window_options(self._manifest)

    def forecast_series(self, read_series: Callable[[AnyWindowOptions], Iterable[Series]]) -> Refresh:
        """`read_series` is called again if an update changes the options."""
        groups: list[SeriesGroup] = []

        def build_batches(manifest: JobManifest) -> Iterator[dict[str, NDArray[Any]]]:
            if self._follow_update(manifest) or not groups:
                groups[:] = iterate_groups(read_series(self.options), self.options)
            return (_build_batch(item, self.options) for group in groups for item in group.list_inputs())

        outputs, step = self._client.predict(
            build_batches, result_kind=ResultKind.FORECAST, **self._predict_options
        )
        if step == 0:  # A fleet that waits for a restore cannot be told from a new job.
            raise LivestageError(
                "the job is at step 0 and has not trained; feed it, or run `livestage restore`"
            )
        forecasts: list[SeriesForecast] = []
        remaining = iter(outputs)
        for group in groups:
            values = [_restore_output(item, next(remaining), self.options) for item in group.list_inputs()]
            forecasts += create_forecasts(group, values, self.options)
        return Refresh(step, int(time.time()), forecasts, list_columns(self.options))

    def _follow_update(self, manifest: JobManifest) -> bool:
        """Return whether the options have changed."""
        earlier, job = self._manifest, manifest.config
        if manifest != earlier:  # A restored job can give a lost revision's number to other code.
            check_model_code(manifest, earlier)
        is_changed = (job.model, job.options) != (earlier.config.model, earlier.config.options)
        if is_changed:
            self.options = _load_window_options(manifest)
        self._manifest = manifest
        return is_changed


def _build_batch(item: ModelInput, options: AnyWindowOptions) -> dict[str, NDArray[Any]]:
    """A model with `squeeze()` needs a second row."""
    rows = [0, 0] if len(item.history) == 1 else slice(None)
    covariates = None if item.covariates is None else item.covariates[rows]
    return build_history_batch(item.replace_outliers()[rows], options, covariates, item.series_digests[rows])


def _restore_output(item: ModelInput, output: Any, options: AnyWindowOptions) -> FloatArray:
    row_count = len(item.history)
    check_forecast_shape(output, np.ndarray, max(2, row_count), options.horizon, get_planning(options).levels)
    return restore_values(item.replace_outliers(), output[:row_count], options.log_scale)


def _load_window_options(manifest: JobManifest) -> AnyWindowOptions:
    if isinstance(batcher := create_batcher(manifest.config, None, 0, Notices()), WindowBatcher):
        return batcher.get_model_options()
    raise InvalidInputError(
        f"the job's model is {manifest.config.model!r}, expected the built-in forecaster or a WindowModel; "
        "Client.predict returns the outputs of any model"
    )
