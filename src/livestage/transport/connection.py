"""One non-blocking TLS connection that carries frames.

It uses `ssl.SSLSocket` with the loop's readiness callbacks. The loop's own TLS transport keeps about 700 kB
for each connection that has carried a tensor, and this class 67 kB (journal/transport.md).
"""

import asyncio
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol

from livestage.protocol.errors import InvalidInputError
from livestage.transport import sockets
from livestage.transport.bulk_gate import MIN_TENSOR_BYTES, BulkGate
from livestage.transport.frames import TLS_RECORD_BYTES, Channel, EncodedFrame, Frame, FrameParser
from livestage.transport.rate_limiter import RateLimiter

MAX_QUEUED_BYTES = 256 << 20
MAX_QUEUED_FRAMES = 8192
TURN_BYTES = 512 << 10
"""The most that one connection reads or writes before the loop serves the others."""
UNTHROTTLED_FRAME_BYTES = 2048
"""Live frames up to this size count toward the bandwidth cap, but do not wait for a turn."""

_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class ConnectionOwner(Protocol):
    run_callback: Callable[..., None]
    """Runs every event loop callback, and treats an exception as a broken invariant."""
    bulk_gate: BulkGate
    send_limiter: RateLimiter | None
    receive_limiter: RateLimiter | None
    receive_buffer: memoryview
    """One TLS record of scratch space, shared by the owner's connections."""

    def handle_handshake(self, connection: "Connection") -> None:
        """May raise `InvalidInputError`, which closes the connection."""

    def handle_frame(self, connection: "Connection", frame: Frame) -> None:
        """May raise `InvalidInputError`, which closes the connection."""

    def handle_drained(self, connection: "Connection") -> None:
        """A write that had to wait has emptied the queue."""

    def handle_close(self, connection: "Connection", error: Exception | None) -> None: ...


class Connection:
    def __init__(self, owner: ConnectionOwner, tls_socket: ssl.SSLSocket, channel: Channel) -> None:
        self.socket = tls_socket
        self.channel = channel
        self.gate_key = object()
        """Identifies the reader to the `BulkGate`. Stripes share their primary's."""
        self.is_closed = False
        self.send_time = self._bbr_start_time = time.monotonic()
        self.receive_time = float("-inf")
        self._owner = owner
        self._run_callback = owner.run_callback
        self._loop = asyncio.get_running_loop()
        self._descriptor = tls_socket.fileno()
        self._parser = FrameParser()
        self._queue: deque[EncodedFrame] = deque()
        self._queued_bytes = 0
        self._unsent_parts: deque[memoryview] = deque()
        self._retry_size = 0
        """After a write that would block, OpenSSL requires the same bytes again."""
        self.is_write_pending = False
        self._loop.call_soon(self._run_callback, self._continue_handshake)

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
        self._loop.remove_reader(self._descriptor)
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
        if self.is_closed:
            return
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        try:
            self.socket.do_handshake()
            self._loop.add_reader(self._descriptor, self._run_callback, self._handle_readable)
            self._owner.handle_handshake(self)
        except ssl.SSLWantReadError:
            self._loop.add_reader(self._descriptor, self._run_callback, self._continue_handshake)
        except ssl.SSLWantWriteError:
            self._loop.add_writer(self._descriptor, self._run_callback, self._continue_handshake)
        except (OSError, InvalidInputError) as error:
            self.close(error)

    def _handle_readable(self) -> None:
        limiter = self._owner.receive_limiter
        if limiter is None or self.channel is Channel.LIVE:
            self._read_turn(TURN_BYTES)
            return

        def read_throttled() -> None:
            if not self.is_closed:
                self._loop.add_reader(self._descriptor, self._run_callback, self._handle_readable)
                self._read_turn(min(TURN_BYTES, limiter.turn_bytes))

        self._loop.remove_reader(self._descriptor)
        limiter.request_turn(self.channel, read_throttled)

    def _read_turn(self, max_bytes: int) -> None:
        """Read whole TLS records, so that OpenSSL never holds bytes of which the loop is unaware.

        A short record does not end the turn: after a reset, uvloop reports the socket only once.
        """
        owner, parser = self._owner, self._parser
        total_size = 0
        try:
            while total_size < max_bytes and not self.is_closed:
                buffer = parser.get_unfilled_buffer()
                is_direct = len(buffer) >= TLS_RECORD_BYTES
                buffer = buffer if is_direct else owner.receive_buffer
                size = self.socket.recv_into(buffer, TLS_RECORD_BYTES)
                if size == 0:
                    self._close_after_end_of_stream()
                    break
                total_size += size
                self.receive_time = time.monotonic()
                for frame in parser.advance(size) if is_direct else parser.feed(buffer[:size]):
                    if not self.is_closed:
                        owner.handle_frame(self, frame)
        except _WOULD_BLOCK:
            pass
        except (OSError, InvalidInputError) as error:
            self.close(error)
        if owner.receive_limiter is not None:
            owner.receive_limiter.charge(total_size)

    def _close_after_end_of_stream(self) -> None:
        # The `ssl` module reports a socket error as an end of stream. Only an error disconnects the socket.
        try:
            self.socket.getpeername()
        except OSError:
            self.close(ConnectionError("the connection was reset or timed out"))
        else:
            self.close()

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
        parts, total_size = self._unsent_parts, 0
        try:
            while total_size < max_bytes and (parts or self._queue):
                if not parts:
                    self._dequeue_frames()
                self._retry_size = self._retry_size or min(len(parts[0]), max_bytes)
                size = self.socket.send(parts[0][: self._retry_size])
                self._retry_size = 0
                total_size += size
                if size == len(parts[0]):
                    parts.popleft()
                else:
                    parts[0] = parts[0][size:]
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            self.close(error)
            return
        self.send_time = time.monotonic()
        if self.channel is Channel.LIVE and total_size >= MIN_TENSOR_BYTES:
            self._owner.bulk_gate.record_tensor(self.socket)
        if limiter is not None:
            limiter.charge(total_size)
        was_pending, self.is_write_pending = self.is_write_pending, bool(parts or self._queue)
        if self.is_write_pending:
            self._loop.add_writer(self._descriptor, self._run_callback, self._handle_writable)
        elif was_pending:
            self._owner.handle_drained(self)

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
