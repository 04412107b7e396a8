"""Leader election by compare-and-swap in the metadata store. Its timeouts affect only liveness.

A leader shows that it is alive in two ways: heartbeats to its peers, and a lease counter in the store.
A follower takes over when both have stopped, so neither an election inside etcd nor one broken link
causes a failover. Heartbeats carry the counter, so that a follower which finds the dead leader's last
renewal in the store does not start its timeout again.
"""

from collections.abc import Callable
from dataclasses import dataclass

from livestage.coordinator import schema
from livestage.coordinator.context import TICK_INTERVAL_S, Context
from livestage.coordinator.peers import Peers
from livestage.coordinator.schema import Leadership, Settings, StoredState, decode_value, encode_value
from livestage.coordinator.transactions import RETRY_DELAY_S
from livestage.protocol.metadata import MetadataStore, Transaction, TransactionResult
from livestage.protocol.replication import CoordinatorHeartbeat

RENEWAL_INTERVAL_S = 0.19
POLL_DELAY_S = 0.5
"""A follower reads the store only after the leader's heartbeats have stopped for this long."""
MAX_POLLS_IN_FLIGHT = 4
TAKEOVER_TIMEOUT_S = (0.8, 1.0)
UNFIT_CANDIDATE_DELAY_S = 3.0
STORE_TIMEOUT_S = 2.5
"""A leader that the store has not confirmed for this long stops claiming the term."""
MAX_CANDIDATE_LOG_LAG = 256


@dataclass
class KnownCounters:
    """The highest values that this coordinator knows the store to have held."""

    term: int = 0
    head: int = 0
    tail: int = 0
    archived_step: int = 0


class Election:
    def __init__(
        self,
        context: Context,
        store: MetadataStore,
        peers: Peers,
        get_log_step: Callable[[], int],
        on_elected: Callable[[StoredState], None],
        on_deposed: Callable[[], None],
    ) -> None:
        self._context = context
        self._store = store
        self._peers = peers
        self._get_log_step = get_log_step
        self._on_elected = on_elected
        self._on_deposed = on_deposed
        self.known = KnownCounters()
        self.is_registered = False
        self.leader: str | None = None
        self.released_term = 0
        self.store_problem: str | None = None
        """Set while the store is behind what was committed, which forbids a takeover."""
        self.is_candidate = True
        self._leadership: Leadership | None = None
        """Set while this coordinator leads."""
        self._lease_count = 0
        self._is_vacant = False
        self._activity_s = self._heartbeat_s = self._confirmed_s = self._renewal_s = -STORE_TIMEOUT_S
        self._timeout_s = context.environment.random.uniform(*TAKEOVER_TIMEOUT_S)
        self._poll_count = 0
        self._is_renewing = self._is_taking_over = False

    def register_incarnation(
        self, on_registered: Callable[[Settings], None], previous: bytes | None = None
    ) -> None:
        """Store this incarnation by compare-and-swap, so that no delayed write can undo it."""
        key = schema.INCARNATION_PREFIX + self._context.name
        value = encode_value(self._context.incarnation)

        def handle_result(result: TransactionResult | None) -> None:
            if result is None:
                self._context.environment.call_later(
                    TICK_INTERVAL_S, lambda: self.register_incarnation(on_registered, previous)
                )
            elif result.values.get(key) == value:
                on_registered(decode_value(result.values, schema.SETTINGS_KEY, Settings, Settings()))
                self.is_registered = True
            else:
                self.register_incarnation(on_registered, result.values.get(key))

        self._store.execute(
            Transaction(compares={key: previous}, puts={key: value}, reads=(key, schema.SETTINGS_KEY)),
            handle_result,
        )

    def get_unconfirmed_time(self) -> float:
        """Return the seconds since the store last confirmed this leader's term, pauses included."""
        return self._context.environment.get_time() - self._confirmed_s

    def get_claimed_lease(self) -> int | None:
        """Return the lease counter for a heartbeat, if this coordinator is a working leader."""
        is_working = self._leadership is not None and self.get_unconfirmed_time() < STORE_TIMEOUT_S
        return self._lease_count if is_working and self._peers.has_majority() else None

    def handle_heartbeat(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        known = self.known
        known.head = max(known.head, heartbeat.head)
        known.tail = max(known.tail, heartbeat.tail)
        known.archived_step = max(known.archived_step, heartbeat.archived_step)
        self._observe_term(heartbeat.term)
        if heartbeat.term != known.term or self._leadership is not None or self._is_vacant:
            return
        if heartbeat.lease_count is not None:
            self.leader = sender
            self._lease_count = max(self._lease_count, heartbeat.lease_count)
            self._activity_s = self._heartbeat_s = self._context.get_time()
        elif heartbeat.released_term == known.term > 0:
            self.leader, self._is_vacant = None, True
            self._poll_store()

    def handle_tick(self) -> None:
        if self._leadership is not None:
            self._renew_lease(self._leadership)
        elif self._is_vacant or self._context.get_time() - self._heartbeat_s > POLL_DELAY_S:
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
            self._activity_s = self._context.get_time()
            self._on_deposed()

    def _observe_term(self, term: int) -> None:
        if term > self.known.term:
            self.step_down()
            self.known.term, self._lease_count = term, 0
            self.leader, self._is_vacant = None, False
            self._activity_s = self._context.get_time()
            self._timeout_s = self._context.environment.random.uniform(*TAKEOVER_TIMEOUT_S)

    def _renew_lease(self, leadership: Leadership) -> None:
        sent_s = self._context.environment.get_time()
        if self._is_renewing or sent_s - self._renewal_s < RENEWAL_INTERVAL_S:
            return
        self._is_renewing, self._renewal_s = True, sent_s
        puts = {}
        if self._peers.has_majority():
            self._lease_count += 1
            puts[schema.LEASE_KEY] = encode_value(self._lease_count)

        def handle_result(result: TransactionResult | None) -> None:
            self._is_renewing = False
            if result is None or self._leadership is not leadership:
                return
            if result.is_applied:
                self._confirmed_s = sent_s
            else:
                self.step_down()

        self._store.execute(
            Transaction(compares={schema.TERM_KEY: encode_value(leadership)}, puts=puts), handle_result
        )

    def _poll_store(self) -> None:
        # Polls overlap, because one that is sent during an election inside etcd can wait for its deadline.
        if self._poll_count >= MAX_POLLS_IN_FLIGHT or self._is_taking_over or not self.is_candidate:
            return
        self._poll_count += 1
        expected = KnownCounters(self.known.term, self.known.head, self.known.tail)
        had_majority = self._peers.has_majority()

        def handle_result(result: TransactionResult | None) -> None:
            self._poll_count -= 1
            if result is None or self._leadership is not None or self._is_taking_over:
                return
            if self._check_store_is_current(result.values, expected):
                self._handle_poll(result.values, had_majority)

        self._store.execute(Transaction(reads=(schema.GUARD_PREFIX,)), handle_result)

    def _check_store_is_current(self, values: dict[str, bytes], expected: KnownCounters) -> bool:
        """Compare a read with what was known before it started, to detect a lost or rolled-back store."""
        counters = (
            ("head", decode_value(values, schema.HEAD_KEY, int, 0), expected.head),
            ("tail", decode_value(values, schema.TAIL_KEY, int, 0), expected.tail),
            ("term", schema.decode_leadership(values).term, expected.term),
        )
        for name, stored, minimum in counters:
            if stored < minimum:
                problem = (
                    f"the metadata store has {name} {stored}, but it has had {name} {minimum}: it was "
                    "lost or rolled back. Restore its latest data, or start a successor job from a replay"
                )
                if self.store_problem is None:
                    self._context.report_incident("store_rolled_back", problem)
                self.store_problem = problem
                return False
        self.store_problem = None
        return True

    def _handle_poll(self, values: dict[str, bytes], had_majority: bool) -> None:
        stored = schema.decode_leadership(values)
        self._observe_term(stored.term)
        if stored.term < self.known.term:
            return
        # After a restart of all coordinators, no heartbeat tells how long the log should be.
        archived_step = decode_value(values, schema.ARCHIVED_KEY, int, 0)
        self.known.archived_step = max(self.known.archived_step, archived_step)
        lease_count = decode_value(values, schema.LEASE_KEY, int, 0)
        is_own_term = stored.leader == self._context.name
        if lease_count > self._lease_count:
            self._lease_count, self._activity_s = lease_count, self._context.get_time()
            self.leader = None if is_own_term else stored.leader
        is_restarted_leader = is_own_term and stored.incarnation != self._context.incarnation
        is_vacant = self._is_vacant or stored.term == 0 or is_restarted_leader
        timeout_s = (0.0 if is_vacant else self._timeout_s) + self._get_candidate_delay(stored.term)
        if self._context.get_time() - self._activity_s < timeout_s:
            return
        self.leader = None
        if had_majority and self.is_candidate:
            leadership = Leadership(stored.term + 1, self._context.name, self._context.incarnation)
            transaction = Transaction(
                compares={key: values.get(key) for key in (schema.TERM_KEY, schema.LEASE_KEY)},
                puts={schema.TERM_KEY: encode_value(leadership), schema.LEASE_KEY: encode_value(0)},
                reads=(schema.GUARD_PREFIX, schema.DATA_PREFIX),
            )
            self._is_taking_over = True
            self._take_over(leadership, transaction)

    def _get_candidate_delay(self, term: int) -> float:
        """Let a coordinator go first that hears more workers, has more of the log or did not just resign."""
        is_unfit = (
            2 * self._peers.count_workers() < self._peers.get_highest_worker_count()
            or self._get_log_step() < self.known.archived_step - MAX_CANDIDATE_LOG_LAG
            or self.released_term == term
        )
        return UNFIT_CANDIDATE_DELAY_S if is_unfit and term > 0 else 0.0

    def _take_over(self, leadership: Leadership, transaction: Transaction) -> None:
        environment = self._context.environment
        expected = KnownCounters(head=self.known.head, tail=self.known.tail)

        def handle_result(result: TransactionResult | None) -> None:
            if result is None:
                environment.call_later(RETRY_DELAY_S, lambda: self._take_over(leadership, transaction))
                return
            self._is_taking_over = False
            stored = schema.decode_leadership(result.values)
            self._observe_term(stored.term)
            is_elected = stored == leadership and stored.term == self.known.term
            if not is_elected or not self._check_store_is_current(result.values, expected):
                return
            if not self.is_candidate:
                self.released_term = stored.term
                return
            self._leadership, self.leader = leadership, self._context.name
            self._confirmed_s = environment.get_time()
            environment.log_event("leader_elected", term=leadership.term)
            self._on_elected(StoredState.decode(result.values))

        self._store.execute(transaction, handle_result)
