"""Paced reads of byte ranges from several sources at once."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from livestage.protocol.environment import Messenger
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.window import DelayWindow, RateMeter, ReadPriority


@dataclass(eq=False)
class Read:
    """The requested ranges of one object. The owner adds ranges and sources, then calls `send_requests`.

    The reader removes a source that lacks the object or does not answer.
    """

    kind: ObjectKind
    version: int
    on_data: Callable[[str, int, memoryview, int], None]
    """Called once per byte, with the source, the offset, the bytes and the object's size."""
    ranges: deque[tuple[int, int]] = field(default_factory=deque)
    """(offset, length) pairs. No request spans two of them."""
    sources: list[str] = field(default_factory=list)
    digest: bytes = b""
    first_refusal_s: float | None = None
    refused_duration_s: float = 0.0
    """From the first to the last answer that a source lacks the object, since data last arrived."""
    refusing_sources: set[str] = field(default_factory=set)

    def record_refusal(self, source: str, now_s: float) -> None:
        self.refusing_sources.add(source)
        if self.first_refusal_s is None:
            self.first_refusal_s = now_s
        self.refused_duration_s = now_s - self.first_refusal_s

    def add_source(self, source: str) -> None:
        if source not in self.sources:
            self.sources.append(source)

    def remove_source(self, source: str) -> None:
        if source in self.sources:
            self.sources.remove(source)


@dataclass(frozen=True)
class _Request:
    read: Read
    source: str
    offset: int
    length: int
    sent_s: float


class RangeReader:
    """Serves its reads in the order in which they were added, and states last. Each source has a window."""

    def __init__(self, messenger: Messenger, stage: int = 0) -> None:
        self.priority = ReadPriority.BACKGROUND
        self.reserved_sources: Sequence[str] = ()
        """Sources on which step times depend. A read uses them only if it has no other."""
        self.received_bytes = 0
        self.meter = RateMeter()
        self._messenger = messenger
        self._stage = stage
        self._reads: list[Read] = []
        self._requests: dict[int, _Request] = {}
        self._windows: defaultdict[str, DelayWindow] = defaultdict(DelayWindow)
        self._silent_until_s: dict[str, float] = {}
        self._probe_times_s: dict[str, float] = {}
        """The sources without any response since a timeout, each with the time of its next probe."""
        # A random start keeps apart the responses meant for an earlier process or another reader.
        self._next_request_id = messenger.random.getrandbits(62)
        self._is_timer_set = False

    def is_link_limited(self, sources: Sequence[str]) -> bool:
        """Return whether the window of one of `sources` has ended its slow start."""
        return any(self._windows[source].is_link_limited for source in sources)

    def add_read(self, read: Read) -> None:
        self._reads.append(read)
        self._reads.sort(key=lambda item: item.kind is ObjectKind.STATE)
        self.send_requests()

    def remove_read(self, read: Read) -> None:
        if read in self._reads:
            self._reads.remove(read)

    def send_requests(self) -> None:
        now_s = self._messenger.get_time()
        for read in self._reads:
            if not read.ranges:
                continue
            sources = [name for name in read.sources if name not in self._probe_times_s] or read.sources
            if len(sources) < len(read.sources):
                self._send_probes(read, now_s)
            responsive = [name for name in sources if self._silent_until_s.get(name, now_s) <= now_s]
            responsive = [name for name in responsive if name not in self.reserved_sources] or responsive
            # The least loaded source first, so that a short read does not always go to the same one.
            for source in sorted(responsive or sources, key=lambda name: self._windows[name].in_flight_bytes):
                while read.ranges and (size := self._windows[source].get_request_size()):
                    self._send_request(read, source, size, now_s)

    def handle_response(self, sender: str, response: ReadResponse) -> None:
        # Any response shows that the link works, also one to a probe or to an expired request.
        was_unreachable = self._probe_times_s.pop(sender, None) is not None
        request = self._requests.get(response.request_id)
        if request is None or request.source != sender:
            if was_unreachable:
                self.send_requests()
            return
        now_s = self._messenger.get_time()
        self._silent_until_s.pop(sender, None)
        size, payload = response.object_size, response.payload
        if size is None or not payload or len(payload) != min(request.length, size - request.offset):
            request.read.record_refusal(sender, now_s)
            self._fail_request(response.request_id)
        else:
            del self._requests[response.request_id]
            request.read.first_refusal_s, request.read.refused_duration_s = None, 0.0
            window = self._windows[sender]
            window.in_flight_bytes -= request.length
            window.record_response(request.sent_s, now_s, len(payload), self.priority)
            self.received_bytes += len(payload)
            self.meter.record_bytes(now_s, len(payload))
            if request.read in self._reads:
                request.read.on_data(sender, request.offset, payload, size)
        self.send_requests()

    def _send_probes(self, read: Read, now_s: float) -> None:
        """Request one byte, for which no read waits, from each source that may be unreachable."""
        for source in read.sources:
            if now_s >= self._probe_times_s.get(source, math.inf):
                self._probe_times_s[source] = now_s + TIMEOUTS.silence_s
                self._next_request_id += 1
                probe = ReadRequest(
                    self._next_request_id, self._stage, read.kind, read.version, 0, 1, read.digest
                )
                self._messenger.send(source, probe)

    def _send_request(self, read: Read, source: str, size: int, now_s: float) -> None:
        offset, length = read.ranges.popleft()
        if length > size:
            read.ranges.appendleft((offset + size, length - size))
            length = size
        self._next_request_id += 1
        self._requests[self._next_request_id] = _Request(read, source, offset, length, now_s)
        self._windows[source].record_request(length)
        message = ReadRequest(
            self._next_request_id, self._stage, read.kind, read.version, offset, length, read.digest
        )
        self._messenger.send(source, message)
        self._set_timer()

    def _fail_request(self, request_id: int) -> None:
        request = self._requests.pop(request_id)
        self._windows[request.source].in_flight_bytes -= request.length
        request.read.ranges.appendleft((request.offset, request.length))
        request.read.remove_source(request.source)

    def _set_timer(self) -> None:
        if self._requests and not self._is_timer_set:
            self._is_timer_set = True
            self._messenger.call_later(TIMEOUTS.lag_s, self._expire_requests)

    def _expire_requests(self) -> None:
        self._is_timer_set = False
        now_s = self._messenger.get_time()
        silent_sources = {
            request.source
            for request in self._requests.values()
            if now_s - request.sent_s > self._windows[request.source].timeout_s
        }
        for request_id, request in list(self._requests.items()):
            if request.source in silent_sources:
                self._fail_request(request_id)
        for source in sorted(silent_sources):
            self._messenger.log_event("read_timed_out", peer=source, stage=self._stage)
            self._windows[source].record_timeout()
            self._silent_until_s[source] = self._probe_times_s[source] = now_s + TIMEOUTS.demotion_s
        self.send_requests()
        self._set_timer()
