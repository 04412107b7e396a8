"""The leader's writes to the metadata store: one transaction in flight, with everything that is ready.

Every transaction compares the term and all counters, and one that writes increases a counter. A delayed
duplicate of it therefore cannot apply a second time.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.schema import StoredState, encode_counter, encode_value
from livestage.protocol.errors import check_invariant
from livestage.protocol.metadata import MetadataStore, Transaction, TransactionResult

RETRY_DELAY_S = 0.02


@dataclass
class Draft:
    """A transaction under construction. Without writes, it confirms that the term is current."""

    counters: dict[str, int] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    deletes: list[str] = field(default_factory=list)
    incarnations: list[tuple[str, int]] = field(default_factory=list)
    """The coordinators whose disks the transaction relies on."""
    on_applied: list[Callable[[], None]] = field(default_factory=list)


class TransactionWriter:
    """`build` fills a draft from the stored state. A rejected draft is dropped, and built again."""

    def __init__(
        self,
        context: Context,
        store: MetadataStore,
        state: StoredState,
        build: Callable[[Draft], None],
        on_applied: Callable[[], None],
        on_conflict: Callable[[], None],
    ) -> None:
        self._context = context
        self._store = store
        self._state = state
        self._build = build
        self._on_applied = on_applied
        self._on_conflict = on_conflict
        self._transaction_count = 0
        self._is_busy = False
        self._is_stopped = False
        self._confirmations: list[Callable[[], None]] = []

    def stop(self) -> None:
        self._is_stopped = True

    def request_write(self) -> None:
        """Build a draft as soon as no transaction is in flight."""
        if not self._is_busy:
            self._is_busy = True
            self._context.environment.call_later(0, self._start_transaction)

    def confirm_term(self, callback: Callable[[], None]) -> None:
        """Call `callback` once a transaction that starts after this call has applied."""
        self._confirmations.append(callback)
        self.request_write()

    def _start_transaction(self) -> None:
        if self._is_stopped:
            return
        draft = Draft()
        self._build(draft)
        if not (draft.counters or draft.on_applied or self._confirmations):
            self._is_busy = False
            return
        confirmation_count = len(self._confirmations)
        draft.on_applied.append(lambda: self._run_confirmations(confirmation_count))
        self._execute(draft, self._create_transaction(draft))

    def _run_confirmations(self, count: int) -> None:
        callbacks, self._confirmations = self._confirmations[:count], self._confirmations[count:]
        for callback in callbacks:
            callback()

    def _create_guards(self) -> dict[str, bytes | None]:
        state = self._state
        return {
            schema.TERM_KEY: encode_value(state.leadership),
            schema.MEMBERSHIP_VERSION_KEY: encode_counter(state.membership_version),
            schema.GENERATION_KEY: encode_counter(state.generation),
            schema.HEAD_KEY: encode_counter(state.head),
            schema.TAIL_KEY: encode_counter(state.tail),
            schema.ARCHIVED_KEY: encode_counter(state.archived_step),
            schema.SETTINGS_VERSION_KEY: encode_counter(state.counters[schema.SETTINGS_VERSION_KEY]),
        }

    def _create_transaction(self, draft: Draft) -> Transaction:
        check_invariant(bool(draft.counters) or not (draft.puts or draft.deletes), "a write has no counter")
        compares = self._create_guards()
        for name, incarnation in draft.incarnations:
            compares[schema.INCARNATION_PREFIX + name] = encode_value(incarnation)
        puts = draft.puts | {key: encode_value(value) for key, value in draft.counters.items()}
        if puts:
            self._transaction_count += 1
            puts[schema.TRANSACTION_KEY] = encode_value((self._state.term, self._transaction_count))
        return Transaction(
            compares=compares, puts=puts, deletes=tuple(draft.deletes), reads=(schema.GUARD_PREFIX,)
        )

    def _execute(self, draft: Draft, transaction: Transaction) -> None:
        if not self._is_stopped:
            self._store.execute(transaction, lambda result: self._handle_result(draft, transaction, result))

    def _handle_result(
        self, draft: Draft, transaction: Transaction, result: TransactionResult | None
    ) -> None:
        if self._is_stopped:
            return
        environment = self._context.environment
        if result is None:
            environment.log_event("transaction_outcome_unknown")
            environment.call_later(RETRY_DELAY_S, lambda: self._execute(draft, transaction))
            return
        if result.is_applied or self._was_applied_earlier(transaction, result):
            self._state.counters.update(draft.counters)
            for callback in draft.on_applied:
                callback()
            self._on_applied()
        elif any(result.values.get(key) != value for key, value in self._create_guards().items()):
            self._on_conflict()
            return
        else:
            environment.log_event("transaction_rejected_for_incarnation")
            for name, incarnation in draft.incarnations:
                if result.values.get(schema.INCARNATION_PREFIX + name) != encode_value(incarnation):
                    self._state.stale_incarnations.add(incarnation)
        self._start_transaction()

    def _was_applied_earlier(self, transaction: Transaction, result: TransactionResult) -> bool:
        identifier = transaction.puts.get(schema.TRANSACTION_KEY)
        return identifier is not None and result.values.get(schema.TRANSACTION_KEY) == identifier
