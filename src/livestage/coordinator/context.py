"""What all parts of one coordinator process share."""

from collections import deque

from livestage.coordinator.disk_lane import DiskLane
from livestage.coordinator.readiness import Readiness
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.environment import Environment
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.records import Revision
from livestage.protocol.revisions import apply_revision
from livestage.protocol.status import Incident, StorageStatus

TICK_INTERVAL_S = 0.1
MAX_TICK_GAP_S = 0.25
"""Time beyond this between two ticks is a pause of this process, and counts toward no timeout."""
MAX_INCIDENT_COUNT = 200
MAX_INCIDENT_LENGTH = 1000


class Context:
    def __init__(self, environment: Environment, manifest: JobManifest, config: CoordinatorConfig) -> None:
        self.environment = environment
        self.initial_manifest = manifest
        self.manifest = manifest
        """With `job`, that of the current revision."""
        self.job = manifest.config
        self.config = config
        self.name = config.name
        self.incarnation = environment.random.getrandbits(63)
        self.endpoint = next(endpoint for endpoint in config.coordinators if endpoint.name == config.name)
        self.configured_set = CoordinatorSet.from_config(() if config.is_added else config.coordinators)
        self.coordinator_set = self.configured_set
        """That of this coordinator's copy of the store, even before it takes effect, as in Raft."""
        self.is_listed = not config.is_added
        """Whether that set has this coordinator, at its address. Otherwise it only reads the store."""
        self.peer_names: list[str] = []
        """Voters and non-voters. Changed in place, since downloads share it."""
        self.incidents: deque[Incident] = deque(maxlen=MAX_INCIDENT_COUNT)
        self.disk_problem_count = 0
        self.last_disk_problem = ""
        self.storage = StorageStatus()
        self.unreachable_store_members: tuple[str, ...] = ()
        self.removed_names: frozenset[str] = frozenset()
        """The nodes that `init --update` has removed from the fleet file."""
        self.own_ip_addresses: frozenset[str] = frozenset()
        """Those of this coordinator's `host`, once its lookup has succeeded."""
        self.stateless_workers: set[str] = set()
        """The workers whose last heartbeat showed a disk without a stage."""
        self.revocation_key = b""
        self.disk_lane = DiskLane(environment, self.get_time)
        self.readiness = Readiness(self.incarnation, self.get_time)
        self._tick_raw_s = environment.get_time()
        self._tick_s = 0.0
        self._revision: Revision | None = None

    def set_revision(self, revision: Revision | None) -> None:
        if revision != self._revision:
            self._revision, self.manifest = revision, apply_revision(self.initial_manifest, revision)
            self.job = self.manifest.config

    def set_coordinators(self, coordinator_set: CoordinatorSet) -> None:
        self.coordinator_set, self.is_listed = coordinator_set, self.endpoint in coordinator_set.endpoints
        peers = [endpoint for endpoint in coordinator_set.endpoints if endpoint.name != self.name]
        self.peer_names[:] = [peer.name for peer in peers]
        for peer in peers:
            self.environment.set_address(peer.name, peer.address)

    def get_time(self) -> float:
        """Return the seconds for which this process has run, without its pauses."""
        return self._tick_s + min(MAX_TICK_GAP_S, self.environment.get_time() - self._tick_raw_s)

    def record_tick(self) -> None:
        self._tick_s = self.get_time()
        self._tick_raw_s = self.environment.get_time()

    def report_incident(self, kind: str, message: str) -> None:
        """Log an event that an operator should know of, and show it in the status."""
        message = message[:MAX_INCIDENT_LENGTH]
        self.environment.log_event(kind, message=message)
        self.incidents.append(Incident(unix_s=self.environment.get_unix_time(), kind=kind, message=message))

    def report_disk_problem(self, problem: object) -> None:
        """Report a fault of this coordinator's disk, unless it repeats the last one."""
        message = f"{self.name}: {problem}"[:MAX_INCIDENT_LENGTH]
        if message != self.last_disk_problem:
            self.disk_problem_count += 1
            self.last_disk_problem = message
            self.report_incident("coordinator_disk_problem", message)
