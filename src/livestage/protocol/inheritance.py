"""What a job takes over from a predecessor or from an abandoned history, besides batches."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from livestage.protocol.records import BatchRecord

MAX_INHERITED_BATCHES = 48
"""Per request, which is one transaction."""
MAX_INHERITED_CURSORS = 8
"""Per request, so that they fit into `MAX_JSON_BODY_BYTES` even if JSON escapes every character."""
MAX_PREDECESSOR_COUNT = 256
_MAX_DIGEST_BYTES = 32
_MAX_NAME_LENGTH = 256

_PredecessorSequences = Annotated[
    tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=MAX_PREDECESSOR_COUNT)
]


class Inheritance(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    predecessor_job_ids: Annotated[
        tuple[Annotated[str, Meta(max_length=128)], ...], Meta(max_length=MAX_PREDECESSOR_COUNT)
    ]
    """The newest first. If it is empty, the stored ones remain."""
    last_batches: Annotated[tuple[BatchRecord, ...], Meta(max_length=MAX_INHERITED_BATCHES)] = ()
    """Batches that count as acknowledged, with step 0, and are not trained on. A digest can be empty."""
    predecessor_sequences: Annotated[
        dict[str, _PredecessorSequences], Meta(max_length=MAX_INHERITED_BATCHES)
    ] = {}
    """By producer, as in `InheritedProducer`."""
    cursors: Annotated[dict[str, str], Meta(max_length=MAX_INHERITED_CURSORS)] = {}
    """By producer, that of its last batch in `last_batches`."""

    def __post_init__(self) -> None:
        for batch in self.last_batches:
            if len(batch.batch_digest) > _MAX_DIGEST_BYTES or len(batch.origin.producer) > _MAX_NAME_LENGTH:
                raise ValueError(
                    f"last_batches: expected digests of at most {_MAX_DIGEST_BYTES} bytes, and producer "
                    f"names of at most {_MAX_NAME_LENGTH} characters"
                )


class InheritedProducer(Struct, frozen=True, array_like=True):
    ranges: tuple[tuple[int, int], ...] = ()
    """The first and last of each run of acknowledged sequence numbers that have no step in this job."""
    predecessor_sequences: tuple[int, ...] = ()
    """The producer's last sequence number in each predecessor, the newest first."""

    def add_range(self, first: int, last: int) -> "InheritedProducer":
        if self.ranges and self.ranges[-1][1] + 1 == first:
            return replace(self, ranges=(*self.ranges[:-1], (self.ranges[-1][0], last)))
        return replace(self, ranges=(*self.ranges, (first, last)))

    def count_steps(self, after_sequence: int, last_sequence: int) -> int:
        """Count the sequence numbers above `after_sequence`, up to `last_sequence`, that have a step."""
        overlaps = (min(last, last_sequence) - max(first - 1, after_sequence) for first, last in self.ranges)
        return last_sequence - after_sequence - sum(max(0, overlap) for overlap in overlaps)


def create_inherited_batch(producer: str, sequence: int) -> BatchRecord:
    """Return the record of an acknowledged batch that has no step, and whose digest is unknown."""
    return BatchRecord(0, b"", 0, producer, sequence)
