"""Gives a bottleneck that a stage's holders share, such as their zone's uplink, to the copies that need it.

If the last holder would leave before any copy ends, only the most advanced copy runs, and a second one while
there is time for it. The limit ends if even that copy is too slow. See journal/slow-learners.md.
"""

import math
from collections import deque
from collections.abc import Mapping

from livestage.coordinator.leader.learner_pace import TRIAL_S, StageDeadlines
from livestage.protocol.messages import CopyProgress
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

RATE_TICK_COUNT = 20
"""A learner's own estimate follows a change of its share of the link too slowly."""


class CopyLimit:
    def __init__(self) -> None:
        self.is_sufficient = False
        """With the limit, a copy ends before the last holder leaves, so the stage tries no other server."""
        self._names: list[str] = []
        """The copies that may run. Empty without a limit."""
        self._received_bytes: dict[str, int] = {}
        self._tick_bytes: deque[int] = deque(maxlen=RATE_TICK_COUNT)
        self._retry_time = -math.inf
        self._expiry_time = -math.inf

    def choose_copies(
        self,
        now: float,
        copies: Mapping[str, CopyProgress],
        measured_names: list[str],
        deadlines: StageDeadlines,
        handoff_s: float,
    ) -> list[str]:
        """Return the only ones of `copies` that may run, or none. `measured_names` run at a known rate."""
        leading_name = min(copies, key=lambda name: copies[name].remaining_bytes, default=None)
        if self._names and leading_name is not None and leading_name not in self._received_bytes:
            self._start_limit(now, leading_name)  # It has returned, as from a burst of other load.
        self._count_bytes(copies)
        if not (copies and any(0 < time_s < math.inf for time_s in deadlines)):
            self._names, self.is_sufficient = [], False
        elif not self._names and measured_names and now >= self._retry_time:
            name = min(measured_names, key=lambda name: copies[name].estimate.work_s)
            work_s, *other_times_s = sorted(copies[name].estimate.work_s for name in measured_names)
            # A limit costs the other copies their deadline, so half of `handoff_s` is slack enough.
            is_late = work_s + handoff_s / 2 > deadlines.loss_s
            if len(copies) > QUORUM_SIZE and work_s + TRIAL_S > deadlines.loss_s:
                is_late |= min(other_times_s, default=0.0) > deadlines.loss_s  # Commits need a second copy.
            if is_late and deadlines.loss_s > work_s / len(copies) and len(copies) > 1:
                self._start_limit(now, name)
        elif self._names:
            self._update_limit(now, copies, deadlines, handoff_s)
        return self._names

    def _start_limit(self, now: float, name: str) -> None:
        self._names, self._expiry_time = [name], now + TIMEOUTS.demotion_s
        self._tick_bytes.clear()

    def _count_bytes(self, copies: Mapping[str, CopyProgress]) -> None:
        previous = self._received_bytes
        self._received_bytes = {name: copy.received_bytes for name, copy in copies.items()}
        names = previous.keys() & copies.keys() & set(self._names)
        self._tick_bytes.append(sum(max(0, self._received_bytes[name] - previous[name]) for name in names))

    def _update_limit(
        self, now: float, copies: Mapping[str, CopyProgress], deadlines: StageDeadlines, handoff_s: float
    ) -> None:
        bytes_per_s = max(1, sum(self._tick_bytes)) / (RATE_TICK_COUNT * TIMEOUTS.tick_s)  # Low at first.
        names = sorted(copies, key=lambda name: (name != self._names[0], copies[name].remaining_bytes))
        times_s = [copies[name].remaining_bytes / bytes_per_s for name in names[:QUORUM_SIZE]]
        # Once a holder stays, the limit serves the second copy, which keeps commits running.
        if times_s[0] < (deadlines.loss_s if deadlines.loss_s < math.inf else deadlines.stall_s):
            self.is_sufficient, self._expiry_time = True, now + TIMEOUTS.demotion_s
        if now >= self._expiry_time:
            self._names, self.is_sufficient, self._retry_time = [], False, now + TRIAL_S
            return
        has_slack = copies[names[0]].estimate.work_s + handoff_s < deadlines.loss_s < math.inf
        self._names = names[: QUORUM_SIZE if has_slack or sum(times_s) + handoff_s < deadlines.stall_s else 1]
