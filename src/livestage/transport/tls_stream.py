"""TLS over a non-blocking socket, with one system call for many records.

`ssl.SSLSocket` makes three system calls for each record, and the loop's own TLS transport keeps 700 kB for
each connection. journal/transport-cpu.md has the measurements.
"""

import socket
import ssl
import struct
from collections.abc import Iterator
from typing import cast

from livestage.transport.frames import TLS_RECORD_BYTES

_RECORD_HEADER = struct.Struct("!3xH")


class TlsStream:
    """Records pass through the memory BIOs one at a time, since a BIO keeps its largest size."""

    def __init__(self, tcp_socket: socket.socket, context: ssl.SSLContext) -> None:
        self.socket = tcp_socket
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self.session = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)
        self._partial_record = b""
        self._unsent = bytearray()

    @property
    def unsent_size(self) -> int:
        return len(self._unsent)

    def continue_handshake(self) -> bool:
        """Return whether the handshake is complete. Its messages and alerts need `send_ciphertext`."""
        try:
            self.session.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            self._unsent += self._outgoing.read()
        return True

    def encrypt_record(self, plaintext: memoryview) -> None:
        self.session.write(plaintext)
        self._unsent += self._outgoing.read()

    def send_ciphertext(self) -> int:
        """Send as much ciphertext as the kernel accepts, and return its size."""
        try:
            size = self.socket.send(self._unsent)
        except BlockingIOError:
            return 0
        del self._unsent[:size]
        return size

    def receive_ciphertext(self, scratch: memoryview, max_size: int) -> tuple[int, memoryview]:
        """Return the number of new bytes, which is 0 at the end, and the ciphertext for `load_records`."""
        start = len(self._partial_record)
        size = self.socket.recv_into(scratch[start : start + max_size])
        scratch[:start] = self._partial_record
        return size, scratch[: start + size]

    def load_records(self, ciphertext: memoryview) -> Iterator[None]:
        """Yield after each complete record, for one call of `continue_handshake` or `decrypt_into`."""
        while len(ciphertext) >= _RECORD_HEADER.size:
            size = _RECORD_HEADER.size + _RECORD_HEADER.unpack_from(ciphertext)[0]
            if size > len(ciphertext):
                break
            self._incoming.write(ciphertext[:size])
            ciphertext = ciphertext[size:]
            yield
        self._partial_record = bytes(ciphertext)

    def decrypt_into(self, buffer: memoryview) -> int:
        """Return the size of the loaded record's plaintext. `buffer` has at least `TLS_RECORD_BYTES`."""
        try:
            return cast(int, self.session.read(TLS_RECORD_BYTES, buffer))
        except ssl.SSLWantReadError:  # The record had no application data.
            return 0
