"""Makes a fleet with empty disks continue the job of a backup. Each phase is safe to repeat.

    check -> prepare -> upload -> install -> recover

A majority of the coordinators gets the log, and the others refill theirs. All get the metadata store.
"""

import contextlib
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from livestage.backup import catalog
from livestage.backup.catalog import Backup, StoredFile
from livestage.backup.locations import BackupLocation
from livestage.client import Client, ConflictError, UnavailableError, log_transfer
from livestage.client.histories import LEADER_TIMEOUT_S
from livestage.client.revocation_record import read_recorded_revocations, record_revocations
from livestage.coordinator import schema
from livestage.coordinator.consensus.integrity import add_checksum, hash_entries
from livestage.coordinator.consensus.lineage import AbandonedTerm
from livestage.coordinator.snapshots.directory import SNAPSHOT_DIRECTORY
from livestage.protocol.backups import RestoreReport, RestoreRequest
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.manifest_file import CopyRecord, encode_manifest
from livestage.protocol.messages import Role
from livestage.protocol.text import format_names
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import log_format
from livestage.storage.files import sync_paths
from livestage.storage.log_pending import get_pending_path
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

POLL_INTERVAL_S = 0.2

ProgressCallback = Callable[[str, int, int], None]
Reports = dict[str, RestoreReport]


def restore_backup(
    client: Client,
    location: BackupLocation,
    backup: Backup,
    work_directory: Path | None = None,
    on_progress: ProgressCallback = lambda *progress: None,
) -> list[str]:
    """Return once every stage has two holders with the backup's last step. Return the workers not heard."""
    from livestage.replay.recovery import recover_stages

    reports, absent_workers = _wait_for_nodes(client, backup)
    _check_unlisted_coordinators(client, backup, reports)
    if not any(report.is_empty for report in reports.values()):
        with contextlib.suppress(UnavailableError):
            if (status := client.get_status(LEADER_TIMEOUT_S)).halt is None and all(
                item.holders for item in status.stages
            ):
                raise ConflictError(f"the job runs at step {status.head}, and needs no restore")
    with tempfile.TemporaryDirectory(prefix="livestage-restore-", dir=work_directory) as name:
        directory, snapshot_path = Path(name), None
        _collect_reports(client, backup, "prepare", list(reports))
        snapshot = backup.snapshot or next((item for item in backup.origins if item.last_step == 0), None)
        if snapshot is not None:
            on_progress("Downloading the snapshot", 0, 1)
            catalog.download_files(location, [snapshot], snapshot_path := directory / "snapshot.safetensors")
        targets, paths = _select_upload_targets(backup, reports), []
        files = _iterate_files(location, backup, directory / "file", snapshot_path, on_progress)
        for path, source in files if targets else ():
            for target in targets:
                with source.open("rb") as file:
                    client.upload_restored_file(target, path, file, catalog.compute_file_digest(file))
            paths.append(path)
        on_progress("Starting the coordinators", 0, 1)
        reports = _collect_reports(client, backup, "check", list(reports))
        values = _create_values(client, backup, reports, _list_later_revocations(client, location, backup))
        for name in sorted(reports, key=lambda name: name not in targets):
            client.install_backup(name, RestoreRequest(values, tuple(paths) if name in targets else ()))
        _collect_reports(client, backup, "check", list(reports))  # Each answers once it has restarted.
        for name in reports:
            client.override_start(name)
        _wait_for_lost_stages(client, backup)
        recover_stages(client, snapshot_path, work_directory=work_directory, on_progress=on_progress)
    return absent_workers


def extract_log(
    location: BackupLocation,
    backup: Backup,
    output_directory: Path,
    on_progress: ProgressCallback,
    number: int | None = None,
) -> tuple[Backup, int]:
    """Write the last run of consecutive steps as a log directory. Return the backup, and the first step.

    Later backups can delete `backup` and its parts of a segment meanwhile. Unless `number` has selected it,
    the extraction then continues with the newest one.
    """
    written: dict[str, list[StoredFile]] = {}
    with log_transfer.create_log_directory(output_directory) as directory:
        while True:
            try:
                first_step = _download_log(location, backup, directory, written, on_progress)
                break
            except CorruptDataError:
                if backup.number in catalog.list_indexes(location).values():
                    raise
            backup = catalog.read_backup(location, number)
        if first_step > 1:
            (directory / log_format.TRIM_FILE).write_bytes(_encode_trim_marker(first_step))
        manifest_data = encode_manifest(backup.manifest, CopyRecord(backup.record.step))
        (directory / log_format.MANIFEST_FILE).write_bytes(manifest_data)
        sync_paths([*directory.iterdir(), directory])
    return backup, first_step


def _download_log(
    location: BackupLocation,
    backup: Backup,
    directory: Path,
    written: dict[str, list[StoredFile]],
    on_progress: ProgressCallback,
) -> int:
    """Give `directory` the segments and the origin of `backup`. `written` has the sources of its files."""
    first_step = backup.record.step + 1
    for part in reversed(backup.log_parts):
        if part.last_step + 1 == first_step:
            first_step = part.first_step
    segments = catalog.group_segments(backup.log_parts, first_step)
    # The last segment comes first, since later backups replace its parts.
    sources = {log_format.get_segment_path("", start): segments[start] for start in reversed(segments)}
    for origin in backup.origins[-1:]:
        sources[log_format.BASE_SNAPSHOT_FILE if origin.last_step else INITIAL_SNAPSHOT_FILE] = [origin]
    for path in directory.iterdir():
        if path.name not in sources:
            path.unlink()
    for index, (name, files) in enumerate(sources.items(), 1):
        if [file.path for file in written.pop(name, ())] != [file.path for file in files]:
            catalog.download_files(location, files, directory / name)
        written[name] = files
        on_progress("Copying the log", index, len(sources))
    return first_step


def _encode_trim_marker(first_step: int) -> bytes:
    return msgspec.json.encode(log_format.create_trim_marker(first_step))


def _collect_reports(client: Client, backup: Backup, action: str, names: list[str]) -> Reports:
    """Raise if a node has data that `backup` lacks."""
    reports = {}
    for name in names:
        try:
            report = reports[name] = client.assess_restore(name, action, RestoreRequest(backup.values))
        except UnavailableError as error:
            raise UnavailableError(
                f"a restore needs every coordinator, since {name} may have newer data: {error}"
            ) from error
        if report.job_id != backup.manifest.job_id:
            raise InvalidInputError(
                f"{name} has job_id {report.job_id!r}, but the backup has {backup.manifest.job_id!r}: "
                "start the nodes from the directories that `livestage init` wrote for that job"
            )
        with contextlib.suppress(OSError):  # After a refusal, the operator may erase these nodes.
            record_revocations(client.config, report.job_id, report.revoked)
    problem = next((report.problem for report in reports.values() if report.problem), None)
    # A job that an interrupted restore has installed accepts batches, and only needs its stages.
    is_installed = any(r.has_log for r in reports.values()) and not any(r.is_empty for r in reports.values())
    tail, name = max((report.tail, name) for name, report in reports.items())
    if problem is None and tail > backup.record.step + len(backup.queue) and not is_installed:
        problem = f"{name}, or its metadata store, has batches up to {tail}"
    if problem is not None:
        raise ConflictError(
            f"the restore is refused: {problem}, while {backup.describe()}. Continue from those disks if you "
            "can. To give up their data, stop those nodes, rename their data directories, and start them"
        )
    return reports


def _select_upload_targets(backup: Backup, reports: Reports) -> list[str]:
    """With the log on a majority, the restored job survives a crash before any refill has ended."""
    log_count = sum(report.has_log and backup.record.step > 0 for report in reports.values())
    empty_names = [name for name, report in reports.items() if report.is_empty]
    missing_count = max(0, len(reports) // 2 + 1 - log_count)
    return empty_names[:missing_count] or ([] if log_count else list(reports)[:1])


def _check_unlisted_coordinators(client: Client, backup: Backup, reports: Reports) -> None:
    """The job gets the client's coordinators. Another that is known was removed, unless it still answers."""
    if names := {name for report in reports.values() for name in report.fleet_coordinators} - {*reports}:
        raise ConflictError(
            f"client.toml lacks the fleet file's coordinators {format_names(sorted(names))}, which the "
            "restore would remove from the job. Use the current client.toml and node directories, which "
            "`livestage init --for-restore` writes if `change-coordinators` has not ended"
        )
    known = {endpoint for item in _list_coordinator_sets(backup, reports) for endpoint in item.endpoints}
    running_names = set()
    for endpoint in (endpoint for endpoint in known if endpoint.name not in reports):
        config = replace(client.config, coordinators=(endpoint,))
        with contextlib.suppress(LivestageError), Client(config, TIMEOUTS.demotion_s) as other_client:
            other_client.assess_restore(endpoint.name, "check", RestoreRequest(backup.values))
            running_names.add(endpoint.name)
    if running_names:
        raise ConflictError(
            f"client.toml lacks the running coordinators {format_names(sorted(running_names))}, which the "
            "restore would remove from the job. Use the current client.toml, or stop each removed coordinator"
        )


def _wait_for_nodes(client: Client, backup: Backup) -> tuple[Reports, list[str]]:
    """An absent worker can be gone for good, or wait for a leader to join. Newer data would stop the job."""
    state, start_time = backup.state, time.monotonic()
    members = {m.name for m in state.members if m.role is not Role.RELEASED} - {*state.settings.revoked}
    names = [endpoint.name for endpoint in client.session.discover_coordinators()]
    while True:
        reports = _collect_reports(client, backup, "check", names)
        absent_workers = members.difference(*(report.workers for report in reports.values()))
        waiting = [name for name, report in reports.items() if not report.is_ready]
        elapsed_s = time.monotonic() - start_time
        if not waiting and (not absent_workers or elapsed_s > TIMEOUTS.trend_s):
            return reports, sorted(absent_workers)
        if waiting and elapsed_s > (client.timeout_s or TIMEOUTS.absence_s):
            raise UnavailableError(
                f"{format_names(waiting)} cannot read the metadata store; start etcd, and check that "
                "store.endpoints in coordinator.toml lists its current members"
            )
        time.sleep(POLL_INTERVAL_S)


def _iterate_files(
    location: BackupLocation,
    backup: Backup,
    work_path: Path,
    snapshot_path: Path | None,
    on_progress: ProgressCallback,
) -> Iterator[tuple[str, Path]]:
    """Yield each path in a coordinator's data directory, and a checked file that is valid until the next."""
    log, batches = log_format.LOG_DIRECTORY, backup.state.batches
    sources: dict[str, list[StoredFile]] = {
        log_format.get_segment_path(log, start): parts
        for start, parts in catalog.group_segments(backup.log_parts, backup.first_step).items()
    }
    for file in backup.queue:
        sources[get_pending_path(file.last_step, batches[file.last_step].batch_digest)] = [file]
    if backup.base_snapshot is not None:
        sources[f"{log}/{log_format.BASE_SNAPSHOT_FILE}"] = [backup.base_snapshot]
    for index, (path, files) in enumerate(sources.items()):
        on_progress("Uploading the log", index, len(sources))
        catalog.download_files(location, files, work_path)
        yield path, work_path
    if backup.first_step > 1:
        work_path.write_bytes(_encode_trim_marker(backup.first_step))
        yield f"{log}/{log_format.TRIM_FILE}", work_path
    if backup.snapshot is not None and snapshot_path is not None:
        yield f"{SNAPSHOT_DIRECTORY}/{backup.snapshot.last_step:012d}.safetensors", snapshot_path


def _list_later_revocations(client: Client, location: BackupLocation, backup: Backup) -> set[str]:
    """Return those of the client's record, and of the newest intact backup after `backup`."""
    entries = read_recorded_revocations(client.config, backup.manifest.job_id)
    for path, number in reversed(catalog.list_indexes(location).items()):
        with contextlib.suppress(CorruptDataError):
            if number > backup.number:
                return entries.union(catalog.read_index(location, path).state.settings.revoked)
    return entries


def _create_values(client: Client, backup: Backup, reports: Reports, revoked: set[str]) -> dict[str, bytes]:
    """Return the backup's store with a term above the empty job's, whose witnesses it abandons."""
    values, state = dict(backup.values), backup.state
    term = 1 + max(state.term, *(report.term for report in reports.values()))
    values[schema.TERM_KEY] = schema.encode_value(schema.Leadership(term))
    base_step = backup.base_snapshot.last_step if backup.base_snapshot else 0
    settings = replace(
        _merge_credentials(state.settings, reports, revoked), backup=backup.record, base_step=base_step
    )
    values[schema.SETTINGS_KEY] = schema.encode_value(settings)
    if (coordinator_set := _create_coordinator_set(client, backup, reports)) is not None:
        values[schema.COORDINATORS_KEY] = schema.encode_value(coordinator_set)
    positions = sorted({item.position for report in reports.values() for item in report.empty_witnesses})
    lineage = schema.decode_lineage(values).add_abandoned_terms(
        AbandonedTerm(position.term, position.incarnation, has_same_key=False) for position in positions
    )
    values[schema.TRANSACTION_KEY] = schema.encode_value(add_checksum(lineage, hash_entries(values)))
    return values


def _list_coordinator_sets(backup: Backup, reports: Reports) -> list[CoordinatorSet]:
    """Return those of the running coordinators, and last the backup's, if it has one."""
    stored = schema.decode_value(backup.values, schema.COORDINATORS_KEY, CoordinatorSet, CoordinatorSet())
    return [*(report.coordinator_set for report in reports.values()), *([stored] if stored.version else ())]


def _create_coordinator_set(client: Client, backup: Backup, reports: Reports) -> CoordinatorSet | None:
    """Return the client's coordinators, or `None` if each node's own configuration lists exactly those."""
    endpoints, known_sets = client.config.coordinators, _list_coordinator_sets(backup, reports)
    equal_sets = [item for item in known_sets if {*item.endpoints} == {*endpoints}]
    if not (version := max(item.version for item in known_sets)) and equal_sets == known_sets:
        return None
    # An earlier coordinator's configuration still lists the removed etcd members.
    store_endpoints = next((item.store_endpoints for item in equal_sets if item.store_endpoints), ())
    return replace(
        CoordinatorSet.from_config(endpoints), version=version + 1, store_endpoints=store_endpoints
    )


def _merge_credentials(settings: schema.Settings, reports: Reports, revoked: set[str]) -> schema.Settings:
    """Keep the joins and revocations of the job on the empty disks. A name's new key revokes its old one."""
    revoked = revoked.union(settings.revoked, *(report.revoked for report in reports.values()))
    keys = settings.joined_keys | {
        name: key
        for report in reports.values()
        for name, key in report.joined_keys.items()
        if key not in revoked
    }
    revoked |= {*settings.joined_keys.values()} - {*keys.values()}
    return replace(settings, joined_keys=keys, revoked=tuple(sorted(revoked)))


def _wait_for_lost_stages(client: Client, backup: Backup) -> None:
    """The new leader lists the backup's holders until it has heard that their disks are empty."""
    deadline = time.monotonic() + TIMEOUTS.trend_s
    while (status := client.get_status()).head == backup.record.step and time.monotonic() < deadline:
        if status.halt is not None or status.head == 0:
            return
        time.sleep(POLL_INTERVAL_S)
