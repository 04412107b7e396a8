"""The leader's writes to the metadata store: one transaction in flight, with everything that is ready.

Every transaction compares the term and all counters, and one that writes increases a counter. A delayed
duplicate of it therefore cannot apply a second time.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.schema import StoredState, encode_counter, encode_value
from livestage.protocol.errors import check_invariant
from livestage.protocol.metadata import MetadataStore, Transaction, TransactionResult


@dataclass
class Draft:
    """A transaction under construction. Without writes, it confirms that the term is current."""

    counters: dict[str, int] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    deletes: list[str] = field(default_factory=list)
    on_applied: list[Callable[[], None]] = field(default_factory=list)


class TransactionWriter:
    """`build` fills a draft from the stored state. `store` passes only outcomes that are known."""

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
        self._is_busy = False
        self._is_stopped = False
        self._is_write_forced = False
        self._confirmations: list[Callable[[], None]] = []

    def stop(self) -> None:
        self._is_stopped = True

    def request_write(self) -> None:
        """Build a draft as soon as no transaction is in flight."""
        if not self._is_busy:
            self._is_busy = True
            self._context.environment.call_later(0, self._start_transaction)

    def force_write(self) -> None:
        """Like `request_write`, but write even if the draft changes nothing."""
        self._is_write_forced = True
        self.request_write()

    def confirm_term(self, callback: Callable[[], None]) -> None:
        """Call `callback` once a read that starts after this call has found the term.

        It does not queue behind a write, which waits for as long as no majority of coordinators is live.
        """
        self._confirmations.append(callback)
        if len(self._confirmations) == 1:
            self._context.environment.call_later(0, self._start_confirmation)

    def _start_transaction(self) -> None:
        if self._is_stopped:
            return
        draft = Draft()
        self._build(draft)
        if self._is_write_forced and not draft.counters:
            key = schema.SETTINGS_VERSION_KEY
            draft.counters[key] = self._state.counters[key] + 1
        self._is_write_forced = False
        if not (draft.counters or draft.on_applied):
            self._is_busy = False
            return
        self._store.execute(self._create_transaction(draft), partial(self._handle_result, draft))

    def _start_confirmation(self) -> None:
        count = len(self._confirmations)

        def handle_result(result: TransactionResult | None) -> None:
            if self._check_result(result):
                callbacks, self._confirmations = self._confirmations[:count], self._confirmations[count:]
                if self._confirmations:
                    self._start_confirmation()
                for callback in callbacks:
                    callback()

        term_value = encode_value(self._state.leadership)
        self._store.execute(Transaction(compares={schema.TERM_KEY: term_value}), handle_result)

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
            schema.TICKET_KEY: encode_counter(state.counters[schema.TICKET_KEY]),
        }

    def _create_transaction(self, draft: Draft) -> Transaction:
        check_invariant(bool(draft.counters) or not (draft.puts or draft.deletes), "a write has no counter")
        puts = draft.puts | {key: encode_value(value) for key, value in draft.counters.items()}
        return Transaction(compares=self._create_guards(), puts=puts, deletes=tuple(draft.deletes))

    def _check_result(self, result: TransactionResult | None) -> bool:
        """Return whether the term continues."""
        is_applied = result is not None and result.is_applied
        if not (is_applied or self._is_stopped):
            self._on_conflict()
        return is_applied and not self._is_stopped

    def _handle_result(self, draft: Draft, result: TransactionResult | None) -> None:
        if not self._check_result(result):
            return
        self._state.counters.update(draft.counters)
        for callback in draft.on_applied:
            callback()
        self._on_applied()
        self._start_transaction()
