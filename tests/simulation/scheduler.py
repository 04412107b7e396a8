"""Virtual time, and the exceptions that pass through protocol code without being caught by it."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable
from typing import Any


class Violation(BaseException):
    """A checker failed. Not an `Exception`, so that no lane reports it as a model or disk error."""

    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind = kind
        self.detail = detail


class ProcessKilled(BaseException):
    """Unwinds a blocking function whose process died between two file operations."""


class Scheduler:
    """Runs callbacks in order of time, then of registration."""

    def __init__(self, trace: Callable[[str], None] | None = None) -> None:
        self.now = 0.0
        self.coverage: Counter[str] = Counter()
        self.trace = trace
        self.on_event: Callable[[str, str], None] | None = None
        """Called with the source and the name of each logged event."""
        self._heap: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def call_at(self, time_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._heap, (time_s, next(self._sequence), callback, arguments))

    def call_later(self, delay_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._heap, (self.now + delay_s, next(self._sequence), callback, arguments))

    def run_for(self, duration_s: float) -> None:
        heap, end_s = self._heap, self.now + duration_s
        while heap and heap[0][0] <= end_s:
            self.now, _, callback, arguments = heapq.heappop(heap)
            callback(*arguments)
        self.now = end_s

    def run_until(self, condition: Callable[[], bool], timeout_s: float, poll_s: float = 0.1) -> bool:
        """Return whether `condition` became true within `timeout_s`."""
        deadline_s = self.now + timeout_s
        while not condition():
            if self.now >= deadline_s:
                return False
            self.run_for(poll_s)
        return True

    def get_pending_count(self) -> int:
        return len(self._heap)

    def log_event(self, source: str, event: str, /, **fields: object) -> None:
        self.coverage[event] += 1
        if self.on_event is not None:
            self.on_event(source, event)
        if self.trace is not None:
            details = " ".join(f"{name}={format_value(value)}" for name, value in fields.items())
            self.trace(f"{self.now:9.4f} {source:<8} {event} {details}")


def format_value(value: object) -> str:
    """Abbreviate digests, payloads and floats for the trace."""
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value[:3]).hex() + (f"[{len(value)}]" if len(value) > 32 else "")
    if isinstance(value, float):
        return f"{value:.4g}"
    if isinstance(value, tuple | list):
        return "(" + ",".join(map(format_value, value)) + ")"
    if names := getattr(value, "__struct_fields__", None):
        fields = " ".join(f"{name}={format_value(getattr(value, name))}" for name in names)
        return f"{type(value).__name__}({fields})"
    return str(getattr(value, "name", value))
