"""The feed's record of which rows of which files went into each batch.

The files of a directory grow independently, so their final contents do not determine the order of the rows.
A restarted feed takes the rows in the logged order, checks their digests, and so arrives at the same batches.

The file is JSON lines: a header with the format version, then one entry per batch.
"""

import fcntl
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Self

import blake3
import msgspec
import numpy as np
import pandas as pd
from msgspec import Struct

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import sync_paths

READ_LOG_FORMAT_VERSION = 1
DIGEST_BYTES = 12
_HEADER = msgspec.json.encode({"format_version": READ_LOG_FORMAT_VERSION}) + b"\n"


class RowRange(Struct, frozen=True, array_like=True):
    """The next `row_count` rows of the file `name`."""

    name: str
    row_count: int
    digest: bytes


class ReadEntry(Struct, frozen=True, array_like=True):
    sequence: int
    ranges: tuple[RowRange, ...]


def describe_rows(name: str, rows: pd.DataFrame) -> RowRange:
    """The digest covers parsed values, so saving a file in another notation does not change it."""
    hasher = blake3.blake3()
    for column in sorted(rows.columns):
        values = rows[column]
        if values.dtype.kind in "fM":
            hasher.update(
                values.to_numpy("datetime64[us]" if values.dtype.kind == "M" else np.float64).tobytes()
            )
        else:
            hasher.update(msgspec.json.encode(values.tolist()))
    return RowRange(name, len(rows), hasher.digest(DIGEST_BYTES))


class ReadLog:
    """Holds an exclusive lock on `path` until it is closed."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._entry_offset = 0
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("a+b")
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            self._file.close()
            raise InvalidInputError(
                f"another feed with the same --producer is running and holds {path}"
            ) from error
        sync_paths([path.parent])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def iterate_entries(self) -> Iterator[ReadEntry]:
        self._file.seek(0)
        self._entry_offset = 0
        while line := self._file.readline():
            if not line.endswith(b"\n"):  # A crash interrupted the write, so its batch was not submitted.
                self.truncate_at_entry()
                return
            if self._entry_offset:
                yield self._decode_entry(line)
            elif line != _HEADER:
                raise CorruptDataError(f"{self._path} starts with {line[:40]!r}, expected {_HEADER!r}")
            self._entry_offset += len(line)

    def truncate_at_entry(self) -> None:
        """Delete the entry that `iterate_entries` yielded last, and all after it."""
        self._file.truncate(self._entry_offset)

    def append_entries(self, entries: Sequence[ReadEntry]) -> None:
        """Return once `entries` are durable, which must precede the submission of their batches."""
        header = b"" if self._file.seek(0, os.SEEK_END) else _HEADER
        self._file.write(header + msgspec.json.Encoder().encode_lines(entries))
        self._file.flush()
        os.fdatasync(self._file.fileno())

    def _decode_entry(self, line: bytes) -> ReadEntry:
        try:
            return msgspec.json.decode(line, type=ReadEntry)
        except msgspec.DecodeError as error:
            raise CorruptDataError(
                f"{self._path} is corrupt at byte {self._entry_offset}: {error}. Delete it and feed again"
            ) from error
