"""This coordinator's copy of the metadata store, and the witnesses that it has seen, in memory and on disk.

A transaction takes effect only when a majority of the copies has it. Invariants of one copy:

- Its values are ones that the store has held.
- Neither its term nor its position decreases, and a term has one leader. So a majority accepts a new term
  only if its contents include every transaction that took effect, and then refuses the old leader.
- It contains `confirmed`, and does not contain `missing`. Only to get `missing` does its position decrease,
  which drops writes that have not taken effect.
"""

from collections.abc import Callable

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.schema import StoredState
from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.replication import StoreUpdate
from livestage.protocol.witness import Position, Witness
from livestage.storage.store_copy_file import CopyContents, StoreCopyWriter

MAX_EARLY_UPDATES = 64
REWRITE_INTERVAL_S = 30.0
"""Rewriting the file from memory repairs damage to it."""


class StoreCopy:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        contents: CopyContents,
        on_durable: Callable[[], None],
    ) -> None:
        self._context = context
        self._writer = StoreCopyWriter(file_system, contents.generation)
        self._on_durable = on_durable
        self.values = contents.values
        """Every key but the lease. It is replaced, and never changed in place."""
        self.leadership = schema.decode_leadership(self.values)
        self.lineage = schema.decode_lineage(self.values)
        self.confirmed = Witness()
        """The highest witness that the copy contains."""
        self.missing: Witness | None = None
        """The highest witness that it does not contain."""
        self.write_problem: str | None = None
        self._state: StoredState | None = None
        self._early_updates: dict[Position, StoreUpdate] = {}
        """Those that follow a position which the copy has not reached."""
        self._durable: CopyContents | None = None
        self._is_writing = False
        self._rewrite_time = 0.0
        for witness in contents.witnesses:
            self.add_witness(witness)

    @property
    def position(self) -> Position:
        return self.lineage.position

    @property
    def is_durable(self) -> bool:
        return self._durable is not None and self._durable.values is self.values

    def get_witnesses(self) -> tuple[Witness, ...]:
        return (self.confirmed,) if self.missing is None else (self.confirmed, self.missing)

    def get_state(self) -> StoredState:
        """Return the decoded values, which the caller must not change."""
        if self._state is None:
            self._state = StoredState.decode(self.values)
        return self._state

    def add_witness(self, witness: Witness) -> None:
        if self.lineage.contains(witness.position):
            self.confirmed = max(self.confirmed, witness)
        else:
            self.missing = max(self.missing or witness, witness)

    def adopt_values(self, values: dict[str, bytes]) -> bool:
        """Take over contents that the store has held. Return false if an invariant forbids that."""
        if not self._replace_values({key: values[key] for key in values if key != schema.LEASE_KEY}):
            return False
        self._apply_early_updates()
        return True

    def apply_update(self, update: StoreUpdate) -> None:
        if update.previous_position >= self.position:
            self._early_updates[update.previous_position] = update
            self._apply_early_updates()
        if len(self._early_updates) > MAX_EARLY_UPDATES:
            del self._early_updates[min(self._early_updates)]

    def handle_tick(self) -> None:
        """Write what nothing waits for, and retry a failed write."""
        is_written = self._durable is not None and self._durable.witnesses == self.get_witnesses()
        if not (is_written and self.is_durable) or self._context.get_time() >= self._rewrite_time:
            self._start_write()

    def _apply_early_updates(self) -> None:
        while (update := self._early_updates.pop(self.position, None)) is not None:
            values = self.values | update.puts
            for key in update.deletes:
                values.pop(key, None)
            self._replace_values(values)

    def _replace_values(self, values: dict[str, bytes]) -> bool:
        leadership, lineage = schema.decode_leadership(values), schema.decode_lineage(values)
        is_term_valid = leadership == self.leadership or leadership.term > self.leadership.term
        is_newer = lineage.position >= self.position or (
            self.missing is not None and lineage.contains(self.missing.position)
        )
        is_complete = is_newer and lineage.contains(self.confirmed.position)
        if not (is_term_valid and is_complete) or lineage.is_partial:
            return False
        if (leadership, lineage) != (self.leadership, self.lineage):
            self.values, self.leadership, self.lineage, self._state = values, leadership, lineage, None
            missing, self.missing = self.missing, None
            if missing is not None:
                self.add_witness(missing)
            self._start_write()
        return True

    def _start_write(self) -> None:
        if self._is_writing:
            return
        context = self._context
        is_rewrite = context.get_time() >= self._rewrite_time
        contents = CopyContents(
            coordinator=context.name,
            coordinator_count=1 + len(context.peer_names),
            values=self.values,
            witnesses=self.get_witnesses(),
        )

        def handle_success(_: None) -> None:
            self._is_writing, self._durable, self.write_problem = False, contents, None
            if is_rewrite:
                self._rewrite_time = context.get_time() + REWRITE_INTERVAL_S
            if self.is_durable:
                self._on_durable()
            else:
                self._start_write()

        def handle_error(error: Exception) -> None:
            if not isinstance(error, OSError):
                raise error
            self._is_writing, self.write_problem = False, f"cannot write the copy of the store: {error}"
            context.report_disk_problem(self.write_problem)

        self._is_writing = True
        context.environment.submit(
            Lane.DISK, lambda: self._writer.write_contents(contents, is_rewrite), handle_success, handle_error
        )
