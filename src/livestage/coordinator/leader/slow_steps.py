"""Tells a step that is slow because of its batch from one that hangs on a server."""

from collections.abc import Callable

from livestage.coordinator.leader.fleet import StageWorkers
from livestage.protocol.quorum import QUORUM_SIZE, get_servers
from livestage.protocol.shards import StageAssignment


def is_step_slow(stage: StageWorkers, head: int, assignment: StageAssignment) -> bool:
    """Return whether all unstarved holders of a shard with `head`, on two servers, are in a slow call.

    An overdue shard gets further holders, whose calls are not slow yet. They must compute, until one is slow.
    """
    reports = {w.member.name: w.report for w in stage.get_unstarved_holders() if w.version >= head}
    slow = {name for name, report in reports.items() if report and report.slow_step == head + 1}
    if len(get_servers(slow, hosts := stage.get_hosts())) < QUORUM_SIZE:
        return False
    idle = {name for name, report in reports.items() if not (report and report.is_computing)}
    return len(slow) == len(reports) or any(
        len(get_servers(slow.intersection(names), hosts)) >= QUORUM_SIZE + (not idle.isdisjoint(names))
        for names in assignment.list_shard_holders()
    )


def list_restarting_holders(
    stage: StageWorkers, head: int, get_assignment: Callable[[], StageAssignment], previous: tuple[str, ...]
) -> tuple[bool, tuple[str, ...]]:
    """Return `View.is_step_slow`, and the holders that restart their calls.

    That is one holder of a slow step, or all that are in a slow call once a restart has ended one.
    """
    reports = {w.member.name: w.report for w in stage.holders if w.is_live and w.report}
    slow = tuple(name for name, report in reports.items() if report.slow_step == head + 1)
    if not slow or any(report.hung_step == head + 1 for report in reports.values()):
        return False, slow
    if not is_step_slow(stage, head, get_assignment()):
        return False, ()
    return True, tuple(name for name in previous if name in slow)[:1] or slow[-1:]
