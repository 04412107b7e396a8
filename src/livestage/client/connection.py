"""HTTPS requests to one coordinator through urllib3, with one addition: another thread can abort them."""

import contextlib
import io
import os
import socket
import ssl
import threading
from collections.abc import Iterator, Mapping
from contextvars import ContextVar
from typing import Any, BinaryIO

from urllib3 import BaseHTTPResponse, HTTPSConnectionPool, Timeout
from urllib3.connection import HTTPSConnection
from urllib3.exceptions import HTTPError

from livestage.protocol.digests import Buffer
from livestage.protocol.nodes import CoordinatorEndpoint, split_address
from livestage.transport.identity import get_server_hostname

CONNECT_TIMEOUT_S = 2.0
MAX_IDLE_CONNECTIONS = 8
_SEND_BLOCK_BYTES = 256 << 10


class Attempt:
    """One request and its response. Any thread may call `abort`."""

    def __init__(self, pool: HTTPSConnectionPool) -> None:
        self.timeout_s = CONNECT_TIMEOUT_S
        self._pool = pool
        self._lock = threading.Lock()
        self._sockets: list[socket.socket] = []
        self._response: BaseHTTPResponse | None = None
        self._is_aborted = False

    def send_request(
        self,
        method: str,
        target: str,
        body: Buffer | BinaryIO | None,
        timeout_s: float,
        headers: Mapping[str, str] | None = None,
    ) -> BaseHTTPResponse:
        """Return the response with its body unread. `timeout_s` bounds each period without progress."""
        self.timeout_s = timeout_s
        file = io.BytesIO(body) if isinstance(body, bytes | bytearray | memoryview) else body or io.BytesIO()
        size = file.seek(0, os.SEEK_END)
        file.seek(0)
        self._response = self._pool.urlopen(
            method,
            target,
            file,
            {"Content-Length": str(size), **(headers or {})},
            retries=False,
            timeout=Timeout(connect=min(timeout_s, CONNECT_TIMEOUT_S), read=timeout_s),
            preload_content=False,
        )
        return self._response

    def add_socket(self, original: socket.socket) -> None:
        """Keep a descriptor for `abort` that stays valid when TLS detaches or urllib3 closes `original`."""
        with self._lock:
            if self._is_aborted:
                raise ConnectionAbortedError("the request was aborted")
            self._sockets.append(socket.socket(fileno=os.dup(original.fileno())))

    def abort(self) -> None:
        """Make the blocked connect, send or receive fail at once."""
        with self._lock:
            self._is_aborted = True
            for duplicate in self._sockets:
                with contextlib.suppress(OSError):
                    duplicate.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        with self._lock:
            while self._sockets:
                self._sockets.pop().close()
        if self._response is not None:
            self._response.close()  # A response that was read completely has returned its connection.
            self._response.release_conn()


_current_attempt: ContextVar[Attempt] = ContextVar("attempt")


class _AbortableConnection(HTTPSConnection):
    """Gives its socket to the attempt that uses it, before each operation that can block."""

    def request(self, *arguments: Any, **options: Any) -> None:
        attempt = _current_attempt.get()
        attempt.add_socket(self.sock)
        self.timeout = attempt.timeout_s  # urllib3 would send the body under the connect timeout.
        super().request(*arguments, **options)

    def _new_conn(self) -> socket.socket:
        failure = OSError(f"{self.host} has no address")
        for family, kind, protocol, _, address in socket.getaddrinfo(
            self.host, self.port, type=socket.SOCK_STREAM
        ):
            plain = socket.socket(family, kind, protocol)
            try:
                _current_attempt.get().add_socket(plain)
                plain.settimeout(Timeout.resolve_default_timeout(self.timeout))
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                plain.connect(address)
                return plain
            except OSError as error:
                plain.close()
                failure = error
        raise failure


class ConnectionPool:
    def __init__(self, endpoint: CoordinatorEndpoint, context: ssl.SSLContext) -> None:
        self.endpoint = endpoint
        self._context = context
        self._pool = self._create_pool()

    @contextlib.contextmanager
    def start_attempt(self) -> Iterator[Attempt]:
        """Yield an attempt. Every failure of the network or of TLS leaves the context as an `OSError`."""
        with contextlib.closing(Attempt(self._pool)) as attempt:
            token = _current_attempt.set(attempt)
            try:
                yield attempt
            except HTTPError as error:
                cause = error.__cause__ or error.__context__ or error
                raise cause if isinstance(cause, OSError) else ConnectionError(str(cause)) from None
            finally:
                _current_attempt.reset(token)

    def close_idle_connections(self) -> None:
        closed_pool, self._pool = self._pool, self._create_pool()
        closed_pool.close()

    def _create_pool(self) -> HTTPSConnectionPool:
        pool = HTTPSConnectionPool(
            *split_address(self.endpoint.api_address),
            maxsize=MAX_IDLE_CONNECTIONS,
            ssl_context=self._context,
            server_hostname=get_server_hostname(self.endpoint.name),
            blocksize=_SEND_BLOCK_BYTES,
        )
        pool.ConnectionCls = _AbortableConnection
        return pool
