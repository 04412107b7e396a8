"""Keeps the revocation list on the worker's disk, and knows whether the list in memory is current."""

import math

from livestage.protocol.messages import View
from livestage.protocol.revocations import REVOCATION_LEASE_S, RevocationList
from livestage.worker.actions import Outbox


class RevocationKeeper:
    def __init__(self, outbox: Outbox) -> None:
        self.durable_list = RevocationList()
        self._outbox = outbox
        self._renewal_time = math.inf
        """Infinite before the first view, and under a leader of an earlier release, which renews no lease."""

    @property
    def is_renewal_due(self) -> bool:
        return self._outbox.now - self._renewal_time > REVOCATION_LEASE_S / 2

    def has_lease(self, now: float) -> bool:
        return now - self._renewal_time < REVOCATION_LEASE_S

    def handle_view(self, view: View, previous: View | None) -> None:
        """A leader that is cut off can still change a view, but neither commits nor repeats one."""
        if view.revocation_tag is None:
            self._renewal_time = math.inf
            return
        self.durable_list = RevocationList(view.revoked, view.revocation_tag)
        if (
            previous is None
            or (view.term, view.head) > (previous.term, previous.head)
            or view.sequence == previous.sequence
        ):
            self._renewal_time = self._outbox.now
