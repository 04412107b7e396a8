"""Accounts for the time from a step's start in the first stage to the last vote that its commit used."""

import enum
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from livestage.client.tracing.timeline import Span, Timeline
from livestage.protocol.environment import Lane
from livestage.protocol.trace import EventKind


class Category(enum.StrEnum):
    LATENCY = "latency"
    WIRE = "wire and TLS"
    PASSES = "passes"
    OVERHEAD = "Python and IPC"
    WEIGHT_GRADIENTS = "weight gradients"
    EXCHANGE = "gradient exchange"
    SUMS = "gradient sums"
    TOTAL = "loss and norm"
    UPDATE = "update"
    OTHER_CALLS = "other executor calls"
    DISK = "write and fsync"
    WAITING = "waiting"


_CATEGORIES = {
    "ForwardPass": Category.PASSES,
    "BackwardPass": Category.PASSES,
    "FinishBackward": Category.WEIGHT_GRADIENTS,
    "ComputePiece": Category.WEIGHT_GRADIENTS,
    "SumPieces": Category.SUMS,
    "LoadSum": Category.SUMS,
    "ApplyUpdate": Category.UPDATE,
    "GradientPiece": Category.EXCHANGE,
    "GradientSum": Category.EXCHANGE,
    "GradientRequest": Category.EXCHANGE,
    "Total": Category.TOTAL,
    "PartialTotal": Category.TOTAL,
}


class Segment(NamedTuple):
    category: Category
    name: str
    start_time: float
    end_time: float
    worker: str
    stage: int
    sender: str | None = None
    """Set for a transfer to `worker`."""


class PathShare(Struct, frozen=True):
    name: str
    duration_s: float


class StepAccount(Struct, frozen=True):
    step: int
    duration_s: float
    parts: list[PathShare]
    """By category. They add up to `duration_s`."""
    workers: list[PathShare]
    links: list[PathShare]
    """With `workers`, the same time by location, the longest first."""


def find_critical_path(timeline: Timeline, step: int, voters: Collection[str]) -> list[Segment]:
    """Return adjoining segments in order, or none if the traces lack the step's start or its votes."""
    spans = [span for span in timeline.spans if span.event.step == step and span.worker in voters]
    starts = {
        span.worker: span.start_time
        for span in reversed(spans)
        if span.event.name == "BeginStep" and span.stage == 0
    }
    first_votes = {span.worker: span for span in reversed(spans) if span.event.name == "Vote"}
    if not starts or not first_votes:
        return []
    start_time, path = min(starts.values()), []
    last_vote = max(first_votes.values(), key=lambda span: span.end_time)
    for segment in _iterate_segments(timeline, last_vote, starts):
        path.append(segment._replace(start_time=max(start_time, segment.start_time)))
        if segment.start_time <= start_time:
            break
    return path[::-1]


def summarize_path(step: int, path: Sequence[Segment]) -> StepAccount:
    parts = dict.fromkeys(Category, 0.0)
    workers: dict[str, float] = defaultdict(float)
    links: dict[str, float] = defaultdict(float)
    for segment in path:
        duration_s = segment.end_time - segment.start_time
        parts[segment.category] += duration_s
        if segment.sender is None:
            workers[f"{segment.worker} (stage {segment.stage})"] += duration_s
        else:
            links[f"{segment.sender} to {segment.worker} (stage {segment.stage})"] += duration_s

    def rank_shares(durations: dict[str, float]) -> list[PathShare]:
        return [PathShare(*item) for item in sorted(durations.items(), key=lambda item: -item[1])]

    shares = [PathShare(category.value, duration_s) for category, duration_s in parts.items()]
    return StepAccount(step, sum(parts.values()), shares, rank_shares(workers), rank_shares(links))


def _iterate_segments(timeline: Timeline, span: Span, starts: Mapping[str, float]) -> Iterator[Segment]:
    """Go back in time from the vote `span`, until the first stage begins its step, or has yet to.

    `starts` has those times by worker. Overlapping steps share the executors, so the path can include their
    calls. If the trace ends before the start, the last segment has none.
    """
    step = span.event.step
    visited: set[Span] = set()
    while True:
        visited.add(span)
        event, previous, location = span.event, span.predecessor, (span.worker, span.stage)
        category = _CATEGORIES.get(event.name)
        if event.kind is EventKind.TASK:
            if span.stage == 0 and event.step < step and span.start_time < starts.get(span.worker, math.inf):
                return
            default = Category.OTHER_CALLS if event.track == Lane.COMPUTE.value else Category.DISK
            call_time = span.start_time + event.ipc_s
            yield Segment(category or default, event.name, call_time, span.end_time, *location)
            yield Segment(Category.OVERHEAD, "IPC", span.start_time, call_time, *location)
            if span.stage == 0 and (event.name, event.step) == ("BeginStep", step):
                return
        if previous is None:  # The cause is a timer, or a message of a node without a trace.
            previous = span.last_call
            while previous is not None and previous.end_time > span.start_time:
                previous = previous.last_call
        if previous is None or previous in visited:
            yield Segment(Category.WAITING, f"before {event.name}", float("-inf"), span.start_time, *location)
            return
        start_time, end_time, sender = previous.end_time, span.start_time, previous.worker
        if span.predecessor is None:
            yield Segment(Category.WAITING, f"before {event.name}", start_time, end_time, *location)
        elif event.kind is not EventKind.RECEIVE:
            yield Segment(Category.OVERHEAD, f"before {event.name}", start_time, end_time, *location)
        elif category is not None:
            yield Segment(category, event.name, start_time, end_time, *location, sender)
        else:
            arrival_time = min(end_time, start_time + timeline.get_latency_s(sender, span.worker))
            yield Segment(Category.WIRE, event.name, arrival_time, end_time, *location, sender)
            yield Segment(Category.LATENCY, event.name, start_time, arrival_time, *location, sender)
        span = previous
