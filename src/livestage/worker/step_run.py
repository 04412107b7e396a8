"""One execution of one step. It turns inputs into executor calls, and their results into outputs.

computing <-> complete (it has all outputs, until it gets a further shard) -> applying -> applied
"""

import enum
from collections import defaultdict

from msgspec.structs import replace

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import MAIN_STREAM, VERIFIED_GENERATION, Direction, StreamPayload
from livestage.protocol.records import REDUCTION_SIZE, Reduction, StageCommit, StageResult
from livestage.protocol.releases import Release, select_release
from livestage.protocol.state import StateImage
from livestage.storage.step_records import StepRecord
from livestage.worker.actions import PREEMPTED, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.pass_run import PassRun
from livestage.worker.shard_work import ShardWork
from livestage.worker.step_outputs import StepOutputs, StreamPair, create_streams
from livestage.worker.step_tasks import (
    ApplyUpdate,
    BeginStep,
    FinishBackward,
    LoadSum,
    RestoreImage,
    RunPass,
    StepTask,
)


class RunPhase(enum.IntEnum):
    COMPUTING = 0
    COMPLETE = 1
    APPLYING = 2
    APPLIED = 3


class StepRun:
    def __init__(
        self,
        context: StageContext,
        record: StepRecord,
        generation: int,
        inputs: dict[int, StreamPair],
        release: Release,
    ) -> None:
        """`record` has what has arrived of its content, and receives the rest. `inputs` is by stream."""
        # The total `Reduction` exists only after some holder of each stage has run its passes.
        spec = select_release(
            record.spec,
            release,
            len(record.forward) > record.spec.microbatch_count and not record.spec.is_sharded,
        )
        self.phase = RunPhase.COMPUTING
        self.spec = record.spec
        self.step = record.spec.step
        self.generation = generation
        self.record = record
        self.inputs = defaultdict(create_streams, inputs)
        self.outputs = StepOutputs(self.spec, generation, context.outbox.now)
        self.shards: ShardWork | None = None
        if self.spec.is_sharded:
            self.shards = ShardWork(context, self.outputs, self.inputs, record.forward)
        else:
            self.inputs[MAIN_STREAM] = (record.forward, record.backward)
        self.commit: StageCommit | None = None
        """Of a sharded step. It replaces the main stream, which only the step's first execution has."""
        self.total = Reduction()
        self.result: StageResult | None = None
        self.image: StateImage | None = None
        self.compute_s = 0.0
        self.replay_s = 0.0
        """The part of `compute_s` that an execution from the step record takes."""
        self._transfer_s = [0.0, 0.0]
        """For each direction, the longest that a payload took to arrive."""
        self._context = context
        self._main = PassRun(context, self.outputs, MAIN_STREAM, self.inputs[MAIN_STREAM])
        self._own_reduction: Reduction | None = None
        if context.is_last_stage:
            self._add_input(
                MAIN_STREAM, Direction.BACKWARD, len(self._main.microbatches), Reduction().encode()
            )
        self.start_task(BeginStep(spec, b"" if self.spec.rollback else record.batch))

    @property
    def has_all_inputs(self) -> bool:
        """Whether nothing more must arrive for the update. The first stage computes the total itself."""
        if self.shards is not None and not self.shards.has_all_sums:
            return False
        forward_count, backward_count = map(len, self._main.inputs)
        count = min(forward_count + self._context.is_first_stage, backward_count)
        return self.commit is not None or count >= self.outputs.get_stream_length(MAIN_STREAM)

    def estimate_busy_s(self) -> float | None:
        """Return a time that is comparable between holders, whatever their shards."""
        if self.shards is None:
            return self.compute_s + sum(self._transfer_s)
        speed, spec = self._context.speed_meter.estimate_speed(), self.spec
        return None if speed is None else speed.estimate_step_s(spec.microbatch_count / spec.shard_count)

    def start_task(self, task: StepTask) -> None:
        task.step = self.step
        if self.outputs.has_update_delay and not isinstance(task, BeginStep):
            task.selection = self.step, task.get_open_shard()
        self._context.outbox.start_task(task)

    def add_payload(self, message: StreamPayload) -> None:
        transfer_s = self._context.outbox.now - self.outputs.start_time - message.elapsed_s
        self._transfer_s[message.direction] = max(self._transfer_s[message.direction], transfer_s)
        self._add_input(message.stream, message.direction, message.index, message.payload)

    def add_record(self, record: StepRecord) -> None:
        if self.shards is not None:
            self.shards.add_sums(record.forward)
            return
        for direction, stream in zip(Direction, (record.forward, record.backward), strict=True):
            for index, payload in enumerate(stream.payloads):
                self._add_input(MAIN_STREAM, direction, index, payload)

    def handle_task(self, event: TaskFinished) -> None:
        self.compute_s += event.duration_s
        if event.result is not PREEMPTED and not self._context.report.was_starved_within(event.duration_s):
            self._context.speed_meter.record_call(self.spec, event.task, event.duration_s)
        if self.shards is None or isinstance(event.task, BeginStep | LoadSum | ApplyUpdate):
            self.replay_s += event.duration_s
        match event.task:
            case BeginStep():
                pass
            case ApplyUpdate():
                self._set_result(event.result)
            case _ if self.shards is not None:
                self.shards.handle_task(event)
            case RunPass() as task:
                self._main.finish_pass(task, event.result)
            case FinishBackward():
                self._own_reduction = event.result

    def use_inputs(self) -> None:
        """Advance the main stream. Raises `CorruptDataError` for a malformed input."""
        if self.phase > RunPhase.COMPLETE:
            return
        while (task := self._main.take_pass()) is not None:
            self.start_task(task)
            if self._main.has_started_all:
                self.start_task(FinishBackward())
        if self._own_reduction is None and self.shards is not None and self.shards.has_all_sums:
            self._own_reduction = self.shards.compute_reduction()
        if self._own_reduction is not None:
            self._pass_reductions(self._own_reduction)
        elif not self.spec.is_skipped:
            return
        has_total = self.commit is not None or self.outputs.is_complete(MAIN_STREAM)
        is_complete = has_total and (
            self.shards is None or (self.shards.has_loaded_sums and self.shards.is_finished)
        )
        self.phase = RunPhase.COMPLETE if is_complete else RunPhase.COMPUTING

    def apply_update(self) -> None:
        self.phase = RunPhase.APPLYING
        if self.shards is not None:
            self.total = self.total if self.commit is None else self.commit.reduction
            self.record.forward.insert(self.spec.slice_count, self.total.encode())
        task = RestoreImage(self.total, self.record.batch) if self.spec.rollback else ApplyUpdate(self.total)
        self.start_task(task)

    def verify_result(self, commit: StageCommit) -> bool:
        """Return whether the applied step equals `commit`. Its outputs then hold in every generation."""
        expected = (commit.spec, commit.get_voted_result(), commit.reduction.encode())
        if (self.spec, self.result, self.total.encode()) != expected:
            return False
        if self.shards is not None:
            self.shards.discard_unverified_outputs(commit.result.forward_output)
        self.outputs.generation = VERIFIED_GENERATION
        return True

    def _add_input(self, stream: int, direction: Direction, index: int, payload: Buffer) -> None:
        if index < self.outputs.get_stream_length(stream):
            self.inputs[stream][direction].insert(index, payload)

    def _pass_reductions(self, own_reduction: Reduction) -> None:
        count = len(self._main.microbatches)
        forward_input, backward_input = self._main.inputs
        forward_output, backward_output = self._main.outputs
        if len(backward_output) == count < len(backward_input):
            partial_sum = _decode_reduction(backward_input.payloads[count]).add(own_reduction).encode()
            backward_output.append(partial_sum)
            if self._context.is_first_stage:
                forward_input.insert(count, partial_sum)
        if len(forward_output) == count < len(forward_input):
            self.total = _decode_reduction(forward_input.payloads[count])
            forward_output.append(self.total.encode())

    def _set_result(self, image: StateImage) -> None:
        self.phase, self.image = RunPhase.APPLIED, image
        state_digest = image.descriptor.compute_state_digest()
        self.result = StageResult(*self._main.compute_digests(has_reduction=True), state_digest)
        if self.shards is not None:
            if self.commit is not None and not self.outputs.is_complete(MAIN_STREAM):
                self.result = self.commit.result
                del self.outputs.streams[MAIN_STREAM]
            sums_digest = self.record.forward.compute_prefix_digest(self.spec.slice_count)
            self.result = replace(
                self.result, forward_input=sums_digest, forward_output=b"", state_digest=state_digest
            )


def _decode_reduction(payload: Buffer) -> Reduction:
    # A bit that flipped inside a NaN would change the step record, and not the vote.
    if len(payload) != REDUCTION_SIZE or (reduction := Reduction.decode(payload)).encode() != payload:
        raise CorruptDataError(f"a reduction of {len(payload)} bytes is not in canonical form")
    return reduction
