"""Finds the batches of an abandoned history whose data a producer with a cursor may give the job anyway."""

from collections import Counter
from collections.abc import Mapping, Sequence

from livestage.client.batch_selection import PlannedBatch
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.api import ProducerResponse
from livestage.protocol.inheritance import InheritedProducer
from livestage.protocol.origins import Origin
from livestage.storage.batch_index import IndexRow, compute_producer_key, identify_batch


class ProducerDivergence:
    """A cursor is opaque, so only two equal ones say anything about the data before them."""

    def __init__(
        self,
        other: StoppedJob,
        batches: Sequence[PlannedBatch],
        producers: Mapping[str, ProducerResponse],
        own_rows: Sequence[IndexRow],
    ) -> None:
        """`batches` and `own_rows` are those of the two histories after their last common step."""
        other_cursors, last_batches = other.state.cursors if other.state else {}, other.get_last_batches()
        self._producers = {
            name: item
            for name, item in producers.items()
            if name in last_batches and (item.cursor is not None or name in other_cursors)
        }
        row_counts = Counter(row.producer_key for row in own_rows)
        self._own_step_counts = {name: row_counts[compute_producer_key(name)] for name in self._producers}
        records = {(record.producer, record.sequence): record for record, _ in batches}
        records |= {(name, record.sequence): record for name, record in last_batches.items()}
        self.diverged_producers: set[str] = set()
        """Those whose cursor in the job is not known to be the other history's at that sequence number."""
        for name, producer in self._producers.items():
            record, has_own_steps = (
                records.get((name, producer.last_sequence)),
                self._own_step_counts[name] > 0,
            )
            if record is None:  # The other history has not reached that number, or it is common or trimmed.
                is_diverged = has_own_steps or producer.last_sequence > last_batches[name].sequence
            elif producer.cursor is None and has_own_steps:
                is_diverged = identify_batch(record) not in {row.key for row in own_rows}
            else:
                is_diverged = other.find_cursor(record) != producer.cursor
            if is_diverged:
                self.diverged_producers.add(name)

    def may_repeat_data(self, origin: Origin) -> bool:
        """Return whether the job, which lacks the batch of `origin`, can get its data in other batches."""
        if (producer := self._producers.get(origin.producer)) is None:
            return False
        inherited = InheritedProducer(producer.inherited_ranges)
        is_free = origin.sequence > producer.last_sequence
        if is_free or not inherited.count_steps(origin.sequence - 1, origin.sequence):
            return origin.producer in self.diverged_producers
        # The job has a step with that number. A common one is this batch, which the other history retrained.
        later_step_count = inherited.count_steps(origin.sequence, producer.last_sequence)
        return later_step_count < self._own_step_counts[origin.producer]
