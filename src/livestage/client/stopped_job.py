"""Finds the batches that a stopped job had accepted, in its coordinators' data directories."""

import contextlib
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from livestage.coordinator.schema import COORDINATORS_KEY, StoredState, decode_lineage, decode_value
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.witness import describe_witness
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LOG_DIRECTORY, LogDamageError, LogReader
from livestage.storage.log_pending import list_pending_batches
from livestage.storage.store_copy_file import CopyContents, read_store_copy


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


class StoppedJob:
    def __init__(self, data_directories: Sequence[Path], assumed_coordinator_count: int) -> None:
        """`assumed_coordinator_count` applies to directories of version 0.1, which do not record it."""
        directories = list(dict.fromkeys(directory.resolve() for directory in data_directories))
        self._readers = [LogReader.open_directory(directory / LOG_DIRECTORY) for directory in directories]
        job_ids = sorted({reader.manifest.job_id for reader in self._readers})
        if len(job_ids) != 1:
            raise InvalidInputError(f"the data directories have job_id {job_ids}, expected one job")
        self.manifest = self._readers[0].manifest
        self._last_logged_step = max(reader.last_step for reader in self._readers)
        self._pending: dict[int, dict[bytes, list[Path]]] = defaultdict(lambda: defaultdict(list))
        for directory in directories:
            for step, batch_digest, path in list_pending_batches(LocalFileSystem(directory)):
                self._pending[step][batch_digest].append(directory / path)
        self._copies = [read_store_copy(LocalFileSystem(directory)) for directory in directories]
        self._newest = max(
            (copy for copy, _ in self._copies), key=lambda c: decode_lineage(c.values).position
        )
        self.state = StoredState.decode(self._newest.values) if self._newest.values else None
        """The newest copy of the metadata store. Version 0.1 kept none."""
        self.head = self._last_logged_step if self.state is None else self.state.head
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
            # A power loss can tear every file, and one damaged file hides nothing from all the others.
            copies = [
                item for item in self._copies if not self._voters or item[0].coordinator in self._voters
            ]
            has_all = len({copy.coordinator for copy, _ in copies}) >= self._recorded_count
            names = {c.coordinator for c, problems in copies if c.values and (has_all or not problems)}
            count, source = len(names), ""
        if count < self._majority:
            return (
                f"the data directories are those of {count} of the job's {self._coordinator_count} "
                f"coordinators{source}, expected at least {self._majority} intact ones"
            )
        if self._last_logged_step > self.head:
            return f"a log has step {self._last_logged_step}, but the copy of the store has head {self.head}"
        return find_missing_witness(self._newest.values, [copy for copy, _ in self._copies])

    def read_record(self, step: int) -> CommitRecord:
        if self.state is not None and step in self.state.commits:
            return self.state.commits[step]
        for reader in self._list_readers(step):
            with contextlib.suppress(LogDamageError):
                return reader.read_record(step)
        raise CorruptDataError(f"no data directory has an intact log entry of step {step}")

    def read_batch(self, record: BatchRecord) -> Buffer:
        for reader in self._list_readers(record.step):
            with contextlib.suppress(LogDamageError):
                return reader.read_entry(record.step).batch
        paths = self._pending[record.step][record.batch_digest]
        for path in paths:
            if compute_secure_digest(payload := path.read_bytes()) == record.batch_digest:
                return payload
        name = paths[0] if paths else f"the batch of step {record.step}"
        raise CorruptDataError(f"no data directory has an intact copy of {name}")

    def list_queued_batches(self) -> list[BatchRecord]:
        """Return the batches after the head. Those of version 0.1 have no producer and no row count."""
        if self.state is not None:
            return list(self.state.batches.values())
        steps = range(self.head + 1, max(self._pending, default=0) + 1)
        digests = {record.batch_digest for record in self._list_logged_batches()} if steps else set()
        records = []
        for step in steps:
            if (batch_digest := self._infer_queued_batch(step, digests)) is None:
                break
            digests.add(batch_digest)
            records.append(BatchRecord(step, batch_digest, 0, "", 0))
        return records

    def get_last_batches(self) -> dict[str, BatchRecord]:
        """Return each producer's last accepted batch. For version 0.1, that is its last in the log."""
        if self.state is not None:
            return self.state.producers
        return {record.producer: record for record in self._list_logged_batches()}

    def _list_readers(self, step: int) -> list[LogReader]:
        return [reader for reader in self._readers if reader.first_step <= step <= reader.last_step]

    def _list_logged_batches(self) -> list[BatchRecord]:
        first_step = min(reader.first_step for reader in self._readers)
        return [self.read_record(step).batch for step in range(first_step, self.head + 1)]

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
