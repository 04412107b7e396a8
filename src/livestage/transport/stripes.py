"""Spreads one ordered stream of frames over parallel connections, where the kernel refuses BBR.

Cubic and Reno restart their window after an idle gap, and shrink it at every lost packet. Over a long round
trip one connection then takes seconds to fill the link again. Parallel connections start with several
windows, and the others take over the share of one that lost a packet. journal/congestion-control.md has the
measurements.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator

from livestage.protocol.errors import InvalidInputError
from livestage.transport import sockets
from livestage.transport.connection import MAX_QUEUED_BYTES, MAX_QUEUED_FRAMES, Connection
from livestage.transport.frames import (
    TLS_RECORD_BYTES,
    EncodedFrame,
    Frame,
    FrameParser,
    Segment,
    encode_frame,
)

STRIPE_COUNT = 8
SEGMENT_BYTES = 2 * TLS_RECORD_BYTES - 32
"""With its header and envelope, a segment fills whole TLS records."""
MIN_ROUND_TRIP_S = 0.001
"""Over a shorter one, a single connection regains a 1 Gbit/s link within milliseconds."""
MIN_QUEUE_S = 0.002
"""A link is full when its queue exceeds this and one round trip. Stripes would only lengthen that queue."""


def needs_stripes(connection: Connection, frame: EncodedFrame) -> bool:
    return (
        frame.size > SEGMENT_BYTES
        and not sockets.has_bbr(connection.socket)
        and sockets.get_round_trips(connection.socket).min_s >= MIN_ROUND_TRIP_S
    )


class StripeSet:
    """A *primary* connection and its stripes. The owner closes all of them when one closes.

    Once a direction has sent a frame through the set, all its later frames follow, to stay in order.
    """

    def __init__(self, primary: Connection, run_callback: Callable[..., None]) -> None:
        self.connections: list[Connection] = []
        self.is_sending = False
        self._run_callback = run_callback
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes = self._sent_count = 0
        self._is_scheduled = False
        self._parser = FrameParser()
        self._early_segments: dict[int, memoryview] = {}
        self._received_count = 0
        self.add_connection(primary)

    def add_connection(self, connection: Connection) -> None:
        self.connections.append(connection)
        connection.gate_key = self.connections[0].gate_key
        # Otherwise a slow connection accepts megabytes, and the whole stream waits for them.
        sockets.limit_unsent_bytes(connection.socket, SEGMENT_BYTES)
        self.schedule_segments()

    def send_frame(self, frame: EncodedFrame) -> bool:
        """Return false if the queue is full."""
        if self._unsent_bytes >= MAX_QUEUED_BYTES or len(self._unsent) >= MAX_QUEUED_FRAMES:
            return False
        self.is_sending = True
        self._unsent.extend(filter(None, (memoryview(frame.head), frame.tail)))
        self._unsent_bytes += frame.size
        self.schedule_segments()
        return True

    def schedule_segments(self) -> None:
        if self._unsent and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_callback, self._send_segments)

    def receive_segment(self, segment: Segment) -> Iterator[Frame]:
        """Yield the frames that `segment` completes."""
        end_index = self._received_count + MAX_QUEUED_BYTES // SEGMENT_BYTES
        if not self._received_count <= segment.index < end_index or len(segment.payload) > SEGMENT_BYTES:
            raise InvalidInputError(
                f"Segment.index = {segment.index}, payload_size = {len(segment.payload)}: expected an index "
                f"from {self._received_count} to {end_index - 1}, and at most {SEGMENT_BYTES} bytes"
            )
        self._early_segments[segment.index] = segment.payload
        while (payload := self._early_segments.pop(self._received_count, None)) is not None:
            self._received_count += 1
            yield from self._parser.feed(payload)

    def _send_segments(self) -> None:
        """Give each idle connection one segment."""
        self._is_scheduled = False
        if (primary := self.connections[0]).is_closed:
            return
        round_trips = sockets.get_round_trips(primary.socket)
        is_link_full = round_trips.smoothed_s >= round_trips.min_s + max(round_trips.min_s, MIN_QUEUE_S)
        # The first segment must follow the primary's unsegmented frames.
        for connection in [primary] if is_link_full or self._sent_count == 0 else self.connections:
            if self._unsent and not connection.is_write_pending and not connection.is_closed:
                part = self._unsent.popleft()
                if len(part) > SEGMENT_BYTES:
                    self._unsent.appendleft(part[SEGMENT_BYTES:])
                segment = Segment(self._sent_count, part[:SEGMENT_BYTES])
                self._sent_count += 1
                self._unsent_bytes -= len(segment.payload)
                connection.send_frame(encode_frame(segment))
                self.schedule_segments()
