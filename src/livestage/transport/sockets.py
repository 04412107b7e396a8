"""TCP sockets: options, listening and dialing. journal/transport.md has the measurements."""

import asyncio
import contextlib
import ipaddress
import os
import socket
from typing import Any

from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import split_address
from livestage.transport.frames import Channel

UNACKNOWLEDGED_TIMEOUT_S = 3.0
"""The kernel closes a connection whose data is unacknowledged, or whose window is zero, for this long."""
KEEPALIVE_IDLE_S = 5
DIAL_INTERVAL_S = 0.25
MAX_CONNECT_ATTEMPTS = 8
BBR_RESTART_INTERVAL_S = 7.0
LISTEN_BACKLOG = 4096

# Linux 6.15 added these options, and the `socket` module has no names for them.
_TCP_RTO_MAX_MS = 44
_TCP_RTO_MIN_US = 45

_REQUIRED_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNACKNOWLEDGED_TIMEOUT_S * 1000)),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
)
OPTIONAL_TCP_OPTIONS: dict[Channel, tuple[tuple[int, int | bytes], ...]] = {
    Channel.LIVE: ((socket.TCP_CONGESTION, b"bbr"), (_TCP_RTO_MAX_MS, 1000), (_TCP_RTO_MIN_US, 60_000)),
    Channel.BULK: ((socket.TCP_CONGESTION, b"bbr"), (_TCP_RTO_MAX_MS, 1000)),
}
"""Options that improve latency. A kernel that lacks one keeps its default."""


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    for level, option, value in _REQUIRED_OPTIONS:
        tcp_socket.setsockopt(level, option, value)


def tune_socket(tcp_socket: socket.socket, channel: Channel) -> None:
    for option, value in OPTIONAL_TCP_OPTIONS[channel]:
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)


def restart_bbr(tcp_socket: socket.socket) -> None:
    """Reset BBR's state, but not the congestion window.

    When its minimum round-trip time is 10 s old, BBR sends 4 packets per round trip for 200 ms, also in the
    middle of a tensor. A restart renews that sample. Live traffic is bursty, so it needs no such pause.
    """
    with contextlib.suppress(OSError):
        if tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0") == b"bbr":
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def create_listener(address: str, listen_host: str | None) -> socket.socket:
    """Port 0 selects a free port."""
    host, port = (address.removesuffix(":0"), 0) if address.endswith(":0") else split_address(address)
    host = listen_host or host
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise LivestageError(f"address = {address!r}: cannot listen on {host}: {error}") from None
    listener.setblocking(False)
    return listener


async def connect_socket(address: str) -> socket.socket:
    """Return a connected socket, or raise `OSError`.

    The kernel repeats a lost SYN after a second or more. A new attempt every `DIAL_INTERVAL_S`, beside
    the earlier ones, finds a restored link sooner and still succeeds over a long round trip.
    """
    targets = await _resolve_address(address)
    loop = asyncio.get_running_loop()
    attempts: list[socket.socket] = []
    finished: asyncio.Queue[socket.socket] = asyncio.Queue()

    def finish_attempt(attempt: socket.socket) -> None:
        loop.remove_writer(attempt.fileno())
        finished.put_nowait(attempt)

    try:
        for index in range(MAX_CONNECT_ATTEMPTS):
            family, target = targets[index % len(targets)]
            attempt = socket.socket(family, socket.SOCK_STREAM)
            attempts.append(attempt)
            configure_socket(attempt)
            try:
                with contextlib.suppress(BlockingIOError):
                    attempt.connect(target)
                loop.add_writer(attempt.fileno(), finish_attempt, attempt)
                async with asyncio.timeout(DIAL_INTERVAL_S):
                    attempt = await finished.get()
                if error_number := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise OSError(error_number, os.strerror(error_number))
            except TimeoutError:
                continue
            except OSError:
                if index + 1 < len(targets):
                    continue
                raise
            attempts.remove(attempt)
            return attempt
        raise TimeoutError(f"no answer within {MAX_CONNECT_ATTEMPTS * DIAL_INTERVAL_S} s")
    finally:
        for attempt in attempts:
            loop.remove_writer(attempt.fileno())
            attempt.close()


async def _resolve_address(address: str) -> list[tuple[int, Any]]:
    host, port = split_address(address)
    try:
        version = ipaddress.ip_address(host).version
    except ValueError:
        results = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
        return [(family, target) for family, _, _, _, target in results]
    return [(socket.AF_INET if version == 4 else socket.AF_INET6, (host, port))]
