"""Accepts a node's incoming connections."""

import asyncio
from collections.abc import Callable

from livestage.protocol.nodes import TlsConfig
from livestage.transport import sockets
from livestage.transport.identity import create_server_context
from livestage.transport.tls_stream import TlsStream

MAX_ACCEPTS_PER_TURN = 16


class Listener:
    """Passes each connection, before its TLS handshake, and the peer's host to `on_accepted`."""

    def __init__(
        self,
        address: str,
        listen_host: str | None,
        tls: TlsConfig,
        on_accepted: Callable[[TlsStream, str], None],
        on_error: Callable[[OSError], None],
        run_callback: Callable[..., None],
    ) -> None:
        self._on_accepted = on_accepted
        self._on_error = on_error
        self._run_callback = run_callback
        self._loop = asyncio.get_running_loop()
        self._context = create_server_context(tls, checks_validity_period=False)
        self._socket = sockets.create_listener(address, listen_host)
        self.port = int(self._socket.getsockname()[1])
        self._is_closed = False
        self._resume_accepting()

    def close(self) -> None:
        self._is_closed = True
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._run_callback, self._accept_connections)

    def _accept_connections(self) -> None:
        for _ in range(MAX_ACCEPTS_PER_TURN):
            try:
                tcp_socket, (host, *_) = self._socket.accept()
            except BlockingIOError:
                return
            except OSError as error:  # Out of descriptors: the listener would stay readable.
                self._on_error(error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(sockets.DIAL_INTERVAL_S, self._run_callback, self._resume_accepting)
                return
            sockets.configure_socket(tcp_socket)
            self._on_accepted(TlsStream(tcp_socket, self._context), host.removeprefix("::ffff:"))
