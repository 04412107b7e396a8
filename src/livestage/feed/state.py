"""The state file of one producer: an SQLite database with what does not fit in a cursor.

Losing it repeats no row. It loses the schema, the rows of deleted files that no batch has yet, and the
forecaster's observations from deleted files.
"""

import contextlib
import itertools
import os
import sqlite3
from collections import UserDict
from collections.abc import ItemsView, Iterable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import xxhash
from msgspec import Struct

from livestage.feed.files.identity import FileIndex, FileRecord
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.feed.source import Chunk, Position
from livestage.feed.stated_keys import KeyHistory
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import LocalFileSystem

STATE_FORMAT_VERSION = 1
STATE_SUFFIX = ".sqlite"
RETAINED_BATCH_COUNT = 100_000
"""A position that was replaced this many batches ago is deleted. It serves only a restore of the job."""

_TABLES = """
CREATE TABLE properties (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE files (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE heads (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE positions (partition TEXT, sequence INTEGER, value BLOB, PRIMARY KEY (partition, sequence));
CREATE TABLE chunks (id INTEGER PRIMARY KEY AUTOINCREMENT, value BLOB);
CREATE TABLE series (id INTEGER PRIMARY KEY, value BLOB)
"""
_ADDED_TABLE = "CREATE TABLE IF NOT EXISTS row_digests (name TEXT PRIMARY KEY, value BLOB)"
"""A file of release 0.5.0 lacks it."""
_CHECKSUM_BYTES = 8

Value = TypeVar("Value")


class Properties(Struct):
    schema: Schema | None = None
    source_path: str = ""
    column_orders: list[tuple[str, ...]] = []
    invalid_partitions: set[str] = set()
    """Removed ones whose stored rows gave no valid batch."""
    base_cursor: tuple[int, str] | None = None
    """The sequence number of the last batch of an earlier release, and the cursor that it lacks."""
    earlier_schemas: list[Schema] = []
    schema_digests: set[int] = set()
    """Those in the cursors whose schemas this file has."""
    stated_keys: KeyHistory = ()
    headers: set[tuple[str, ...]] = set()
    formats: set[str] = set()


class _StoredChunk(Struct, frozen=True):
    partition: str
    start: Position
    table: bytes
    """An Arrow stream. A column with a name in `_ARRAY_NAMES` is that array, and `#NAME` has units."""
    fields: dict[str, Any]
    summary: str = ""


_ARRAY_NAMES = ("=offsets", "=digests", "=line_numbers", "=times")


class _StoredMapping(UserDict[str, Any]):
    """A table in memory, whose changes the next commit writes."""

    def __init__(self, table: str, items: dict[str, Any]) -> None:
        self.table, self.data, self.changed_keys = table, items, set[str]()

    def __setitem__(self, key: str, value: Any) -> None:
        if key not in self.data or self.data[key] != value:
            self.data[key] = value
            self.changed_keys.add(key)

    def items(self) -> ItemsView[str, Any]:
        return self.data.items()

    def __delitem__(self, key: str) -> None:
        del self.data[key]
        self.changed_keys.add(key)


class FeedState(contextlib.AbstractContextManager["FeedState"]):
    """Holds an exclusive lock on its file until it is closed. Changes are durable after `commit`."""

    def __init__(self, path: Path | None, predecessor_paths: Iterable[Path] = ()) -> None:
        """Without `path`, nothing is stored. A new file starts as a copy of the first predecessor's."""
        self.path = path
        self.is_inherited = False
        with contextlib.ExitStack() as resources, self._convert_errors():
            self._database = resources.enter_context(contextlib.closing(self._open_database(path)))
            if not self._execute("SELECT 1 FROM properties").fetchone():
                for other_path in list(filter(Path.exists, predecessor_paths))[:1]:
                    with contextlib.closing(self._open_database(other_path)) as other:
                        other.backup(self._database)
                    self.is_inherited = True
            self._encoded = self._read_table("properties", bytes)
            encoded = self._encoded.get("properties")
            properties = msgspec.msgpack.decode(encoded, type=Properties) if encoded else Properties()
            self._records = self._read_table("files", FileRecord)
            self._heads = self._read_table("heads", int | None)
            self._row_digests = self._read_table("row_digests", bytes)
            resources.pop_all()
        self.properties = properties
        self.index = FileIndex(
            self._records,
            self._heads,
            properties.headers,
            properties.earlier_schemas,
            properties.formats,
            self._row_digests,
        )

    def __exit__(self, *_: object) -> None:
        self._database.close()

    def commit(self) -> None:
        self._encoded["properties"] = msgspec.msgpack.encode(self.properties)
        for mapping in (self._encoded, self._records, self._heads, self._row_digests):
            for key in mapping.changed_keys:
                self._execute(f"DELETE FROM {mapping.table} WHERE name = ?", key)
                if key in mapping:
                    value = _encode_value(mapping[key])
                    self._execute(f"INSERT INTO {mapping.table} VALUES (?, ?)", key, value)
            mapping.changed_keys.clear()
        with self._convert_errors():
            self._database.commit()

    def clear_progress(self) -> None:
        for table in ("positions", "chunks", "series"):
            self._execute(f"DELETE FROM {table}")
        self._records.clear()
        self._heads.clear()
        self.properties.column_orders, self.properties.invalid_partitions = [], set()

    def read_positions(self, last_sequence: int) -> list[tuple[str, Position]]:
        """Return those that were stored up to that batch, oldest first. Delete the later ones."""
        self._execute("DELETE FROM positions WHERE sequence > ?", last_sequence)
        rows = self._execute("SELECT partition, value FROM positions ORDER BY sequence, rowid")
        return [(partition, self._decode_value(value, Position)) for partition, value in rows]

    def write_positions(self, sequence: int, positions: Mapping[str, Position], is_all: bool = False) -> None:
        if is_all:
            self._execute("DELETE FROM positions")
        for partition, position in positions.items():
            value = _encode_value(position)
            self._execute("REPLACE INTO positions VALUES (?, ?, ?)", partition, sequence, value)
            self._execute(
                "DELETE FROM positions WHERE partition = ?1 AND sequence < "
                "(SELECT max(sequence) FROM positions WHERE partition = ?1 AND sequence < ?2)",
                partition,
                sequence - RETAINED_BATCH_COUNT,
            )

    def append_chunk(self, chunk: Chunk) -> tuple[int, int]:
        """Return its id and its size."""
        value = b"" if self.path is None else _encode_value(_encode_chunk(chunk))
        return self._execute("INSERT INTO chunks (value) VALUES (?)", value).lastrowid or 0, len(value)

    def read_chunks(self) -> Iterator[tuple[int, Chunk]]:
        for (chunk_id,) in self._execute("SELECT id FROM chunks ORDER BY id").fetchall():
            (value,) = self._execute("SELECT value FROM chunks WHERE id = ?", chunk_id).fetchone()
            yield chunk_id, _decode_chunk(self._decode_value(value, _StoredChunk))

    def delete_chunks(self, chunk_ids: Iterable[int]) -> None:
        for chunk_id in chunk_ids:
            self._execute("DELETE FROM chunks WHERE id = ?", chunk_id)

    def read_series(self) -> tuple[dict[str, Position], Iterator[bytes]]:
        """Return the arguments of the last `write_series`."""
        rows = self._execute("SELECT value FROM series ORDER BY id")
        values = (self._decode_value(value, bytes) for (value,) in rows)
        positions = next(values, None)
        return msgspec.msgpack.decode(positions, type=dict[str, Position]) if positions else {}, values

    def write_series(self, positions: Mapping[str, Position], parts: Iterable[bytes]) -> int:
        """Replace the observations, which include all stored chunks. Return their size."""
        size = 0
        for table in ("series", "chunks"):
            self._execute(f"DELETE FROM {table}")
        for part in itertools.chain([msgspec.msgpack.encode(positions)], parts) if self.path else ():
            self._execute("INSERT INTO series (value) VALUES (?)", _encode_value(part))
            size += len(part)
        return size

    def _open_database(self, path: Path | None) -> sqlite3.Connection:
        if path is not None and not path.exists():
            directory = LocalFileSystem(path.parent)
            os.close(os.open(path, os.O_CREAT, 0o600))
            directory.sync_directory("")
        database = sqlite3.connect(path or ":memory:", timeout=0)
        with contextlib.ExitStack() as resources:
            resources.callback(database.close)
            database.execute("PRAGMA locking_mode = EXCLUSIVE")
            database.execute("PRAGMA journal_size_limit = 0")
            # Some builds zero and journal every freed page, which triples the writes of `write_series`.
            database.execute("PRAGMA secure_delete = FAST")
            database.execute("BEGIN EXCLUSIVE")
            (version,) = database.execute("PRAGMA user_version").fetchone()
            if not version:
                for statement in (*_TABLES.split(";"), f"PRAGMA user_version = {STATE_FORMAT_VERSION}"):
                    database.execute(statement)
            elif version != STATE_FORMAT_VERSION:
                raise InvalidInputError(f"{path} has version {version}, expected {STATE_FORMAT_VERSION}")
            database.execute(_ADDED_TABLE)
            database.commit()
            resources.pop_all()
        return database

    def _read_table(self, table: str, value_type: Any) -> _StoredMapping:
        rows = self._execute(f"SELECT name, value FROM {table}")
        return _StoredMapping(table, {name: self._decode_value(value, value_type) for name, value in rows})

    def _execute(self, statement: str, *parameters: object) -> sqlite3.Cursor:
        with self._convert_errors():
            return self._database.execute(statement, parameters)

    def _decode_value(self, value: bytes, value_type: type[Value]) -> Value:
        data = memoryview(value)[_CHECKSUM_BYTES:]
        if xxhash.xxh3_64_digest(data) != value[:_CHECKSUM_BYTES]:
            raise self._create_error("a value does not match its checksum")
        return msgspec.msgpack.decode(data, type=value_type)

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                message = f"another feed with the same --producer is running and holds {self.path}"
                raise InvalidInputError(message) from error
            raise InvalidInputError(f"cannot use {self.path}: {error}; see --state-directory") from error
        except sqlite3.DatabaseError as error:
            raise self._create_error(str(error)) from error

    def _create_error(self, reason: str) -> CorruptDataError:
        return CorruptDataError(f"{self.path} is corrupt: {reason}. Restore or delete it, and feed again")


def _encode_value(value: object) -> bytes:
    """SQLite has no checksums."""
    return xxhash.xxh3_64_digest(data := msgspec.msgpack.encode(value)) + data


def _encode_chunk(chunk: Chunk) -> _StoredChunk:
    rows = chunk.rows
    arrays = zip(_ARRAY_NAMES, (chunk.offsets, chunk.digests, rows.line_numbers, rows.times), strict=True)
    table = pa.table(
        {name: array for name, array in arrays if array is not None}
        | {f"#{name}": pa.array(units, pa.string()) for name, units in rows.units.items()}
        | dict(zip(rows.table.column_names, rows.table.columns, strict=True))
    )
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    fields = {name: getattr(rows, name) for name in ("source_name", "stem", "has_dates", "is_time_table")}
    return _StoredChunk(chunk.partition, chunk.start, sink.getvalue().to_pybytes(), fields, chunk.summary)


def _decode_chunk(stored: _StoredChunk) -> Chunk:
    table = pa.ipc.open_stream(stored.table).read_all()
    arrays = {name: np.array(table[name]) for name in table.column_names if name.startswith(("=", "#"))}
    offsets, digests, line_numbers = (arrays[name] for name in _ARRAY_NAMES[:-1])
    units = {name[1:]: array for name, array in arrays.items() if name.startswith("#")}
    rows = Rows("", line_numbers, table.drop_columns(list(arrays)), arrays.get("=times"))
    rows = replace(rows, units=units, **stored.fields)
    return Chunk(stored.partition, stored.start, rows, offsets, digests, stored.summary)
