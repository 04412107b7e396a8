"""Whether nodes may be stopped together now: training continues, and the others keep all data."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from livestage.coordinator.health import get_majority
from livestage.coordinator.links import describe_missing_links
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import StopAssessment
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import ClusterFacts, StoreMemberState, StoreMemberStatus
from livestage.protocol.text import format_names, format_stages

COORDINATOR_PREFIX = "coordinator/"
STORE_PREFIX = "etcd/"
"""A name without a prefix means the host: its coordinator and its etcd member have the same name."""


class StopApprovals:
    """A caller stops its nodes only after the answer, so no probe of an overlapping request shows that."""

    def __init__(self) -> None:
        self._approval_times: dict[str, float] = {}

    def list_nodes(self, request_time: float) -> list[str]:
        """Return the nodes whose stop was approved after `request_time`."""
        return sorted(node for node, time in self._approval_times.items() if time > request_time)

    def record_approval(self, nodes: Sequence[str], now: float) -> None:
        self._approval_times |= dict.fromkeys(nodes, now)


def assess_stop(
    facts: ClusterFacts, nodes: Sequence[str], problems: Mapping[str, str] | None = None
) -> StopAssessment:
    """`problems` has the holders and coordinators that lack the evidence of `coordinator.readiness`."""
    problems = problems or {}
    groups = {
        "": {worker.name for worker in facts.workers},
        COORDINATOR_PREFIX: {coordinator.name for coordinator in facts.coordinators},
        STORE_PREFIX: {member.name for member in facts.store_members},
    }
    for node in nodes:
        if not any(node.removeprefix(prefix) in names for prefix, names in groups.items()):
            raise InvalidInputError(f"node = {node!r}: no worker, coordinator or etcd member has this name")
    workers, coordinators, members = (
        names.intersection(node.removeprefix(prefix) for node in nodes) for prefix, names in groups.items()
    )
    reasons = (
        *_check_workers(facts, workers, problems),
        *_check_coordinators(facts, coordinators, problems),
        *_check_store(facts, members),
    )
    if not reasons and (coordinators or members):
        reasons = tuple(check_successor(facts, workers, coordinators, members))
    return StopAssessment(not reasons, reasons)


def check_successor(
    facts: ClusterFacts, stopped_workers: set[str], stopped_coordinators: set[str], stopped_members: set[str]
) -> Iterator[str]:
    """One of the remaining coordinators, which may be the leader, must have the links to lead."""
    remaining = [
        item
        for item in facts.voters
        if item.name not in stopped_coordinators
        and (item.has_complete_log if stopped_coordinators else item.is_live)
    ]
    peer_count = min(get_majority(len(facts.voters)), len(remaining)) - 1
    problems = []
    for candidate in remaining:
        peers = [peer for peer in remaining if peer is not candidate]
        links = describe_missing_links(facts, candidate, peers, peer_count, stopped_workers, stopped_members)
        if (problem := next(links, None)) is None:
            return
        problems.append(problem)
    yield f"No remaining coordinator could lead: {'; '.join(problems)}. Restore the network first."


def _describe_problems(problems: Mapping[str, str], names: Iterable[str]) -> str:
    return "".join(f" {name} {problems[name]}." for name in sorted(names) if name in problems)


def _check_workers(facts: ClusterFacts, stopped: set[str], problems: Mapping[str, str]) -> Iterator[str]:
    leaving = stopped | {w.name for w in facts.workers if w.is_draining or w.problem or w.is_starved}
    hosts = facts.get_worker_hosts()
    lost_stages = [stage.stage for stage in facts.stages if facts.head and not stage.holders]
    for stage in facts.stages:
        names = sorted(stopped.intersection((*stage.holders, *stage.learners, *stage.offline)))
        remaining_count = stage.count_copies(set(stage.holders) - leaving - problems.keys(), hosts)
        lost_neighbors = [index for index in lost_stages if abs(index - stage.stage) == 1]
        if names and remaining_count < QUORUM_SIZE:
            yield (
                f"Stage {stage.stage} would keep {remaining_count} of the {QUORUM_SIZE} holders that "
                f"commits need. Run `livestage drain {' '.join(names)}` first."
                + _describe_problems(problems, set(stage.holders) - stopped)
            )
        elif needed_names := problems.keys() & set(names):
            yield f"{_describe_problems(problems, needed_names).lstrip()} Restore the network first."
        elif names and lost_neighbors:
            yield (
                f"The lost {format_stages(lost_neighbors)} may need the outputs of {format_names(names)}. "
                "End the halt first."
            )


def _check_coordinators(facts: ClusterFacts, stopped: set[str], problems: Mapping[str, str]) -> Iterator[str]:
    names = {item.name for item in facts.voters}
    incomplete = {item.name for item in facts.voters if not item.has_complete_log or item.name in problems}
    for reason in _check_majority(
        "coordinators with a complete log", len(names), stopped & names, incomplete
    ):
        yield reason + _describe_problems(problems, names - stopped)


def _check_store(facts: ClusterFacts, stopped: set[str]) -> Iterator[str]:
    unfit = {item.name for item in facts.store_members if item.state is not StoreMemberState.HEALTHY}
    diverged = [item.name for item in facts.store_members if item.state is StoreMemberState.DIVERGED]
    advice = f" Replace the diverged etcd member of {format_names(diverged)}." if diverged else ""
    for reason in _check_majority("healthy etcd members", len(facts.store_members), stopped, unfit):
        yield reason + advice
    remaining = [item for item in facts.store_members if item.name not in stopped | unfit]
    majority = get_majority(len(facts.store_members))
    if stopped:
        yield from check_store_links(remaining, majority)


def check_store_links(remaining: list[StoreMemberStatus], majority: int) -> Iterator[str]:
    if len(remaining) >= majority > max(_count_connected(item, remaining) for item in remaining):
        names = format_names([item.name for item in remaining])
        yield f"The etcd members of {names} lack the links to elect a leader. Restore their peer ports first."


def _count_connected(member: StoreMemberStatus, members: list[StoreMemberStatus]) -> int:
    """The count includes `member`."""
    return sum(
        other.name not in member.unreachable_members and member.name not in other.unreachable_members
        for other in members
    )


def _check_majority(description: str, count: int, stopped: set[str], unfit: set[str]) -> Iterator[str]:
    remaining_count = count - len(stopped | unfit)
    if stopped and remaining_count < get_majority(count):
        others = format_names(sorted(unfit - stopped))
        advice = (
            f"Wait until `livestage status` reports nothing about {others}."
            if others
            else "Training would stop."
        )
        share = f"{remaining_count} of the {get_majority(count)}"
        yield f"The job would keep {share} {description} that it needs. {advice}"
