"""Keeps the revocation list on the worker's disk, and knows whether the list in memory is current."""

import math
from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.messages import View
from livestage.protocol.revocations import REVOCATION_LEASE_S, RevocationList
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.revocation_file import write_revocations
from livestage.worker.actions import DiskTask, Outbox


@dataclass(eq=False)
class WriteRevocations(DiskTask):
    lane = Lane.DISK
    is_cancellable = False
    revocations: RevocationList

    def run(self, file_system: FileSystem) -> None:
        write_revocations(file_system, self.revocations)


class RevocationKeeper:
    def __init__(self, outbox: Outbox) -> None:
        self.durable_list = RevocationList()
        self._outbox = outbox
        self._newest_list: RevocationList | None = None
        self._write_time = -math.inf
        """The earliest time of the next write."""
        self._renewal_time = math.inf
        """Infinite before the first view."""

    @property
    def is_renewal_due(self) -> bool:
        return self._outbox.now - self._renewal_time > REVOCATION_LEASE_S / 2

    def has_lease(self, now: float) -> bool:
        return now - self._renewal_time < REVOCATION_LEASE_S

    def handle_view(self, view: View, previous: View | None) -> None:
        """A leader that is cut off can still change a view, but neither commits nor repeats one."""
        self._newest_list = RevocationList(view.revoked, view.revocation_tag)
        if (
            previous is None
            or (view.term, view.head) > (previous.term, previous.head)
            or view.sequence == previous.sequence
        ):
            self._renewal_time = self._outbox.now
        self.continue_write()

    def continue_write(self) -> None:
        newest = self._newest_list
        if newest is not None and newest != self.durable_list and self._outbox.now >= self._write_time:
            self._write_time = math.inf
            self._outbox.start_task(WriteRevocations(newest))

    def finish_write(self, task: WriteRevocations, error: Exception | None) -> None:
        self._write_time = self._outbox.now + (0.0 if error is None else TIMEOUTS.retry_s)
        if error is None:
            self.durable_list = task.revocations
