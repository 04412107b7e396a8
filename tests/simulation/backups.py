"""The production `create_backup` against a simulated cluster, with a crash at one of its phases.

Its client blocks by running the scheduler. A snapshot is only a header with its step, as elsewhere in the
simulator. Nothing is installed: the checker compares what a restore would read with the history.
"""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import pytest

from livestage.backup import catalog, creation
from livestage.backup.catalog import Backup, StoredFile
from livestage.client import UnavailableError, log_transfer
from livestage.coordinator import schema
from livestage.coordinator.machine import Coordinator
from livestage.protocol.api import LogInfo
from livestage.protocol.backups import BackupRecord, StoreState
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import CommitRecord
from livestage.protocol.snapshots import find_discarding_rollback
from livestage.protocol.status import ClusterStatus
from livestage.storage import log_format
from livestage.storage.log import LogEntry
from tests.simulation import splits
from tests.simulation.clients import ApiClient, Request
from tests.simulation.operations import Operations
from tests.simulation.phase_crashes import PhaseCrash, run_background_faults
from tests.simulation.restores import RollbackOperator
from tests.simulation.revisions import Updater
from tests.simulation.scheduler import ProcessKilled, Violation
from tests.simulation.simulation import CONVERGENCE_LIMIT_S, RESUME_LIMIT_S, Simulation

PHASES = ("export", "snapshots", "state", "queue", "log", "backups", "publication", "record", "deletion")
"""Four are the writes to the directory of that name."""


class MemoryLocation:
    """A `BackupLocation` that, like S3, publishes the prefix of an interrupted write."""

    url = "memory"

    def __init__(self, enter_phase: Callable[[str], None]) -> None:
        self.files: dict[str, bytes] = {}
        self._enter_phase = enter_phase

    def lock(self) -> contextlib.AbstractContextManager[object]:
        return contextlib.nullcontext()

    def list_files(self, directory: str) -> dict[str, int]:
        return {path: len(data) for path, data in self.files.items() if path.startswith(f"{directory}/")}

    def read_blocks(self, path: str) -> Iterator[bytes]:
        if path not in self.files:
            raise FileNotFoundError(path)
        yield self.files[path]

    def write_file(self, path: str, source: BinaryIO) -> None:
        data = source.read()
        self.files[path] = data[: len(data) // 2]
        self._enter_phase(path.partition("/")[0])
        self.files[path] = data

    def rename_file(self, path: str, new_path: str) -> None:
        self.files[new_path] = self.files[path]
        self._enter_phase("publication")
        del self.files[path]

    def delete_file(self, path: str) -> None:
        self.files.pop(path, None)
        self._enter_phase("deletion")


class BlockingClient:
    """The calls of `Client` that a backup uses, answered as the HTTP routes answer them."""

    def __init__(self, simulation: Simulation, enter_phase: Callable[[str], None]) -> None:
        self._simulation, self._cluster, self._enter_phase = simulation, simulation.cluster, enter_phase
        self._api = ApiClient(self._cluster, self._cluster.create_generator("backup client"))

    def get_manifest(self) -> JobManifest:
        return self._cluster.manifest

    def get_current_manifest(self) -> JobManifest:
        return self._query_leader(lambda machine: machine.manifest)

    def get_status(self) -> ClusterStatus:
        return self._query_leader(Coordinator.get_status)

    def get_log_info(self) -> LogInfo:
        def describe_log(machine: Coordinator) -> LogInfo:
            base_step = machine.node.base_snapshot.step or machine.get_peer_base_step() or None
            return LogInfo(machine.get_first_log_step(), machine.get_head(), base_step)

        return self._query_leader(describe_log)

    def get_store_state(self) -> StoreState:
        self._enter_phase("state")
        return self._query_leader(
            lambda machine: StoreState(dict(machine.node.stored_values), self._cluster.scheduler.now)
        )

    def get_queued_batch(self, step: int) -> memoryview | None:
        return self._query_leader(lambda machine: machine.get_queued_batch(step))

    def get_commit_record(self, step: int) -> CommitRecord | None:
        return next(iter(self._call(lambda machine, done: machine.read_commits(step, step, done))), None)

    def get_log_entries(self, first_step: int, last_step: int) -> list[LogEntry]:
        if entries := self._call(lambda machine, done: machine.read_entries(first_step, last_step, done)):
            return entries
        raise UnavailableError(f"the coordinator lacks step {first_step}")

    def record_backup(self, record: BackupRecord) -> None:
        self._enter_phase("record")
        self._call(lambda machine, done: machine.record_backup(record, done))

    def export_snapshot(self, path: Path, **options: object) -> int:
        export = self._simulation.start_export()
        try:
            self._simulation.scheduler.run_for(self._simulation.random.uniform(0, 0.1))
            self._enter_phase("export")
            self._simulation.scheduler.run_until(lambda: export.is_ended, CONVERGENCE_LIMIT_S)
        finally:
            export.node.kill()
        if not export.is_ended or export.exporter.error is not None:
            raise LivestageError(f"export failed: {export.exporter.error}")
        path.write_bytes(b"%d" % export.exporter.step)
        return export.exporter.step

    def download_base_snapshot(self, path: Path, coordinator: str) -> int:
        process = self._cluster.get_node(coordinator).process
        if not (process and process.machine.node and (step := process.machine.node.base_snapshot.step)):
            raise UnavailableError(f"{coordinator} has no base snapshot")
        path.write_bytes(b"%d" % step)
        return step

    def _query_leader(self, query: Callable[[Coordinator], Any]) -> Any:
        def send_request(machine: Coordinator, done: Callable[[Any], None]) -> None:
            def answer_query(error: LivestageError | None) -> None:
                try:
                    done(error or query(machine))
                except LivestageError as query_error:
                    done(query_error)

            machine.confirm_leadership(answer_query)

        return self._call(send_request)

    def _call(self, request: Request) -> Any:
        results: list[Any] = []
        self._api.call(
            lambda machine, done: done(None) if results else request(machine, done), results.append
        )
        if not self._simulation.scheduler.run_until(results.__len__, RESUME_LIMIT_S, 0.005):
            results.append(UnavailableError("no leader answered"))
        if isinstance(results[0], Exception):
            raise results[0]
        return results[0]


class BackupOperator:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation, self._history = simulation, simulation.history
        self._crash = PhaseCrash(simulation, "backup", None, "")
        self._client = BlockingClient(simulation, self._enter_phase)
        self._location = MemoryLocation(self._enter_phase)

    def create_backup(self, crash: PhaseCrash, keep_count: int = 2) -> Backup | None:
        """Return the backup if the command prints "Verified"."""
        self._crash, backup, scheduler = crash, None, self._simulation.scheduler
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(creation, "export_snapshot", BlockingClient.export_snapshot)
            patch.setattr(creation, "check_snapshot", lambda path, record: None)
            patch.setattr(creation, "find_space_problem", lambda directory, manifest: None)
            patch.setattr(
                creation,
                "download_snapshot",
                lambda client, item, path: path.write_bytes(b"%d" % item.step),
            )
            patch.setattr(log_transfer, "download_base_snapshot", BlockingClient.download_base_snapshot)
            try:
                backup = creation.create_backup(self._client, self._location, keep_count).backup
                scheduler.log_event("operator", "simulator.backup", step=backup.record.step)
            except (LivestageError, ProcessKilled) as error:
                scheduler.log_event("operator", "simulator.backup_failed", error=repr(error))
        self._check_location(backup)
        return backup

    def _enter_phase(self, phase: str) -> None:
        self._simulation.scheduler.run_for(0.005)
        if self._crash.enter_phase(phase):
            raise ProcessKilled

    def _check_location(self, verified: Backup | None) -> None:
        """Every listed backup has its log and queue. The one that the job counts also has a snapshot."""
        values = self._simulation.cluster.store.values
        counted = schema.decode_value(values, schema.SETTINGS_KEY, schema.Settings, schema.Settings()).backup
        try:
            paths = catalog.list_indexes(self._location)
            backups = [catalog.read_index(self._location, path) for path in paths]
            for backup in backups:
                self._check_batches(backup)
        except LivestageError as error:
            raise Violation("backup", f"a listed backup is damaged: {error}") from error
        if counted is not None and not any(backup.record == counted for backup in backups):
            raise Violation("backup", f"the job counts {counted}, which the location lacks")
        for backup in backups:
            if backup == verified or backup.record == counted:
                self._check_snapshot(backup)

    def _read_file(self, file: StoredFile) -> bytes:
        return b"".join(catalog.iterate_checked_blocks(self._location, file))

    def _check_batches(self, backup: Backup) -> None:
        state, get_payload = backup.state, self._simulation.batches.get_payload
        steps = range(backup.first_step, state.head + 1)
        entries = (LogEntry(self._history.commits[step], get_payload(step)) for step in steps)
        expected = b"".join(part for entry in entries for part in log_format.encode_entry(entry))
        parts = (part for part in backup.log_parts if part.first_step >= backup.first_step)
        if b"".join(map(self._read_file, parts)) != expected:
            raise Violation("backup", f"{backup.describe()}, but its log differs from the history")
        queue = list(map(get_payload, range(state.head + 1, state.tail + 1)))
        if list(map(self._read_file, backup.queue)) != queue:
            raise Violation("backup", f"{backup.describe()}, but its queue differs from the history")

    def _check_snapshot(self, backup: Backup) -> None:
        head, commits = backup.record.step, self._history.commits
        step = int(self._read_file(backup.snapshot)) if backup.snapshot else 0
        rollbacks = [
            (commits[s].spec.rollback.version, s) for s in range(1, head + 1) if commits[s].spec.rollback
        ]
        if (
            not backup.first_step <= step <= head
            or find_discarding_rollback(step, rollbacks) is not None
            or commits[step].spec.full_plan.revision != commits[head].spec.full_plan.revision
        ):
            raise Violation(
                "backup", f"{backup.describe()}, which its snapshot of step {step} does not restore"
            )


def run_backups(simulation: Simulation) -> None:
    """Trims overlap with the backups, and so do either new splits, or updates and rollbacks."""
    cluster, generator, operations = simulation.cluster, simulation.random, Operations(simulation)
    simulation.warm_up()
    operator, rollbacks, commands = BackupOperator(simulation), None, list[splits.SplitCommand]()
    cluster.history.has_rollbacks = True  # Each trim needs the leader's permission.
    if generator.random() < 0.4:
        simulation.updater = Updater(cluster)
        rollbacks = RollbackOperator(cluster, operations.perform_log_trim)
    with run_background_faults(simulation):
        for _ in range(generator.randint(2, 5)):
            if rollbacks is None and generator.random() < 0.3:
                no_crash = PhaseCrash(simulation, "split", None, "")
                commands.append(
                    splits.SplitCommand(simulation, splits.draw_stage_count(simulation), no_crash)
                )
                simulation.scheduler.run_for(generator.uniform(0, 2))
            crash = PhaseCrash.draw(simulation, generator, "backup", PHASES)
            if backup := operator.create_backup(crash, generator.randint(1, 2)):
                delay_s = generator.uniform(0, 10)
                simulation.scheduler.call_later(delay_s, operations.trim_log, backup.record.step)
            simulation.scheduler.run_for(generator.choice((0, 2, 10)))
        for command in commands:
            command.end_command()
        if rollbacks is not None:
            rollbacks.is_stopped = True
    simulation.wait_until(
        lambda: (
            cluster.start_stopped_nodes()
            or operator.create_backup(PhaseCrash(simulation, "backup", None, ""))
        ),
        CONVERGENCE_LIMIT_S,
        "backup",
        "a verified backup after the faults",
    )
