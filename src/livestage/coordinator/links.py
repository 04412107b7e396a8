"""Which of the links that a leader needs a coordinator lacks."""

from collections.abc import Iterator, Set

from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import ClusterFacts, CoordinatorStatus, StoreMemberState
from livestage.protocol.text import format_names, format_stages


def describe_missing_links(
    facts: ClusterFacts,
    coordinator: CoordinatorStatus,
    peers: list[CoordinatorStatus],
    required_peer_count: int,
    stopped_workers: Set[str] = frozenset(),
    stopped_members: Set[str] = frozenset(),
) -> Iterator[str]:
    """A leader needs `required_peer_count` of `peers`, an etcd member and a quorum of each stage."""
    name = coordinator.name
    disconnected_peers = [
        peer.name
        for peer in peers
        if peer.name in coordinator.unreachable_coordinators or name in peer.unreachable_coordinators
    ]
    if len(peers) - len(disconnected_peers) < required_peer_count:
        yield f"{name} has no link to {format_names(disconnected_peers)}"
    members = {item.name for item in facts.store_members if item.state is StoreMemberState.HEALTHY}
    members -= stopped_members
    if members and members.issubset(coordinator.unreachable_store_members):
        yield f"{name} has no link to etcd on {format_names(sorted(members))}"
    unreachable_holders, stages = set(coordinator.unreachable_holders), []
    for stage in facts.stages:
        holders = set(stage.holders) - stopped_workers
        if len(holders - unreachable_holders) < QUORUM_SIZE <= len(holders):
            stages.append(stage.stage)
    if stages:
        yield f"{name} reaches fewer than {QUORUM_SIZE} holders of {format_stages(stages)}"
