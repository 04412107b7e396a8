"""Reads a source's rows into series, in memory that follows the observations and not the rows."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.feed.source import Source, iterate_all_rows
from livestage.forecasting.dataset import SeriesDataset
from livestage.forecasting.id_checks import IdMonitor
from livestage.forecasting.prefetch import prefetch_items
from livestage.forecasting.series import Series
from livestage.forecasting.series_store import Observations

MAX_PREFETCHED_READS = 16
MAX_PENDING_COUNT = 1 << 19
"""Observations are stored this many at a time, since the cost of an insertion follows its series."""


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
        self._pending: list[Observations] = []
        self._pending_count = 0
        self._gap_rows: list[Rows] = []
        """The rows with a missing value. Its series may have its first value in a later row."""

    def add_rows(self, rows: Rows) -> None:
        if not len(rows):
            return
        self._dataset.schema = self._source.schema
        self._monitor.check_rows(rows, self._source.schema)
        self._pending.append(self._dataset.convert_rows(rows)[0])
        self._pending_count += len(self._pending[-1].points)
        if self._pending_count >= MAX_PENDING_COUNT:
            self._store_pending()
        if not rows.is_time_table and len(gap_rows := _select_gap_rows(rows)):
            self._gap_rows.append(gap_rows)

    def has_trainable_series(self) -> bool:
        self._store_pending()
        return bool(self._dataset.trainable_indices)

    def iterate_series(self, retained_slot_count: int | None = None) -> Iterator[Series]:
        """See `SeriesDataset.iterate_series`."""
        self._dataset.schema = self._source.schema
        self._store_pending()
        while self._gap_rows:
            self._dataset.add_gaps(self._gap_rows.pop())
        return self._dataset.iterate_series(self._source.name, retained_slot_count)

    def _store_pending(self) -> None:
        parts, self._pending, self._pending_count = self._pending, [], 0
        if parts:
            self._dataset.add_observations(Observations(*map(np.concatenate, zip(*parts, strict=True))))


def collect_source(source: Source, notices: Notices) -> SeriesCollector:
    collector = SeriesCollector(source, notices)
    source.prepare_schema()
    pa.default_memory_pool().release_unused()  # The proposer's sample.
    for rows in prefetch_items(iterate_all_rows(source), MAX_PREFETCHED_READS):
        collector.add_rows(rows)
    pa.default_memory_pool().release_unused()
    return collector


def read_series(source: Source, notices: Notices) -> list[Series]:
    """Return the series of `source` that are long enough to train on."""
    return list(collect_source(source, notices).iterate_series())


def load_collector(
    path: Path, stated: Schema | None = None, notices: Notices | None = None
) -> SeriesCollector:
    """Read a CSV file, a directory of them, or standard input if `path` is `-`."""
    from livestage.feed.files.opening import open_source
    from livestage.forecasting.proposal import propose_series

    notices = notices or Notices()
    return collect_source(open_source(path, stated or Schema(), notices, propose_series), notices)


def _select_gap_rows(rows: Rows) -> Rows:
    assert rows.times is not None
    has_gap = np.zeros(len(rows), np.bool_)
    for column in rows.table.columns:
        if pa.types.is_floating(column.type):
            has_gap |= np.isnan(column.to_numpy())
    table, line_numbers = rows.table.filter(has_gap), rows.line_numbers[has_gap]
    return replace(rows, line_numbers=line_numbers, table=table, times=rows.times[has_gap], units={})
