"""One view of a log directory and of a coordinator's log, and their verification."""

import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Protocol

from msgspec import Struct

from livestage.client.client import Client
from livestage.client.log_transfer import download_base_snapshot
from livestage.client.stopped_job import find_missing_witness
from livestage.coordinator.log.replica import ARCHIVED_BATCH_SLACK
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import CorruptDataError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import CommitRecord
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import (
    BASE_SNAPSHOT_FILE,
    LOG_DIRECTORY,
    LogDamageError,
    LogEntry,
    LogReader,
    compute_genesis_hash,
)
from livestage.storage.log_format import check_batch
from livestage.storage.snapshot_check import check_snapshot, read_snapshot_step
from livestage.storage.store_copy_file import CopyContents, read_store_copy


class LogSource(Protocol):
    name: str

    def get_manifest(self) -> JobManifest: ...

    def get_steps(self) -> range: ...

    def read_record(self, step: int) -> CommitRecord: ...

    def iterate_entries(self, steps: range) -> Iterator[LogEntry]: ...

    def get_base_snapshot(self, scratch_directory: Path) -> Path | None: ...

    def find_required_step(self) -> int:
        """Return the step that the log must reach. Raise if the job's acknowledged data may be missing."""


class DirectoryLog:
    def __init__(self, directory: Path) -> None:
        self.name = str(directory)
        self._directory = directory
        self._reader = LogReader.open_directory(directory)

    def get_manifest(self) -> JobManifest:
        return self._reader.manifest

    def get_steps(self) -> range:
        return range(self._reader.first_step, self._reader.last_step + 1)

    def read_record(self, step: int) -> CommitRecord:
        return self._reader.read_record(step)

    def iterate_entries(self, steps: range) -> Iterator[LogEntry]:
        return map(self._reader.read_entry, steps)

    def get_base_snapshot(self, scratch_directory: Path) -> Path | None:
        return self._directory / BASE_SNAPSHOT_FILE if self._reader.has_base_snapshot else None

    def find_required_step(self) -> int:
        """Only a coordinator's data directory has evidence. Its newest commits can still be pending."""
        directory = self._directory.resolve()
        file_system = LocalFileSystem(directory.parent)
        copy = read_store_copy(file_system)[0] if directory.name == LOG_DIRECTORY else CopyContents()
        if (problem := find_missing_witness(copy.values, [copy])) is not None:
            raise CorruptDataError(problem)
        return StoredState.decode(copy.values).archived_step - ARCHIVED_BATCH_SLACK


class ClusterLog:
    """The log of `coordinator`, or of the leader."""

    def __init__(self, client: Client, coordinator: str | None = None) -> None:
        self.name = coordinator or "leader"
        self._client = client
        self._coordinator = coordinator

    def get_manifest(self) -> JobManifest:
        return self._client.get_manifest(self._coordinator)

    def get_steps(self) -> range:
        info = self._client.get_log_info(self._coordinator)
        return range(info.first_step, info.head + 1)

    def read_record(self, step: int) -> CommitRecord:
        record = self._client.get_commit_record(step, self._coordinator)
        if record is None:
            raise LogDamageError(step, "the record is absent")
        return record

    def iterate_entries(self, steps: range) -> Iterator[LogEntry]:
        while steps:
            entries = self._client.get_log_entries(steps[0], steps[-1], self._coordinator)
            yield from (LogEntry(*entry) for entry in entries)
            steps = steps[len(entries) :]

    def get_base_snapshot(self, scratch_directory: Path) -> Path | None:
        if self._client.get_log_info(self._coordinator).base_step is None:
            return None
        download_base_snapshot(self._client, scratch_directory / BASE_SNAPSHOT_FILE, self._coordinator)
        return scratch_directory / BASE_SNAPSHOT_FILE

    def find_required_step(self) -> int:
        """No coordinator leads while acknowledged data is missing, and the error then says so."""
        status = self._client.get_status()
        if status.store_problem is not None:
            raise CorruptDataError(status.store_problem)
        return status.head


class VerificationResult(Struct):
    name: str
    first_step: int = 1
    last_step: int = 0
    """The last step that passed."""
    problem: str | None = None


def verify_sources(
    sources: Sequence[LogSource], on_progress: Callable[[int, int], None]
) -> list[VerificationResult]:
    """Verify each log, and that it agrees with the earlier ones on their last common step."""
    results = []
    verified: list[tuple[LogSource, range]] = []
    for source in sources:
        results.append(result := VerificationResult(source.name))
        try:
            required_step, steps = source.find_required_step(), source.get_steps()
            steps = range(steps.start, max(steps.stop, required_step + 1))
            result.first_step = steps.start
            for entry in _iterate_checked_entries(source, steps):
                result.last_step = entry.record.step
                on_progress(result.last_step - steps.start + 1, len(steps))
            _check_base_snapshot(source, steps)
            for other, other_steps in verified:
                step = min(steps.stop, other_steps.stop) - 1
                if step in steps and step in other_steps:
                    hashes = {log.read_record(step).compute_hash() for log in (source, other)}
                    if len(hashes) > 1:
                        raise LogDamageError(step, f"the record differs from that of {other.name}")
            verified.append((source, steps))
        except LivestageError as error:
            result.problem = str(error)
    return results


def _iterate_checked_entries(source: LogSource, steps: range) -> Iterator[LogEntry]:
    previous_hash = compute_genesis_hash(source.get_manifest().job_id) if steps.start == 1 else None
    for step, entry in zip(steps, source.iterate_entries(steps), strict=True):
        if entry.record.step != step or previous_hash not in (None, entry.record.previous_hash):
            raise LogDamageError(step, "previous_hash is not the hash of the previous record")
        check_batch(entry)
        previous_hash = entry.record.compute_hash()
        yield entry


def _check_base_snapshot(source: LogSource, steps: range) -> None:
    with tempfile.TemporaryDirectory(prefix="livestage-verify-") as scratch_directory:
        path = source.get_base_snapshot(Path(scratch_directory))
        if path is not None:
            check_snapshot(path, source.read_record(read_snapshot_step(path)))
        elif steps.start > 1:
            raise CorruptDataError(
                f"the log starts at step {steps.start}, but has no valid {BASE_SNAPSHOT_FILE}"
            )
