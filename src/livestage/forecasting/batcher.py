"""The forecaster's mapping from the feed's rows to batches."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Self

import msgspec

from livestage.feed.batchers import BatchBuilder, Batcher, RowBatcher
from livestage.feed.csv_reader.cells import Column
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import Rows
from livestage.feed.notices import Notices
from livestage.feed.sources import Source
from livestage.forecasting.dataset import SeriesDataset, StoredSeries
from livestage.forecasting.options import FORECASTER_MODEL, get_forecaster_options
from livestage.forecasting.series import Series
from livestage.forecasting.series_columns import Role
from livestage.forecasting.series_columns_v1 import list_v1_layouts
from livestage.forecasting.series_store import StoredObservations
from livestage.forecasting.windows import AnyWindowOptions, sample_batch, select_training_series
from livestage.protocol.api import MAX_INTEGER
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

DEFAULT_VALIDATION_BATCH_COUNT = 16
MAX_RETAINED_OBSERVATIONS = 16_384
"""Per series of a streaming feed. Windows are drawn from these."""


class WindowBatcher(Batcher):
    """Each batch is drawn from the series as they are after its last row.

    The other rows of the same read help to decide the roles, so that an ambiguous column is refused before
    its rows are submitted, and a gauge that rises in its first rows is not taken for a counter.
    """

    min_rebuild_version = 5
    requires_times = True

    def __init__(
        self,
        model_options: AnyWindowOptions,
        options: CsvOptions,
        rows_per_batch: int | None,
        seed: int,
        notices: Notices,
    ) -> None:
        super().__init__(options, rows_per_batch or model_options.batch_rows, notices)
        self._model_options = model_options
        self._seed = seed
        self._dataset = SeriesDataset(options, notices, MAX_RETAINED_OBSERVATIONS)
        self._was_trainable = False
        """In an earlier run. After `discard_shifted_rows`, a feed may have to wait for a trainable series."""

    def copy_model(self, other: Self) -> None:
        self._model_options = other._model_options

    def inspect_rows(self, rows: Rows, is_replay: bool = False) -> None:
        preview = self._dataset.inspect_rows([rows])
        if not is_replay:
            preview.check_time_notations()
            self._dataset.check_date_numbers(preview, rows.source_name)
            self._dataset.check_tags(rows, self._dataset.store)

    def discard_shifted_rows(self, headers: Iterable[Header], source: Source) -> None:
        self._was_trainable |= bool(self._dataset.store.trainable_keys)
        self._dataset.discard_shifted_series(headers, source)

    def restore_batch(self, parts: Sequence[Rows]) -> None:
        self._dataset.decide_attributes(parts)
        super().restore_batch(parts)

    def add_rows(self, rows: Rows) -> tuple[int, bool]:
        if rows.list_names(Role.TIME_INDEX):
            return len(rows), False
        row_count, is_complete = super().add_rows(rows)
        return row_count, is_complete and bool(self._dataset.store.trainable_keys)

    def add_file_ids(self, file_names: Iterable[str]) -> bool:
        self._was_trainable = False
        return self._dataset.add_file_ids(file_names)

    def check_usable(self, source_name: str) -> None:
        if not self._was_trainable:
            self._dataset.store.check_trainable(source_name)
        super().check_usable(source_name)

    def report_unused_data(self) -> None:
        self._dataset.store.report_unused_data()

    def select_columns(self, source_name: str, header: Header) -> list[Column]:
        return self._dataset.select_columns(source_name, header)

    def select_v1_layouts(self, header: Header) -> list[list[Column]]:
        return list_v1_layouts(header, self.options)

    def build_batch(self) -> bytes:
        return self._draw_batch(self._get_series, len(self._dataset.store.trainable_keys), self.row_count)

    def iterate_fixed_batches(self, source: Source, train_fraction: float) -> Iterator[BatchBuilder]:
        all_series = self._load_series(source)
        options, selected = self._model_options, self._select_series(all_series, train_fraction)

        def build_batch(sequence: int) -> bytes:
            nonlocal options, selected
            if options is not self._model_options:
                options, selected = self._model_options, self._select_series(all_series, train_fraction)
            return self._draw_batch(selected.__getitem__, len(selected), sequence)

        for sequence in itertools.count(1):
            yield partial(build_batch, sequence)

    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        series = self._select_series(self._load_series(source), 1.0)
        # A feed's draws count up from 1, and must not select the same windows.
        draws = range(MAX_INTEGER - (max_count or DEFAULT_VALIDATION_BATCH_COUNT), MAX_INTEGER)
        return [self._draw_batch(series.__getitem__, len(series), draw, train_fraction) for draw in draws]

    def _load_series(self, source: Source) -> list[Series]:
        return SeriesDataset(self.options, self.notices).load_series(source)

    def _select_series(self, all_series: list[Series], train_fraction: float) -> list[Series]:
        selected = select_training_series(all_series, self._model_options, train_fraction)
        omitted_names = {series.name for series in all_series} - {series.name for series in selected}
        self.notices.report_names("series that are too short to train on", sorted(omitted_names))
        return selected

    def _store_rows(self, rows: Rows) -> None:
        self._dataset.add_rows(rows)

    def _export_rows(self) -> StoredSeries:
        return self._dataset.export_series()

    def _import_rows(self, encoded: msgspec.Raw) -> None:
        self._was_trainable = True
        self._dataset.import_series(
            msgspec.json.decode(encoded, type=StoredSeries | list[StoredObservations])
        )

    def _get_series(self, index: int) -> Series:
        series = self._dataset.get_series(self._dataset.store.trainable_keys[index])
        return series.apply_log_scale() if self._model_options.log_scale else series

    def _draw_batch(
        self, get_series: Callable[[int], Series], series_count: int, draw: int, skipped_fraction: float = 0.0
    ) -> bytes:
        return encode_batch(
            sample_batch(get_series, series_count, self._model_options, self._seed, draw, skipped_fraction)
        )


def create_batcher(
    job: JobConfig, options: CsvOptions, rows_per_batch: int | None, seed: int, notices: Notices
) -> Batcher:
    if job.model == FORECASTER_MODEL:
        return WindowBatcher(get_forecaster_options(job), options, rows_per_batch, seed, notices)
    # These import PyTorch, which the built-in forecaster's feed avoids.
    from livestage.compute.model import load_model
    from livestage.forecasting.window_model import WindowModel

    model = load_model(job)
    if isinstance(model, WindowModel):
        return WindowBatcher(model.get_window_options(), options, rows_per_batch, seed, notices)
    roles = (options.time_column, options.id_columns, options.value_columns, options.counter_columns)
    if any(roles) or options.merge_files:
        raise InvalidInputError(
            "--time-column, --id-column, --value-column, --counter-column and --merge-files apply to the "
            f"built-in forecaster and a WindowModel, but the job's model is {job.model!r}, whose build_batch "
            "selects columns"
        )
    return RowBatcher(model, options, rows_per_batch, notices)
