"""Compares the coordinators' logs and queues with what this coordinator's copy of the store describes."""

from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.spool import LogSpool
from livestage.protocol.replication import CoordinatorHeartbeat
from livestage.storage.log_spool import find_last_consecutive_step


class LogVerifier:
    def __init__(
        self,
        context: Context,
        peers: Peers,
        copy: StoreCopy,
        log: LogAccess,
        pending: PendingBatches,
        spool: LogSpool,
    ) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._log = log
        self._pending = pending
        self._spool = spool
        self._is_forked = False
        self._compared: object = None

    def is_log_forked(self) -> bool:
        """Return whether this coordinator's log is known to be of another history than its copy.

        The hash of the last entry covers all others. A log that ends before the store's records is compared
        when it is refilled.
        """
        copy, step, last_hash = self._copy, self._log.last_step, self._log.last_hash
        basis = (last_hash, copy.position, copy.confirmed)
        if step == 0 or last_hash is None or basis == self._compared:
            return self._is_forked
        self._compared, commits = basis, copy.get_state().commits
        if step <= copy.get_committed_step() and step in commits:
            self._set_forked(commits[step].compute_hash() != last_hash)
        elif step <= copy.get_committed_step() and step + 1 in commits:
            self._set_forked(commits[step + 1].previous_hash != last_hash)
        return self._is_forked

    def is_source_complete(self, peer: CoordinatorHeartbeat) -> bool:
        """Return whether the peer's log reaches the store's records, with which the peer has compared it."""
        return peer.status.last_log_step >= self._copy.get_state().archived_step

    def record_fork(self) -> None:
        """The entries of a complete source do not follow this coordinator's last one."""
        self._set_forked(True)

    def get_sources(self) -> dict[str, CoordinatorHeartbeat]:
        """Return the live peers whose witnesses show that their whole logs are of the copy's history."""
        return {
            name: peer
            for name, peer in self._peers.get_live_peers().items()
            if peer.status.last_log_step <= peer.witnesses[0].head
            and self._copy.contains(peer.witnesses[0].position)
        }

    def find_missing_step(self) -> int | None:
        """Return the first step of the copy whose log entry or batch no live coordinator has.

        A damaged file shows that the disk is neither empty nor old, and the producer can replace that batch.
        """
        state, sources = self._copy.get_state(), self.get_sources().values()
        step = max([self._log.last_step, *(peer.status.last_log_step for peer in sources)])
        peer_ranges = (steps for peer in sources for steps in peer.spool_ranges)
        step = find_last_consecutive_step(step, [*self._spool.list_ranges(), *peer_ranges])
        if step < state.archived_step:
            return step + 1
        step = max([step, *(peer.last_batch_step for peer in sources)])
        batches = (*(record.batch for record in state.commits.values()), *state.batches.values())
        missing_steps = (
            batch.step
            for batch in batches
            if batch.step > step
            and (batch.step, batch.batch_digest) not in self._pending.damaged_keys
            and self._pending.get_payload(batch.step, batch.batch_digest) is None
        )
        return min(missing_steps, default=None)

    def find_longer_log(self) -> tuple[int, str] | None:
        """Return the last step and the coordinator of the longest log that ends after the copy's head.

        A log whose coordinator has a witness that the copy lacks is omitted, since a choice abandons both.
        """
        head = self._copy.get_state().head
        logs = (
            (heartbeat.status.last_log_step, name)
            for name, heartbeat in self._peers.get_live_coordinators().items()
            if heartbeat.status.last_log_step > head and self._copy.contains(heartbeat.witnesses[0].position)
        )
        return max(logs, default=None)

    def _set_forked(self, is_forked: bool) -> None:
        if is_forked and not self._is_forked:
            self._context.report_disk_problem(f"step {self._log.last_step} of its log is of another history")
        self._is_forked = is_forked
