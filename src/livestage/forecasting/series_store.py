"""Holds the observations of each id and column."""

import array
import bisect
import itertools
import math
import operator
import re
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions, normalize_name
from livestage.feed.csv_reader.rows import Rows
from livestage.feed.csv_reader.units import are_units_compatible
from livestage.feed.file_names import get_stem
from livestage.feed.notices import Notices
from livestage.forecasting.classification import (
    ColumnRoles,
    SeriesKey,
    get_metric_name,
)
from livestage.forecasting.hidden_ids import ColumnSample
from livestage.forecasting.series import MIN_UNIX_TIME, FloatArray, Series, TimeScale, build_series
from livestage.forecasting.series_columns import Role
from livestage.forecasting.time_scales import (
    PLAUSIBLE_TIME_RANGE,
    SECONDS_PER_MONTH,
    SPREADSHEET_DAY_RANGE,
    TimeTable,
    compute_gap_tolerance,
    count_elapsed_slots,
    floor_to_month,
    infer_time_scale,
    mark_placeholder_numbers,
    mark_placeholder_times,
)
from livestage.forecasting.time_units import MAX_UNIX_TIME, convert_unix_times, find_index_factor
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError

MAX_SERIES_COUNT = 100_000
MAX_MAGNITUDE = 1e100
CONTEXT_ROW_COUNT = 48
"""New rows are checked together with this many earlier ones of their series."""
SUFFIX_LABEL_COUNT = 1 << 24
"""A label's quotient by it identifies a file name without timestamps, and the remainder their ends."""
MAX_NAME_DISTANCE_YEARS = 1.5
"""From the middle of the year in a file's name to its nearest row. It includes both adjacent years."""
SECONDS_PER_YEAR = 12 * SECONDS_PER_MONTH
_NAME_TIMESTAMP = re.compile(r"(?:19|20)\d\d[-_]?\d\d[-_]?\d\d([-_T:\d]*)|1\d{9}")
_LEADING_CLOCK = re.compile(r"^[-_T]?([01]\d|2[0-3])([-:]?[0-5]\d){1,2}(?=[-_]\d)")


class StoredObservations(NamedTuple):
    key: SeriesKey
    role: str
    id_columns: list[str]
    time_column: str
    times: bytes
    values: bytes
    is_counter: bool = False
    """Only read logs of version 2 set it. Their counters are decided again."""
    unit: str | None = None
    file_labels: bytes = b""
    """Compressed with zlib."""
    has_dates: bool = False


@dataclass
class Observations:
    role: str
    id_columns: list[str]
    time_column: str
    times: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    values: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    file_labels: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    """A checksum of each observation's file name, or 0 if the read log did not record it."""
    unit: str | None = None
    has_dates: bool = False
    last_gap_times: tuple[float, ...] = (-math.inf, -math.inf)
    """The two latest times of rows without a value, in ascending order. Only `record_gaps` sets them."""
    min_gap_lead_time: float = math.inf
    """The shortest time from a row without a value to the next value, unless that is its retry."""
    series: Series | None = None
    """Cached until the next observation."""


class SeriesStore:
    """A series is one value column of one id. Without an id column, the file name is the id."""

    def __init__(
        self,
        options: CsvOptions,
        notices: Notices,
        max_observation_count: int | None = None,
        base: "SeriesStore | None" = None,
    ) -> None:
        """With `max_observation_count`, each series keeps only that many of its latest rows.

        `base` has the earlier rows, if this store is a preview of later ones.
        """
        self._base = base or self
        self.file_labels: set[int] = set()
        """Those of the first two files."""
        self.trainable_keys: list[SeriesKey] = []
        """Sorted keys of the series that have `MIN_OBSERVATION_COUNT` observations."""
        self._options = options
        self._notices = notices
        self._max_observation_count = max_observation_count
        self.groups: dict[SeriesKey, dict[str, Observations]] = {}
        """By id and column name."""
        self._series_count = 0
        self._value_columns: set[str] = set()
        self._time_tables: dict[str, TimeTable] = {}
        self._id_kinds: set[tuple[str, ...]] = set()
        self._mixed_series: tuple[str, SeriesKey] | None = None
        """The file and the key of a series that has both spreadsheet days and dates."""

    def add_rows(self, rows: Rows) -> None:
        (time_column,) = rows.list_names(Role.TIME)
        self._notices.report_names("time columns", [time_column])
        times = _convert_times(rows.columns[time_column])
        stem = get_stem(rows.original_name or rows.source_name)
        for name in rows.list_names(Role.TIME_INDEX):
            if (table := self._time_tables.setdefault(name, TimeTable(stem))).file_stem == stem:
                table.add_rows(rows.columns[name], times)
            return
        has_dates = rows.columns[time_column].dtype.kind == "M"
        is_recent = (times >= PLAUSIBLE_TIME_RANGE[0]) & (times < PLAUSIBLE_TIME_RANGE[1])
        file_label = _compute_file_label(stem, _may_have_timestamp(stem, times[is_recent]))
        names = rows.list_names(Role.VALUE, Role.ATTRIBUTE, Role.TEXT_LABEL, Role.OTHER_LABEL)
        is_value = [rows.roles[name] == Role.VALUE for name in names]
        matrix = np.array([_convert_labels(rows.columns[name]) for name in names])
        has_value = (~np.isnan(matrix[is_value])).any(axis=0)
        _check_rows(rows, np.isnan(times) & has_value, f"column {time_column!r} is empty")
        is_too_large = (np.abs(matrix[is_value]) > MAX_MAGNITUDE).any(axis=0)
        _check_rows(rows, is_too_large, f"a value exceeds the limit of {MAX_MAGNITUDE}")
        self._value_columns.update(rows.list_names(Role.VALUE))
        id_columns = sorted(rows.list_names(Role.ID, Role.TAG))
        groups = self._group_rows(rows, id_columns, has_value)
        order = np.fromiter(itertools.chain.from_iterable(groups.values()), np.intp)
        bounds = [0, *itertools.accumulate(map(len, groups.values()))]
        columns = [
            (name, values, *_pack_column(times[order], values[order], bounds))
            for name, values in zip(names, matrix, strict=True)
        ]
        has_other_ids = bool((self._id_kinds | self._base._id_kinds) - {_get_id_kind(id_columns)})
        if len(self.file_labels) < 2:
            self.file_labels.add(file_label)
        label_data = array.array("d", [file_label]).tobytes()
        has_large_index = bool(((times >= MIN_UNIX_TIME) & ~is_recent).any())
        for group_index, cells in enumerate(groups):
            identifier = self._qualify_id(cells, id_columns, rows) if has_other_ids else cells
            group, base_group = self.groups.get(identifier, {}), self._base.groups.get(identifier, {})
            for name, values, time_data, value_data, offsets in columns:
                start, stop = offsets[group_index], offsets[group_index + 1]
                if start < stop:
                    key = (*identifier, name)
                    item = group.get(name) or self._add_series(key, rows.roles[name], id_columns, time_column)
                    if (unit := rows.units.get(name, item.unit)) != item.unit:
                        _set_unit(key, item, unit or "", rows.source_name)
                    earlier = item if item.times else base_group.get(name, item)
                    if earlier.times and earlier.has_dates != has_dates:
                        numeric_times = (
                            np.array(earlier.times) if has_dates else np.frombuffer(time_data[start:stop])
                        )
                        if (
                            SPREADSHEET_DAY_RANGE[0]
                            < numeric_times.min()
                            <= numeric_times.max()
                            < SPREADSHEET_DAY_RANGE[1]
                        ):
                            self._mixed_series = self._mixed_series or (rows.source_name, key)
                    item.has_dates = has_dates
                    item.file_labels.frombytes(label_data * ((stop - start) // item.times.itemsize))
                    new_times = time_data[start:stop]
                    stored = earlier.times
                    if not has_dates and (
                        has_large_index or (stored and stored[-1] >= PLAUSIBLE_TIME_RANGE[1])
                    ):
                        indices = np.array(groups[cells])
                        numbers = rows.columns[time_column][indices[~np.isnan(values[indices])]]
                        if _restore_index(item, np.array(stored[-CONTEXT_ROW_COUNT:]), numbers):
                            new_times = numbers.tobytes()
                    self._extend_series(key, item, new_times, value_data[start:stop])

    def record_gaps(self, parts: Iterable[Rows]) -> None:
        """Set `last_gap_times` from the added `parts`. Rows after all series' last value are ignored."""
        end_times: dict[str, float] = {}
        for _, observations in self._list_observations():
            if observations.role == Role.VALUE:
                times, name = self._get_retained(observations)[0], observations.time_column
                end_times[name] = times[~mark_placeholder_times(times)].max(
                    initial=end_times.get(name, -math.inf)
                )
        value_polls: dict[int, tuple[FloatArray, FloatArray]] = {}
        for rows in (rows for rows in parts if not rows.list_names(Role.TIME_INDEX)):
            (time_column,) = rows.list_names(Role.TIME)
            times = _convert_times(numbers := rows.columns[time_column])
            is_valid = times <= end_times.get(time_column, -math.inf)
            for name in rows.list_names(Role.ID):
                is_valid &= rows.columns[name] != ""
            id_columns = sorted(rows.list_names(Role.ID, Role.TAG))
            for name in rows.list_names(Role.VALUE):
                if not (is_gap := is_valid & np.isnan(_convert_labels(rows.columns[name]))).any():
                    continue
                for cells, indices in self._group_rows(rows, id_columns, is_gap).items():
                    if item := self.groups.get(self._qualify_id(cells, id_columns, rows), {}).get(name):
                        is_index = not item.has_dates and np.max(item.times) >= MAX_UNIX_TIME
                        new_times = (numbers if is_index and numbers.dtype.kind != "M" else times)[indices]
                        new_times = np.unique(new_times[new_times <= end_times.get(time_column, -math.inf)])
                        if not len(new_times):
                            continue
                        gap_times = np.unique([*item.last_gap_times, *new_times[-2:]])
                        item.last_gap_times, item.series = tuple(gap_times[-2:].tolist()), None
                        if id(item) not in value_polls:
                            value_times = np.unique(item.times)
                            value_polls[id(item)] = value_times, _compute_lateness(value_times)
                        lead_time = _find_min_lead_time(times[indices], *value_polls[id(item)])
                        item.min_gap_lead_time = min(item.min_gap_lead_time, lead_time)

    def _qualify_id(self, cells: SeriesKey, id_columns: list[str], rows: Rows) -> SeriesKey:
        """Put the names of `id_columns` before `cells` if those are also the id of another kind of series."""
        for store, name in itertools.product((self._base, self), rows.list_names(Role.VALUE)):
            item = store.groups.get(cells, {}).get(name)
            if (
                item
                and len(item.id_columns) == len(id_columns)
                and _get_id_kind(item.id_columns) != _get_id_kind(id_columns)
            ):
                return (",".join(_get_id_kind(id_columns)), *cells)
        return cells

    def restore_series(self, stored: StoredObservations) -> None:
        observations = self._add_series(stored.key, stored.role, stored.id_columns, stored.time_column)
        observations.unit, observations.has_dates = stored.unit, stored.has_dates
        observations.file_labels.frombytes(_decode_file_labels(stored).tobytes())
        if len(self.file_labels) < 2:
            self.file_labels.update(map(int, set(observations.file_labels)))
        self._extend_series(stored.key, observations, stored.times, stored.values)

    def _add_series(self, key: SeriesKey, role: str, id_columns: list[str], time_column: str) -> Observations:
        self._series_count += role == Role.VALUE
        if self._series_count > MAX_SERIES_COUNT:
            raise InvalidInputError(
                f"series {'/'.join(key)} exceeds the limit of {MAX_SERIES_COUNT} series; see --id-column"
            )
        self._id_kinds.add(_get_id_kind(id_columns))
        observations = Observations(role, id_columns, time_column)
        self.groups.setdefault(key[:-1], {})[key[-1]] = observations
        return observations

    def _extend_series(self, key: SeriesKey, observations: Observations, times: bytes, values: bytes) -> None:
        old_count = len(observations.values)
        observations.times.frombytes(times)
        observations.values.frombytes(values)
        observations.series = None
        if old_count < MIN_OBSERVATION_COUNT <= len(observations.values) and observations.role == Role.VALUE:
            bisect.insort(self.trainable_keys, key)
        limit = self._max_observation_count
        if limit is not None and len(observations.values) > 2 * limit:
            del observations.times[:-limit], observations.values[:-limit], observations.file_labels[:-limit]

    def has_value_column(self, name: str, id_columns: list[str]) -> bool:
        items = (group[name] for group in self.groups.values() if name in group)
        return any(item.role == Role.VALUE and item.id_columns == id_columns for item in items)

    def list_columns(self, preview: "SeriesStore", identifiers: list[SeriesKey]) -> dict[str, Observations]:
        """Return one series of each column that the ids have."""
        groups = (store.groups.get(key, {}) for store in (self, preview) for key in identifiers)
        items: dict[str, Observations] = {}
        for name, item in (entry for group in groups for entry in group.items()):
            if name not in items or item.role == Role.VALUE:
                items[name] = item
        return items

    def sample_column(
        self,
        preview: "SeriesStore",
        identifiers: Iterable[SeriesKey],
        name: str,
        is_complete: bool,
        should_return_files: bool = False,
    ) -> ColumnSample:
        """Return the rows of `preview`, with all retained ones, or else the latest and concurrent ones."""
        times, values, lengths = array.array("d"), array.array("d"), []
        get_values = operator.attrgetter("file_labels" if should_return_files else "values")
        retained_count = self._max_observation_count or 0
        for identifier in identifiers:
            old, new = (store.groups.get(identifier, {}).get(name) for store in (self, preview))
            old_length = len(times)
            if old is not None:
                start = -(retained_count if is_complete else CONTEXT_ROW_COUNT)
                if new is not None and not is_complete and (first_time := min(new.times)) < old.times[-1]:
                    old_times, old_values = (
                        np.asarray(part[-retained_count:start]) for part in (old.times, get_values(old))
                    )
                    is_concurrent = (old_times >= first_time) & (old_times <= max(new.times))
                    times.frombytes(old_times[is_concurrent].tobytes())
                    values.frombytes(old_values[is_concurrent].tobytes())
                times += old.times[start:]
                values += get_values(old)[start:]
            if new is not None:
                times += new.times
                values += get_values(new)
            lengths.append(len(times) - old_length)
        id_indices = np.repeat(np.arange(len(lengths)), lengths)
        sample = ColumnSample(id_indices, np.frombuffer(times), np.asarray(values, np.float64))
        if ((np.diff(sample.times) >= 0) | (np.diff(id_indices) > 0)).all():
            return sample
        order = np.lexsort((sample.times, id_indices))
        return ColumnSample(id_indices, sample.times[order], sample.values[order])

    def get_series(self, key: SeriesKey, roles: ColumnRoles) -> Series:
        observations = self.groups[key[:-1]][key[-1]]
        if observations.series is None:
            is_counter = roles.is_counter[get_metric_name(key, observations.id_columns)]
            times, values = self._get_retained(observations)
            name, (previous_time, gap_time) = observations.time_column, observations.last_gap_times
            table, tolerance = self._time_tables.get(name), 0.0
            is_placeholder = mark_placeholder_times(times)
            if not observations.has_dates and (table is None or table.scale is None):
                is_placeholder |= mark_placeholder_numbers(name, times, self._options.date_order)
            if is_placeholder.any():
                self._notices.report_names(
                    "rows with a placeholder time, such as 0 or 9999-12-31, are not used in", ["/".join(key)]
                )
                times, values = times[~is_placeholder], values[~is_placeholder]
            if gap_time > times.max() and (table is None or table.scale is None):
                tolerance = compute_gap_tolerance(
                    name,
                    times,
                    observations.has_dates,
                    previous_time,
                    gap_time,
                    observations.min_gap_lead_time,
                )
                gap_time = floor_to_month(name, times, observations.has_dates, gap_time, tolerance)
            if has_trailing_gap := gap_time > times.max():
                times = np.append(times, gap_time)
            if table is None or table.scale is None:
                times, scale = infer_time_scale(name, times, observations.has_dates, self._options.date_order)
            elif is_counter:  # It also rises during the table's gaps.
                times, scale = table.convert_indices(times), TimeScale(1.0, 0.0)
            else:
                scale = table.scale
            series = build_series("/".join(key), times[: len(values)], values, scale, is_counter)
            if has_trailing_gap:
                slot_count = count_elapsed_slots(series.axis, times[:-1], times[-1], tolerance)
                series = replace(series, axis=series.axis._replace(trailing_slot_count=slot_count))
            observations.series = series
        return observations.series

    def check_time_notations(self) -> None:
        """A series' times get one scale, so spreadsheet days beside dates would count as seconds."""
        if self._mixed_series:
            source_name, key = self._mixed_series
            raise InvalidInputError(
                f"{source_name}: series {'/'.join(key)} has dates in one file, and numbers such as the "
                "spreadsheet day 45457.5 in another. Write this file's times as those of the earlier files"
            )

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

    def export_observations(self) -> list[StoredObservations]:
        stored = []
        for key, item in self._list_observations():
            times, values = self._get_retained(item)
            fields = (item.role, item.id_columns, item.time_column, times.tobytes(), values.tobytes())
            labels = zlib.compress(item.file_labels[-len(times) :], 1)
            stored.append(
                StoredObservations(key, *fields, unit=item.unit, file_labels=labels, has_dates=item.has_dates)
            )
        return stored

    def _get_series_lengths(self) -> dict[SeriesKey, int]:
        return {key: len(item.values) for key, item in self._list_observations() if item.role == Role.VALUE}

    def _list_observations(self) -> list[tuple[SeriesKey, Observations]]:
        return [((*key, name), item) for key, group in self.groups.items() for name, item in group.items()]

    def _get_retained(self, observations: Observations) -> tuple[FloatArray, FloatArray]:
        start = -(self._max_observation_count or 0)
        return np.frombuffer(observations.times[start:]), np.frombuffer(observations.values[start:])

    def _group_rows(
        self, rows: Rows, id_columns: list[str], has_value: NDArray[np.bool_]
    ) -> Mapping[SeriesKey, list[int]]:
        # Tags alone, such as a port, do not tell one device's file from another's.
        is_global = self._options.merge_files or rows.list_names(Role.ID)
        is_file_stated = FILE_COLUMN in self._options.id_columns and FILE_COLUMN not in rows.columns
        file_stem = get_stem(rows.original_name or rows.source_name)
        file_id = () if is_global and not is_file_stated else (file_stem,)
        indices = np.flatnonzero(has_value).tolist()
        if not id_columns:
            return {file_id: indices}
        identifiers = [[stem] * len(rows) for stem in file_id]
        for name in id_columns:
            cells = rows.columns[name]
            if rows.roles[name] == Role.ID:
                _check_rows(rows, (cells == "") & has_value, f"id column {name!r} is empty")
            # Spreadsheets and pandas write the id 7 as 7.0 once its column has held a missing value.
            ids = {
                cell: cell[:-2] if cell[-2:] == ".0" and cell[:-2].isdigit() else cell for cell in set(cells)
            }
            identifiers.append(list(map(ids.__getitem__, cells)))
        keys = list(zip(*identifiers, strict=True))
        groups: dict[SeriesKey, list[int]] = {}
        for index in indices:
            groups.setdefault(keys[index], []).append(index)
        return groups


def split_observations(
    stored: Iterable[StoredObservations], file_names: Iterable[str], notices: Notices
) -> Iterator[StoredObservations]:
    """Divide the series whose keys have no file stem by the file of each observation."""
    labels_by_stem = {stem: _compute_file_label(stem) for stem in map(get_stem, file_names)}
    stems = {label: stem for stem, label in labels_by_stem.items()}
    stems |= {_compute_file_label(stem, has_timestamp=False): stem for stem in labels_by_stem}
    stem_counts, rows_per_file = Counter(label // SUFFIX_LABEL_COUNT for label in labels_by_stem.values()), []
    parts: dict[SeriesKey, list[tuple[StoredObservations, bytes, bytes, bytes]]] = {}
    for item in stored:
        labels = _decode_file_labels(item)
        has_stem = len(item.key) > len(item.id_columns) + 1
        for label in map(int, np.unique(labels)):
            if has_stem or label in stems:
                arrays = np.frombuffer(item.times), np.frombuffer(item.values), labels
                times, values, label_data = (data[labels == label].tobytes() for data in arrays)
                if stem_counts[device := label // SUFFIX_LABEL_COUNT] > 1:
                    row_count = np.count_nonzero(labels // SUFFIX_LABEL_COUNT == device)
                    rows_per_file.append(row_count / stem_counts[device])
                key = item.key if has_stem else (stems[label], *item.key)
                parts.setdefault(key, []).append((item, times, values, label_data))
            elif item.role == Role.VALUE:
                notices.report_names(
                    "series whose fed rows are no longer drawn, since the read log lacks their file",
                    ["/".join(item.key)],
                )
    if rows_per_file and max(rows_per_file) < MIN_OBSERVATION_COUNT:
        raise InvalidInputError(
            f"--id-column {FILE_COLUMN} makes a series of each dated file, but these have fewer than "
            f"{MIN_OBSERVATION_COUNT} rows per id. Give a new --producer the unfed rows, with their device "
            "in an id column"
        )
    for key, key_parts in parts.items():
        items, *columns = zip(*key_parts, strict=True)
        times, values, label_data = map(b"".join, columns)
        yield items[-1]._replace(
            key=key, times=times, values=values, file_labels=zlib.compress(label_data, 1)
        )


def _decode_file_labels(stored: StoredObservations) -> FloatArray:
    """An earlier read log has no labels, or only their quotients by `SUFFIX_LABEL_COUNT`, as `float32`."""
    data = zlib.decompress(stored.file_labels) if stored.file_labels else bytes(len(stored.times))
    if len(data) == len(stored.times):
        return np.frombuffer(data)
    return np.frombuffer(data, np.float32).astype(np.float64) * SUFFIX_LABEL_COUNT


def _may_have_timestamp(stem: str, times: FloatArray) -> bool:
    """A number such as 20010345 is no timestamp of a file whose `times` are years away from it."""
    matches = list(_NAME_TIMESTAMP.finditer(stem))
    years = [1970 + int(m[0]) / SECONDS_PER_YEAR if m[1] is None else int(m[0][:4]) + 0.5 for m in matches]
    return not (years and len(times)) or any(
        np.abs(1970 + times / SECONDS_PER_YEAR - year).min() < MAX_NAME_DISTANCE_YEARS for year in years
    )


def _compute_file_label(stem: str, has_timestamp: bool = True) -> int:
    """The digits after a date are a clock time or a device's number, as in `20240614_1001`."""
    suffix = "".join(_LEADING_CLOCK.sub("", digits) for digits in _NAME_TIMESTAMP.findall(stem))
    if not has_timestamp:
        suffix += "".join(match[0].removesuffix(match[1] or "") for match in _NAME_TIMESTAMP.finditer(stem))
    device = 1 + zlib.crc32(_NAME_TIMESTAMP.sub("", stem).encode()) % 2**23
    return device * SUFFIX_LABEL_COUNT + zlib.crc32(suffix.encode()) % SUFFIX_LABEL_COUNT


def _pack_column(times: FloatArray, values: FloatArray, bounds: list[int]) -> tuple[bytes, bytes, list[int]]:
    """Return the times and values without the missing ones, and the byte offset of each index in `bounds`."""
    indices = np.flatnonzero(~np.isnan(values))
    offsets = np.searchsorted(indices, bounds) * values.itemsize
    return times[indices].tobytes(), values[indices].tobytes(), offsets.tolist()


def _compute_lateness(times: FloatArray) -> FloatArray:
    """Return how late each of the distinct, sorted `times` is on the grid of either of its neighbors."""
    if not len(steps := np.diff(times)):
        return np.zeros(len(times))
    interval = np.quantile(steps, 0.5, method="lower")
    excess = steps - np.rint(steps / interval) * interval
    return np.asarray(np.maximum(np.append(0.0, excess), np.append(-excess, 0.0)))


def _find_min_lead_time(gap_times: FloatArray, value_times: FloatArray, lateness: FloatArray) -> float:
    """A value is a retry of a row at `gap_times` if that row is nearer to the slot than the value is."""
    indices = np.searchsorted(value_times, gap_times, side="right")
    has_next = indices < len(value_times)
    lead_times = value_times[indices[has_next]] - gap_times[has_next]
    return float(lead_times[lead_times >= 2 * lateness[indices[has_next]]].min(initial=math.inf))


def _convert_times(times: NDArray[Any]) -> FloatArray:
    """Return Unix times in seconds. Small numbers, which are an index or spreadsheet days, are unchanged."""
    if times.dtype.kind == "M":
        return np.where(np.isnat(times), np.nan, times.astype(np.int64) / 1e6)
    return convert_unix_times(times)


def _restore_index(item: Observations, stored: FloatArray, numbers: FloatArray) -> bool:
    """If `numbers` continue an index, undo the conversion of the times of `item`, and return true."""
    if (factor := find_index_factor(stored, numbers)) is None:
        return False
    if factor != 1:
        item.times = array.array("d", np.rint(np.array(item.times) * factor).tobytes())
    return True


def _convert_labels(cells: NDArray[Any]) -> FloatArray:
    """Give each text a number, so that labels are stored like values. Numbers are unchanged."""
    if cells.dtype != object:
        return cells
    checksums = np.fromiter(map(zlib.crc32, map(str.encode, cells)), np.float64, len(cells))
    return np.where(checksums == 0, np.nan, checksums)  # The empty text has the checksum 0.


def _get_id_kind(id_columns: list[str]) -> tuple[str, ...]:
    """Return what the ids identify: `cell`, `cell_id` and `CellName` are the same kind."""
    return tuple(
        name.removeprefix("id_").removesuffix("id").removesuffix("name").rstrip("_") or name
        for name in id_columns
    )


def _set_unit(key: SeriesKey, observations: Observations, unit: str, source_name: str) -> None:
    if observations.unit is not None and not are_units_compatible(observations.unit, unit):
        raise InvalidInputError(
            f"{source_name}: series {'/'.join(key)} has the unit {unit or 'none'}, but earlier ones have "
            f"{observations.unit or 'none'}. Convert the values to one unit, or give the column another name"
        )
    observations.unit = unit or observations.unit or ""


def _check_rows(rows: Rows, is_invalid: NDArray[np.bool_], reason: str) -> None:
    if is_invalid.any():
        raise InvalidInputError(
            f"{rows.source_name}, line {rows.line_numbers[is_invalid.argmax()]}: {reason}"
        )
