"""The feed's record of which bytes it read from which file, in which order.

The files of a directory grow independently, so their final contents do not determine the order of the rows.
A restarted feed repeats the logged reads, checks their digests, and so arrives at the same batches.

The file is JSON lines: a header with the format version, then one entry per extent.
"""

import fcntl
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Self

import blake3
import msgspec
from msgspec import Struct

from livestage.forecasting.sources import Extent, Source, SourceChangedError
from livestage.protocol.errors import CorruptDataError, InvalidInputError

READ_LOG_FORMAT_VERSION = 1
_HEADER = msgspec.json.encode({"format_version": READ_LOG_FORMAT_VERSION}) + b"\n"


class ReadEntry(Struct, frozen=True, array_like=True):
    name: str
    size: int
    digest: bytes
    is_end: bool


def describe_extent(extent: Extent) -> ReadEntry:
    return ReadEntry(extent.name, len(extent.data), blake3.blake3(extent.data).digest(16), extent.is_end)


class ReadLog:
    """Holds an exclusive lock on `path` until it is closed."""

    def __init__(self, path: Path) -> None:
        self._path = path
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("a+b")
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            self._file.close()
            raise InvalidInputError(
                f"another feed with the same --producer is running and holds {path}"
            ) from error
        descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def clear(self) -> None:
        self._file.truncate(0)

    def append_entries(self, entries: Sequence[ReadEntry]) -> None:
        """Return once `entries` are durable. That must precede the submission of any batch made from them."""
        header = b"" if self._file.seek(0, os.SEEK_END) else _HEADER
        self._file.write(header + msgspec.json.Encoder().encode_lines(entries))
        self._file.flush()
        os.fsync(self._file.fileno())

    def replay_extents(self, source: Source) -> Iterator[Extent]:
        """Repeat the logged reads. Raise `SourceChangedError` at the first that gives other bytes."""
        offsets: dict[str, int] = {}
        for entry in self._read_entries():
            extent = Extent(entry.name, source.reread(entry.name, entry.size), entry.is_end)
            start = offsets.get(entry.name, 0)
            offsets[entry.name] = start + entry.size
            if describe_extent(extent) != entry:
                raise SourceChangedError(
                    f"bytes {start} to {start + entry.size} of {entry.name} differ from those fed earlier"
                )
            yield extent

    def _read_entries(self) -> list[ReadEntry]:
        self._file.seek(0)
        content = self._file.read()
        # A crash can leave an incomplete line, from which no batch was submitted.
        content = content[: content.rfind(b"\n") + 1]
        self._file.truncate(len(content))
        if content and not content.startswith(_HEADER):
            raise CorruptDataError(f"{self._path} starts with {content[:40]!r}, expected {_HEADER!r}")
        try:
            return msgspec.json.Decoder(ReadEntry).decode_lines(content[len(_HEADER) :])
        except msgspec.DecodeError as error:
            raise CorruptDataError(
                f"{self._path} is corrupt: {error}. Delete it and start the feed again"
            ) from error
