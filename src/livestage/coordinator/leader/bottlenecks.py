"""Finds the slowest stage and link in the holders' heartbeats."""

from collections.abc import Sequence

from livestage.coordinator.leader.fleet import Fleet
from livestage.protocol.messages import Heartbeat
from livestage.protocol.status import Bottleneck
from livestage.protocol.timeouts import TIMEOUTS


def find_slowest_stage(fleet: Fleet) -> Bottleneck | None:
    return _find_longest(
        [
            Bottleneck(stage=stage, workers=(name,), duration_s=report.step_compute_s)
            for stage in range(len(fleet.stages))
            for name, report in _get_reports(fleet, stage).items()
        ]
    )


def find_slowest_link(fleet: Fleet, step_time_s: float) -> Bottleneck | None:
    """The clock offsets cancel in the mean of both directions, unless a server rebooted between the two."""
    links = []
    for stage in range(len(fleet.stages) - 1):
        downstream = _get_reports(fleet, stage + 1)
        for name, report in _get_reports(fleet, stage).items():
            for peer, backward_s in report.transfer_s.items():
                if peer in downstream and (forward_s := downstream[peer].transfer_s.get(name)) is not None:
                    duration_s = (forward_s + backward_s) / 2
                    links.append(Bottleneck(stage=stage, workers=(name, peer), duration_s=duration_s))
    return _find_longest([link for link in links if link.duration_s < step_time_s + TIMEOUTS.demotion_s])


def _get_reports(fleet: Fleet, stage: int) -> dict[str, Heartbeat]:
    holders = fleet.stages[stage].get_live_holders()
    return {worker.member.name: worker.report for worker in holders if worker.report is not None}


def _find_longest(candidates: Sequence[Bottleneck]) -> Bottleneck | None:
    measured = (candidate for candidate in candidates if candidate.duration_s > 0)
    return max(measured, key=lambda candidate: candidate.duration_s, default=None)
