"""Configuration files of workers, coordinators and clients.

A relative path in a file is relative to that file's directory.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from livestage.protocol.errors import InvalidInputError

NodeName = Annotated[str, Meta(pattern=r"^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\Z")]


def split_address(address: str) -> tuple[str, int]:
    """Return the host and port of `host:port` or `[IPv6]:port`."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and len(port) <= 5 and 0 < int(port) < 65536):
        raise InvalidInputError(f"address {address!r} is not host:port with a port from 1 to 65535")
    return host.removeprefix("[").removesuffix("]"), int(port)


PACKET_PADDING = "0" * 1500
"""Fills a packet, so that a link which loses only large ones, as with a wrong MTU, fails a liveness check."""
DEFAULT_RESTART_TIME_S = 30.0
MAX_WORKER_COUNT = 2000
MAX_CORE_COUNT = 1024
MAX_ZONE_LENGTH = 64
"""In bytes of UTF-8."""
MAX_BANDWIDTH_MBPS = 1e9
Priority = Literal["idle", "normal"]
Dscp = Annotated[int, Meta(ge=0, le=63)]
DrainLead = Annotated[float, Meta(ge=0, le=86400)]


class _Config(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class TlsConfig(_Config, frozen=True, kw_only=True):
    authority: str
    certificate: str
    key: str


class CoordinatorEndpoint(_Config, frozen=True, kw_only=True):
    name: NodeName
    address: str
    """`host:port` for workers and other coordinators."""
    api_address: str
    """`host:port` of the HTTPS API."""


class StoreConfig(_Config, frozen=True, kw_only=True):
    kind: Literal["etcd", "sqlite"]
    endpoints: tuple[str, ...] = ()
    """etcd client URLs, the nearest first."""
    tls: TlsConfig | None = None
    """Credentials for etcd."""
    path: str | None = None
    """The SQLite file, shared by the coordinators of one host."""


class ClientConfig(_Config, frozen=True, kw_only=True):
    tls: TlsConfig
    coordinators: tuple[CoordinatorEndpoint, ...]


class NodeConfig(ClientConfig, frozen=True, kw_only=True):
    name: NodeName
    manifest: str
    data_directory: str
    listen_host: str | None = None
    """The interface to bind, if it differs from the host in the node's address."""


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    store: StoreConfig
    max_pending_batches: Annotated[int, Meta(ge=2)] = 1024
    workers: tuple[NodeName, ...] = ()
    """A job starts by itself once all of them confirm that there is none. If empty, it never does."""
    remote_workers: tuple[NodeName, ...] = ()
    """If the coordinators share a host, the `workers` on other hosts. Commits then need two hosts."""
    clients: tuple[NodeName, ...] = ()
    """No worker may join under these names or those of `workers`, since a revocation applies to a name."""
    fleet_coordinators: tuple[NodeName, ...] = ()
    """The fleet file's coordinators at its last update. A restore refuses a client that lacks one."""
    is_added: bool = False
    """The job began without this coordinator, which therefore waits until the store lists it."""


class WorkerConfig(NodeConfig, frozen=True, kw_only=True):
    address: str
    """`host:port` at which other nodes reach this worker."""
    zone: str = ""
    is_permanent: bool = False
    """The server is never reclaimed."""
    drain_timeout_s: Annotated[float, Meta(ge=0)] = 60.0
    """The deadline of the drain that SIGTERM starts."""
    core_count: Annotated[int, Meta(ge=1)] | None = None
    """Threads for tensor math. By default, up to the usable cores divided by `host_worker_count`."""
    host_worker_count: Annotated[int, Meta(ge=1)] = 1
    """The workers that share this host."""
    max_bandwidth_mbps: Annotated[float, Meta(gt=0, le=MAX_BANDWIDTH_MBPS)] | None = None
    max_disk_mb: Annotated[float, Meta(gt=0)] | None = None
    restart_time_s: Annotated[float, Meta(gt=0, le=3600)] = DEFAULT_RESTART_TIME_S
    """Checkpoints are spaced so that training resumes within this time after a whole stage has lost power.

    Raise it to spare disks that wear out: 60 writes a third to half of the checkpoints. P4
    needs the default. See journal/restart-time.md.
    """
    priority: Priority = "idle"
    """Of steady passes and of checkpoint writes, against other processes. See journal/giving-way.md."""
    dscp: Dscp = 0
    """Lets routers queue the worker's packets behind the radio workload's.

    It is off because each network has its own classes, and one without bandwidth would drop heartbeats too.
    Set it if a shared link has a low-priority class with a guaranteed share. See journal/giving-way.md.
    """
    unavailable_hours: tuple[str, ...] = ()
    """The worker drains before each period, so it then takes nothing from the server and slows no step.

    It is off because busy hours differ by site, and each period costs a copy of the stage. Set it if the
    server's other work leaves no idle CPU time at known hours. See journal/giving-way.md.
    """
    time_zone: str | None = None
    drain_lead_s: DrainLead | None = None
    """How long before `unavailable_hours` the drain starts. By default, from the size of the state."""
