"""Keeps the log's mirror while the coordinator has no peers, and the disk has space for it."""

import contextlib

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess
from livestage.protocol.environment import FileSystem
from livestage.storage.log import LogEntry, LogWriter
from livestage.storage.log_mirror import LogMirror

RESERVED_BYTES = 2 << 30
RESERVED_SNAPSHOT_COUNT = 2
"""The mirror is deleted to keep both free, and grows only while twice as much is free."""


class MirrorKeeper:
    def __init__(self, context: Context, file_system: FileSystem, log: LogAccess) -> None:
        self.mirror = LogMirror(file_system)
        self._context = context
        self._log = log
        self._is_writable = False
        self._first_kept_step: int | None = 1

    def handle_tick(self) -> None:
        context, free_bytes = self._context, self._context.storage.free_bytes
        reserved_bytes = RESERVED_BYTES + RESERVED_SNAPSHOT_COUNT * context.manifest.state_bytes
        is_needed = len(context.coordinator_set.voters) == 1
        self._is_writable = is_needed and (free_bytes is None or free_bytes >= 2 * reserved_bytes)
        is_kept = is_needed and (free_bytes is None or free_bytes >= reserved_bytes)
        first_kept_step = self._log.first_step if is_kept else None
        if first_kept_step != self._first_kept_step:
            self._first_kept_step = first_kept_step
            self._log.run_operation(lambda _: self.mirror.delete_segments(first_kept_step), lambda _: None)

    def store_entries(self, writer: LogWriter, entries: list[LogEntry]) -> None:
        """Call it on the log's lane. The scrub repeats a failed write."""
        if self._is_writable:
            with contextlib.suppress(OSError):
                self.mirror.store_entries(writer, entries)
