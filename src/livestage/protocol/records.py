"""The records that define training history. Step n turns version n-1 into version n."""

import enum
import math
import struct
from typing import Self

import msgspec
from msgspec import Struct

from livestage.protocol.digests import Buffer, compute_digest, compute_secure_digest
from livestage.protocol.job import BoundaryBits, GradientBits, MatmulPrecision
from livestage.protocol.origins import ImportedSource, Origin

ROLLBACK_PRODUCER = "(rollback)"
"""Of the batch without rows that a rollback's step has if none is queued."""
SPLIT_PRODUCER = "(split)"
"""Of the batch without rows that reserves the step of a new split."""
LEADER_PRODUCERS = frozenset((ROLLBACK_PRODUCER, SPLIT_PRODUCER))
"""All producers whose batches a leader creates. Each job numbers its own, and no client may name them."""
EMPTY_BATCH = (2).to_bytes(8, "little") + b"{}"
_REDUCTION_LAYOUT = struct.Struct("<dd")
REDUCTION_SIZE = _REDUCTION_LAYOUT.size


class BatchRecord(Struct, frozen=True, array_like=True):
    """Binds an acknowledged batch to exactly one step."""

    step: int
    batch_digest: bytes
    """BLAKE3 of the batch, which is a safetensors payload."""
    row_count: int
    source: str | ImportedSource
    """The producer, with the origin only if that differs, so that old records keep their bytes."""
    sequence: int

    @property
    def producer(self) -> str:
        return self.source if isinstance(self.source, str) else self.source.producer

    @property
    def imported_origin(self) -> Origin | None:
        return None if isinstance(self.source, str) else self.source.origin

    @property
    def origin(self) -> Origin:
        return self.imported_origin or Origin(self.producer, self.sequence)

    def renumber(self, producer: str, sequence: int) -> Self:
        """Return the record of this batch under an import producer."""
        return msgspec.structs.replace(self, source=ImportedSource(producer, self.origin), sequence=sequence)


class LossMode(enum.Enum):
    MICROBATCH_MEAN = 0
    """Steps that version 0.1 committed: the mean of the microbatches' losses, weighted by their rows.

    Such a step also has none of the executor's later corrections and guards, so that it keeps its bits.
    """
    WHOLE_BATCH = 1
    """The loss of the whole batch, as in the unsplit model."""
    WHOLE_BATCH_IF_JOINABLE = 2
    """New steps of a job that version 0.1 started, which chose its microbatch count without a trial.

    If the microbatches' outputs cannot be joined, their losses are weighted by their rows, as before.
    """


class Reduction(Struct, frozen=True, array_like=True):
    """Loss and squared gradient norm, summed from the last stage toward stage 0.

    Values can be NaN, so compare `encode()` results and not the structs.
    """

    loss: float = 0.0
    squared_norm: float = 0.0

    @property
    def is_finite(self) -> bool:
        return math.isfinite(self.loss) and math.isfinite(self.squared_norm)

    def exceeds(self, limit: "Reduction | None") -> bool:
        return limit is not None and (self.loss > limit.loss or self.squared_norm > limit.squared_norm)

    def add(self, other: "Reduction") -> "Reduction":
        return Reduction(self.loss + other.loss, self.squared_norm + other.squared_norm)

    def encode(self) -> bytes:
        # The sign and payload of a NaN depend on the instruction that produced it.
        values = (self.loss, self.squared_norm)
        return _REDUCTION_LAYOUT.pack(*(value if value == value else float("nan") for value in values))

    @classmethod
    def decode(cls, payload: Buffer) -> Self:
        return cls(*_REDUCTION_LAYOUT.unpack(payload))


class Revision(Struct, frozen=True, array_like=True):
    """A job's code and settings after `number` updates. `revisions.py` creates and applies `patch`."""

    number: int
    patch: str


class Rollback(Struct, frozen=True, array_like=True):
    """The earlier version that a step restores. Such a step is otherwise like a skipped one."""

    version: int
    state_digests: tuple[bytes, ...]


class StepPlan(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How a batch is computed. Give a new field a default, so that stored records keep their bytes."""

    microbatch_count: int = msgspec.field(name="microbatches")
    loss_mode: LossMode = msgspec.field(name="loss")
    shard_count: int = msgspec.field(default=1, name="shards")
    slice_count: int = msgspec.field(default=0, name="slices")
    """The slices of each stage's encoded gradient. 0 with one shard, which exchanges no gradient."""
    gradient_bits: GradientBits = 32
    matmul_precision: MatmulPrecision = "float32"
    boundary_bits: BoundaryBits = 32
    revision: Revision | None = None
    rollback: Rollback | None = None
    spike_limit: Reduction | None = None
    discarded_step_count: int = msgspec.field(default=0, name="discarded")
    """Earlier steps that rollbacks undid or skipped. 0 in a skipped step, or without `compute_version`."""
    update_delay: int = 0
    """That of the step's revision. 0 in a skipped step."""
    shard_sizes: tuple[int, ...] = msgspec.field(default=(), name="sizes")
    """The microbatches of each shard, if the leader has chosen them. Otherwise they are divided evenly."""
    is_split: bool = msgspec.field(default=False, name="split")
    """The step converts its parent version into the stages of `revision`, and is otherwise skipped."""
    keeps_revision: bool = msgspec.field(default=False, name="keeps")
    """Set in a revised job with `update_delay`: without an update, the step keeps another revision's image.

    Release 39ddf362 rewrote that image as one of `revision`.
    """


class StepSpec(Struct, frozen=True, array_like=True):
    """Everything besides the parent state and the batch's bytes that determines a step's result."""

    step: int
    batch_digest: bytes
    row_count: int
    plan: StepPlan | int
    """Version 0.1 stored the microbatch count alone."""
    learning_rate_scale: float = 1.0
    """Multiplies the learning rate that the model's schedule gives for this step."""

    @property
    def microbatch_count(self) -> int:
        """0 for a skipped step, which exchanges no tensors and leaves the state unchanged."""
        return self.full_plan.microbatch_count

    @property
    def loss_mode(self) -> LossMode:
        return self.full_plan.loss_mode

    @property
    def full_plan(self) -> StepPlan:
        return StepPlan(self.plan, LossMode.MICROBATCH_MEAN) if isinstance(self.plan, int) else self.plan

    @property
    def shard_count(self) -> int:
        return self.full_plan.shard_count

    @property
    def slice_count(self) -> int:
        return self.full_plan.slice_count

    @property
    def is_sharded(self) -> bool:
        """False for a skipped step."""
        return self.shard_count > 1

    @property
    def rollback(self) -> Rollback | None:
        return self.full_plan.rollback

    @property
    def is_skipped(self) -> bool:
        return self.microbatch_count == 0

    def compute_digest(self) -> bytes:
        return compute_digest(msgspec.msgpack.encode(self))

    def has_update(self, total: Reduction) -> bool:
        return not self.is_skipped and total.is_finite and not total.exceeds(self.full_plan.spike_limit)


class StageResult(Struct, frozen=True, array_like=True):
    """Digests of one stage's execution of one step.

    A forward digest covers the activation payloads in microbatch order. A backward digest covers the
    gradient payloads, then the encoded partial `Reduction`. At the ends of the pipeline the payloads
    are empty, and the last stage's partial input is `Reduction()`. A skipped step's streams are empty.

    In a sharded step, `forward_input` covers the gradient's sums in slice order, and the backward digests
    cover only the partial `Reduction`. `forward_output` is `shards.join_output_digests` of all shards, which
    only the leader knows: in a vote it is empty.
    """

    forward_input: bytes
    forward_output: bytes
    backward_input: bytes
    backward_output: bytes
    state_digest: bytes

    def has_wrong_stream(self, expected: "StageResult") -> bool:
        """Return whether an output stream differs from `expected` although its inputs are equal."""
        return self.forward_input == expected.forward_input and (
            self.forward_output != expected.forward_output
            or (
                self.backward_input == expected.backward_input
                and self.backward_output != expected.backward_output
            )
        )


class ControlKind(enum.Enum):
    PAUSE = "pause"
    RESUME = "resume"
    SCALE_LEARNING_RATE = "scale_learning_rate"
    SKIP_STEP = "skip_step"


class ControlRecord(Struct, frozen=True, array_like=True):
    """An operator command. `step` is the first step that it affects."""

    kind: ControlKind
    step: int
    value: float | None = None


class StageCommit(Struct, frozen=True, array_like=True):
    """The part of a commit record that concerns one stage."""

    spec: StepSpec
    reduction: Reduction
    result: StageResult

    def get_voted_result(self) -> StageResult:
        return (
            msgspec.structs.replace(self.result, forward_output=b"") if self.spec.is_sharded else self.result
        )


class CommitRecord(Struct, frozen=True, array_like=True):
    previous_hash: bytes
    """`compute_hash()` of the previous record. For step 1, BLAKE3 of the manifest's `job_id`."""
    batch: BatchRecord
    spec: StepSpec
    reduction: Reduction
    """The total over all stages. `spec.has_update` says whether they applied it."""
    results: tuple[StageResult, ...]
    voters: tuple[tuple[str, ...], ...]
    controls: tuple[ControlRecord, ...]
    term: int
    generation: int
    committed_unix_s: float

    @property
    def step(self) -> int:
        return self.spec.step

    def compute_hash(self) -> bytes:
        return compute_secure_digest(msgspec.msgpack.encode(self))

    def get_stage_commit(self, stage: int) -> StageCommit:
        return StageCommit(self.spec, self.reduction, self.results[stage])
