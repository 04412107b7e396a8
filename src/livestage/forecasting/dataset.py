"""Collects the rows of CSV files into series, after checking them against the roles of their columns."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import Struct

from livestage.feed.csv_reader.cells import Column
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.notices import Notices
from livestage.feed.source_reader import read_all_rows
from livestage.feed.sources import Source, open_source
from livestage.forecasting.classification import (
    ColumnClassifier,
    ColumnRoles,
    SeriesKey,
    SeriesSample,
    create_id_error,
    get_metric_name,
)
from livestage.forecasting.hidden_ids import ColumnSample, compute_conflict_share, has_recurring_runs
from livestage.forecasting.series import Series
from livestage.forecasting.series_columns import Role, choose_series_columns
from livestage.forecasting.series_store import Observations, SeriesStore, StoredObservations
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT


class StoredSeries(Struct, frozen=True):
    roles: ColumnRoles
    observations: list[StoredObservations]


class SeriesDataset:
    def __init__(
        self, options: CsvOptions, notices: Notices, max_observation_count: int | None = None
    ) -> None:
        self._create_store = partial(SeriesStore, options, notices, max_observation_count)
        self.store = self._create_store()
        self._options = options
        self._notices = notices
        self._classifier = ColumnClassifier(options, notices)
        self._initial_rows: list[Rows] | None = []
        """All rows while no series is trainable. They are grouped again if an attribute becomes an id."""

    def select_columns(self, source_name: str, header: Header) -> list[Column]:
        columns, unused_names = choose_series_columns(header, self._options)
        if unused_names:
            message = f"these columns are neither the time, an id nor a value: {', '.join(unused_names)}"
            self._notices.report_once(f"{source_name}: {message}", message)
        return columns

    def load_series(self, source: Source) -> list[Series]:
        """Return the series of `source` that are long enough to train on. All rows decide the roles."""
        store = self.inspect_rows(
            list(read_all_rows(source, self._options, self.select_columns, self._notices))
        )
        store.check_trainable(str(source.path))
        store.report_unused_data()
        return [store.get_series(key, self._classifier.roles) for key in store.trainable_keys]

    def inspect_rows(self, parts: Sequence[Rows]) -> SeriesStore:
        """Decide the roles of new columns, and check `parts` against all roles. Call it before `add_rows`.

        Return a store of only `parts`. The cost does not depend on the number of earlier rows.
        """
        if not self._options.id_columns:
            for rows in parts:
                self._check_new_ids(rows)
        preview = self.decide_attributes(parts)
        # The rows of an older release's read log have no roles yet.
        is_first = not self._classifier.roles.is_counter
        identifiers = list(self.store.groups | preview.groups if is_first else preview.groups)
        items = self.store.list_columns(preview, identifiers)
        samples = {name: self.store.sample_column(preview, identifiers, name, is_first) for name in items}
        if not self._options.id_columns:
            _check_hidden_ids(samples, items, identifiers)
        metrics: dict[str, list[SeriesSample]] = {}
        for name in (name for name in items if items[name].role == Role.VALUE):
            id_indices, times, values = samples[name]
            bounds = np.searchsorted(id_indices, np.arange(len(identifiers) + 1)).tolist()
            for identifier, start, stop in zip(identifiers, bounds, bounds[1:], strict=False):
                if stop - start >= MIN_OBSERVATION_COUNT:
                    item = self.store.groups.get(identifier, {}).get(name) or preview.groups[identifier][name]
                    sample = SeriesSample((*identifier, name), times[start:stop], values[start:stop])
                    metrics.setdefault(get_metric_name(sample.key, item.id_columns), []).append(sample)
        self._classifier.classify_metrics(
            metrics,
            lambda key: SeriesSample(key, *self.store.sample_column(preview, [key[:-1]], key[-1], True)[1:]),
        )
        if metrics:
            self._record_attributes(parts)
        self._classifier.report_roles()
        return preview

    def decide_attributes(self, parts: Sequence[Rows]) -> SeriesStore:
        """Make an id of each undecided attribute without which slots repeat. Return a store of `parts`."""
        is_id = self._classifier.roles.is_id
        is_id |= {name: True for rows in parts for name in rows.list_names(Role.ID, Role.TAG)}
        is_id |= {name: False for rows in parts for name in rows.list_names(Role.CALENDAR)}
        preview = self._create_preview(parts)
        names = {name for rows in parts for name in rows.list_names(Role.ATTRIBUTE)} - is_id.keys()
        shares = {
            name: compute_conflict_share(self.store.sample_column(preview, preview.groups, name, True), True)
            for name in sorted(names)
        }
        if not any(shares.values()):
            return preview
        is_id[max(shares, key=shares.__getitem__)] = True
        if self._initial_rows:
            self.store = self._create_store()
            for rows in self._initial_rows:
                self.store.add_rows(self._classifier.apply_roles(rows))
        return self.decide_attributes(parts)

    def add_rows(self, rows: Rows) -> None:
        self.store.add_rows(self._classifier.apply_roles(rows))
        if self._initial_rows is None or self.store.trainable_keys:
            self._initial_rows = None
            self._record_attributes([rows])
        else:
            self._initial_rows.append(rows)

    def get_series(self, key: SeriesKey) -> Series:
        return self.store.get_series(key, self._classifier.roles)

    def export_series(self) -> StoredSeries:
        return StoredSeries(self._classifier.roles, self.store.export_observations())

    def import_series(self, stored: StoredSeries | list[StoredObservations]) -> None:
        """A read log of version 2 has only the observations. Their id columns remain ids."""
        if isinstance(stored, list):
            roles = ColumnRoles({name: True for item in stored for name in item.id_columns})
            unused = self._classifier.list_time_fractions([i.key[-1] for i in stored if i.role == Role.VALUE])
            stored = StoredSeries(roles, [item for item in stored if item.key[-1] not in unused])
        self._classifier.restore_roles(stored.roles)
        self._initial_rows = None
        for observations in stored.observations:
            self.store.restore_series(observations)

    def _record_attributes(self, parts: Sequence[Rows]) -> None:
        for name in (name for rows in parts for name in rows.list_names(Role.ATTRIBUTE)):
            self._classifier.roles.is_id.setdefault(name, False)

    def _create_preview(self, parts: Sequence[Rows]) -> SeriesStore:
        preview = SeriesStore(self._options, self._notices)
        for rows in parts:
            preview.add_rows(self._classifier.apply_roles(rows))
        return preview

    def _check_new_ids(self, rows: Rows) -> None:
        """Refuse a column with the name of an id whose values are those of another id's attribute."""
        id_columns = sorted(rows.list_names(Role.ID, Role.TAG))
        for name in id_columns:
            if len(id_columns) > 1 and name not in self._classifier.roles.is_id:
                merged = replace(rows, roles={**rows.roles, name: Role.TEXT_LABEL})
                preview = self._create_preview([merged])
                if has_recurring_runs(self.store.sample_column(preview, preview.groups, name, True)):
                    raise create_id_error(
                        f"{rows.source_name}: column {name!r} is named like an id, but no slot repeats "
                        "without it",
                        [other for other in id_columns if other != name],
                        [name],
                        not (self._options.merge_files or merged.list_names(Role.ID)),
                    )
                self._classifier.roles.is_id[name] = True


def load_series(
    path: Path, options: CsvOptions | None = None, notices: Notices | None = None
) -> list[Series]:
    """Read a CSV file, a directory of them, or standard input if `path` is `-`. Short series are omitted."""
    return SeriesDataset(options or CsvOptions(), notices or Notices()).load_series(open_source(path))


def _check_hidden_ids(
    samples: Mapping[str, ColumnSample], items: Mapping[str, Observations], identifiers: list[SeriesKey]
) -> None:
    measurements = {name: samples[name] for name in samples if items[name].role == Role.VALUE}
    shares = {}
    for name, sample in samples.items():
        # Text in a column that also has numbers may be words for a missing value.
        is_text = items[name].role in (Role.TEXT_LABEL, Role.ATTRIBUTE)
        is_text &= name.removeprefix(AUXILIARY_PREFIX) not in measurements
        if others := [measurements[other] for other in measurements if other != name]:
            shares[name] = compute_conflict_share(sample, is_text, others)
    if hidden := sorted(filter(shares.__getitem__, shares), key=lambda name: -shares[name]):
        names = [name.removeprefix(AUXILIARY_PREFIX) for name in hidden]
        id_columns = items[hidden[0]].id_columns
        raise create_id_error(
            f"column {names[0]!r} is not read as an id, but its values share the slots of one series",
            id_columns,
            names,
            len(identifiers[samples[hidden[0]].id_indices[0]]) > len(id_columns),
        )
