"""Collects the rows of CSV files into series."""

import array
import bisect
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath

import numpy as np
import pandas as pd

from livestage.feed.csv_reader.options import NO_ID_COLUMN, CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.sources import Extent, read_all_extents
from livestage.feed.csv_reader.tables import Column, ColumnKind, TableReader
from livestage.forecasting.series import FloatArray, Series, build_series
from livestage.forecasting.series_columns import SeriesColumns, choose_series_columns
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError

MAX_SERIES_COUNT = 100_000
MAX_MAGNITUDE = 1e100
MIN_UNIX_TIME_S = 1e8
"""A numeric time from here up is a Unix time, in seconds or in a power of 1,000 of them."""
SPREADSHEET_DAY_RANGE = (20_000, 80_000)
SECONDS_PER_DAY = 86_400

SeriesKey = tuple[str, ...]


@dataclass
class _Observations:
    time_column: str
    times: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    values: "array.array[float]" = field(default_factory=lambda: array.array("d"))
    series: Series | None = None
    """Cached until the next observation."""


class SeriesStore:
    """A series is one value column of one id. Without an id column, the file name is the id."""

    def __init__(self, options: CsvOptions, max_observation_count: int | None = None) -> None:
        """With `max_observation_count`, each series keeps only that many of its latest rows."""
        self.trainable_keys: list[SeriesKey] = []
        """Sorted keys of the series that have `MIN_OBSERVATION_COUNT` observations."""
        self.options = options
        self._max_observation_count = max_observation_count
        self._columns: dict[str, SeriesColumns] = {}
        self._observations: dict[SeriesKey, _Observations] = {}
        self._seconds_per_index: dict[str, float] = {}
        self._first_texts: dict[tuple[str, str], str] = {}

    def create_reader(self, source_name: str) -> TableReader:
        """Return the reader whose rows `add_rows` accepts for `source_name`."""

        def select_columns(header: Header) -> list[Column]:
            self._columns[source_name] = choose_series_columns(header, self.options)
            return self._columns[source_name].list_columns()

        return TableReader(source_name, self.options, select_columns)

    def load_series(self, source_name: str, extents: Iterable[Extent]) -> list[Series]:
        """Add the rows of all `extents`, and return the series that are long enough to train on."""
        readers: dict[str, TableReader] = {}
        for extent in extents:
            if extent.name not in readers:
                readers[extent.name] = self.create_reader(extent.name)
            rows = readers[extent.name].read_rows(extent.data, extent.is_end)
            if rows is not None:
                self.add_rows(extent.name, rows)
        for reader in readers.values():
            reader.check_unambiguous()
        self.check_trainable(source_name)
        return [self.get_series(key) for key in self.trainable_keys]

    def has_values(self, source_name: str) -> bool:
        return bool(self._columns[source_name].values)

    def add_rows(self, source_name: str, rows: pd.DataFrame) -> None:
        columns = self._columns[source_name]
        times = _get_times(rows, columns.time)
        if columns.time_index is not None:
            index = rows[columns.time_index.name].to_numpy(np.float64)
            if len(index) > 1 and index[-1] != index[0]:
                duration_s = (times[-1] - times[0]) / (index[-1] - index[0])
                self._seconds_per_index.setdefault(columns.time_index.name, float(duration_s))
            return
        for column in columns.possible_ids:
            self._check_constant_column(source_name, rows, column.name)
        values = np.stack([rows[column.name].to_numpy(np.float64) for column in columns.values], axis=1)
        has_value = ~np.isnan(values).all(axis=1)
        _check_rows(source_name, rows, np.isnan(times) & has_value, f"column {columns.time.name!r} is empty")
        is_too_large = (np.abs(values) > MAX_MAGNITUDE).any(axis=1)
        _check_rows(source_name, rows, is_too_large, f"a value exceeds the limit of {MAX_MAGNITUDE}")
        for identifier, indices in self._group_rows(source_name, rows, has_value).items():
            for column, column_values in zip(columns.values, values[indices].T, strict=True):
                is_present = ~np.isnan(column_values)
                if is_present.any():
                    key = (*identifier, column.name)
                    self._append_observations(
                        key, columns.time.name, times[indices][is_present], column_values[is_present]
                    )

    def get_series(self, key: SeriesKey) -> Series:
        observations = self._observations[key]
        if observations.series is None:
            start = -(self._max_observation_count or 0)
            times, values = np.array(observations.times[start:]), np.array(observations.values[start:])
            unit_s = self._seconds_per_index.get(observations.time_column) or _infer_time_unit_s(times)
            observations.series = build_series("/".join(key), times, values, unit_s)
        return observations.series

    def check_trainable(self, source_name: str) -> None:
        if not self._observations:
            raise InvalidInputError(f"{source_name} has no data rows with a time and a value")
        if not self.trainable_keys:
            key, longest = max(self._observations.items(), key=lambda item: len(item[1].values))
            raise InvalidInputError(
                f"{source_name}: the longest of {len(self._observations)} series, {'/'.join(key)}, has "
                f"{len(longest.values)} observations, and {MIN_OBSERVATION_COUNT} are needed. "
                "--id-column and --merge-files set which rows form a series"
            )

    def _check_constant_column(self, source_name: str, rows: pd.DataFrame, name: str) -> None:
        for line_number, cell in rows[name].items():
            if cell and (first := self._first_texts.setdefault((source_name, name), cell)) != cell:
                raise InvalidInputError(
                    f"{source_name}, line {line_number}: column {name!r} has both {first[:80]!r} and "
                    f"{cell[:80]!r}. Pass --id-column {name} if these are separate series, or else "
                    f"--id-column {NO_ID_COLUMN}"
                )

    def _group_rows(
        self, source_name: str, rows: pd.DataFrame, has_value: np.ndarray
    ) -> dict[SeriesKey, list[int]]:
        id_columns = self._columns[source_name].ids
        indices = np.flatnonzero(has_value).tolist()
        if not id_columns:
            file_id = str(PurePosixPath(source_name).with_suffix(""))
            return {() if self.options.merge_files else (file_id,): indices}
        identifiers = []
        for column in id_columns:
            cells = rows[column.name].to_numpy(object)
            _check_rows(source_name, rows, (cells == "") & has_value, f"id column {column.name!r} is empty")
            # Spreadsheets and pandas write the id 7 as 7.0 once its column has held a missing value.
            identifiers.append(
                [cell[:-2] if cell[:-2].isdigit() and cell[-2:] == ".0" else cell for cell in cells]
            )
        groups: dict[SeriesKey, list[int]] = {}
        for index in indices:
            groups.setdefault(tuple(cells[index] for cells in identifiers), []).append(index)
        return groups

    def _append_observations(
        self, key: SeriesKey, time_column: str, times: FloatArray, values: FloatArray
    ) -> None:
        if key not in self._observations:
            if len(self._observations) >= MAX_SERIES_COUNT:
                raise InvalidInputError(
                    f"series {'/'.join(key)} exceeds the limit of {MAX_SERIES_COUNT} series; see --id-column"
                )
            self._observations[key] = _Observations(time_column)
        observations = self._observations[key]
        if len(observations.values) < MIN_OBSERVATION_COUNT <= len(observations.values) + len(values):
            bisect.insort(self.trainable_keys, key)
        observations.times.frombytes(times.tobytes())
        observations.values.frombytes(values.tobytes())
        observations.series = None
        limit = self._max_observation_count
        if limit is not None and len(observations.values) > 2 * limit:
            del observations.times[:-limit], observations.values[:-limit]


def load_series(path: Path, options: CsvOptions | None = None) -> list[Series]:
    """Read a CSV file, a directory of them, or standard input if `path` is `-`. Short series are omitted."""
    return SeriesStore(options or CsvOptions()).load_series(str(path), read_all_extents(path))


def _get_times(rows: pd.DataFrame, column: Column) -> FloatArray:
    """Return Unix times in seconds. Small numbers, which are an index or spreadsheet days, are unchanged."""
    if column.kind is ColumnKind.TIME:
        instants = rows[column.name].to_numpy(dtype="datetime64[us]")
        return np.where(np.isnat(instants), np.nan, instants.astype(np.int64) / 1e6)
    times = rows[column.name].to_numpy(np.float64)
    exponents = sum(times >= MIN_UNIX_TIME_S * 1000**power for power in (1, 2, 3))
    return np.asarray(times / 1000.0**exponents)


def _infer_time_unit_s(times: FloatArray) -> float | None:
    if times.min() >= MIN_UNIX_TIME_S:
        return 1.0
    is_in_day_range = SPREADSHEET_DAY_RANGE[0] < times.min() and times.max() < SPREADSHEET_DAY_RANGE[1]
    return SECONDS_PER_DAY if is_in_day_range and (times % 1 != 0).any() else None


def _check_rows(source_name: str, rows: pd.DataFrame, is_invalid: np.ndarray, reason: str) -> None:
    if is_invalid.any():
        raise InvalidInputError(f"{source_name}, line {rows.index[int(is_invalid.argmax())]}: {reason}")
