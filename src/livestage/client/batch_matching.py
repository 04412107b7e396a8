"""Decides which batches of an abandoned history the running job already has.

Two batches are the same if they have the same bytes and producer. A carry-over and a `rollback --retrain`
replace the producer, so their batches can also stand for those of other producers.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from livestage.protocol.records import BatchRecord
from livestage.storage.batch_index import HASH_PREFIX_SIZE, RETRAIN_PREFIX, compute_producer_key

CARRIED_OVER_PRODUCER = "carried-over"
_CARRIED_OVER_KEY = compute_producer_key(CARRIED_OVER_PRODUCER)
_RETRAIN_KEY = compute_producer_key(RETRAIN_PREFIX)


class BatchMatcher:
    def __init__(self, abandoned_batches: Iterable[BatchRecord], common_step: int | None) -> None:
        """`abandoned_batches` includes the skipped and rolled-back ones, which a retraining can repeat."""
        self._common_step = common_step
        self._own_counts: dict[bytes, Counter[bytes]] = {}
        """By digest prefix and producer key, the job's batches that have no match yet."""
        self._own_keys: dict[bytes, set[bytes]] = defaultdict(set)
        self._abandoned_keys: dict[bytes, set[bytes]] = defaultdict(set)
        self._common_batches: set[tuple[bytes, str]] = set()
        """The digest and producer of those from common steps, which the job can have retrained."""
        for record in abandoned_batches:
            if record.step <= (common_step or 0):
                self._common_batches.add((record.batch_digest, record.producer))
            self._own_counts[record.batch_digest[:HASH_PREFIX_SIZE]] = Counter()
            self._abandoned_keys[record.batch_digest].add(compute_producer_key(record.producer))

    def add_own_batch(self, batch_digest: bytes, producer_key: bytes) -> None:
        if (counts := self._own_counts.get(batch_digest[:HASH_PREFIX_SIZE])) is not None:
            counts[producer_key] += 1
            self._own_keys[batch_digest[:HASH_PREFIX_SIZE]].add(producer_key)

    def has_other_producer(self, record: BatchRecord) -> bool:
        """Return whether an own batch has the bytes of `record` and another producer."""
        keys = self._own_keys[record.batch_digest[:HASH_PREFIX_SIZE]]
        return bool(keys - {compute_producer_key(record.producer)})

    def find_unmatched_indexes(self, records: Mapping[int, BatchRecord]) -> set[int]:
        """Each own batch matches once. Carried-over ones come last, so a repeat finds the same matches."""
        unmatched = dict(records)
        for list_keys in (_list_own_key, self._list_original_keys, _list_carried_over_key):
            for index, record in list(unmatched.items()):
                counts = self._own_counts[record.batch_digest[:HASH_PREFIX_SIZE]]
                if (key := next((key for key in list_keys(record) if counts[key]), None)) is not None:
                    counts[key] -= 1
                    del unmatched[index]
        return set(unmatched)

    def _list_original_keys(self, record: BatchRecord) -> list[bytes]:
        """Return the other producers under which the job can have `record`."""
        key, keys = compute_producer_key(record.producer), self._abandoned_keys[record.batch_digest]
        if key not in (_CARRIED_OVER_KEY, _RETRAIN_KEY):
            return [_RETRAIN_KEY] if (record.batch_digest, record.producer) in self._common_batches else []
        if _CARRIED_OVER_KEY in keys or self._common_step is None:  # The first producer is unknown.
            keys = set(self._own_counts[record.batch_digest[:HASH_PREFIX_SIZE]])
        return sorted(keys - {_CARRIED_OVER_KEY})


def _list_own_key(record: BatchRecord) -> list[bytes]:
    return [] if record.producer == CARRIED_OVER_PRODUCER else [compute_producer_key(record.producer)]


def _list_carried_over_key(record: BatchRecord) -> list[bytes]:
    return [_CARRIED_OVER_KEY]
