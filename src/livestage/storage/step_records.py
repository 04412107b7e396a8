"""Step records: a stage's inputs for one step. All holders write the same bytes for a committed step.

Layout: a header (see `headers.py`), the batch, the forward payloads, the backward payloads. Of a
sharded step, only the update's inputs are recorded: the forward payloads are the sums and the total.
"""

from dataclasses import dataclass
from itertools import accumulate, pairwise

from msgspec import Struct

from livestage.protocol.digests import Buffer, combine_digests, compute_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.state import describe_state
from livestage.protocol.streams import PayloadStream
from livestage.storage.headers import HeaderFormat


class _Header(Struct, frozen=True):
    stage: int
    spec: StepSpec
    batch_size: int
    forward_sizes: list[int]
    backward_sizes: list[int]
    content_digest: bytes


_FORMAT = HeaderFormat(b"LVSTGREC", 1, _Header)


@dataclass(frozen=True)
class StepRecord:
    stage: int
    spec: StepSpec
    batch: Buffer
    """Empty except on the first and the last stage. In a rollback's step, the stage's image."""
    forward: PayloadStream
    """The activations, then the total `Reduction`."""
    backward: PayloadStream
    """The output gradients, then the partial `Reduction` of the later stages."""

    def matches_commit(self, commit: StageCommit) -> bool:
        is_sharded = self.spec.is_sharded
        count = self.spec.slice_count if is_sharded else self.spec.microbatch_count
        return (
            self.spec == commit.spec
            and (
                not self.spec.rollback
                or describe_state(self.batch).compute_state_digest() == commit.result.state_digest
            )
            and self.forward.compute_prefix_digest(count) == commit.result.forward_input
            and (is_sharded or self.backward.compute_prefix_digest(count + 1) == commit.result.backward_input)
            and (self.spec.is_skipped or self.forward.payloads[count:] == [commit.reduction.encode()])
        )

    def compute_content_digest(self) -> bytes:
        return combine_digests([compute_digest(self.batch), *self.forward.digests, *self.backward.digests])


def encode_step_record(record: StepRecord) -> list[Buffer]:
    """Return the file's contents as parts, which share the payloads' memory."""
    forward, backward = record.forward.payloads, record.backward.payloads
    header = _Header(
        record.stage,
        record.spec,
        len(record.batch),
        [len(payload) for payload in forward],
        [len(payload) for payload in backward],
        record.compute_content_digest(),
    )
    return [_FORMAT.encode(header), record.batch, *forward, *backward]


def decode_step_record(data: memoryview, name: str) -> StepRecord:
    """Raises `CorruptDataError`, with `name` in the message, unless every byte is intact."""
    header, start = _FORMAT.decode(data, name)
    offsets = list(
        accumulate([header.batch_size, *header.forward_sizes, *header.backward_sizes], initial=start)
    )
    batch, *payloads = [data[first:end] for first, end in pairwise(offsets)]
    count = len(header.forward_sizes)
    record = StepRecord(
        header.stage, header.spec, batch, PayloadStream(payloads[:count]), PayloadStream(payloads[count:])
    )
    if offsets[-1] != len(data) or record.compute_content_digest() != header.content_digest:
        raise CorruptDataError(f"{name}: the payloads do not match their checksum")
    return record
