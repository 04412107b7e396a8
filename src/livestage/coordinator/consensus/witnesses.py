"""Uses the workers as witnesses, so that a majority of coordinators notices that it has forgotten something.

Two majorities may share only one coordinator, and its disk can be restored from an old image. So both sides
include more than a majority:

- A transaction takes effect when every coordinator has it, or a majority has it and a worker its witness.
  Non-voters are included, so this holds for both the old and the new voters of a change.
- All coordinators can be restored together. So a transaction that a client is told of waits for a worker
  even then, unless each worker is silent or has failed to write the witness. So do later transactions, until
  a worker has one: the first of a term lets the leader answer a request that a client repeats.
- A coordinator that has started counts when it has heard the workers (see `StartGate`), and lacks nothing
  that they witnessed.

A witness that the copy's key does not verify stays in this process's memory. It is never stored or forwarded.
"""

import zlib
from collections.abc import Callable

from livestage.coordinator import schema
from livestage.coordinator.consensus.peers import MAX_REGISTRATION_COUNT, Peers
from livestage.coordinator.consensus.store_copy import StoreCopy, Verdict
from livestage.coordinator.context import Context
from livestage.protocol.errors import check_invariant
from livestage.protocol.replication import StoreWitness
from livestage.protocol.text import format_names
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import NO_WITNESS, Position, Witness, describe_witness

WITNESS_COUNT = 8
"""How many workers get a witness that a transaction waits for. The others get periodic ones."""
MAX_PERIODIC_WITNESSES_PER_S = 100
"""A larger fleet's workers take turns, since each witness also changes a heartbeat."""
STRAGGLER_TIMEOUT_S = 0.02
"""How long a transaction waits for the last live coordinators and its first worker alone."""


class Witnesses:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._send_deadlines: dict[str, float] = {}
        """When to send its next witness to each worker that this process has heard."""
        self._unverifiable: dict[str, Witness] = {}
        """The last witness of each node whose last one was unverifiable."""
        self._review_basis: object = None
        self._reports: dict[str, Witness] = {}
        """Each node's last witness."""
        self._failed_workers: set[str] = set()
        """Those that have failed to write the waiter's witness."""
        self._writing_workers: set[str] = set()
        """Those that have begun or queued its write."""
        self._waiter: tuple[Witness, Callable[[], None]] | None = None
        self._wait_start_time = 0.0
        self._is_worker_awaited = False
        """While true, the copies of all coordinators do not release the waiter."""

    def handle_report(self, node: str, witness: Witness) -> Verdict:
        """Take the witness that a worker or a coordinator has on its disk."""
        verdict = self._copy.add_witness(witness)
        if node in self._reports or len(self._reports) < 2 * MAX_REGISTRATION_COUNT:
            self._reports[node] = witness
        if verdict is not Verdict.UNVERIFIABLE:
            self._unverifiable.pop(node, None)
        elif node in self._unverifiable or len(self._unverifiable) < MAX_REGISTRATION_COUNT:
            self._unverifiable[node] = witness
        return verdict

    def get_reports(self) -> dict[str, Witness]:
        """Return each node's last witness."""
        return self._reports

    def record_writes(self, worker: str, failed_position: Position, pending_position: Position) -> None:
        if self._waiter is not None and failed_position == self._waiter[0].position:
            self._failed_workers.add(worker)
        if self._waiter is not None and pending_position == self._waiter[0].position:
            self._writing_workers.add(worker)

    def has_reached_all_workers(self) -> bool:
        """Return whether every worker that this coordinator hears has received the awaited witness."""
        return self._writing_workers.issuperset(self._list_pending_workers())

    def get_unverifiable_reports(self) -> dict[str, Witness]:
        """Review them first: the copy may since have got the key, an operator's choice or a revocation."""
        basis = (self._copy.lineage, self._copy.pending_abandoned_terms)
        if self._unverifiable and basis != self._review_basis:
            reports, self._unverifiable, self._review_basis = self._unverifiable, {}, basis
            for node, witness in reports.items():
                if node not in self._copy.get_state().settings.revoked:
                    self.handle_report(node, witness)
        return self._unverifiable

    def find_blocking_witness(self) -> tuple[str, Witness] | None:
        """Return a witness because of which the copy does not count, and who has it.

        A worker's unverifiable witness can be false, so it blocks only a job that has nothing to lose.
        """
        reports = self.get_unverifiable_reports()
        if self._copy.missing is not None:
            return "a node", self._copy.missing
        if not reports:
            return None
        nodes = reports if self._copy.lineage.is_new else self._context.peer_names
        return next(((node, reports[node]) for node in nodes if node in reports), None)

    def list_conflicting_witnesses(self) -> list[Witness]:
        """Return all known witnesses that the copy lacks or cannot verify."""
        copy = self._copy
        forwarded = [witness for peer in self._peers.heartbeats.values() for witness in peer.witnesses]
        lacking = [item for item in (*copy.get_witnesses(), *forwarded) if not copy.contains(item.position)]
        return [*lacking, *self.get_unverifiable_reports().values()]

    def describe_other_history(self) -> str | None:
        if not (reports := self.get_unverifiable_reports()):
            return None
        newest = describe_witness(max(reports.values(), key=Witness.get_rank))
        return (
            f"the job has two histories: {format_names(sorted(reports))} witnessed {newest} of another one, "
            "and may have its last copy. Keep those disks, and run `livestage history show`"
        )

    def update_worker(self, worker: str, witness: Witness) -> None:
        """Send a newer witness to a worker that has reported `witness`, if one is due."""
        now_time, deadlines = self._context.get_time(), self._send_deadlines
        is_tracked = worker in deadlines or len(deadlines) < MAX_REGISTRATION_COUNT
        if is_tracked and now_time >= deadlines.get(worker, now_time) and witness < self._copy.confirmed:
            round_s = self._peers.count_workers() / MAX_PERIODIC_WITNESSES_PER_S
            interval_s = min(TIMEOUTS.trend_s, max(TIMEOUTS.silence_s, round_s))
            # Each has its own phase, so that some worker gets every transaction's witness within a second.
            turn_s = (zlib.crc32(worker.encode()) / 2**32 - now_time / interval_s) % 1 * interval_s
            deadlines[worker] = now_time + max(TIMEOUTS.silence_s, turn_s)
            self._context.environment.send(worker, StoreWitness(self._copy.confirmed, is_awaited=False))

    def wait_for_witness(self, witness: Witness, callback: Callable[[], None]) -> None:
        """Call `callback` when the transaction of `witness`, which a majority has, takes effect."""
        waiter = self._waiter = (witness, callback)
        self._wait_start_time, self._failed_workers = self._context.get_time(), set()
        self._writing_workers = set()
        self._is_worker_awaited = self._should_await_worker(witness)

        def repeat_witness() -> None:
            if self._waiter is waiter:
                self._is_worker_awaited = self._should_await_worker(witness)
                self.release_waiter()
            if self._waiter is waiter:
                self._send_witness(witness, WITNESS_COUNT)
                self._context.environment.call_later(TIMEOUTS.tick_s, repeat_witness)

        self.release_waiter()
        if self._waiter is waiter:
            delay_s = 0.0 if self._peers.list_absent_peers() else STRAGGLER_TIMEOUT_S
            if self._is_worker_awaited and delay_s:
                self._send_witness(witness, 1)  # Each recipient answers with a heartbeat.
            self._context.environment.call_later(delay_s, repeat_witness)

    def get_wait_duration(self) -> float:
        """Return the seconds for which a transaction has waited for its witness, or 0."""
        return 0.0 if self._waiter is None else self._context.get_time() - self._wait_start_time

    def get_awaited_tail(self) -> int:
        """Return the last step with a batch in the transaction that waits for its witness, or 0."""
        return 0 if self._waiter is None else self._waiter[0].tail

    def describe_stalled_wait(self) -> str | None:
        if self.get_wait_duration() < TIMEOUTS.demotion_s or not (workers := self._list_pending_workers()):
            return None
        return (
            f"{self._context.name} waits for a worker to store the witness of a transaction. Check the disks "
            f"of {format_names(sorted(workers))}, stop those workers, or start another"
        )

    def _should_await_worker(self, witness: Witness) -> bool:
        """Return whether no worker has witnessed `witness.acknowledged_position`, and one still may."""
        position, workers = witness.acknowledged_position, self._peers.list_workers()
        reported = {Position(), *(self._reports.get(name, NO_WITNESS).position for name in workers)}
        if any(item >= position and self._copy.contains(item) for item in reported):
            return False
        is_outnumbered = len(workers) < self._peers.get_highest_worker_count()
        return is_outnumbered or bool(self._list_pending_workers())

    def _list_pending_workers(self) -> list[str]:
        return [name for name in self._peers.list_workers() if name not in self._failed_workers]

    def _send_witness(self, witness: Witness, worker_count: int) -> None:
        environment, workers = self._context.environment, self._list_pending_workers()
        recipients = environment.random.sample(workers, min(worker_count, len(workers)))
        if retry_count := worker_count - len(recipients):
            failed = [name for name in self._peers.list_workers() if name not in recipients]
            recipients += environment.random.sample(failed, min(retry_count, len(failed)))
        for worker in recipients:
            # A worker that overwrote another history's witness would keep that history's state.
            if self._copy.contains(self._reports.get(worker, NO_WITNESS).position):
                environment.send(worker, StoreWitness(witness, is_awaited=True))

    def release_waiter(self) -> None:
        if self._waiter is None:
            return
        witness, callback = self._waiter
        # A copy that waits for the workers' reports is no part of a majority, but exposes a rollback too.
        copy_count = self._copy.is_durable + sum(
            (peer.is_copy_counted or peer.is_copy_durable) and peer.copy_position == witness.position
            for peer in self._peers.heartbeats.values()
        )
        if (
            (copy_count > len(self._context.peer_names) and not self._is_worker_awaited)
            or self._copy.confirmed == witness  # A worker has reported it.
            or (self._copy.lineage.is_new and schema.MEMBERSHIP_KEY not in self._copy.values)
        ):
            self._waiter = None
            self._copy.add_witness(witness)
            callback()

    def discard_waiter(self) -> None:
        self._waiter = None

    def check_invariants(self) -> None:
        copy = self._copy
        reported = [item for item in self._unverifiable.values() if not copy.lineage.is_authentic(item)]
        is_stored = any(witness in copy.get_witnesses() for witness in reported)
        check_invariant(not is_stored, "an unverifiable witness is neither stored nor forwarded")
        if self._waiter is not None:
            is_own = self._copy.contains(self._waiter[0].position)
            check_invariant(is_own, "a transaction waits for a witness only after the copy has it")
