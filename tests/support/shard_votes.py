"""Votes for a step with two shards."""

from msgspec.structs import replace

from livestage.protocol.digests import combine_digests
from livestage.protocol.messages import Vote
from livestage.protocol.records import LossMode, Reduction, StageResult, StepPlan
from livestage.protocol.shards import ShardResult, SumResult

PLAN = StepPlan(2, LossMode.WHOLE_BATCH, shard_count=2, slice_count=2)
PARENT = b"parent"
WRONG = b"wrong"


def create_vote(shard: int, stage: int = 0) -> Vote:
    """The voter computes `shard`, and adds the slice with that index."""
    streams = [
        b"%s %d %d" % (name, shard, stage + offset)
        for name, offset in ((b"f", 0), (b"f", 1), (b"b", 1), (b"b", 0))
    ]
    shard_result = ShardResult(shard, *streams, tuple(b"piece %d %d" % (shard, index) for index in range(2)))
    pieces_digest = combine_digests(b"piece %d %d" % (index, shard) for index in range(2))
    result = StageResult(
        combine_digests([b"sum 0", b"sum 1"]), b"", b"%d" % (stage + 1), b"%d" % stage, b"state"
    )
    sum_result = SumResult(shard, pieces_digest, b"sum %d" % shard)
    return Vote(1, 1, 1, 0, b"", PARENT, result, Reduction(1.0, 2.0), (shard_result,), (sum_result,))


FIRST, SECOND = create_vote(0), create_vote(1)


def change_shard(vote: Vote, **fields: object) -> Vote:
    return replace(vote, shards=(replace(vote.shards[0], **fields),))
