"""Pipeline replicas: which holder of an adjacent stage a worker takes its tensors from by default.

The leader orders each stage's holders, and marks those that it does not hear. The responsive holders with the
same index form a replica, so one view repairs every replica that a crash has broken.
"""

from collections.abc import Sequence

from livestage.protocol.messages import Peer, View


def list_replicas(peers: Sequence[Peer]) -> list[str]:
    """Return a stage's responsive holders or, while it has none, the learners that can stand in."""
    holders = [peer.name for peer in peers if peer.is_responsive and peer.is_holder]
    return holders or [peer.name for peer in peers if peer.is_responsive and peer.has_outputs]


def get_replica_index(view: View) -> int:
    names = [peer.name for peer in view.members if peer.is_responsive]
    return names.index(view.recipient) if view.recipient in names else len(names)


def rank_sources(view: View, peers: Sequence[Peer]) -> list[str]:
    """Return the worker's own replica, and then the others from the last, which commits need least."""
    replicas, index = list_replicas(peers), get_replica_index(view)
    if not replicas:
        return []
    own = replicas[index] if index < len(replicas) else replicas[-1 - (index - len(replicas)) % len(replicas)]
    return [own, *(name for name in reversed(replicas) if name != own)]
