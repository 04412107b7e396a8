"""The files in a worker's data directory.

    identity                                  the job that the directory belongs to
    checkpoints/<stage>-<version>.checkpoint  see `checkpoints.py`
    checkpoints/<stage>.partial               a copy in progress
    checkpoints/<stage>-<step>.split.tmp      a new split's image, which is committed state if <step> commits
    records/<stage>-<step>.record             see `step_records.py`
    abandoned-<term>-<incarnation>/           the files of a history that was not chosen

Stages have 3 digits, and versions and steps 12. A file gets its final name only once it is durable.
"""

import errno
import posixpath
import re
from dataclasses import dataclass

from msgspec import Struct

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.revisions import StoredStage
from livestage.storage.files import (
    PROBE_FILE,
    TEMPORARY_SUFFIX,
    delete_temporary_files,
    read_small_file,
    suppress_errno,
    write_file_atomically,
)
from livestage.storage.headers import HeaderFormat
from livestage.storage.revision_file import REVISION_FILE
from livestage.storage.revocation_file import REVOCATION_FILE
from livestage.storage.witness_file import WITNESS_FILE

CHECKPOINT_DIRECTORY = "checkpoints"
RECORD_DIRECTORY = "records"
_IDENTITY_PATH = "identity"
_FILE_NAME = re.compile(r"(\d{3})(?:-(\d{12}))?\.(checkpoint|partial|record)")
_CHECKPOINT_NAME = re.compile(r"(\d{3})-(\d{12})\.checkpoint")
_SPLIT_IMAGE_NAME = re.compile(r"(\d{3})-(\d{12})\.split" + re.escape(TEMPORARY_SUFFIX))


class _Identity(Struct, frozen=True):
    job_id: str


_IDENTITY_FORMAT = HeaderFormat(b"LVSTGWRK", 1, _Identity)


@dataclass
class StageFiles:
    checkpoint_versions: list[int]
    record_sizes: dict[int, int]
    """Step to file size."""


def get_checkpoint_path(stage: int, version: int) -> str:
    return f"{CHECKPOINT_DIRECTORY}/{stage:03d}-{version:012d}.checkpoint"


def get_partial_path(stage: int) -> str:
    return f"{CHECKPOINT_DIRECTORY}/{stage:03d}.partial"


def get_spill_path(stage: int, version: int) -> str:
    return f"{CHECKPOINT_DIRECTORY}/{stage:03d}-{version:012d}.pin{TEMPORARY_SUFFIX}"


def get_backfill_path(stage: int) -> str:
    return f"{CHECKPOINT_DIRECTORY}/{stage:03d}.backfill{TEMPORARY_SUFFIX}"


def get_record_path(stage: int, step: int) -> str:
    return f"{RECORD_DIRECTORY}/{stage:03d}-{step:012d}.record"


def get_split_path(stage: int, step: int) -> str:
    """Of a complete checkpoint whose new split may not commit."""
    return f"{CHECKPOINT_DIRECTORY}/{stage:03d}-{step:012d}.split{TEMPORARY_SUFFIX}"


def get_staged_record_path(stage: int) -> str:
    return f"{RECORD_DIRECTORY}/{stage:03d}.rollback{TEMPORARY_SUFFIX}"


def open_worker_disk(file_system: FileSystem, job_id: str) -> tuple[StoredStage | None, str | None]:
    """Prepare the directory. Return its newest checkpoint, and any damage repaired."""
    damage = None
    try:
        identity, _ = _IDENTITY_FORMAT.decode(read_small_file(file_system, _IDENTITY_PATH), _IDENTITY_PATH)
    except (FileNotFoundError, CorruptDataError) as error:
        # Another job's state cannot be mistaken for this one's, since commit records verify it.
        damage = str(error) if isinstance(error, CorruptDataError) else None
        identity = _Identity(job_id)
        try:
            write_file_atomically(file_system, _IDENTITY_PATH, [_IDENTITY_FORMAT.encode(identity)])
        except OSError:
            # A damaged identity on a full disk must not withhold what may be a stage's last copy.
            if damage is None:
                raise
    if identity.job_id != job_id:
        raise InvalidInputError(
            f"data_directory belongs to job {identity.job_id}, but the manifest has job_id {job_id}; "
            "set another data_directory"
        )
    delete_temporary_files(file_system, [PROBE_FILE, REVISION_FILE, REVOCATION_FILE, WITNESS_FILE])
    with suppress_errno(errno.EROFS):
        file_system.create_directory(CHECKPOINT_DIRECTORY)
        file_system.create_directory(RECORD_DIRECTORY)
    return _find_newest_file(file_system, _CHECKPOINT_NAME), damage


def find_split_image(file_system: FileSystem) -> StoredStage | None:
    return _find_newest_file(file_system, _SPLIT_IMAGE_NAME)


def _find_newest_file(file_system: FileSystem, name_pattern: re.Pattern[str]) -> StoredStage | None:
    """An interrupted claim can leave the checkpoints of two splits."""
    matches = map(name_pattern.fullmatch, file_system.list_directory(CHECKPOINT_DIRECTORY))
    files = (StoredStage(int(match[1]), int(match[2])) for match in matches if match)
    return max(files, key=lambda file: file.version, default=None)


def delete_incomplete_files(file_system: FileSystem, split_step: int) -> None:
    """Delete the temporary files and the partial copy that a worker without a stage has no use for.

    The image of the committed split, that of `split_step`, stays like any other checkpoint.
    """
    for directory in (CHECKPOINT_DIRECTORY, RECORD_DIRECTORY):
        for name in file_system.list_directory(directory):
            is_committed = (match := _SPLIT_IMAGE_NAME.fullmatch(name)) and int(match[2]) == split_step
            if name.endswith((TEMPORARY_SUFFIX, ".partial")) and not is_committed:
                file_system.delete(f"{directory}/{name}")


def move_stage_files(file_system: FileSystem, target_directory: str) -> None:
    """Move all checkpoints and step records to `target_directory`, where the worker ignores them."""
    file_system.create_directory(target_directory)
    for directory in (CHECKPOINT_DIRECTORY, RECORD_DIRECTORY):
        for name in file_system.list_directory(directory):
            file_system.rename(f"{directory}/{name}", f"{target_directory}/{name}")
        file_system.sync_directory(target_directory)
        file_system.sync_directory(directory)


def _precedes_split(match: re.Match[str], split_step: int) -> bool:
    """An old stage can have run the split's step as a skipped one, which left a record but no checkpoint."""
    return bool(split_step and match[2]) and int(match[2]) < split_step + (match[3] == "record")


def claim_stage_files(file_system: FileSystem, stage: int, split_step: int = 0) -> StageFiles:
    """Delete temporary files and the files of other stages and splits, and list the rest.

    The stage's files are also listed on a read-only file system, since they may be its last copy.
    """
    files, split_path = StageFiles([], {}), get_split_path(stage, split_step)
    if split_step and posixpath.basename(split_path) in file_system.list_directory(CHECKPOINT_DIRECTORY):
        file_system.rename(split_path, get_checkpoint_path(stage, split_step))
    for directory in (CHECKPOINT_DIRECTORY, RECORD_DIRECTORY):
        for name in file_system.list_directory(directory):
            path = f"{directory}/{name}"
            match = _FILE_NAME.fullmatch(name)
            if name.endswith(TEMPORARY_SUFFIX):
                with suppress_errno(errno.EROFS):
                    file_system.delete(path)
            elif match and (int(match[1]) != stage or _precedes_split(match, split_step)):
                file_system.delete(path)
            elif match and match[2] and match[3] == "checkpoint":
                files.checkpoint_versions.append(int(match[2]))
            elif match and match[2] and match[3] == "record":
                files.record_sizes[int(match[2])] = file_system.get_size(path)
        # The previous process may have been killed between a rename and its sync.
        with suppress_errno(errno.EROFS):
            file_system.sync_directory(directory)
    return files
