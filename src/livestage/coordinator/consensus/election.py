"""Leader election by compare-and-swap in the metadata store. Its timeouts affect only liveness.

A leader shows that it is alive in two ways: heartbeats to its peers, and a lease counter in the store.
A follower takes over when both have stopped, so neither an election inside etcd nor one broken link
causes a failover. Heartbeats carry the counter, so that a follower which finds the dead leader's last
renewal in the store does not start its timeout again. A leader that is too slow to claim its lease still
shows progress by its writes, and the timeout grows with its delays (`election_backoff.py`).

A candidate first brings its copy up to the store's contents. It then writes that copy with its term, which
also rebuilds a store that was lost, damaged or rolled back.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.election_backoff import ElectionBackoff
from livestage.coordinator.consensus.integrity import (
    add_checksum,
    hash_entries,
    is_store_intact,
    select_election_values,
)
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.consensus.takeover import take_over_store
from livestage.coordinator.context import Context
from livestage.coordinator.schema import Leadership, decode_value, encode_value
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import Role
from livestage.protocol.metadata import MetadataStore, Transaction, TransactionResult
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.replication import CoordinatorHeartbeat
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import Position

RENEWAL_INTERVAL_S = 0.19
MAX_POLLS_IN_FLIGHT = 4
TAKEOVER_TIMEOUT_S = (0.8, 1.0)
WORKERS_PER_TAKEOVER_TIMEOUT = 500
"""A larger fleet has a longer timeout, since a pass over all its workers blocks the leader for longer."""
STORE_TIMEOUT_S = 2.5
"""A leader that the store has not confirmed for this long stops claiming the term."""
MAX_CANDIDATE_LOG_LAG = 256
RANK_DELAY_S = TIMEOUTS.demotion_s + TIMEOUTS.silence_s
"""Exceeds a deferred candidate's delay, since a leader that hears too few holders commits nothing."""


class Election:
    def __init__(
        self,
        context: Context,
        store: MetadataStore,
        peers: Peers,
        copy: StoreCopy,
        get_log_step: Callable[[], int],
        can_lead: Callable[[], bool],
        on_elected: Callable[[Leadership], None],
        on_deposed: Callable[[], None],
    ) -> None:
        self._context = context
        self._store = store
        self._peers = peers
        self._copy = copy
        self._get_log_step = get_log_step
        self._can_lead = can_lead
        self._on_elected = on_elected
        self._on_deposed = on_deposed
        self.term = copy.leadership.term
        """The highest that this coordinator knows of."""
        self.has_read_store = False
        self.leader: str | None = None
        self.released_term = 0
        self.is_candidate = True
        self.backoff = ElectionBackoff()
        self._leadership: Leadership | None = None
        """Set while this coordinator leads."""
        self._lease_count = 0
        self._leader_position = Position()
        self._was_leader_active = False
        """Whether this process has seen another coordinator lead in `term`."""
        self._is_vacant = False
        self._heartbeat_time = self._confirmation_time = self._renewal_time = -STORE_TIMEOUT_S
        self._activity_time = context.get_time()
        self._timeout_s = context.environment.random.uniform(*TAKEOVER_TIMEOUT_S)
        self._poll_count = 0
        self._damage_reported_term: int | None = None
        self._is_renewing = self._is_reading = self._is_taking_over = False

    def get_unconfirmed_time(self) -> float:
        """Return the seconds since the store last confirmed this leader's term, pauses included."""
        return self._context.environment.get_time() - self._confirmation_time

    def get_claimed_lease(self) -> int | None:
        """Return the lease counter for a heartbeat, if this coordinator is a working leader."""
        is_working = self._leadership is not None and self.get_unconfirmed_time() < STORE_TIMEOUT_S
        return self._lease_count if is_working and self._peers.has_majority() else None

    def has_recent_leader(self) -> bool:
        """Return whether this coordinator has lately been, or heard, a working leader."""
        if self._leadership is not None:
            return self.get_unconfirmed_time() < STORE_TIMEOUT_S
        return self._context.get_time() - self._heartbeat_time < STORE_TIMEOUT_S

    def is_eligible_successor(self) -> bool:
        """Return whether this coordinator would take over at once, if the leader released its term."""
        return (
            self.is_candidate and self._peers.has_majority() and not self._is_deferred() and self._can_lead()
        )

    def find_peer_ahead(self) -> str | None:
        """Return another coordinator that leads, or whose copy continues this one's."""
        if self.leader is not None:
            return None if self._leadership is not None else self.leader
        own = self._copy.position
        for name, peer in self._peers.get_live_peers().items():
            is_same_term = replace(peer.copy_position, index=own.index) == own
            if peer.copy_position > own and (is_same_term or not peer.is_copy_blocked):
                return name
        return None

    def handle_heartbeat(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        self.observe_term(heartbeat.term)
        copy_term, copy_incarnation = heartbeat.copy_leadership
        if copy_term == self.term and copy_incarnation != self._context.incarnation:
            self.step_down()  # A store that was rolled back has granted the term twice.
        if self._has_newer_copy(heartbeat) and heartbeat.copy_position.term < self.term:
            self.step_down()  # That peer cannot accept this term, whose contents lack one of its writes.
        if heartbeat.term != self.term or self._leadership is not None or self._is_vacant:
            return
        if heartbeat.lease_count is not None:
            self.leader = sender
            self._lease_count = max(self._lease_count, heartbeat.lease_count)
            self._record_activity()
            self._heartbeat_time = self._activity_time
            # The leader has just renewed its term, so this copy counts even if its own reads never return.
            self.has_read_store |= heartbeat.copy_position == self._copy.position
        elif heartbeat.released_term == self.term > 0:
            self.leader, self._is_vacant = None, True
            self._poll_store()
        elif heartbeat.copy_leadership == (self.term, heartbeat.incarnation) and (
            heartbeat.copy_position > self._leader_position
        ):
            self._record_activity()
        if heartbeat.copy_leadership == (self.term, heartbeat.incarnation):
            self._leader_position = heartbeat.copy_position

    def handle_tick(self) -> None:
        if self._leadership is not None:
            self._renew_lease(self._leadership)
            return
        is_behind = self._copy.leadership.term < self.term or self._has_peer_with_newer_copy()
        if is_behind or not self.has_read_store:
            self._read_store()
        if self._is_vacant or self._context.get_time() - self._heartbeat_time > TIMEOUTS.retry_s:
            self._poll_store()

    def release_term(self) -> None:
        """Stop leading, and let the others take over at once."""
        if self._leadership is not None:
            self.released_term = self._leadership.term
            self.step_down()

    def step_down(self) -> None:
        if self._leadership is not None:
            self._context.environment.log_event("leader_stepped_down", term=self._leadership.term)
            self._leadership = self.leader = None
            self._activity_time = self._context.get_time()
            self._on_deposed()

    def observe_term(self, term: int) -> None:
        if term > self.term:
            if self._leadership is not None or (self._was_leader_active and not self._is_vacant):
                self.backoff.record_gap(self._context.get_time(), timeout_fraction=1.0)
            self.step_down()
            self.term, self._lease_count, self._was_leader_active = term, 0, False
            self.leader, self._is_vacant = None, False
            self._activity_time = self._context.get_time()
            self._timeout_s = self._context.environment.random.uniform(*TAKEOVER_TIMEOUT_S)

    def check_invariants(self) -> None:
        context, leadership = self._context, self._leadership
        is_highest = self.term >= max(self._copy.leadership.term, self.released_term)
        check_invariant(is_highest, "the election knows of the copy's term")
        check_invariant((self.leader == context.name) == (leadership is not None), "a leader has a term")
        if leadership is not None:
            is_own = leadership == Leadership(self.term, context.name, context.incarnation)
            check_invariant(is_own and leadership == self._copy.leadership, "a leader has the newest term")
            check_invariant(self._copy.missing is None, "a leader lacks no witnessed transaction")
            check_invariant(not self._is_taking_over, "a leader is not a candidate")

    def _get_takeover_timeout(self) -> float:
        min_factor = len(self._copy.get_state().members) / WORKERS_PER_TAKEOVER_TIMEOUT
        return self._timeout_s * max(self.backoff.factor, min_factor)

    def _record_activity(self) -> None:
        now_time = self._context.get_time()
        if self._was_leader_active:
            self.backoff.record_gap(now_time, (now_time - self._activity_time) / self._get_takeover_timeout())
        self._activity_time, self._was_leader_active = now_time, True

    def _renew_lease(self, leadership: Leadership) -> None:
        sent_time = self._context.environment.get_time()
        if self._is_renewing or sent_time - self._renewal_time < RENEWAL_INTERVAL_S:
            return
        self._is_renewing, self._renewal_time = True, sent_time
        position, puts = self._copy.position, {}
        if self._peers.has_majority():
            self._lease_count += 1
            puts[schema.LEASE_KEY] = encode_value(self._lease_count)

        def handle_result(result: TransactionResult | None) -> None:
            self._is_renewing = False
            if result is None or self._leadership is not leadership:
                return
            if result.is_applied and _decode_position(result.values) >= position:
                self._confirmation_time = sent_time
                now_time = self._context.get_time()
                delay_s = self.get_unconfirmed_time()
                self.backoff.record_gap(now_time, delay_s / self._get_takeover_timeout())
            else:
                self.step_down()

        transaction = Transaction(
            compares={schema.TERM_KEY: encode_value(leadership)}, puts=puts, reads=(schema.TRANSACTION_KEY,)
        )
        self._store.execute(transaction, handle_result)

    def _poll_store(self) -> None:
        """Read the guards, and the data only if it differs from the copy's."""
        # Polls overlap, because one that is sent during an election inside etcd can wait for its deadline.
        if self._poll_count >= MAX_POLLS_IN_FLIGHT or self._is_taking_over or not self.is_candidate:
            return
        self._poll_count += 1
        handle_contents = partial(self._handle_contents, self.term, self._peers.has_majority())

        def handle_result(result: TransactionResult | None) -> None:
            self._poll_count -= 1
            if result is None:
                return
            if result.values.get(schema.TRANSACTION_KEY) == self._copy.values.get(schema.TRANSACTION_KEY):
                values = self._copy.values
                data = {key: values[key] for key in values if key.startswith(schema.DATA_PREFIX)}
                handle_contents(data | result.values)
            else:
                self._read_store()

        self._store.execute(Transaction(reads=(schema.GUARD_PREFIX,)), handle_result)

    def _read_store(self) -> None:
        if self._is_reading:
            return
        self._is_reading = True
        handle_contents = partial(self._handle_contents, self.term, self._peers.has_majority())

        def handle_result(result: TransactionResult | None) -> None:
            self._is_reading = False
            if result is not None:
                handle_contents(result.values)

        self._store.execute(Transaction(reads=schema.STATE_PREFIXES), handle_result)

    def _handle_contents(self, start_term: int, had_majority: bool, values: dict[str, bytes]) -> None:
        """`start_term` and `had_majority` are from before the read."""
        if self._leadership is not None or self._is_taking_over:
            return
        election_values = select_election_values(values)
        stored = schema.decode_leadership(election_values)
        self.observe_term(stored.term)
        if is_store_intact(values):
            self._copy.adopt_values(values)
        elif self._damage_reported_term != self.term:
            self._damage_reported_term = self.term
            message = (
                f"the metadata store does not match its checksum, so {self._context.name} does not use its "
                "contents. The next leader rewrites them"
            )
            self._context.report_incident("store_damaged", message)
        self.has_read_store = True
        if max(start_term, stored.term) < self.term:
            return
        lease_count = decode_value(election_values, schema.LEASE_KEY, int, 0)
        is_own_term = stored.term == self.term and stored.leader == self._context.name
        if stored.term == self.term and lease_count > self._lease_count:
            self._lease_count, self._activity_time = lease_count, self._context.get_time()
            self.leader = None if is_own_term else stored.leader
        is_restarted_leader = is_own_term and stored.incarnation != self._context.incarnation
        is_vacant = self._is_vacant or self.term == 0 or is_restarted_leader
        silent_s = self._context.get_time() - self._activity_time - self._get_candidate_delay()
        if silent_s < (0.0 if is_vacant else self._timeout_s):
            return
        self.leader = None
        if not is_vacant and silent_s < self._get_takeover_timeout():
            return
        if had_majority and self.is_candidate and self._can_lead() and not self._has_peer_with_newer_copy():
            self._take_over(values)

    def _has_peer_with_newer_copy(self) -> bool:
        return any(map(self._has_newer_copy, self._peers.get_live_peers().values()))

    def _has_newer_copy(self, peer: CoordinatorHeartbeat) -> bool:
        """A copy that lacks a witnessed transaction does not count, whatever its position."""
        return peer.copy_position > self._copy.position and not peer.is_copy_blocked

    def _get_candidate_delay(self) -> float:
        """Let a coordinator go first that hears more workers, has more of the log or did not just resign.

        A non-voter is a candidate too, since only its copy may have the write that made it one.
        One to which producers keep returning also goes first, since they may reach no other.
        """
        names = [
            name for name, item in self._peers.get_live_coordinators().items() if item.redirected_producers
        ]
        is_deferred = self._is_deferred() or (names and self._context.name not in names)
        delay_s = (TIMEOUTS.demotion_s if is_deferred else 0.0) + RANK_DELAY_S * self._get_connectivity_rank()
        return delay_s if self.term > 0 else 0.0

    def _get_connectivity_rank(self) -> int:
        """Return 0 if this coordinator hears a quorum of each stage, or else how many peers hear more."""
        workers, members = set(self._peers.list_workers()), self._copy.get_state().members
        counts = Counter(item.stage for item in members if item.role is Role.HOLDER and item.name in workers)
        if all(counts[stage] >= QUORUM_SIZE for stage in range(self._copy.count_stages())):
            return 0
        peer_counts = {peer.worker_count for peer in self._peers.get_live_peers().values()}
        return sum(count > len(workers) for count in peer_counts)  # Peers with equal counts share a rank.

    def _is_deferred(self) -> bool:
        return (
            2 * self._peers.count_workers() < self._peers.get_highest_worker_count()
            or self._get_log_step() < self._copy.get_state().archived_step - MAX_CANDIDATE_LOG_LAG
            or self.released_term == self.term
            or self._context.name not in self._context.coordinator_set.voters
        )

    def _take_over(self, values: dict[str, bytes]) -> None:
        context = self._context
        leadership = Leadership(self.term + 1, context.name, context.incarnation)
        target = self._copy.values | {schema.TERM_KEY: encode_value(leadership)}
        if terms := self._copy.pending_abandoned_terms:  # The other copies do not count without them.
            lineage = add_checksum(self._copy.lineage.add_abandoned_terms(terms), hash_entries(target))
            target[schema.TRANSACTION_KEY] = encode_value(lineage)

        def handle_end(stored: dict[str, bytes]) -> None:
            self._is_taking_over = False
            election_values = select_election_values(stored)
            self.observe_term(schema.decode_leadership(election_values).term)
            if stored.get(schema.TERM_KEY) != target[schema.TERM_KEY] or leadership.term != self.term:
                return
            if not (self.is_candidate and self._copy.adopt_values(stored) and self._can_lead()):
                self.released_term = self.term
                return
            if _decode_position(values) != self._copy.position:
                message = f"the metadata store was lost or rolled back, and {context.name} rebuilt it"
                context.report_incident("store_rebuilt", message)
            self._leadership, self.leader = leadership, context.name
            self._lease_count = decode_value(election_values, schema.LEASE_KEY, int, 0)
            self._confirmation_time = context.environment.get_time()
            self._on_elected(leadership)

        self._is_taking_over = True
        take_over_store(context.environment, self._store, values, target, handle_end)


def _decode_position(values: dict[str, bytes]) -> Position:
    return schema.decode_lineage(select_election_values(values)).position
