"""Finds the running job's updates from batches that an abandoned history rolled back for good."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

from livestage.client.batch_matching import compute_carried_key, compute_origin, is_retrained
from livestage.client.batch_selection import Selection
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.status import CommitSummary
from livestage.storage.batch_index import HASH_PREFIX_SIZE, RETRAIN_PREFIX, IndexRow, compute_producer_key

_RecordFinder = Callable[[int], CommitRecord | None]
_BatchKey = tuple[bytes, bytes]
"""A digest prefix, and an origin or a producer key."""


def list_rolled_back_steps(
    selection: Selection,
    find_abandoned_record: _RecordFinder,
    trimmed_rows: Sequence[IndexRow],
    own_commits: Sequence[CommitSummary],
    find_own_record: _RecordFinder,
) -> list[int]:
    """`trimmed_rows` and `own_commits` are the job's steps after the base step of `selection`."""
    discarded_counts = Counter(
        map(_identify_batch, _list_discarded_batches(selection, find_abandoned_record))
    )
    if not discarded_counts:
        return []
    own_steps: dict[_BatchKey, list[int]] = defaultdict(list)
    for step, key in _find_own_updates(selection, trimmed_rows, own_commits, find_own_record).items():
        own_steps[key].append(step)
    kept_counts = Counter(_identify_batch(record) for record, is_kept in selection.batches if is_kept)
    steps = []
    for (digest, origin), count in discarded_counts.items():
        candidates = sorted({*own_steps[digest, origin], *own_steps[digest, compute_carried_key(origin)]})
        steps += candidates[kept_counts[digest, origin] :][-count:]
    return sorted(steps)


def _identify_batch(record: BatchRecord) -> _BatchKey:
    return record.batch_digest[:HASH_PREFIX_SIZE], compute_origin(record.producer)


def _list_discarded_batches(selection: Selection, find_record: _RecordFinder) -> list[BatchRecord]:
    """Return those that the abandoned history applied, and then rolled back without retraining them."""
    records, retrained_counts = selection.discarded_batches[::-1], Counter[bytes]()
    for record, is_kept in selection.batches:
        if is_kept:
            retrained_counts[record.batch_digest] += is_retrained(record)
        elif not is_retrained(record):  # Its original counts.
            commit = find_record(record.step)
            records += [record] if commit and commit.spec.has_update(commit.reduction) else []
    discarded = []
    for record in reversed(records):
        retrained_counts[record.batch_digest] -= 1
        if retrained_counts[record.batch_digest] < 0:
            discarded.append(record)
    return discarded


def _find_own_updates(
    selection: Selection,
    rows: Sequence[IndexRow],
    commits: Sequence[CommitSummary],
    find_record: _RecordFinder,
) -> dict[int, _BatchKey]:
    """Return the batches, by step, whose updates the job's head has. A retrained one has its original's key.

    The index does not say whether a step was applied, so each of `rows` counts.
    """
    batches = {record.step: _identify_batch(record) for record in selection.discarded_batches}
    batches |= {row.step: (row.batch_digest, row.producer_key) for row in rows}
    for commit in commits:
        digest = bytes.fromhex(commit.batch_digest)[:HASH_PREFIX_SIZE]
        batches[commit.step] = digest, compute_producer_key(commit.producer)
    original_keys, retrain_key = dict[bytes, bytes](), compute_producer_key(RETRAIN_PREFIX)
    for step, (digest, key) in sorted(batches.items()):
        if key != retrain_key:
            original_keys[digest] = key
        batches[step] = digest, original_keys.get(digest, key)
    version = commits[-1].step if commits else 0
    for commit in reversed(commits):
        if commit.step <= version and not commit.is_update_applied:
            del batches[commit.step]
            full_record = find_record(commit.step)
            if full_record is not None and full_record.spec.rollback is not None:
                version = full_record.spec.rollback.version
                batches = {step: item for step, item in batches.items() if not version < step < commit.step}
    return batches
