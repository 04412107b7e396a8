"""Orders each stage's holders. The responsive ones with the same index form a pipeline replica."""

from livestage.coordinator.leader.fleet import StageWorkers, WorkerState
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.timeouts import TIMEOUTS


def find_late_holders(stage: StageWorkers, recent_head: int) -> list[WorkerState]:
    """Return the holders that would delay a commit."""
    fastest_s = min((worker.step_busy_s for worker in stage.holders if worker.step_busy_s), default=0.0)
    max_busy_s = fastest_s + max(fastest_s, TIMEOUTS.lag_s)
    return [
        worker
        for worker in stage.holders
        if worker.was_vote_late
        or worker.is_starved
        or NO_VERSION < worker.version < recent_head
        or worker.step_busy_s > max_busy_s
    ]


def order_replicas(stage: StageWorkers, recent_head: int) -> list[WorkerState]:
    """Late holders come last, which keeps them out of the replicas that commits wait for."""
    late_holders = find_late_holders(stage, recent_head)
    return sorted(stage.holders, key=lambda worker: (worker.is_starved, worker in late_holders))
