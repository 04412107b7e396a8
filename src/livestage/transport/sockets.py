"""TCP sockets: options, listening and dialing. journal/transport.md has the measurements."""

import asyncio
import contextlib
import errno
import ipaddress
import os
import socket
import struct
from typing import NamedTuple

from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import split_address
from livestage.transport.frames import Channel
from livestage.transport.name_cache import NameCache

UNACKNOWLEDGED_TIMEOUT_S = 3.0
"""The kernel closes a connection whose data is unacknowledged, or whose window is zero, for this long."""
KEEPALIVE_IDLE_S = 5
DIAL_INTERVAL_S = 0.25
MAX_CONNECT_ATTEMPTS = 8
BBR_RESTART_INTERVAL_S = 7.0
LISTEN_BACKLOG = 4096
INITIAL_WINDOW_BYTES = 2 << 20
_ALL_INTERFACES = ["::", "0.0.0.0"]

_TCP_NOTSENT_LOWAT = 25  # conda-forge's Python has no name for it.
# Linux 6.15 added these options, and the `socket` module has no names for them.
_TCP_RTO_MAX_MS = 44
_TCP_RTO_MIN_US = 45
_TCP_INFO_ROUND_TRIPS = struct.Struct("=68xI76xI")
"""`tcpi_rtt` and `tcpi_min_rtt` of `struct tcp_info`, in microseconds."""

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


class RoundTrips(NamedTuple):
    smoothed_s: float
    min_s: float


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    for level, option, value in _REQUIRED_OPTIONS:
        tcp_socket.setsockopt(level, option, value)


def _enlarge_receive_window(tcp_socket: socket.socket) -> None:
    """Call it before `connect` or `listen`. From the default 64 kB, the first tensors take extra round trips.

    A high watermark grows the buffer. Unlike `SO_RCVBUF`, it keeps autotuning and is not bound by `rmem_max`.
    """
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, INITIAL_WINDOW_BYTES)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 0)  # The watermark also set a limit.


def tune_socket(tcp_socket: socket.socket, channel: Channel) -> None:
    for option, value in OPTIONAL_TCP_OPTIONS[channel]:
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)


def mark_packets(tcp_socket: socket.socket, dscp: int) -> None:
    """An IPv6 socket needs both options, since its peer can have an IPv4 address."""
    tcp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
    if tcp_socket.family == socket.AF_INET6:
        tcp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, dscp << 2)


def limit_unsent_bytes(tcp_socket: socket.socket, size: int) -> None:
    tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, size)


def has_bbr(tcp_socket: socket.socket) -> bool:
    return tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0") == b"bbr"


def get_round_trips(tcp_socket: socket.socket) -> RoundTrips:
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_ROUND_TRIPS.size)
    smoothed_us, min_us = _TCP_INFO_ROUND_TRIPS.unpack(info.ljust(_TCP_INFO_ROUND_TRIPS.size, b"\0"))
    return RoundTrips(smoothed_us / 1e6, min_us / 1e6)


def restart_bbr(tcp_socket: socket.socket) -> None:
    """Reset BBR's state, but not the congestion window.

    When its minimum round-trip time is 10 s old, BBR sends 4 packets per round trip for 200 ms, also in the
    middle of a tensor. A restart renews that sample. Live traffic is bursty, so it needs no such pause.
    """
    with contextlib.suppress(OSError):
        if has_bbr(tcp_socket):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def create_listener(address: str, listen_host: str | None) -> socket.socket:
    """Listen where other nodes reach `address`, or else on `listen_host`. Port 0 selects a free port."""
    host, port = (address.removesuffix(":0"), 0) if address.endswith(":0") else split_address(address)
    try:
        *preferred_hosts, last_host = _list_listen_hosts(host, listen_host)
        for preferred_host in preferred_hosts:
            try:
                return _bind_listener(preferred_host, port)
            except OSError as error:
                if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                    raise
        return _bind_listener(last_host, port)
    except OSError as error:
        raise LivestageError(
            f"address = {address!r}, listen_host = {listen_host!r}: cannot listen: {error}"
        ) from None


def parse_ip_address(host: str) -> str | None:
    """Return the IP address that `host` means on every machine, or `None` if it is a DNS name."""
    try:
        return str(ipaddress.ip_address("127.0.0.1" if host.lower() == "localhost" else host))
    except ValueError:
        return None


def _list_listen_hosts(host: str, listen_host: str | None) -> list[str]:
    """Return IP addresses, of which the listener binds the first that this machine has.

    A machine's own resolver does not say where others reach it: Debian maps the machine's name to
    127.0.1.1. So a DNS name means all interfaces, as does an IP address that a NAT router has.
    """
    if listen_host is None:
        if (ip_address := parse_ip_address(host)) is None:
            return _ALL_INTERFACES
        return [ip_address] if _is_loopback(ip_address) else [ip_address, *_ALL_INTERFACES]
    if ip_address := parse_ip_address(listen_host):
        return [ip_address]
    resolved = [str(result[4][0]) for result in socket.getaddrinfo(listen_host, 0, type=socket.SOCK_STREAM)]
    if reachable := [item for item in resolved if not _is_loopback(item)]:
        return reachable
    raise OSError(f"listen_host resolves only to loopback, {resolved}: omit it, or give an IP address")


def _is_loopback(ip_address: str) -> bool:
    return ipaddress.ip_address(ip_address).is_loopback


def _bind_listener(host: str, port: int) -> socket.socket:
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if listener.family == socket.AF_INET6:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        _enlarge_receive_window(listener)
        listener.bind((host, port))
        listener.listen(LISTEN_BACKLOG)
        listener.setblocking(False)
        return listener.dup()


async def connect_socket(address: str, name_cache: NameCache | None = None) -> socket.socket:
    """Return a connected socket, or raise `OSError`.

    The kernel repeats a lost SYN after a second or more. A new attempt every `DIAL_INTERVAL_S`, beside
    the earlier ones, finds a restored link sooner and still succeeds over a long round trip. The attempts
    take the addresses of a DNS name in turn.
    """
    targets = await (name_cache or NameCache()).resolve_address(address)
    loop = asyncio.get_running_loop()
    attempts: list[socket.socket] = []
    errors: list[OSError] = []
    finished: asyncio.Queue[socket.socket] = asyncio.Queue()

    def finish_attempt(attempt: socket.socket) -> None:
        loop.remove_writer(attempt.fileno())
        finished.put_nowait(attempt)

    try:
        for index in range(max(MAX_CONNECT_ATTEMPTS, len(targets))):
            family, target = targets[index % len(targets)]
            try:
                attempts.append(attempt := socket.socket(family, socket.SOCK_STREAM))
                configure_socket(attempt)
                _enlarge_receive_window(attempt)
                with contextlib.suppress(BlockingIOError):
                    attempt.connect(target)
                loop.add_writer(attempt.fileno(), finish_attempt, attempt)
            except OSError as error:
                errors.append(error)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DIAL_INTERVAL_S):
                    while len(errors) <= index:  # An attempt is in progress.
                        attempt = await finished.get()
                        if not (error_number := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                            attempts.remove(attempt)
                            return attempt
                        errors.append(OSError(error_number, os.strerror(error_number)))
            if len(errors) == index + 1 >= len(targets):
                raise errors[-1]
        raise TimeoutError(f"no answer within {MAX_CONNECT_ATTEMPTS * DIAL_INTERVAL_S} s")
    finally:
        for attempt in attempts:
            loop.remove_writer(attempt.fileno())
            attempt.close()
