"""The feed's write-ahead log of the rows that it has read.

The files of a directory grow independently and may be deleted, so their final contents do not determine the
batches. The log is a checkpoint at an acknowledged batch, followed by the later rows in the order of reading.
A restart needs no file to arrive at the same batches. The log is replaced by a new checkpoint before it
outgrows the old one, so its size does not depend on the number of rows fed.

The file is JSON lines: the format version, the checkpoint, and the updates, each with a checksum.
"""

import fcntl
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, Self, TypeVar

import msgspec
from msgspec import Struct

from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.rows import StoredRows, decode_rows, encode_rows
from livestage.feed.file_reader import Position
from livestage.feed.source_reader import Entry
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, publish_file

READ_LOG_FORMAT_VERSION = 5
MAX_LEGACY_VERSION = 4
"""See `Position.legacy_row_count`."""
MIN_UPDATE_BYTES = 1 << 20
MAX_UPDATE_RATIO = 0.25
"""A checkpoint is due once the updates exceed both `MIN_UPDATE_BYTES` and this share of the last one."""

Body = TypeVar("Body")


class Checkpoint(Struct, frozen=True):
    sequence: int
    """Of the last batch that `batcher_state` includes. The cluster has acknowledged it."""
    can_rebuild_batch: bool
    """False if that batch came from another release or for another job, whose batches may differ."""
    source_path: str
    options: CsvOptions
    rows_per_batch: int
    batcher_state: msgspec.Raw
    job_revision: int | None = None
    """Of the job's revision whose model built the batches. Before format version 4 it was not recorded."""


class Update(Struct, frozen=True, omit_defaults=True):
    positions: dict[int, Position]
    """After all rows so far, by file id. Unchanged ones are omitted."""
    entries: tuple[tuple[int, Position, StoredRows], ...] = ()
    rejected_file_ids: frozenset[int] = frozenset()
    """Their unacknowledged rows gave no valid batch, so a restart discards the logged copies."""
    invalid_removed_ids: frozenset[int] = frozenset()
    """Like `rejected_file_ids`, but removed before the error. `--discard-removed` discards their rows."""

    @classmethod
    def from_entries(cls, positions: dict[int, Position], entries: Iterable[Entry]) -> Self:
        return cls(positions, tuple((file_id, start, encode_rows(rows)) for file_id, start, rows in entries))

    def decode_entries(self) -> list[Entry]:
        return [Entry(file_id, start, decode_rows(rows)) for file_id, start, rows in self.entries]


class ReadLog:
    """Holds an exclusive lock on `path` until it is closed."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._directory = LocalFileSystem(path.parent)
        self._file = _open_locked(path)
        self._checkpoint_bytes = self._update_bytes = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def read_version(self) -> int | None:
        """Return `None` if the log is empty."""
        self._file.seek(0)
        if not (line := self._file.readline()).endswith(b"\n"):
            return None
        for version in range(1, READ_LOG_FORMAT_VERSION + 1):
            if line == _encode_header(version):
                return version
        expected = _encode_header(READ_LOG_FORMAT_VERSION)
        raise CorruptDataError(f"{self.path} starts with {line[:40]!r}, expected {expected!r}")

    def iterate_lines(self, line_type: type[Body]) -> Iterator[Body]:
        """Yield the lines after the version. A crash may have torn the last, before anything relied on it."""
        self.read_version()
        for line in self._file:
            if line.endswith(b"\n"):
                yield self._decode(line, line_type)

    def read_checkpoint(self) -> tuple[Checkpoint, list[Update]]:
        """Return the checkpoint and the updates after it."""
        bodies: list[msgspec.Raw] = []
        for checksum, body in self.iterate_lines(tuple[bytes, msgspec.Raw]):
            if checksum != compute_digest(memoryview(body)):
                raise self._create_error(f"line {len(bodies) + 2} does not match its checksum")
            bodies.append(body)
        if len(bodies) < 2:
            raise self._create_error("the checkpoint is incomplete")
        return self._decode(bodies[0], Checkpoint), [self._decode(body, Update) for body in bodies[1:]]

    def write_checkpoint(self, checkpoint: Checkpoint, update: Update) -> None:
        """Replace the log atomically and durably. `update` has all positions, and the unbatched rows."""
        temporary_path = self.path.with_name(self.path.name + TEMPORARY_SUFFIX)
        old_file, self._file = self._file, _open_locked(temporary_path)
        with old_file:
            self._file.truncate(0)
            lines = [_encode_header(READ_LOG_FORMAT_VERSION), _encode_line(checkpoint), _encode_line(update)]
            self._file.writelines(lines)
            self._file.flush()
            publish_file(self._directory, temporary_path.name, self.path.name)
        self._checkpoint_bytes, self._update_bytes = sum(map(len, lines)), 0

    def append_update(self, update: Update) -> None:
        """Return once `update` is durable. It must follow a call of `write_checkpoint`."""
        self._update_bytes += self._file.write(_encode_line(update))
        self._file.flush()
        os.fdatasync(self._file.fileno())

    def is_checkpoint_due(self) -> bool:
        return self._update_bytes > max(MIN_UPDATE_BYTES, MAX_UPDATE_RATIO * self._checkpoint_bytes)

    def _decode(self, data: bytes | msgspec.Raw, body_type: type[Body]) -> Body:
        try:
            return msgspec.json.decode(data, type=body_type)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise self._create_error(str(error)) from error

    def _create_error(self, reason: str) -> CorruptDataError:
        return CorruptDataError(f"{self.path} is corrupt: {reason}. Restore or delete it, and feed again")


def _open_locked(path: Path) -> BinaryIO:
    file = open(path, "a+b", opener=lambda name, flags: os.open(name, flags, 0o600))  # noqa: SIM115
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # The holder releases a file's lock when it has replaced the file.
        if os.path.samestat(os.fstat(file.fileno()), path.stat()):
            return file
    except BlockingIOError:
        pass
    file.close()
    raise InvalidInputError(f"another feed with the same --producer is running and holds {path}")


def _encode_header(version: int) -> bytes:
    return msgspec.json.encode({"format_version": version}) + b"\n"


def _encode_line(body: Struct) -> bytes:
    data = msgspec.json.encode(body)
    return b"[%b,%b]\n" % (msgspec.json.encode(compute_digest(data)), data)
