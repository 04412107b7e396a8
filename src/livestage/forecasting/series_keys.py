"""Assigns the cells of rows to series. A series is one value column of one id."""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import repeat
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from livestage.feed.column_names import normalize_name
from livestage.feed.csv_reader.conversion import MAX_MAGNITUDE
from livestage.feed.csv_reader.units import are_units_compatible
from livestage.feed.files.names import get_stem
from livestage.feed.rows import Rows
from livestage.feed.schema import VALUE_ROLES, Role, Schema, SchemaError, format_setting
from livestage.forecasting.collisions import compute_file_label
from livestage.forecasting.series import FloatArray, IndexArray
from livestage.forecasting.series_store import Observations, create_label, create_points
from livestage.protocol.errors import InvalidInputError

MAX_SERIES_COUNT = 2_000_000
SEPARATOR = "\x1f"
FILE_KIND = "file"
METRIC_KIND = re.compile(r"name|metric|field|series|variable|kpi|oid|item|key|counter|sensor")
"""Of the id columns whose cells say what is measured."""


class SeriesKey(NamedTuple):
    cells: tuple[str, ...]
    """The file's stem if that is an id, then the cells of the id columns in the order of their names."""
    column: str
    kinds: tuple[str, ...]
    """What each cell identifies. So cell 1 and site 1 are two series."""

    def encode(self) -> str:
        """The result has the sort order of the cells and the column."""
        return SEPARATOR.join([*self.cells, self.column, ",".join(self.kinds)])

    def get_name(self) -> str:
        return "/".join([*self.cells, self.column])

    def get_metric(self) -> str | None:
        """Return what the cells say that a long table's `value` measures."""
        pairs = zip(self.kinds, self.cells, strict=False)
        names = [normalize_name(cell) for kind, cell in pairs if METRIC_KIND.fullmatch(kind)]
        if not names or "value" not in self.column:
            return None
        return "/".join([*names, self.column]).removesuffix("/value")


class SeriesIndex:
    """Numbers the series in the order of their first values."""

    def __init__(self) -> None:
        self.encoded_keys: list[str] = []
        self.units: dict[int, str] = {}
        """The base unit of each series whose column states units."""
        self._indices: dict[str, int] = {}

    def get_key(self, series_index: int) -> SeriesKey:
        *cells, column, kinds = self.encoded_keys[series_index].split(SEPARATOR)
        return SeriesKey(tuple(cells), column, tuple(kinds.split(",")))

    def list_columns(self) -> set[str]:
        return {key.rsplit(SEPARATOR, 2)[-2] for key in self.encoded_keys}

    def find_series(self, key: SeriesKey) -> int | None:
        return self._indices.get(key.encode())

    def add_keys(self, encoded_keys: Sequence[str]) -> IndexArray:
        """Return the series index of each key."""
        indices = np.fromiter(map(self._indices.get, encoded_keys, repeat(-1)), np.int64, len(encoded_keys))
        for position in np.flatnonzero(indices < 0).tolist():
            indices[position] = self._indices.setdefault(encoded_keys[position], len(self.encoded_keys))
            if indices[position] == len(self.encoded_keys):
                self.encoded_keys.append(encoded_keys[position])
        if len(self.encoded_keys) > MAX_SERIES_COUNT:
            name = self.get_key(MAX_SERIES_COUNT).get_name()
            raise InvalidInputError(
                f"series {name} exceeds the limit of {MAX_SERIES_COUNT} series; see --id-column"
            )
        return indices

    def convert_rows(self, rows: Rows, schema: Schema) -> tuple[Observations, IndexArray]:
        """Return an observation for each value in the order of the rows, and the index of its row."""
        assert rows.times is not None
        parts = [(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0))]
        for name, values, row_indices, keys, key_indices in _select_cells(rows, schema, has_value=True):
            # The reader rejects such a row, but an earlier release may have stored it.
            if (is_too_large := np.abs(values) > MAX_MAGNITUDE).any():
                line_number = rows.line_numbers[row_indices[is_too_large.argmax()]]
                raise InvalidInputError(
                    f"{rows.source_name}, line {line_number}: a value exceeds the limit of {MAX_MAGNITUDE}"
                )
            series_indices = self.add_keys(keys)[key_indices]
            if name in rows.units:
                self._check_units(rows, name, row_indices, series_indices)
            parts.append((row_indices, series_indices, values))
        row_indices, series_indices, values = map(np.concatenate, zip(*parts, strict=True))
        order = np.argsort(row_indices, kind="stable")
        label = create_label(compute_file_label(get_file_stem(rows)), rows.source_name, rows.partition)
        file_labels = np.full(len(order), label, np.uint64)
        observations = Observations(
            series_indices, create_points(rows.times[row_indices], values), file_labels
        )
        return observations.select(order), row_indices[order]

    def iterate_gaps(self, rows: Rows, schema: Schema) -> Iterator[Observations]:
        """Yield an observation of 0 for each missing value of a known series."""
        assert rows.times is not None
        for _, _, row_indices, keys, key_indices in _select_cells(rows, schema, has_value=False):
            indices = np.array([self._indices.get(key, -1) for key in keys])[key_indices]
            points = rows.times[row_indices].astype(np.complex128)
            yield Observations(indices, points, np.zeros(len(points), np.uint64)).select(indices >= 0)

    def _check_units(
        self, rows: Rows, column: str, row_indices: IndexArray, series_indices: IndexArray
    ) -> None:
        """A unit of `None`, which 0 has, fits every series."""
        units = pa.array(rows.units[column][row_indices], pa.string())
        codes = units.dictionary_encode().indices.fill_null(-1).to_numpy()
        firsts = np.sort(np.unique(series_indices + 1j * codes, return_index=True)[1])
        for index in firsts[codes[firsts] >= 0].tolist():
            series_index, unit = int(series_indices[index]), units[index].as_py()
            if not are_units_compatible(earlier := self.units.get(series_index, unit), unit):
                key, line_number = self.get_key(series_index), rows.line_numbers[row_indices[index]]
                raise SchemaError(
                    f"{rows.source_name}, line {line_number}: series {key.get_name()} has the unit "
                    f"{unit or 'none'}, but earlier rows have another unit, {earlier or 'none'}. Convert the "
                    "values to one unit, or omit them",
                    format_setting(f"columns.{key.column}", Role.IGNORE),
                )
            self.units[series_index] = unit or earlier


def create_key(ids: Mapping[str, str], file_stem: str | None, column: str) -> SeriesKey:
    """`ids` has the cell of each id column."""
    pairs = [(FILE_KIND, file_stem)] if file_stem is not None else []
    pairs += [(get_id_kind(name), ids[name]) for name in sorted(ids)]
    return SeriesKey(tuple(cell for _, cell in pairs), column, tuple(kind for kind, _ in pairs))


def get_file_stem(rows: Rows) -> str:
    return rows.stem or get_stem(rows.source_name)


def get_id_kind(column: str) -> str:
    """Return what the ids identify: `cell`, `cell_id` and `CellName` are the same kind."""
    if METRIC_KIND.fullmatch(column):
        return column
    return column.removeprefix("id_").removesuffix("id").removesuffix("name").rstrip("_") or column


def has_file_id(schema: Schema, id_columns: Sequence[str]) -> bool:
    return not id_columns if schema.file_id is None else schema.file_id


def _select_cells(
    rows: Rows, schema: Schema, has_value: bool
) -> Iterator[tuple[str, FloatArray, IndexArray, list[str], IndexArray]]:
    """Yield a value column's name, values and rows, its distinct encoded keys, and each row's key index."""
    names = rows.table.column_names
    id_columns = sorted(name for name in names if schema.columns[name] is Role.ID)
    id_cells = [_normalize_ids(rows.table[name].combine_chunks()) for name in id_columns]
    kinds = list(map(get_id_kind, id_columns))
    if has_file_id(schema, id_columns):
        id_cells, kinds = [get_file_stem(rows), *id_cells], [FILE_KIND, *kinds]
    ids = pc.binary_join_element_wise(*id_cells, pa.repeat("", len(rows)), SEPARATOR).dictionary_encode()
    id_indices = ids.indices.to_numpy()
    for name, column in zip(names, rows.table.columns, strict=True):
        if schema.columns[name] in VALUE_ROLES:
            values = column.to_numpy()
            if len(row_indices := np.flatnonzero(np.isnan(values) != has_value)):
                is_used = np.bincount(id_indices[row_indices], minlength=len(ids.dictionary)) > 0
                key_indices = (np.cumsum(is_used) - 1)[id_indices[row_indices]]
                suffix = SeriesKey((), name, tuple(kinds)).encode()
                keys = pc.binary_join_element_wise(ids.dictionary.filter(is_used), suffix, "").to_pylist()
                yield name, values[row_indices], row_indices, keys, key_indices


def _normalize_ids(cells: pa.Array) -> pa.Array:
    """Spreadsheets and pandas write the id 7 as 7.0 once its column has held a missing value."""
    has_fraction = pc.any(pc.ends_with(cells, ".0")).as_py()
    return pc.replace_substring_regex(cells, r"^(\d+)\.0$", r"\1") if has_fraction else cells
