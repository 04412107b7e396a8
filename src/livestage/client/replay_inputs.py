"""Downloads the least that a replay up to one step needs: a snapshot, and the log from its step on."""

import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from livestage.client import log_transfer
from livestage.client.api_client import ApiClient
from livestage.protocol.api import LogInfo
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.snapshots import find_discarding_rollback
from livestage.protocol.status import ClusterStatus
from livestage.protocol.text import format_size
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogWriter
from livestage.storage.snapshot_check import SnapshotSummary, check_snapshot, read_snapshot_step
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader

_SNAPSHOT_FILE = "origin.safetensors"


class SnapshotLocation(NamedTuple):
    step: int
    coordinator: str
    is_base: bool = False


def list_usable_snapshots(status: ClusterStatus, log: LogInfo, last_step: int) -> list[SnapshotLocation]:
    """Return those from which the leader's `log` replays to `last_step`, the newest first."""
    locations = set()
    for item in (item for item in status.coordinators if item.is_live):
        locations |= {SnapshotLocation(step, item.name) for step in item.storage.snapshot_steps}
        locations.add(SnapshotLocation(item.base_step or log.base_step or 0, item.name, is_base=True))
    rollbacks = [(version, step) for version, step in status.rollbacks if step <= last_step]
    # Reads of a disk that is not writable may hang.
    writable = {item.name for item in status.coordinators if item.is_writable}
    return [
        location
        for location in sorted(
            locations, key=lambda item: (item.step, item.coordinator in writable, item), reverse=True
        )
        if log.first_step <= location.step <= last_step
        and find_discarding_rollback(location.step, rollbacks) is None
    ]


def find_space_problem(temporary_directory: Path, manifest: JobManifest) -> str | None:
    """Return why a snapshot does not fit in `temporary_directory`, whose parent is the work directory."""
    if (free_bytes := shutil.disk_usage(temporary_directory).free) >= manifest.state_bytes:
        return None
    return (
        f"work_directory = {str(temporary_directory.parent)!r}: {format_size(free_bytes)} are free, but "
        f"the snapshot needs {format_size(manifest.state_bytes)}"
    )


def download_replay_inputs(
    client: ApiClient,
    log_directory: Path,
    last_step: int | None,
    from_snapshot: Path | None,
    on_progress: Callable[[str, int, int], None],
) -> Path | None:
    """Write a log up to `last_step`, or to the head. Return the snapshot to replay from, if one is needed."""
    manifest, status, log = client.get_manifest(), client.get_status(), client.get_log_info()
    last_step = max(log.head, status.head) if last_step is None else last_step
    snapshot, origin_step, problems = from_snapshot, 0, list[str]()
    if from_snapshot is not None:
        origin_step = _read_origin_step(client, from_snapshot, manifest, range(log.first_step, last_step + 1))
        if not (log.first_step <= max(1, origin_step) and origin_step <= last_step):
            raise InvalidInputError(
                f"snapshot {str(from_snapshot)!r} has step {origin_step}, "
                f"expected {log.first_step} to {last_step}"
            )
    else:
        locations = list_usable_snapshots(status, log, last_step)
        if locations and (problem := find_space_problem(log_directory, client.get_current_manifest())):
            raise InvalidInputError(problem)
        for location in locations:
            on_progress(f"Downloading the snapshot of step {location.step}", 0, 1)
            try:
                download_snapshot(client, location, log_directory / _SNAPSHOT_FILE)
            except LivestageError as error:
                problems.append(f". Step {location.step} on {location.coordinator}: {error}")
            else:
                snapshot, origin_step = log_directory / _SNAPSHOT_FILE, location.step
                break
    if snapshot is None and log.first_step > 1:
        raise LivestageError(
            f"the log starts at step {log.first_step}, and no live coordinator has an intact snapshot from "
            f"which to replay to step {last_step}{''.join(problems)}"
        )
    if snapshot is None and manifest.config.initial_snapshot is not None:
        log_transfer.download_initial_snapshot(client, log_directory / INITIAL_SNAPSHOT_FILE)
    writer = LogWriter(LocalFileSystem(log_directory), manifest, "")
    writer.skip_prefix(max(1, origin_step))
    log_transfer.append_entries(client, writer, last_step, partial(on_progress, "Copying the log"))
    return snapshot


def _read_origin_step(client: ApiClient, path: Path, manifest: JobManifest, steps: range) -> int:
    """An initial snapshot has another job's step. A rollback to step 0 gives a later step its digests."""
    with SnapshotReader(path) as reader:
        summary = SnapshotSummary(reader.step or 0, reader.get_state_digests())
    record = client.get_commit_record(summary.step) if summary.step in steps else None
    if record is not None and summary.matches_record(record):
        return summary.step
    return 0 if manifest.can_start_from(summary.state_digests) else read_snapshot_step(path)


def download_snapshot(client: ApiClient, location: SnapshotLocation, path: Path) -> None:
    if location.is_base:
        log_transfer.download_base_snapshot(client, path, location.coordinator)
    else:
        log_transfer.download_automatic_snapshot(client, path, location.coordinator, location.step)
    if (record := client.get_commit_record(location.step)) is None:
        raise InvalidInputError(f"step {location.step} is not committed")
    check_snapshot(path, record)
