"""This coordinator's copy of the metadata store, and the witnesses that it has seen, in memory and on disk.

A transaction takes effect only when a majority of the copies has it. Invariants of one copy:

- Its values are ones that the store has held.
- Neither its term nor its position decreases, and a term has one leader. So a majority accepts a new term
  only if its contents include every transaction that took effect, and then refuses the old leader.
- It contains `confirmed`, and does not contain `missing`. Its key verifies both.
- Only to get another history's transaction does its position decrease, which drops writes that have not
  taken effect, or that no client was told of.
"""

import enum
from collections.abc import Callable, Iterable

from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import AbandonedTerm, Lineage
from livestage.coordinator.context import Context
from livestage.coordinator.schema import StateCache, StoredState
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import check_invariant
from livestage.protocol.replication import StoreUpdate
from livestage.protocol.witness import NO_WITNESS, Position, Witness
from livestage.storage.store_copy_file import CopyContents, StoreCopyWriter

MAX_EARLY_UPDATES = 64
REWRITE_INTERVAL_S = 30.0
"""Rewriting the file from memory repairs damage to it."""


class Verdict(enum.Enum):
    """What a witness means for a copy."""

    VALID = "valid"
    """The copy contains it, or must get it."""
    SUPERSEDED = "superseded"
    """Of another branch of this job, whose acknowledged transactions the copy contains."""
    ABANDONED = "abandoned"
    """Of a history that the operator did not choose, or of another start that acknowledged nothing."""
    UNVERIFIABLE = "unverifiable"
    """False, or of a history whose key the copy does not have."""


class StoreCopy:
    def __init__(
        self,
        context: Context,
        file_system: FileSystem,
        contents: CopyContents,
        on_durable: Callable[[], None],
        on_coordinators_changed: Callable[[], None],
    ) -> None:
        self._context = context
        self._writer = StoreCopyWriter(file_system, contents.generation)
        self._on_durable = on_durable
        self._on_coordinators_changed = on_coordinators_changed
        self.values = contents.values
        """Every key but the lease. It is replaced, and never changed in place."""
        self.leadership = schema.decode_leadership(self.values)
        self.lineage = schema.decode_lineage(self.values)
        self.confirmed = NO_WITNESS
        """The highest witness that the copy contains."""
        self.missing: Witness | None = None
        """The highest witness that it does not contain."""
        self.pending_abandoned_terms: tuple[AbandonedTerm, ...] = ()
        """Abandoned by a command to this process, and not yet in `lineage`."""
        self.is_abandoned = False
        """Whether the store's contents say that the operator chose another history, or `is_unrecorded`."""
        self.is_unrecorded = False
        """Whether they have no record of the copy's term, so that it may be of another history."""
        self.write_problem: str | None = None
        self._state_cache = StateCache(self.values)
        self._contained_witnesses: set[Witness] = set()
        """Those that `lineage` has verified and contains. Thousands of heartbeats repeat each."""
        self._early_updates: dict[Position, StoreUpdate] = {}
        """Those that follow a position which the copy has not reached."""
        self._durable: CopyContents | None = None
        self._is_writing = False
        self._rewrite_time = 0.0
        context.set_coordinators(self._decode_coordinators())
        for witness in contents.witnesses:
            self.add_witness(witness)

    @property
    def position(self) -> Position:
        return self.lineage.position

    @property
    def is_durable(self) -> bool:
        return self._durable is not None and self._durable.values is self.values

    @property
    def is_choice_stored(self) -> bool:
        """Whether the store has held every abandoned term, and this coordinator's disk has them."""
        durable = Lineage() if self._durable is None else schema.decode_lineage(self._durable.values)
        return not self.pending_abandoned_terms and durable.abandoned_terms == self.lineage.abandoned_terms

    def contains(self, position: Position) -> bool:
        return self.lineage.contains(position, self.values)

    def get_committed_step(self) -> int:
        """Return the last step whose commit is known to have taken effect. Later ones can be lost."""
        return max(self.confirmed.head, self.get_state().archived_step)

    def count_stages(self) -> int:
        """Only the leader's `Context.job` is current."""
        return self.get_state().count_stages(self._context.initial_manifest.config.stage_count)

    def get_witnesses(self) -> tuple[Witness, ...]:
        return (self.confirmed,) if self.missing is None else (self.confirmed, self.missing)

    def get_state(self) -> StoredState:
        """Return the decoded values, which the caller must neither change nor keep."""
        return self._state_cache.get_state()

    def add_witness(self, witness: Witness) -> Verdict:
        """Keep `witness` if it is valid."""
        if self.missing is None and witness in self._contained_witnesses:
            return Verdict.VALID
        verdict = self._classify_witness(witness)
        if verdict is Verdict.VALID and self.contains(witness.position):
            self.confirmed = max(self.confirmed, witness)
            self._contained_witnesses.add(witness)
            self._review_missing_witness()
        elif verdict is Verdict.VALID:
            self.missing = max(self.missing or witness, witness, key=Witness.get_rank)
        return verdict

    def abandon_witnesses(self, witnesses: Iterable[Witness]) -> bool:
        """Return whether any of `witnesses` is of a term that was not yet abandoned.

        The caller must write in no term below that of an authentic one.
        """
        known_terms = self.lineage.abandoned_terms + self.pending_abandoned_terms
        terms = dict.fromkeys(map(self.lineage.identify_term, witnesses))
        new_terms = tuple(term for term in terms if term not in known_terms)
        if authentic_terms := [term for term in new_terms if term.has_same_key]:
            # A node that is down can have a witness of an earlier term of that history.
            new_terms += (max(authentic_terms, key=lambda item: item.term).include_lower_terms(),)
        self.pending_abandoned_terms += new_terms
        self.is_abandoned &= not new_terms
        self._review_missing_witness()
        return bool(new_terms)

    def check_invariants(self) -> None:
        lineage, missing = self.lineage, self.missing
        check_invariant(self.contains(self.confirmed.position), "the copy contains its confirmed witness")
        check_invariant(not (missing and self.contains(missing.position)), "the copy lacks `missing`")
        are_verified = all(item == NO_WITNESS or lineage.is_authentic(item) for item in self.get_witnesses())
        check_invariant(are_verified, "the copy stores only witnesses that its key verifies")
        check_invariant(not lineage.is_partial, "the copy is not of a store that is being rebuilt")
        check_invariant(lineage.term <= self.leadership.term, "no write has a later term than the copy")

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
            self._replace_values(values, update)

    def _classify_witness(self, witness: Witness) -> Verdict:
        lineage = self.lineage
        if witness in (self.confirmed, NO_WITNESS):
            return Verdict.VALID
        term = lineage.identify_term(witness)
        if term.has_same_key and self.contains(witness.position):
            return Verdict.VALID
        abandoned_terms = lineage.abandoned_terms + self.pending_abandoned_terms
        if term in abandoned_terms:
            return Verdict.ABANDONED
        if not term.has_same_key:
            return Verdict.ABANDONED if witness.acknowledged_position == Position() else Verdict.UNVERIFIABLE
        is_lower = witness.get_rank() < self.confirmed.get_rank()
        if is_lower and self.contains(witness.acknowledged_position):
            return Verdict.SUPERSEDED
        return Verdict.ABANDONED if any(item.covers(term) for item in abandoned_terms) else Verdict.VALID

    def _review_missing_witness(self) -> None:
        missing, self.missing = self.missing, None
        if missing is not None:
            self.add_witness(missing)

    def _can_change_to(self, lineage: Lineage, values: dict[str, bytes]) -> bool:
        own, missing = self.lineage, self.missing
        is_newer = lineage.position >= own.position
        if own.witness_key not in (b"", lineage.witness_key):
            return own.is_new and (is_newer or not lineage.is_new)
        has_missing = missing is not None and lineage.contains(missing.position, values)
        if lineage.contains(self.confirmed.position, values):
            return is_newer or has_missing
        is_outranked = missing is not None and missing.get_rank() > self.confirmed.get_rank()
        return has_missing and is_outranked and lineage.contains(own.acknowledged_position, values)

    def _is_unrecorded_in(self, lineage: Lineage, values: dict[str, bytes]) -> bool:
        """Return whether `lineage` cannot show that it has the transactions that this copy acknowledged."""
        own = self.lineage
        if own.is_new or own.witness_key != lineage.witness_key:
            return False
        if not lineage.is_term_recorded(own.term, values):
            return True
        is_confirmed_recorded = lineage.is_term_recorded(self.confirmed.position.term, values)
        return not (is_confirmed_recorded or lineage.contains(own.position, values))

    def _replace_values(self, values: dict[str, bytes], update: StoreUpdate | None = None) -> bool:
        """`update` is the difference from the current values, if that is known."""
        leadership, lineage = schema.decode_leadership(values), schema.decode_lineage(values)
        if self._is_unrecorded_in(lineage, values):
            if not self.pending_abandoned_terms:
                self.is_abandoned = self.is_unrecorded = True
            return False
        is_term_valid = leadership == self.leadership or leadership.term > self.leadership.term
        if not (is_term_valid and self._can_change_to(lineage, values)) or lineage.is_partial:
            if not (lineage.contains(self.confirmed.position, values) or self.pending_abandoned_terms):
                term = lineage.identify_term(self.confirmed)
                self.is_abandoned |= any(item.covers(term) for item in lineage.abandoned_terms)
            return False
        if (leadership, lineage) != (self.leadership, self.lineage):
            has_same_key = lineage.witness_key == self.lineage.witness_key
            if self.confirmed != NO_WITNESS and not (
                has_same_key and lineage.contains(self.confirmed.position, values)
            ):
                message = f"{self._context.name} left a history that had acknowledged nothing of its own"
                self._context.report_incident("history_yielded", message)
                self.confirmed = NO_WITNESS
            self.values, self.leadership, self.lineage = values, leadership, lineage
            if update is None:
                self._state_cache = StateCache(values)
            else:
                self._state_cache.apply_update(update.puts, update.deletes)
            self._contained_witnesses = set()
            self.pending_abandoned_terms = tuple(
                term for term in self.pending_abandoned_terms if term not in lineage.abandoned_terms
            )
            self.is_abandoned = self.is_unrecorded = False
            self._review_missing_witness()
            if (coordinator_set := self._decode_coordinators()) != self._context.coordinator_set:
                self._context.set_coordinators(coordinator_set)
                self._on_coordinators_changed()
            self._start_write()
        return True

    def _decode_coordinators(self) -> CoordinatorSet:
        default = self._context.configured_set
        return schema.decode_value(self.values, schema.COORDINATORS_KEY, CoordinatorSet, default)

    def _start_write(self) -> None:
        if self._is_writing:
            return
        context = self._context
        is_rewrite = context.get_time() >= self._rewrite_time
        contents = CopyContents(
            coordinator=context.name,
            coordinator_count=len(context.coordinator_set.voters),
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
        context.disk_lane.submit_function(
            lambda: self._writer.write_contents(contents, is_rewrite), handle_success, handle_error
        )
