"""The forecaster's mapping from the feed's rows to batches."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Self

import msgspec
import numpy as np
from msgspec import structs

from livestage.feed.batcher import BatchBuilder, Batcher, SeriesBatcher, SeriesCursor
from livestage.feed.model_updates import ModelCodeError
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import VALUE_ROLES, Role, Schema
from livestage.feed.source import Source
from livestage.forecasting.collector import read_series
from livestage.forecasting.covariates import load_holidays
from livestage.forecasting.dataset import SeriesDataset
from livestage.forecasting.id_checks import IdMonitor
from livestage.forecasting.options import FORECASTER_MODEL
from livestage.forecasting.planning_options import load_forecaster_options
from livestage.forecasting.row_counts import (
    STATE_VERSION,
    RowCounts,
    compute_key_digest,
    compute_schema_digest,
)
from livestage.forecasting.series import FloatArray, Series
from livestage.forecasting.series_keys import create_key
from livestage.forecasting.series_store import list_distinct
from livestage.forecasting.windows import (
    AnyWindowOptions,
    get_planning,
    sample_batch,
    select_training_series,
    state_known_columns,
)
from livestage.protocol.api import MAX_INTEGER
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

DEFAULT_VALIDATION_BATCH_COUNT = 16
MAX_RETAINED_OBSERVATIONS = 16_384
"""Per series of a streaming feed. Windows are drawn from these."""
FIRST_PACED_DRAW = MAX_INTEGER // 2
"""Above the draws that are a count of rows, and below those of a validation."""

_KEYS_WITHOUT_EFFECT_ON_STATE = (
    *("id_columns", "value_columns", "counter_columns", "metrics", "interval", "max_rate", "duplicates"),
    *("on_invalid", "missing", "skip_lines"),
)
"""They set roles, apply when a series is drawn, or admit cells that were refused."""


class WindowBatcher(SeriesBatcher):
    """Each batch is drawn from the series as they are after its last row."""

    def __init__(
        self, model_options: AnyWindowOptions, rows_per_batch: int | None, seed: int, notices: Notices
    ) -> None:
        super().__init__(rows_per_batch or model_options.batch_rows, notices)
        self.dataset = SeriesDataset(Schema(), notices, MAX_RETAINED_OBSERVATIONS)
        self._model_options = model_options
        load_holidays(get_planning(model_options))  # Its errors precede those of the rows.
        self._seed = seed
        self._monitor = IdMonitor(is_stream=True)
        self._counts = RowCounts()
        self._batched_count = 0
        """The rows up to the end of the last batch."""
        self._has_submitted = False
        """Then a due batch waits for a trainable series, which a lost state may have yet to read again."""

    def get_model_options(self) -> AnyWindowOptions:
        return self._model_options

    def extend_schema(self, stated: Schema) -> Schema:
        return state_known_columns(stated, self._model_options)

    def copy_model(self, other: Self) -> None:
        check_known_columns(other._model_options, self._model_options)
        self._model_options, self.rows_per_batch = other._model_options, other.rows_per_batch

    def load_fixed_batches(self, source: Source, train_fraction: float) -> Callable[[int], bytes]:
        all_series = read_series(source, self.notices)
        options, selected = self._model_options, self._select_series(all_series, train_fraction)

        def build_batch(sequence: int) -> bytes:
            nonlocal options, selected
            if options is not self._model_options:
                options, selected = self._model_options, self._select_series(all_series, train_fraction)
            return self._draw_batch(selected.__getitem__, len(selected), sequence)

        return build_batch

    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        series = self._select_series(read_series(source, self.notices), 1.0)
        # A feed's draws count up from 1, and must not select the same windows.
        draws = range(MAX_INTEGER - (max_count or DEFAULT_VALIDATION_BATCH_COUNT), MAX_INTEGER)
        return [self._draw_batch(series.__getitem__, len(series), draw, train_fraction) for draw in draws]

    def resume_stream(self, cursor: SeriesCursor, state: Iterable[bytes], schema: Schema) -> None:
        window_length = self._model_options.context_length + self._model_options.horizon
        self.dataset = SeriesDataset(schema, self.notices, MAX_RETAINED_OBSERVATIONS, window_length)
        self._counts = RowCounts()
        self._monitor, parts = IdMonitor(is_stream=True), iter(state)
        if (first_part := next(parts, None)) is not None:
            self._counts = msgspec.msgpack.decode(first_part, type=RowCounts)
            if self._counts.version != STATE_VERSION:
                raise InvalidInputError(
                    f"the stored series have version {self._counts.version}, expected {STATE_VERSION}"
                )
            self._monitor.restore_rows(next(parts))
            self.dataset.restore_parts(parts)
        self._counts.adopt_cursor(cursor)
        self._batched_count = max(cursor.row_count, self._counts.skipped_count)
        self._has_submitted = cursor.row_count > 0

    def add_submitted_rows(self, rows: Rows, schema: Schema) -> None:
        for _ in self.add_rows(rows, schema):
            pass
        self._batched_count, self._counts.skipped_count = self._counts.get_total(), 0

    def import_observations(
        self,
        ids: Mapping[str, str],
        file_stem: str | None,
        column: str,
        times: FloatArray,
        values: FloatArray,
        schema: Schema,
    ) -> None:
        if schema.columns.get(column) in VALUE_ROLES:
            self.dataset.schema = schema
            self.dataset.extend_series(create_key(ids, file_stem, column), times, values)

    def get_cursor(self) -> SeriesCursor:
        return self._counts.get_cursor(self._counts.get_total())

    def add_rows(self, rows: Rows | None, schema: Schema) -> Iterator[tuple[BatchBuilder, SeriesCursor]]:
        dataset, counts = self.dataset, self._counts
        dataset.schema = schema
        yield from self._iterate_due_batches()
        if rows is None:
            return
        assert rows.times is not None
        self._monitor.check_rows(rows, schema)
        observations, row_indices = dataset.convert_rows(rows)
        is_unknown, expired_count = ~dataset.store.mark_stored(observations), dataset.store.expired_count
        new_rows = list_distinct(row_indices[is_unknown])
        # A stored observation can revise a value. A batch has those up to its last row, wherever `rows` ends.
        bounds = np.append(0, row_indices.searchsorted(new_rows, side="right"))
        times = np.full(len(rows), -np.inf)  # A plan's times say nothing about which rows were fed.
        measured_rows = row_indices[~dataset.store.is_known[observations.series_indices]]
        times[measured_rows] = rows.times[measured_rows]
        later_counts = np.append(0, np.cumsum(counts.mark_new(times[new_rows])))
        dataset.check_roles(observations.select(is_unknown), len(new_rows) // self.rows_per_batch - 1)
        start, schema_digest = 0, compute_schema_digest(schema)
        while start < len(bounds) - 1:
            # Add the fewest rows that can complete a batch. More than are retained would not all count.
            due_count = self._batched_count + self.rows_per_batch
            stop = min(
                start + min(due_count - counts.stored_count, MAX_RETAINED_OBSERVATIONS),
                int(later_counts.searchsorted(later_counts[start] + due_count - counts.proven_count)),
                len(bounds) - 1,
            )
            if stop <= start:  # A batch is due, and waits for a trainable series.
                stop = min(start + MAX_RETAINED_OBSERVATIONS, len(bounds) - 1)
            part, start = slice(bounds[start], bounds[stop]), stop
            is_new = dataset.add_observations(observations.select(part))
            if is_new.any():
                last_key = dataset.index.encoded_keys[observations.series_indices[part][is_new][-1]]
                digests = schema_digest, compute_key_digest(last_key)
                counts.add_rows(times[list_distinct(row_indices[part][is_new])], digests)
            yield from self._iterate_due_batches()
        if bounds[-1] < len(row_indices):
            dataset.add_observations(observations.select(slice(bounds[-1], None)))
        if expired_count := dataset.store.expired_count - expired_count:
            if rows.line_numbers[-1] > dataset.store.max_count and np.sign(np.diff(rows.times)).sum() < 0:
                raise InvalidInputError(
                    f"{rows.source_name} has its newest rows first, and a stream retains only the latest "
                    f"{dataset.store.max_count} values of a series. Pass --steps to train on all its rows, "
                    "or sort it by time, oldest first"
                )
            self.notices.report_once(
                f"{rows.source_name}: {expired_count} values from line {rows.line_numbers[0]} on are older "
                f"than the {dataset.store.max_count} that their series retain, and are not used now"
            )

    def draw_paced_batch(self, sequence: int) -> tuple[BatchBuilder, SeriesCursor] | None:
        if not (series_count := len(self.dataset.trainable_indices)):
            return None
        self._batched_count = self._counts.get_total()
        draw = FIRST_PACED_DRAW + sequence
        return partial(self._draw_batch, self._get_series, series_count, draw), self.get_cursor()

    def compute_interval_s(self) -> float:
        return self.dataset.compute_interval_s()

    def encode_state(self) -> Iterator[bytes]:
        yield msgspec.msgpack.encode(self._counts)
        yield self._monitor.encode_rows()
        yield from self.dataset.encode_parts()

    def can_keep_state(self, earlier: Schema, schema: Schema) -> bool:
        def describe_reading(item: Schema) -> Schema:
            # The series of a column that is now ignored are retained, and not drawn.
            roles = {name: item.columns.get(name, Role.IGNORE) for name in earlier.columns}
            roles = {
                name: Role.VALUE
                if role in VALUE_ROLES or earlier.columns[name] in VALUE_ROLES
                else Role.IGNORE
                for name, role in roles.items()
                if role is not Role.ID
            }
            layouts = item.layouts[: len(earlier.layouts)]
            neutral = {key: getattr(earlier, key) for key in _KEYS_WITHOUT_EFFECT_ON_STATE}
            return structs.replace(item, columns=roles, layouts=layouts, **neutral)

        return describe_reading(earlier) == describe_reading(schema)

    def get_waiting_row_count(self) -> int:
        return self._counts.get_total() - self._batched_count

    def check_source(self, source_name: str) -> None:
        counts = self._counts
        if counts.expected_digests is None or counts.unproven_count < self.rows_per_batch:
            return
        schema_digest, key_digest = counts.expected_digests
        has_series = key_digest in map(compute_key_digest, self.dataset.index.encoded_keys)
        # Another schema can give the same rows other keys.
        if not has_series and schema_digest == compute_schema_digest(self.dataset.schema):
            raise InvalidInputError(
                f"{source_name} lacks the series of this producer's last batch, so the producer has fed "
                f"another source, and {counts.unproven_count} rows would count as already fed. Give this "
                "source a --producer of its own"
            )
        counts.expected_digests = None

    def check_usable(self, source_name: str) -> None:
        if self._batched_count == self._counts.skipped_count:
            self.dataset.check_trainable(source_name)
            if (row_count := self._counts.get_total()) < self.rows_per_batch:
                raise InvalidInputError(
                    f"{source_name} has {row_count} data rows, and --rows-per-batch is {self.rows_per_batch}"
                )

    def report_unused_data(self) -> None:
        self.dataset.report_unused_data()

    def _iterate_due_batches(self) -> Iterator[tuple[BatchBuilder, SeriesCursor]]:
        while not self.is_paced and self.get_waiting_row_count() >= self.rows_per_batch:
            if self._has_submitted and not self.dataset.trainable_indices:
                return
            self._batched_count += self.rows_per_batch
            if series_count := len(self.dataset.trainable_indices):
                builder = partial(self._draw_batch, self._get_series, series_count, self._batched_count)
                yield builder, self._counts.get_cursor(self._batched_count)
            else:
                self._counts.skipped_count = self._batched_count

    def _select_series(self, all_series: list[Series], train_fraction: float) -> list[Series]:
        selected = select_training_series(all_series, self._model_options, train_fraction)
        omitted_names = {series.name for series in all_series} - {series.name for series in selected}
        self.notices.report_names("series that are too short to train on", sorted(omitted_names))
        return selected

    def _get_series(self, index: int) -> Series:
        series = self.dataset.get_series(self.dataset.trainable_indices[index])
        return series.apply_log_scale() if self._model_options.log_scale else series

    def _draw_batch(
        self,
        get_series: Callable[[int], Series],
        series_count: int,
        draw: int,
        train_fraction: float | None = None,
    ) -> bytes:
        """With `train_fraction`, it is a validation's batch, whose targets follow that share."""
        is_scored = train_fraction is not None
        batch = sample_batch(
            get_series, series_count, self._model_options, self._seed, draw, train_fraction or 0.0, is_scored
        )
        if (names := get_planning(self._model_options).known_columns) and not batch["is_observed"].any():
            self.notices.report_once(
                f"a batch has no loss, since none of its targets has numbers in known_columns {list(names)} "
                "among the rows that were read so far"
            )
        return encode_batch(batch)


def check_known_columns(options: AnyWindowOptions, earlier: AnyWindowOptions) -> None:
    """Raise `ModelCodeError` if a source that was opened for `earlier` lacks a known column of `options`."""
    if not set((planning := get_planning(options)).known_names) <= set(get_planning(earlier).known_names):
        raise ModelCodeError(
            f"an update has changed known_columns to {list(planning.known_columns)}, which need that role "
            "while the source is read; start this command again"
        )


def create_batcher(job: JobConfig, rows_per_batch: int | None, seed: int, notices: Notices) -> Batcher:
    if job.model == FORECASTER_MODEL:
        return WindowBatcher(load_forecaster_options(job), rows_per_batch, seed, notices)
    # These import PyTorch, which the built-in forecaster's feed avoids.
    from livestage.compute.model import load_model
    from livestage.feed.row_batcher import RowBatcher
    from livestage.forecasting.window_model import WindowModel

    model = load_model(job)
    if isinstance(model, WindowModel):
        return WindowBatcher(model.get_window_options(), rows_per_batch, seed, notices)
    return RowBatcher(model, rows_per_batch, notices)
