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
        self._heard_s: dict[str, float] = {}
        self._worker_heard_s: dict[str, float] = {}

    def handle_heartbeat(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        previous = self.heartbeats.get(sender)
        if heartbeat.disk_problem_count and (
            previous is None
            or previous.incarnation != heartbeat.incarnation
            or previous.disk_problem_count < heartbeat.disk_problem_count
        ):
            self._context.report_incident("coordinator_disk_problem", heartbeat.last_disk_problem)
        self.heartbeats[sender] = heartbeat
        self._heard_s[sender] = self._context.get_time()

    def get_live_peers(self) -> dict[str, CoordinatorHeartbeat]:
        limit_s = self._context.get_time() - PEER_TIMEOUT_S
        return {
            name: heartbeat for name, heartbeat in self.heartbeats.items() if self._heard_s[name] > limit_s
        }

    def has_majority(self) -> bool:
        """Return whether messages flow both ways between this coordinator and a majority."""
        peers = self.get_live_peers().values()
        return (
            1 + sum(self._context.name in peer.heard_coordinators for peer in peers) >= self._context.majority
        )

    def record_worker(self, name: str) -> None:
        self._worker_heard_s.pop(name, None)  # Keeps the dictionary in order of time.
        if len(self._worker_heard_s) < MAX_REGISTRATION_COUNT:
            self._worker_heard_s[name] = self._context.get_time()

    def count_workers(self) -> int:
        limit_s = self._context.get_time() - WORKER_TIMEOUT_S
        while self._worker_heard_s:
            name, heard_s = next(iter(self._worker_heard_s.items()))
            if heard_s > limit_s:
                break
            del self._worker_heard_s[name]
        return len(self._worker_heard_s)

    def get_highest_worker_count(self) -> int:
        """Return the most workers that another coordinator hears."""
        return max((peer.worker_count for peer in self.get_live_peers().values()), default=0)
