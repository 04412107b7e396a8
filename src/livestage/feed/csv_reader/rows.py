"""Typed rows of one file, and their stored form."""

import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livestage.feed.csv_reader.cells import ColumnKind

AUXILIARY_PREFIX = "#"
"""Starts the name of a column that serves checks only, and is part of no batch and no checksum."""


@dataclass(frozen=True)
class Rows:
    source_name: str
    line_numbers: NDArray[np.int64]
    columns: Mapping[str, NDArray[Any]]
    """Each has the dtype of its `ColumnKind`. Times are in UTC."""
    roles: Mapping[str, str]
    units: dict[str, str] = field(default_factory=dict)
    """Of the numeric columns, as far as the file has shown them. A plain number has the empty unit."""
    original_name: str = ""
    """The file's name before a rotation moved it to another directory, if one did."""

    def __len__(self) -> int:
        return len(self.line_numbers)

    def __getitem__(self, indices: slice) -> "Rows":
        columns = {name: values[indices] for name, values in self.columns.items()}
        return replace(self, line_numbers=self.line_numbers[indices], columns=columns)

    def list_names(self, *roles: str) -> list[str]:
        return [name for name in self.columns if self.roles[name] in roles]


class RowPrefix(Struct, frozen=True, array_like=True):
    """Identifies the first rows of a file by their values, in any notation and however reads divided them."""

    row_count: int = 0
    checksums: tuple[int, ...] = ()
    """The CRC-32 of each column, in order of their names. Unlike a digest, a CRC can be continued."""

    def append_rows(self, rows: Rows) -> "RowPrefix":
        if not len(rows):
            return self
        names = sorted(name for name in rows.columns if not name.startswith(AUXILIARY_PREFIX))
        # A file's legacy rows may have another number of columns than its later rows.
        checksums = [*self.checksums, *[0] * (len(names) - len(self.checksums))]
        for index, name in enumerate(names):
            values = rows.columns[name]
            data = "\0".join([*values, ""]).encode() if values.dtype == object else values.tobytes()
            checksums[index] = zlib.crc32(data, checksums[index])
        return RowPrefix(self.row_count + len(rows), tuple(checksums))


class _StoredColumn(Struct, frozen=True, array_like=True):
    name: str
    role: str
    kind: ColumnKind
    values: bytes | list[str]


class StoredRows(Struct, frozen=True, array_like=True):
    source_name: str
    line_numbers: bytes
    columns: list[_StoredColumn]
    units: dict[str, str] = {}
    original_name: str = ""


def encode_rows(rows: Rows) -> StoredRows:
    columns = []
    for name, values in rows.columns.items():
        kind = ColumnKind(values.dtype.name)
        stored_values = values.tolist() if kind is ColumnKind.TEXT else values.tobytes()
        columns.append(_StoredColumn(name, rows.roles[name], kind, stored_values))
    return StoredRows(rows.source_name, rows.line_numbers.tobytes(), columns, rows.units, rows.original_name)


def decode_rows(stored: StoredRows) -> Rows:
    columns = {
        column.name: np.frombuffer(column.values, column.kind.value)
        if isinstance(column.values, bytes)
        else np.array(column.values, object)
        for column in stored.columns
    }
    roles = {column.name: column.role for column in stored.columns}
    return Rows(
        stored.source_name,
        np.frombuffer(stored.line_numbers, np.int64),
        columns,
        roles,
        stored.units,
        stored.original_name,
    )
