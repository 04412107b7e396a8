"""The one rule by which a node counts when another leaves. See journal/false-health-reports.md.

After the request, the node must have synced a file, reached its peers and its executor, and had the head.
"""

import bisect
from collections.abc import Callable, Set

from livestage.protocol.messages import Heartbeat, ReadinessProbe
from livestage.protocol.replication import CoordinatorHeartbeat
from livestage.protocol.timeouts import TIMEOUTS

PROBE_OVERDUE_S = 2 * TIMEOUTS.silence_s
MAX_EVIDENCE_WAIT_S = 5.0
"""The longest stall that a planned change may cause. A node that needs longer does not count."""
STALLED_DISK_PROBLEM = "a write to its disk does not return"


def has_disk_problem(heartbeat: Heartbeat) -> bool:
    return heartbeat.disk_error is not None or heartbeat.is_disk_stalled


class Readiness:
    """The probes that this process has requested as a leader. Times are those of `get_time`."""

    def __init__(self, incarnation: int, get_time: Callable[[], float]) -> None:
        self.coordinator_probe = ReadinessProbe()
        self._incarnation = incarnation
        self._get_time = get_time
        self._stage_times: dict[int, list[float]] = {}
        """By stage, the newest request that is overdue, and all later ones."""

    def request_coordinator_probe(self) -> float:
        self.coordinator_probe = ReadinessProbe(self._incarnation, self._get_time())
        return self.coordinator_probe.request_time

    def request_stage_probe(self, stage: int) -> float:
        times, overdue_time = self._stage_times.get(stage, []), self.find_overdue_time(stage)
        self._stage_times[stage] = [*(time for time in times if time >= overdue_time), self._get_time()]
        return self._stage_times[stage][-1]

    def get_stage_probe(self, stage: int) -> ReadinessProbe:
        times = self._stage_times.get(stage)
        return ReadinessProbe(self._incarnation, times[-1]) if times else ReadinessProbe()

    def find_overdue_time(self, stage: int) -> float:
        """Return the time of the newest probe that the members of `stage` should have passed, or 0."""
        times = self._stage_times.get(stage, [])
        index = bisect.bisect_right(times, self._get_time() - PROBE_OVERDUE_S)
        return times[index - 1] if index else 0.0

    def find_holder_problem(self, report: Heartbeat | None, request_time: float) -> str | None:
        """The caller compares the holder's version with the head. A `request_time` of 0 requires no probe."""
        if report is None:
            return "has not reported to this leader"
        if has_disk_problem(report):
            return f"has a disk problem ({report.disk_error or STALLED_DISK_PROBLEM})"
        if not report.has_reached_neighbors:
            return "reaches no holder of an adjacent stage"
        if not self._has_passed(report.passed_probe, request_time):
            return "has not synced its disk and reached its executor and adjacent stages since the request"
        return None

    def has_reached_holders(self, report: Heartbeat, request_time: float, names: Set[str]) -> bool:
        """Return whether one of `names`, which hold an adjacent stage, has answered since `request_time`."""
        has_answer = self._has_passed(report.answered_probe, request_time)
        return has_answer and not names.isdisjoint(report.reached_holders)

    def find_coordinator_problem(
        self, heartbeat: CoordinatorHeartbeat | None, request_time: float, head: int, tail: int
    ) -> str | None:
        """`head` and `tail` are those at `request_time`."""
        if heartbeat is None:
            return "does not answer"
        if not self._has_passed(heartbeat.passed_probe, request_time):
            return "has not synced its disk since the request"
        if heartbeat.status.last_log_step < head or heartbeat.last_batch_step < tail:
            return f"is copying the log up to step {head}, and the batches up to step {tail}"
        return None

    def _has_passed(self, passed: ReadinessProbe, request_time: float) -> bool:
        if not request_time:
            return True
        return passed.incarnation == self._incarnation and passed.request_time >= request_time
