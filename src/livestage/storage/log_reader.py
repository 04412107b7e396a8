"""Reads a log directory for replay and checking, without changing it."""

from collections.abc import Iterator
from pathlib import Path
from typing import Self

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import CommitRecord
from livestage.storage import log_format
from livestage.storage.files import LocalFileSystem
from livestage.storage.log_format import LogDamageError, LogEntry
from livestage.storage.log_segments import LogSegments


class LogReader:
    """The steps `first_step` to `last_step` that a log had when it was opened. For one thread.

    An entry that is cut short by the end of the last segment is an append in progress, and is not part
    of the log, unless the log is a copy that had it. Any other fault raises `LogDamageError` when its
    step is read.
    """

    def __init__(self, file_system: FileSystem, directory: str = log_format.LOG_DIRECTORY) -> None:
        prefix = f"{directory}/" if directory else ""
        try:
            data = file_system.read(prefix + log_format.MANIFEST_FILE)
        except OSError as error:
            raise InvalidInputError(f"the log's {log_format.MANIFEST_FILE} is unreadable: {error}") from error
        self.manifest, _, self.copy = log_format.decode_manifest_file(data)
        self._segments = LogSegments(file_system, directory)
        self.has_base_snapshot = log_format.BASE_SNAPSHOT_FILE in file_system.list_directory(directory)
        self.first_step = self._segments.read_first_step()
        self.last_step = max(self.copy.last_step if self.copy else 0, self._find_last_step())

    @classmethod
    def open_directory(cls, log_directory: Path) -> Self:
        if not (log_directory / log_format.MANIFEST_FILE).is_file():
            raise InvalidInputError(f"log_directory {str(log_directory)!r} has no {log_format.MANIFEST_FILE}")
        return cls(LocalFileSystem(log_directory), "")

    def read_record(self, step: int) -> CommitRecord:
        self._check_step(step)
        return self._segments.read_record(step)

    def read_entry(self, step: int) -> LogEntry:
        self._check_step(step)
        return self._segments.read_entry(step)

    def iterate_entries(
        self, first_step: int | None = None, last_step: int | None = None
    ) -> Iterator[LogEntry]:
        """Yield consecutive entries, checking checksums, batch digests and the hash chain."""
        first_step = self.first_step if first_step is None else first_step
        previous_hash = log_format.compute_genesis_hash(self.manifest.job_id) if first_step == 1 else None
        if first_step > self.first_step:
            previous_hash = self.read_record(first_step - 1).compute_hash()
        for step in range(first_step, (self.last_step if last_step is None else last_step) + 1):
            entry = self.read_entry(step)
            if previous_hash is not None and entry.record.previous_hash != previous_hash:
                raise LogDamageError(step, "previous_hash is not the hash of the previous record")
            previous_hash = entry.record.compute_hash()
            yield entry

    def _check_step(self, step: int) -> None:
        if not self.first_step <= step <= self.last_step:
            raise InvalidInputError(
                f"step {step} is not in the log, which has steps {self.first_step} to {self.last_step}"
            )

    def _find_last_step(self) -> int:
        start = max([self.first_step, *self._segments.list_segment_starts()])
        for step in range(start, start + log_format.STEPS_PER_SEGMENT):
            try:
                if not self._segments.has_complete_entry(step):
                    return step - 1
            except LogDamageError:  # The previous header is damaged, which reading that step reports.
                return step - 1
        return start + log_format.STEPS_PER_SEGMENT - 1
