"""Writes a timeline in the Trace Event Format, which Perfetto and chrome://tracing open."""

from collections.abc import Mapping, Sequence

import msgspec

from livestage.client.tracing.critical_path import Segment
from livestage.client.tracing.timeline import Timeline
from livestage.protocol.environment import Lane
from livestage.protocol.trace import EventKind

_PATH_PROCESS_ID = 1
_THREAD_IDS = {lane.value: index for index, lane in enumerate(Lane, start=1)}


def encode_chrome_trace(timeline: Timeline, paths: Mapping[int, Sequence[Segment]]) -> bytes:
    """Each worker is a process, with a thread for each lane. `paths` has the critical path of each step."""
    origin = min((span.submit_time for span in timeline.spans), default=0.0)
    process_ids = {name: index for index, name in enumerate(timeline.stages, start=_PATH_PROCESS_ID + 1)}
    events: list[dict[str, object]] = []

    def add_event(phase: str, name: str, process_id: int, thread_id: int = 0, **fields: object) -> None:
        events.append({"ph": phase, "name": name, "pid": process_id, "tid": thread_id, **fields})

    def convert_time(time: float) -> int:
        return round((time - origin) * 1e6)

    add_event("M", "process_name", _PATH_PROCESS_ID, args={"name": "critical path"})
    for step, path in paths.items():
        add_event("M", "thread_name", _PATH_PROCESS_ID, step, args={"name": f"step {step}"})
        for segment in path:
            start, end = convert_time(segment.start_time), convert_time(segment.end_time)
            if end > start:
                location = {"event": segment.name, "worker": segment.worker, "stage": segment.stage}
                add_event(
                    "X", segment.category, _PATH_PROCESS_ID, step, ts=start, dur=end - start, args=location
                )
    for name, process_id in process_ids.items():
        add_event("M", "process_name", process_id, args={"name": f"stage {timeline.stages[name]}: {name}"})
        add_event("M", "process_sort_index", process_id, args={"sort_index": process_id})
        for lane, thread_id in _THREAD_IDS.items():
            add_event("M", "thread_name", process_id, thread_id, args={"name": lane})
    for index, span in enumerate(timeline.spans):
        event, process_id = span.event, process_ids[span.worker]
        start, end = convert_time(span.start_time), convert_time(span.end_time)
        details: dict[str, object] = {"step": event.step, "indices": event.indices}
        if event.kind is EventKind.TASK:
            details |= {
                "queued_us": start - convert_time(span.submit_time),
                "ipc_us": round(event.ipc_s * 1e6),
            }
            thread_id = _THREAD_IDS.get(event.track, 0)
            add_event("X", event.name, process_id, thread_id, ts=start, dur=end - start, args=details)
            continue
        details |= {"peer": event.track, "bytes": event.payload_bytes}
        if event.kind is EventKind.RECEIVE and span.predecessor is not None:
            start = convert_time(span.predecessor.end_time)
            add_event("b", event.name, process_id, cat="transfer", id=index, ts=min(start, end), args=details)
            add_event("e", event.name, process_id, cat="transfer", id=index, ts=end)
        elif event.kind is EventKind.RECEIVE or event.track not in process_ids:
            add_event("i", event.name, process_id, s="p", ts=start, args=details)
    return msgspec.json.encode({"traceEvents": events, "displayTimeUnit": "ms"})
