"""One non-blocking TLS connection that carries frames."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Protocol

from livestage.protocol.errors import InvalidInputError
from livestage.transport import sockets
from livestage.transport.bulk_gate import MIN_TENSOR_BYTES, BulkGate
from livestage.transport.frames import (
    TLS_RECORD_BYTES,
    Channel,
    EncodedFrame,
    Frame,
    FrameParser,
    parse_single_frame,
)
from livestage.transport.rate_limiter import RateLimiter
from livestage.transport.read_scheduler import ReadScheduler
from livestage.transport.tls_stream import TlsStream

MAX_QUEUED_BYTES = 256 << 20
MAX_QUEUED_FRAMES = 8192
TURN_BYTES = 512 << 10
"""The most that one connection reads or writes before the loop serves the others."""
SYSTEM_CALL_BYTES = 128 << 10
UNTHROTTLED_FRAME_BYTES = 2048
"""Live frames up to this size count toward the bandwidth cap, but do not wait for a turn."""


class ConnectionOwner(Protocol):
    run_callback: Callable[..., None]
    """Runs every event loop callback, and treats an exception as a broken invariant."""
    bulk_gate: BulkGate
    send_limiter: RateLimiter | None
    receive_limiter: RateLimiter | None
    ciphertext_buffer: memoryview
    plaintext_buffer: memoryview
    """Scratch space that the owner's connections share: `SYSTEM_CALL_BYTES`, and one TLS record."""

    def handle_handshake(self, connection: "Connection") -> None:
        """May raise `InvalidInputError` or `ssl.SSLError`, which closes the connection."""

    def handle_frame(self, connection: "Connection", frame: Frame) -> None:
        """May raise `InvalidInputError`, which closes the connection."""

    def handle_drained(self, connection: "Connection") -> None:
        """A write that had to wait has emptied the queue."""

    def handle_close(self, connection: "Connection", error: Exception | None) -> None: ...


class Connection:
    def __init__(self, owner: ConnectionOwner, stream: TlsStream, channel: Channel) -> None:
        self.stream = stream
        self.socket = stream.socket
        self.channel = channel
        self.gate_key = object()
        """Identifies the reader to the `BulkGate`. Stripes share their primary's."""
        self.is_closed = False
        self.send_time = self._bbr_start_time = time.monotonic()
        self.receive_time = float("-inf")
        self._owner = owner
        self._run_callback = owner.run_callback
        self._loop = asyncio.get_running_loop()
        self._descriptor = stream.socket.fileno()
        self._parser = FrameParser()
        self._queue: deque[EncodedFrame] = deque()
        self._queued_bytes = 0
        self._unsent_parts: deque[memoryview] = deque()
        self._is_authenticated = False
        self.is_write_pending = False
        self._poller: asyncio.AbstractEventLoop | ReadScheduler = self._loop
        self._poller.add_reader(self._descriptor, self._run_callback, self._handle_readable)

    def set_read_scheduler(self, scheduler: ReadScheduler | None) -> None:
        """With `None`, the event loop reads the connection as soon as it has data."""
        self._poller.remove_reader(self._descriptor)
        self._poller = scheduler or self._loop
        self._poller.add_reader(self._descriptor, self._run_callback, self._handle_readable)

    def start_handshake(self) -> None:
        """The dialing side sends the first message."""
        self._continue_handshake()

    def send_frame(self, frame: EncodedFrame) -> bool:
        """Write or queue `frame`, after the handshake. Return false if the queue is full."""
        if self.is_closed or self._queued_bytes >= MAX_QUEUED_BYTES or len(self._queue) >= MAX_QUEUED_FRAMES:
            return False
        if frame.tail and self.channel is Channel.LIVE:
            self._avoid_bbr_pause()
        self._queue.append(frame)
        self._queued_bytes += frame.size
        if self.is_write_pending:
            return True
        if frame.size <= UNTHROTTLED_FRAME_BYTES and self.channel is Channel.LIVE:
            self._write_turn()
        else:
            self._request_write_turn()
        return True

    def close(self, error: Exception | None = None) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._poller.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._owner.bulk_gate.forget_socket(self.socket)
        self.socket.close()
        self._queue.clear()
        self._unsent_parts.clear()
        self._parser = FrameParser()
        self._owner.handle_close(self, error)

    def _avoid_bbr_pause(self) -> None:
        if (now := time.monotonic()) - self._bbr_start_time >= sockets.BBR_RESTART_INTERVAL_S:
            self._bbr_start_time = now
            sockets.restart_bbr(self.socket)

    def _continue_handshake(self) -> None:
        try:
            self._is_authenticated = self.stream.continue_handshake()
        except OSError:
            with contextlib.suppress(OSError):
                self.stream.send_ciphertext()  # The alert tells the peer why.
            raise
        self._write_turn()
        if self._is_authenticated and not self.is_closed:
            self._owner.handle_handshake(self)

    def _handle_readable(self) -> None:
        limiter = self._owner.receive_limiter
        if limiter is None or self.channel is Channel.LIVE:
            self._read_turn(TURN_BYTES)
            return

        def read_throttled() -> None:
            if not self.is_closed:
                self._poller.add_reader(self._descriptor, self._run_callback, self._handle_readable)
                self._read_turn(min(TURN_BYTES, limiter.turn_bytes))

        self._poller.remove_reader(self._descriptor)
        limiter.request_turn(self.channel, read_throttled)

    def _read_turn(self, max_bytes: int) -> None:
        """On the event loop, a short read does not end the turn, since uvloop reports a reset only once."""
        owner, total_size = self._owner, 0
        envelopes: set[bytes] | None = None if self._poller is self._loop else set()
        try:
            while total_size < max_bytes and not self.is_closed:
                size, ciphertext = self.stream.receive_ciphertext(
                    owner.ciphertext_buffer, max_bytes - total_size
                )
                if size == 0:
                    self.close()
                    break
                total_size += size
                self.receive_time = time.monotonic()
                for _ in self.stream.load_records(ciphertext):
                    self._handle_record(envelopes)
                    if self.is_closed:
                        break
                if size < TLS_RECORD_BYTES and envelopes is not None:
                    break
        except BlockingIOError:
            pass
        except (OSError, InvalidInputError) as error:
            self.close(error)
        if owner.receive_limiter is not None:
            owner.receive_limiter.charge(total_size)

    def _handle_record(self, envelopes: set[bytes] | None) -> None:
        """Skip the repeats among a turn's `envelopes`, or each late round would make the next one later."""
        if not self._is_authenticated:
            self._continue_handshake()
            return
        parser, buffer = self._parser, self._owner.plaintext_buffer
        frames: Iterable[Frame]
        if parser.is_between_frames:
            data = buffer[: self.stream.decrypt_into(buffer)]
            frames = parser.feed(data) if (single := parse_single_frame(data)) is None else (single,)
        elif len(unfilled := parser.get_unfilled_buffer()) >= TLS_RECORD_BYTES:
            frames = parser.advance(self.stream.decrypt_into(unfilled))
        else:
            frames = parser.feed(buffer[: self.stream.decrypt_into(buffer)])
        for frame in frames:
            if envelopes is not None and not frame.payload:
                if (envelope := bytes(frame.envelope)) in envelopes:
                    continue
                envelopes.add(envelope)
            if not self.is_closed:
                self._owner.handle_frame(self, frame)

    def _request_write_turn(self) -> None:
        if self.channel is Channel.BULK and (self._unsent_parts or self._queued_bytes >= MIN_TENSOR_BYTES):
            self.is_write_pending = True
            self._owner.bulk_gate.request_write(self.gate_key, self._request_limiter_turn)
        else:
            self._request_limiter_turn()

    def _request_limiter_turn(self) -> None:
        limiter = self._owner.send_limiter
        if limiter is None:
            self._write_turn()
        else:
            self.is_write_pending = True
            limiter.request_turn(self.channel, self._write_turn)

    def _handle_writable(self) -> None:
        self._loop.remove_writer(self._descriptor)
        self._request_write_turn()

    def _write_turn(self) -> None:
        if self.is_closed:
            return
        limiter = self._owner.send_limiter
        max_bytes = TURN_BYTES if limiter is None else min(TURN_BYTES, limiter.turn_bytes)
        stream, total_size = self.stream, 0
        try:
            while total_size < max_bytes and (stream.unsent_size or self._unsent_parts or self._queue):
                self._encrypt_frames(min(SYSTEM_CALL_BYTES, max_bytes - total_size))
                total_size += stream.send_ciphertext()
                if stream.unsent_size:
                    break
        except OSError as error:
            self.close(error)
            return
        self.send_time = time.monotonic()
        if self.channel is Channel.LIVE and total_size >= MIN_TENSOR_BYTES:
            self._owner.bulk_gate.record_tensor(self.socket)
        if limiter is not None:
            limiter.charge(total_size)
        was_pending = self.is_write_pending
        self.is_write_pending = bool(stream.unsent_size or self._unsent_parts or self._queue)
        if self.is_write_pending:
            self._loop.add_writer(self._descriptor, self._run_callback, self._handle_writable)
        elif was_pending:
            self._owner.handle_drained(self)

    def _encrypt_frames(self, min_size: int) -> None:
        """Encrypt whole records until `min_size` bytes are ready to send, or the queue is empty."""
        parts = self._unsent_parts
        while (parts or self._queue) and self.stream.unsent_size < min_size:
            if not parts:
                self._dequeue_frames()
            part = parts.popleft()
            if len(part) > TLS_RECORD_BYTES:
                parts.appendleft(part[TLS_RECORD_BYTES:])
            self.stream.encrypt_record(part[:TLS_RECORD_BYTES])

    def _dequeue_frames(self) -> None:
        """Move the next frame to `_unsent_parts`, with the following ones that fit the same TLS record."""
        frame = self._queue.popleft()
        heads, size = [frame.head], frame.size
        while self._queue and not frame.tail and size + self._queue[0].size <= TLS_RECORD_BYTES:
            frame = self._queue.popleft()
            heads.append(frame.head)
            size += frame.size
        self._queued_bytes -= size
        self._unsent_parts.append(memoryview(b"".join(heads)))
        if frame.tail:
            self._unsent_parts.append(frame.tail)
