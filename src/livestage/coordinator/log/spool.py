"""Lets a coordinator that is still copying the log count toward the majority that archives new steps.

While the other coordinators' logs form a majority, few steps are unarchived, and nothing is spooled.
"""

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import LivestageError
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import log_spool
from livestage.storage.log import LogDamageError, LogEntry, LogWriter

FILE_STEP_COUNT = 64
FILE_BATCH_BYTES = 128 << 20
"""Unarchived entries are written once they reach either limit, well before commits or submissions wait."""
MAX_REPORTED_RANGES = 64
VERIFICATION_INTERVAL_S = 3.0


class LogSpool:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        log: LogAccess,
        pending: PendingBatches,
        files: list[range],
    ) -> None:
        self._context = context
        self._file_system = file_system
        self._log = log
        self._pending = pending
        self._files = files
        self._intact_counts: dict[range, int] = {}
        """By file, how many leading entries were intact at its last verification."""
        self.newest_steps = range(0)
        """Of the last file that this process has written."""
        self._is_busy = False
        self._retry_time = self._verification_time = 0.0

    def handle_tick(self, archived_step: int) -> None:
        if self._is_busy or self._context.get_time() < self._retry_time:
            return
        if any(steps[-1] <= self._log.last_step for steps in self._files):
            self._is_busy = True
            self._log.run_operation(self._delete_logged_files, self._finish_operation)
        elif (
            self._log.last_step < archived_step
            and archived_step + 1 not in self.newest_steps
            and (entries := self._collect_entries(archived_step + 1))
        ):
            self._is_busy = True
            self._log.run_operation(
                lambda _: log_spool.write_spool_file(self._file_system, entries), self._finish_write
            )

    def verify_file(self, step: int) -> None:
        """Read the file with `step`, which no live log has, so that `list_ranges` omits damaged entries."""
        if self._is_busy or self._context.get_time() < self._verification_time:
            return
        if (steps := self.find_file(step)) is None:
            return

        def handle_result(entry_count: int | LivestageError) -> None:
            self._is_busy = False
            self._verification_time = self._context.get_time() + VERIFICATION_INTERVAL_S
            self._intact_counts[steps] = entry_count if isinstance(entry_count, int) else 0

        self._is_busy = True
        self._log.run_operation(
            lambda _: len(log_spool.read_spool_file(self._file_system, steps)), handle_result
        )

    def list_ranges(self) -> tuple[tuple[int, int], ...]:
        """Return the lowest half-open ranges of spooled steps, with consecutive files merged."""
        ranges: list[tuple[int, int]] = []
        intact_ranges = (steps[: self._intact_counts.get(steps)] for steps in self._files)
        for start, stop in sorted((steps.start, steps.stop) for steps in intact_ranges if steps):
            if ranges and start <= ranges[-1][1]:
                ranges[-1] = (ranges[-1][0], max(ranges[-1][1], stop))
            else:
                ranges.append((start, stop))
        return tuple(ranges[:MAX_REPORTED_RANGES])

    def find_file(self, step: int) -> range | None:
        files = [steps for steps in self._files if step in steps]
        return self._context.environment.random.choice(files) if files else None

    def append_file(self, steps: range, writer: LogWriter) -> None:
        """Run it on the log's lane, if the log ends within or just before `steps`."""
        writer.append_entries(log_spool.read_spool_file(self._file_system, steps))
        if writer.last_step < steps[-1]:
            raise LogDamageError(writer.last_step + 1, f"its copy in {log_spool.SPOOL_DIRECTORY} is damaged")

    def _collect_entries(self, first_step: int) -> list[LogEntry]:
        """Return the entries from `first_step` on, if they fill a file."""
        entries: list[LogEntry] = []
        size = 0
        for step in range(first_step, self._log.head + 1):
            record = self._log.records.get(step)
            if (
                record is None
                or (batch := self._pending.get_payload(step, record.batch.batch_digest)) is None
            ):
                return []
            entries.append(LogEntry(record, batch))
            size += len(batch)
            if size >= FILE_BATCH_BYTES:
                return entries
        return entries if len(entries) >= FILE_STEP_COUNT else []

    def _delete_logged_files(self, writer: LogWriter) -> list[range]:
        log_spool.delete_spool_files(self._file_system, writer.last_step)
        return log_spool.list_spool_files(self._file_system)

    def _finish_write(self, steps: range | LivestageError) -> None:
        if isinstance(steps, range):
            self.newest_steps = steps
        self._finish_operation([*self._files, steps] if isinstance(steps, range) else steps)

    def _finish_operation(self, files: list[range] | LivestageError) -> None:
        self._is_busy = False
        if isinstance(files, LivestageError):
            self._retry_time = self._context.get_time() + TIMEOUTS.retry_s
        else:
            self._files = files
            for steps in self._intact_counts.keys() - files:
                del self._intact_counts[steps]
