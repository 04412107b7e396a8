"""Uses the workers as witnesses, so that a majority of coordinators notices that it has forgotten something.

Two majorities may share only one coordinator, and its disk can be restored from an old image. So both sides
include more than a majority:

- A transaction takes effect when every coordinator has it, or a majority has it and a worker its witness.
- A coordinator that has started counts when it has heard the workers, and lacks nothing that they witnessed.
"""

import math
from collections.abc import Callable

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.peers import MAX_REGISTRATION_COUNT, WORKER_TIMEOUT_S, Peers
from livestage.coordinator.store_copy import StoreCopy
from livestage.protocol.replication import StoreWitness
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import Witness

WITNESS_COUNT = 8
"""How many workers get a witness that a transaction waits for. All others get one each second."""
STRAGGLER_TIMEOUT_S = 0.02
"""How long a transaction waits for the last live coordinators alone."""


class Witnesses:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._send_deadlines: dict[str, float] = {}
        """When to send its next witness to each worker that this process has heard."""
        self._refused_workers: set[str] = set()
        self._waiter: tuple[Witness, Callable[[], None]] | None = None
        self._hearing_deadline = math.inf

    def handle_report(self, worker: str, witness: Witness) -> bool:
        """Take a worker's witness. Return false if no leader of this history can have sent it."""
        copy, now_time = self._copy, self._context.get_time()
        is_known = witness <= copy.confirmed and copy.lineage.contains(witness.position)
        if not is_known and not self._is_credible(witness):
            if worker not in self._refused_workers:
                self._refused_workers.add(worker)
                message = f"{worker} has a witness that this job did not issue. Empty its data_directory"
                self._context.report_incident("worker_refused", message)
            return False
        copy.add_witness(witness)
        if worker in self._send_deadlines or len(self._send_deadlines) < MAX_REGISTRATION_COUNT:
            self._send_deadlines.setdefault(worker, now_time)
        return True

    def update_worker(self, worker: str, witness: Witness) -> None:
        """Send a newer witness to a worker that has reported `witness`, if one is due."""
        now_time = self._context.get_time()
        if witness < self._copy.confirmed and now_time >= self._send_deadlines.get(worker, math.inf):
            self._send_deadlines[worker] = now_time + TIMEOUTS.silence_s
            self._context.environment.send(worker, StoreWitness(self._copy.confirmed))

    def has_heard_enough(self) -> bool:
        """Return whether this process would know by now of a witness that its copy lacks.

        It does once it has heard every worker, or every coordinator and most of the stages' members. Some may
        never return, so after a timeout one of those suffices, or one member of each stage, as P4 requires.
        """
        state, heard_names = self._copy.get_state(), self._send_deadlines.keys()
        members = [member for member in state.members if member.name not in state.settings.revoked]
        names = {member.name for member in members if member.stage is not None}
        has_all_peers = len(self._peers.heartbeats) == len(self._context.peer_names)
        has_most_members = 2 * len(names & heard_names) > len(names)
        has_all_workers = bool(members) and all(member.name in heard_names for member in members)
        if has_all_workers or (has_all_peers and (has_most_members or not names)):
            return True
        now_time = self._context.get_time()
        stages = {member.stage for member in members if member.name in names}
        has_every_stage = stages <= {member.stage for member in members if member.name in heard_names}
        if has_all_peers or has_most_members or not members or (heard_names and has_every_stage):
            timeout_s = WORKER_TIMEOUT_S if has_all_peers or has_most_members else TIMEOUTS.trend_s
            self._hearing_deadline = min(self._hearing_deadline, now_time + timeout_s)
        return now_time >= self._hearing_deadline

    def wait_for_witness(self, witness: Witness, callback: Callable[[], None]) -> None:
        """Call `callback` when the transaction of `witness`, which a majority has, takes effect."""
        waiter = self._waiter = (witness, callback)

        def send_witness() -> None:
            if self._waiter is waiter:
                environment, workers = self._context.environment, self._peers.list_workers()
                for worker in environment.random.sample(workers, min(WITNESS_COUNT, len(workers))):
                    environment.send(worker, StoreWitness(witness))
                environment.call_later(TIMEOUTS.tick_s, send_witness)

        self.release_waiter()
        if self._waiter is waiter:
            delay_s = 0.0 if self._peers.list_absent_peers() else STRAGGLER_TIMEOUT_S
            self._context.environment.call_later(delay_s, send_witness)

    def release_waiter(self) -> None:
        if self._waiter is None:
            return
        witness, callback = self._waiter
        copy_count = self._copy.is_durable + sum(
            peer.is_copy_counted and peer.copy_position == witness.position
            for peer in self._peers.heartbeats.values()
        )
        if (
            copy_count > len(self._context.peer_names)
            or self._copy.confirmed == witness  # A worker has reported it.
            or schema.MEMBERSHIP_KEY not in self._copy.values  # The job has never had a worker.
        ):
            self._waiter = None
            self._copy.add_witness(witness)
            callback()

    def discard_waiter(self) -> None:
        self._waiter = None

    def _is_credible(self, witness: Witness) -> bool:
        """A job without a commit may be one whose store and copies were all lost, with their key."""
        lineage = self._copy.lineage
        return not lineage.witness_key or lineage.is_authentic(witness) or self._copy.get_state().head == 0
