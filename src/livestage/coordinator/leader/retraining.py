"""Queues the logged batches that a committed rollback trains on again.

The producer's stored sequence number says how many are queued, so each leader continues where the last ended.
"""

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.log.reader import ReplicatedLogReader
from livestage.coordinator.schema import Retraining, StoredRollback, StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.errors import LivestageError
from livestage.protocol.origins import RETRAIN_PREFIX
from livestage.storage.log import LogEntry


class Retrainer:
    def __init__(
        self, context: Context, state: StoredState, sequencer: Sequencer, log: ReplicatedLogReader
    ) -> None:
        self._context = context
        self._state = state
        self._sequencer = sequencer
        self._log = log
        self._entries: dict[int, LogEntry] = {}
        """By step, the result of the last read of the log."""
        self._is_reading = False

    def add_retraining(self, draft: Draft, rollback: StoredRollback) -> None:
        """For the transaction that commits `rollback`. It drops an earlier one's remaining batches."""
        retraining = Retraining(f"{RETRAIN_PREFIX}{rollback.step}", 0, rollback.retrained_ranges)
        retraining = replace(
            retraining, previous_sequence=self._sequencer.get_last_sequence(retraining.producer)
        )
        add_settings(draft, self._state, retraining=retraining if retraining.ranges else None)

    def has_unaccepted_batches(self) -> bool:
        retraining = self._state.settings.retraining
        return retraining is not None and self._state.list_retrained_ranges() != retraining.list_ranges(
            self._sequencer.get_last_sequence(retraining.producer)
        )

    def submit_batches(self) -> None:
        """A running job's other producers keep half of the queue, in batches and in bytes."""
        state, retraining = self._state, self._state.settings.retraining
        if retraining is None or state.get_active_rollback() is not None:
            return
        producer, max_count = retraining.producer, self._context.config.max_pending_batches
        if not state.list_retrained_ranges():
            self._entries = {}
            return
        fraction = 0.5 if state.settings.pause_step is None else 1.0
        max_count = max(1, int(fraction * max_count))
        free_bytes = self._sequencer.count_free_bytes(producer, fraction)
        for queued_count in range(self._sequencer.count_queued_batches(producer), max_count):
            if not (ranges := retraining.list_ranges(self._sequencer.get_last_sequence(producer))):
                return
            if (entry := self._entries.get(ranges[0].start)) is None:
                self._read_entries(ranges[0])
                return
            free_bytes -= len(entry.batch)
            if (queued_count and free_bytes < 0) or not self._sequencer.submit_logged_batch(producer, entry):
                return

    def _read_entries(self, steps: range) -> None:
        """After an error, the next tick reads again, since the log repairs and refills itself."""

        def store_entries(result: list[LogEntry] | LivestageError) -> None:
            self._is_reading = False
            if not isinstance(result, LivestageError):
                self._entries = {entry.record.step: entry for entry in result}

        if not self._is_reading:
            self._is_reading = True
            self._log.read_entries(steps.start, steps[-1], store_entries)
