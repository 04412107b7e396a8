"""The files of a backup location: an index for each `Backup`, and the `StoredFile`s that backups share.

A backup exists once its index does. The index gets its name last, once it and its files were read back.
"""

import datetime
import io
import re
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import xxhash
from msgspec import Struct

from livestage.backup.locations import BLOCK_BYTES, BackupLocation
from livestage.coordinator import schema
from livestage.protocol.backups import BackupRecord
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.storage import log_format
from livestage.storage.files import DAMAGE_ERRNOS
from livestage.storage.headers import HeaderFormat

BACKUP_FORMAT_VERSION = 1
INDEX_DIRECTORY, LOG_DIRECTORY, QUEUE_DIRECTORY, SNAPSHOT_DIRECTORY = "backups", "log", "queue", "snapshots"
_INDEX_PATH = re.compile(rf"{INDEX_DIRECTORY}/([0-9]{{12}})-[0-9a-f]{{16}}\.backup")
_STAGED_SUFFIX = ".staged"
_STAGED_INDEX_PATH = re.compile(rf"{_INDEX_PATH.pattern}{re.escape(_STAGED_SUFFIX)}(\.tmp)?")
DATA_PATH = re.compile(r"\w+/[0-9]{12}-[0-9]{12}-[0-9a-f]{32}\.(entries|batch|safetensors)(\.tmp)?")
_SUFFIXES = {LOG_DIRECTORY: "entries", QUEUE_DIRECTORY: "batch", SNAPSHOT_DIRECTORY: "safetensors"}
DATA_DIRECTORIES = tuple(_SUFFIXES)


class StoredFile(Struct, frozen=True, array_like=True):
    directory: str
    first_step: int
    last_step: int
    digest: bytes
    size: int
    verified_unix_s: float

    @property
    def path(self) -> str:
        name = f"{self.first_step:012d}-{self.last_step:012d}-{self.digest.hex()}"
        return f"{self.directory}/{name}.{_SUFFIXES[self.directory]}"


def continues_history(values: dict[str, bytes], earlier_values: dict[str, bytes]) -> bool:
    """Both are the contents of a metadata store."""
    lineage, earlier = schema.decode_lineage(values), schema.decode_lineage(earlier_values)
    return lineage.witness_key == earlier.witness_key and lineage.contains(earlier.position, values)


class Backup(Struct, frozen=True, kw_only=True):
    """The contents of an index."""

    number: int
    manifest: JobManifest
    record: BackupRecord
    values: dict[str, bytes]
    """The metadata store, with the queue's records and the producers' cursors."""
    log_parts: tuple[StoredFile, ...]
    """In order, up to `record.step`. Each is within one segment. Trimmed steps stay."""
    first_step: int
    """That of the job's own log."""
    queue: tuple[StoredFile, ...]
    snapshot: StoredFile | None
    """The one from which a restore replays."""
    base_snapshot: StoredFile | None
    """That of the job's own log."""
    origins: tuple[StoredFile, ...]
    """For each run of consecutive `log_parts` that needs one, the snapshot from which it replays."""

    @property
    def state(self) -> schema.StoredState:
        return schema.StoredState.decode(self.values)

    def is_continued_by(self, values: dict[str, bytes]) -> bool:
        """Return whether the history of the metadata store `values` has this backup's."""
        return continues_history(values, self.values)

    def list_files(self) -> list[StoredFile]:
        snapshots = filter(None, (self.snapshot, self.base_snapshot))
        return [*self.log_parts, *self.queue, *snapshots, *self.origins]

    def summarize(self) -> dict[str, object]:
        """Return the JSON output of the commands."""
        return {
            "number": self.number,
            "step": self.record.step,
            "queued_batch_count": len(self.queue),
            "unix_s": self.record.unix_s,
        }

    def describe(self) -> str:
        time = datetime.datetime.fromtimestamp(self.record.unix_s, datetime.UTC)
        return (
            f"backup {self.number}, of {time:%Y-%m-%d %H:%M:%S} UTC, has step {self.record.step} and "
            f"{len(self.queue)} queued batches"
        )


_FORMAT = HeaderFormat(b"LSBACKUP", BACKUP_FORMAT_VERSION, Backup)


def list_indexes(location: BackupLocation) -> dict[str, int]:
    """Return the number of each index by its path, the oldest first."""
    matches = map(_INDEX_PATH.fullmatch, sorted(location.list_files(INDEX_DIRECTORY)))
    return {match[0]: int(match[1]) for match in matches if match}


def read_index(location: BackupLocation, path: str) -> Backup:
    return _FORMAT.decode(b"".join(_read_blocks(location, path)), f"{location.url}/{path}")[0]


def write_index(location: BackupLocation, backup: Backup) -> str:
    path, data = (
        f"{INDEX_DIRECTORY}/{backup.number:012d}-{secrets.token_hex(8)}.backup",
        _FORMAT.encode(backup),
    )
    location.write_file(staged_path := path + _STAGED_SUFFIX, io.BytesIO(data))
    if b"".join(location.read_blocks(staged_path)) != data:
        raise CorruptDataError(f"{location.url}/{staged_path} differs from what was written")
    location.rename_file(staged_path, path)
    return path


def list_staged_indexes(location: BackupLocation) -> list[str]:
    """Return the files that interrupted calls of `write_index` have left."""
    return [path for path in location.list_files(INDEX_DIRECTORY) if _STAGED_INDEX_PATH.fullmatch(path)]


def read_backup(location: BackupLocation, number: int | None) -> Backup:
    """Return backup `number`, or the newest. A damaged one is an error, since an older one has less."""
    indexes = list_indexes(location)
    paths = [path for path in indexes if number in (None, indexes[path])]
    if not paths:
        found = f"the backups {sorted(set(indexes.values()))[-20:]}" if indexes else "no backup"
        raise InvalidInputError(f"URL = {location.url!r} has {found}")
    try:
        return read_index(location, paths[-1])
    except CorruptDataError:
        if paths[-1] in list_indexes(location):
            raise
    return read_backup(location, number)  # A later backup has deleted it meanwhile.


def compute_file_digest(file: BinaryIO) -> bytes:
    file.seek(0)
    hasher = xxhash.xxh3_128()
    while block := file.read(BLOCK_BYTES):
        hasher.update(block)
    file.seek(0)
    return hasher.digest()


def iterate_checked_blocks(location: BackupLocation, file: StoredFile) -> Iterator[bytes]:
    """Raise `CorruptDataError` after the last block, unless all match the digest."""
    hasher = xxhash.xxh3_128()
    for block in _read_blocks(location, file.path):
        hasher.update(block)
        yield block
    if hasher.digest() != file.digest:
        raise CorruptDataError(f"{location.url}/{file.path} does not match its digest")


def is_file_intact(location: BackupLocation, file: StoredFile) -> bool:
    try:
        for _ in iterate_checked_blocks(location, file):
            pass
    except CorruptDataError:
        return False
    return True


def download_files(location: BackupLocation, files: Iterable[StoredFile], path: Path) -> None:
    """Write the concatenation of `files` to `path`."""
    with path.open("wb") as output:
        for file in files:
            output.writelines(iterate_checked_blocks(location, file))


def group_segments(parts: Iterable[StoredFile], first_step: int) -> dict[int, list[StoredFile]]:
    """Return the parts of each segment from `first_step` on, by the segment's first step."""
    segments: dict[int, list[StoredFile]] = {}
    for part in parts:
        if part.first_step >= first_step:
            segments.setdefault(log_format.get_segment_start(part.first_step), []).append(part)
    return segments


def _read_blocks(location: BackupLocation, path: str) -> Iterator[bytes]:
    try:
        yield from location.read_blocks(path)
    except OSError as error:
        if not isinstance(error, FileNotFoundError) and error.errno not in DAMAGE_ERRNOS:
            raise
        raise CorruptDataError(f"{location.url}/{path} is missing or unreadable") from error
