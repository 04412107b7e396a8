"""The HTTPS server: mutual TLS, authorization and limits."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, cast

from aiohttp import web
from aiohttp.typedefs import Handler

from livestage.coordinator.api.acceptor import accept_connections
from livestage.coordinator.api.backup_routes import RESTORE_PATHS, BackupRoutes
from livestage.coordinator.api.event_recorder import EventRecorder
from livestage.coordinator.api.history_routes import HistoryRoutes
from livestage.coordinator.api.http import ApiError, authorization_check, create_error_response
from livestage.coordinator.api.index_copier import IndexCopier
from livestage.coordinator.api.join_routes import JoinRoutes
from livestage.coordinator.api.log_routes import LogRoutes
from livestage.coordinator.api.observers import ChangeNotifier
from livestage.coordinator.api.permissions import is_request_permitted
from livestage.coordinator.api.probes import Probes
from livestage.coordinator.api.revocation_watcher import RevocationWatcher
from livestage.coordinator.api.routes import ClusterRoutes
from livestage.coordinator.api.start_routes import START_PATHS, StartRoutes
from livestage.coordinator.dashboard import read_assets
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.snapshots.keeper import SnapshotKeeper
from livestage.coordinator.stores import AsyncioStore, open_store
from livestage.coordinator.stores.event_history import EventHistory, ValidationHistory
from livestage.protocol.api import DASHBOARD_HEADERS, ErrorCode
from livestage.protocol.config_files import format_value
from livestage.protocol.errors import InvariantError, LivestageError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.transport.event_log import abort_process
from livestage.transport.identity import (
    TlsContext,
    create_server_context,
    find_token_requester,
    is_certificate_revoked,
    parse_identity,
)
from livestage.transport.sockets import create_listener

MAX_CONCURRENT_REQUESTS = 512
KEEPALIVE_TIMEOUT_S = 60.0
SHUTDOWN_TIMEOUT_S = 0.05
_ASSETS = read_assets()
_DISCOVERY_PATHS = ("/v1/leader", "/metrics", *START_PATHS, *RESTORE_PATHS, *_ASSETS)
"""Until it knows a leader, a coordinator answers only these. They reveal no batch and no state."""


class _Connection(web.RequestHandler):
    sent_after: int
    """A ticket from before the client sent its current request: that of the accept or the last response.

    No request precedes the TLS handshake, so this orders even a command that has no ticket of its own.
    """
    was_authorized = False


class _RequestGuard:
    def __init__(
        self,
        coordinator: Coordinator,
        config: CoordinatorConfig,
        context: TlsContext,
    ) -> None:
        self._context = context
        self._coordinator = coordinator
        self._has_revocations = False
        self._config = config
        self.revocations = RevocationWatcher(coordinator)
        self._request_count = 0

    @web.middleware
    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._request_count += 1
        connection = cast(_Connection, request.protocol)
        request["sent_after"] = connection.sent_after
        certificate = request.get_extra_info("peercert")
        token = authorization_check.set(lambda: self._authorize_request(request, certificate))
        try:
            request["operator"] = self._authorize_request(request, certificate)
            if self._request_count > MAX_CONCURRENT_REQUESTS:
                raise UnavailableError(f"concurrent requests exceed the limit of {MAX_CONCURRENT_REQUESTS}")
            if request.match_info.http_exception is not None:
                raise ApiError(ErrorCode.NOT_FOUND, f"no route {request.method} {format_value(request.path)}")
            if request.path not in _DISCOVERY_PATHS:
                self._check_revocations_known()
            elif request.path in (*START_PATHS, *RESTORE_PATHS):
                self._check_reported_revocations(request.method, certificate)
            response = await handler(request)
            if request.method == "GET" and not response.prepared:  # A long poll can outlast a revocation.
                self._authorize_request(request, certificate)
            return response
        except LivestageError as error:
            return create_error_response(error, self._coordinator.coordinator_set)
        except InvariantError as error:
            # aiohttp would answer 500 and continue. The loop's handler stops the process.
            asyncio.get_running_loop().call_exception_handler({"message": str(error), "exception": error})
            raise
        finally:
            authorization_check.reset(token)
            self._request_count -= 1
            connection.sent_after = self._coordinator.get_last_ticket()

    def _check_revocations_known(self) -> None:
        """A new process learns the revoked names when its copy of the store catches up."""
        is_current = self.revocations.renew_lease()
        if self._has_revocations:
            if not is_current:
                raise UnavailableError(
                    f"{self._coordinator.context.name} is cut off or behind, and may have missed a revocation"
                )
            return
        node, leader = self._coordinator.node, self._coordinator.get_leader()
        if not (
            self._coordinator.is_leader
            or (node is not None and node.has_caught_up and leader in node.peers.get_live_peers())
        ):
            raise UnavailableError(f"{self._config.name} has not heard from a leader since it started")
        self._has_revocations = True

    def _check_reported_revocations(self, method: str, certificate: dict[str, Any]) -> None:
        """Without a leader, only the workers can know of a revocation that this coordinator's disk lacks."""
        revocations, name = self._coordinator.get_node().revocations, parse_identity(certificate).name
        if method == "POST" and revocations.is_report_awaited():
            raise UnavailableError(f"{self._config.name} is reading the workers' revocation lists")
        if is_certificate_revoked(certificate, revocations.list_unverifiable_entries()):
            raise ApiError(ErrorCode.FORBIDDEN, f"certificate {name!r} is revoked")

    def _authorize_request(self, request: web.Request, certificate: dict[str, Any]) -> str:
        """Checked on every request, so that a revocation also ends the use of an open connection."""
        if not self._context.is_trusted(certificate):
            # No response, so that a client reconnects with its renewed files and repeats the request.
            request.protocol.force_close()
            raise UnavailableError("the certificate's authority was removed")
        name, role = parse_identity(certificate)
        if not is_request_permitted(role, request.method, request.path):
            raise ApiError(
                ErrorCode.FORBIDDEN, f"certificate {name!r} has role {role.value}, expected operator"
            )
        connection = cast(_Connection, request.protocol)
        if is_certificate_revoked(certificate, entries := self.revocations.list_entries()):
            if connection.was_authorized and name not in entries:
                connection.force_close()  # Likewise: the client may already have its reissued key.
            raise ApiError(ErrorCode.FORBIDDEN, f"certificate {name!r} is revoked")
        if (requester := find_token_requester(certificate)) and requester.is_revoked(entries):
            raise ApiError(
                ErrorCode.FORBIDDEN,
                f"{name} is revoked, with the key of the operator {requester.name!r} that requested it: "
                "run `livestage token` for a new one",
            )
        # A browser with an operator's certificate would otherwise send commands for any web page.
        if request.method not in ("GET", "HEAD") and "Origin" in request.headers:
            raise ApiError(ErrorCode.FORBIDDEN, f"{request.method} from a web page is refused")
        connection.was_authorized, request["role"] = True, role
        return name


async def _get_asset(request: web.Request) -> web.Response:
    content_type, body = _ASSETS[request.path]
    return web.Response(body=body, headers={**DASHBOARD_HEADERS, "Content-Type": content_type})


def _check_task(task: asyncio.Task[None]) -> None:
    if not task.cancelled() and (error := task.exception()) is not None:
        abort_process(error)


@contextlib.asynccontextmanager
async def serve_api(
    coordinator: Coordinator,
    store: AsyncioStore,
    config: CoordinatorConfig,
    address: str,
    request_restart: Callable[[], None] = lambda: None,
    config_path: Path | None = None,
) -> AsyncIterator[None]:
    """Serve the API on `address` while the context is open."""
    notifier = ChangeNotifier(coordinator)
    event_store = open_store(config.store, coordinator.manifest.job_id)
    probes = Probes(coordinator, config, (store, event_store))
    history = EventHistory(event_store, config.name)
    validations = ValidationHistory(event_store, config.name)
    recorder = EventRecorder(coordinator, config.name, history, probes)
    keeper = SnapshotKeeper(coordinator)
    context = create_server_context(config.tls)
    guard = _RequestGuard(coordinator, config, context)
    application = web.Application(middlewares=[guard.handle_request])
    application.add_routes(ClusterRoutes(coordinator, config, notifier, probes, validations).list_routes())
    application.add_routes(StartRoutes(coordinator).list_routes())
    application.add_routes(BackupRoutes(coordinator, request_restart).list_routes())
    application.add_routes(JoinRoutes(coordinator, guard.revocations, config_path).list_routes())
    application.add_routes(guard.revocations.list_routes())
    log_routes = LogRoutes(coordinator, config, keeper)
    application.add_routes(log_routes.list_routes())
    history_routes = HistoryRoutes(coordinator, history, validations)
    application.add_routes(history_routes.list_routes())
    application.add_routes(web.get(path, _get_asset) for path in _ASSETS)
    runner = web.AppRunner(application, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    loop = asyncio.get_running_loop()

    def accept_connection() -> _Connection:
        connection = _Connection(
            cast(web.Server, runner.server),
            loop=loop,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        )
        connection.sent_after = coordinator.get_last_ticket()
        return connection

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(probes.close)
        stack.push_async_callback(event_store.close)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        for coroutine in (
            accept_connections(create_listener(address, config.listen_host), context, accept_connection),
            guard.revocations.watch_revocations(),
            guard.revocations.repeat_key_probes(),
            probes.repeat_probes(),
            recorder.record_events(),
            history_routes.record_curve(),
            log_routes.maintain_batch_index(),
            IndexCopier(coordinator, Path(config.data_directory)).copy_missing_blocks(),
            keeper.watch_disk(),
            keeper.scrub_initial_snapshot(),
            keeper.maintain_snapshots(),
        ):
            task = asyncio.create_task(coroutine)
            task.add_done_callback(_check_task)
            stack.callback(task.cancel)
        yield
