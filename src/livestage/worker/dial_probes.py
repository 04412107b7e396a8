"""Opens new connections to the peers that the view names, which shows whether a learner could dial them.

Messages show less, since they also use a connection that the peer has dialed, as from behind NAT. So
a holder from which no learner can copy otherwise dials its learners.
"""

import math
from functools import partial

from livestage.protocol.messages import DialTarget, OpenConnection, View
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import DialPeer, Outbox


class DialProber:
    def __init__(self, outbox: Outbox) -> None:
        self.results: dict[str, bool] = {}
        """By target, whether its last dial succeeded. It is replaced, never modified."""
        self.targets: tuple[DialTarget, ...] = ()
        self._outbox = outbox
        self._due_times: dict[DialTarget, float] = {}
        """Infinite during a dial."""
        self._learner_time = -math.inf

    def set_targets(self, targets: tuple[DialTarget, ...]) -> None:
        """All are dialed again, so that a failure of this worker's own link shows in every result."""
        self.targets = targets
        self.results = {
            name: self.results[name] for name in (t.name for t in targets) if name in self.results
        }
        self._due_times = dict.fromkeys(targets, -math.inf)

    def start_due_dials(self) -> None:
        for target, due_time in self._due_times.items():
            if due_time <= self._outbox.now:
                self._due_times[target] = math.inf
                self._outbox.add_action(DialPeer(target, partial(self._finish_dial, target)))

    def dial_learners(self, view: View) -> None:
        """With other holders, the leader replaces an undialable one, and the learner copies from those."""
        if view.is_holder and self._outbox.now >= self._learner_time and not view.get_other_holders():
            self._learner_time = self._outbox.now + TIMEOUTS.retry_s
            for learner in view.get_other_members():
                self._outbox.send(learner.name, OpenConnection())

    def _finish_dial(self, target: DialTarget, is_reached: bool) -> None:
        if target in self._due_times:
            self.results = self.results | {target.name: is_reached}
            interval_s = TIMEOUTS.trend_s if is_reached else TIMEOUTS.retry_s
            self._due_times[target] = self._outbox.now + interval_s
