"""Which workers can be dialed.

Each is dialed by its two successors in a ring. If neither reaches it, two holders with working links try too.
If a copy idles, all candidates for its stage's next learner dial the stage's holders at once, spares first.
"""

import zlib
from collections.abc import Collection

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.protocol.messages import DialTarget, Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

MAX_PROBING_WORKERS = 64
"""Each costs the holder that it dials a TLS handshake."""


class Reachability:
    def __init__(self, context: Context, fleet: Fleet) -> None:
        self.targets: dict[str, tuple[DialTarget, ...]] = {}
        """By worker, the peers that it dials."""
        self._context = context
        self._fleet = fleet
        self._failure_times: dict[str, float] = {}
        """Since when all dials of a worker have failed."""
        self._update_time = context.get_time()
        self._basis: object = None

    def is_undialable(self, name: str) -> bool:
        failure_time = self._failure_times.get(name)
        return failure_time is not None and self._context.get_time() - failure_time > TIMEOUTS.demotion_s

    def list_undialable_workers(self) -> list[str]:
        return list(filter(self.is_undialable, self._failure_times.keys() & self._fleet.workers.keys()))

    def update_targets(self, probed_stages: Collection[int]) -> list[str]:
        """Return the workers whose targets have changed."""
        now = self._context.get_time()
        basis = (self._fleet.change_count, probed_stages)
        if now < self._update_time or basis == self._basis:
            return []
        self._basis = basis
        self._update_time = now + self._fleet.get_repeat_interval(TIMEOUTS.lag_s)
        ring = [w for w in self._fleet.workers.values() if w.is_live and w.member.role is not Role.RELEASED]
        ring.sort(key=lambda worker: zlib.crc32(worker.member.name.encode()))  # Names are often by site.
        peers = _assign_peers(ring)
        sources = [w for s in probed_stages for w in self._fleet.stages[s].get_live_holders()[:QUORUM_SIZE]]
        for worker in sorted(ring, key=lambda worker: worker.is_member)[:MAX_PROBING_WORKERS]:
            peers[worker] += (source for source in sources if source is not worker)
        self._failure_times = {name: self._failure_times.get(name, now) for name in _find_failures(ring)}
        old_targets, self.targets = self.targets, {}
        for worker, workers in peers.items():
            members = (peer.member for peer in dict.fromkeys(workers))
            self.targets[worker.member.name] = tuple(DialTarget(m.name, m.address) for m in members)
        return [
            name for name in old_targets | self.targets if old_targets.get(name) != self.targets.get(name)
        ]


def _assign_peers(ring: list[WorkerState]) -> dict[WorkerState, list[WorkerState]]:
    offsets = range(1, min(QUORUM_SIZE + 1, len(ring)))
    peers = {worker: [ring[index - offset] for offset in offsets] for index, worker in enumerate(ring)}
    holders = [
        w for w in ring if w.member.role is Role.HOLDER and w.report and w.report.has_reached_neighbors
    ]
    for index, worker in enumerate(ring):
        results = [
            _get_results(ring[(index + offset) % len(ring)]).get(worker.member.name) for offset in offsets
        ]
        if False in results and True not in results:
            others = [holder for holder in holders if holder is not worker and worker not in peers[holder]]
            for holder in sorted(others, key=lambda other: len(peers[other]))[:QUORUM_SIZE]:
                peers[holder].append(worker)
    return peers


def _get_results(worker: WorkerState) -> dict[str, bool]:
    return {} if worker.heartbeat is None else worker.heartbeat.dial_results


def _find_failures(workers: list[WorkerState]) -> set[str]:
    """Return those that nobody reaches. A worker that reaches no peer may be at fault itself."""
    reports = list(map(_get_results, workers))
    reached = {name for results in reports for name, is_reached in results.items() if is_reached}
    dialed = {name for results in reports if any(results.values()) or len(results) == 1 for name in results}
    return (dialed - reached).intersection(worker.member.name for worker in workers)
