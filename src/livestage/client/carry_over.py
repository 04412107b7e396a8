"""Submits the batches of abandoned histories that the running job lacks: a set difference of origins."""

import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from livestage.client import batch_import
from livestage.client.api_client import ApiClient
from livestage.client.batch_import import ImportPolicy
from livestage.client.batch_selection import PlannedBatch, Selection, describe_steps, select_batches
from livestage.client.errors import WaitTimeoutError
from livestage.client.job_history import Divergence, read_divergence
from livestage.client.producer_divergence import ProducerDivergence
from livestage.client.session import compute_deadline
from livestage.client.stopped_job import StoppedJob, group_by_history
from livestage.protocol.api import ProducerResponse
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.origins import (
    CARRIED_OVER_PRODUCER,
    ImportedSource,
    create_unique_origin,
    is_import_producer,
)
from livestage.protocol.records import LEADER_PRODUCERS, BatchRecord, CommitRecord
from livestage.protocol.status import ClusterStatus
from livestage.protocol.text import format_names
from livestage.storage.batch_index import BatchKey, compute_producer_key, identify_batch

POLL_INTERVAL_S = 0.05
_EQUAL_BYTES_CAUSE = (
    "have the bytes of batches of this job whose origin is another producer or sequence number, or is not "
    "recorded. The job has them if that data was fed again or carried over, and lacks them if it was meant "
    "to repeat, as in another epoch"
)
_TRIMMED_CAUSE = (
    "may be among this job's trimmed steps, which no live coordinator's batch index has. If no stopped "
    "coordinator has it either, you must decide: the job has the steps before the histories diverged"
)
_OTHER_CURSOR_CAUSE = (
    "may repeat data, since this job has different batches from {names}. A producer continues from this "
    "job's cursor, so if its source still has that data, the job needs none of them"
)


@dataclass
class CarryOverResult:
    batch_count: int = 0
    rolled_back_steps: list[int] = field(default_factory=list)
    """Steps whose updates the job has, and that an abandoned history rolled back."""


class _KeySet:
    def __init__(self, keys: Iterable[BatchKey]) -> None:
        self._keys_by_digest: defaultdict[bytes, set[BatchKey]] = defaultdict(set)
        for key in keys:
            self._keys_by_digest[key.batch_digest].add(key)

    def may_contain(self, key: BatchKey) -> bool:
        """Return whether a member is `key`, or has its bytes while one of the two origins is unknown."""
        keys = self._keys_by_digest.get(key.batch_digest, set())
        return key in keys or any(not (key.is_origin_known and item.is_origin_known) for item in keys)


def carry_over_batches(
    client: ApiClient, data_directories: Sequence[Path], policy: ImportPolicy
) -> CarryOverResult:
    """Steps that an abandoned log has trimmed are no damage, so they are only added to `policy.losses`."""
    job_id, result = client.get_manifest().job_id, CarryOverResult()
    others = [
        StoppedJob(group, len(client.config.coordinators)) for group in group_by_history(data_directories)
    ]
    if policy.submitted_ranges and len(others) > 1:
        raise InvalidInputError(
            f"the data directories have {len(others)} histories, which number their steps differently. Pass "
            "one history at a time with `--submit-unknown FIRST-LAST`"
        )
    for other in others:
        if job_id != other.manifest.job_id:
            raise InvalidInputError(
                f"the data directories have job_id {other.manifest.job_id}, expected {job_id}. "
                "`livestage log resubmit` passes batches to a successor job"
            )
        if (problem := other.find_unknown_queue()) is not None:
            policy.report_damage(problem)
    for other in others:
        _carry_over_history(client, other, policy, result)
    return result


def _carry_over_history(
    client: ApiClient, other: StoppedJob, policy: ImportPolicy, result: CarryOverResult
) -> None:
    """A batch that the running job has skipped or rolled back counts as present, so that decision stands."""
    status, producers = _read_status_and_producers(client, other)
    divergence = read_divergence(client, status.head, other.find_record_hash)
    selection = _select_abandoned_batches(client, other, divergence.common_step, policy)
    own_keys = {row.key for row in divergence.rows} | set(map(identify_batch, selection.discarded_batches))
    kept = {identify_batch(item): item for item in batch_import.list_submitted_records(selection.batches)}
    missing = {key: record for key, record in kept.items() if key not in own_keys}
    unmatched_digests = {key.batch_digest for key in own_keys - kept.keys()}
    cursors = ProducerDivergence(other, selection.batches, producers, divergence.rows)
    overlapping = [record for record in missing.values() if cursors.may_repeat_data(record.origin)]
    names = format_names(sorted({record.origin.producer for record in overlapping}))
    omitted = policy.decide_unknown_batches(
        {
            _EQUAL_BYTES_CAUSE: [
                item for key, item in missing.items() if key.batch_digest in unmatched_digests
            ],
            _TRIMMED_CAUSE: _list_possibly_trimmed(missing.values(), divergence, producers),
            _OTHER_CURSOR_CAUSE.format(names=names): overlapping,
        }
    )
    submitted = set(missing.values()) - omitted
    batches = [PlannedBatch(record, record in submitted) for record, _ in selection.batches]
    batches = batch_import.omit_batches(batches, batch_import.find_damaged_batches(other, batches, policy))
    rejected = batch_import.find_rejected_batches(
        client, other, batch_import.list_submitted_records(batches), policy, "Repeat the other's `update`"
    )
    batches = batch_import.omit_batches(batches, rejected)
    assigned = _assign_sequences(other, batches, producers, cursors.diverged_producers)
    batch_import.submit_planned_batches(client, other, assigned)
    result.batch_count += len(batch_import.list_submitted_records(batches))
    result.rolled_back_steps += _list_rolled_back_steps(selection, _KeySet(kept), divergence, status)


def _read_status_and_producers(
    client: ApiClient, other: StoppedJob
) -> tuple[ClusterStatus, dict[str, ProducerResponse]]:
    """No sequence number is of a step after the head, and that of `carried-over` is the one at the head.

    So whatever an overlapping command submits after the head, this one submits as a repeat or a conflict.
    """
    names = {name for name in other.get_last_batches() if not is_import_producer(name)}
    names = names - LEADER_PRODUCERS | {CARRIED_OVER_PRODUCER}
    while True:
        producers = {name: client.get_producer(name) for name in names}
        status = _wait_for_queued_batches(client)
        if client.get_producer(CARRIED_OVER_PRODUCER) == producers[CARRIED_OVER_PRODUCER]:
            return status, producers


def _wait_for_queued_batches(client: ApiClient) -> ClusterStatus:
    """Return a status whose head includes all accepted batches, since the API lists only committed ones."""
    status, last_step = client.get_status(), None
    deadline = compute_deadline(client.timeout_s)
    while True:
        if last_step is None and not status.retrain_batch_count:
            last_step = status.tail
        if last_step is not None and status.head >= last_step:
            return status
        if time.monotonic() > deadline:
            raise WaitTimeoutError(f"the job must first train on its queued batches. {status.summary}")
        time.sleep(POLL_INTERVAL_S)
        previous_head, status = status.head, client.get_status()
        if status.head > previous_head:
            deadline = compute_deadline(client.timeout_s)


def _select_abandoned_batches(
    client: ApiClient, other: StoppedJob, common_step: int, policy: ImportPolicy
) -> Selection:
    common_steps = range(client.get_log_info().first_step, common_step + 1)

    def find_record(step: int) -> CommitRecord | None:
        return other.find_record(step) or (client.get_commit_record(step) if step in common_steps else None)

    selection = select_batches(other, common_step, find_record)
    if steps := [step for step in selection.missing_steps if step >= other.first_step]:
        policy.report_damage(f"no data directory has an intact log entry of {describe_steps(steps)}")
    if any(step < other.first_step for step in selection.missing_steps):
        policy.losses.append(
            f"the abandoned log is trimmed, and lacks the batches before step {other.first_step}"
        )
    discarded_keys = set(map(identify_batch, selection.discarded_batches))
    selection.batches = [
        batch
        if identify_batch(batch.record) in discarded_keys
        else batch._replace(record=_name_unknown_origin(other, batch.record))
        for batch in selection.batches
    ]
    return selection


def _name_unknown_origin(other: StoppedJob, record: BatchRecord) -> BatchRecord:
    """An earlier release's name, such as `retrain-5#1`, can recur in another history for another batch."""
    if record.origin.is_unique:
        return record
    history_digest = other.find_record_hash(record.step) or other.compute_copy_digest()
    origin = create_unique_origin(history_digest, record.step)
    return replace(record, source=ImportedSource(record.producer, origin))


def _list_possibly_trimmed(
    records: Iterable[BatchRecord], divergence: Divergence, producers: Mapping[str, ProducerResponse]
) -> list[BatchRecord]:
    """The job got a batch either under its origin's sequence number, or as `carried-over`."""
    if divergence.is_complete:
        return []
    carried_key = compute_producer_key(CARRIED_OVER_PRODUCER)
    carried_count = sum(row.producer_key == carried_key for row in divergence.rows)
    return [
        record
        for record in records
        if carried_count < producers[CARRIED_OVER_PRODUCER].last_sequence
        or not identify_batch(record).is_origin_known
        or record.origin.producer not in producers
        or record.origin.sequence <= producers[record.origin.producer].last_sequence
    ]


def _assign_sequences(
    other: StoppedJob,
    batches: Sequence[PlannedBatch],
    producers: Mapping[str, ProducerResponse],
    diverged: set[str],
) -> list[PlannedBatch]:
    """Keep the free numbers, and advance over those that are not submitted, except for `diverged`."""
    names = producers.keys() - diverged - {CARRIED_OVER_PRODUCER}
    last_sequences = {name: producers[name].last_sequence for name in names}
    carried_sequence = producers[CARRIED_OVER_PRODUCER].last_sequence
    assigned = []
    for record, is_submitted in batch_import.fill_sequence_gaps(batches, other.get_last_batches()):
        if record.sequence > last_sequences.get(record.producer, record.sequence):
            assigned.append(PlannedBatch(record, is_submitted))
        elif is_submitted:
            carried_sequence += 1
            assigned.append(PlannedBatch(record.renumber(CARRIED_OVER_PRODUCER, carried_sequence), True))
    return assigned


def _list_rolled_back_steps(
    selection: Selection, kept_keys: _KeySet, divergence: Divergence, status: ClusterStatus
) -> list[int]:
    """Return the steps that apply a batch which the abandoned history applied, and rolled back for good."""
    keys = map(identify_batch, (*selection.discarded_batches, *selection.rolled_back_batches))
    rolled_back_keys = _KeySet(key for key in keys if not kept_keys.may_contain(key))
    updates = {record.step: identify_batch(record) for record in selection.discarded_batches}
    updates |= {row.step: row.key for row in divergence.rows if row.is_update_applied}
    return sorted(
        step
        for step, key in updates.items()
        if rolled_back_keys.may_contain(key) and _is_ancestor_of_head(step, status)
    )


def _is_ancestor_of_head(step: int, status: ClusterStatus) -> bool:
    version = status.head
    for restored_version, rollback_step in reversed(status.rollbacks):
        if step < rollback_step <= version:
            version = restored_version
    return step <= version
