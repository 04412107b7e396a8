"""Records a worker's tasks and messages, each with its cause, and keeps the newest `MAX_TRACE_BYTES`."""

import struct
from collections import deque
from dataclasses import dataclass, field

import msgspec

from livestage.protocol import messages
from livestage.protocol.messages import MAIN_STREAM, Message
from livestage.protocol.records import REDUCTION_SIZE
from livestage.protocol.trace import NO_CAUSE, EventKind, TraceEvent
from livestage.worker import step_tasks
from livestage.worker.actions import Task

MAX_TRACE_BYTES = 2 << 20
_MAX_BLOCK_BYTES = 32 << 10
_LIST_HEADER = struct.Struct("!BI")
_MESSAGEPACK_ARRAY_32 = 0xDD
_PASS_NAMES = ("ForwardPass", "BackwardPass")
_TENSOR_NAMES = ("Activation", "ActivationGradient")
_REDUCTION_NAMES = ("Total", "PartialTotal")


@dataclass
class _Block:
    steps: range = range(0)
    """Covers the newest step that the worker knew of at each event."""
    event_count: int = 0
    data: bytearray = field(default_factory=bytearray)


class TraceRecorder:
    def __init__(self) -> None:
        self._blocks = deque(_Block() for _ in range(MAX_TRACE_BYTES // _MAX_BLOCK_BYTES))
        self._event_count = self._newest_step = self._executor_step = 0
        self._encoder = msgspec.msgpack.Encoder()
        self._cause_id = NO_CAUSE
        self._unrecorded_cause: tuple[str, Message, float] | None = None
        """A received message that is recorded only if it has a recorded effect."""

    def clear_cause(self) -> None:
        self._cause_id, self._unrecorded_cause = NO_CAUSE, None

    def record_receive(self, sender: str, message: Message, now: float) -> None:
        if type(message) is messages.View:
            self._newest_step = max(message.head + 1, min(self._executor_step, message.head + 3))
        self._unrecorded_cause = (sender, message, now)
        if _describe_message(message) is not None:
            self._record_cause()

    def record_send(self, peer: str, message: Message, now: float) -> None:
        if (description := _describe_message(message)) is not None:
            name, step, indices, size = description
            self._record_cause()
            self._append(self._create_event(EventKind.SEND, name, step, indices, peer, now, size))

    def create_task_event(self, task: Task, now: float) -> TraceEvent:
        """The caller sets the times at which the task ran, and passes the event to `record_task`."""
        name = type(task).__name__.lstrip("_")
        indices: tuple[int, ...] = ()
        step = self._executor_step
        if isinstance(task, step_tasks.StepTask) and task.step:
            step = task.step
        elif (record := getattr(task, "record", None)) is not None:
            step = record.spec.step
        if type(task) is step_tasks.RunPass:
            name, indices = _PASS_NAMES[task.direction], (max(0, task.stream), task.microbatch)
        elif type(task) is step_tasks.BeginStep:
            self._executor_step = task.spec.step
            self._newest_step = max(self._newest_step, task.spec.step)
        elif (slice_index := getattr(task, "slice_index", None)) is not None:
            indices = (slice_index,)
        self._record_cause()
        return self._create_event(EventKind.TASK, name, step, indices, task.lane.value, now, 0)

    def record_task(self, event: TraceEvent) -> None:
        self._append(event)
        self._cause_id = event.event_id

    def encode_events(self, first_step: int, last_step: int) -> bytes:
        """Steps overlap, so the result includes at least the adjacent ones."""
        blocks = [
            block
            for block in (self._blocks if first_step <= last_step else ())
            if block.steps.start <= last_step + 1 and first_step <= block.steps.stop
        ]
        header = _LIST_HEADER.pack(_MESSAGEPACK_ARRAY_32, sum(block.event_count for block in blocks))
        return b"".join([header, *(block.data for block in blocks)])

    def _record_cause(self) -> None:
        if self._unrecorded_cause is not None:
            (sender, message, now), self._unrecorded_cause = self._unrecorded_cause, None
            name, step, indices, size = _describe_message(message) or (type(message).__name__, 0, (), 0)
            self.record_task(self._create_event(EventKind.RECEIVE, name, step, indices, sender, now, size))

    def _create_event(
        self,
        kind: EventKind,
        name: str,
        step: int,
        indices: tuple[int, ...],
        track: str,
        now: float,
        size: int,
    ) -> TraceEvent:
        self._event_count += 1
        return TraceEvent(self._event_count, self._cause_id, kind, name, step, indices, track, now, size)

    def _append(self, event: TraceEvent) -> None:
        block, step, data = self._blocks[-1], self._newest_step, self._encoder.encode(event)
        if len(block.data) + len(data) + _LIST_HEADER.size > _MAX_BLOCK_BYTES:
            self._blocks.popleft()
            self._blocks.append(block := _Block())
        if step not in block.steps:
            steps = block.steps or range(step, step)
            block.steps = range(min(steps.start, step), max(steps.stop, step + 1))
        block.data += data
        block.event_count += 1


def _describe_message(message: Message) -> tuple[str, int, tuple[int, ...], int] | None:
    """Return the name, the step, the indices and the payload size of a message that is always recorded."""
    match message:
        case messages.StreamPayload():
            size = len(message.payload)
            is_reduction = message.stream == MAIN_STREAM and size == REDUCTION_SIZE
            name = (_REDUCTION_NAMES if is_reduction else _TENSOR_NAMES)[message.direction]
            return name, message.step, (max(0, message.stream), message.index), size
        case messages.GradientPayload():
            name = "GradientSum" if message.part[0] == messages.SUM_SHARD else "GradientPiece"
            return name, message.step, message.part, len(message.payload)
        case messages.Subscribe():
            return "Subscribe", message.step, (message.stream, message.direction, message.count), 0
        case messages.Vote() | messages.GradientRequest():
            return type(message).__name__, message.step, (), 0
        case messages.ReadResponse():
            return "ReadResponse", 0, (message.request_id,), len(message.payload)
    return None
