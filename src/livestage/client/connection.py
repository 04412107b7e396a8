"""Keep-alive HTTPS connections to one coordinator, which another thread can abort."""

import contextlib
import http.client
import socket
import ssl
import struct
import threading
import time
from collections.abc import Iterator
from typing import BinaryIO

from livestage.protocol.digests import Buffer
from livestage.protocol.nodes import CoordinatorEndpoint, split_address
from livestage.transport.identity import get_server_hostname

CONNECT_TIMEOUT_S = 2.0
MAX_IDLE_CONNECTIONS = 8
MAX_IDLE_S = 20.0
_SEND_BLOCK_BYTES = 256 << 10
_DISCARD_ON_CLOSE = struct.pack("ii", 1, 0)
"""`SO_LINGER`. Otherwise the kernel retransmits an abandoned command, which can undo a later one."""

CONNECTION_ERRORS = (OSError, http.client.HTTPException)


class Connection:
    """One thread sends requests. Any thread may call `abort`."""

    def __init__(self, endpoint: CoordinatorEndpoint, context: ssl.SSLContext) -> None:
        self._endpoint = endpoint
        self._context = context
        self._http = http.client.HTTPConnection(*split_address(endpoint.api_address))
        self._http.auto_open = 0
        self._lock = threading.Lock()
        self._abort_handle: socket.socket | None = None
        self._is_aborted = False
        self.last_use_time = time.monotonic()

    @property
    def is_reusable(self) -> bool:
        return (
            not self._is_aborted
            and self._http.sock is not None
            and time.monotonic() - self.last_use_time < MAX_IDLE_S
        )

    def send_request(
        self, method: str, path: str, body: Buffer | BinaryIO | None, timeout_s: float
    ) -> http.client.HTTPResponse:
        """Return the response with its body unread. `timeout_s` bounds each period without progress."""
        if self._http.sock is None:
            self._connect(min(timeout_s, CONNECT_TIMEOUT_S))
        self._http.sock.settimeout(timeout_s)
        size, blocks = _split_body(body)
        self._http.request(method, path, blocks, {"Content-Length": str(size)})
        response = self._http.getresponse()
        self.last_use_time = time.monotonic()
        return response

    def abort(self) -> None:
        """Make the blocked connect, send or receive fail at once."""
        with self._lock, contextlib.suppress(OSError):
            self._is_aborted = True
            if self._abort_handle is not None:
                self._abort_handle.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._http.close()
        with self._lock:
            self._is_aborted = True
            if self._abort_handle is not None:
                self._abort_handle.close()

    def _connect(self, timeout_s: float) -> None:
        addresses = socket.getaddrinfo(self._http.host, self._http.port, type=socket.SOCK_STREAM)
        for index, (family, kind, protocol, _, address) in enumerate(addresses):
            with socket.socket(family, kind, protocol) as plain:
                self._register_socket(plain)
                plain.settimeout(timeout_s)
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _DISCARD_ON_CLOSE)
                try:
                    plain.connect(address)
                except OSError:
                    if index == len(addresses) - 1:
                        raise
                    continue
                hostname = get_server_hostname(self._endpoint.name)
                self._http.sock = self._context.wrap_socket(plain, server_hostname=hostname)
                return

    def _register_socket(self, plain: socket.socket) -> None:
        # wrap_socket detaches the plain socket, so `abort` needs a descriptor of its own.
        with self._lock:
            if self._is_aborted:
                raise ConnectionAbortedError("the connection was aborted")
            if self._abort_handle is not None:
                self._abort_handle.close()
            self._abort_handle = plain.dup()


def _split_body(body: Buffer | BinaryIO | None) -> tuple[int, Iterator[bytes] | None]:
    """Return the size and the blocks of `body`. A socket timeout applies to one block."""
    if body is None:
        return 0, None
    if isinstance(body, bytes | bytearray | memoryview):
        view = memoryview(body).cast("B")
        offsets = range(0, len(view), _SEND_BLOCK_BYTES)
        return len(view), (bytes(view[offset : offset + _SEND_BLOCK_BYTES]) for offset in offsets)
    size = body.seek(0, 2)
    body.seek(0)
    return size, iter(lambda: body.read(_SEND_BLOCK_BYTES), b"")


class ConnectionPool:
    def __init__(self, endpoint: CoordinatorEndpoint, context: ssl.SSLContext) -> None:
        self.endpoint = endpoint
        self._context = context
        self._lock = threading.Lock()
        self._idle: list[Connection] = []

    @contextlib.contextmanager
    def acquire_connection(self) -> Iterator[Connection]:
        """Yield a connection. The caller reads each response completely, or raises."""
        with self._lock:
            while self._idle and not self._idle[-1].is_reusable:
                self._idle.pop().close()
            connection = self._idle.pop() if self._idle else Connection(self.endpoint, self._context)
        try:
            yield connection
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if connection.is_reusable and len(self._idle) < MAX_IDLE_CONNECTIONS:
                self._idle.append(connection)
            else:
                connection.close()

    def close_idle_connections(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()
