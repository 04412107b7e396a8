"""Windows and training traffic that share one first-in first-out link."""

import heapq
import itertools
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field

from livestage.transfer.window import DelayWindow, ReadPriority

TRAINING_WINDOW_S = 0.05
"""TCP keeps this much of a tensor's wire time in flight."""
TRAINING_SEGMENT_COUNT = 10


@dataclass
class Copy:
    priority: ReadPriority = ReadPriority.BACKGROUND
    start_s: float = 0.0
    window: DelayWindow = field(default_factory=DelayWindow)
    responses: list[tuple[float, int, float]] = field(default_factory=list)
    """Each with its arrival time, its size, and its time in the queue."""


class Link:
    """Messages arrive in order, so one that is delayed holds back the later ones, as in TCP."""

    def __init__(self, bytes_per_s: float, get_round_trip: Callable[[float], float]) -> None:
        self.bytes_per_s = bytes_per_s
        self.now_s = 0.0
        self.step_end_times_s: list[float] = []
        self._get_round_trip = get_round_trip
        self._idle_s = self._arrival_s = 0.0
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._event_ids = itertools.count()

    def add_copy(self, copy: Copy) -> Copy:
        self._call_at(copy.start_s, lambda: self._send_requests(copy))
        return copy

    def add_training(self, start_s: float, wire_s: float, compute_s: float) -> None:
        """Each step sends a tensor that takes `wire_s` alone, and then computes for `compute_s`."""
        segment_s = TRAINING_WINDOW_S / TRAINING_SEGMENT_COUNT
        segment_count = round(wire_s / segment_s)
        sent_count = received_count = 0

        def send_segments() -> None:
            nonlocal sent_count
            while sent_count < min(segment_count, received_count + TRAINING_SEGMENT_COUNT):
                sent_count += 1
                self._transmit(segment_s * self.bytes_per_s, receive_segment)

        def receive_segment() -> None:
            nonlocal sent_count, received_count
            received_count += 1
            if received_count < segment_count:
                send_segments()
            else:
                sent_count = received_count = 0
                self.step_end_times_s.append(self.now_s)
                self._call_at(self.now_s + compute_s, send_segments)

        self._call_at(start_s, send_segments)

    def run_until(self, end_s: float) -> None:
        while self._events[0][0] <= end_s:
            self.now_s, _, callback = heapq.heappop(self._events)
            callback()

    def measure_copy(self, copy: Copy, start_s: float) -> tuple[float, float]:
        """Return the share of the link that `copy` used since `start_s`, and its median queueing delay."""
        responses = [response for response in copy.responses if response[0] > start_s]
        share = sum(size for _, size, _ in responses) / self.bytes_per_s / (self.now_s - start_s)
        return share, statistics.median([queued_s for _, _, queued_s in responses] or [math.inf])

    def measure_step_time(self) -> float:
        return (self.step_end_times_s[-1] - self.step_end_times_s[0]) / (len(self.step_end_times_s) - 1)

    def _send_requests(self, copy: Copy) -> None:
        while size := copy.window.get_request_size():
            copy.window.record_request(size)
            sent_s, queued_s = self.now_s, max(0.0, self._idle_s - self.now_s)

            def receive_response(
                size: int = size, sent_s: float = sent_s, queued_s: float = queued_s
            ) -> None:
                copy.window.in_flight_bytes -= size
                copy.window.record_response(sent_s, self.now_s, size, copy.priority)
                copy.responses.append((self.now_s, size, queued_s))
                self._send_requests(copy)

            self._transmit(size, receive_response)

    def _transmit(self, size: float, on_arrival: Callable[[], None]) -> None:
        self._idle_s = max(self._idle_s, self.now_s) + size / self.bytes_per_s
        self._arrival_s = max(self._arrival_s, self._idle_s + self._get_round_trip(self.now_s))
        self._call_at(self._arrival_s, on_arrival)

    def _call_at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._events, (time_s, next(self._event_ids), callback))
