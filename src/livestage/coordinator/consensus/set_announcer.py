"""Tells nodes that missed a change of the coordinators, and so may have no current address to ask.

It also gives the transport the address of each worker that has moved, whose old process may still run.
"""

from livestage.coordinator.consensus.peers import MAX_REGISTRATION_COUNT, Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.protocol.replication import AnnounceCoordinators, StoreContents
from livestage.protocol.timeouts import TIMEOUTS


class SetAnnouncer:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._unlisted_senders: set[str] = set()
        self._worker_addresses: dict[str, str] = {}
        self._moved_workers: set[str] = set()
        self._next_time = context.get_time() + 2 * TIMEOUTS.silence_s

    def record_unlisted_sender(self, name: str) -> None:
        """`name` acts as a coordinator, and is not in the set."""
        self._unlisted_senders.add(name)

    def record_worker_address(self, worker: str, address: str) -> None:
        if self._worker_addresses.get(worker, address) != address:
            self._moved_workers.add(worker)
        elif len(self._worker_addresses) < MAX_REGISTRATION_COUNT:
            self._worker_addresses[worker] = address

    def handle_worker_version(self, worker: str, version: int, is_leader: bool) -> None:
        current = self._context.coordinator_set
        if version < current.version or (is_leader and version > current.version):
            self._context.environment.send(worker, AnnounceCoordinators(current, False))

    def handle_tick(self, has_caught_up: bool, has_other_leader: bool) -> None:
        """A starting coordinator always asks the workers: its own set may be the one that is out of date."""
        context, environment = self._context, self._context.environment
        for member in self._copy.get_state().members if self._moved_workers else ():
            if member.name in self._moved_workers:
                environment.set_address(member.name, member.address)
        if context.get_time() < self._next_time:
            return
        self._next_time = context.get_time() + TIMEOUTS.silence_s
        should_announce = context.coordinator_set.version > 0 and not has_other_leader
        if should_announce:
            for name in sorted(self._unlisted_senders.union(self._peers.list_absent_peers())):
                environment.send(name, StoreContents(self._copy.values))
        self._unlisted_senders.clear()
        if should_announce or not has_caught_up:
            heard_workers = set(self._peers.list_workers())
            for member in self._copy.get_state().members:
                if member.name not in heard_workers:
                    self.record_worker_address(member.name, member.address)
                    environment.set_address(member.name, member.address)
                    environment.send(member.name, AnnounceCoordinators(context.coordinator_set, True))
