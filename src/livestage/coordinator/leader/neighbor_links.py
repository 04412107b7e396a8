"""Whether the adjacent stages keep their links to a stage when some of its holders leave."""

from collections.abc import Set

from livestage.coordinator.leader.fleet import Fleet, count_hosts
from livestage.coordinator.readiness import Readiness
from livestage.protocol.quorum import QUORUM_SIZE


def list_adjacent_stages(fleet: Fleet, stage: int) -> list[int]:
    return [index for index in (stage - 1, stage + 1) if 0 <= index < len(fleet.stages)]


def probe_adjacent_stages(fleet: Fleet, readiness: Readiness, stage: int) -> None:
    for index in list_adjacent_stages(fleet, stage):
        readiness.request_stage_probe(index)


def find_dependent_stage(
    fleet: Fleet,
    readiness: Readiness,
    stage: int,
    leaving: Set[str],
    request_time: float,
    *,
    should_ignore_overdue: bool = False,
) -> int | None:
    """Return an adjacent stage whose commits may need `leaving`. It must have a probe from `request_time`.

    With `should_ignore_overdue`, an adjacent holder whose probe is overdue needs no link.
    """
    sources = {worker.member.name for worker in fleet.stages[stage].get_live_holders()} - leaving
    for index in list_adjacent_stages(fleet, stage):
        overdue_time = readiness.find_overdue_time(index) if should_ignore_overdue else 0.0
        working = [
            worker
            for worker in fleet.stages[index].get_live_holders()
            if worker.member.name not in leaving
            and readiness.find_holder_problem(worker.report, overdue_time) is None
        ]
        linked = [
            worker
            for worker in working
            if worker.report and readiness.has_reached_holders(worker.report, request_time, sources)
        ]
        if count_hosts(linked) < min(QUORUM_SIZE, count_hosts(working)):
            return index
    return None
