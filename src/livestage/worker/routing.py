"""Pipeline replicas: which holder of an adjacent stage a worker takes its tensors from by default.

The leader orders each stage's holders, and marks those that it does not hear. The responsive holders with the
same index form a replica, so one view repairs every replica that a crash has broken. With shards, the step's
assignment orders each shard's holders instead.
"""

from collections.abc import Sequence

from livestage.protocol.messages import MAIN_STREAM, Direction, Peer, View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.shards import StageAssignment, StepAssignment


def list_replicas(peers: Sequence[Peer]) -> list[str]:
    """Return a stage's responsive holders or, while it has none, the learners that can stand in."""
    holders = [peer.name for peer in peers if peer.is_responsive and peer.is_holder]
    return holders or [peer.name for peer in peers if peer.is_responsive and peer.has_outputs]


def get_replica_index(view: View) -> int:
    names = [peer.name for peer in view.members if peer.is_responsive]
    return names.index(view.recipient) if view.recipient in names else len(names)


def rank_replicas(replicas: Sequence[str], index: int) -> list[str]:
    """Return replica `index`, and then the others from the last, which commits need least."""
    if not replicas:
        return []
    own = replicas[index] if index < len(replicas) else replicas[-1 - (index - len(replicas)) % len(replicas)]
    return [own, *(name for name in reversed(replicas) if name != own)]


def _rank_stream_sources(view: View, replicas: Sequence[str], index: int) -> list[str]:
    ranked = rank_replicas(replicas, index)
    if view.is_compute_bound and index < QUORUM_SIZE:
        ranked.sort(key=lambda name: name not in replicas[:QUORUM_SIZE])
    return ranked


def count_parallel_sources(view: View, step: int) -> int:
    """Return from how many sources the worker takes each stream of `step`. See journal/racing-replicas.md."""
    assignment = view.get_assignment(step)
    index = get_replica_index(view) if assignment is None else get_shard_replica_index(view, assignment.own)
    return QUORUM_SIZE if view.is_compute_bound and index < QUORUM_SIZE and step > view.head else 1


def rank_sources(view: View, peers: Sequence[Peer]) -> list[str]:
    return _rank_stream_sources(view, list_replicas(peers), get_replica_index(view))


def get_shard_replica_index(view: View, assignment: StageAssignment) -> int:
    indices = (names.index(view.recipient) for names in assignment.sources if view.recipient in names)
    return next(indices, max(map(len, assignment.sources), default=0))


def rank_shard_sources(
    view: View, assignment: StepAssignment | None, stream: int, direction: Direction
) -> tuple[str, ...]:
    """Return the assigned sources of a stream. The main stream follows the worker's first shard."""
    if assignment is None:
        return ()
    sources = (assignment.upstream if direction is Direction.FORWARD else assignment.downstream).sources
    shard = next(iter(assignment.own.list_shards(view.recipient)), 0) if stream == MAIN_STREAM else stream
    return tuple(
        _rank_stream_sources(
            view, sources[shard] if sources else (), get_shard_replica_index(view, assignment.own)
        )
    )
