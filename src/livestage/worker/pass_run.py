"""The passes that turn one pair of input streams into one pair of output streams."""

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import Direction
from livestage.protocol.schedule import iterate_passes
from livestage.worker.context import StageContext
from livestage.worker.step_outputs import StepOutputs, StreamPair, create_streams, get_stream_microbatches
from livestage.worker.step_tasks import RunPass


class PassRun:
    def __init__(self, context: StageContext, outputs: StepOutputs, stream: int, inputs: StreamPair) -> None:
        self.microbatches = get_stream_microbatches(outputs.spec, stream)
        self.inputs = inputs
        self.outputs = outputs.streams[stream] = create_streams()
        self.started_count = 0
        self._stream = stream
        self._passes = list(iterate_passes(outputs.spec, max(0, stream))) if self.microbatches else []
        for index in range(len(self.microbatches)):
            if context.is_first_stage:
                inputs[Direction.FORWARD].insert(index, b"")
            if context.is_last_stage:
                inputs[Direction.BACKWARD].insert(index, b"")

    @property
    def has_started_all(self) -> bool:
        return self.started_count == len(self._passes)

    @property
    def has_started_forward(self) -> bool:
        return self.started_count >= len(self.microbatches)

    def take_pass(self) -> RunPass | None:
        """Return the next pass, if its input has arrived."""
        if self.has_started_all:
            return None
        is_forward, microbatch = self._passes[self.started_count]
        direction = Direction.FORWARD if is_forward else Direction.BACKWARD
        payloads, index = self.inputs[direction].payloads, microbatch - self.microbatches.start
        if index >= len(payloads):
            return None
        self.started_count += 1
        return RunPass(self._stream, direction, microbatch, payloads[index])

    def finish_pass(self, task: RunPass, output: Buffer) -> None:
        self.outputs[task.direction].insert(task.microbatch - self.microbatches.start, output)

    def compute_digests(self, has_reduction: bool) -> tuple[bytes, bytes, bytes, bytes]:
        """Return those of the forward input and output, and of the backward input and output."""
        (forward_input, backward_input), (forward_output, backward_output) = self.inputs, self.outputs
        count = len(self.microbatches)
        return (
            forward_input.compute_prefix_digest(count),
            forward_output.compute_prefix_digest(count),
            backward_input.compute_prefix_digest(count + has_reduction),
            backward_output.compute_prefix_digest(count + has_reduction),
        )
