"""The bytes of the commit log.

A segment is named after its first step, and is a sequence of entries without padding. An entry is a header,
a `CommitRecord` in MessagePack, and the batch. The header, little-endian: `ENTRY_MAGIC`; u32 format version;
u64 step; u32 record size; u64 batch size; the record's XXH3-128; the XXH3-128 of those 44 bytes.

An entry's bytes, its segment and its offset depend on the committed history alone. Every replica
therefore has identical files, and writing an entry again in place is always safe.
"""

import contextlib
import posixpath
import re
import struct
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from livestage.protocol.digests import (
    DIGEST_SIZE,
    Buffer,
    compute_digest,
    compute_marker_checksum,
    compute_secure_digest,
)
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.job import MANIFEST_FORMAT_VERSION, JobManifest
from livestage.protocol.manifest_file import CHECKSUM_KEY, COPY_KEY, CopyRecord, check_manifest_checksum
from livestage.protocol.records import CommitRecord

LOG_FORMAT_VERSION = 1
LOG_DIRECTORY = "log"
MANIFEST_FILE = "manifest.json"
BASE_SNAPSHOT_FILE = "base.safetensors"
TRIM_FILE = "trim.json"
STEPS_PER_SEGMENT = 256
TRIM_MARGIN_STEPS = 2048
"""Kept before a base snapshot. A restarted worker checks each step after its checkpoint against the log."""
ENTRY_MAGIC = b"LSLG"

_HEADER_FIELDS = struct.Struct(f"<4sIQIQ{DIGEST_SIZE}s")
HEADER_SIZE = _HEADER_FIELDS.size + DIGEST_SIZE
_SEGMENT_NAME = re.compile(r"([0-9]{12})\.segment")
_RECORD_DECODER = msgspec.msgpack.Decoder(CommitRecord)


class LogDamageError(CorruptDataError):
    """The entry of `step` is absent or fails a check."""

    def __init__(self, step: int, problem: str) -> None:
        super().__init__(f"log entry of step {step} in {get_segment_path('', step)}: {problem}")
        self.step = step


class UnreadableEntryError(LogDamageError, OSError):
    """A read failed with EIO. Rewriting the entry repairs a bad sector, but its bytes may still be intact."""


class ManifestFile(NamedTuple):
    manifest: JobManifest
    has_checksum: bool
    copy: CopyRecord | None


class LogEntry(NamedTuple):
    record: CommitRecord
    batch: Buffer


class TrimMarker(Struct, frozen=True, kw_only=True):
    """The contents of `TRIM_FILE`."""

    format_version: int = LOG_FORMAT_VERSION
    first_step: int
    checksum: str


class EntryHeader(NamedTuple):
    record_size: int
    batch_size: int
    record_digest: bytes

    @property
    def entry_size(self) -> int:
        return HEADER_SIZE + self.record_size + self.batch_size


def compute_genesis_hash(job_id: str) -> bytes:
    """Return the `previous_hash` of step 1."""
    return compute_secure_digest(job_id.encode())


def decode_manifest_file(data: Buffer) -> ManifestFile:
    try:
        document = msgspec.json.decode(data, type=dict[str, Any])
        manifest = msgspec.convert(document, JobManifest)
        copy = msgspec.convert(document[COPY_KEY], CopyRecord) if COPY_KEY in document else None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"the log's {MANIFEST_FILE} is unreadable: {error}") from error
    if manifest.format_version != MANIFEST_FORMAT_VERSION:
        raise InvalidInputError(
            f"the log's manifest has format_version {manifest.format_version}, "
            f"expected {MANIFEST_FORMAT_VERSION}"
        )
    check_manifest_checksum(document, f"the log's {MANIFEST_FILE}")
    return ManifestFile(manifest, CHECKSUM_KEY in document, copy)


def create_trim_marker(first_step: int) -> TrimMarker:
    return TrimMarker(first_step=first_step, checksum=compute_marker_checksum(LOG_FORMAT_VERSION, first_step))


def check_trim_marker(marker: TrimMarker, path: str) -> None:
    if marker.checksum != compute_marker_checksum(marker.format_version, marker.first_step):
        raise CorruptDataError(f"{path} has a wrong checksum: {marker}")
    if marker.format_version != LOG_FORMAT_VERSION:
        raise InvalidInputError(
            f"{path} has format_version {marker.format_version}, expected {LOG_FORMAT_VERSION}"
        )


def get_segment_start(step: int) -> int:
    """Return the first step of the segment that holds `step`."""
    return (step - 1) // STEPS_PER_SEGMENT * STEPS_PER_SEGMENT + 1


def get_segment_path(directory: str, step: int) -> str:
    return posixpath.join(directory, f"{get_segment_start(step):012d}.segment")


def parse_segment_name(name: str) -> int | None:
    """Return the first step of the segment file `name`, or `None` for another file."""
    match = _SEGMENT_NAME.fullmatch(name)
    return int(match[1]) if match else None


def encode_entry(entry: LogEntry) -> list[Buffer]:
    record = msgspec.msgpack.encode(entry.record)
    return [_encode_header(entry.record.step, record, len(entry.batch)) + record, entry.batch]


def encode_placeholder(step: int) -> bytes:
    """Return an entry with no record and no batch, which only gives the offset of the next one."""
    return _encode_header(step, b"", 0)


def _encode_header(step: int, record: bytes, batch_size: int) -> bytes:
    fields = _HEADER_FIELDS.pack(
        ENTRY_MAGIC, LOG_FORMAT_VERSION, step, len(record), batch_size, compute_digest(record)
    )
    return fields + compute_digest(fields)


def get_header_step(data: Buffer) -> int:
    """Return the unchecked step of a header."""
    return int(_HEADER_FIELDS.unpack_from(data)[2])


def decode_header(data: Buffer, step: int) -> EntryHeader:
    if len(data) < HEADER_SIZE:
        raise LogDamageError(step, f"the header has {len(data)} of {HEADER_SIZE} bytes")
    fields = data[: _HEADER_FIELDS.size]
    if compute_digest(fields) != data[_HEADER_FIELDS.size : HEADER_SIZE]:
        raise LogDamageError(step, "the header does not match its checksum")
    _, format_version, stored_step, record_size, batch_size, record_digest = _HEADER_FIELDS.unpack(fields)
    if format_version != LOG_FORMAT_VERSION:
        raise InvalidInputError(
            f"log entry of step {step} has format_version {format_version}, expected {LOG_FORMAT_VERSION}"
        )
    if stored_step != step:
        raise LogDamageError(step, f"the header has step {stored_step}")
    return EntryHeader(record_size, batch_size, record_digest)


def correct_header(data: Buffer) -> bytes | None:
    """Return the header that matches its checksum and differs from `data` in one bit, if there is one."""
    value = int.from_bytes(data, "little")
    for bit in range(8 * len(data)):
        header = (value ^ (1 << bit)).to_bytes(len(data), "little")
        if compute_digest(header[: _HEADER_FIELDS.size]) == header[_HEADER_FIELDS.size :]:
            return header
    return None


def decode_record(data: Buffer, header: EntryHeader, step: int) -> CommitRecord:
    if compute_digest(data) != header.record_digest:
        raise LogDamageError(step, "the commit record does not match its checksum")
    try:
        return _RECORD_DECODER.decode(data)
    except msgspec.DecodeError as error:
        raise LogDamageError(step, f"the commit record is malformed: {error}") from error


def decode_entry(data: memoryview, header: EntryHeader, step: int) -> LogEntry:
    """Decode and check the bytes that follow `header`."""
    entry = LogEntry(decode_record(data[: header.record_size], header, step), data[header.record_size :])
    check_batch(entry)
    return entry


def decode_intact_entries(data: memoryview, first_step: int, has_batches: bool = True) -> list[LogEntry]:
    """Return the consecutive entries in `data` that precede the first damaged one.

    Without `has_batches`, any batches in `data` are skipped, and those of the result are empty.
    """
    entries: list[LogEntry] = []
    with contextlib.suppress(LogDamageError):
        while data:
            step = first_step + len(entries)
            header = decode_header(data, step)
            body = data[HEADER_SIZE : header.entry_size]
            if has_batches:
                entries.append(decode_entry(body, header, step))
            else:
                entries.append(LogEntry(decode_record(body[: header.record_size], header, step), b""))
            data = data[header.entry_size :]
    return entries


def check_batch(entry: LogEntry) -> None:
    if compute_secure_digest(entry.batch) != entry.record.batch.batch_digest:
        raise LogDamageError(entry.record.step, "the batch does not match batch_digest")
