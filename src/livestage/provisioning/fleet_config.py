"""The fleet file: the machines of one job."""

from collections import Counter
from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta, Struct

from livestage.protocol.coordinator_set import MAX_COORDINATOR_COUNT
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import (
    MAX_BANDWIDTH_MBPS,
    MAX_WORKER_COUNT,
    MAX_ZONE_LENGTH,
    CoordinatorEndpoint,
    DrainLead,
    Dscp,
    NodeName,
    Priority,
    StoreConfig,
)
from livestage.storage.unavailable_hours import UnavailableHours

Host = Annotated[
    str, Meta(pattern=r"^([A-Za-z0-9][A-Za-z0-9._-]{0,252}|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:]*)\Z")
]
Port = Annotated[int, Meta(ge=1, le=65535)]


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class FleetCoordinator(_Table, frozen=True, kw_only=True):
    name: NodeName
    host: Host
    port: Port = 7400
    api_port: Port = 7443
    etcd_client_port: Port = 2379
    etcd_peer_port: Port = 2380
    listen_host: Host | None = None

    @property
    def etcd_client_url(self) -> str:
        return f"https://{join_address(self.host, self.etcd_client_port)}"

    @property
    def etcd_peer_url(self) -> str:
        return f"https://{join_address(self.host, self.etcd_peer_port)}"

    def get_endpoint(self) -> CoordinatorEndpoint:
        return CoordinatorEndpoint(
            name=self.name,
            address=join_address(self.host, self.port),
            api_address=join_address(self.host, self.api_port),
        )


class WorkerSettings(_Table, frozen=True, kw_only=True):
    """Fields of `WorkerConfig`. `None` takes the value of `worker_defaults`, then the built-in default."""

    listen_host: Host | None = None
    zone: Annotated[str, Meta(max_length=64)] | None = None
    is_permanent: bool | None = None
    drain_timeout_s: Annotated[float, Meta(ge=0, le=86400)] | None = None
    core_count: Annotated[int, Meta(ge=1)] | None = None
    host_worker_count: Annotated[int, Meta(ge=1)] | None = None
    """By default, the number of the fleet's workers that have this worker's `host`."""
    max_bandwidth_mbps: Annotated[float, Meta(gt=0)] | None = None
    max_disk_mb: Annotated[float, Meta(gt=0)] | None = None
    restart_time_s: Annotated[float, Meta(gt=0, le=3600)] | None = None
    priority: Priority | None = None
    dscp: Dscp | None = None
    unavailable_hours: tuple[str, ...] | None = None
    time_zone: str | None = None
    drain_lead_s: DrainLead | None = None


class FleetWorker(WorkerSettings, frozen=True, kw_only=True):
    name: NodeName
    host: Host
    port: Port = 7500


class FleetConfig(_Table, frozen=True, kw_only=True):
    """The contents of FLEET.toml."""

    coordinators: Annotated[
        tuple[FleetCoordinator, ...], Meta(min_length=1, max_length=MAX_COORDINATOR_COUNT)
    ]
    workers: Annotated[tuple[FleetWorker, ...], Meta(max_length=MAX_WORKER_COUNT)] = ()
    worker_defaults: WorkerSettings = WorkerSettings()
    operators: Annotated[tuple[NodeName, ...], Meta(min_length=1)] = ("operator",)
    """One client certificate each, so that each can be revoked alone."""
    producers: tuple[NodeName, ...] = ()
    """Clients that may only submit batches, and read what `monitors` may."""
    monitors: tuple[NodeName, ...] = ()
    """Clients that may only read the status, the metrics and the history."""
    store: Literal["etcd", "sqlite"] = "etcd"
    """`etcd` configures one member on each coordinator's host. `sqlite` needs them all on one host."""
    external_store: StoreConfig | None = None
    """An existing store to use instead. Its paths are those on the coordinators' hosts."""
    data_root: Annotated[str, Meta(pattern="^/")] | None = None
    """A node's data goes to `<data_root>/<name>`. By default it goes to `data` in the node's directory."""
    max_pending_batches: Annotated[int, Meta(ge=2)] = 1024

    @property
    def client_names(self) -> tuple[str, ...]:
        return self.operators + self.producers + self.monitors

    @property
    def has_own_etcd(self) -> bool:
        return self.store == "etcd" and self.external_store is None


def validate_fleet(fleet: FleetConfig) -> None:
    """Check the rules that span several tables."""
    nodes: list[FleetCoordinator | FleetWorker] = [*fleet.coordinators, *fleet.workers]
    _check_unique("name", [*(node.name for node in nodes), *fleet.client_names])
    ports = [(node.host, node.port) for node in nodes]
    for member in fleet.coordinators:
        ports.append((member.host, member.api_port))
        if fleet.has_own_etcd:
            ports += [(member.host, member.etcd_client_port), (member.host, member.etcd_peer_port)]
    _check_unique("address", (join_address(host, port) for host, port in ports))
    for node in nodes:
        if node.host in ("0.0.0.0", "::"):
            raise InvalidInputError(
                f"{node.name}: host = {node.host!r}: expected an address that other nodes can reach; "
                "set listen_host to bind all interfaces"
            )
    for field in ("operators", "producers", "monitors"):
        for name in getattr(fleet, field):
            if name in ("authority", "etcd-authority", "nodes"):
                raise InvalidInputError(f"{field} has {name!r}: the name is reserved")
    check_worker_settings("worker_defaults", fleet.worker_defaults)
    for worker in fleet.workers:
        check_worker_settings(worker.name, worker)
        check_hours(worker.name, worker, fleet.worker_defaults)


def check_worker_settings(name: str, settings: WorkerSettings) -> None:
    """These are not constraints of the type, since a release can have stored a fleet that violates them."""
    if (byte_count := len((settings.zone or "").encode())) > MAX_ZONE_LENGTH:
        raise InvalidInputError(
            f"{name}: zone = {settings.zone!r}: it has {byte_count} bytes in UTF-8, "
            f"and the limit is {MAX_ZONE_LENGTH}"
        )
    if (settings.max_bandwidth_mbps or 0) > MAX_BANDWIDTH_MBPS:
        raise InvalidInputError(
            f"{name}: max_bandwidth_mbps = {settings.max_bandwidth_mbps}: "
            f"expected at most {MAX_BANDWIDTH_MBPS:g}; omit it for no cap"
        )


def check_hours(name: str, settings: WorkerSettings, defaults: WorkerSettings) -> None:
    periods = defaults.unavailable_hours if settings.unavailable_hours is None else settings.unavailable_hours
    try:
        UnavailableHours(
            periods or (), defaults.time_zone if settings.time_zone is None else settings.time_zone
        )
    except InvalidInputError as error:
        raise InvalidInputError(f"{name}: {error}") from None


def _check_unique(field: str, values: Iterable[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InvalidInputError(f"{field} = {value!r}: it is used {count} times, and must be unique")
