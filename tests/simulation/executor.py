"""A `StageExecutor` made of hashes, and the reference execution that results are checked against.

Every output depends on the whole state in memory, the step's specification and the inputs in order, so a
step that is lost, repeated or run on other inputs changes every later digest.
"""

import math
import random
import struct
from collections.abc import Callable
from dataclasses import dataclass

from livestage.protocol.digests import Buffer, compute_digest, compute_stream_digest
from livestage.protocol.records import Reduction, StageResult, StepSpec
from livestage.protocol.schedule import StagePass, get_pass
from livestage.protocol.state import MIN_CHUNK_SIZE, StateDescriptor, StateImage, describe_state
from tests.simulation.scheduler import Violation

NORMAL_BATCH, NON_FINITE_BATCH, RAISING_BATCH = b"\0", b"\1", b"\2"
"""The first byte of a batch. Activations carry it to the later stages."""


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


def _repeat_digest(digest: bytes, size: int) -> bytes:
    return digest * (size // len(digest))


class HashExecutor:
    """Raises `Violation` if it is called in an order that `StageExecutor` does not allow."""

    def __init__(
        self, shape: ModelShape, stage: int, add_time: Callable[[float], None] = lambda _: None
    ) -> None:
        self.memory = bytearray()
        self.output_fault = b""
        """Mixed into the next output, once."""
        self.on_capture: Callable[[StateImage], None] = lambda image: None
        self._shape = shape
        self._stage = stage
        self._is_last = stage == shape.stage_count - 1
        self._add_time = add_time
        self._descriptor: StateDescriptor | None = None
        self._spec: StepSpec | None = None

    def prepare(self) -> None:
        pass

    def initialize(self) -> bytes:
        # Version 0 is smaller than later ones, like a state without optimizer moments.
        seed = compute_digest(b"stage %d" % self._stage)
        self.memory = bytearray(_repeat_digest(seed, self._shape.state_bytes // 2))
        self._spec = None
        return self._describe_memory()

    def load(self, image: StateImage) -> None:
        self.memory = bytearray(image.data)
        self._descriptor = image.descriptor
        self._spec = None

    def capture(self) -> StateImage:
        self._require(self._descriptor is not None, "capture without a state")
        image = StateImage(self._descriptor, memoryview(bytearray(self.memory)))
        self.on_capture(image)
        return image

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        self._require(self._descriptor is not None, "begin_step without a state")
        self._require(self._spec is None, f"begin_step({spec.step}) while a step is in progress")
        self._spec = spec
        self._kind = bytes(batch[:1])
        header = struct.pack("<qqd", spec.step, spec.microbatch_count, spec.learning_rate_scale)
        self._seed = compute_digest(compute_digest(self.memory) + header + bytes(batch))
        self._forward_digests: list[bytes] = []
        self._backward_digests: list[bytes] = []
        self._is_backward_finished = spec.is_skipped

    def forward(self, index: int, activation: Buffer) -> Buffer:
        self._require(self._is_next(StagePass(True, index)), f"forward({index}) out of order")
        self._kind = bytes(activation[:1]) or self._kind
        if self._kind == RAISING_BATCH and self._stage == self._shape.raising_stage:
            raise ValueError(f"model code rejects the batch of step {self._spec.step}")
        digest = self._compute_output(b"forward%d" % index + bytes(activation))
        self._forward_digests.append(digest)
        return b"" if self._is_last else self._kind + _repeat_digest(digest, self._shape.activation_bytes)

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        self._require(self._is_next(StagePass(False, index)), f"backward({index}) out of order")
        digest = self._compute_output(self._forward_digests[index] + bytes(gradient))
        self._backward_digests.append(digest)
        return b"" if self._stage == 0 else _repeat_digest(digest, self._shape.activation_bytes)

    def finish_backward(self) -> Reduction:
        self._require(self._is_next(None) and not self._is_backward_finished, "finish_backward out of order")
        self._is_backward_finished = True
        loss, squared_norm = struct.unpack_from("<II", compute_digest(b"".join(self._backward_digests)))
        if not self._is_last:
            return Reduction(0.0, squared_norm / 7)
        return Reduction(math.nan if self._kind == NON_FINITE_BATCH else loss / 7, squared_norm / 7)

    def apply(self, total: Reduction) -> bytes:
        self._require(self._spec is not None and self._is_backward_finished, "apply out of order")
        spec, self._spec = self._spec, None
        if not spec.is_skipped and math.isfinite(total.loss + total.squared_norm):
            self._add_time(self._shape.step_compute_s / 5)
            key = compute_digest(b"".join((self._seed, *self._backward_digests, total.encode())))
            self.memory.extend(bytes(self._shape.state_bytes - len(self.memory)))
            chunk_count = self._shape.chunk_count
            for index in (key[0] % min(2, chunk_count),) if self._shape.is_sparse else range(chunk_count):
                offset = index * MIN_CHUNK_SIZE
                self.memory[offset : offset + 16] = compute_digest(key + b"%d" % index)
        return self._describe_memory()

    def abort_step(self) -> None:
        self._spec = None

    def flip_memory_bit(self, generator: random.Random) -> None:
        if self.memory:
            self.memory[generator.randrange(len(self.memory))] ^= 1 << generator.randrange(8)

    def _is_next(self, stage_pass: StagePass | None) -> bool:
        position = len(self._forward_digests) + len(self._backward_digests)
        return self._spec is not None and get_pass(self._spec, position) == stage_pass

    def _compute_output(self, data: bytes) -> bytes:
        self._add_time(self._shape.step_compute_s * 0.4 / self._spec.microbatch_count)
        fault, self.output_fault = self.output_fault, b""
        return compute_digest(self._seed + data + fault)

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


class ReferenceExecution:
    """Runs the steps once, in order, in one process."""

    def __init__(self, shape: ModelShape) -> None:
        self.executors = [HashExecutor(shape, stage) for stage in range(shape.stage_count)]
        self.state_digests = [tuple(executor.initialize() for executor in self.executors)]
        """Indexed by version, then by stage."""
        self.steps: dict[int, ReferenceStep] = {}

    def run_step(self, spec: StepSpec, batch: bytes) -> ReferenceStep:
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
        streams = [(forward[at], forward[at + 1], backward[at + 1], backward[at]) for at in stages]
        results = tuple(
            StageResult(*map(compute_stream_digest, streams[stage]), self.state_digests[-1][stage])
            for stage in stages
        )
        self.steps[spec.step] = ReferenceStep(spec, batch, total, results)
        return self.steps[spec.step]
