"""Data-parallel shards: who computes which part of a step, and what each worker attests to have computed.

A shard's encoded weight gradient is cut into slices. Slice `i` of one shard is a *piece*. Its *reducers* add
all shards' pieces of slice `i` to a *sum*, and every holder applies all sums.
"""

from collections.abc import Iterable

from msgspec import Struct

from livestage.protocol.digests import combine_digests

WorkerGroups = tuple[tuple[str, ...], ...]


class StageAssignment(Struct, frozen=True, array_like=True):
    """The work of one stage's holders in one step. It is advice: no result depends on it."""

    sources: WorkerGroups = ()
    """By shard, the holders that others take its streams and pieces from.

    The holders at one position in all groups form a replica, and take these from each other.
    """
    checkers: WorkerGroups = ()
    """By shard, the holders that compute it after their own shards, only to confirm the result."""
    reducers: WorkerGroups = ()
    """Slice `i` is added by the holders in `reducers[i % len(reducers)]`, in replica order."""

    def list_shards(self, name: str) -> list[int]:
        """Return a holder's shards in the order of their computation, which cannot deadlock."""
        groups = (*enumerate(self.sources), *enumerate(self.checkers))
        return [shard for shard, names in groups if name in names]

    def list_shard_holders(self) -> list[tuple[str, ...]]:
        """Return each shard's sources and checkers."""
        return [sources + checkers for sources, checkers in zip(self.sources, self.checkers, strict=True)]

    def get_reducers(self, slice_index: int) -> tuple[str, ...]:
        return self.reducers[slice_index % len(self.reducers)] if self.reducers else ()


class StepAssignment(Struct, frozen=True, array_like=True):
    upstream: StageAssignment = StageAssignment()
    own: StageAssignment = StageAssignment()
    downstream: StageAssignment = StageAssignment()


class ShardResult(Struct, frozen=True, array_like=True):
    """One computation of a shard. The stream digests cover the tensor payloads, without the `Reduction`."""

    shard: int
    forward_input: bytes
    forward_output: bytes
    backward_input: bytes
    backward_output: bytes
    piece_digests: tuple[bytes, ...]
    """By slice."""


class SumResult(Struct, frozen=True, array_like=True):
    """One computation of a sum."""

    slice_index: int
    input_digest: bytes
    """`combine_digests` of the digests of the pieces, in shard order."""
    sum_digest: bytes


def join_output_digests(outputs: Iterable[tuple[bytes, bytes]]) -> bytes:
    """Return a sharded step's `StageResult.forward_output`, from each shard's forward and backward output."""
    return b"".join(map(combine_digests, outputs))
