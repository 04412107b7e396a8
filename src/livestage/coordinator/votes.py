"""Pure functions that compare one step's votes."""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from livestage.protocol.messages import Vote
from livestage.protocol.quorum import QUORUM_SIZE, SEPARATE_HOSTS, Hosts, get_servers
from livestage.protocol.records import Reduction, StageResult

T = TypeVar("T")

StageVotes = Mapping[str, Vote]
"""One stage's votes that count, by worker name."""


class Quorum(NamedTuple):
    """Equal votes of one stage."""

    result: StageResult
    reduction: Reduction
    voters: tuple[str, ...]


def group_votes(votes: StageVotes, parent_digest: bytes) -> list[Quorum]:
    """Return the groups of equal votes that start from the committed parent state, the largest first."""
    groups: dict[tuple[StageResult, bytes], list[str]] = {}
    for name, vote in votes.items():
        if vote.parent_digest == parent_digest:
            groups.setdefault((vote.result, vote.reduction.encode()), []).append(name)
    quorums = [
        Quorum(result, Reduction.decode(total), tuple(sorted(names)))
        for (result, total), names in groups.items()
    ]
    return sorted(quorums, key=lambda quorum: -len(quorum.voters))


def find_quorums(votes: StageVotes, parent_digest: bytes, hosts: Hosts = SEPARATE_HOSTS) -> list[Quorum]:
    groups = group_votes(votes, parent_digest)
    return [group for group in groups if len(get_servers(group.voters, hosts)) >= QUORUM_SIZE]


def is_boundary_consistent(upstream: Quorum, downstream: Quorum) -> bool:
    return (
        upstream.result.forward_output == downstream.result.forward_input
        and upstream.result.backward_input == downstream.result.backward_output
        and upstream.reduction.encode() == downstream.reduction.encode()
    )


def find_chain(candidates: Iterable[Iterable[T]], is_consistent: Callable[[T, T], bool]) -> list[T] | None:
    """Return one of each stage's `candidates` such that adjacent ones are consistent, if there are such."""
    chains: list[list[T]] = [[]]
    for stage_candidates in candidates:
        extended = []
        for candidate in stage_candidates:
            for chain in chains:
                if not chain or is_consistent(chain[-1], candidate):
                    extended.append([*chain, candidate])
                    break
        if not extended:
            return None
        chains = extended
    return chains[0]


def find_commit(
    votes: Sequence[StageVotes], parent_digests: Sequence[bytes], hosts: Hosts = SEPARATE_HOSTS
) -> list[Quorum] | None:
    """Return one quorum for each stage such that adjacent stages agree, if the votes contain that."""
    quorums = (find_quorums(*item, hosts) for item in zip(votes, parent_digests, strict=True))
    return find_chain(quorums, is_boundary_consistent)


def is_split(votes: StageVotes, groups: Sequence[Quorum]) -> bool:
    """Return whether the votes differ from one another or from their parent, given `group_votes` of them."""
    return bool(votes) and (not groups or len(groups[0].voters) < len(votes))


def find_disagreeing_stages(votes: Sequence[StageVotes], parent_digests: Sequence[bytes]) -> list[int]:
    """Return the stages whose votes differ from one another, from their parent or from the previous stage."""
    stages = []
    previous: list[Quorum] = []
    for stage, (stage_votes, parent_digest) in enumerate(zip(votes, parent_digests, strict=True)):
        groups = group_votes(stage_votes, parent_digest)
        if is_split(stage_votes, groups) or (
            groups and previous and not is_boundary_consistent(previous[0], groups[0])
        ):
            stages.append(stage)
        previous = groups
    return stages


def is_vote_faulty(vote: Vote, parent_digest: bytes, result: StageResult, reduction: Reduction) -> bool:
    """Return whether an output of `vote` differs from `result` although all that determines it is equal."""
    if vote.parent_digest != parent_digest or vote.result.forward_input != result.forward_input:
        return False
    if vote.result.has_wrong_stream(result):
        return True
    if vote.result.backward_input != result.backward_input:
        return False
    return vote.reduction.encode() == reduction.encode() and vote.result.state_digest != result.state_digest


def has_agreeing_servers(
    results: Iterable[tuple[str, T]], is_contradicted: Callable[[T, T], bool], hosts: Hosts
) -> bool:
    """Return whether two of the workers' `results` are of different servers, and do not contradict."""
    return any(
        len(get_servers((name, other_name), hosts)) > 1 and not is_contradicted(result, other)
        for (name, result), (other_name, other) in itertools.combinations(results, 2)
    )


def find_outvoted_workers(
    votes: StageVotes, parent_digest: bytes, hosts: Hosts = SEPARATE_HOSTS
) -> list[str]:
    """Return the workers whose output two servers contradict, and no other confirms, for equal inputs."""

    def is_contradicted(vote: Vote, other: Vote) -> bool:
        return is_vote_faulty(vote, parent_digest, other.result, other.reduction)

    valid = {name: vote for name, vote in votes.items() if vote.parent_digest == parent_digest}
    outvoted = []
    for name, vote in valid.items():
        conflicts = [item for item in valid.items() if is_contradicted(vote, item[1])]
        servers = get_servers((other for other in valid if valid[other].result == vote.result), hosts)
        if len(servers) == 1 and has_agreeing_servers(conflicts, is_contradicted, hosts):
            outvoted.append(name)
    return outvoted


def has_tie(votes: StageVotes, parent_digest: bytes) -> bool:
    """Return whether two votes give different outputs for equal inputs."""
    return any(
        is_vote_faulty(first, parent_digest, second.result, second.reduction)
        for first in votes.values()
        for second in votes.values()
    )
