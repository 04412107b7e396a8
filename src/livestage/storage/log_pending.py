"""Batches that are not yet in the log: one file each, named by step and digest."""

import contextlib
import re

from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.storage.files import read_small_file

PENDING_DIRECTORY = "pending"
_FILE_NAME = re.compile(r"([0-9]{12})-([0-9a-f]{64})\.batch")


def get_pending_path(step: int, batch_digest: bytes) -> str:
    return f"{PENDING_DIRECTORY}/{step:012d}-{batch_digest.hex()}.batch"


def write_pending_batch(file_system: FileSystem, step: int, batch_digest: bytes, payload: Buffer) -> None:
    """Store a batch durably. A torn file fails its digest, so no temporary file is needed."""
    path = get_pending_path(step, batch_digest)
    with contextlib.suppress(FileNotFoundError):
        file_system.truncate(path, 0)  # Frees a bad sector, which a write of part of a page would read.
    file_system.write(path, 0, [payload])
    file_system.sync_file(path)
    file_system.sync_directory(PENDING_DIRECTORY)


def delete_pending_batch(file_system: FileSystem, step: int, batch_digest: bytes) -> None:
    file_system.delete(get_pending_path(step, batch_digest))


def list_pending_batches(file_system: FileSystem) -> list[tuple[int, bytes, str]]:
    """Return the step, the expected digest and the path of each file."""
    matches = filter(None, map(_FILE_NAME.fullmatch, file_system.list_directory(PENDING_DIRECTORY)))
    return [(int(match[1]), bytes.fromhex(match[2]), f"{PENDING_DIRECTORY}/{match[0]}") for match in matches]


def load_pending_batches(
    file_system: FileSystem,
) -> tuple[list[tuple[int, bytes, memoryview]], dict[tuple[int, bytes], str]]:
    """Return the intact batches, now durable, and the paths of the damaged ones by step and digest.

    A damaged file is emptied and kept, so that it also shows the next start that this disk had the batch.
    An unreadable one is kept unchanged, since its bytes may be intact.
    """
    file_system.create_directory(PENDING_DIRECTORY)
    batches, damaged_paths = [], {}
    for step, batch_digest, path in list_pending_batches(file_system):
        try:
            payload = read_small_file(file_system, path)
        except CorruptDataError:
            damaged_paths[step, batch_digest] = path
            continue
        if compute_secure_digest(payload) == batch_digest:
            file_system.sync_file(path)
            batches.append((step, batch_digest, payload))
        else:
            file_system.truncate(path, 0)
            damaged_paths[step, batch_digest] = path
    file_system.sync_directory(PENDING_DIRECTORY)
    return batches, damaged_paths
