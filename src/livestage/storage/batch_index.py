"""The record hashes, producers and batch keys of a log's complete segments, which no trim deletes.

Each segment has a block at a fixed offset: a `_HEADER` (format version, first step, its previous hash), a
`_ROW` for each step, and the digest of both. A block that is absent or damaged fails that check.
"""

import contextlib
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from livestage.protocol.digests import DIGEST_SIZE, compute_digest
from livestage.protocol.environment import FileSystem
from livestage.protocol.origins import RETRAIN_PREFIX, Origin
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.status import CommitSummary
from livestage.protocol.summaries import summarize_commit
from livestage.storage import log_format
from livestage.storage.log_segments import LogSegments

BATCH_INDEX_FORMAT_VERSION = 2
BATCH_INDEX_FILE = "batches.index"
HASH_PREFIX_SIZE = 16
_RECORD_HASH_SIZE = 8
_PRODUCER_KEY_SIZE = 8
_ORIGIN_KEY_SIZE = 6
_HEADER = struct.Struct(f"<IQ{HASH_PREFIX_SIZE}s")
_ROW = struct.Struct(f"{_RECORD_HASH_SIZE}s{_PRODUCER_KEY_SIZE}s?{HASH_PREFIX_SIZE}s{_ORIGIN_KEY_SIZE}s?")
_VERSION_1_ROW = struct.Struct(f"{HASH_PREFIX_SIZE}s{HASH_PREFIX_SIZE}s{_PRODUCER_KEY_SIZE}s")
"""It has the size of `_ROW`, so one file can have blocks of both versions."""
_NO_ORIGIN_KEY = bytes(_ORIGIN_KEY_SIZE)


class BatchKey(NamedTuple):
    """Equal keys with an `origin_key` are one batch. Two known origins that differ are two batches."""

    batch_digest: bytes
    origin_key: bytes = _NO_ORIGIN_KEY
    is_origin_known: bool = False


class IndexRow(NamedTuple):
    """The index has only the start of each hash and digest."""

    step: int
    record_hash: bytes
    producer_key: bytes
    is_update_applied: bool
    key: BatchKey


class IndexBlock(NamedTuple):
    format_version: int
    previous_hash: bytes
    rows: list[IndexRow]


def compute_producer_key(producer: str) -> bytes:
    """The producers of all runs of `rollback --retrain` have the same key."""
    name = RETRAIN_PREFIX if producer.startswith(RETRAIN_PREFIX) else producer
    return compute_digest(name.encode())[:_PRODUCER_KEY_SIZE]


def identify_batch(record: BatchRecord) -> BatchKey:
    """Return the key that a job has once it has imported `record`."""
    return _create_key(record.batch_digest, record.origin)


def _create_key(batch_digest: bytes, origin: Origin) -> BatchKey:
    origin_key = compute_digest(f"{origin.producer}#{origin.sequence}".encode())[:_ORIGIN_KEY_SIZE]
    return BatchKey(batch_digest[:HASH_PREFIX_SIZE], origin_key, origin.is_known)


def create_row(commit: CommitSummary) -> IndexRow:
    """An earlier release's import has no origin key: its producer and number can recur in any history."""
    origin = commit.origin or Origin(commit.producer, commit.sequence)
    key = _create_key(bytes.fromhex(commit.batch_digest), origin)
    return IndexRow(
        commit.step,
        bytes.fromhex(commit.record_hash)[:_RECORD_HASH_SIZE],
        compute_producer_key(commit.producer),
        commit.is_update_applied,
        key if commit.origin or origin.is_known else BatchKey(key.batch_digest),
    )


def _encode_row(record: CommitRecord) -> bytes:
    row = create_row(summarize_commit(record))
    return _ROW.pack(row.record_hash, row.producer_key, row.is_update_applied, *row.key)


def _decode_rows(data: bytes, first_step: int) -> Iterator[IndexRow]:
    for step, (record_hash, producer_key, is_applied, *key) in enumerate(_ROW.iter_unpack(data), first_step):
        yield IndexRow(step, record_hash, producer_key, is_applied, BatchKey(*key))


def _decode_version_1_rows(data: bytes, first_step: int) -> Iterator[IndexRow]:
    """Version 1 has no origins, and does not say whether a step was applied."""
    for step, (record_hash, digest, producer_key) in enumerate(_VERSION_1_ROW.iter_unpack(data), first_step):
        yield IndexRow(step, record_hash, producer_key, True, BatchKey(digest))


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
    if format_version not in (1, BATCH_INDEX_FORMAT_VERSION) or stored_step != first_step:
        return None
    decode_rows = _decode_version_1_rows if format_version == 1 else _decode_rows
    return IndexBlock(format_version, previous_hash, list(decode_rows(body[_HEADER.size :], first_step)))


def read_block(file_system: FileSystem, first_step: int) -> bytes:
    """Return the unchecked bytes of a segment's block, or none if they are unreadable."""
    with contextlib.suppress(OSError):
        if (offset := _get_block_offset(first_step)) < file_system.get_size(BATCH_INDEX_FILE):
            return bytes(file_system.read(BATCH_INDEX_FILE, offset, _get_block_size()))
    return b""


def write_block(file_system: FileSystem, first_step: int, data: bytes) -> None:
    file_system.write(BATCH_INDEX_FILE, _get_block_offset(first_step), [data])
    file_system.sync_file(BATCH_INDEX_FILE)
    file_system.sync_directory("")


def decode_preceding_block(data: bytes, first_step: int, last_hash: bytes) -> IndexBlock | None:
    """Like `decode_block`, but also `None` unless the block's last record has `last_hash`."""
    block = decode_block(data, first_step)
    return block if block is not None and last_hash.startswith(block.rows[-1].record_hash) else None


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
            if block := decode_preceding_block(data, start, last_hash):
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
        is_current = (
            block is not None
            and block.format_version == BATCH_INDEX_FORMAT_VERSION
            and segments.read_record(steps.stop).previous_hash.startswith(block.rows[-1].record_hash)
        )
        if not is_current:
            records = list(map(segments.read_record, steps))
            body = _HEADER.pack(BATCH_INDEX_FORMAT_VERSION, first_step, records[0].previous_hash)
            body += b"".join(map(_encode_row, records))
            write_block(self._file_system, first_step, body + compute_digest(body))
        self._pending_starts.remove(first_step)
        return not is_current
