"""Accepts the API's connections, with the handshake limits of a node's port."""

import asyncio
import socket
import ssl
from collections.abc import Callable

from livestage.transport.network import HANDSHAKE_TIMEOUT_S, MAX_UNESTABLISHED_CONNECTIONS
from livestage.transport.sockets import DIAL_INTERVAL_S


async def accept_connections(
    listener: socket.socket, context: ssl.SSLContext, create_protocol: Callable[[], asyncio.Protocol]
) -> None:
    """Run until cancelled. `loop.create_server` has no limit on concurrent handshakes."""
    loop = asyncio.get_running_loop()
    handshakes: set[asyncio.Task[None]] = set()

    async def run_handshake(tcp_socket: socket.socket) -> None:
        try:
            await loop.connect_accepted_socket(
                create_protocol, tcp_socket, ssl=context, ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S
            )
        except OSError:
            tcp_socket.close()

    try:
        while True:
            try:
                tcp_socket, _ = await loop.sock_accept(listener)
            except OSError:  # Out of descriptors.
                await asyncio.sleep(DIAL_INTERVAL_S)
                continue
            if len(handshakes) >= MAX_UNESTABLISHED_CONNECTIONS:
                tcp_socket.close()
                continue
            handshakes.add(task := loop.create_task(run_handshake(tcp_socket)))
            task.add_done_callback(handshakes.discard)
    finally:
        listener.close()
        for task in handshakes:
            task.cancel()
