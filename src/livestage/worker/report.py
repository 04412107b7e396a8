"""The figures and problems of one incarnation, which heartbeats carry to the leader."""

import enum
import math

from msgspec.structs import replace

from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import View, WorkerCounters
from livestage.storage.files import DAMAGE_ERRNOS
from livestage.worker.actions import Outbox, StarvationChanged


class FileKind(enum.Enum):
    DIRECTORY = "data directory"
    CHECKPOINT = "checkpoint"
    STEP_RECORD = "step record"
    COPY = "copy"


class Report:
    def __init__(self, outbox: Outbox, refusal: str | None) -> None:
        self.refusal = refusal
        self.counters = WorkerCounters()
        self.last_corruption: str | None = None
        self.is_starved = False
        self.cpu_wait_share = 0.0
        """See `StarvationChanged.wait_share`."""
        self._starvation_end_time = -math.inf
        self._outbox = outbox
        self._disk_errors: dict[FileKind, str] = {}

    def get_disk_error(self) -> str | None:
        """Return the error of a kind of file whose last write failed, preferring the one that stops votes."""
        return self._disk_errors.get(FileKind.STEP_RECORD) or next(iter(self._disk_errors.values()), None)

    def add_counts(self, **increments: float) -> None:
        totals = {name: getattr(self.counters, name) + increment for name, increment in increments.items()}
        self.counters = replace(self.counters, **totals)

    def record_starvation(self, event: StarvationChanged) -> None:
        if self.is_starved:
            self._starvation_end_time = self._outbox.now
        self.is_starved, self.cpu_wait_share = event

    def was_starved_within(self, duration_s: float) -> bool:
        return self.is_starved or self._outbox.now - duration_s < self._starvation_end_time

    def record_refusal(self, refusal: str | None) -> None:
        self.refusal = refusal

    def record_corruption(self, detail: str) -> None:
        self.add_counts(corruption_count=1)
        self.last_corruption = detail
        self._outbox.log_event("corruption_detected", detail=detail)

    def record_read_error(self, error: Exception) -> None:
        """Report a damaged or unreadable file. Any other error is a bug, and is raised again."""
        if not isinstance(error, OSError | CorruptDataError):
            raise error
        self.record_corruption(str(error))

    def record_write_error(self, kind: FileKind, error: Exception) -> None:
        """Report a failed write. Anything but `OSError` is a bug, and is raised again."""
        if not isinstance(error, OSError):
            raise error
        if kind not in self._disk_errors:
            self._outbox.log_event("disk_write_failed", file_kind=kind.value, error=str(error))
            self._disk_errors[kind] = f"cannot write a {kind.value}: {error}"

    def clear_write_errors(self, *kinds: FileKind) -> None:
        for kind in kinds:
            self._disk_errors.pop(kind, None)


def is_file_lost(error: Exception, view: View, has_alternative: bool = False) -> bool:
    """Return whether to give up a file that failed to read. The stage's only copy is worth a retry.

    `has_alternative` says that the worker can reach the head without the file and without other holders.
    """
    if not isinstance(error, OSError) or isinstance(error, FileNotFoundError):
        return True
    return error.errno in DAMAGE_ERRNOS and (has_alternative or bool(view.get_other_holders()))
