"""Whether the adjacent stages keep their links to a stage when some of its holders leave."""

from collections.abc import Set

from livestage.coordinator.leader.fleet import Fleet, WorkerState, count_hosts
from livestage.coordinator.readiness import Readiness
from livestage.protocol.quorum import QUORUM_SIZE


def list_adjacent_stages(fleet: Fleet, stage: int) -> list[int]:
    return [index for index in (stage - 1, stage + 1) if 0 <= index < len(fleet.stages)]


def probe_adjacent_stages(fleet: Fleet, readiness: Readiness, stage: int) -> None:
    for index in list_adjacent_stages(fleet, stage):
        readiness.request_stage_probe(index)


def find_dependent_stage(
    fleet: Fleet, readiness: Readiness, stage: int, leaving: Set[str], request_time: float
) -> int | None:
    """Return an adjacent stage whose commits may need `leaving`. It must have a probe from `request_time`."""
    sources = {worker.member.name for worker in fleet.stages[stage].get_live_holders()} - leaving
    for index in list_adjacent_stages(fleet, stage):
        holders = [w for w in fleet.stages[index].get_live_holders() if w.member.name not in leaving]
        staying = [worker for worker in holders if not worker.member.drain]
        if not all(_has_enough_links(item, readiness, sources, request_time) for item in (holders, staying)):
            return index
    return None


def _has_enough_links(
    holders: list[WorkerState], readiness: Readiness, sources: Set[str], request_time: float
) -> bool:
    """Return whether a quorum of `holders` is ready and reaches `sources`, or none loses its last link.

    A holder with a faulty disk or executor needs its link too, since the fault can end.
    """
    ready, unlinked = [], []
    for worker in holders:
        if worker.report is None or not worker.report.has_reached_neighbors:
            continue
        if not readiness.has_reached_holders(worker.report, request_time, sources):
            unlinked.append(worker)
        elif readiness.find_holder_problem(worker.report, request_time) is None:
            ready.append(worker)
    return count_hosts(ready) >= min(QUORUM_SIZE, count_hosts(ready + unlinked))
