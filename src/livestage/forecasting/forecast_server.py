"""Serves the newest refresh over HTTP: `GET /v1/forecasts?series=` and Prometheus metrics."""

import asyncio
import bisect
import contextlib
import ipaddress
import math
import ssl
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from http import HTTPStatus
from pathlib import Path

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from livestage.forecasting.fleet_forecast import Refresh
from livestage.forecasting.forecast import format_unix_time
from livestage.protocol.api import ErrorCode, ErrorResponse
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import split_address

MAX_QUERIED_SERIES = 256
MAX_REQUEST_LINE_BYTES = MAX_QUERIED_SERIES * 4096
"""The output file has all series."""
SHUTDOWN_TIMEOUT_S = 1.0


class PublishedRefresh:
    """Immutable, so a response never mixes two refreshes."""

    def __init__(self, refresh: Refresh, stale_times: list[float], duration_s: float) -> None:
        self.refresh = refresh
        self.stale_times = stale_times
        self.duration_s = duration_s
        self.items = {
            item.name: (item, end) for item, end in zip(refresh.forecasts, stale_times, strict=True)
        }
        self._sorted_stale_times = sorted(stale_times)

    def count_stale_series(self) -> int:
        return bisect.bisect_right(self._sorted_stale_times, time.time())


class ForecastServer(Collector):
    """The owner assigns `published` and `failure_count`, from any thread."""

    def __init__(self, address: str, tls_context: ssl.SSLContext | None) -> None:
        self.published: PublishedRefresh | None = None
        self.failure_count = 0
        self._host, self._port = split_address(address if ":" in address else f"127.0.0.1:{address}")
        self._tls_context = tls_context
        checks_clients = tls_context is not None and tls_context.verify_mode == ssl.CERT_REQUIRED
        if not (checks_clients or _is_loopback(self._host)):
            raise InvalidInputError(
                f"--listen is {address!r}, which is not a loopback address and so needs --tls-certificate, "
                "--tls-key and --tls-client-authority. For other access rules, put a proxy before loopback"
            )

    @contextlib.contextmanager
    def serve_requests(self) -> Iterator[None]:
        """Serve on a thread while the context is open."""
        application = web.Application(middlewares=[self._check_host])
        application.add_routes(
            [web.get("/v1/forecasts", self._get_forecasts), web.get("/metrics", self._get_metrics)]
        )
        runner = web.AppRunner(
            application,
            access_log=None,
            max_line_size=MAX_REQUEST_LINE_BYTES,
            shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        )
        with contextlib.ExitStack() as stack:
            loop = stack.enter_context(contextlib.closing(asyncio.new_event_loop()))
            loop.run_until_complete(runner.setup())
            stack.callback(lambda: loop.run_until_complete(runner.cleanup()))
            try:
                site = web.TCPSite(runner, self._host, self._port, ssl_context=self._tls_context)
                loop.run_until_complete(site.start())
            except OSError as error:
                raise InvalidInputError(f"--listen {self._host}:{self._port}: {error.strerror}") from None
            thread = threading.Thread(target=loop.run_forever, name="forecast-server", daemon=True)
            thread.start()
            stack.callback(thread.join)
            stack.callback(loop.call_soon_threadsafe, loop.stop)
            yield

    def collect(self) -> Iterator[Metric]:
        yield CounterMetricFamily(
            "livestage_forecast_failures", "Refreshes that failed, and were repeated.", self.failure_count
        )
        item = self.published
        for name, description, value in (
            ("step", "The step of the served forecasts.", item.refresh.step if item else math.nan),
            ("issued_timestamp_seconds", "When they were issued.", item.refresh.issue_time if item else 0),
            ("refresh_seconds", "How long their refresh took.", item.duration_s if item else math.nan),
            ("series", "Series that have a forecast.", len(item.items) if item else 0),
            ("stale_series", "Series whose forecast is stale now.", item.count_stale_series() if item else 0),
        ):
            yield GaugeMetricFamily(f"livestage_forecast_{name}", description, value)

    @web.middleware
    async def _check_host(
        self, request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        """Without TLS, a web page could rebind its DNS name to loopback, and read the forecasts."""
        host = (
            request.host.rpartition(":")[0]
            if request.host.rstrip("0123456789").endswith(":")
            else request.host
        )
        if self._tls_context is None and not _is_loopback(host.strip("[]")):
            message = f"Host is {request.host[:200]!r}, expected localhost or a loopback address"
            return _create_error(HTTPStatus.FORBIDDEN, ErrorCode.FORBIDDEN, message)
        return await handler(request)

    async def _get_forecasts(self, request: web.Request) -> web.Response:
        names, published, now = request.query.getall("series", []), self.published, time.time()
        if not 1 <= len(names) <= MAX_QUERIED_SERIES:
            message = f"the query has {len(names)} series parameters, expected 1 to {MAX_QUERIED_SERIES}"
            return _create_error(HTTPStatus.BAD_REQUEST, ErrorCode.INVALID_INPUT, message)
        if published is None:
            message = "the first refresh has not ended"
            return _create_error(HTTPStatus.SERVICE_UNAVAILABLE, ErrorCode.UNAVAILABLE, message)
        if unknown := [name for name in names if name not in published.items]:
            message = (
                f"series {unknown[0]!r} has no forecast; a name looks like {next(iter(published.items))!r}"
            )
            return _create_error(HTTPStatus.NOT_FOUND, ErrorCode.NOT_FOUND, message)
        refresh = published.refresh
        columns = {"step": refresh.step, "issued_at": format_unix_time(refresh.issue_time)}
        rows = [
            dict(zip(refresh.columns, row.get_cells(), strict=True))
            | columns
            | {"is_stale": now >= stale_time}
            for forecast, stale_time in map(published.items.__getitem__, names)
            for row in forecast.iterate_rows()
        ]
        return _create_response(HTTPStatus.OK, columns | {"forecasts": rows})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=generate_latest(self), headers={"Content-Type": CONTENT_TYPE_LATEST})


def create_tls_context(certificate: Path, key: Path, client_authority: Path | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate, key, password=b"")
        if client_authority is not None:
            context.load_verify_locations(client_authority)
            context.verify_mode = ssl.CERT_REQUIRED
    except OSError as error:
        paths = [str(path) for path in (certificate, key, client_authority) if path is not None]
        raise InvalidInputError(f"the TLS files {paths} cannot be loaded: {error}") from None
    return context


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _create_response(status: HTTPStatus, body: object) -> web.Response:
    headers = {"Cache-Control": "no-store"}
    return web.Response(
        status=status, body=msgspec.json.encode(body), content_type="application/json", headers=headers
    )


def _create_error(status: HTTPStatus, code: ErrorCode, message: str) -> web.Response:
    return _create_response(status, ErrorResponse(code, message))
