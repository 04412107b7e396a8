"""One execution of one step: it hands inputs to the executor as they arrive, and collects the outputs."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import REDUCTION_SIZE, Reduction, StageResult, StepSpec
from livestage.protocol.schedule import count_passes, get_pass
from livestage.protocol.state import StageExecutor, StateImage
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import StepRecord
from livestage.worker.context import StageContext
from livestage.worker.inbox import StepInputs
from livestage.worker.scope import Scope, ignore_result

T = TypeVar("T")


@dataclass(eq=False)
class StepOutputs:
    spec: StepSpec
    streams: tuple[PayloadStream, PayloadStream] = field(
        default_factory=lambda: (PayloadStream(), PayloadStream())
    )
    """Indexed by `Direction`."""
    is_verified: bool = False


def get_stream_length(spec: StepSpec) -> int:
    return 0 if spec.is_skipped else spec.microbatch_count + 1


class StepRun:
    def __init__(
        self,
        context: StageContext,
        executor: StageExecutor,
        spec: StepSpec,
        batch: Buffer,
        inputs: StepInputs,
    ) -> None:
        self.spec = spec
        self.inputs = inputs
        self.outputs = StepOutputs(spec)
        self.generation = context.view.generation
        self.total = Reduction()
        self.is_applying = False
        self.result: StageResult | None = None
        self.image: StateImage | None = None
        self.is_durable = inputs.is_on_disk
        self.error: Exception | None = None
        self.compute_s = 0.0
        self.scope = Scope(context.environment)
        self._context = context
        self._executor = executor
        self._batch = batch
        self._pass_count = 0
        self._own_reduction: Reduction | None = None
        if inputs.record is None and not spec.is_skipped:
            self._add_pipeline_end_inputs()
        self._compute(partial(executor.begin_step, spec, batch), ignore_result)

    @property
    def has_all_inputs(self) -> bool:
        """Whether nothing more must arrive. The first stage computes the total itself."""
        forward_count, backward_count = map(len, self.inputs.streams)
        length = get_stream_length(self.spec)
        return min(forward_count + self._context.is_first_stage, backward_count) >= length

    @property
    def is_ready_to_apply(self) -> bool:
        return not self.is_applying and min(map(len, self.outputs.streams)) == get_stream_length(self.spec)

    def advance(self) -> None:
        count = self.spec.microbatch_count
        forward_input, backward_input = self.inputs.streams
        forward_output, backward_output = self.outputs.streams
        while (stage_pass := get_pass(self.spec, self._pass_count)) is not None:
            is_forward, index = stage_pass
            inputs, outputs = (
                (forward_input, forward_output) if is_forward else (backward_input, backward_output)
            )
            if index >= len(inputs):
                break
            run_pass = self._executor.forward if is_forward else self._executor.backward
            self._pass_count += 1
            self._compute(partial(run_pass, index, inputs.payloads[index]), outputs.append)
            if self._pass_count == count_passes(self.spec):
                self._compute(self._executor.finish_backward, self._set_own_reduction)
        if self._own_reduction is not None and len(backward_output) == count < len(backward_input):
            partial_sum = self._decode_reduction(backward_input).add(self._own_reduction).encode()
            backward_output.append(partial_sum)
            if self._context.is_first_stage:
                forward_input.insert(count, partial_sum)
        if 0 < len(forward_output) == count < len(forward_input):
            self.total = self._decode_reduction(forward_input)
            forward_output.append(self.total.encode())

    def apply(self) -> None:
        def apply_and_capture() -> StateImage:
            self._executor.apply(self.total)
            return self._executor.capture()

        self.is_applying = True
        self._compute(apply_and_capture, self._set_result)

    def create_record(self) -> StepRecord:
        return StepRecord(self._context.stage, self.spec, self._batch, *self.inputs.streams)

    def _add_pipeline_end_inputs(self) -> None:
        count = self.spec.microbatch_count
        forward_input, backward_input = self.inputs.streams
        for index in range(count):
            if self._context.is_first_stage:
                forward_input.insert(index, b"")
            if self._context.is_last_stage:
                backward_input.insert(index, b"")
        if self._context.is_last_stage:
            backward_input.insert(count, Reduction().encode())

    def _decode_reduction(self, stream: PayloadStream) -> Reduction:
        payload = stream.payloads[self.spec.microbatch_count]
        # A bit that flipped inside a NaN would change the step record, and not the vote.
        if len(payload) == REDUCTION_SIZE and (reduction := Reduction.decode(payload)).encode() == payload:
            return reduction
        self.error = CorruptDataError(f"a reduction of {len(payload)} bytes is not in canonical form")
        return Reduction()

    def _set_own_reduction(self, reduction: Reduction) -> None:
        self._own_reduction = reduction

    def _set_result(self, image: StateImage) -> None:
        self.image = image
        count = self.spec.microbatch_count
        forward_input, backward_input = self.inputs.streams
        forward_output, backward_output = self.outputs.streams
        self.result = StageResult(
            forward_input.compute_prefix_digest(count),
            forward_output.compute_prefix_digest(count),
            backward_input.compute_prefix_digest(get_stream_length(self.spec)),
            backward_output.compute_prefix_digest(get_stream_length(self.spec)),
            image.descriptor.compute_state_digest(),
        )

    def _set_error(self, error: Exception) -> None:
        self.error = error
        self.scope.close()

    def _compute(self, function: Callable[[], T], on_success: Callable[[T], None]) -> None:
        def run_timed() -> T:
            start_s = self.scope.get_time()
            result = function()
            self.compute_s += self.scope.get_time() - start_s
            return result

        self.scope.submit(Lane.COMPUTE, run_timed, on_success, self._set_error)
