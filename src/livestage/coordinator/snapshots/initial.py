"""Keeps `log/initial.safetensors` intact, with the file that `livestage init` put beside the manifest."""

import shutil
from pathlib import Path

from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import CoordinatorConfig
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, publish_file
from livestage.storage.initial_snapshot import check_initial_snapshot
from livestage.storage.log import LOG_DIRECTORY
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

_LOG_PATH = f"{LOG_DIRECTORY}/{INITIAL_SNAPSHOT_FILE}"


class InitialSnapshot:
    """Every method blocks."""

    def __init__(self, config: CoordinatorConfig, manifest: JobManifest) -> None:
        self._manifest = manifest
        self._data_directory = Path(config.data_directory)
        self._source = Path(config.manifest).with_name(INITIAL_SNAPSHOT_FILE)
        self._target = self._data_directory / _LOG_PATH
        self._checksum: bytes | None = None
        """Known once both files have agreed. It stands in for a manifest without a checksum."""

    def add_to_log(self) -> None:
        """Make a new log self-contained. `scrub_files` checks the result."""
        if not self._source.is_file():
            raise InvalidInputError(
                f"the job has an initial_snapshot, but {self._source} is missing: "
                "copy the whole node directory"
            )
        if not self._target.is_file():
            self._copy_source()

    def scrub_files(self) -> str | None:
        """Return the damage that left the log's file intact or repaired. Raise if that file is not usable."""
        source, target = self._check_file(self._source), self._check_file(self._target)
        if isinstance(target, bytes):
            if isinstance(source, LivestageError):
                return f"{source}; replace it with {self._target}"
            if source != target:
                raise CorruptDataError(
                    f"{self._source} and {self._target} differ; replace both with another coordinator's file"
                )
            self._checksum = target
            return None
        if isinstance(source, LivestageError):
            raise CorruptDataError(f"{source}; replace it with another coordinator's file")
        self._copy_source()
        if isinstance(copy := self._check_file(self._target), LivestageError):
            raise copy
        return f"{_LOG_PATH} was damaged, and was rewritten"

    def _check_file(self, path: Path) -> bytes | LivestageError:
        try:
            checksum = check_initial_snapshot(path, self._manifest)
        except LivestageError as error:
            return error
        return checksum if self._checksum in (None, checksum) else CorruptDataError(f"{path} has changed")

    def _copy_source(self) -> None:
        file_system = LocalFileSystem(self._data_directory)
        file_system.create_directory(LOG_DIRECTORY)
        shutil.copyfile(self._source, temporary_path := Path(f"{self._target}{TEMPORARY_SUFFIX}"))
        temporary_path.chmod(0o600)
        publish_file(file_system, _LOG_PATH + TEMPORARY_SUFFIX, _LOG_PATH)
