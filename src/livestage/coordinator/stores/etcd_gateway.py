"""Requests to etcd's JSON gateway."""

import contextlib
import socket
from typing import TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.loop_timeout import limit_wait
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import StoreConfig
from livestage.transport.identity import create_client_context
from livestage.transport.name_cache import NameCache

T = TypeVar("T")


class ResponseHeader(msgspec.Struct):
    revision: str = "0"


class _CachingResolver(AbstractResolver):
    """With a silent name server, every lookup takes longer than a request's timeout."""

    def __init__(self, endpoints: list[str]) -> None:
        self._name_cache = NameCache(socket.AI_ADDRCONFIG)
        for url in map(urlsplit, endpoints):
            with contextlib.suppress(ValueError):  # A request reports an invalid port.
                self._name_cache.prefetch_address(f"[{url.hostname}]:{url.port or 443}")

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        results = []
        for target_family, target in await self._name_cache.resolve_address(f"[{host}]:{port}"):
            has_scope = target_family == socket.AF_INET6 and target[3]
            ip_address = f"{target[0]}%{target[3]}" if has_scope else target[0]
            results.append(
                ResolveResult(
                    hostname=host, host=ip_address, port=port, family=target_family, proto=0, flags=flags
                )
            )
        return results

    async def close(self) -> None:
        """A running lookup ends by itself."""


class EtcdGateway:
    def __init__(self, config: StoreConfig) -> None:
        self.endpoints = validate_endpoints(config)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=create_client_context(config.tls) if config.tls else True,
                resolver=_CachingResolver(self.endpoints),
            ),
            timeout=aiohttp.ClientTimeout(total=None),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept-Encoding", "User-Agent"),
        )

    async def close(self) -> None:
        await self._session.close()

    async def post_request(
        self, endpoint: str, path: str, request: object, response_type: type[T], timeout_s: float
    ) -> T:
        """Raise `StoreUnavailableError` for every failure. Bytes are sent as base64."""
        body = await self._send_request(
            endpoint, "POST", f"v3/{path}", msgspec.json.encode(request), timeout_s
        )
        try:
            return msgspec.json.decode(body, type=response_type)
        except msgspec.DecodeError as error:
            raise StoreUnavailableError(f"{endpoint}: {error}") from None

    async def read_metrics(self, endpoint: str, timeout_s: float) -> bytes:
        return await self._send_request(endpoint, "GET", "metrics", None, timeout_s)

    async def _send_request(
        self, endpoint: str, method: str, path: str, data: bytes | None, timeout_s: float
    ) -> bytes:
        url = f"{endpoint}/{path}"
        try:
            async with (
                limit_wait(timeout_s),
                self._session.request(method, url, data=data, allow_redirects=False) as response,
            ):
                body = await response.read()
            if response.status == 404 and method == "POST":
                raise StoreUnavailableError(f"{url}: status 404: etcd needs `enable-grpc-gateway: true`")
            if response.status != 200:
                raise StoreUnavailableError(f"{url}: status {response.status}: {body[:200]!r}")
            return body
        except TimeoutError:
            raise StoreUnavailableError(f"{endpoint}: timeout") from None
        except aiohttp.ClientConnectorError as error:
            is_refused = isinstance(error.__cause__, ConnectionRefusedError)
            raise StoreUnavailableError(
                f"{endpoint}: {'connection refused' if is_refused else error.__cause__}"
            ) from None
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailableError(f"{endpoint}: {error}") from None


def validate_endpoints(config: StoreConfig) -> list[str]:
    if not config.endpoints:
        raise InvalidInputError("store.endpoints = []: etcd needs at least one client URL")
    for endpoint in config.endpoints:
        try:
            url = urlsplit(endpoint)
        except ValueError as error:
            raise InvalidInputError(f"store.endpoints has {endpoint!r}: {error}") from None
        is_loopback = url.scheme == "http" and url.hostname in ("localhost", "127.0.0.1", "::1")
        if not is_loopback and not (url.scheme == "https" and url.hostname and config.tls):
            raise InvalidInputError(
                f"store.endpoints has {endpoint!r}: expected https://host:port with store.tls, or loopback"
            )
    return list(dict.fromkeys(endpoint.rstrip("/") for endpoint in config.endpoints))
