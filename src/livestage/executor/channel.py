"""The connection between a worker and one executor.

The two ends take turns. The sender writes a message and its payload to a shared buffer, and then sends their
sizes as one packet. When the executor has exited, its template sends a last packet with the exit code.
"""

import array
import contextlib
import mmap
import os
import select
import socket
import struct
import weakref
from collections.abc import Sequence
from typing import NamedTuple

from livestage.protocol.digests import Buffer
from livestage.storage.memory import copy_bytes

_SIZES = struct.Struct("QQ")
_EXIT_CODE = struct.Struct("i")
_MAX_PACKET_SIZE = 1 << 8
_MAX_ANCILLARY_SIZE = 1 << 6


class ChannelClosedError(Exception):
    def __init__(self, exit_code: int | None = None) -> None:
        """`exit_code` is negative for a signal, and `None` if the template did not report it."""
        self.exit_code = exit_code


class Envelope(NamedTuple):
    message: bytes
    payload: bytes
    descriptors: list[int]


def create_socket_pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def receive_packet(connection: socket.socket) -> tuple[bytes, list[int]]:
    """Return a packet and its file descriptors. The packet is empty if the other end is closed."""
    try:
        packet, ancillary, _, _ = connection.recvmsg(
            _MAX_PACKET_SIZE, _MAX_ANCILLARY_SIZE, socket.MSG_CMSG_CLOEXEC
        )
    except ConnectionError:
        return b"", []
    return packet, [descriptor for _, _, data in ancillary for descriptor in array.array("i", data)]


def send_exit_code(connection: socket.socket, exit_code: int) -> None:
    with contextlib.suppress(ConnectionError):
        connection.send(_EXIT_CODE.pack(exit_code))
    # Closing a socket that has an unread request would reset the connection, and hide the exit code.
    connection.shutdown(socket.SHUT_RDWR)
    with contextlib.suppress(ConnectionError):
        connection.recv(_MAX_PACKET_SIZE)


class Channel:
    def __init__(self, connection: socket.socket, buffer_descriptor: int) -> None:
        """Take ownership of `connection` and of the memory file `buffer_descriptor`."""
        weakref.finalize(self, connection.close)
        weakref.finalize(self, os.close, buffer_descriptor)
        self._connection = connection
        self._buffer_descriptor = buffer_descriptor
        self._buffer = memoryview(b"")

    def send(self, message: bytes, payload: Buffer, descriptors: Sequence[int]) -> None:
        """If the other end is closed, the next `receive` raises."""
        size = len(message) + len(payload)
        self._grow_buffer(size)
        self._buffer[: len(message)] = message
        copy_bytes(self._buffer[len(message) : size], payload)
        with contextlib.suppress(ConnectionError):
            socket.send_fds(self._connection, [_SIZES.pack(len(message), size)], descriptors)

    def receive(self) -> Envelope:
        """Wait without the GIL. Raises `ChannelClosedError`."""
        packet, descriptors = receive_packet(self._connection)
        if len(packet) != _SIZES.size:
            raise ChannelClosedError(_EXIT_CODE.unpack(packet)[0] if packet else None)
        message_size, size = _SIZES.unpack(packet)
        self._grow_buffer(size)
        return Envelope(
            bytes(self._buffer[:message_size]), bytes(self._buffer[message_size:size]), descriptors
        )

    def is_closed(self) -> bool:
        poller = select.poll()
        poller.register(self._connection, select.POLLHUP)
        return bool(poller.poll(0))

    def shut_down(self) -> None:
        """Make `receive` raise at both ends. Any thread may call this."""
        self._connection.shutdown(socket.SHUT_RDWR)

    def _grow_buffer(self, size: int) -> None:
        """Both ends see the same sizes in the same order, so neither shrinks the file."""
        if size > len(self._buffer):
            capacity = 1 << size.bit_length()
            os.ftruncate(self._buffer_descriptor, capacity)
            self._buffer = memoryview(mmap.mmap(self._buffer_descriptor, capacity))
