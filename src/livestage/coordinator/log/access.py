"""This coordinator's log, as seen from the protocol thread: recent records in memory, the rest on disk."""

from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ResultCallback, TrimmedStepError, UnavailableError
from livestage.protocol.environment import Lane
from livestage.protocol.errors import InvalidInputError, LivestageError, check_invariant
from livestage.protocol.inheritance import create_inherited_batch
from livestage.protocol.messages import MAX_COMMITS_PER_MESSAGE
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.storage.log import LogDamageError, LogEntry, LogWriter

T = TypeVar("T")

RECENT_RECORD_COUNT = 512
MAX_READ_BYTES = 2 << 20
"""A read of entries stops at the first one that reaches this size."""
MAX_QUEUED_READS = 256
MAX_DAMAGED_STEPS = 1024
MAX_SEARCHED_RECORDS = 20_000


def read_recent_records(writer: LogWriter) -> list[CommitRecord]:
    records = []
    for step in range(
        max(writer.first_step, writer.last_step - RECENT_RECORD_COUNT + 1), writer.last_step + 1
    ):
        try:
            records.append(writer.segments.read_record(step))
        except LogDamageError:
            continue  # The scrub reports and repairs it.
    return records


def read_entry_range(writer: LogWriter, first_step: int, last_step: int) -> list[LogEntry]:
    """Return a bounded, non-empty prefix of the range. Raise only if its first entry is damaged."""
    entries: list[LogEntry] = []
    size = 0
    for step in range(first_step, min(last_step, first_step + MAX_COMMITS_PER_MESSAGE - 1) + 1):
        try:
            entries.append(writer.segments.read_entry(step))
        except LogDamageError:
            if not entries:
                raise
            break
        size += len(entries[-1].batch) + 200 * len(entries[-1].record.results)
        if size >= MAX_READ_BYTES:
            break
    return entries


def create_trimmed_range_error(first_step: int, first_log_step: int) -> InvalidInputError:
    return InvalidInputError(f"first_step is {first_step}, but the log starts at step {first_log_step}")


class BatchQuery(NamedTuple):
    producer: str
    sequence: int
    count_later_steps: Callable[[int], int]

    def search_records(
        self, step: int, first_log_step: int, find_record: Callable[[int], CommitRecord | None]
    ) -> BatchRecord | int | LivestageError:
        """Search backward from `step`. An integer result is the step at which the search has to continue.

        It stops where `find_record` lacks a step, and after `MAX_SEARCHED_RECORDS`, so that appends can run.
        """
        for _ in range(MAX_SEARCHED_RECORDS):
            if step < 1:  # An earlier release did not store which sequence numbers it inherited.
                return create_inherited_batch(self.producer, self.sequence)
            if (record := find_record(step)) is None:
                if step >= first_log_step:
                    return step
                return TrimmedStepError(f"step {step} is before the log's first step {first_log_step}")
            batch = record.batch
            if batch.producer == self.producer and batch.sequence == self.sequence:
                return batch
            step -= max(1, self.count_later_steps(batch.sequence)) if batch.producer == self.producer else 1
        return step


class LogAccess:
    def __init__(
        self, context: Context, writer: LogWriter, on_commit: Callable[[CommitRecord], None]
    ) -> None:
        self._context = context
        self._writer = writer
        self._on_commit = on_commit
        self.first_step = writer.first_step
        self.last_step = writer.last_step
        """The log is durable up to this step."""
        self.last_hash = writer.last_hash
        self.head = writer.last_step
        """The last step whose record this coordinator has seen."""
        self.records: dict[int, CommitRecord] = {}
        self.damaged_steps: set[int] = set()
        self._queued_read_count = 0

    def add_records(self, records: Iterable[CommitRecord]) -> None:
        """Remember committed records, and announce each one that advances the head."""
        for record in records:
            known = self.records.get(record.step)
            if known is not None:
                check_invariant(
                    known.compute_hash() == record.compute_hash(), f"the log forks at {record.step}"
                )
            elif record.step > self.head - RECENT_RECORD_COUNT:
                self.records[record.step] = record
            if record.step > self.head:
                self.head = record.step
                self._on_commit(record)
        if len(self.records) > RECENT_RECORD_COUNT + RECENT_RECORD_COUNT // 8:
            self.records = {s: r for s, r in self.records.items() if s > self.head - RECENT_RECORD_COUNT}

    def run_operation(self, operation: Callable[[LogWriter], T], callback: ResultCallback[T]) -> None:
        """Run `operation` on the one lane that uses the log's files."""

        def run() -> tuple[T, int, int, bytes | None]:
            writer = self._writer
            return operation(writer), writer.first_step, writer.last_step, writer.last_hash

        def handle_success(result: tuple[T, int, int, bytes | None]) -> None:
            value, self.first_step, self.last_step, self.last_hash = result
            callback(value)

        def handle_error(error: Exception) -> None:
            if not isinstance(error, OSError | LivestageError):
                raise error
            if isinstance(error, InvalidInputError):
                callback(error)
                return
            if isinstance(error, LogDamageError) and self.first_step <= error.step <= self.last_step:
                self._record_damage(error)
            else:
                self._context.report_disk_problem(error)
            callback(UnavailableError(f"the log of {self._context.name} is not usable: {error}"))

        self._context.environment.submit(Lane.BULK_DISK, run, handle_success, handle_error)

    def get_recent_records(self, first_step: int, last_step: int) -> list[CommitRecord]:
        """Return the prefix of the range that is in memory."""
        records = []
        for step in range(first_step, min(last_step, first_step + MAX_COMMITS_PER_MESSAGE - 1) + 1):
            if step not in self.records:
                break
            records.append(self.records[step])
        return records

    def read_records(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        if records := self.get_recent_records(first_step, last_step):
            callback(records)
            return
        steps = range(
            first_step, min(last_step, self.last_step, first_step + MAX_COMMITS_PER_MESSAGE - 1) + 1
        )
        self._read(
            first_step, last_step, lambda writer: [writer.segments.read_record(s) for s in steps], callback
        )

    def read_entries(self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        last_durable_step = min(last_step, self.last_step)
        self._read(
            first_step, last_step, lambda w: read_entry_range(w, first_step, last_durable_step), callback
        )

    def find_batch_record(
        self,
        start: int,
        producer: str,
        sequence: int,
        count_later_steps: Callable[[int], int],
        callback: ResultCallback[BatchRecord],
    ) -> None:
        """Search backward from step `start`, which is committed, for a batch that was accepted.

        `count_later_steps` counts the producer's steps after that batch, up to a later sequence number.
        """
        recent = dict(self.records)
        query = BatchQuery(producer, sequence, count_later_steps)

        def search(writer: LogWriter) -> BatchRecord | int | LivestageError:
            def find_record(step: int) -> CommitRecord | None:
                if step not in recent and writer.first_step <= step <= writer.last_step:
                    return writer.segments.read_record(step)
                return recent.get(step)

            result = query.search_records(start, writer.first_step, find_record)
            if isinstance(result, int) and result not in recent and result > writer.last_step:
                return UnavailableError(f"step {result} is not yet in the log of {self._context.name}")
            return result

        def handle_result(result: BatchRecord | int | LivestageError) -> None:
            if isinstance(result, int):
                self.find_batch_record(result, producer, sequence, count_later_steps, callback)
            else:
                callback(result)

        self.run_read(search, handle_result)

    def _read(
        self,
        first_step: int,
        last_step: int,
        operation: Callable[[LogWriter], list[T]],
        callback: ResultCallback[list[T]],
    ) -> None:
        if first_step > min(last_step, self.head):
            callback([])
        elif first_step < self.first_step:
            callback(create_trimmed_range_error(first_step, self.first_step))
        elif first_step > self.last_step:
            callback(UnavailableError(f"step {first_step} is not yet in the log of {self._context.name}"))
        else:
            self.run_read(operation, callback)

    def run_read(
        self, operation: Callable[[LogWriter], T | LivestageError], callback: ResultCallback[T]
    ) -> None:
        if self._queued_read_count >= MAX_QUEUED_READS:
            callback(BackpressureError(f"{MAX_QUEUED_READS} reads of the log are waiting"))
            return
        self._queued_read_count += 1

        def handle_result(result: T | LivestageError) -> None:
            self._queued_read_count -= 1
            callback(result)

        self.run_operation(operation, handle_result)

    def _record_damage(self, error: LogDamageError) -> None:
        if error.step not in self.damaged_steps and len(self.damaged_steps) < MAX_DAMAGED_STEPS:
            self.damaged_steps.add(error.step)
            self._context.report_disk_problem(error)
