"""Reads a source's rows into series, in memory that follows the observations and not the rows."""

import gc
import itertools
from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa

from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.feed.source import Source, iterate_all_rows
from livestage.forecasting.dataset import SeriesDataset
from livestage.forecasting.id_checks import IdMonitor
from livestage.forecasting.prefetch import prefetch_items
from livestage.forecasting.series import Series
from livestage.forecasting.series_store import Observations
from livestage.storage.memory import release_freed_memory

MIN_RELEASED_BYTES = 64 << 20
"""Less does not repay a garbage collection."""
MAX_PREFETCHED_READS = 16
MAX_PENDING_CELLS = 1 << 19
"""Rows are stored together, since lookups and insertions cost as much as their distinct series."""


class SeriesCollector:
    def __init__(
        self,
        source: Source,
        notices: Notices,
        max_observation_count: int | None = None,
        min_observation_count: int = 0,
    ) -> None:
        """With `max_observation_count`, the source is a stream, whose series retain that many."""
        self._source = source
        self._dataset = SeriesDataset(source.schema, notices, max_observation_count, min_observation_count)
        self._dataset.omits_undecided_rows = False
        self._monitor = IdMonitor(is_stream=max_observation_count is not None)
        self._pending: list[Rows] = []
        self._pending_count = 0
        self._gap_rows: list[Rows] = []
        """The rows with a missing value. Its series may have its first value in a later row."""

    def add_rows(self, rows: Rows) -> None:
        if len(rows):
            self._monitor.check_rows(rows, self._source.schema)
            self._pending.append(rows)
            self._pending_count += len(rows) * rows.table.num_columns
            if self._pending_count >= MAX_PENDING_CELLS:
                self._store_pending()

    def has_trainable_series(self) -> bool:
        self._store_pending()
        return bool(self._dataset.trainable_indices)

    def iterate_series(self, count_retained_slots: Callable[[Series], int] | None = None) -> Iterator[Series]:
        """See `SeriesDataset.iterate_series`."""
        self._store_pending()
        while self._gap_rows:
            self._dataset.add_gaps(self._gap_rows.pop())
        return self._dataset.iterate_series(self._source.name, count_retained_slots)

    def _store_pending(self) -> None:
        pending, self._pending, self._pending_count = self._pending, [], 0
        self._dataset.schema, parts = self._source.schema, []
        for _, group in itertools.groupby(pending, _describe_layout):
            rows = _concatenate_rows(list(group))
            parts.append(self._dataset.convert_rows(rows)[0])
            if not rows.is_time_table and len(gap_rows := _select_gap_rows(rows)):
                self._gap_rows.append(gap_rows)
        if parts:
            self._dataset.add_observations(Observations(*map(np.concatenate, zip(*parts, strict=True))))


def collect_source(source: Source, notices: Notices) -> SeriesCollector:
    collector = SeriesCollector(source, notices)
    source.prepare_schema()
    _release_memory()  # The proposer's sample takes 500 MB.
    for rows in prefetch_items(iterate_all_rows(source), MAX_PREFETCHED_READS):
        collector.add_rows(rows)
    _release_memory()
    return collector


def read_series(source: Source, notices: Notices) -> list[Series]:
    """Return the series of `source` that are long enough to train on."""
    return list(collect_source(source, notices).iterate_series())


def load_collector(
    path: Location, stated: Schema | None = None, notices: Notices | None = None
) -> SeriesCollector:
    """Read a file, a directory, a URL, or standard input if `path` is `-`."""
    from livestage.feed.files.opening import open_source
    from livestage.forecasting.proposal import propose_series

    notices = notices or Notices()
    return collect_source(open_source(path, stated or Schema(), notices, propose_series), notices)


def _release_memory() -> None:
    if pa.default_memory_pool().max_memory() >= MIN_RELEASED_BYTES:
        gc.collect()
        pa.default_memory_pool().release_unused()
        release_freed_memory()


def _select_gap_rows(rows: Rows) -> Rows:
    assert rows.times is not None
    has_gap = np.zeros(len(rows), np.bool_)
    for column in rows.table.columns:
        if pa.types.is_floating(column.type):
            has_gap |= np.isnan(column.to_numpy())
    table, line_numbers = rows.table.filter(has_gap), rows.line_numbers[has_gap]
    return replace(rows, line_numbers=line_numbers, table=table, times=rows.times[has_gap], units={})


def _describe_layout(rows: Rows) -> object:
    return (
        rows.source_name,
        rows.stem,
        rows.partition,
        rows.table.schema,
        list(rows.units),
        rows.has_dates,
        rows.is_time_table,
    )


def _concatenate_rows(parts: list[Rows]) -> Rows:
    return replace(
        parts[0],
        line_numbers=np.concatenate([rows.line_numbers for rows in parts]),
        table=pa.concat_tables(rows.table for rows in parts),
        times=np.concatenate([rows.times for rows in parts if rows.times is not None]),
        units={name: np.concatenate([rows.units[name] for rows in parts]) for name in parts[0].units},
    )
