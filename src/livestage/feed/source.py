"""The interface between the feed and its input.

A source consists of partitions, each a sequence of rows that only grows at its end: a file, or a partition of
a Kafka topic. The source names a position after each row. The feed stores the positions, and passes them back
to continue. So a source keeps no state that exactly-once submission depends on.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError

_DEFAULT_REMEDY = (
    "Restore the data and the options. Another --producer starts at the beginning of its source, so give it "
    "only rows that were not fed"
)


class SourceChangedError(InvalidInputError):
    def __init__(self, change: str, remedy: str = _DEFAULT_REMEDY) -> None:
        consequence = "the feed cannot continue without repeating or skipping rows"
        super().__init__(f"{change}, so {consequence}. {remedy}")


class Position(NamedTuple):
    """A point between two rows of a partition."""

    offset: int = 0
    """It rises with each row. In a file, it is the number of rows before the point."""
    digest: int = 0
    """Lets the source verify the rows before the point. It has 64 bits, and is 0 if rows never change."""
    name: str = ""
    """The `Rows.source_name` under which the partition was last read."""
    summary: str = ""
    """What else the source needs to verify the rows before the point. It must fit in a cursor."""


@dataclass(frozen=True)
class Chunk:
    """Consecutive rows of one partition.

    Without rows, it declares that a new partition begins at `start`. If `start` has a summary, it instead
    gives that summary to the partition's present position.
    """

    partition: str
    """Short, since it is part of the cursor."""
    start: Position
    """The end of the previous chunk, or `Position()` in the first."""
    rows: Rows
    offsets: NDArray[np.int64]
    digests: NDArray[np.uint64]
    """With `offsets`, the position after each row."""
    summary: str = ""

    def __len__(self) -> int:
        return len(self.rows)

    def get_position(self, row_count: int | None = None) -> Position:
        """Return the position after the first `row_count` rows, by default after all."""
        if (index := (len(self) if row_count is None else row_count) - 1) < 0:
            return self.start
        return Position(
            int(self.offsets[index]), int(self.digests[index]), self.rows.source_name, self.summary
        )

    def count_rows_before(self, position: Position) -> int | None:
        """Return `None` if `position` is not in this chunk or at one of its ends."""
        row_count = int(self.offsets.searchsorted(position.offset, "right"))
        return row_count if self.get_position(row_count)[:2] == position[:2] else None

    def slice_rows(self, start: int, stop: int | None = None) -> "Chunk":
        part, position = slice(start, stop), self.get_position(min(start, len(self)))
        offsets, digests = self.offsets[part], self.digests[part]
        return Chunk(self.partition, position, self.rows[part], offsets, digests, self.summary)


def create_empty_chunk(partition: str, start: Position) -> Chunk:
    rows = Rows(start.name, np.zeros(0, np.int64), pa.table({}))
    return Chunk(partition, start, rows, np.zeros(0, np.int64), np.zeros(0, np.uint64))


class Lag(NamedTuple):
    """How much a source has after the rows that were read."""

    value: float
    unit: Literal["bytes", "records", "seconds"]

    def __str__(self) -> str:
        return f"{self.value:,.0f} {self.unit}"


class Source(Protocol):
    name: str
    """For messages."""
    schema: Schema
    """Of all chunks so far. The source may add keys to it while it reads, and changes none."""
    is_scan_complete: bool
    """At a `None` from `read_chunks`: whether the scan before it could read all rows that existed."""
    has_concurrent_partitions: bool
    """Whether the partitions grow side by side and arrive in any order. Each has its own `source_name`."""

    def prepare_schema(self) -> None:
        """Complete `schema`. It precedes the other calls, and may wait for the first rows."""

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        """Return, for each partition that still exists, whether the rows between the positions are unchanged.

        The feed has a copy of those rows. It submits the copy, unless they have changed or were invalid.
        """

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        """Yield the rows after `positions`, and all rows of a partition that has none.

        `positions` is ordered from the least to the most recently advanced. The feed advances it to the
        end of each chunk before it takes the next. `None` means that there are no further rows for now.
        """


def iterate_all_rows(source: Source) -> Iterator[Rows]:
    """Read `source` from its start. Its `schema` is complete only afterwards."""
    positions: dict[str, Position] = {}
    source.prepare_schema()
    for chunk in source.read_chunks(positions):
        if chunk is not None:
            positions[chunk.partition] = chunk.get_position()
            yield from [chunk.rows] if len(chunk) else ()
