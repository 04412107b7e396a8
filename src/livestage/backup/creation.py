"""Adds a backup of a running job to a location, and deletes what only expired backups need."""

import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from livestage.backup import catalog
from livestage.backup.catalog import Backup, StoredFile
from livestage.backup.locations import BackupLocation
from livestage.client import Client, ConflictError, UnavailableError, log_transfer
from livestage.client.export import export_snapshot
from livestage.client.replay_inputs import download_snapshot, find_space_problem, list_usable_snapshots
from livestage.coordinator import schema
from livestage.coordinator.snapshots.policy import compute_interval
from livestage.protocol.backups import BackupRecord
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.snapshots import find_discarding_rollback
from livestage.protocol.status import ClusterStatus
from livestage.storage import log_format
from livestage.storage.log import LogDamageError, LogEntry
from livestage.storage.snapshot_check import check_snapshot

MAX_ATTEMPT_COUNT = 3
MIN_SCRUB_BYTES = 64 << 20
SCRUB_BYTES_PER_S = 1e6
MAX_UNVERIFIED_S = 30 * 86400.0
"""A file that is too large for the scrub's budget is read again after this long."""

ProgressCallback = Callable[[str, int, int], None]


class BackupResult(NamedTuple):
    backup: Backup
    written_bytes: int
    warnings: list[str]


class IncompleteBackupError(LivestageError):
    """The backup has the log and the queue, but no current snapshot, so the job does not count it."""


class _OutdatedError(UnavailableError):
    """A trim, a rollback, an update or a restore has made an input of this attempt unusable."""


def create_backup(
    client: Client,
    location: BackupLocation,
    keep_count: int,
    interval_s: float | None = None,
    work_directory: Path | None = None,
    on_progress: ProgressCallback = lambda *progress: None,
) -> BackupResult:
    """The result counts for the job's retention and alerts. After an error, earlier backups are unchanged."""
    with location.lock(), tempfile.TemporaryDirectory(prefix="livestage-backup-", dir=work_directory) as name:
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            writer, first_step = (
                _BackupWriter(client, location, Path(name), on_progress),
                client.get_log_info().first_step,
            )
            try:
                backup = writer.write_backup(interval_s)
                break
            except (_OutdatedError, InvalidInputError) as error:
                if not isinstance(error, _OutdatedError) and client.get_log_info().first_step == first_step:
                    raise
                if attempt == MAX_ATTEMPT_COUNT:
                    raise UnavailableError(
                        f"trims, rollbacks, updates or restores interrupted {attempt} attempts: {error}"
                    ) from error
        if writer.snapshot_problem is not None:
            origin_step = 0 if backup.snapshot is None else backup.snapshot.last_step
            raise IncompleteBackupError(
                f"{backup.describe()}, but does not count, since it has no current snapshot: "
                f"{writer.snapshot_problem}. Its restore would replay from step {origin_step}, with the code "
                "of every revision since"
            )
        client.record_backup(backup.record)
        writer.delete_expired_files(backup, keep_count)
    return BackupResult(backup, writer.written_bytes, writer.warnings)


class _BackupWriter:
    def __init__(
        self, client: Client, location: BackupLocation, work_directory: Path, on_progress: ProgressCallback
    ) -> None:
        self.written_bytes = 0
        self.warnings: list[str] = []
        self.snapshot_problem: str | None = None
        """Why a snapshot that is due was not stored."""
        self._client = client
        self._location = location
        self._work_path = work_directory / "file"
        self._on_progress = on_progress
        self._manifest = client.get_manifest()
        self._indexes = catalog.list_indexes(location)
        self._staged_indexes = catalog.list_staged_indexes(location)
        self._sizes = {
            path: size
            for name in catalog.DATA_DIRECTORIES
            for path, size in location.list_files(name).items()
        }
        """From before this backup, so no file of a later one is deleted."""
        self._verified_times: dict[str, float | None] = {}
        """Of the previous backup's files. `None` for a damaged one."""

    def write_backup(self, interval_s: float | None) -> Backup:
        """Snapshots come first, so that the state is read after their steps."""
        client, previous = self._client, self._read_previous()
        if previous is not None:
            self._scrub_files(previous)
        self._check_history(previous, first_values := client.get_store_state().values)
        log = client.get_log_info()
        base_snapshot = None if log.base_step is None else self._store_base(previous, log.base_step)
        snapshot = self._choose_snapshot(previous, base_snapshot, client.get_status(), log.first_step)
        stored = client.get_store_state()
        self._check_history(previous, stored.values)
        if not catalog.continues_history(stored.values, first_values):
            raise _OutdatedError("the job no longer has the history of the snapshot")
        state = schema.StoredState.decode(stored.values)
        if snapshot and find_discarding_rollback(snapshot.last_step, state.progress.rollbacks):
            raise _OutdatedError(f"a rollback discarded the snapshot of step {snapshot.last_step}")
        is_current = snapshot and self._has_same_revision(snapshot.last_step, state.head)
        if state.head and not is_current and self.snapshot_problem is None:
            raise _OutdatedError(f"the snapshot does not have the revision of step {state.head}")
        if log.first_step > 1 and base_snapshot is None:
            raise _OutdatedError(f"the log starts at step {log.first_step}, but has no base snapshot")
        queue = tuple(self._store_batch(state.batches[step]) for step in sorted(state.batches))
        parts = self._store_log(previous, log.first_step, state)
        origins = () if previous is None else tuple(map(self._update_file, previous.origins))
        if log.first_step == 1 and self._manifest.config.initial_snapshot is not None:
            origins = (self._store_initial(origins), *(item for item in origins if item.last_step))
        elif (
            base_snapshot
            and log.first_step > 1
            and (not previous or previous.record.step + 1 < log.first_step)
        ):
            origins += (base_snapshot,)
        backup = Backup(
            number=max(self._indexes.values(), default=0) + 1,
            manifest=self._manifest,
            record=BackupRecord(
                schema.decode_lineage(stored.values).position, state.head, stored.unix_s, interval_s
            ),
            values=stored.values,
            log_parts=parts,
            first_step=log.first_step,
            queue=queue,
            snapshot=snapshot,
            base_snapshot=base_snapshot,
            origins=origins,
        )
        self.warnings += [
            f"{self._location.url}/{file.path} is damaged, and the job no longer has its data"
            for file in (*parts, *origins)
            if self._verified_times.get(file.path, 0.0) is None
        ]
        if not backup.is_continued_by(client.get_store_state().values):
            raise _OutdatedError(f"the job no longer has the history of step {state.head}")
        path = catalog.write_index(self._location, backup)
        # S3 has no lock. Of two concurrent backups, at least one sees the other's index here.
        if catalog.list_indexes(self._location).keys() - self._indexes.keys() != {path}:
            self._location.delete_file(path)
            raise ConflictError(f"another process has added a backup to {self._location.url} meanwhile")
        return backup

    def delete_expired_files(self, backup: Backup, keep_count: int) -> None:
        """Only a later backup that has their steps makes log parts obsolete."""
        for path in self._staged_indexes:
            self._location.delete_file(path)
        paths = list(self._indexes)
        expired_count = max(0, len(paths) + 1 - keep_count)
        needed, obsolete = {file.path for file in backup.list_files()}, set[str]()
        for path in paths[expired_count:]:
            try:
                needed.update(file.path for file in catalog.read_index(self._location, path).list_files())
            except CorruptDataError:
                return
        for path in paths[:expired_count]:
            with contextlib.suppress(CorruptDataError):
                obsolete.update(file.path for file in catalog.read_index(self._location, path).log_parts)
            self._location.delete_file(path)
        for path in self._sizes.keys() - needed if paths else ():
            if catalog.DATA_PATH.fullmatch(path) and (path in obsolete or not path.endswith(".entries")):
                self._location.delete_file(path)

    def _read_previous(self) -> Backup | None:
        for path in reversed(self._indexes):
            try:
                return catalog.read_index(self._location, path)
            except CorruptDataError as error:
                self.warnings.append(str(error))
        if self._indexes:
            raise CorruptDataError(f"{self._location.url} has no intact index. Keep it, and use another URL")
        return None

    def _check_history(self, previous: Backup | None, values: dict[str, bytes]) -> None:
        """On empty disks the job starts again. Its backups must not displace those of the lost history."""
        url = self._location.url
        if previous is not None and previous.manifest.job_id != self._manifest.job_id:
            raise InvalidInputError(
                f"URL = {url!r} has backups of job_id {previous.manifest.job_id!r}, expected "
                f"{self._manifest.job_id!r}; give each job a location of its own"
            )
        if previous is not None and not previous.is_continued_by(values):
            raise ConflictError(
                f"the job does not continue the history at {url}, where {previous.describe()}. If its disks "
                "were lost, run `livestage restore`. To back up its present history, use another URL"
            )
        if not schema.decode_value(values, schema.TAIL_KEY, int, 0):
            raise ConflictError("the job has no batch yet, so there is nothing to back up")

    def _scrub_files(self, previous: Backup) -> None:
        """Check the size of each file, and read those again that were verified first."""
        now = time.time()
        budget = MIN_SCRUB_BYTES + SCRUB_BYTES_PER_S * max(0.0, now - previous.record.unix_s)
        for file in sorted(previous.list_files(), key=lambda file: file.verified_unix_s):
            if file.path in self._verified_times:
                continue
            verified_time: float | None = file.verified_unix_s
            if self._sizes.get(file.path) != file.size:
                verified_time = None
            elif file.size <= budget or now - file.verified_unix_s > MAX_UNVERIFIED_S:
                budget -= file.size
                verified_time = now if catalog.is_file_intact(self._location, file) else None
            self._verified_times[file.path] = verified_time

    def _is_intact(self, file: StoredFile | None) -> bool:
        return file is not None and self._verified_times.get(file.path) is not None

    def _update_file(self, file: StoredFile) -> StoredFile:
        """A damaged file gets the time 0, so that each backup reads it again."""
        return replace(file, verified_unix_s=self._verified_times[file.path] or 0.0)

    def _store_work_file(self, directory: str, first_step: int, last_step: int) -> StoredFile:
        with self._work_path.open("rb") as source:
            digest, size = catalog.compute_file_digest(source), os.fstat(source.fileno()).st_size
            file = StoredFile(directory, first_step, last_step, digest, size, time.time())
            if self._sizes.get(file.path) != size or not catalog.is_file_intact(self._location, file):
                self._location.write_file(file.path, source)
                self.written_bytes += size
                if not catalog.is_file_intact(self._location, file):
                    raise CorruptDataError(f"{self._location.url}/{file.path} differs from what was written")
        self._verified_times[file.path] = file.verified_unix_s
        return file

    def _read_record(self, step: int) -> CommitRecord:
        if (record := self._client.get_commit_record(step)) is None:
            raise UnavailableError(f"step {step} is not committed")
        return record

    def _store_snapshot(self, step: int) -> StoredFile:
        self._on_progress(f"Storing the snapshot of step {step}", 0, 1)
        check_snapshot(self._work_path, self._read_record(step))
        return self._store_work_file(catalog.SNAPSHOT_DIRECTORY, step, step)

    def _store_base(self, previous: Backup | None, step: int) -> StoredFile:
        for file in (previous.base_snapshot, previous.snapshot) if previous else ():
            if file is not None and file.last_step == step and self._is_intact(file):
                return self._update_file(file)
        return log_transfer.try_coordinators(
            log_transfer.list_live_coordinators(self._client),
            lambda name: self._store_snapshot(
                log_transfer.download_base_snapshot(self._client, self._work_path, name)
            ),
        )

    def _store_initial(self, origins: tuple[StoredFile, ...]) -> StoredFile:
        if origins and origins[0].last_step == 0 and self._is_intact(origins[0]):
            return origins[0]
        log_transfer.download_initial_snapshot(self._client, self._work_path)
        return self._store_work_file(catalog.SNAPSHOT_DIRECTORY, 0, 0)

    def _choose_snapshot(
        self, previous: Backup | None, base: StoredFile | None, status: ClusterStatus, first_step: int
    ) -> StoredFile | None:
        """Keep the previous one until an automatic snapshot would be due."""
        kept = None if previous is None else previous.snapshot
        if kept is not None:
            is_replayable = find_discarding_rollback(kept.last_step, status.rollbacks) is None
            kept = (
                self._update_file(kept)
                if self._is_intact(kept) and is_replayable and kept.last_step >= first_step
                else None
            )
        if status.head == 0 or (kept is not None and not self._is_snapshot_due(kept.last_step, status)):
            return kept
        kept = max(filter(None, (kept, base)), key=lambda file: file.last_step, default=None)
        self._work_path.unlink(missing_ok=True)
        if (
            problem := find_space_problem(self._work_path.parent, self._client.get_current_manifest())
        ) is None:
            try:
                step = self._export_snapshot(status)
            except InvalidInputError:
                raise
            except LivestageError as error:
                problem, kept = str(error), self._copy_snapshot(kept, status)
            else:
                return self._store_snapshot(step)
        if kept is None or self._is_snapshot_due(kept.last_step, status):
            self.snapshot_problem = problem
        else:
            self.warnings.append(f"a restore will replay from step {kept.last_step}: {problem}")
        return kept

    def _export_snapshot(self, status: ClusterStatus) -> int:
        if not all(stage.holders for stage in status.stages):
            raise UnavailableError("a stage has no holder")
        return export_snapshot(
            self._client,
            self._work_path,
            full_state=True,
            is_private=True,
            on_progress=lambda *progress: self._on_progress("Exporting", *progress),
        )

    def _copy_snapshot(self, kept: StoredFile | None, status: ClusterStatus) -> StoredFile | None:
        """Store the newest intact snapshot of a coordinator, unless `kept` is as new."""
        for item in list_usable_snapshots(status, self._client.get_log_info(), status.head):
            if kept is None or kept.last_step < item.step:
                try:
                    download_snapshot(self._client, item, self._work_path)
                except LivestageError:
                    continue
                return self._store_snapshot(item.step)
        return kept

    def _has_same_revision(self, first_step: int, last_step: int) -> bool:
        first, last = (self._read_record(step).spec.full_plan.revision for step in (first_step, last_step))
        return first == last

    def _is_snapshot_due(self, step: int, status: ClusterStatus) -> bool:
        if not self._has_same_revision(step, status.head):
            return True
        interval_steps, interval_s = compute_interval(self._client.get_current_manifest())
        if status.head - step < interval_steps:
            return False
        return abs(status.unix_time - self._read_record(step + 1).committed_unix_s) >= interval_s

    def _store_batch(self, record: BatchRecord) -> StoredFile:
        payload = self._client.get_queued_batch(record.step)
        if payload is None:
            payload = bytes(self._client.get_log_entries(record.step, record.step)[0][1])
        if compute_secure_digest(payload) != record.batch_digest:
            raise CorruptDataError(f"the batch of step {record.step} does not match its batch_digest")
        self._work_path.write_bytes(payload)
        return self._store_work_file(catalog.QUEUE_DIRECTORY, record.step, record.step)

    def _store_log(
        self, previous: Backup | None, first_step: int, state: schema.StoredState
    ) -> tuple[StoredFile, ...]:
        """A segment that is damaged, or has become complete, is stored again as one part."""
        earlier = [] if previous is None else list(map(self._update_file, previous.log_parts))
        if previous is not None and previous.record.step + 1 < first_step:
            self.warnings.append(
                f"the job trimmed steps {previous.record.step + 1} to {first_step - 1}, which "
                f"{self._location.url} lacks"
            )
        segments = catalog.group_segments(earlier, 1)
        known_hashes = {0: log_format.compute_genesis_hash(self._manifest.job_id)}
        for commits in (previous.state.commits if previous else {}, state.commits):
            known_hashes |= {step: record.compute_hash() for step, record in commits.items()}
        for start in range(first_step, state.head + 1, log_format.STEPS_PER_SEGMENT):
            end = start + log_format.STEPS_PER_SEGMENT - 1
            parts, last_step = segments.get(start, []), min(end, state.head)
            if not all(map(self._is_intact, parts)) or (parts and parts[-1].last_step < last_step == end):
                parts = []
            if (next_step := parts[-1].last_step + 1 if parts else start) <= last_step:
                segments[start] = [*parts, self._store_entries(next_step, last_step, known_hashes)]
                self._on_progress("Copying the log", last_step - first_step + 1, state.head - first_step + 1)
        return tuple(part for start in sorted(segments) for part in segments[start])

    def _store_entries(self, first_step: int, last_step: int, known_hashes: dict[int, bytes]) -> StoredFile:
        """The hash chain connects the entries to the previous backup's head, and to this one's."""
        step, previous_hash = first_step, known_hashes.get(first_step - 1)
        with self._work_path.open("wb") as file:
            while step <= last_step:
                for record, batch in self._client.get_log_entries(step, last_step):
                    log_format.check_batch(entry := LogEntry(record, batch))
                    if record.step != step or previous_hash not in (None, record.previous_hash):
                        raise LogDamageError(step, "previous_hash is not the hash of the previous record")
                    previous_hash = record.compute_hash()
                    if known_hashes.get(step, previous_hash) != previous_hash:
                        raise LogDamageError(step, "the record differs from the metadata store's")
                    file.writelines(log_format.encode_entry(entry))
                    step += 1
        known_hashes[last_step] = previous_hash or b""
        return self._store_work_file(catalog.LOG_DIRECTORY, first_step, last_step)
