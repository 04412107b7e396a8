import pytest
from msgspec.structs import replace

from livestage.coordinator.shard_votes import (
    StageTally,
    find_commit,
    find_disagreeing_stages,
    is_vote_well_formed,
    iterate_unconfirmed_groups,
)
from livestage.protocol.messages import Vote
from livestage.protocol.records import Reduction
from livestage.protocol.shards import join_output_digests
from tests.support.shard_votes import FIRST, PARENT, PLAN, SECOND, WRONG, change_shard, create_vote


def change_sum(vote: Vote, **fields: object) -> Vote:
    return replace(vote, sums=(replace(vote.sums[0], **fields),))


def create_tally(*votes: Vote, computation_count: int = 2) -> StageTally:
    return StageTally(
        {f"w{index}": vote for index, vote in enumerate(votes)}, PARENT, PLAN, computation_count
    )


def test_commit_has_the_outputs_of_all_shards_and_the_voters_of_the_state() -> None:
    (agreement,) = find_commit(
        [create_tally(FIRST, FIRST, SECOND, SECOND, replace(FIRST, shards=(), sums=()))]
    )
    outputs = [(vote.shards[0].forward_output, vote.shards[0].backward_output) for vote in (FIRST, SECOND)]
    assert agreement.quorum.result == replace(FIRST.result, forward_output=join_output_digests(outputs))
    assert len(agreement.quorum.voters) == 5


@pytest.mark.parametrize("field", ["shards", "sums"])
def test_equal_states_do_not_replace_a_second_computation(field: str) -> None:
    votes = (FIRST, FIRST, SECOND, replace(SECOND, **{field: ()}))
    tally = create_tally(*votes)
    assert find_commit([tally]) is None and find_disagreeing_stages([tally]) == []
    assert list(iterate_unconfirmed_groups(tally.votes, PLAN, 2)) == [1]
    assert find_commit([create_tally(*votes, computation_count=1)]) is not None


def test_one_computation_still_needs_two_copies_of_the_state() -> None:
    vote = replace(FIRST, shards=FIRST.shards + SECOND.shards, sums=FIRST.sums + SECOND.sums)
    assert find_commit([create_tally(vote, computation_count=1)]) is None


@pytest.mark.parametrize(
    "vote",
    [
        replace(SECOND, parent_digest=WRONG),
        change_shard(SECOND, piece_digests=(WRONG, WRONG)),
        change_sum(SECOND, input_digest=WRONG),
        change_sum(SECOND, sum_digest=WRONG),
    ],
)
def test_equal_computations_must_lead_from_the_parent_to_the_applied_sums(vote: Vote) -> None:
    tallies = [create_tally(FIRST, FIRST, vote, vote)]
    assert find_commit(tallies) is None and find_disagreeing_stages(tallies) == [0]


@pytest.mark.parametrize("field", ["forward_input", "backward_output", "partial_sum", "total"])
def test_adjacent_stages_must_agree(field: str) -> None:
    upstream, votes = create_tally(FIRST, FIRST, SECOND, SECOND), [create_vote(0, 1), create_vote(1, 1)]
    assert find_commit([upstream, create_tally(*votes, *votes)]) is not None
    if field == "total":
        votes = [replace(vote, reduction=Reduction()) for vote in votes]
    elif field == "partial_sum":
        votes = [replace(vote, result=replace(vote.result, backward_output=WRONG)) for vote in votes]
    else:
        votes[1] = change_shard(votes[1], **{field: WRONG})
    tallies = [upstream, create_tally(*votes, *votes)]
    assert find_commit(tallies) is None and find_disagreeing_stages(tallies) == [1]


@pytest.mark.parametrize(
    ("fields", "can_commit"),
    [({"backward_output": WRONG}, False), ({"piece_digests": (WRONG, WRONG)}, True)],
    ids=["other_stream", "equal_stream"],
)
def test_stream_of_an_outvoted_holder_counts_only_if_it_equals_the_confirmed_one(
    fields: dict[str, object], can_commit: bool
) -> None:
    votes = [create_vote(0, 1), create_vote(1, 1)]
    outvoted = change_shard(votes[1], **fields)
    consumer = change_shard(SECOND, backward_input=outvoted.shards[0].backward_output)
    tallies = [create_tally(FIRST, FIRST, consumer, consumer), create_tally(outvoted, *votes, *votes)]
    assert tallies[1].find_outvoted_workers() == ["w0"]
    assert (find_commit(tallies) is not None) == can_commit


@pytest.mark.parametrize(
    ("vote", "is_faulty"),
    [
        (change_shard(SECOND, forward_output=WRONG, backward_input=WRONG), True),
        (change_shard(SECOND, backward_output=WRONG), True),
        (change_shard(SECOND, piece_digests=(WRONG, WRONG)), True),
        (change_sum(SECOND, sum_digest=WRONG), True),
        (change_shard(SECOND, forward_input=WRONG, forward_output=WRONG), False),
        (change_shard(SECOND, backward_input=WRONG, piece_digests=(WRONG, WRONG)), False),
        (change_sum(SECOND, input_digest=WRONG, sum_digest=WRONG), False),
    ],
)
def test_only_a_wrong_output_for_right_inputs_is_blamed(vote: Vote, is_faulty: bool) -> None:
    tied = create_tally(vote, FIRST, FIRST, SECOND)
    assert find_commit([tied]) is None and tied.find_outvoted_workers() == []
    assert tied.find_tied_groups() == ({1} if is_faulty else set())
    decided = create_tally(vote, FIRST, FIRST, SECOND, SECOND)
    assert decided.find_outvoted_workers() == (["w0"] if is_faulty else [])
    confirmed_results = find_commit([decided])[0].confirmed_results
    assert confirmed_results.contradicts_vote(vote) is is_faulty
    assert not confirmed_results.contradicts_vote(SECOND)


def test_single_computation_neither_outvotes_nor_blames_another() -> None:
    other = change_sum(SECOND, sum_digest=WRONG)
    assert find_commit([create_tally(FIRST, SECOND, other, computation_count=1)]) is None
    (agreement,) = find_commit([create_tally(FIRST, SECOND, computation_count=1)])
    assert not agreement.confirmed_results.contradicts_vote(other)


@pytest.mark.parametrize(
    "vote",
    [change_shard(FIRST, shard=2), change_shard(FIRST, piece_digests=()), change_sum(FIRST, slice_index=-1)],
)
def test_vote_must_fit_the_plan(vote: Vote) -> None:
    assert is_vote_well_formed(FIRST, PLAN) and not is_vote_well_formed(vote, PLAN)
