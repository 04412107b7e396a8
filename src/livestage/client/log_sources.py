"""One view of a log directory and of a coordinator's log, and their verification."""

import contextlib
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec import Struct
from msgspec.structs import replace

from livestage.client.client import Client
from livestage.client.errors import UnavailableError
from livestage.client.log_transfer import download_base_snapshot, download_coordinator_initial_snapshot
from livestage.client.stopped_job import find_missing_witness
from livestage.coordinator.log.replica import ARCHIVED_BATCH_SLACK
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import CommitRecord
from livestage.storage.files import LocalFileSystem
from livestage.storage.initial_snapshot import check_initial_snapshot, has_initial_snapshot_digest
from livestage.storage.log import (
    BASE_SNAPSHOT_FILE,
    LOG_DIRECTORY,
    LogDamageError,
    LogEntry,
    LogReader,
    compute_genesis_hash,
)
from livestage.storage.log_format import MANIFEST_FILE, check_batch
from livestage.storage.snapshot_check import check_snapshot, read_snapshot_step
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE
from livestage.storage.store_copy_file import CopyContents, read_store_copy

MAX_VERIFICATION_ATTEMPT_COUNT = 5

InitialStateCheck = Callable[[JobManifest, Path], None]
"""Raises unless an initial snapshot builds version 0."""


class LogSource(Protocol):
    name: str

    def get_manifest(self) -> JobManifest: ...

    def get_steps(self) -> range: ...

    def read_trim_state(self) -> tuple[int, int | None]:
        """Return the current first step, and a number that changes with the base snapshot."""

    def read_record(self, step: int) -> CommitRecord: ...

    def iterate_entries(self, steps: range) -> Iterator[LogEntry]: ...

    def get_base_snapshot(self, scratch_directory: Path) -> Path | None: ...

    def check_initial_snapshot(self) -> bytes:
        """Raise unless the log has the job's `initial_snapshot`. Return its checksum."""

    def find_required_step(self) -> int:
        """Return the step that the log must reach. Raise if the job's acknowledged data may be missing."""


class DirectoryLog:
    def __init__(self, directory: Path, check_initial_state: InitialStateCheck) -> None:
        """`check_initial_state` builds version 0 from an initial snapshot without a checksum."""
        self._check_initial_state = check_initial_state
        self.name = str(directory)
        self._directory = directory
        self._reader = LogReader.open_directory(directory)

    def get_manifest(self) -> JobManifest:
        return self._reader.manifest

    def get_steps(self) -> range:
        return range(self._reader.first_step, self._reader.last_step + 1)

    def read_trim_state(self) -> tuple[int, int | None]:
        """Open the log again, since it can be that of a running coordinator."""
        path = self._directory / BASE_SNAPSHOT_FILE
        modification_time_ns = path.stat().st_mtime_ns if path.exists() else None
        self._reader = LogReader.open_directory(self._directory)
        return self._reader.first_step, modification_time_ns

    def read_record(self, step: int) -> CommitRecord:
        return self._reader.read_record(step)

    def iterate_entries(self, steps: range) -> Iterator[LogEntry]:
        return map(self._reader.read_entry, steps)

    def get_base_snapshot(self, scratch_directory: Path) -> Path | None:
        return self._directory / BASE_SNAPSHOT_FILE if self._reader.has_base_snapshot else None

    def check_initial_snapshot(self) -> bytes:
        path, manifest, copy = (
            self._directory / INITIAL_SNAPSHOT_FILE,
            self._reader.manifest,
            self._reader.copy,
        )
        if copy is not None and copy.initial_snapshot_checksum is not None:
            manifest = replace(manifest, initial_snapshot_checksum=copy.initial_snapshot_checksum)
        checksum = check_initial_snapshot(path, manifest)
        if not has_initial_snapshot_digest(self._reader.manifest):
            # The checksum of a copy shows only the damage since `log copy`.
            self._check_initial_state(manifest, path)
        return checksum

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

    def __init__(
        self, client: Client, check_initial_state: InitialStateCheck, coordinator: str | None = None
    ) -> None:
        self._check_initial_state = check_initial_state
        self.name = coordinator or "leader"
        self._client = client
        self._coordinator = coordinator

    def get_manifest(self) -> JobManifest:
        return self._client.get_manifest(self._coordinator)

    def get_steps(self) -> range:
        info = self._client.get_log_info(self._coordinator)
        return range(info.first_step, info.head + 1)

    def read_trim_state(self) -> tuple[int, int | None]:
        info = self._client.get_log_info(self._coordinator)
        return info.first_step, info.base_step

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
        """Always request the file: `LogInfo.base_step` is also `None` if its header is damaged."""
        path = scratch_directory / BASE_SNAPSHOT_FILE
        try:
            download_base_snapshot(self._client, path, self._coordinator)
        except InvalidInputError:
            if path.exists():
                raise
            return None  # The coordinator has no such file.
        return path

    def check_initial_snapshot(self) -> bytes:
        with tempfile.TemporaryDirectory(prefix="livestage-verify-") as scratch_directory:
            path, manifest = Path(scratch_directory) / INITIAL_SNAPSHOT_FILE, self.get_manifest()
            checksum = download_coordinator_initial_snapshot(self._client, manifest, path, self._coordinator)
            if not has_initial_snapshot_digest(manifest):
                self._check_initial_state(manifest, path)
            return checksum

    def find_required_step(self) -> int:
        """No coordinator leads while acknowledged data is missing, and the error then says so."""
        status = self._client.get_status()
        if status.store_problem is not None:
            raise CorruptDataError(status.store_problem)
        return status.head


def iterate_cluster_logs(client: Client, check_initial_state: InitialStateCheck) -> Iterator[ClusterLog]:
    """Yield the log of each current coordinator. Any answer of a leader can change the client's list."""
    with contextlib.suppress(LivestageError):  # The verification of each log reports it.
        client.get_status()
    visited: set[str] = set()
    while names := [item.name for item in client.config.coordinators if item.name not in visited]:
        visited.add(names[0])
        yield ClusterLog(client, check_initial_state, names[0])


class _VerifiedLog(NamedTuple):
    source: LogSource
    steps: range
    manifest: JobManifest
    initial_checksum: bytes | None


class VerificationResult(Struct):
    name: str
    first_step: int = 1
    last_step: int = 0
    """The last step that passed."""
    problem: str | None = None


def verify_sources(
    sources: Iterable[LogSource], on_progress: Callable[[int, int], None]
) -> list[VerificationResult]:
    """Verify each log, and that it agrees with the earlier ones."""
    results = []
    verified: list[_VerifiedLog] = []
    for source in sources:
        results.append(result := VerificationResult(source.name))
        try:
            verified.append(_verify_with_retries(source, result, verified, on_progress))
        except LivestageError as error:
            result.problem = str(error)
    return results


def _verify_with_retries(
    source: LogSource,
    result: VerificationResult,
    verified: list[_VerifiedLog],
    on_progress: Callable[[int, int], None],
) -> _VerifiedLog:
    """An error is evidence of damage only if no trim has changed the log during that attempt."""
    for _ in range(MAX_VERIFICATION_ATTEMPT_COUNT):
        required_step, trim_state = source.find_required_step(), source.read_trim_state()
        try:
            log = _verify_log(source, required_step, result, on_progress)
            for other in verified:
                _compare_logs(log, other)
            return log
        except (CorruptDataError, InvalidInputError):
            if source.read_trim_state() == trim_state:
                raise
    raise UnavailableError(
        f"not verified: a trim changed the log in each of {MAX_VERIFICATION_ATTEMPT_COUNT} attempts; "
        "verify over a faster link, or raise log_retention_steps"
    )


def _verify_log(
    source: LogSource, required_step: int, result: VerificationResult, on_progress: Callable[[int, int], None]
) -> _VerifiedLog:
    steps = source.get_steps()
    steps = range(steps.start, max(steps.stop, required_step + 1))
    result.first_step, result.last_step = steps.start, 0
    for entry in _iterate_checked_entries(source, steps):
        result.last_step = entry.record.step
        on_progress(result.last_step - steps.start + 1, len(steps))
    _check_base_snapshot(source, steps)
    manifest = source.get_manifest()
    needs_initial_snapshot = steps.start == 1 and manifest.config.initial_snapshot is not None
    checksum = source.check_initial_snapshot() if needs_initial_snapshot else None
    return _VerifiedLog(source, steps, manifest, checksum)


def _read_untrimmed_hash(source: LogSource, step: int) -> bytes | None:
    """Return `None` if a trim has deleted `step` since `source` was verified."""
    try:
        return source.read_record(step).compute_hash()
    except (CorruptDataError, InvalidInputError):
        if step < source.read_trim_state()[0]:
            return None
        raise


def _compare_logs(log: _VerifiedLog, other: _VerifiedLog) -> None:
    """The hash of the last common step covers all earlier ones."""
    step = min(log.steps.stop, other.steps.stop) - 1
    if step in log.steps and step in other.steps:
        hashes = {_read_untrimmed_hash(item.source, step) for item in (log, other)} - {None}
        if len(hashes) > 1:
            raise LogDamageError(step, f"the record differs from that of {other.source.name}")
    if log.manifest != other.manifest:
        raise CorruptDataError(f"{MANIFEST_FILE} differs from that of {other.source.name}")
    if len({log.initial_checksum, other.initial_checksum} - {None}) > 1:
        raise CorruptDataError(f"{INITIAL_SNAPSHOT_FILE} differs from that of {other.source.name}")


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
