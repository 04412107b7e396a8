"""The connection between a worker and one executor.

A request and its reply take turns in one *slot* of shared memory. The sender writes a payload and a message
to it, and then sends their sizes as one packet. When the executor has exited, its template sends a last
packet with the exit code.

The memory's first byte has a bit for each slot, which the worker sets to preempt that slot's request.
"""

import array
import contextlib
import mmap
import os
import select
import socket
import struct
import weakref
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from livestage.protocol.digests import Buffer
from livestage.storage.memory import copy_bytes

SLOT_COUNT = 3
_HEADER = struct.Struct("QQQ")
_EXIT_CODE = struct.Struct("i")
_MAX_PACKET_SIZE = 1 << 8
_MAX_ANCILLARY_SIZE = 1 << 6
_MAX_LOCKED_COPY_SIZE = 1 << 19
"""A slot's pages are reused, so copying this much takes less time than the calls that release the GIL."""


class ChannelClosedError(Exception):
    def __init__(self, exit_code: int | None = None) -> None:
        """`exit_code` is negative for a signal, and `None` if the template did not report it."""
        self.exit_code = exit_code


class Envelope(NamedTuple):
    slot: int
    message: bytes
    payload: memoryview
    """Valid until the receiver sends in `slot`."""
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
        while connection.recv(_MAX_PACKET_SIZE):
            pass


class Channel:
    def __init__(self, connection: socket.socket, buffer_descriptor: int) -> None:
        """Take ownership of `connection` and of the memory file `buffer_descriptor`."""
        weakref.finalize(self, connection.close)
        weakref.finalize(self, os.close, buffer_descriptor)
        self.descriptor = connection.fileno()
        self._connection = connection
        self._buffer_descriptor = buffer_descriptor
        self._buffers = [memoryview(b"")] * SLOT_COUNT
        os.posix_fallocate(buffer_descriptor, 0, 1)
        self._preempted_slots = mmap.mmap(buffer_descriptor, 1)

    def set_preempted_slots(self, slots: Iterable[int]) -> None:
        """It is one store, so the other end sees all of them or none."""
        self._preempted_slots[0] = sum(1 << slot for slot in slots)

    def is_preempted(self, slot: int) -> bool:
        return bool(self._preempted_slots[0] >> slot & 1)

    def send(self, slot: int, message: bytes, payloads: Sequence[Buffer], descriptors: Sequence[int]) -> None:
        """Send the concatenation of `payloads`. If the other end is closed, a later `receive` raises."""
        buffer, offset = self._get_buffer(slot, sum(map(len, payloads)) + len(message)), 0
        for part in (*payloads, message):
            if len(part) <= _MAX_LOCKED_COPY_SIZE:
                buffer[offset : offset + len(part)] = part
            else:
                copy_bytes(buffer[offset : offset + len(part)], part)
            offset += len(part)
        packet = _HEADER.pack(slot, offset - len(message), offset)
        with contextlib.suppress(ConnectionError):
            if descriptors:
                socket.send_fds(self._connection, [packet], descriptors)
            else:
                self._connection.send(packet)

    def receive(self) -> Envelope:
        """Wait without the GIL. Raises `ChannelClosedError`."""
        packet, descriptors = receive_packet(self._connection)
        if len(packet) != _HEADER.size:
            raise ChannelClosedError(_EXIT_CODE.unpack(packet)[0] if packet else None)
        slot, payload_size, size = _HEADER.unpack(packet)
        buffer = self._get_buffer(slot, size)
        return Envelope(slot, bytes(buffer[payload_size:size]), buffer[:payload_size], descriptors)

    def is_closed(self) -> bool:
        poller = select.poll()
        poller.register(self._connection, select.POLLHUP)
        return bool(poller.poll(0))

    def shut_down(self) -> None:
        """Make `receive` raise at both ends. Any thread may call this."""
        self._connection.shutdown(socket.SHUT_RDWR)

    def _get_buffer(self, slot: int, size: int) -> memoryview:
        """Both ends see a slot's sizes in the same order. Each capacity has its own range of the file."""
        if size > len(self._buffers[slot]):
            capacity = max(mmap.PAGESIZE, 1 << size.bit_length())
            offset = (SLOT_COUNT + slot) * capacity
            os.posix_fallocate(
                self._buffer_descriptor, offset + capacity - 1, 1
            )  # It never shrinks the file.
            self._buffers[slot] = memoryview(mmap.mmap(self._buffer_descriptor, capacity, offset=offset))
        return self._buffers[slot]
