"""The revocations that a coordinator enforces, and whether all other nodes enforce them too.

The workers keep the list with a tag that only coordinators can compute. So a coordinator whose disk is old
learns the later revocations from any one worker, and no worker can add an entry.
"""

import hmac
from collections import Counter
from collections.abc import Callable, Collection

from livestage.coordinator.consensus.election import STORE_TIMEOUT_S
from livestage.coordinator.consensus.peers import MAX_REGISTRATION_COUNT, Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.leader.term import Leader
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.replication import RequestRevocations
from livestage.protocol.revocations import REVOCATION_LEASE_S, RevocationList, sign_revocations
from livestage.protocol.timeouts import TIMEOUTS

MAX_PROPAGATION_S = REVOCATION_LEASE_S + 2 * STORE_TIMEOUT_S
"""By then, the lease of every node that lacks a stored revocation has ended."""


def _is_authentic(report: RevocationList, key: bytes) -> bool:
    expected = sign_revocations(report.entries, key)
    return bool(expected.tag) and hmac.compare_digest(expected.tag, report.tag)


class Revocations:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self.enforced = RevocationList()
        self._context = context
        self._peers = peers
        self._copy = copy
        self._basis: object = None
        self._heard_workers: set[str] = set()
        self._reports: dict[str, RevocationList] = {}
        """The last list that each worker was asked for."""
        self._learned: frozenset[str] = frozenset()
        """The entries of all reports that the copy's key has verified."""
        self._report_deadlines: dict[str, float] = {}
        """Until when each worker's first report is awaited."""
        self._store_time = 0.0
        self._stored_times: dict[tuple[int, str], float] = {}
        """By term and entry, when a request first found the entry stored."""
        self._waiters: list[tuple[float, Callable[[], None]]] = []

    def update_list(self) -> None:
        stored, key = self._copy.get_state().settings.revoked, self._copy.lineage.witness_key
        if (basis := (stored, key, self._learned)) != self._basis:
            self._basis, self._context.revocation_key = basis, key
            previous = self.enforced.entries
            self.enforced = sign_revocations(tuple(sorted(self._learned.union(stored))), key)
            if self.enforced.entries != previous:
                self._context.environment.set_revoked(self.enforced.entries)

    def handle_worker_tag(self, worker: str, tag: bytes) -> None:
        """Ask a worker for its list, unless this coordinator knows it."""
        if len(self._heard_workers) < MAX_REGISTRATION_COUNT:
            self._heard_workers.add(worker)
        known_tags = (b"", self.enforced.tag, self._reports.get(worker, self.enforced).tag)
        if tag not in known_tags and worker in self._heard_workers:
            self._report_deadlines.setdefault(worker, self._context.get_time() + TIMEOUTS.demotion_s)
            self._context.environment.send(worker, RequestRevocations())

    def handle_report(self, worker: str, report: RevocationList) -> None:
        if worker in self._report_deadlines:
            self._report_deadlines[worker] = 0.0
            if _is_authentic(report, self._copy.lineage.witness_key):
                self._learned = self._learned.union(report.entries)
                report = RevocationList((), report.tag)
                self.update_list()
            self._reports[worker] = report

    def is_report_awaited(self) -> bool:
        return max(self._report_deadlines.values(), default=0.0) > self._context.get_time()

    def list_unverifiable_entries(self) -> set[str]:
        """Return what most workers list, if the copy has no job and therefore verifies no tag."""
        if not self._copy.lineage.is_new:
            return set()
        counts = Counter(entry for report in self._reports.values() for entry in set(report.entries))
        return {entry for entry, count in counts.items() if 2 * count > len(self._heard_workers)}

    def list_reported_entries(self, key: bytes) -> set[str]:
        """Return those that workers have from the job with this witness `key`, which the copy may lack."""
        return {
            entry for item in self._reports.values() if _is_authentic(item, key) for entry in item.entries
        }

    def check_revocable(self, name: str) -> None:
        """Raise unless the coordinators keep a live majority without `name`. A revocation is permanent."""
        coordinator_set = self._context.coordinator_set
        if coordinator_set.find_endpoint(name) is None:
            return
        live_names = {self._context.name, *self._peers.get_live_peers()}.difference(self.enforced.entries)
        if name in live_names:
            raise InvalidInputError(
                f"name {name!r} is a live coordinator: stop it, or remove it with "
                "`livestage change-coordinators`"
            )
        if not coordinator_set.is_majority(live_names):
            raise UnavailableError(f"no majority of coordinators is live without {name!r}")

    def wait_for_nodes(self, entries: Collection[str], term: int, callback: Callable[[], None]) -> None:
        """Call `callback` once no node serves `entries`, which the leader of `term` has stored."""
        now = self._context.get_time()
        self._stored_times = {key: time for key, time in self._stored_times.items() if key[0] == term}
        stored_time = max((self._stored_times.setdefault((term, entry), now) for entry in entries), default=0)
        self._waiters.append((stored_time + MAX_PROPAGATION_S, callback))

    def handle_tick(self, leader: Leader | None) -> None:
        self.update_list()
        if leader is None:
            self._waiters.clear()  # The end of the term has failed their requests.
            return
        now = self._context.get_time()
        if now >= self._store_time and (names := self._learned.difference(leader.state.settings.revoked)):
            self._store_time = now + TIMEOUTS.demotion_s
            leader.controls.request_revocation(sorted(names), lambda _: None)
            leader.handle_request()
        for waiter in list(self._waiters):
            deadline, callback = waiter
            if now >= deadline or self._is_list_confirmed(leader):
                self._waiters.remove(waiter)
                callback()

    def _is_list_confirmed(self, leader: Leader) -> bool:
        heartbeats = [
            *(
                self._peers.heartbeats.get(name)
                for name in self._context.peer_names
                if name not in self.enforced.entries
            ),
            *(
                worker.heartbeat
                for name, worker in leader.fleet.workers.items()
                if worker.member.stage is not None and name not in self.enforced.entries
            ),
        ]
        return all(item is not None and item.revocation_tag == self.enforced.tag for item in heartbeats)
