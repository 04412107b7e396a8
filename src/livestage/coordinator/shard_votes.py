"""Compares the votes of a sharded step. Each shard, each sum and the new state has a quorum of its own.

All holders apply the same sums, so equal states do not show that a sum is right.
See journal/shard-quorums.md.
"""

import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from livestage.coordinator import votes
from livestage.coordinator.votes import Quorum, StageVotes
from livestage.protocol.digests import combine_digests
from livestage.protocol.messages import Vote
from livestage.protocol.quorum import QUORUM_SIZE, SEPARATE_HOSTS, Hosts, get_servers
from livestage.protocol.records import StepPlan
from livestage.protocol.shards import ShardResult, SumResult, join_output_digests

Result = TypeVar("Result", ShardResult, SumResult)


def is_shard_contradicted(result: ShardResult, other: ShardResult) -> bool:
    """Return whether an output differs although all that determines it is equal."""
    if result.forward_input != other.forward_input:
        return False
    has_equal_inputs = result.backward_input == other.backward_input
    return result.forward_output != other.forward_output or (has_equal_inputs and result != other)


def is_sum_contradicted(result: SumResult, other: SumResult) -> bool:
    return result.input_digest == other.input_digest and result.sum_digest != other.sum_digest


class _Computations(Generic[Result]):
    """The results for one shard or one sum, each with the workers that computed it."""

    def __init__(self, is_contradicted: Callable[[Result, Result], bool], hosts: Hosts) -> None:
        self.workers: dict[Result, set[str]] = {}
        self._is_contradicted: Callable[[Result, Result], bool] = is_contradicted
        self._hosts = hosts

    def count_servers(self, result: Result) -> int:
        """Workers of one server share its defects, so they do not confirm each other."""
        return len(get_servers(self.workers[result], self._hosts))

    def list_agreed_results(self, computation_count: int) -> list[Result]:
        """Even where one computation is enough, it is not if another contradicts it."""
        agreed = [
            result
            for result in self.workers
            if (count := self.count_servers(result)) >= computation_count
            and (count > 1 or not self._list_conflicts(result))
        ]
        return sorted(agreed, key=lambda result: -self.count_servers(result))

    def has_tie(self) -> bool:
        return any(map(self._list_conflicts, self.workers))

    def iterate_outvoted_workers(self) -> Iterator[str]:
        """Yield the workers whose output two servers contradict, and no other confirms, for equal inputs."""
        for result, names in self.workers.items():
            conflicts = self._list_conflicts(result)
            is_opposed = votes.has_agreeing_servers(conflicts, self._is_contradicted, self._hosts)
            if is_opposed and self.count_servers(result) == 1:
                yield from names

    def _list_conflicts(self, result: Result) -> list[tuple[str, Result]]:
        """Return each worker that contradicts `result`, with its own result."""
        others = self.workers.items()
        return [
            (name, other) for other, names in others if self._is_contradicted(result, other) for name in names
        ]


class ConfirmedResults(NamedTuple):
    """The results behind one stage's commit that two servers computed, by shard and by slice."""

    shards: dict[int, ShardResult]
    sums: dict[int, SumResult]

    def contradicts_vote(self, vote: Vote) -> bool:
        shards = (is_shard_contradicted(item, self.shards.get(item.shard, item)) for item in vote.shards)
        sums = (is_sum_contradicted(item, self.sums.get(item.slice_index, item)) for item in vote.sums)
        return any(shards) or any(sums)


class StageAgreement(NamedTuple):
    quorum: Quorum
    """With the result as the commit record has it."""
    confirmed_results: ConfirmedResults


class StageTally:
    """One stage's counted votes, grouped by what they attest."""

    def __init__(
        self,
        stage_votes: StageVotes,
        parent_digest: bytes,
        plan: StepPlan,
        computation_count: int,
        hosts: Hosts = SEPARATE_HOSTS,
    ) -> None:
        self.votes = stage_votes
        self.hosts = hosts
        self.state_groups = votes.group_votes(stage_votes, parent_digest)
        self.shards = [_Computations(is_shard_contradicted, hosts) for _ in range(plan.shard_count)]
        self._sums = [_Computations(is_sum_contradicted, hosts) for _ in range(plan.slice_count)]
        self._parent_digest = parent_digest
        self._plan = plan
        self._computation_count = computation_count
        self._agreements: dict[tuple[ShardResult, ...], list[StageAgreement]] = {}
        for name, vote in stage_votes.items():
            if vote.parent_digest == parent_digest:
                for result in vote.shards:
                    self.shards[result.shard].workers.setdefault(result, set()).add(name)
                for sum_result in vote.sums:
                    self._sums[sum_result.slice_index].workers.setdefault(sum_result, set()).add(name)

    def list_shard_results(self, shard: int) -> list[ShardResult]:
        return self.shards[shard].list_agreed_results(self._computation_count)

    def find_agreements(self, shard_results: tuple[ShardResult, ...]) -> list[StageAgreement]:
        """Return the quorums that applied the agreed sums of the pieces of `shard_results`."""
        if shard_results not in self._agreements:
            self._agreements[shard_results] = self._create_agreements(shard_results)
        return self._agreements[shard_results]

    @functools.cached_property
    def is_inconsistent(self) -> bool:
        """Whether votes differ, or cite other pieces or sums than those that were computed."""
        is_split = any(len(item.workers) > 1 for items in (self.shards, self._sums) for item in items)
        if is_split or votes.is_split(self.votes, self.state_groups):
            return True
        if not has_all_computations(self.votes, self._plan, self._computation_count, self.hosts):
            return False
        return not self.find_agreements(tuple(next(iter(shard.workers)) for shard in self.shards))

    def find_tied_groups(self) -> set[int]:
        """Return the indexes of the shards and reducer groups with different outputs for equal inputs."""
        slices = {index % len(self.shards) for index, item in enumerate(self._sums) if item.has_tie()}
        return slices | {index for index, item in enumerate(self.shards) if item.has_tie()}

    def find_outvoted_workers(self) -> list[str]:
        names = {name for shard in self.shards for name in shard.iterate_outvoted_workers()}
        return sorted(names | {name for item in self._sums for name in item.iterate_outvoted_workers()})

    def _create_agreements(self, shard_results: tuple[ShardResult, ...]) -> list[StageAgreement]:
        sums = []
        pieces = zip(*(result.piece_digests for result in shard_results), strict=True)
        for computations, input_digest in zip(self._sums, map(combine_digests, pieces), strict=True):
            agreed = computations.list_agreed_results(self._computation_count)
            if (found := next((item for item in agreed if item.input_digest == input_digest), None)) is None:
                return []
            sums.append(found)
        confirmed_results = ConfirmedResults(
            {r.shard: r for r in shard_results if self.shards[r.shard].count_servers(r) > 1},
            {r.slice_index: r for r in sums if self._sums[r.slice_index].count_servers(r) > 1},
        )
        sums_digest = combine_digests(item.sum_digest for item in sums)
        outputs = join_output_digests((item.forward_output, item.backward_output) for item in shard_results)
        # A shard that nobody confirms is wrong if its worker's state is damaged, which its vote shows.
        unconfirmed = [
            self.shards[item.shard].workers[item]
            for item in shard_results
            if item.shard not in confirmed_results.shards
        ]
        return [
            StageAgreement(
                quorum._replace(result=replace(quorum.result, forward_output=outputs)), confirmed_results
            )
            for quorum in votes.find_quorums(self.votes, self._parent_digest, self.hosts)
            if quorum.result.forward_input == sums_digest
            and not any(names.isdisjoint(quorum.voters) for names in unconfirmed)
        ]


def is_vote_well_formed(vote: Vote, plan: StepPlan) -> bool:
    return all(0 <= item.slice_index < plan.slice_count for item in vote.sums) and all(
        0 <= item.shard < plan.shard_count and len(item.piece_digests) == plan.slice_count
        for item in vote.shards
    )


def iterate_unconfirmed_groups(
    stage_votes: StageVotes, plan: StepPlan, computation_count: int, hosts: Hosts = SEPARATE_HOSTS
) -> Iterator[int]:
    """Yield the index of each shard, and then the reducer group of each sum, that too few servers have."""
    shard_workers: list[list[str]] = [[] for _ in range(plan.shard_count)]
    sum_workers: list[list[str]] = [[] for _ in range(plan.slice_count)]
    for name, vote in stage_votes.items():
        for result in vote.shards:
            shard_workers[result.shard].append(name)
        for sum_result in vote.sums:
            sum_workers[sum_result.slice_index].append(name)
    for index, names in (*enumerate(shard_workers), *enumerate(sum_workers)):
        if len(get_servers(names, hosts)) < computation_count:
            yield index % plan.shard_count


def has_all_computations(
    stage_votes: StageVotes, plan: StepPlan, computation_count: int, hosts: Hosts = SEPARATE_HOSTS
) -> bool:
    """Return whether the votes are enough for a commit if they agree."""
    result_count = sum(len(vote.shards) for vote in stage_votes.values())
    if len(stage_votes) < QUORUM_SIZE or result_count < computation_count * plan.shard_count:
        return False
    return next(iterate_unconfirmed_groups(stage_votes, plan, computation_count, hosts), None) is None


def are_streams_consistent(upstream: ShardResult, downstream: ShardResult) -> bool:
    return (
        upstream.forward_output == downstream.forward_input
        and upstream.backward_input == downstream.backward_output
    )


def are_reductions_consistent(upstream: Quorum, downstream: Quorum) -> bool:
    return (
        upstream.result.backward_input == downstream.result.backward_output
        and upstream.reduction.encode() == downstream.reduction.encode()
    )


def find_commit(tallies: Sequence[StageTally]) -> list[StageAgreement] | None:
    """Return one agreement for each stage such that adjacent stages agree, if the votes contain that."""
    chains = []
    for shard in range(len(tallies[0].shards)):
        chain = votes.find_chain(
            (tally.list_shard_results(shard) for tally in tallies), are_streams_consistent
        )
        if chain is None:
            return None
        chains.append(chain)
    return votes.find_chain(
        map(StageTally.find_agreements, tallies, zip(*chains, strict=True)),
        lambda upstream, downstream: are_reductions_consistent(upstream.quorum, downstream.quorum),
    )


def find_disagreeing_stages(tallies: Sequence[StageTally]) -> list[int]:
    """Return the stages whose votes differ from one another, from their parent or from the previous stage."""
    return [
        stage
        for stage, tally in enumerate(tallies)
        if tally.is_inconsistent or (stage > 0 and not _is_boundary_consistent(tallies[stage - 1], tally))
    ]


def _is_boundary_consistent(upstream: StageTally, downstream: StageTally) -> bool:
    groups = itertools.product(upstream.state_groups, downstream.state_groups)
    return all(itertools.starmap(are_reductions_consistent, groups)) and all(
        are_streams_consistent(*results)
        for first, second in zip(upstream.shards, downstream.shards, strict=True)
        for results in itertools.product(first.workers, second.workers)
    )
