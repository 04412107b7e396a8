"""Lookups of DNS names. The resolver waits 5 s for each silent name server, in every lookup."""

import asyncio
import contextlib
import ipaddress
import socket
import threading
from typing import Any

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import split_address

LOOKUP_TIMEOUT_S = 0.25
"""After it, a name's last result is used, and the lookup continues. A name without a result waits."""

Targets = list[tuple[int, Any]]
"""The family and the socket address of each result."""


class NameCache:
    """Every call looks the name up again, so a changed DNS record applies when that lookup ends.

    The caller closes a connection that it has opened meanwhile, once `has_moved` is true.
    """

    def __init__(self, flags: int = 0) -> None:
        self._flags = flags
        self._results: dict[str, Targets] = {}
        self._lookups: dict[str, asyncio.Future[Targets | Exception]] = {}

    def prefetch_address(self, address: str) -> None:
        """Start the lookup, so that it overlaps those of other names. `resolve_address` reports errors."""
        with contextlib.suppress(InvalidInputError):
            if _find_family(split_address(address)[0]) is None:
                self._start_lookup(address)

    async def resolve_address(self, address: str) -> Targets:
        host, port = split_address(address)
        if (family := _find_family(host)) is not None:
            return [(family, (host, port))]
        lookup = self._start_lookup(address)
        await asyncio.wait([lookup], timeout=LOOKUP_TIMEOUT_S if address in self._results else None)
        if address in self._results:
            return self._results[address]
        if isinstance(result := lookup.result(), Exception):
            raise result
        return result

    def has_moved(self, address: str, ip_address: str) -> bool:
        """Return whether the newest result for `address` lacks `ip_address`."""
        return address in self._results and all(item[0] != ip_address for _, item in self._results[address])

    def _start_lookup(self, address: str) -> asyncio.Future[Targets | Exception]:
        """Each name gets a thread: in a pool, its lookup would wait for those of other names."""
        if address in self._lookups:
            return self._lookups[address]
        loop, (host, port) = asyncio.get_running_loop(), split_address(address)

        def store_result(result: Targets | Exception) -> None:
            if not isinstance(result, Exception):
                self._results[address] = result
            elif not (isinstance(result, socket.gaierror) and result.errno == socket.EAI_AGAIN):
                self._results.pop(address, None)
            self._lookups.pop(address).set_result(result)

        def run_lookup() -> None:
            result: Targets | Exception
            try:
                entries = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=self._flags)
                result = [(family, target) for family, _, _, _, target in entries]
            except Exception as error:
                result = error
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(store_result, result)

        threading.Thread(target=run_lookup, name="name-lookup", daemon=True).start()
        self._lookups[address] = loop.create_future()
        return self._lookups[address]


def _find_family(host: str) -> int | None:
    """Return the family of an IP address, or `None` for a DNS name."""
    try:
        return socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
    except ValueError:
        return None
