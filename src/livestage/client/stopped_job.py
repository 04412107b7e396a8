"""Finds the batches that a stopped job had accepted, in its coordinators' data directories."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from livestage.coordinator.schema import (
    COORDINATORS_KEY,
    StoredState,
    decode_lineage,
    decode_value,
    encode_value,
)
from livestage.protocol.batches import read_cursor
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.witness import describe_witness
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LOG_DIRECTORY, LogDamageError, LogEntry, LogReader
from livestage.storage.log_pending import list_pending_batches
from livestage.storage.log_spool import list_spool_files, read_spool_file
from livestage.storage.store_copy_file import CopyContents, read_store_copy


def _find_logged_record(reader: LogReader, step: int) -> CommitRecord | None:
    if reader.first_step <= step <= reader.last_step:
        with contextlib.suppress(LogDamageError):
            return reader.read_record(step)
    return None


def find_missing_witness(values: dict[str, bytes], copies: Sequence[CopyContents]) -> str | None:
    """Describe a transaction that one of `copies` has witnessed, and that `values` lacks."""
    lineage = decode_lineage(values)
    for copy in copies:
        for witness in copy.witnesses:
            if not lineage.contains(witness.position, values):
                return (
                    f"acknowledged data is missing: {copy.coordinator} witnessed {describe_witness(witness)}"
                )
    return None


def group_by_history(data_directories: Sequence[Path]) -> list[list[Path]]:
    """Put each directory into the newest history that has all of its batches, commits and commands."""
    directories = dict.fromkeys(directory.resolve() for directory in data_directories)
    for directory in directories:  # `LocalFileSystem` would create a missing one.
        LogReader.open_directory(directory / LOG_DIRECTORY)
    values = {directory: read_store_copy(LocalFileSystem(directory))[0].values for directory in directories}
    lineages = {directory: decode_lineage(values[directory]) for directory in directories}
    groups: dict[Path, list[Path]] = {}
    for directory in sorted(directories, key=lambda item: lineages[item].position, reverse=True):
        position = lineages[directory].acknowledged_position
        later = (
            item for item in groups if not position.term or lineages[item].contains(position, values[item])
        )
        groups.setdefault(next(later, directory), []).append(directory)
    return list(groups.values())


def _create_history_error(groups: Iterable[Sequence[Path]]) -> InvalidInputError:
    names = " and ".join(str([str(directory) for directory in group]) for group in groups)
    return InvalidInputError(
        f"the data directories {names} have different histories: pass those of one history"
    )


class StoppedJob:
    def __init__(self, data_directories: Sequence[Path], assumed_coordinator_count: int) -> None:
        """`assumed_coordinator_count` applies to directories of version 0.1, which do not record it."""
        directories = list(dict.fromkeys(directory.resolve() for directory in data_directories))
        self._readers = [LogReader.open_directory(directory / LOG_DIRECTORY) for directory in directories]
        job_ids = sorted({reader.manifest.job_id for reader in self._readers})
        if len(job_ids) != 1:
            raise InvalidInputError(f"the data directories have job_id {job_ids}, expected one job")
        self.manifest = self._readers[0].manifest
        if len(groups := group_by_history(directories)) > 1:
            raise _create_history_error(groups)
        self.first_step = min(reader.first_step for reader in self._readers)
        self._last_logged_step = max(reader.last_step for reader in self._readers)
        self._pending: dict[int, dict[bytes, list[Path]]] = defaultdict(lambda: defaultdict(list))
        for directory in directories:
            for step, batch_digest, path in list_pending_batches(LocalFileSystem(directory)):
                self._pending[step][batch_digest].append(directory / path)
        self._spool_files = [
            (file_system, steps)
            for file_system in map(LocalFileSystem, directories)
            for steps in list_spool_files(file_system)
        ]
        self._spooled_entries: dict[int, LogEntry] = {}
        self._copies = [read_store_copy(LocalFileSystem(directory)) for directory in directories]
        self._newest = max(
            (copy for copy, _ in self._copies), key=lambda c: decode_lineage(c.values).position
        )
        self.state = StoredState.decode(self._newest.values) if self._newest.values else None
        """The newest copy of the metadata store. Version 0.1 kept none."""
        self._stored_head = 0 if self.state is None else self.state.head
        self.head = max(self._last_logged_step, self._stored_head)
        self.tail = max(self.head, max(self._pending, default=0) if self.state is None else self.state.tail)
        self._check_logs(directories)
        self._voters = decode_value(
            self._newest.values, COORDINATORS_KEY, CoordinatorSet, CoordinatorSet()
        ).voters
        """Empty if the coordinators never changed."""
        self._recorded_count = len(self._voters) or max(copy.coordinator_count for copy, _ in self._copies)
        self._coordinator_count = self._recorded_count or max(assumed_coordinator_count, len(directories))
        self._majority = self._coordinator_count // 2 + 1

    def find_gap(self) -> str | None:
        """Say why the directories may lack an acknowledged batch."""
        count, source = len(self._readers), " (see --coordinator-count)"
        if self._recorded_count:
            count, source = self._count_usable_copies(), ""
        if count < self._majority:
            return (
                f"the data directories are those of {count} of the job's {self._coordinator_count} "
                f"coordinators{source}, expected at least {self._majority} intact ones"
            )
        if self.state is not None and self.head > self._stored_head:
            return f"a log has step {self.head}, but the copy of the store has head {self._stored_head}"
        if self.state is None and (problem := self.find_unknown_queue()) is not None:
            return problem
        if (
            self.state is None
            and sum(batch.sequence for batch in self.get_last_batches().values()) < self.head
        ):
            return (
                f"the log starts at step {self.first_step} and no directory has a copy of the store, so some "
                "producer's last sequence number is unknown (starting the old job once with this version "
                "writes the copy)"
            )
        return find_missing_witness(self._newest.values, [copy for copy, _ in self._copies])

    def find_unknown_queue(self) -> str | None:
        """Say why the copy of the store may not describe the batch files after the head."""
        problems = [problem for _, problems in self._copies for problem in problems]
        if self.state is not None and self.head > self._stored_head:
            problems.append(f"it has head {self._stored_head}, but a log has step {self.head}")
        if not problems or max(self._pending, default=0) <= self.head:
            return None
        if self._count_usable_copies() >= self._majority and self.head == self._stored_head:
            return None
        return f"the copy of the store may lack queued batches: {problems[0]}"

    def find_record(self, step: int) -> CommitRecord | None:
        """Return `None` if `step` is trimmed, damaged in every directory, or not committed."""
        if self.state is not None and step in self.state.commits:
            return self.state.commits[step]
        records = (_find_logged_record(reader, step) for reader in self._readers)
        if (record := next(filter(None, records), None)) is not None:
            return record
        return None if (entry := self._find_spooled_entry(step)) is None else entry.record

    def find_record_hash(self, step: int) -> bytes | None:
        if (record := self.find_record(step)) is not None:
            return record.compute_hash()
        return None if (record := self.find_record(step + 1)) is None else record.previous_hash

    def compute_copy_digest(self) -> bytes:
        """Identify this history's queue, whose steps have no record hashes."""
        position = decode_lineage(self._newest.values).position
        return compute_secure_digest(encode_value((position, self.find_record_hash(self.head))))

    def read_record(self, step: int) -> CommitRecord:
        if (record := self.find_record(step)) is None:
            raise CorruptDataError(f"no data directory has an intact log entry of step {step}")
        return record

    def read_batch(self, record: BatchRecord) -> Buffer:
        for reader in self._list_readers(record.step):
            with contextlib.suppress(LogDamageError):
                if (entry := reader.read_entry(record.step)).record.batch.batch_digest == record.batch_digest:
                    return entry.batch
        spooled = self._find_spooled_entry(record.step)
        if spooled is not None and spooled.record.batch.batch_digest == record.batch_digest:
            return spooled.batch
        paths = self._pending.get(record.step, {}).get(record.batch_digest, [])
        for path in paths:
            if compute_secure_digest(payload := path.read_bytes()) == record.batch_digest:
                return payload
        name = paths[0] if paths else f"the batch of step {record.step}"
        raise CorruptDataError(f"no data directory has an intact copy of {name}")

    def list_queued_batches(self) -> list[BatchRecord]:
        """Return the batches after the head. Those of version 0.1 have no producer, number or row count."""
        if self.state is not None:
            return [record for record in self.state.batches.values() if record.step > self.head]
        steps = range(self.head + 1, max(self._pending, default=0) + 1)
        digests = {record.batch_digest for record in self._list_logged_batches()} if steps else set()
        records = []
        for step in steps:
            if (batch_digest := self._infer_queued_batch(step, digests)) is None:
                break
            digests.add(batch_digest)
            records.append(BatchRecord(step, batch_digest, 0, "", step))
        return records

    def get_last_batches(self) -> dict[str, BatchRecord]:
        """Return each producer's last accepted batch. For version 0.1, that is its last in the log."""
        last_batches = {} if self.state is None else dict(self.state.producers)
        for record in self._list_logged_batches():
            if (
                record.producer not in last_batches
                or record.sequence > last_batches[record.producer].sequence
            ):
                last_batches[record.producer] = record
        return last_batches

    def find_cursor(self, record: BatchRecord) -> str | None:
        """Return the cursor that the producer had after `record`, unless no directory has it."""
        if self.state is not None and self.state.get_last_sequence(record.producer) == record.sequence:
            return self.state.cursors.get(record.producer)
        if record.imported_origin is None:
            with contextlib.suppress(CorruptDataError, InvalidInputError):
                return read_cursor(memoryview(self.read_batch(record)))
        return None

    def _find_spooled_entry(self, step: int) -> LogEntry | None:
        """The entries of the last file that was read stay in memory."""
        for file_system, steps in self._spool_files:
            if step in steps and step not in self._spooled_entries:
                with contextlib.suppress(CorruptDataError):
                    entries = read_spool_file(file_system, steps)
                    self._spooled_entries = {entry.record.step: entry for entry in entries}
        return self._spooled_entries.get(step)

    def _count_usable_copies(self) -> int:
        """A power loss can tear every copy's last record. A batch that damage hides still has its file."""
        copies = [item for item in self._copies if not self._voters or item[0].coordinator in self._voters]
        has_all = len({copy.coordinator for copy, _ in copies}) >= self._recorded_count
        is_tear_harmless = has_all and max(self._pending, default=0) <= self.tail
        return len(
            {c.coordinator for c, problems in copies if c.values and (is_tear_harmless or not problems)}
        )

    def _check_logs(self, directories: Sequence[Path]) -> None:
        """Two logs that overlap both have the last step of one, whose hash covers all earlier steps."""
        for step in {self._stored_head, *(reader.last_step for reader in self._readers)}:
            groups: dict[bytes, list[Path]] = defaultdict(list)
            for directory, reader, (copy, _) in zip(directories, self._readers, self._copies, strict=True):
                stored = self.state.commits.get(step) if self.state and copy is self._newest else None
                records = filter(None, (stored, _find_logged_record(reader, step)))
                for record_hash in {record.compute_hash() for record in records}:
                    groups[record_hash].append(directory)
            if len(groups) > 1:
                raise _create_history_error(groups.values())

    def _list_readers(self, step: int) -> list[LogReader]:
        return [reader for reader in self._readers if reader.first_step <= step <= reader.last_step]

    def _list_logged_batches(self) -> list[BatchRecord]:
        """Return the batches of the intact log entries that the copy of the store lacks."""
        steps = range(max(self.first_step, self._stored_head + 1), self.head + 1)
        return [record.batch for record in map(self.find_record, steps) if record is not None]

    def _infer_queued_batch(self, step: int, earlier_digests: set[bytes]) -> bytes | None:
        """Return the digest of `step`, or `None` if the queue ends before it.

        A deposed leader leaves files of batches that its successor accepted for other steps. All that tells
        them apart is that a majority had stored an accepted one.
        """
        files = self._pending[step]
        if not files:
            raise InvalidInputError(
                f"no data directory has the batch of step {step}, but one has a later one: pass every "
                "coordinator's directory, or delete the later files in pending/"
            )
        if len(files) == 1 and earlier_digests.isdisjoint(files):
            return next(iter(files))
        min_count = self._majority - (self._coordinator_count - len(self._readers))
        candidates = [batch_digest for batch_digest, paths in files.items() if len(paths) >= min_count]
        if not candidates and earlier_digests.issuperset(files):
            return None
        if len(candidates) == 1 and candidates[0] not in earlier_digests:
            return candidates[0]
        raise InvalidInputError(
            f"step {step} has the batches {[str(paths[0]) for paths in files.values()]}, and the directories "
            "do not say which one was acknowledged, if any. Start the old job's coordinators and store once "
            "with this version, or delete the unacknowledged files from every data directory"
        )
