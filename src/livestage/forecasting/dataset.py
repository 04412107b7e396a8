"""Collects the rows of CSV files into series, after checking them against the roles of their columns."""

import contextlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import Struct, structs

from livestage.feed.csv_reader.cells import Column, ColumnKind
from livestage.feed.csv_reader.numbers import are_quantities
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.csv_reader.tables import get_sample_cells
from livestage.feed.csv_reader.time_columns import find_zone_indices, has_shifting_zone, is_clock_name
from livestage.feed.notices import Notices
from livestage.feed.source_reader import read_all_rows
from livestage.feed.sources import Source, open_source
from livestage.forecasting import counters, hidden_wraps
from livestage.forecasting.classification import (
    ColumnClassifier,
    ColumnRoles,
    SeriesKey,
    SeriesSample,
    create_file_id_error,
    create_id_error,
    create_wrap_error,
    get_metric_name,
)
from livestage.forecasting.date_numbers import AmbiguousDateNumberError, may_be_date_numbers
from livestage.forecasting.hidden_ids import (
    STATE_NAME,
    ColumnSample,
    compute_conflict_share,
    find_consecutive_runs,
    has_concurrent_files,
    has_consecutive_series,
    has_recurring_runs,
    is_annotation,
)
from livestage.forecasting.series import Series
from livestage.forecasting.series_columns import MEASUREMENT_TAG_NAME, Role, choose_series_columns
from livestage.forecasting.series_store import (
    SUFFIX_LABEL_COUNT,
    Observations,
    SeriesStore,
    StoredObservations,
    split_observations,
)
from livestage.forecasting.time_scales import SECONDS_PER_DAY, infer_time_scale, mark_placeholder_numbers
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError


class StoredSeries(Struct, frozen=True):
    roles: ColumnRoles
    observations: list[StoredObservations]


class SeriesDataset:
    def __init__(
        self, options: CsvOptions, notices: Notices, max_observation_count: int | None = None
    ) -> None:
        self._create_store = partial(SeriesStore, options, notices, max_observation_count)
        self.store = self._create_store()
        self._max_observation_count = max_observation_count
        self._options = options
        self._notices = notices
        self._classifier = ColumnClassifier(options, notices)
        self._initial_rows: list[Rows] | None = []
        """All rows while no series is trainable. They are grouped again if an attribute becomes an id."""

    def select_columns(self, source_name: str, header: Header) -> list[Column]:
        columns, unused_names = self._choose_columns(header)
        for column in (column for column in columns if column.role == Role.TIME_INDEX):
            message = (
                f"the file is a time table for the index {column.name!r}, and has no series. If that column "
                "has measurements, rename it"
            )
            self._notices.report_once(f"{source_name}: {message}")
        if unused_names:
            message = f"these columns are neither the time, an id nor a value: {', '.join(unused_names)}"
            self._notices.report_once(f"{source_name}: {message}", message)
        return columns

    def load_series(self, source: Source) -> list[Series]:
        """Return the series of `source` that are long enough to train on. All rows decide the roles."""
        parts = list(
            read_all_rows(source, self._options, self.select_columns, self._notices, requires_times=True)
        )
        store = self.inspect_rows(parts)
        store.check_time_notations()
        for rows in parts:
            self.check_tags(rows, store)
        store.record_gaps(map(self._classifier.apply_roles, parts))
        store.check_trainable(str(source.path))
        store.report_unused_data()
        all_series = [store.get_series(key, self._classifier.roles) for key in store.trainable_keys]
        empty_names = [series.name for series in all_series if not series.slot_count]
        self._notices.report_names("counters that are not used, because their polls failed", empty_names)
        gap_names = [series.name for series in all_series if series.axis.trailing_slot_count]
        self._notices.report_names("series whose last rows have no value", gap_names)
        if len(empty_names) == len(all_series):
            raise InvalidInputError(f"{source.path}: no counter has two consecutive successful polls")
        return [series for series in all_series if series.slot_count]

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
            self._check_consecutive_series(preview, samples, items, identifiers)
        if not self._options.merge_files and len(self.store.file_labels | preview.file_labels) > 1:
            for name in (name for name in items if items[name].role == Role.VALUE and items[name].id_columns):
                files = self.store.sample_column(
                    preview, identifiers, name, is_first, should_return_files=True
                )
                devices = files._replace(values=files.values // SUFFIX_LABEL_COUNT)
                if has_concurrent_files(devices, samples[name]) or (
                    (files.values % SUFFIX_LABEL_COUNT).any() and has_concurrent_files(files, samples[name])
                ):
                    raise create_file_id_error(name, items[name].id_columns)
        metrics: dict[str, list[SeriesSample]] = {}
        for name in (name for name in items if items[name].role == Role.VALUE):
            id_indices, times, values = samples[name]
            bounds = np.searchsorted(id_indices, np.arange(len(identifiers) + 1)).tolist()
            for identifier, start, stop in zip(identifiers, bounds, bounds[1:], strict=False):
                if stop - start >= MIN_OBSERVATION_COUNT:
                    item = self.store.groups.get(identifier, {}).get(name) or preview.groups[identifier][name]
                    sample = SeriesSample((*identifier, name), times[start:stop], values[start:stop])
                    metrics.setdefault(get_metric_name(sample.key, item.id_columns), []).append(sample)
        fed_metrics = set(self._classifier.roles.is_counter) if self.store.trainable_keys else set()
        self._classifier.classify_metrics(
            metrics,
            lambda key: SeriesSample(key, *self.store.sample_column(preview, [key[:-1]], key[-1], True)[1:]),
        )
        counter_names = [metric for metric in metrics if self._classifier.roles.is_counter[metric]]
        evidence_index = hidden_wraps.EvidenceIndex(counter_names)
        for metric in counter_names:
            if not counters.is_64_bit_name(metric):
                is_fed = metric in fed_metrics or (is_first and bool(self.store.trainable_keys))
                self._check_hidden_wraps(metric, evidence_index.find_evidence(metric), metrics, is_fed)
        if metrics:
            self._record_attributes(parts)
        self._classifier.report_roles()
        return preview

    def check_tags(self, rows: Rows, store: SeriesStore) -> None:
        """Refuse a column that words in a file's first rows have made a tag, if `store` has its values."""
        for name in filter(MEASUREMENT_TAG_NAME.fullmatch, rows.list_names(Role.TAG)):
            id_columns = sorted({*self._classifier.apply_roles(rows).list_names(Role.ID, Role.TAG)} - {name})
            value_columns = rows.list_names(Role.VALUE)
            if (
                any(are_quantities([cell]) for cell in set(rows.columns[name]))
                and store.has_value_column(name, id_columns)
                and any(store.has_value_column(other, id_columns) for other in value_columns)
            ):
                options = " ".join(f"--value-column {item}" for item in (name, *value_columns))
                raise InvalidInputError(
                    f"{rows.source_name}: column {name!r} starts with words, as an id does, but is a value "
                    f"in other files. If the words are gaps, empty those cells or pass {options}. If it is "
                    "an id, rename it in this file"
                )

    def check_date_numbers(self, preview: SeriesStore, source_name: str) -> None:
        """Raise `InvalidInputError` if the rows of `preview` give a series dates that are refused."""
        for identifier, group in preview.groups.items():
            for name, item in group.items():
                if item.role != Role.VALUE or item.has_dates or not may_be_date_numbers(np.array(item.times)):
                    continue
                old = self.store.groups.get(identifier, {}).get(name)
                times = np.append(old.times if old else [], item.times)[-(self._max_observation_count or 0) :]
                if len(times) >= MIN_OBSERVATION_COUNT:
                    try:
                        mark_placeholder_numbers(item.time_column, times, self._options.date_order)
                        infer_time_scale(item.time_column, times, False, self._options.date_order)
                    except AmbiguousDateNumberError as error:
                        raise InvalidInputError(f"{source_name}: {error}") from error

    def decide_attributes(self, parts: Sequence[Rows]) -> SeriesStore:
        """Make an id of each undecided attribute without which slots repeat. Return a store of `parts`."""
        is_id = self._classifier.roles.is_id
        is_id |= {name: True for rows in parts for name in rows.list_names(Role.ID, Role.TAG)}
        is_id |= {name: False for rows in parts for name in rows.list_names(Role.CALENDAR, Role.UNUSED)}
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
        """A streaming feed cannot take back acknowledged rows, so a series that is unusable has no slots."""
        try:
            series = self.store.get_series(key, self._classifier.roles)
        except AmbiguousDateNumberError:
            name = "/".join(key)
            self._notices.report_names(
                "series that are not used, since their dates may end with the year", [name]
            )
            return Series(name, np.empty(0, np.int64), np.empty(0), None)
        if key not in self._classifier.roles.wrapping_keys:
            return series
        self._notices.report_names(
            "32-bit counters that are not used, since they wrap in every poll", [series.name]
        )
        return series.select_prefix(0)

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

    def add_file_ids(self, file_names: Iterable[str]) -> bool:
        """See `Batcher.add_file_ids`."""
        stored, id_names = self.store.export_observations(), self._options.get_id_names()
        if any(set(item.id_columns) != id_names for item in stored):
            return False
        self.store = self._create_store()
        for observations in split_observations(stored, file_names, self._notices):
            self.store.restore_series(observations)
        return True

    def discard_shifted_series(self, headers: Iterable[Header], source: Source) -> None:
        """Discard the observations whose times an earlier release shifted by a zone that is now ignored.

        They would share slots with later rows, and cannot be corrected, since the read log lacks their zones.
        """
        time_columns = self._find_shifted_time_columns(headers, source)
        if not time_columns:
            return
        stored, self.store = self.store.export_observations(), self._create_store()
        for item in stored:
            if item.time_column not in time_columns:
                self.store.restore_series(item)
        self._notices.report_names(
            "series whose fed rows are no longer drawn, since an earlier release shifted their times",
            ["/".join(i.key) for i in stored if i.time_column in time_columns and i.role == Role.VALUE],
        )

    def _choose_columns(self, header: Header) -> tuple[list[Column], list[str]]:
        attribute_names = {name for name, is_id in self._classifier.roles.is_id.items() if not is_id}
        return choose_series_columns(header, self._options, attribute_names)

    def _find_shifted_time_columns(self, headers: Iterable[Header], source: Source) -> set[str]:
        """A header has only its file's first zones. If those are UTC, `source` is read for the others."""
        names: set[str] = set()
        zone_columns: dict[tuple[str, ...], Column] = {}
        for header in headers:
            if column := self._find_ignored_zone_column(header):
                zone_columns[tuple(header.titles)] = column
                if has_shifting_zone(get_sample_cells(header, column.indices[0])):
                    names.add(column.name)

        def select_zones(_: str, header: Header) -> list[Column]:
            return [zones] if (zones := zone_columns.get(tuple(header.titles))) else []

        if source.is_seekable and {column.name for column in zone_columns.values()} - names:
            with contextlib.suppress(InvalidInputError, OSError):  # The feed reports them if it reads there.
                for rows in read_all_rows(
                    source, self._options, select_zones, Notices(lambda _: None), requires_times=True
                ):
                    names.update(name for name, cells in rows.columns.items() if has_shifting_zone(cells))
        return names

    def _find_ignored_zone_column(self, header: Header) -> Column | None:
        """Return the zones that only the legacy rules apply, under the name of their time column."""
        if not (zone_indices := find_zone_indices(header)):
            return None
        try:
            old, new = (
                next(column for column in columns if column.role == Role.TIME)
                for columns in (
                    self._choose_columns(structs.replace(header, is_legacy=is_legacy))[0]
                    for is_legacy in (True, False)
                )
            )
        except InvalidInputError:
            return None  # The reader refuses later rows with this header.
        indices = zone_indices & (set(old.indices) - set(new.indices))
        return Column(old.name, ColumnKind.TEXT, (min(indices),)) if indices else None

    def _record_attributes(self, parts: Sequence[Rows]) -> None:
        for name in (name for rows in parts for name in rows.list_names(Role.ATTRIBUTE)):
            self._classifier.roles.is_id.setdefault(name, False)

    def _create_preview(self, parts: Sequence[Rows]) -> SeriesStore:
        preview = SeriesStore(self._options, self._notices, base=self.store)
        for rows in parts:
            preview.add_rows(self._classifier.apply_roles(rows))
        return preview

    def _check_hidden_wraps(
        self,
        metric: str,
        evidence_kinds: Mapping[str, str],
        samples: Mapping[str, list[SeriesSample]],
        is_fed: bool,
    ) -> None:
        """A running feed cannot drop a column by an option, so it omits the series instead of stopping."""
        wrapping_keys = self._classifier.roles.wrapping_keys
        evidence = [
            (other, kind, {_omit_metric(sample.key, other): sample for sample in samples[other]})
            for other, kind in evidence_kinds.items()
        ]
        for sample in (sample for sample in samples[metric] if sample.key not in wrapping_keys):
            sources = [
                name
                for name, kind, others in evidence
                if (item := others.get(_omit_metric(sample.key, metric)))
                and hidden_wraps.is_slower_than(sample, item, kind)
            ]
            has_64_bit_counter = any(
                kind == "octets"
                and (item := others.get(_omit_metric(sample.key, metric)))
                and np.ptp(item.values) > 0
                for _, kind, others in evidence
            )
            if sources or (
                not has_64_bit_counter and hidden_wraps.gains_more_in_late_polls(sample.times, sample.values)
            ):
                if not is_fed:
                    source = sources[0] if sources else "its increase in late polls"
                    raise create_wrap_error(
                        sample, f"wraps at 2^32 more often than its values show, according to {source}"
                    )
                wrapping_keys.append(sample.key)

    def _check_consecutive_series(
        self,
        preview: SeriesStore,
        samples: Mapping[str, ColumnSample],
        items: Mapping[str, Observations],
        identifiers: list[SeriesKey],
    ) -> None:
        """Refuse a text column of unknown meaning whose values seem to be series that follow each other."""
        values = [name for name in items if items[name].role == Role.VALUE]
        for name in (name for name in items if items[name].role == Role.TEXT_LABEL):
            title = name.removeprefix(AUXILIARY_PREFIX)
            if title in values or STATE_NAME.search(title) or not find_consecutive_runs(samples[name]):
                continue
            self._notices.report_once(
                f"column {title!r} changes within a series, and is not read as an id. If its values are "
                "separate series, name it with --id-column"
            )
            if not has_consecutive_series(samples[name], [samples[v] for v in values]):
                continue
            labels, *measurements = (
                self.store.sample_column(preview, identifiers, n, True) for n in (name, *values)
            )
            if has_consecutive_series(labels, measurements) and not is_annotation(labels, measurements):
                id_columns = items[name].id_columns
                problem = f"column {title!r} is not read as an id, but the level of a series changes with it"
                raise create_id_error(problem, id_columns, [title], len(identifiers[0]) > len(id_columns))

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


def _omit_metric(key: SeriesKey, metric: str) -> SeriesKey:
    """Return the part of `key` that all metrics of one interface share."""
    return tuple(part for part in key if normalize_name(part) not in metric.split("/"))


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
        problem = f"column {names[0]!r} is not read as an id, but its values share the slots of one series"
        item, times = items[hidden[0]], samples[hidden[0]].times
        if is_clock_name(names[0]) and item.has_dates and not (times % SECONDS_PER_DAY).any():
            problem += (
                f". If it has the clock times of column {item.time_column!r}, no option applies: rename the "
                "columns to `date` and `start_time` or `hour`. A feed then needs a new --producer"
            )
        raise create_id_error(
            problem,
            id_columns,
            names,
            len(identifiers[samples[hidden[0]].id_indices[0]]) > len(id_columns),
        )
