"""One execution of one step. It turns inputs into executor calls, and their results into outputs.

computing -> complete (it has all outputs) -> applying -> applied
"""

import enum
from dataclasses import dataclass, field

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import VERIFIED_GENERATION, Direction, StreamPayload
from livestage.protocol.records import REDUCTION_SIZE, Reduction, StageCommit, StageResult, StepSpec
from livestage.protocol.schedule import iterate_passes
from livestage.protocol.state import StageExecutor, StateImage
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import StepRecord
from livestage.worker.actions import ComputeTask, TaskFinished
from livestage.worker.context import StageContext

StreamPair = tuple[PayloadStream, PayloadStream]
"""Indexed by `Direction`."""


def create_streams() -> StreamPair:
    return PayloadStream(), PayloadStream()


def get_stream_length(spec: StepSpec) -> int:
    return 0 if spec.is_skipped else spec.microbatch_count + 1


@dataclass(eq=False)
class StepOutputs:
    spec: StepSpec
    generation: int
    """`VERIFIED_GENERATION` once they match the commit record."""
    start_time: float
    streams: StreamPair = field(default_factory=create_streams)

    @property
    def is_complete(self) -> bool:
        return min(map(len, self.streams)) == get_stream_length(self.spec)


class StepTask(ComputeTask):
    """A call that changes the executor's state."""


@dataclass(eq=False)
class _BeginStep(StepTask):
    spec: StepSpec
    batch: Buffer

    def run(self, executor: StageExecutor) -> None:
        executor.begin_step(self.spec, self.batch)


@dataclass(eq=False)
class _RunPass(StepTask):
    direction: Direction
    index: int
    payload: Buffer

    def run(self, executor: StageExecutor) -> Buffer:
        run_pass = executor.forward if self.direction is Direction.FORWARD else executor.backward
        return run_pass(self.index, self.payload)


class _FinishBackward(StepTask):
    def run(self, executor: StageExecutor) -> Reduction:
        return executor.finish_backward()


@dataclass(eq=False)
class _ApplyUpdate(StepTask):
    total: Reduction

    def run(self, executor: StageExecutor) -> StateImage:
        executor.apply(self.total)
        return executor.capture()


class RunPhase(enum.IntEnum):
    COMPUTING = 0
    COMPLETE = 1
    APPLYING = 2
    APPLIED = 3


class StepRun:
    def __init__(self, context: StageContext, record: StepRecord, generation: int) -> None:
        """`record` has the inputs that have arrived, and receives the others."""
        self.phase = RunPhase.COMPUTING
        self.spec = record.spec
        self.step = record.spec.step
        self.generation = generation
        self.record = record
        self.inputs = (record.forward, record.backward)
        self.outputs = StepOutputs(self.spec, generation, context.outbox.now)
        self.total = Reduction()
        self.result: StageResult | None = None
        self.image: StateImage | None = None
        self.compute_s = 0.0
        self.transfer_s = [0.0, 0.0]
        """For each direction, the longest that a payload took to arrive."""
        self._context = context
        self._passes = list(iterate_passes(self.spec))
        self._started_pass_count = 0
        self._own_reduction: Reduction | None = None
        if not self.spec.is_skipped:
            self._add_pipeline_end_inputs()
        context.outbox.start_task(_BeginStep(self.spec, record.batch))

    @property
    def has_all_inputs(self) -> bool:
        """Whether nothing more must arrive. The first stage computes the total itself."""
        forward_count, backward_count = map(len, self.inputs)
        count = min(forward_count + self._context.is_first_stage, backward_count)
        return count >= get_stream_length(self.spec)

    def add_input(self, direction: Direction, index: int, payload: Buffer) -> None:
        if index < get_stream_length(self.spec):
            self.inputs[direction].insert(index, payload)

    def add_payload(self, message: StreamPayload) -> None:
        transfer_s = self._context.outbox.now - self.outputs.start_time - message.elapsed_s
        self.transfer_s[message.direction] = max(self.transfer_s[message.direction], transfer_s)
        self.add_input(message.direction, message.index, message.payload)

    def handle_task(self, event: TaskFinished) -> None:
        self.compute_s += event.duration_s
        match event.task:
            case _RunPass(direction):
                self.outputs.streams[direction].append(event.result)
            case _FinishBackward():
                self._own_reduction = event.result
            case _ApplyUpdate():
                self._set_result(event.result)

    def use_inputs(self) -> None:
        """Start the passes whose inputs have arrived. Raises `CorruptDataError` for a malformed input."""
        if self.phase is not RunPhase.COMPUTING:
            return
        outbox = self._context.outbox
        while self._started_pass_count < len(self._passes):
            is_forward, index = self._passes[self._started_pass_count]
            direction = Direction.FORWARD if is_forward else Direction.BACKWARD
            payloads = self.inputs[direction].payloads
            if index >= len(payloads):
                return
            outbox.start_task(_RunPass(direction, index, payloads[index]))
            self._started_pass_count += 1
            if self._started_pass_count == len(self._passes):
                outbox.start_task(_FinishBackward())
        if self._own_reduction is not None:
            self._pass_reductions(self._own_reduction)
        if self.outputs.is_complete:
            self.phase = RunPhase.COMPLETE

    def apply_update(self) -> None:
        self.phase = RunPhase.APPLYING
        self._context.outbox.start_task(_ApplyUpdate(self.total))

    def verify_result(self, commit: StageCommit) -> bool:
        """Return whether the applied step equals `commit`. Its outputs then hold in every generation."""
        expected = (commit.spec, commit.result, commit.reduction.encode())
        if (self.spec, self.result, self.total.encode()) != expected:
            return False
        self.outputs.generation = VERIFIED_GENERATION
        return True

    def _add_pipeline_end_inputs(self) -> None:
        count = self.spec.microbatch_count
        for index in range(count):
            if self._context.is_first_stage:
                self.add_input(Direction.FORWARD, index, b"")
            if self._context.is_last_stage:
                self.add_input(Direction.BACKWARD, index, b"")
        if self._context.is_last_stage:
            self.add_input(Direction.BACKWARD, count, Reduction().encode())

    def _pass_reductions(self, own_reduction: Reduction) -> None:
        count = self.spec.microbatch_count
        forward_input, backward_input = self.inputs
        forward_output, backward_output = self.outputs.streams
        if len(backward_output) == count < len(backward_input):
            partial_sum = _decode_reduction(backward_input.payloads[count]).add(own_reduction).encode()
            backward_output.append(partial_sum)
            if self._context.is_first_stage:
                forward_input.insert(count, partial_sum)
        if len(forward_output) == count < len(forward_input):
            self.total = _decode_reduction(forward_input.payloads[count])
            forward_output.append(self.total.encode())

    def _set_result(self, image: StateImage) -> None:
        count, length = self.spec.microbatch_count, get_stream_length(self.spec)
        forward_input, backward_input = self.inputs
        forward_output, backward_output = self.outputs.streams
        self.phase, self.image = RunPhase.APPLIED, image
        self.result = StageResult(
            forward_input.compute_prefix_digest(count),
            forward_output.compute_prefix_digest(count),
            backward_input.compute_prefix_digest(length),
            backward_output.compute_prefix_digest(length),
            image.descriptor.compute_state_digest(),
        )


def _decode_reduction(payload: Buffer) -> Reduction:
    # A bit that flipped inside a NaN would change the step record, and not the vote.
    if len(payload) != REDUCTION_SIZE or (reduction := Reduction.decode(payload)).encode() != payload:
        raise CorruptDataError(f"a reduction of {len(payload)} bytes is not in canonical form")
    return reduction
