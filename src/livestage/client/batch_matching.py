"""Decides which batches of an abandoned history the running job already has.

Two batches are the same if they have the same bytes and origin, which is the key of their first producer.
A carry-over that replaces the producer puts the origin into the new name. A `rollback --retrain` does not,
so a retrained batch can have the origin of any rolled-back batch with its bytes.
"""

import copy
import re
from collections import Counter, defaultdict
from collections.abc import Iterable

from livestage.client.batch_selection import PlannedBatch
from livestage.protocol.records import BatchRecord
from livestage.storage.batch_index import HASH_PREFIX_SIZE, RETRAIN_PREFIX, compute_producer_key

CARRIED_OVER_PRODUCER = "carried-over"
"""Without a suffix, the origin is unknown and matches any other. Release 5548648 wrote no suffix."""
_CARRIED_OVER_PATTERN = re.compile(rf"{CARRIED_OVER_PRODUCER}(?:-([0-9a-f]{{16}}))?")
_UNKNOWN_KEY = compute_producer_key(CARRIED_OVER_PRODUCER)
_RETRAIN_KEY = compute_producer_key(RETRAIN_PREFIX)


def is_carried_over(producer: str) -> bool:
    return _CARRIED_OVER_PATTERN.fullmatch(producer) is not None


def compute_origin(producer: str) -> bytes:
    """The queued batches of version 0.1 have an empty `producer`."""
    if (match := _CARRIED_OVER_PATTERN.fullmatch(producer)) and match[1]:
        return bytes.fromhex(match[1])
    return compute_producer_key(producer) if producer else _UNKNOWN_KEY


def format_carried_producer(origin: bytes) -> str:
    return CARRIED_OVER_PRODUCER if origin == _UNKNOWN_KEY else f"{CARRIED_OVER_PRODUCER}-{origin.hex()}"


def compute_carried_key(origin: bytes) -> bytes:
    return compute_producer_key(format_carried_producer(origin))


class BatchMatcher:
    def __init__(
        self, batches: Iterable[PlannedBatch], common_step: int | None, has_missing_steps: bool
    ) -> None:
        """`batches` are the abandoned ones. Those without `is_submitted` are what a retraining can repeat."""
        self._common_step = common_step
        self._has_missing_steps = has_missing_steps
        self._own_counts: dict[bytes, Counter[bytes]] = {}
        """The job's batches, by digest prefix and producer key."""
        self._original_counts: dict[bytes, Counter[bytes]] = defaultdict(Counter)
        """The batches that a retraining can repeat, by digest and origin."""
        self._common_counts: Counter[bytes] = Counter()
        """Those among them from common steps, by digest. The job can have retrained them too."""
        self._common_batches: set[tuple[bytes, bytes]] = set()
        """The digest and origin of the batches from common steps that a rollback has restored."""
        self._carried_retrainings: set[tuple[bytes, str, int]] = set()
        """The digest, producer and sequence number of the retrained batches that 5548648 carried over."""
        self.assumed_batches: set[BatchRecord] = set()
        """Those that `find_unmatched_batches` last matched although one of the two origins is unknown."""
        for record, is_submitted in batches:
            digest, origin = record.batch_digest, compute_origin(record.producer)
            self._own_counts[digest[:HASH_PREFIX_SIZE]] = Counter()
            is_common = record.step <= (common_step or 0)
            if is_submitted and is_common:
                self._common_batches.add((digest, origin))
            elif not is_submitted and origin != _RETRAIN_KEY:
                self._original_counts[digest][origin] += 1
                self._common_counts[digest] += is_common

    def add_own_batch(self, batch_digest: bytes, producer_key: bytes) -> None:
        if (counts := self._own_counts.get(batch_digest[:HASH_PREFIX_SIZE])) is not None:
            counts[producer_key] += 1

    def add_carried_retraining(self, batch_digest: bytes, producer: str, sequence: int) -> None:
        """Mark an own batch as retrained by another history, so that the job can lack its original."""
        self._carried_retrainings.add((batch_digest, producer, sequence))

    def has_other_producer(self, record: BatchRecord) -> bool:
        """Return whether an own batch has the bytes of `record` and another origin."""
        origin = compute_origin(record.producer)
        return bool(self._get_own_keys(record) - {origin, compute_carried_key(origin)})

    def find_unmatched_batches(self, records: Iterable[BatchRecord]) -> dict[BatchRecord, bytes]:
        """Return the origin of each of `records` that the job lacks. Each own batch matches once."""
        unmatched = dict.fromkeys(records)
        all_records = set(unmatched)
        free_counts, limits = copy.deepcopy((self._own_counts, self._original_counts))
        for digest, count in self._common_counts.items():
            limits[digest][_RETRAIN_KEY] = count

        def consume_key(record: BatchRecord, keys: Iterable[bytes]) -> bool:
            counts = free_counts[record.batch_digest[:HASH_PREFIX_SIZE]]
            if (key := next((key for key in keys if counts[key]), None)) is not None:
                counts[key] -= 1
                del unmatched[record]
            return key is not None

        # In this order, a repeat finds a match for each submitted batch.
        for list_keys in (_list_own_key, self._list_retraining_key, _list_carried_key):
            for record in list(unmatched):
                consume_key(record, list_keys(record))
        for record in list(filter(is_retrained, unmatched)):
            for origin in +limits[record.batch_digest]:
                if consume_key(record, [origin, compute_carried_key(origin)]):
                    limits[record.batch_digest][origin] -= 1
                    break
        self.assumed_batches = set(filter(self._is_carried_retraining, all_records - unmatched.keys()))
        for list_keys in (self._list_keys_of_unknown_origin, _list_unknown_key):
            for record in list(unmatched):
                if consume_key(record, list_keys(record)):
                    self.assumed_batches.add(record)
        return {record: self._assign_origin(record, limits[record.batch_digest]) for record in unmatched}

    def _assign_origin(self, record: BatchRecord, limits: Counter[bytes]) -> bytes:
        """A retrained batch consumes an original from `limits`."""
        if not is_retrained(record):
            return compute_origin(record.producer)
        if (origin := next((key for key in +limits if key != _RETRAIN_KEY), None)) is None:
            return _UNKNOWN_KEY if self._has_unknown_origin(record) else _RETRAIN_KEY
        limits[origin] -= 1
        return origin

    def _get_own_keys(self, record: BatchRecord) -> set[bytes]:
        return set(self._own_counts[record.batch_digest[:HASH_PREFIX_SIZE]])

    def _has_unknown_origin(self, record: BatchRecord) -> bool:
        if is_retrained(record):
            origins = self._original_counts[record.batch_digest]
            is_original_lost = self._has_missing_steps and not origins
            return self._common_step is None or _UNKNOWN_KEY in origins or is_original_lost
        return compute_origin(record.producer) == _UNKNOWN_KEY

    def _is_carried_retraining(self, record: BatchRecord) -> bool:
        return (record.batch_digest, record.producer, record.sequence) in self._carried_retrainings

    def _list_retraining_key(self, record: BatchRecord) -> list[bytes]:
        """The original of a retrained batch can also be a common step that both logs have trimmed."""
        if self._is_carried_retraining(record):
            return [_RETRAIN_KEY]
        if is_retrained(record):
            return [] if self._original_counts[record.batch_digest] else [_RETRAIN_KEY]
        is_common = (record.batch_digest, compute_origin(record.producer)) in self._common_batches
        return [_RETRAIN_KEY] if is_common else []

    def _list_keys_of_unknown_origin(self, record: BatchRecord) -> list[bytes]:
        return sorted(self._get_own_keys(record) - {_UNKNOWN_KEY}) if self._has_unknown_origin(record) else []


def is_retrained(record: BatchRecord) -> bool:
    return compute_origin(record.producer) == _RETRAIN_KEY


def _list_own_key(record: BatchRecord) -> list[bytes]:
    return list({compute_origin(record.producer)} - {_UNKNOWN_KEY, _RETRAIN_KEY})


def _list_carried_key(record: BatchRecord) -> list[bytes]:
    return list({compute_carried_key(compute_origin(record.producer))} - {_UNKNOWN_KEY})


def _list_unknown_key(record: BatchRecord) -> list[bytes]:
    return [_UNKNOWN_KEY]
