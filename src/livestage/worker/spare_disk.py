"""Reports the disk error of a worker without a stage, which writes no checkpoint or step record."""

import math

from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import Outbox
from livestage.worker.readiness import SyncProbeFile
from livestage.worker.report import FileKind, Report


class ProbeSpareDisk(SyncProbeFile):
    is_cancellable = True


class SpareDiskProber:
    """After a failed write, it syncs a probe file every `TIMEOUTS.silence_s` until that succeeds."""

    def __init__(self, outbox: Outbox, report: Report) -> None:
        self.has_write_failed = False
        self.is_probe_requested = False
        """It stays true while the disk hangs or fails."""
        self._outbox = outbox
        self._report = report
        self._probe_time = -math.inf

    def handle_tick(self) -> None:
        outbox = self._outbox
        is_due = (self.has_write_failed or self.is_probe_requested) and outbox.now >= self._probe_time
        if is_due and outbox.get_running_task(ProbeSpareDisk.lane) is None:
            self._probe_time = outbox.now + TIMEOUTS.silence_s
            outbox.start_task(ProbeSpareDisk())

    def finish_probe(self, error: Exception | None) -> None:
        self.has_write_failed = self.is_probe_requested = error is not None
        if error is None:
            self._report.clear_write_errors(FileKind.DIRECTORY)
        else:
            self._report.record_write_error(FileKind.DIRECTORY, error)
