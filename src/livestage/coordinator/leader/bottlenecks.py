"""The job's rate, how busy its servers are, and the holder and the link that limit it."""

import statistics
from collections.abc import Iterable, Sequence

from livestage.coordinator.leader.fleet import Fleet
from livestage.protocol.messages import Heartbeat, Role
from livestage.protocol.records import CommitRecord
from livestage.protocol.shards import StageAssignment
from livestage.protocol.status import Bottleneck
from livestage.protocol.timeouts import TIMEOUTS


def compute_row_rate(records: Iterable[CommitRecord], interval_s: float) -> float:
    row_counts = [0 if record.spec.is_skipped else record.batch.row_count for record in records]
    return statistics.fmean(row_counts) / interval_s if row_counts else 0.0


def compute_busy_share(fleet: Fleet, interval_s: float) -> float:
    workers = [w for w in fleet.workers.values() if w.is_live and w.member.role is not Role.RELEASED]
    reports = (worker.report for worker in workers if worker.report and worker.member.role is Role.HOLDER)
    return sum(min(1.0, report.step_compute_s / interval_s) for report in reports) / max(1, len(workers))


def find_slowest_stage(fleet: Fleet, assignments: Sequence[StageAssignment]) -> Bottleneck | None:
    """With shards, only the holders that commits wait for count. `assignments` is by stage."""
    return _find_longest(
        [
            Bottleneck(stage=stage, workers=(name,), duration_s=report.step_compute_s)
            for stage in range(len(fleet.stages))
            for name, report in _get_reports(fleet, stage, assignments[stage]).items()
        ]
    )


def find_slowest_link(
    fleet: Fleet, assignments: Sequence[StageAssignment], step_time_s: float
) -> Bottleneck | None:
    """The clock offsets cancel in the mean of both directions, unless a server rebooted between the two."""
    links = []
    for stage in range(len(fleet.stages) - 1):
        downstream = _get_reports(fleet, stage + 1, assignments[stage + 1])
        for name, report in _get_reports(fleet, stage, assignments[stage]).items():
            for peer, backward_s in report.transfer_s.items():
                if peer in downstream and (forward_s := downstream[peer].transfer_s.get(name)) is not None:
                    duration_s = (forward_s + backward_s) / 2
                    links.append(Bottleneck(stage=stage, workers=(name, peer), duration_s=duration_s))
    return _find_longest([link for link in links if link.duration_s < step_time_s + TIMEOUTS.demotion_s])


def _get_reports(fleet: Fleet, stage: int, assignment: StageAssignment) -> dict[str, Heartbeat]:
    leading = {name for names in assignment.reducers for name in names}
    holders = (w for w in fleet.stages[stage].get_live_holders() if not leading or w.member.name in leading)
    return {worker.member.name: worker.report for worker in holders if worker.report is not None}


def _find_longest(candidates: Sequence[Bottleneck]) -> Bottleneck | None:
    measured = (candidate for candidate in candidates if candidate.duration_s > 0)
    return max(measured, key=lambda candidate: candidate.duration_s, default=None)
