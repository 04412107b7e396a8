"""The metadata store as one term's leader uses it: a write needs a majority of copies, and a witness.

A term starts in two rounds, as in Raft. A majority accepts the term with the position unchanged, which
shows that the contents are complete. Then it stores an empty write, whose position outranks any write of an
earlier term that only a minority has.
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.integrity import add_checksum, hash_entries
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.consensus.witnesses import Witnesses
from livestage.coordinator.context import Context
from livestage.coordinator.schema import Leadership, encode_value
from livestage.protocol.metadata import MetadataStore, Transaction, TransactionResult
from livestage.protocol.replication import CoordinatorHeartbeat, StoreContents, StoreUpdate
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import Position

RETRY_DELAY_S = 0.02

ResultHandler = Callable[[TransactionResult], None]


class ReplicatedStore:
    """A `MetadataStore` for one write at a time. It retries until the outcome is known."""

    def __init__(
        self,
        context: Context,
        store: MetadataStore,
        copy: StoreCopy,
        witnesses: Witnesses,
        leadership: Leadership,
    ) -> None:
        self._context = context
        self._store = store
        self._copy = copy
        self._witnesses = witnesses
        self._leadership = leadership
        self._term_value = {schema.TERM_KEY: encode_value(leadership)}
        self._lineage = copy.lineage
        self._entries_hash = hash_entries(copy.values)
        self._positions: dict[str, Position] = {}
        """Of each coordinator's copy that counts in this term."""
        self._lag_deadlines: dict[str, tuple[Position, float]] = {}
        """The position that each coordinator should reach, and by when."""
        self._on_majority: Callable[[], None] | None = None
        self._is_stopped = False

    def start(self, callback: ResultHandler) -> None:
        previous = self._copy.values.get(schema.TRANSACTION_KEY)
        empty_write = Transaction(compares={schema.TRANSACTION_KEY: previous} | self._term_value)
        # The takeover can have added abandoned terms, without which the other copies do not count.
        puts = {} if previous is None else {schema.TRANSACTION_KEY: previous}
        self._replicate_update(puts, (), lambda: self._write(empty_write, callback))

    def stop(self) -> None:
        self._is_stopped, self._on_majority = True, None
        self._witnesses.discard_waiter()

    def execute(self, transaction: Transaction, callback: ResultHandler) -> None:
        if transaction.puts or transaction.deletes:
            self._write(transaction, callback)
        else:
            self._execute_until_known(transaction, callback)

    def handle_heartbeat(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        """Count the copy of `sender`, which can be this coordinator."""
        leadership = self._leadership
        if heartbeat.is_copy_counted and heartbeat.copy_leadership == (
            leadership.term,
            leadership.incarnation,
        ):
            self._positions[sender] = heartbeat.copy_position
        else:
            self._positions.pop(sender, None)
        self._check_lag(sender, heartbeat)
        names = (name for name, position in self._positions.items() if position == self._lineage.position)
        if self._on_majority is not None and self._context.coordinator_set.is_majority(names):
            on_majority, self._on_majority = self._on_majority, None
            on_majority()

    def _check_lag(self, sender: str, heartbeat: CoordinatorHeartbeat) -> None:
        """A coordinator may reach no member of etcd, or one that diverged when the others rolled back."""
        now_time = self._context.get_time()
        position, deadline = self._lag_deadlines.get(sender, (None, now_time))
        is_behind = position is not None and (
            heartbeat.copy_position < position or heartbeat.copy_leadership[0] < self._leadership.term
        )
        if is_behind and now_time < deadline:
            return
        self._lag_deadlines[sender] = (self._copy.position, now_time + TIMEOUTS.demotion_s)
        if is_behind:
            self._context.environment.log_event("store_contents_sent", peer=sender)
            self._context.environment.send(sender, StoreContents(self._copy.values))

    def _write(self, transaction: Transaction, callback: ResultHandler) -> None:
        leadership, generator = self._leadership, self._context.environment.random
        is_acknowledged = not schema.ACKNOWLEDGED_KEYS.isdisjoint(transaction.puts)
        puts = transaction.puts | self._lineage.archive_oldest_term(leadership.term, self._copy.values)
        replaced_hash = hash_entries(self._copy.values, (*puts, *transaction.deletes))
        entries_hash = self._entries_hash ^ replaced_hash ^ hash_entries(puts)
        lineage = self._lineage.add_abandoned_terms(self._copy.pending_abandoned_terms)
        lineage = lineage.create_successor(
            leadership.term, leadership.incarnation, generator, is_acknowledged
        )
        puts[schema.TRANSACTION_KEY] = encode_value(add_checksum(lineage, entries_hash))

        def handle_result(result: TransactionResult) -> None:
            # An earlier attempt can have applied, in which case this one fails its compares.
            if result.values.get(schema.TRANSACTION_KEY) == puts[schema.TRANSACTION_KEY]:
                self._entries_hash = entries_hash
                self._replicate_update(puts, transaction.deletes, lambda: confirm_write(result))
                self._lineage = lineage
            else:
                callback(result)

        def confirm_write(result: TransactionResult) -> None:
            keys = (schema.HEAD_KEY, schema.TAIL_KEY)
            head, tail = (schema.decode_value(self._copy.values, key, int, 0) for key in keys)
            on_witnessed = partial(callback, replace(result, is_applied=True))
            self._witnesses.wait_for_witness(lineage.create_witness(head, tail), on_witnessed)

        reads = (*transaction.reads, schema.TRANSACTION_KEY)
        self._execute_until_known(replace(transaction, puts=puts, reads=reads), handle_result)

    def _replicate_update(
        self, puts: dict[str, bytes], deletes: tuple[str, ...], on_majority: Callable[[], None]
    ) -> None:
        """A coordinator that misses the message sees that in a heartbeat, and reads the store."""
        update = StoreUpdate(self._lineage.position, puts | self._term_value, deletes)
        self._on_majority = on_majority
        for peer in self._context.peer_names:
            self._context.environment.send(peer, update)
        self._copy.apply_update(update)

    def _execute_until_known(self, transaction: Transaction, callback: ResultHandler) -> None:
        environment = self._context.environment

        def handle_result(result: TransactionResult | None) -> None:
            if result is None:
                environment.log_event("transaction_outcome_unknown")
                environment.call_later(
                    RETRY_DELAY_S, lambda: self._execute_until_known(transaction, callback)
                )
            elif not self._is_stopped:
                callback(result)

        if not self._is_stopped:
            self._store.execute(transaction, handle_result)
