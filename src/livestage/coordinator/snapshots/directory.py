"""The files of a coordinator's automatic snapshots. Every method blocks."""

import contextlib
import re
import shutil
from collections.abc import Sequence
from pathlib import Path

from livestage.storage.files import LocalFileSystem, publish_file

SNAPSHOT_DIRECTORY = "snapshots"
_PARTIAL_FILE = "partial"
_FILE_NAME = re.compile(r"([0-9]{12})\.safetensors")


class SnapshotDirectory:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / SNAPSHOT_DIRECTORY
        self.partial_path = self._path / _PARTIAL_FILE

    def get_path(self, step: int) -> Path:
        return self._path / f"{step:012d}.safetensors"

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self._path.parent).free

    def list_steps(self) -> tuple[int, ...]:
        matches = (_FILE_NAME.fullmatch(path.name) for path in self._path.glob("*"))
        return tuple(sorted(int(match[1]) for match in matches if match))

    def create_directory(self) -> None:
        LocalFileSystem(self._path.parent).create_directory(SNAPSHOT_DIRECTORY)

    def publish_snapshot(self, step: int) -> None:
        publish_file(LocalFileSystem(self._path), _PARTIAL_FILE, self.get_path(step).name)

    def delete_snapshot(self, step: int) -> None:
        self.get_path(step).unlink(missing_ok=True)

    def delete_partial_files(self) -> None:
        for path in self._path.glob(f"*{_PARTIAL_FILE}*"):
            path.unlink(missing_ok=True)

    def reserve_space(self, byte_count: int, expendable_steps: Sequence[int]) -> int:
        """Like `free_space`, but delete nothing if deleting all of `expendable_steps` would not suffice."""
        free_bytes, expendable_bytes = self.get_free_bytes(), 0
        for step in expendable_steps:
            with contextlib.suppress(FileNotFoundError):
                expendable_bytes += self.get_path(step).stat().st_size
        if free_bytes + expendable_bytes < byte_count:
            return free_bytes
        return self.free_space(byte_count, expendable_steps)

    def free_space(self, byte_count: int, expendable_steps: Sequence[int]) -> int:
        """Delete `expendable_steps`, the last first, until `byte_count` are free. Return the free bytes."""
        remaining = list(expendable_steps)
        while (free_bytes := self.get_free_bytes()) < byte_count and remaining:
            self.delete_snapshot(remaining.pop())
        return free_bytes
