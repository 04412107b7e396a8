"""The files that `livestage restore` uploads to a coordinator, and their installation at its next start.

The plan is the commit point. Without it the uploads are deleted, and with it each start repeats the rest.
"""

import posixpath
import re
import shutil
from pathlib import Path

from msgspec import Struct

from livestage.protocol.errors import InvalidInputError
from livestage.storage.files import LocalFileSystem, write_file_atomically
from livestage.storage.headers import HeaderFormat
from livestage.storage.store_copy_file import CopyContents, StoreCopyWriter, read_store_copy

RESTORE_DIRECTORY = "restore"
RESTORE_PLAN_FORMAT_VERSION = 1
_PLAN_PATH = f"{RESTORE_DIRECTORY}/plan"
_PATH_PATTERN = re.compile(
    r"log/([0-9]{12}\.segment|base\.safetensors|trim\.json)"
    r"|pending/[0-9]{12}-[0-9a-f]{64}\.batch|snapshots/[0-9]{12}\.safetensors"
)


class RestorePlan(Struct, frozen=True):
    paths: tuple[str, ...]
    store_copy: CopyContents | None
    """`None` keeps the coordinator's own."""


_FORMAT = HeaderFormat(b"LSRESTOR", RESTORE_PLAN_FORMAT_VERSION, RestorePlan)


def get_upload_path(path: str) -> str:
    """Return where the file waits that becomes `path`. Both are relative to the data directory."""
    if not _PATH_PATTERN.fullmatch(path):
        raise InvalidInputError(f"path = {path[:200]!r}: expected a file of the log, the queue or a snapshot")
    return f"{RESTORE_DIRECTORY}/{path.replace('/', '-')}"


def write_plan(file_system: LocalFileSystem, plan: RestorePlan) -> None:
    file_system.create_directory(RESTORE_DIRECTORY)
    names = {f"{RESTORE_DIRECTORY}/{name}" for name in file_system.list_directory(RESTORE_DIRECTORY)}
    if missing_path := next((path for path in plan.paths if get_upload_path(path) not in names), None):
        raise InvalidInputError(
            f"{missing_path} was not uploaded since the coordinator's start; repeat the restore"
        )
    write_file_atomically(file_system, _PLAN_PATH, [_FORMAT.encode(plan)])


def install_uploads(data_directory: Path) -> None:
    """Call it before the log and the copy of the store are opened."""
    file_system = LocalFileSystem(data_directory)
    if (data_directory / _PLAN_PATH).exists():
        plan, _ = _FORMAT.decode(file_system.read(_PLAN_PATH), _PLAN_PATH)
        directories = set(map(posixpath.dirname, plan.paths))
        for directory in directories:
            file_system.create_directory(directory)
        for path in plan.paths:
            if (data_directory / get_upload_path(path)).exists():
                file_system.rename(get_upload_path(path), path)
        for directory in directories:
            file_system.sync_directory(directory)
        if plan.store_copy is not None:
            generation = read_store_copy(file_system)[0].generation
            writer = StoreCopyWriter(file_system, generation)
            for _ in range(2):  # Both files, so that damage to one cannot bring back the empty job.
                writer.write_contents(plan.store_copy, is_rewrite=True)
        file_system.delete(_PLAN_PATH)
        file_system.sync_directory(RESTORE_DIRECTORY)
    shutil.rmtree(data_directory / RESTORE_DIRECTORY, ignore_errors=True)
