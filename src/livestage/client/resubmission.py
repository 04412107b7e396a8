"""Passes the remaining batches of a stopped job to its successor, without the metadata store."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from livestage.client.client import Client
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LOG_DIRECTORY, LogDamageError, LogEntry, LogReader
from livestage.storage.log_pending import list_pending_batches
from livestage.storage.snapshot_check import SnapshotSummary, verify_snapshot

BatchLoader = Callable[[], Buffer]


class RemainingBatches(NamedTuple):
    job_id: str
    snapshot: SnapshotSummary
    loaders: list[BatchLoader]


def find_remaining_batches(data_directories: Sequence[Path], snapshot: Path) -> RemainingBatches:
    """Return the job's batches after the step of `snapshot`. Raise unless all are intact."""
    readers = [LogReader.open_directory(directory / LOG_DIRECTORY) for directory in data_directories]
    job_ids = sorted({reader.manifest.job_id for reader in readers})
    if len(job_ids) != 1:
        raise InvalidInputError(f"the data directories have job_id {job_ids}, expected one job")
    summary = _verify_job_snapshot(readers, snapshot)
    last_logged_step = max(reader.last_step for reader in readers)
    loaders: list[BatchLoader] = [
        partial(_read_logged_batch, readers, step)
        for step in range(summary.step + 1, last_logged_step + 1)
        if not _read_entry(readers, step).record.spec.is_skipped
    ]
    pending: dict[int, dict[bytes, list[Path]]] = defaultdict(lambda: defaultdict(list))
    for directory in data_directories:
        for step, batch_digest, path in list_pending_batches(LocalFileSystem(directory)):
            pending[step][batch_digest].append(directory / path)
    last_step = max(pending, default=0)
    for step in range(last_logged_step + 1, last_step + 1):
        if not pending[step]:
            raise InvalidInputError(
                f"no data directory has the batch of step {step}, but one has that of step {last_step}: "
                "pass every coordinator's directory, or delete the later files in pending/"
            )
        if len(pending[step]) > 1:
            raise InvalidInputError(
                f"step {step} has the batches {[str(paths[0]) for paths in pending[step].values()]}, and at "
                "most one was acknowledged: delete the others from every data directory"
            )
        loaders.append(partial(_read_pending_batch, *pending[step].popitem()))
        loaders[-1]()
    return RemainingBatches(job_ids[0], summary, loaders)


def submit_batches(
    client: Client, remaining: RemainingBatches, on_progress: Callable[[int, int], None]
) -> None:
    """Continue an earlier call. Its last batch is submitted again, so the leader refuses a different list."""
    _check_successor(client, remaining)
    producer, batches = f"job-{remaining.job_id}", remaining.loaders
    last_sequence = client.get_last_sequence(producer)
    if last_sequence > len(batches):
        raise InvalidInputError(
            f"producer {producer!r} has submitted {last_sequence} batches, but only {len(batches)} were found"
        )
    for sequence in range(max(1, last_sequence), len(batches) + 1):
        client.submit_batch(batches[sequence - 1](), producer, sequence)
        on_progress(sequence, len(batches))


def _check_successor(client: Client, remaining: RemainingBatches) -> None:
    """A job that started from any other state would miss batches, or train on them twice."""
    manifest = client.get_manifest()
    if manifest.job_id == remaining.job_id:
        raise InvalidInputError(
            f"the client configuration is for job {manifest.job_id}, expected its successor"
        )
    if [stage.initial_digest for stage in manifest.stages] != remaining.snapshot.state_digests:
        raise InvalidInputError(
            f"job {manifest.job_id} did not start from the snapshot of step {remaining.snapshot.step}: "
            f"its initial_snapshot is {manifest.config.initial_snapshot!r}"
        )


def _verify_job_snapshot(readers: Sequence[LogReader], snapshot: Path) -> SnapshotSummary:
    summary, manifest = verify_snapshot(snapshot), readers[0].manifest
    if summary.step == 0:
        is_from_job = summary.state_digests == [stage.initial_digest for stage in manifest.stages]
    else:
        is_from_job = summary.matches_record(_read_entry(readers, summary.step).record)
    if not is_from_job:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} is not step {summary.step} of job {manifest.job_id}"
        )
    return summary


def _read_entry(readers: Sequence[LogReader], step: int) -> LogEntry:
    for reader in readers:
        if reader.first_step <= step <= reader.last_step:
            with contextlib.suppress(LogDamageError):
                return reader.read_entry(step)
    raise CorruptDataError(f"no data directory has an intact log entry of step {step}")


def _read_logged_batch(readers: Sequence[LogReader], step: int) -> Buffer:
    return _read_entry(readers, step).batch


def _read_pending_batch(batch_digest: bytes, paths: Sequence[Path]) -> Buffer:
    for path in paths:
        if compute_secure_digest(payload := path.read_bytes()) == batch_digest:
            return payload
    raise CorruptDataError(f"no data directory has an intact copy of {paths[0]}")
