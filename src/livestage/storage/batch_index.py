"""The record hashes, batch digests and producers of a log's complete segments, which no trim deletes.

Each segment has a block at a fixed offset. A block that is absent or damaged fails its checksum.
"""

import contextlib
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from livestage.protocol.digests import DIGEST_SIZE, compute_digest
from livestage.protocol.environment import FileSystem
from livestage.protocol.records import CommitRecord
from livestage.storage import log_format
from livestage.storage.log_segments import LogSegments

BATCH_INDEX_FORMAT_VERSION = 1
BATCH_INDEX_FILE = "batches.index"
HASH_PREFIX_SIZE = 16
RETRAIN_PREFIX = "retrain-"
_PRODUCER_KEY_SIZE = 8
_HEADER = struct.Struct(f"<IQ{HASH_PREFIX_SIZE}s")
_ROW = struct.Struct(f"{HASH_PREFIX_SIZE}s{HASH_PREFIX_SIZE}s{_PRODUCER_KEY_SIZE}s")


class IndexRow(NamedTuple):
    """Hashes and digests in the index have their first `HASH_PREFIX_SIZE` bytes."""

    step: int
    record_hash: bytes
    batch_digest: bytes
    producer_key: bytes


class IndexBlock(NamedTuple):
    previous_hash: bytes
    rows: list[IndexRow]


def compute_producer_key(producer: str) -> bytes:
    """The producers of all runs of `rollback --retrain` have the same key."""
    name = RETRAIN_PREFIX if producer.startswith(RETRAIN_PREFIX) else producer
    return compute_digest(name.encode())[:_PRODUCER_KEY_SIZE]


def _encode_row(record: CommitRecord) -> bytes:
    batch = record.batch
    return _ROW.pack(record.compute_hash(), batch.batch_digest, compute_producer_key(batch.producer))


def _get_block_size() -> int:
    return _HEADER.size + log_format.STEPS_PER_SEGMENT * _ROW.size + DIGEST_SIZE


def _get_block_offset(first_step: int) -> int:
    return (first_step - 1) // log_format.STEPS_PER_SEGMENT * _get_block_size()


def decode_block(data: bytes, first_step: int) -> IndexBlock | None:
    """Return `None` unless `data` is an intact block of the segment that starts at `first_step`."""
    body = data[:-DIGEST_SIZE]
    if len(data) != _get_block_size() or compute_digest(body) != data[-DIGEST_SIZE:]:
        return None
    format_version, stored_step, previous_hash = _HEADER.unpack_from(body)
    if (format_version, stored_step) != (BATCH_INDEX_FORMAT_VERSION, first_step):
        return None
    rows = enumerate(_ROW.iter_unpack(body[_HEADER.size :]), first_step)
    return IndexBlock(previous_hash, [IndexRow(step, *row) for step, row in rows])


def read_block(file_system: FileSystem, first_step: int) -> bytes:
    """Return the unchecked bytes of a segment's block, or none if they are unreadable."""
    with contextlib.suppress(OSError):
        if (offset := _get_block_offset(first_step)) < file_system.get_size(BATCH_INDEX_FILE):
            return bytes(file_system.read(BATCH_INDEX_FILE, offset, _get_block_size()))
    return b""


def iterate_indexed_steps(
    first_record: CommitRecord, read_copies: Callable[[int], Iterable[bytes]]
) -> Iterator[IndexRow]:
    """Yield the steps before `first_record`, the newest first, until no copy of a block is of its history.

    `first_record` starts a segment. `read_copies` takes the first step of a block.
    """
    last_step, last_hash = first_record.step - 1, first_record.previous_hash
    while last_step > 0:
        start = log_format.get_segment_start(last_step)
        for data in read_copies(start):
            if (block := decode_block(data, start)) and last_hash.startswith(block.rows[-1].record_hash):
                break
        else:
            return
        yield from reversed(block.rows)
        last_step, last_hash = start - 1, block.previous_hash


class BatchIndexWriter:
    """One thread uses it at a time. `index_segment` blocks, and does not change the log."""

    def __init__(self, file_system: FileSystem) -> None:
        self._file_system = file_system
        self._next_start = 1
        self._pending_starts: list[int] = []

    def list_pending_segments(self, first_log_step: int, head: int) -> list[int]:
        """Return the first step of each complete segment for which `index_segment` has not succeeded."""
        self._next_start = max(self._next_start, first_log_step)
        while self._next_start + log_format.STEPS_PER_SEGMENT <= head:
            self._pending_starts.append(self._next_start)
            self._next_start += log_format.STEPS_PER_SEGMENT
        self._pending_starts = [start for start in self._pending_starts if start >= first_log_step]
        return list(self._pending_starts)

    def index_segment(self, first_step: int) -> bool:
        """Write a pending segment's block, unless the stored one matches the log. Return whether it wrote."""
        segments = LogSegments(self._file_system, log_format.LOG_DIRECTORY)
        steps = range(first_step, first_step + log_format.STEPS_PER_SEGMENT)
        block = decode_block(read_block(self._file_system, first_step), first_step)
        is_current = block and segments.read_record(steps.stop).previous_hash.startswith(
            block.rows[-1].record_hash
        )
        if not is_current:
            records = list(map(segments.read_record, steps))
            body = _HEADER.pack(BATCH_INDEX_FORMAT_VERSION, first_step, records[0].previous_hash)
            body += b"".join(map(_encode_row, records))
            self._file_system.write(
                BATCH_INDEX_FILE, _get_block_offset(first_step), [body, compute_digest(body)]
            )
            self._file_system.sync_file(BATCH_INDEX_FILE)
            self._file_system.sync_directory("")
        self._pending_starts.remove(first_step)
        return not is_current
