"""Collects the rows of CSV files into series."""

import array
import bisect
import zlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livestage.feed.csv_reader.cells import Column
from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.file_names import get_stem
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
from livestage.forecasting.series import MIN_UNIX_TIME, FloatArray, Series, TimeScale, build_series
from livestage.forecasting.series_columns import Role, choose_series_columns
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError

MAX_SERIES_COUNT = 100_000
MAX_MAGNITUDE = 1e100
CONTEXT_ROW_COUNT = 48
"""New rows are checked together with this many earlier ones of their series."""
SPREADSHEET_DAY_RANGE = (20_000, 80_000)
SPREADSHEET_DAY_OF_1970 = 25_569
SECONDS_PER_DAY = 86_400


class StoredObservations(NamedTuple):
    key: SeriesKey
    role: str
    id_columns: list[str]
    time_column: str
    times: bytes
    values: bytes
    is_counter: bool = False
    """Only read logs of version 2 set it. Their counters are decided again."""


class StoredSeries(Struct, frozen=True):
    roles: ColumnRoles
    observations: list[StoredObservations]


@dataclass
class _Observations:
    role: str
    id_columns: list[str]
    time_column: str
    times: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    values: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    series: Series | None = None
    """Cached until the next observation."""


class SeriesStore:
    """A series is one value column of one id. Without an id column, the file name is the id."""

    def __init__(
        self, options: CsvOptions, notices: Notices, max_observation_count: int | None = None
    ) -> None:
        """With `max_observation_count`, each series keeps only that many of its latest rows."""
        self.trainable_keys: list[SeriesKey] = []
        """Sorted keys of the series that have `MIN_OBSERVATION_COUNT` observations."""
        self._options = options
        self._notices = notices
        self._max_observation_count = max_observation_count
        self._groups: dict[SeriesKey, dict[str, _Observations]] = {}
        """By id and column name."""
        self._classifier = ColumnClassifier(options, notices)
        self._initial_rows: list[Rows] | None = []
        """All rows while no series is trainable. They are grouped again if an attribute becomes an id."""
        self._series_count = 0
        self._value_columns: set[str] = set()
        self._index_scales: dict[str, TimeScale] = {}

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
        return [store.get_series(key) for key in store.trainable_keys]

    def inspect_rows(self, parts: Sequence[Rows]) -> "SeriesStore":
        """Decide the roles of new columns, and check `parts` against all roles. Call it before `add_rows`.

        Return a store of only `parts`. The cost does not depend on the number of earlier rows.
        """
        if not self._options.id_columns:
            for rows in parts:
                self._check_new_ids(rows)
        preview = self.decide_attributes(parts)
        # The rows of an older release's read log have no roles yet.
        is_first = not self._classifier.roles.is_counter
        identifiers = list(self._groups | preview._groups if is_first else preview._groups)
        items = self._list_columns(preview, identifiers)
        samples = {name: self._sample_column(preview, identifiers, name, is_first) for name in items}
        if not self._options.id_columns:
            _check_hidden_ids(samples, items, identifiers)
        metrics: dict[str, list[SeriesSample]] = {}
        for name in (name for name in items if items[name].role == Role.VALUE):
            id_indices, times, values = samples[name]
            bounds = np.searchsorted(id_indices, np.arange(len(identifiers) + 1)).tolist()
            for identifier, start, stop in zip(identifiers, bounds, bounds[1:], strict=False):
                if stop - start >= MIN_OBSERVATION_COUNT:
                    item = self._groups.get(identifier, {}).get(name) or preview._groups[identifier][name]
                    sample = SeriesSample((*identifier, name), times[start:stop], values[start:stop])
                    metrics.setdefault(get_metric_name(sample.key, item.id_columns), []).append(sample)
        self._classifier.classify_metrics(
            metrics,
            lambda key: SeriesSample(key, *self._sample_column(preview, [key[:-1]], key[-1], True)[1:]),
        )
        if metrics:
            self._record_attributes(parts)
        self._classifier.report_roles()
        return preview

    def decide_attributes(self, parts: Sequence[Rows]) -> "SeriesStore":
        """Make an id of each undecided attribute without which slots repeat. Return a store of `parts`."""
        is_id = self._classifier.roles.is_id
        is_id |= {name: True for rows in parts for name in rows.list_names(Role.ID, Role.TAG)}
        is_id |= {name: False for rows in parts for name in rows.list_names(Role.CALENDAR)}
        preview = self._create_preview(parts)
        names = {name for rows in parts for name in rows.list_names(Role.ATTRIBUTE)} - is_id.keys()
        shares = {
            name: compute_conflict_share(self._sample_column(preview, preview._groups, name, True), True)
            for name in sorted(names)
        }
        if not any(shares.values()):
            return preview
        is_id[max(shares, key=shares.__getitem__)] = True
        if self._initial_rows:
            self._groups, self._series_count = {}, 0
            for rows in self._initial_rows:
                self._insert_rows(rows)
        return self.decide_attributes(parts)

    def add_rows(self, rows: Rows) -> None:
        self._insert_rows(rows)
        if self._initial_rows is None or self.trainable_keys:
            self._initial_rows = None
            self._record_attributes([rows])
        else:
            self._initial_rows.append(rows)

    def get_series(self, key: SeriesKey) -> Series:
        observations = self._groups[key[:-1]][key[-1]]
        if observations.series is None:
            is_counter = self._classifier.roles.is_counter[get_metric_name(key, observations.id_columns)]
            times, values = self._get_retained(observations)
            scale = self._index_scales.get(observations.time_column) or _infer_time_scale(
                observations.time_column, times
            )
            observations.series = build_series("/".join(key), times, values, scale, is_counter)
        return observations.series

    def check_trainable(self, source_name: str) -> None:
        lengths = self._get_series_lengths()
        if not lengths:
            raise InvalidInputError(f"{source_name} has no data rows with a time and a value")
        if not self.trainable_keys:
            key = max(lengths, key=lengths.__getitem__)
            raise InvalidInputError(
                f"{source_name}: the longest of {len(lengths)} series, {'/'.join(key)}, has "
                f"{lengths[key]} observations, and {MIN_OBSERVATION_COUNT} are needed. "
                "--id-column and --merge-files set which rows form a series"
            )

    def report_unused_data(self) -> None:
        lengths = self._get_series_lengths()
        short_names = ["/".join(key) for key in lengths if lengths[key] < MIN_OBSERVATION_COUNT]
        self._notices.report_names(
            f"series that are not used until they have {MIN_OBSERVATION_COUNT} observations", short_names
        )
        empty_names = self._value_columns - {key[-1] for key in lengths}
        self._notices.report_names(
            "columns that are not used, because they have no number", sorted(empty_names)
        )
        if stated_names := set(map(normalize_name, self._options.counter_columns)) - {NO_COLUMN}:
            stated_names -= {normalize_name(part) for key in lengths for part in key}
            self._notices.report_names("--counter-column matches no series", sorted(stated_names))

    def export_series(self) -> StoredSeries:
        stored = []
        for key, item in self._list_observations():
            times, values = self._get_retained(item)
            fields = (item.role, item.id_columns, item.time_column, times.tobytes(), values.tobytes())
            stored.append(StoredObservations(key, *fields))
        return StoredSeries(self._classifier.roles, stored)

    def import_series(self, stored: StoredSeries | list[StoredObservations]) -> None:
        """A read log of version 2 has only the observations. Their id columns remain ids."""
        if isinstance(stored, list):
            roles = ColumnRoles({name: True for item in stored for name in item.id_columns})
            unused = self._classifier.list_time_fractions([i.key[-1] for i in stored if i.role == Role.VALUE])
            stored = StoredSeries(roles, [item for item in stored if item.key[-1] not in unused])
        self._classifier.restore_roles(stored.roles)
        self._initial_rows = None
        for observations in stored.observations:
            self._append_observations(observations)

    def _insert_rows(self, rows: Rows) -> None:
        rows = self._classifier.apply_roles(rows)
        (time_column,) = rows.list_names(Role.TIME)
        self._notices.report_names("time columns", [time_column])
        times = _convert_times(rows.columns[time_column])
        for name in rows.list_names(Role.TIME_INDEX):
            index = rows.columns[name]
            if index[-1] != index[0]:
                unit_s = float((times[-1] - times[0]) / (index[-1] - index[0]))
                self._index_scales.setdefault(name, TimeScale(unit_s, float(times[0] - index[0] * unit_s)))
            return
        names = rows.list_names(Role.VALUE, Role.ATTRIBUTE, Role.TEXT_LABEL, Role.OTHER_LABEL)
        is_value = [rows.roles[name] == Role.VALUE for name in names]
        matrix = np.array([_convert_labels(rows.columns[name]) for name in names])
        is_present = ~np.isnan(matrix)
        has_value = is_present[is_value].any(axis=0)
        _check_rows(rows, np.isnan(times) & has_value, f"column {time_column!r} is empty")
        is_too_large = (np.abs(matrix[is_value]) > MAX_MAGNITUDE).any(axis=0)
        _check_rows(rows, is_too_large, f"a value exceeds the limit of {MAX_MAGNITUDE}")
        self._value_columns.update(rows.list_names(Role.VALUE))
        id_columns = sorted(rows.list_names(Role.ID, Role.TAG))
        for identifier, indices in self._group_rows(rows, id_columns, has_value).items():
            group_times = times[indices]
            for name, values, mask in zip(names, matrix[:, indices], is_present[:, indices], strict=True):
                if data := values[mask].tobytes():
                    key, role = (*identifier, name), rows.roles[name]
                    self._append_observations(
                        StoredObservations(
                            key, role, id_columns, time_column, group_times[mask].tobytes(), data
                        )
                    )

    def _get_series_lengths(self) -> dict[SeriesKey, int]:
        return {key: len(item.values) for key, item in self._list_observations() if item.role == Role.VALUE}

    def _list_observations(self) -> list[tuple[SeriesKey, _Observations]]:
        return [((*key, name), item) for key, group in self._groups.items() for name, item in group.items()]

    def _get_retained(self, observations: _Observations) -> tuple[FloatArray, FloatArray]:
        start = -(self._max_observation_count or 0)
        return np.frombuffer(observations.times[start:]), np.frombuffer(observations.values[start:])

    def _record_attributes(self, parts: Sequence[Rows]) -> None:
        for name in (name for rows in parts for name in rows.list_names(Role.ATTRIBUTE)):
            self._classifier.roles.is_id.setdefault(name, False)

    def _create_preview(self, parts: Sequence[Rows]) -> "SeriesStore":
        preview = SeriesStore(self._options, self._notices)
        preview._classifier = self._classifier
        for rows in parts:
            preview._insert_rows(rows)
        return preview

    def _list_columns(self, preview: "SeriesStore", identifiers: list[SeriesKey]) -> dict[str, _Observations]:
        """Return one series of each column that the ids have."""
        groups = (store._groups.get(key, {}) for store in (self, preview) for key in identifiers)
        items: dict[str, _Observations] = {}
        for name, item in (entry for group in groups for entry in group.items()):
            if name not in items or item.role == Role.VALUE:
                items[name] = item
        return items

    def _sample_column(
        self, preview: "SeriesStore", identifiers: Iterable[SeriesKey], name: str, is_complete: bool
    ) -> ColumnSample:
        """Return the rows of `preview`, with all retained ones, or else the latest and concurrent ones."""
        times, values, lengths = array.array("d"), array.array("d"), []
        retained_count = self._max_observation_count or 0
        for identifier in identifiers:
            old, new = (
                self._groups.get(identifier, {}).get(name),
                preview._groups.get(identifier, {}).get(name),
            )
            old_length = len(times)
            if old is not None:
                start = -(retained_count if is_complete else CONTEXT_ROW_COUNT)
                if new is not None and not is_complete and (first_time := min(new.times)) < old.times[-1]:
                    old_times, old_values = (part[:start] for part in self._get_retained(old))
                    is_concurrent = (old_times >= first_time) & (old_times <= max(new.times))
                    times.frombytes(old_times[is_concurrent].tobytes())
                    values.frombytes(old_values[is_concurrent].tobytes())
                times += old.times[start:]
                values += old.values[start:]
            if new is not None:
                times += new.times
                values += new.values
            lengths.append(len(times) - old_length)
        id_indices = np.repeat(np.arange(len(lengths)), lengths)
        sample = ColumnSample(id_indices, np.frombuffer(times), np.frombuffer(values))
        if ((np.diff(sample.times) >= 0) | (np.diff(id_indices) > 0)).all():
            return sample
        order = np.lexsort((sample.times, id_indices))
        return ColumnSample(id_indices, sample.times[order], sample.values[order])

    def _check_new_ids(self, rows: Rows) -> None:
        """Refuse a column with the name of an id whose values are those of another id's attribute."""
        id_columns = sorted(rows.list_names(Role.ID, Role.TAG))
        for name in id_columns:
            if len(id_columns) > 1 and name not in self._classifier.roles.is_id:
                merged = replace(rows, roles={**rows.roles, name: Role.TEXT_LABEL})
                preview = self._create_preview([merged])
                if has_recurring_runs(self._sample_column(preview, preview._groups, name, True)):
                    raise create_id_error(
                        f"{rows.source_name}: column {name!r} is named like an id, but no slot repeats "
                        "without it",
                        [other for other in id_columns if other != name],
                        [name],
                        not (self._options.merge_files or merged.list_names(Role.ID)),
                    )
                self._classifier.roles.is_id[name] = True

    def _group_rows(
        self, rows: Rows, id_columns: list[str], has_value: NDArray[np.bool_]
    ) -> Mapping[SeriesKey, list[int]]:
        # Tags alone, such as a port, do not tell one device's file from another's.
        is_global = self._options.merge_files or rows.list_names(Role.ID)
        is_file_stated = FILE_COLUMN in self._options.id_columns and FILE_COLUMN not in rows.columns
        file_id = () if is_global and not is_file_stated else (get_stem(rows.source_name),)
        indices = np.flatnonzero(has_value).tolist()
        if not id_columns:
            return {file_id: indices}
        identifiers = [[stem] * len(rows) for stem in file_id]
        for name in id_columns:
            cells = rows.columns[name]
            if rows.roles[name] == Role.ID:
                _check_rows(rows, (cells == "") & has_value, f"id column {name!r} is empty")
            # Spreadsheets and pandas write the id 7 as 7.0 once its column has held a missing value.
            identifiers.append(
                [cell[:-2] if cell[-2:] == ".0" and cell[:-2].isdigit() else cell for cell in cells]
            )
        keys = list(zip(*identifiers, strict=True))
        groups: dict[SeriesKey, list[int]] = {}
        for index in indices:
            groups.setdefault(keys[index], []).append(index)
        return groups

    def _append_observations(self, added: StoredObservations) -> None:
        group, is_value = self._groups.setdefault(added.key[:-1], {}), added.role == Role.VALUE
        if (observations := group.get(added.key[-1])) is None:
            self._series_count += is_value
            if self._series_count > MAX_SERIES_COUNT:
                raise InvalidInputError(
                    f"series {'/'.join(added.key)} exceeds the limit of {MAX_SERIES_COUNT} series; "
                    "see --id-column"
                )
            observations = group[added.key[-1]] = _Observations(
                added.role, added.id_columns, added.time_column
            )
        old_count = len(observations.values)
        observations.times.frombytes(added.times)
        observations.values.frombytes(added.values)
        observations.series = None
        if is_value and old_count < MIN_OBSERVATION_COUNT <= len(observations.values):
            bisect.insort(self.trainable_keys, added.key)
        limit = self._max_observation_count
        if limit is not None and len(observations.values) > 2 * limit:
            del observations.times[:-limit], observations.values[:-limit]


def load_series(
    path: Path, options: CsvOptions | None = None, notices: Notices | None = None
) -> list[Series]:
    """Read a CSV file, a directory of them, or standard input if `path` is `-`. Short series are omitted."""
    return SeriesStore(options or CsvOptions(), notices or Notices()).load_series(open_source(path))


def _check_hidden_ids(
    samples: Mapping[str, ColumnSample], items: Mapping[str, _Observations], identifiers: list[SeriesKey]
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
        names, id_columns = (
            [name.removeprefix(AUXILIARY_PREFIX) for name in hidden],
            items[hidden[0]].id_columns,
        )
        raise create_id_error(
            f"column {names[0]!r} is not read as an id, but its values share the slots of one series",
            id_columns,
            names,
            len(identifiers[samples[hidden[0]].id_indices[0]]) > len(id_columns),
        )


def _convert_times(times: NDArray[Any]) -> FloatArray:
    """Return Unix times in seconds. Small numbers, which are an index or spreadsheet days, are unchanged."""
    if times.dtype.kind == "M":
        return np.where(np.isnat(times), np.nan, times.astype(np.int64) / 1e6)
    exponents = sum(times >= MIN_UNIX_TIME * 1000**power for power in (1, 2, 3))
    return np.asarray(times / 1000.0**exponents)


def _convert_labels(cells: NDArray[Any]) -> FloatArray:
    """Give each text a number, so that labels are stored like values. Numbers are unchanged."""
    if cells.dtype != object:
        return cells
    checksums = np.fromiter(map(zlib.crc32, map(str.encode, cells)), np.float64, len(cells))
    return np.where(checksums == 0, np.nan, checksums)  # The empty text has the checksum 0.


def _infer_time_scale(time_column: str, times: FloatArray) -> TimeScale | None:
    if times.min() >= MIN_UNIX_TIME:
        return TimeScale(1.0, 0.0)
    is_in_day_range = SPREADSHEET_DAY_RANGE[0] < times.min() and times.max() < SPREADSHEET_DAY_RANGE[1]
    if is_in_day_range and ("date" in time_column or (times % 1 != 0).any()):
        return TimeScale(SECONDS_PER_DAY, -SPREADSHEET_DAY_OF_1970 * SECONDS_PER_DAY)
    return None


def _check_rows(rows: Rows, is_invalid: NDArray[np.bool_], reason: str) -> None:
    if is_invalid.any():
        raise InvalidInputError(
            f"{rows.source_name}, line {rows.line_numbers[is_invalid.argmax()]}: {reason}"
        )
