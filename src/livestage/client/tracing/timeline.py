"""Joins the traces of several workers: one clock, and each event linked to the one that it waited for."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from livestage.protocol.environment import Lane
from livestage.protocol.trace import EventKind, TraceEvent


class WorkerTrace(NamedTuple):
    name: str
    stage: int
    clock_offset_s: float
    """By how much the worker's clock is ahead of the common one."""
    events: list[TraceEvent]


@dataclass(eq=False, slots=True, repr=False)
class Span:
    """An event, with its times on the common clock. The three times of a message are equal."""

    worker: str
    stage: int
    event: TraceEvent
    submit_time: float
    start_time: float
    end_time: float
    predecessor: "Span | None" = None
    """For a received message its sending, for a task that queued the task before it, otherwise the cause."""
    last_call: "Span | None" = None
    """The worker's last executor call that ended before this event was recorded."""


class Timeline:
    def __init__(self, traces: Sequence[WorkerTrace]) -> None:
        self.stages = {trace.name: trace.stage for trace in traces}
        self.spans = [span for trace in traces for span in _create_spans(trace)]
        self._min_transfer_s: dict[tuple[str, str], float] = {}
        self._match_messages()

    def get_latency_s(self, sender: str, receiver: str) -> float:
        """Return half of the shortest round trip, which an error in the clock offsets does not change."""
        one_way_s = self._min_transfer_s[sender, receiver]
        return max(0.0, (one_way_s + self._min_transfer_s.get((receiver, sender), one_way_s)) / 2)

    def _match_messages(self) -> None:
        messages: dict[object, tuple[list[Span], list[Span]]] = defaultdict(lambda: ([], []))
        for span in self.spans:
            event = span.event
            if event.kind is not EventKind.TASK:
                is_received = event.kind is EventKind.RECEIVE
                link = (event.track, span.worker) if is_received else (span.worker, event.track)
                messages[link, event.name, event.step, event.indices][is_received].append(span)
        for sends, receives in messages.values():
            # A message is repeated because it was lost, so the last copies are those that arrived.
            for send, receive in zip(reversed(sends), reversed(receives), strict=False):
                receive.predecessor = send
                link, transfer_s = (send.worker, receive.worker), receive.end_time - send.end_time
                self._min_transfer_s[link] = min(transfer_s, self._min_transfer_s.get(link, transfer_s))


def _create_spans(trace: WorkerTrace) -> list[Span]:
    spans: dict[int, Span] = {}
    last_tasks: dict[str, Span] = {}
    for event in trace.events:
        is_task = event.kind is EventKind.TASK
        times = (event.time, event.start_time, event.end_time) if is_task else (event.time,) * 3
        submit_time, start_time, end_time = (value - trace.clock_offset_s for value in times)
        span = Span(trace.name, trace.stage, event, submit_time, start_time, end_time)
        span.predecessor = spans.get(event.cause_id)
        span.last_call = last_tasks.get(Lane.COMPUTE.value)
        spans[event.event_id] = span
        if is_task:
            previous, last_tasks[event.track] = last_tasks.get(event.track), span
            if previous is not None and previous.end_time > submit_time:
                span.predecessor = previous
    return list(spans.values())
