"""Finds a new file that starts within the rows of a fed one, as exports of overlapping periods do."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, MutableMapping

import xxhash

from livestage.feed.files.scanner import list_row_values
from livestage.feed.source import Chunk, Position

MAX_ROW_COUNT = 1 << 20
MAX_CHUNK_COUNT = 1 << 14
"""The digests of the latest rows are retained up to both limits."""
MIN_OVERLAP_COUNT = 2
"""Rows have no key, so one equal row can be a coincidence."""
_DIGEST_BYTES = 8


class RecentRows:
    def __init__(self, chunks: MutableMapping[str, bytes]) -> None:
        """`chunks` has the digests of the rows after each `OFFSET PARTITION`, oldest first."""
        self._chunks = chunks
        self._size = sum(map(len, chunks.values()))

    def add_chunk(self, chunk: Chunk) -> None:
        key, digests = f"{chunk.start.offset} {chunk.partition}", b"".join(_iterate_digests([chunk]))
        self._size += len(digests) - len(self._chunks.pop(key, b""))
        self._chunks[key] = digests
        while self._size > _DIGEST_BYTES * MAX_ROW_COUNT or len(self._chunks) > MAX_CHUNK_COUNT:
            self._size -= len(self._chunks.pop(next(iter(self._chunks))))

    def find_overlap(
        self, first_digest: int, chunks: Iterable[Chunk], positions: Mapping[str, Position]
    ) -> tuple[str, int] | None:
        """Return the partition within which `chunks` start, and how many of their first rows were read.

        Their first row must be unique among the recent ones, since other data repeats rows by chance. The
        rows must be equal up to the end of either, since idle devices have equal rows for a while.
        """
        first = first_digest.to_bytes(_DIGEST_BYTES)
        keys = (key for key, digests in self._chunks.items() if first in digests)
        starts = (start for start, digest in self._iterate_rows(keys, positions) if digest == first)
        if (start := next(starts, None)) is None or not start[1] or any(item != start for item in starts):
            return None
        (partition, first_index), digests = start, _iterate_digests(chunks)
        rows, count = dict(self._iterate_rows(self._chunks, positions)), 0
        for index, digest in zip(range(first_index, positions[partition].offset), digests, strict=False):
            if rows.get((partition, index)) != digest:
                return None
            count += 1
        count += sum(1 for _ in itertools.takewhile(set(rows.values()).__contains__, digests))
        return (partition, count) if count >= MIN_OVERLAP_COUNT else None

    def _iterate_rows(
        self, keys: Iterable[str], positions: Mapping[str, Position]
    ) -> Iterator[tuple[tuple[str, int], bytes]]:
        """Yield the partition, index and digest of the rows before `positions`, which a restore lowers."""
        for key in keys:
            (text, partition), digests = key.split(" ", 1), self._chunks[key]
            indices = range(int(text), positions.get(partition, Position()).offset)
            for index, start in zip(indices, range(0, len(digests), _DIGEST_BYTES), strict=False):
                yield (partition, index), digests[start : start + _DIGEST_BYTES]


def _iterate_digests(chunks: Iterable[Chunk]) -> Iterator[bytes]:
    return itertools.chain.from_iterable(map(xxhash.xxh3_64_digest, list_row_values(c.rows)) for c in chunks)
