"""A `ShardExecutor` made of hashes, and the reference execution that results are checked against.

Every output depends on the whole state in memory, the step's specification and the inputs in order, so a
step that is lost, repeated or run on other inputs changes every later digest.
"""

import functools
import math
import random
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

from livestage.protocol.digests import DIGEST_SIZE, Buffer, compute_digest, compute_stream_digest
from livestage.protocol.records import REDUCTION_SIZE, Reduction, Revision, StageResult, StepSpec
from livestage.protocol.revisions import get_revision_number
from livestage.protocol.schedule import StagePass, can_overlap, get_pass, get_shard_microbatches
from livestage.protocol.shards import join_output_digests
from livestage.protocol.state import MIN_CHUNK_SIZE, StateDescriptor, StateImage, describe_state
from tests.simulation.scheduler import Violation

NORMAL_BATCH, NON_FINITE_BATCH, RAISING_BATCH = b"\0", b"\1", b"\2"
"""The first byte of a batch. Activations carry it to the later stages."""
GRADIENT_PART_BYTES = 64
_SECTION_TAG, _SECTION = slice(16, 32), slice(32, 32 + 2 * DIGEST_SIZE)
"""With an update delay, the revision and the predicted weights for the passes of the next two steps."""


@dataclass(frozen=True)
class ModelShape:
    stage_count: int
    chunk_count: int
    is_sparse: bool
    """A step changes one chunk, instead of all."""
    activation_bytes: int
    step_compute_s: float
    raising_stage: int

    @property
    def state_bytes(self) -> int:
        return self.chunk_count * MIN_CHUNK_SIZE - 1024

    def with_stage_count(self, stage_count: int) -> "ModelShape":
        """A step keeps its total compute time."""
        step_compute_s = self.step_compute_s * self.stage_count / stage_count
        raising_stage = min(self.raising_stage, stage_count - 1)
        return replace(
            self, stage_count=stage_count, step_compute_s=step_compute_s, raising_stage=raising_stage
        )


def _repeat_digest(digest: bytes, size: int) -> bytes:
    return digest * (size // len(digest))


def _get_section_tag(spec: StepSpec) -> bytes:
    return b"revision%08d" % get_revision_number(spec.full_plan.revision)


@dataclass
class _OpenShard:
    seed: bytes
    kind: bytes
    piece_count: int = 0
    forward_digests: list[bytes] = field(default_factory=list)
    backward_digests: list[bytes] = field(default_factory=list)


@dataclass
class _OpenStep:
    spec: StepSpec
    seed: bytes
    has_gradient: bool
    shards: dict[int, _OpenShard] = field(default_factory=dict)
    sum_digests: dict[int, bytes] = field(default_factory=dict)


class HashExecutor:
    """Raises `Violation` if it is called in an order that `ShardExecutor` does not allow."""

    def __init__(
        self, shape: ModelShape, stage: int, add_time: Callable[[float], None] = lambda _: None
    ) -> None:
        self.memory = bytearray()
        self.output_fault = b""
        """Mixed into the next output, once."""
        self.piece_fault = self.sum_fault = b""
        """Mixed into the next piece and the next sum, once."""
        self.shard_starts: list[tuple[int, int]] = []
        """The step and the shard of each `begin_shard`."""
        self.on_capture: Callable[[StateImage], None] = lambda image: None
        self._shape = shape
        self._stage = stage
        self._is_last = stage == shape.stage_count - 1
        self._add_time = add_time
        self._descriptor: StateDescriptor | None = None
        self._steps: list[_OpenStep] = []
        self._step: _OpenStep | None = None
        self._shard: int | None = None
        """With `_step`, the selection."""

    def prepare(self) -> None:
        pass

    def initialize(self) -> bytes:
        # Version 0 is smaller than later ones, like a state without optimizer moments.
        seed = compute_digest(b"stage %d" % self._stage)
        self.memory = bytearray(_repeat_digest(seed, self._shape.state_bytes // 2))
        self.abort_step()
        return self._describe_memory()

    def load(self, image: StateImage) -> None:
        self.memory = bytearray(image.data)
        self._descriptor = image.descriptor
        self.abort_step()

    def capture(self) -> StateImage:
        self._require(self._descriptor is not None, "capture without a state")
        image = StateImage(self._descriptor, memoryview(bytearray(self.memory)))
        self.on_capture(image)
        return image

    def select_shard(self, step: int, shard: int | None) -> None:
        self._step = next((item for item in self._steps if item.spec.step == step), None)
        self._shard = shard
        self._require(self._step is not None, f"select_shard({step}, {shard}) of a step that is not open")

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        self._require(self._descriptor is not None, "begin_step without a state")
        is_early = len(self._steps) == 1 and can_overlap(self._steps[0].spec, spec)
        self._require(is_early or not self._steps, f"begin_step({spec.step}) while a step is in progress")
        self._require(
            not (spec.is_sharded and batch), f"begin_step({spec.step}) of a sharded step got a batch"
        )
        header = struct.pack("<qqd", spec.step, spec.microbatch_count, spec.learning_rate_scale)
        if (revision := spec.full_plan.revision) is not None:
            header += b"%d" % revision.number
        is_delayed = spec.full_plan.update_delay
        weights = self._read_predictions(spec)[is_early] if is_delayed else compute_digest(self.memory)
        self._step = step = _OpenStep(spec, compute_digest(weights + header + bytes(batch)), spec.is_skipped)
        self._steps.append(step)
        self._shard = None if spec.is_sharded else 0
        if not spec.is_sharded:
            step.shards[0] = _OpenShard(step.seed, bytes(batch[:1]))

    def begin_shard(self, shard: int, batch: Buffer) -> None:
        self._require(self._is_sharded() and 0 <= shard < self._spec.shard_count, f"begin_shard({shard})")
        step, self._shard = self._step, shard
        self.shard_starts.append((step.spec.step, shard))
        if not step.spec.full_plan.update_delay:
            step.shards.clear()
        seed = compute_digest(step.seed + b"%d" % shard + bytes(batch))
        step.shards[shard] = _OpenShard(seed, bytes(batch[:1]))

    def forward(self, index: int, activation: Buffer) -> Buffer:
        shard = self._get_shard(StagePass(True, index), f"forward({index})")
        shard.kind = bytes(activation[:1]) or shard.kind
        if shard.kind == RAISING_BATCH and self._stage == self._shape.raising_stage:
            raise ValueError(f"model code rejects the batch of step {self._spec.step}")
        digest = self._compute_output(shard.seed + b"forward%d" % index + bytes(activation))
        shard.forward_digests.append(digest)
        return b"" if self._is_last else shard.kind + _repeat_digest(digest, self._shape.activation_bytes)

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        shard = self._get_shard(StagePass(False, index), f"backward({index})")
        forward_digest = shard.forward_digests[len(shard.backward_digests)]
        digest = self._compute_output(shard.seed + forward_digest + bytes(gradient))
        shard.backward_digests.append(digest)
        return b"" if self._stage == 0 else _repeat_digest(digest, self._shape.activation_bytes)

    def finish_backward(self) -> Reduction:
        shard = self._get_shard(None, "finish_backward")
        self._require(not self._step.has_gradient, "finish_backward is repeated")
        self._require(not self._is_sharded(), "finish_backward in a sharded step")
        self._step.has_gradient = True
        return self._create_reduction(compute_digest(b"".join(shard.backward_digests)), shard.kind)

    def compute_piece(self, slice_index: int) -> Buffer:
        shard = self._get_shard(None, f"compute_piece({slice_index})")
        is_due = shard.piece_count == slice_index < self._spec.slice_count
        self._require(is_due, f"compute_piece({slice_index}) out of order")
        shard.piece_count += 1
        fault, self.piece_fault = self.piece_fault, b""
        data = b"".join((shard.seed, b"piece%d" % slice_index, *shard.backward_digests, fault))
        return self._compute_part(shard.kind or NORMAL_BATCH, data)

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        is_valid = self._has_slice(slice_index) and len(pieces) == self._spec.shard_count
        self._require(is_valid, f"sum_pieces({slice_index}) of {len(pieces)} pieces")
        is_finite = all(math.isfinite(Reduction.decode(piece[:REDUCTION_SIZE]).loss) for piece in pieces)
        fault, self.sum_fault = self.sum_fault, b""
        data = b"".join((b"sum%d %d" % (self._spec.step, slice_index), *pieces, fault))
        return self._compute_part(NORMAL_BATCH if is_finite else NON_FINITE_BATCH, data)

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        step = self._step
        is_valid = self._has_slice(slice_index) and slice_index not in step.sum_digests
        self._require(is_valid, f"load_sum({slice_index}) is repeated, or outside a sharded step")
        self._require(step is self._steps[0], f"load_sum({slice_index}) before the parent version exists")
        step.sum_digests[slice_index] = compute_digest(payload)
        step.has_gradient = len(step.sum_digests) == step.spec.slice_count
        return Reduction.decode(payload[:REDUCTION_SIZE])

    def apply(self, total: Reduction) -> bytes:
        step = self._step
        self._require(step is not None and step is self._steps[0] and step.has_gradient, "apply out of order")
        spec, self._step = self._steps.pop(0).spec, None
        has_section = spec.full_plan.update_delay or self.memory[_SECTION_TAG] == _get_section_tag(spec)
        following = self._read_predictions(spec)[1] if has_section else b""
        parent_digest = compute_digest(self.memory) if has_section else b""
        if not spec.is_skipped and math.isfinite(total.loss + total.squared_norm):
            self._add_time(self._shape.step_compute_s / 5 / spec.shard_count)
            sum_digests = [step.sum_digests[index] for index in range(spec.slice_count)]
            gradient = sum_digests or step.shards[0].backward_digests
            key = compute_digest(b"".join((parent_digest, step.seed, *gradient, total.encode())))
            self.memory.extend(bytes(self._shape.state_bytes - len(self.memory)))
            chunk_count = self._shape.chunk_count
            for index in (key[0] % min(2, chunk_count),) if self._shape.is_sparse else range(chunk_count):
                offset = index * MIN_CHUNK_SIZE
                self.memory[offset : offset + 16] = compute_digest(key + b"%d" % index)
        if has_section:
            self.memory[_SECTION_TAG] = _get_section_tag(spec)
            self.memory[_SECTION] = following + compute_digest(self.memory)
        return self._describe_memory()

    def abort_step(self) -> None:
        self._steps, self._step = [], None

    def flip_memory_bit(self, generator: random.Random) -> None:
        if self.memory:
            self.memory[generator.randrange(len(self.memory))] ^= 1 << generator.randrange(8)

    @property
    def _spec(self) -> StepSpec | None:
        return self._step and self._step.spec

    def _read_predictions(self, spec: StepSpec) -> tuple[bytes, bytes]:
        """Return what the passes of the next two steps read. Another revision's section does not count."""
        if self.memory[_SECTION_TAG] != _get_section_tag(spec):
            return (compute_digest(self.memory),) * 2
        section = bytes(self.memory[_SECTION])
        return section[:DIGEST_SIZE], section[DIGEST_SIZE:]

    def _is_sharded(self) -> bool:
        return self._spec is not None and self._spec.is_sharded

    def _has_slice(self, slice_index: int) -> bool:
        return self._is_sharded() and 0 <= slice_index < self._spec.slice_count

    def _get_shard(self, next_pass: StagePass | None, call: str) -> _OpenShard:
        shard = self._step and self._step.shards.get(self._shard)
        self._require(shard is not None, f"{call} outside a shard")
        position = len(shard.forward_digests) + len(shard.backward_digests)
        self._require(get_pass(self._spec, position, self._shard) == next_pass, f"{call} out of order")
        return shard

    def _create_reduction(self, digest: bytes, kind: bytes) -> Reduction:
        loss, squared_norm = struct.unpack_from("<II", digest)
        if not self._is_last:
            return Reduction(0.0, squared_norm / 7)
        return Reduction(math.nan if kind == NON_FINITE_BATCH else loss / 7, squared_norm / 7)

    def _compute_part(self, kind: bytes, data: bytes) -> bytes:
        self._add_time(self._shape.step_compute_s * 0.05 / self._spec.shard_count / self._spec.slice_count)
        fault, self.output_fault = self.output_fault, b""
        digest = compute_digest(data + fault)
        payload = kind + _repeat_digest(digest, GRADIENT_PART_BYTES)
        return self._create_reduction(digest, kind).encode() + payload[REDUCTION_SIZE:]

    def _compute_output(self, data: bytes) -> bytes:
        self._add_time(self._shape.step_compute_s * 0.4 / self._spec.microbatch_count)
        fault, self.output_fault = self.output_fault, b""
        return compute_digest(data + fault)

    def _describe_memory(self) -> bytes:
        self._descriptor = describe_state(self.memory)
        return self._descriptor.compute_state_digest()

    def _require(self, condition: bool, detail: str) -> None:
        if not condition:
            raise Violation("executor_contract", f"stage {self._stage}: {detail}")


@dataclass(frozen=True)
class ReferenceStep:
    spec: StepSpec
    batch: bytes
    reduction: Reduction
    results: tuple[StageResult, ...]
    part_digests: Sequence[Sequence[bytes]] = ()
    """By stage, the digests of a sharded step's pieces and sums."""


class ReferenceExecution:
    """Runs the steps once, in order, in one process."""

    def __init__(self, shape: ModelShape) -> None:
        self.executors = [HashExecutor(shape, stage) for stage in range(shape.stage_count)]
        self.state_digests = [tuple(executor.initialize() for executor in self.executors)]
        """Indexed by version, then by stage."""
        self.steps: dict[int, ReferenceStep] = {}
        self._shape = shape

    def rebuild_images(self, version: int) -> list[StateImage]:
        steps = []
        while version:
            rollback = self.steps[version].spec.rollback
            steps += [] if rollback else [self.steps[version]]
            version = rollback.version if rollback else version - 1
        execution = ReferenceExecution(self._shape)
        for step in reversed(steps):
            if step.spec.full_plan.is_split:
                execution.run_split(step.spec, step.batch, len(step.results))
            else:
                execution.run_step(step.spec, step.batch)
        return [executor.capture() for executor in execution.executors]

    def convert_images(self, stage_count: int, revision: Revision) -> list[StateImage]:
        """Return the stages of a new split. Each depends on all stages of the newest version."""
        source = b"".join(self.state_digests[-1]) + revision.patch.encode()
        seeds = (compute_digest(source + b"%d" % stage) for stage in range(stage_count))
        states = (bytearray(_repeat_digest(seed, self._shape.state_bytes)) for seed in seeds)
        return [StateImage(describe_state(state), memoryview(state)) for state in states]

    def run_split(self, spec: StepSpec, batch: bytes, stage_count: int) -> ReferenceStep:
        images, shape = self.convert_images(stage_count, spec.full_plan.revision), self._shape
        self.executors = [HashExecutor(shape.with_stage_count(stage_count), i) for i in range(stage_count)]
        for executor, image in zip(self.executors, images, strict=True):
            executor.load(image)
        self.state_digests.append(tuple(image.descriptor.compute_state_digest() for image in images))
        empty = compute_stream_digest(())
        results = tuple(StageResult(empty, empty, empty, empty, item) for item in self.state_digests[-1])
        self.steps[spec.step] = ReferenceStep(spec, batch, Reduction(), results)
        return self.steps[spec.step]

    def run_step(self, spec: StepSpec, batch: bytes) -> ReferenceStep:
        if spec.is_sharded:
            return self._run_sharded_step(spec, batch)
        stages = range(len(self.executors))
        forward: list[list[Buffer]] = [[b""] * spec.microbatch_count]
        for stage, executor in enumerate(self.executors):
            executor.begin_step(spec, batch if stage in (0, stages[-1]) else b"")
            forward.append([executor.forward(*item) for item in enumerate(forward[-1])])
        total = Reduction()
        gradients: list[Buffer] = [b""] * spec.microbatch_count
        backward = [[] if spec.is_skipped else [*gradients, total.encode()]]
        for executor in reversed(self.executors):
            gradients = [executor.backward(*item) for item in enumerate(gradients)]
            if not spec.is_skipped:
                total = total.add(executor.finish_backward())
            backward.insert(0, [] if spec.is_skipped else [*gradients, total.encode()])
        self.state_digests.append(tuple(executor.apply(total) for executor in self.executors))
        if spec.rollback is not None:
            for executor, image in zip(
                self.executors, self.rebuild_images(spec.rollback.version), strict=True
            ):
                executor.load(image)
            self.state_digests[-1] = self.state_digests[spec.rollback.version]
        streams = [(forward[at], forward[at + 1], backward[at + 1], backward[at]) for at in stages]
        results = tuple(
            StageResult(*map(compute_stream_digest, streams[stage]), self.state_digests[-1][stage])
            for stage in stages
        )
        self.steps[spec.step] = ReferenceStep(spec, batch, total, results)
        return self.steps[spec.step]

    def _run_sharded_step(self, spec: StepSpec, batch: bytes) -> ReferenceStep:
        for executor in self.executors:
            executor.begin_step(spec, b"")
        shards = [self._run_shard(spec, shard, batch) for shard in range(spec.shard_count)]
        total, digests, part_digests = Reduction(), [], []
        for stage, executor in reversed(list(enumerate(self.executors))):
            outputs, pieces = zip(*(shard[stage] for shard in shards), strict=True)
            sums = [executor.sum_pieces(*item) for item in enumerate(zip(*pieces, strict=True))]
            part_digests.insert(0, [compute_digest(part) for parts in (*pieces, sums) for part in parts])
            reductions = (executor.load_sum(*item) for item in enumerate(sums))
            partial_sums = (
                total,
                total := total.add(functools.reduce(Reduction.add, reductions, Reduction())),
            )
            backward_digests = (compute_stream_digest([item.encode()]) for item in partial_sums)
            digests.insert(0, (compute_stream_digest(sums), join_output_digests(outputs), *backward_digests))
        self.state_digests.append(tuple(executor.apply(total) for executor in self.executors))
        stages = zip(digests, self.state_digests[-1], strict=True)
        results = tuple(StageResult(*stream_digests, state_digest) for stream_digests, state_digest in stages)
        self.steps[spec.step] = ReferenceStep(spec, batch, total, results, part_digests)
        return self.steps[spec.step]

    def _run_shard(
        self, spec: StepSpec, shard: int, batch: bytes
    ) -> list[tuple[tuple[bytes, bytes], list[Buffer]]]:
        """Return each stage's two output digests and its pieces."""
        microbatches = get_shard_microbatches(spec, shard)
        payloads: list[Buffer] = [b""] * len(microbatches)
        forward_digests, results = [], []
        for stage, executor in enumerate(self.executors):
            executor.begin_shard(shard, batch if stage in (0, len(self.executors) - 1) else b"")
            payloads = list(map(executor.forward, microbatches, payloads))
            forward_digests.append(compute_stream_digest(payloads))
        for executor in reversed(self.executors):
            payloads = list(map(executor.backward, microbatches, payloads))
            pieces = list(map(executor.compute_piece, range(spec.slice_count)))
            results.insert(0, ((forward_digests.pop(), compute_stream_digest(payloads)), pieces))
        return results
