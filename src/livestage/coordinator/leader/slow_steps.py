"""Tells a step that is slow because of its batch from one that hangs on a server."""

from livestage.coordinator.leader.fleet import StageWorkers
from livestage.protocol.quorum import QUORUM_SIZE


def is_step_slow(stage: StageWorkers, head: int) -> bool:
    """Return whether all live holders that have `head`, and at least two, are in a slow call after it."""
    holders = [worker for worker in stage.get_live_holders() if worker.version >= head]
    return len(holders) >= QUORUM_SIZE and all(
        worker.report is not None and worker.report.slow_step == head + 1 for worker in holders
    )
