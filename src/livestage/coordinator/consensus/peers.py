"""What a coordinator has heard from the other coordinators, and how many workers it hears."""

from livestage.coordinator.context import Context
from livestage.protocol.replication import CoordinatorHeartbeat

PEER_TIMEOUT_S = 0.8
WORKER_TIMEOUT_S = 2.5
MAX_REGISTRATION_COUNT = 2048


class Peers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.heartbeats: dict[str, CoordinatorHeartbeat] = {}
        """The last heartbeat of each peer, however old."""
        self.own_heartbeat: CoordinatorHeartbeat | None = None
        self._heard_times: dict[str, float] = {}
        self._worker_heard_times: dict[str, float] = {}

    def handle_heartbeat(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        previous = self.heartbeats.get(sender)
        if heartbeat.disk_problem_count and (
            previous is None
            or previous.incarnation != heartbeat.incarnation
            or previous.disk_problem_count < heartbeat.disk_problem_count
        ):
            self._context.report_incident("coordinator_disk_problem", heartbeat.last_disk_problem)
        self.heartbeats[sender] = heartbeat
        self._heard_times[sender] = self._context.get_time()

    def get_live_peers(self) -> dict[str, CoordinatorHeartbeat]:
        limit_time = self._context.get_time() - PEER_TIMEOUT_S
        return {
            name: heartbeat
            for name, heartbeat in self.heartbeats.items()
            if self._heard_times[name] > limit_time
        }

    def get_live_coordinators(self) -> dict[str, CoordinatorHeartbeat]:
        """Like `get_live_peers`, with this coordinator."""
        own = {} if self.own_heartbeat is None else {self._context.name: self.own_heartbeat}
        return own | self.get_live_peers()

    def is_listed(self, name: str, heartbeat: CoordinatorHeartbeat) -> bool:
        """Until the first change, each coordinator's configuration can have another address for `name`."""
        coordinator_set = self._context.coordinator_set
        endpoint = coordinator_set.find_endpoint(name)
        return endpoint is not None and (
            coordinator_set.version == 0 or endpoint.address == heartbeat.address
        )

    def discard_unlisted_peers(self) -> None:
        self.heartbeats = {name: item for name, item in self.heartbeats.items() if self.is_listed(name, item)}

    def list_absent_peers(self) -> list[str]:
        return sorted(set(self._context.peer_names) - self.get_live_peers().keys())

    def has_majority(self) -> bool:
        """Return whether messages flow both ways between this coordinator and a majority."""
        context, peers = self._context, self.get_live_peers()
        names = [name for name, peer in peers.items() if context.name in peer.heard_coordinators]
        return context.is_listed and context.coordinator_set.is_majority([context.name, *names])

    def record_worker(self, name: str) -> None:
        self._worker_heard_times.pop(name, None)  # Keeps the dictionary in order of time.
        if len(self._worker_heard_times) < MAX_REGISTRATION_COUNT:
            self._worker_heard_times[name] = self._context.get_time()

    def list_workers(self) -> list[str]:
        """Return the workers that this coordinator hears, the most recently heard last."""
        return list(self._worker_heard_times) if self.count_workers() else []

    def count_workers(self) -> int:
        limit_time = self._context.get_time() - WORKER_TIMEOUT_S
        while self._worker_heard_times:
            name, heard_time = next(iter(self._worker_heard_times.items()))
            if heard_time > limit_time:
                break
            del self._worker_heard_times[name]
        return len(self._worker_heard_times)

    def get_highest_worker_count(self) -> int:
        """Return the most workers that another coordinator hears."""
        return max((peer.worker_count for peer in self.get_live_peers().values()), default=0)
