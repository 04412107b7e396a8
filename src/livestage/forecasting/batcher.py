"""The forecaster's mapping from the feed's rows to batches."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import pandas as pd

from livestage.feed.batchers import BatchBuilder, Batcher, create_row_batcher
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.sources import Extent
from livestage.feed.csv_reader.tables import (
    TableReader,
)
from livestage.forecasting.dataset import SeriesStore
from livestage.forecasting.options import FORECASTER_MODEL, ForecasterOptions, get_forecaster_options
from livestage.forecasting.series import Series
from livestage.forecasting.windows import sample_batch, select_training_series
from livestage.protocol.batches import encode_batch
from livestage.protocol.job import JobConfig

MAX_RETAINED_OBSERVATIONS = 16_384
"""Per series of a streaming feed. Windows are drawn from these."""


class WindowBatcher(Batcher):
    """For the forecaster: each batch is drawn from the series as they are after its last row."""

    def __init__(
        self, options: ForecasterOptions, csv_options: CsvOptions, rows_per_batch: int | None, seed: int
    ) -> None:
        super().__init__(rows_per_batch or options.batch_rows)
        self._options = options
        self._seed = seed
        self._store = SeriesStore(csv_options, MAX_RETAINED_OBSERVATIONS)

    def add_rows(self, source_name: str, rows: pd.DataFrame) -> Iterator[BatchBuilder]:
        if self._store.has_values(source_name):
            yield from super().add_rows(source_name, rows)

    def check_usable(self, source_name: str) -> None:
        self._store.check_trainable(source_name)
        super().check_usable(source_name)

    def iterate_fixed_batches(
        self, source_name: str, extents: Iterable[Extent], train_fraction: float
    ) -> Iterator[BatchBuilder]:
        all_series = SeriesStore(self._store.options).load_series(source_name, extents)
        selected = select_training_series(all_series, self._options, train_fraction)
        for sequence in itertools.count(1):
            yield partial(self._draw_batch, selected.__getitem__, len(selected), sequence)

    def _create_reader(self, source_name: str) -> TableReader:
        return self._store.create_reader(source_name)

    def _store_rows(self, source_name: str, rows: pd.DataFrame) -> None:
        self._store.add_rows(source_name, rows)

    def _complete_batch(self) -> BatchBuilder | None:
        series_count = len(self._store.trainable_keys)
        return (
            partial(self._draw_batch, self._get_series, series_count, self.row_count)
            if series_count
            else None
        )

    def _get_series(self, index: int) -> Series:
        series = self._store.get_series(self._store.trainable_keys[index])
        return series.apply_log_scale() if self._options.log_scale else series

    def _draw_batch(self, get_series: Callable[[int], Series], series_count: int, draw: int) -> bytes:
        return encode_batch(sample_batch(get_series, series_count, self._options, self._seed, draw))


def create_batcher(job: JobConfig, csv_options: CsvOptions, rows_per_batch: int | None, seed: int) -> Batcher:
    if job.model == FORECASTER_MODEL:
        return WindowBatcher(get_forecaster_options(job), csv_options, rows_per_batch, seed)
    return create_row_batcher(job, csv_options, rows_per_batch)
