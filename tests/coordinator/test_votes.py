import math

import pytest
from msgspec.structs import replace

from livestage.coordinator.votes import (
    find_commit,
    find_disagreeing_stages,
    find_outvoted_workers,
    is_vote_faulty,
)
from livestage.protocol.messages import Vote
from livestage.protocol.records import Reduction, StageResult
from tests.support.votes import FIRST, PARENTS, TOTAL, change_result, name_votes

LAST = Vote(1, 1, 1, 0, b"", PARENTS[1], StageResult(b"activation", b"", b"", b"gradient", b"state1"), TOTAL)


def test_commit_names_the_equal_voters() -> None:
    votes = [name_votes(FIRST, change_result(FIRST, "state_digest"), FIRST), name_votes(LAST, LAST)]
    assert [quorum.voters for quorum in find_commit(votes, PARENTS)] == [("w0", "w2"), ("w0", "w1")]


def test_one_vote_is_neither_a_commit_nor_a_disagreement() -> None:
    votes = [name_votes(FIRST, FIRST), name_votes(LAST)]
    assert find_commit(votes, PARENTS) is None
    assert find_disagreeing_stages(votes, PARENTS) == []


@pytest.mark.parametrize(
    "vote",
    [
        replace(LAST, parent_digest=b"wrong"),
        replace(LAST, reduction=Reduction(1.0, 3.0)),
        change_result(LAST, "forward_input"),
        change_result(LAST, "backward_output"),
    ],
)
def test_equal_votes_must_match_parent_and_neighbor(vote: Vote) -> None:
    votes = [name_votes(FIRST, FIRST), name_votes(vote, vote)]
    assert find_commit(votes, PARENTS) is None
    assert find_disagreeing_stages(votes, PARENTS) == [1]


def test_majority_that_consumed_a_corrupt_tensor_loses() -> None:
    wrong_input = change_result(LAST, "forward_input", "state_digest")
    votes = [name_votes(FIRST, FIRST), name_votes(wrong_input, wrong_input, wrong_input, LAST, LAST)]
    assert find_commit(votes, PARENTS)[1].voters == ("w3", "w4")


def test_not_a_number_totals_are_equal() -> None:
    votes = [replace(FIRST, reduction=Reduction(value, 0.0)) for value in (math.nan, -math.nan)]
    assert math.isnan(find_commit([name_votes(*votes)], PARENTS[:1])[0].reduction.loss)


@pytest.mark.parametrize(
    ("vote", "expected"),
    [
        (FIRST, False),
        (change_result(FIRST, "state_digest"), True),
        (change_result(FIRST, "backward_output"), True),
        (change_result(FIRST, "forward_output", "backward_input"), True),
        (change_result(FIRST, "forward_input", "forward_output"), False),
        (change_result(FIRST, "backward_input", "backward_output", "state_digest"), False),
        (replace(change_result(FIRST, "state_digest"), reduction=Reduction(1.0, 3.0)), False),
    ],
)
def test_only_a_wrong_output_for_right_inputs_is_faulty(vote: Vote, expected: bool) -> None:
    assert is_vote_faulty(vote, PARENTS[0], FIRST.result, TOTAL) is expected


def test_outvoting_before_a_commit_needs_a_majority() -> None:
    wrong = change_result(FIRST, "forward_output")
    assert find_outvoted_workers(name_votes(FIRST, wrong), PARENTS[0]) == []
    assert find_outvoted_workers(name_votes(FIRST, wrong, FIRST), PARENTS[0]) == ["w1"]
