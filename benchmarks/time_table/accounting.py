"""Divides the time of all servers in one step into computing, sending, disk writes and waiting."""

import statistics
from collections import Counter, defaultdict

import numpy

from benchmarks.time_table.limits import LINK_BYTES_PER_S
from livestage.client.tracing.timeline import Span, Timeline
from livestage.protocol.environment import Lane
from livestage.protocol.trace import EventKind

PHASES = {
    "Forward passes": "ForwardPass",
    "Backward passes": "BackwardPass",
    "Weight gradients": "ComputePiece",
    "Sums": "LoadSum",
    "Update": "ApplyUpdate",
    "Vote": "Vote",
}
"""The name of each phase's events."""


class StepRecord:
    def __init__(self, timeline: Timeline, step: int) -> None:
        self.step = step
        self._timeline = timeline
        self._spans: dict[str, dict[str, list[Span]]] = defaultdict(lambda: defaultdict(list))
        """By event name, and by worker."""
        for span in timeline.spans:
            if span.event.step == step:
                self._spans[span.event.name][span.worker].append(span)
        self.start_time = min(spans[0].start_time for spans in self._spans["ForwardPass"].values())

    def list_end_times(self, event_name: str) -> list[float]:
        """A vote is repeated until the commit, so its first copy counts."""
        index = 0 if event_name == "Vote" else -1
        return [spans[index].end_time - self.start_time for spans in self._spans[event_name].values()]

    def compare_with_median(self, worker: str) -> tuple[float, float]:
        """Return the worker's time for a forward pass and its number of them, over the servers' medians."""
        passes = self._spans["ForwardPass"]
        times = {
            name: statistics.mean(span.end_time - span.start_time for span in spans)
            for name, spans in passes.items()
        }
        return (
            times.get(worker, 0.0) / statistics.median(times.values()),
            len(passes.get(worker, ())) / statistics.median(map(len, passes.values())),
        )

    def account_time(self) -> tuple[Counter[str], Counter[str]]:
        """Return the executors' seconds, and those of links and disks, until 90% of the servers have voted.

        Work on other steps in that interval counts too. An idle executor waits for whatever ended its wait.
        """
        end_time = self.start_time + float(numpy.percentile(self.list_end_times("Vote"), 90))
        executor, background = Counter[str](), Counter[str]()
        idle_since = dict.fromkeys(self._timeline.stages, self.start_time)

        def clip_duration(start: float, end: float) -> float:
            return max(0.0, min(end, end_time) - max(start, self.start_time))

        for span in self._timeline.spans:
            event, duration_s = span.event, clip_duration(span.start_time, span.end_time)
            if event.kind is EventKind.SEND and self.start_time <= span.end_time < end_time:
                background[f"sending {event.name}"] += event.payload_bytes / LINK_BYTES_PER_S
            elif event.kind is EventKind.TASK and event.track != Lane.COMPUTE.value:
                background[event.name] += duration_s
            elif event.kind is EventKind.TASK:
                executor[event.name] += duration_s
                idle_s = clip_duration(idle_since[span.worker], span.start_time)
                executor[f"waiting for {_find_awaited_event(span, idle_since[span.worker])}"] += idle_s
                idle_since[span.worker] = max(idle_since[span.worker], span.end_time)
        executor["waiting until the trace ends"] = sum(
            clip_duration(time, end_time) for time in idle_since.values()
        )
        return executor, background


def _find_awaited_event(call: Span, idle_since: float) -> str:
    span = call.predecessor
    if span is None:
        return "a timer"
    is_call = span.event.kind is EventKind.TASK and span.event.track == Lane.COMPUTE.value
    return "the worker's event loop" if is_call or span.end_time <= idle_since else span.event.name
