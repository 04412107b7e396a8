"""The cursor that each batch carries: where the feed is after it. The job stores it with the batch."""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import msgspec
import xxhash
from msgspec import Struct

from livestage.feed.batcher import SeriesCursor
from livestage.feed.packing import pack_value, unpack_value
from livestage.feed.source import Position, SourceChangedError
from livestage.feed.stated_keys import KeyHistory, pack_history
from livestage.protocol.batches import (
    MAX_CURSOR_BYTES,
    attach_metadata,
    count_free_header_bytes,
    read_cursor,
    read_metadata,
)

CURSOR_FORMAT_VERSION = 1
RECENT_PARTITION_COUNT = 16
"""A cursor has this many positions, or more if its batch has advanced more and they fit."""
POSITIONS_KEY = "livestage_positions"
"""In a batch's metadata, the positions that no cursor had room for. Only the job's log keeps them."""
MAX_ATTACHED_POSITIONS = 1024
_RESERVED_HEADER_BYTES = 2 * MAX_CURSOR_BYTES + 128
"""For the escaped cursor, and both keys."""


class RowsCursor(Struct, frozen=True, array_like=True, tag=f"rows/{CURSOR_FORMAT_VERSION}"):
    digest: int = 0
    """Of the positions in all partitions."""
    recent: dict[str, Position] = {}
    """The most recently advanced ones, the latest last."""
    stated_keys: KeyHistory | int = ()
    """From `pack_history`."""
    schemas: tuple[int, str] = (0, "")
    """From `UsedSchemas`."""
    unlogged_count: int = 0
    """The positions that no batch has yet are among so many at the end of the sorted partitions."""
    order_digests: tuple[int, int] = (0, 0)
    """From `compute_order_digests`, for the newest order of columns, in case `schemas` is too large."""


class WindowsCursor(Struct, frozen=True, array_like=True, tag=f"series/{CURSOR_FORMAT_VERSION}"):
    series: SeriesCursor


class StepsCursor(Struct, frozen=True, array_like=True, tag=f"steps/{CURSOR_FORMAT_VERSION}"):
    start: int
    stop: int
    """The batch's range of rows. It is empty for windows."""
    model: str
    """The job and the revision whose model built the batch."""
    digest: int
    """Of the batch without the cursor."""
    order_digests: tuple[int, int] = (0, 0)
    """From `compute_order_digests`. Releases up to 0.5.0 wrote neither it nor `packed_order`."""
    packed_order: str = ""
    """The names of the columns, if they fit."""


Cursor = RowsCursor | WindowsCursor | StepsCursor
AnyCursor = TypeVar("AnyCursor", RowsCursor, WindowsCursor, StepsCursor)


def encode_cursor(cursor: Cursor) -> str:
    return msgspec.json.encode(cursor).decode()


def decode_cursor(text: str, cursor_type: type[AnyCursor], producer: str) -> AnyCursor:
    try:
        return msgspec.json.decode(text, type=cursor_type)
    except msgspec.DecodeError as error:
        raise SourceChangedError(
            f"the last batch of producer {producer!r} has the cursor {text[:40]!r}, which is from another "
            "program, another kind of model, or a run that differs in --steps"
        ) from error


def compute_order_digests(names: Sequence[str]) -> tuple[int, int]:
    """Return the digest of the sorted `names`, and that of their order."""
    first, second = (xxhash.xxh32_intdigest(msgspec.json.encode(item)) for item in (sorted(names), names))
    return first, second


def list_cursors(batch: bytes | memoryview) -> list[str]:
    """Return the batch's cursor, after one with its attached positions."""
    packed, cursor = read_metadata(batch).get(POSITIONS_KEY), read_cursor(batch)
    attached = packed and encode_cursor(RowsCursor(recent=unpack_value(packed, dict[str, Position])))
    return list(filter(None, [attached, cursor]))


class PositionTable:
    """The position after the submitted rows in every partition, of which a cursor has the recent ones.

    The state file has the others. The cursor's digest proves that the two belong together.
    """

    def __init__(self, items: Iterable[tuple[str, Position]] = (), unstored: Iterable[str] = ()) -> None:
        """Later `items` replace earlier ones. The positions of `unstored` are only in the last cursor."""
        self.positions: dict[str, Position] = {}
        """The most recently advanced last."""
        self.digest = 0
        self._changed: set[str] = set()
        self.unlogged: dict[str, None] = {}
        """The partitions whose positions no batch has yet."""
        for partition, position in items:
            self.set_position(partition, position)
        self._changed, self._unstored, self.unlogged = set(), set(unstored), {}

    def set_position(self, partition: str, position: Position) -> None:
        if (earlier := self.positions.pop(partition, None)) is not None:
            self.digest ^= _compute_digest(partition, earlier)
        self.positions[partition] = position
        self.digest ^= _compute_digest(partition, position)
        self._changed.add(partition)
        self.unlogged[partition] = None

    def create_cursor(
        self, stated_keys: KeyHistory, schemas: tuple[int, str] = (0, "")
    ) -> tuple[RowsCursor, Mapping[str, Position]]:
        """Also return the positions that must be stored before the cursor is submitted."""
        count = max(RECENT_PARTITION_COUNT, len(self._changed))
        keys = pack_history(stated_keys)
        largest = RowsCursor(self.digest, {}, keys, schemas, len(self.positions), (1 << 32, 1 << 32))
        size, recent = len(msgspec.json.encode(largest)), dict[str, Position]()
        for partition in itertools.islice(reversed(self.positions), count):
            position = self.positions[partition]
            if (size := size + len(msgspec.json.encode({partition: position}))) > MAX_CURSOR_BYTES:
                break
            recent[partition] = position
        self._unstored |= self._changed
        evicted = {key: self.positions[key] for key in sorted(self._unstored - recent.keys())}
        self._changed, self._unstored = set(), set(recent)
        for partition in recent:
            self.unlogged.pop(partition, None)
        return RowsCursor(self.digest, dict(reversed(recent.items())), keys, schemas), evicted

    def attach_positions(self, batch: bytes) -> tuple[bytes, list[str]]:
        """Add the unlogged positions that the header has room for, and also return their partitions."""
        partitions = sorted(self.unlogged)[:MAX_ATTACHED_POSITIONS]
        while partitions:
            packed = pack_value({partition: self.positions[partition] for partition in partitions})
            if len(packed) <= count_free_header_bytes(batch) - _RESERVED_HEADER_BYTES:
                return attach_metadata(batch, POSITIONS_KEY, packed), partitions
            del partitions[len(partitions) // 2 :]
        return batch, []

    def count_unlogged(self, attached: Iterable[str]) -> int:
        """Return the `unlogged_count` of a batch that has the `attached` partitions."""
        first = min(self.unlogged.keys() - attached, default=None)
        return 0 if first is None else sum(partition >= first for partition in self.positions)


def _compute_digest(partition: str, position: Position) -> int:
    return xxhash.xxh3_64_intdigest(f"{partition} {position.offset} {position.digest}".encode())
