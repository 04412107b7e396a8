"""Votes for a step with one shard."""

from msgspec.structs import replace

from livestage.protocol.messages import Vote
from livestage.protocol.records import Reduction, StageResult

PARENTS = [b"parent0", b"parent1"]
TOTAL = Reduction(1.0, 2.0)
FIRST = Vote(
    1, 1, 1, 0, b"", PARENTS[0], StageResult(b"", b"activation", b"gradient", b"total", b"state0"), TOTAL
)


def change_result(vote: Vote, *fields: str) -> Vote:
    return replace(vote, result=replace(vote.result, **dict.fromkeys(fields, b"wrong")))


def name_votes(*votes: Vote) -> dict[str, Vote]:
    return {f"w{index}": vote for index, vote in enumerate(votes)}
