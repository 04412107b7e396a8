"""Tells a step that is slow because of its batch from one that hangs on a server."""

from livestage.coordinator.leader.fleet import StageWorkers
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.shards import StageAssignment


def is_step_slow(stage: StageWorkers, head: int, assignment: StageAssignment) -> bool:
    """Return whether all live holders of a shard that have `head`, and at least two, are in a slow call."""
    is_slow_by_name = {
        worker.member.name: worker.report is not None and worker.report.slow_step == head + 1
        for worker in stage.get_live_holders()
        if worker.version >= head
    }
    groups = (
        [is_slow_by_name[name] for name in names if name in is_slow_by_name]
        for names in assignment.list_shard_holders() or [tuple(is_slow_by_name)]
    )
    return any(len(group) >= QUORUM_SIZE and all(group) for group in groups)
