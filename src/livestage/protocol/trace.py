"""The events that a worker records of its recent steps, and the messages that carry them to an operator."""

import enum

from msgspec import Struct

from livestage.protocol.messages import BulkMessage

NO_CAUSE = -1


class EventKind(enum.IntEnum):
    TASK = 0
    SEND = 1
    RECEIVE = 2


class TraceEvent(Struct, array_like=True, gc=False):
    """Times are seconds of the worker's monotonic clock."""

    event_id: int
    cause_id: int
    """The finished task or the received message to which the worker reacted with this one, or `NO_CAUSE`."""
    kind: EventKind
    name: str
    step: int
    indices: tuple[int, ...]
    """With `name` and `step`, identifies a message. For a pass or a tensor, its shard and its index."""
    track: str
    """The lane of a task, or the peer of a message."""
    time: float
    """When a task was submitted, or a message was sent or delivered."""
    payload_bytes: int = 0
    start_time: float = 0.0
    end_time: float = 0.0
    """With `start_time`, when the task's lane ran it."""
    ipc_s: float = 0.0
    """The part of a task that passed its calls and their results between the worker and the executor."""


class TraceRequest(BulkMessage, frozen=True):
    """With `last_step < first_step`, it only reads the worker's clock."""

    request_id: int
    first_step: int
    last_step: int


class TraceResponse(BulkMessage, frozen=True):
    request_id: int
    time: float
    payload: memoryview
    """A MessagePack list of `TraceEvent`."""
