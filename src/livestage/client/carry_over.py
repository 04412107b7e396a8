"""Submits the batches of abandoned histories that the running job lacks."""

import functools
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from livestage.client.api_client import ApiClient
from livestage.client.batch_matching import (
    CARRIED_OVER_PRODUCER,
    BatchMatcher,
    compute_origin,
    format_carried_producer,
    is_carried_over,
    is_retrained,
)
from livestage.client.batch_selection import (
    PlannedBatch,
    Selection,
    describe_steps,
    drop_damaged_batches,
    fill_sequence_gaps,
    list_inherited_steps,
    report_damage,
    select_batches,
    submit_planned_batches,
)
from livestage.client.errors import WaitTimeoutError
from livestage.client.rolled_back_steps import list_rolled_back_steps
from livestage.client.session import compute_deadline
from livestage.client.stopped_job import StoppedJob, group_by_history
from livestage.client.trimmed_steps import iterate_trimmed_steps
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.records import ROLLBACK_PRODUCER, BatchRecord, CommitRecord
from livestage.protocol.status import CommitSummary
from livestage.storage.batch_index import HASH_PREFIX_SIZE, RETRAIN_PREFIX, IndexRow, compute_producer_key

POLL_INTERVAL_S = 0.05

_RecordFinder = Callable[[int], CommitRecord | None]


@dataclass
class CarryOverResult:
    batch_count: int = 0
    losses: list[str] = field(default_factory=list)
    """Why the job may still lack acknowledged batches."""
    rolled_back_steps: list[int] = field(default_factory=list)
    """Steps whose updates the job has, and that an abandoned history rolled back."""
    duplicate_steps: list[int] = field(default_factory=list)
    """Abandoned steps that were submitted, and whose bytes the job also has under another producer."""
    assumed_steps: list[int] = field(default_factory=list)
    """Abandoned steps that were omitted for an equal batch, although a first producer is unknown."""


def carry_over_batches(
    client: ApiClient, data_directories: Sequence[Path], is_loss_accepted: bool = False
) -> CarryOverResult:
    """Damage is refused unless `is_loss_accepted`. Trimmed steps are only listed in the result."""
    job_id, result = client.get_manifest().job_id, CarryOverResult()
    others = [
        StoppedJob(group, len(client.config.coordinators)) for group in group_by_history(data_directories)
    ]
    for other in others:
        if job_id != other.manifest.job_id:
            raise InvalidInputError(
                f"the data directories have job_id {other.manifest.job_id}, expected {job_id}. "
                "`livestage log resubmit` passes batches to a successor job"
            )
        if (problem := other.find_unknown_queue()) is not None:
            report_damage(problem, is_loss_accepted, result.losses)
    for other in others:
        head, last_sequences = _read_head_and_sequences(client, other)
        batches, origins, duplicates = _list_missing_batches(
            client, other, head, last_sequences, is_loss_accepted, result
        )
        batches = drop_damaged_batches(other, batches, is_loss_accepted, result.losses)
        records = [record for record, is_submitted in batches if is_submitted]
        batches = _assign_sequences(other, batches, origins, last_sequences)
        if not all(batch.is_submitted for batch in batches):
            _check_leader_version(client)
        submit_planned_batches(client, other, batches, lambda *_: None)
        _check_batches_have_steps(client, batches)
        result.batch_count += len(records)
        result.duplicate_steps += [record.step for record in records if record in duplicates]
    return result


def _read_head_and_sequences(client: ApiClient, other: StoppedJob) -> tuple[int, Counter[str]]:
    """Return a head, and the last sequence numbers of the producers that a carry-over of `other` can use.

    No number is of a later step, and the `carried-over` ones are exactly those at the head. So whatever an
    overlapping command submits after the head, this one submits as a repeat or a conflict.
    """
    names = set(other.get_last_batches())
    if other.state is not None and other.state.settings.retraining is not None:
        names.add(other.state.settings.retraining.producer)
    origins = map(compute_origin, {CARRIED_OVER_PRODUCER, RETRAIN_PREFIX, *names})
    carried_names = set(map(format_carried_producer, origins))
    names = (names | carried_names) - {ROLLBACK_PRODUCER}
    while True:
        sequences = Counter({name: client.get_last_sequence(name) for name in names})
        head = _wait_for_queued_batches(client)
        if all(client.get_last_sequence(name) == sequences[name] for name in carried_names):
            return head, sequences


def _check_leader_version(client: ApiClient) -> None:
    """The request changes nothing. Release 5548648 refuses any without a predecessor job."""
    try:
        client.inherit_producers(Inheritance(()))
    except InvalidInputError as error:
        raise LivestageError(
            "the leader cannot pass over the sequence numbers of the batches that are not submitted. "
            f"Upgrade the coordinators to this version, and repeat the command ({error})"
        ) from None


def _check_batches_have_steps(client: ApiClient, batches: Sequence[PlannedBatch]) -> None:
    if steps := list_inherited_steps(client, [record for record, is_submitted in batches if is_submitted]):
        raise LivestageError(
            f"an overlapping command passed over the sequence numbers of the abandoned history's "
            f"{describe_steps(steps)}. Repeat this command to submit those batches"
        )


def _wait_for_queued_batches(client: ApiClient) -> int:
    """Return a step up to which all accepted batches are committed, since the API lists no others."""
    status, last_step = client.get_status(), None
    deadline = compute_deadline(client.timeout_s)
    while True:
        if last_step is None and not status.retrain_batch_count:
            last_step = status.tail
        if last_step is not None and status.head >= last_step:
            return status.head
        if time.monotonic() > deadline:
            raise WaitTimeoutError(f"the job must first train on its queued batches. {status.summary}")
        time.sleep(POLL_INTERVAL_S)
        previous_head, status = status.head, client.get_status()
        if status.head > previous_head:
            deadline = compute_deadline(client.timeout_s)


def _find_hash(find_record: _RecordFinder, step: int) -> bytes | None:
    if (record := find_record(step)) is not None:
        return record.compute_hash()
    return None if (record := find_record(step + 1)) is None else record.previous_hash


def _find_common_step(other: StoppedJob, own_steps: range, find_own_record: _RecordFinder) -> int | None:
    """Return the last step of both histories, or `None` if one of the logs is trimmed beyond it."""
    first_step = max(other.first_step, own_steps.start)
    for step in range(min(other.head, own_steps.stop - 1), max(0, first_step - 2), -1):
        record_hash = _find_hash(other.find_record, step)
        if record_hash is not None and record_hash == _find_hash(find_own_record, step):
            return step
    return 0 if first_step == 1 else None


def _find_trimmed_common_step(
    client: ApiClient, other: StoppedJob, own_first: CommitRecord
) -> tuple[int | None, list[IndexRow]]:
    """Like `_find_common_step`, before `own_first`. Also return the steps between the two."""
    rows, is_complete = list[IndexRow](), False
    for row in iterate_trimmed_steps(client, own_first):
        if row.step < other.first_step - 1:
            break
        if (_find_hash(other.find_record, row.step) or b"").startswith(row.record_hash):
            return row.step, rows
        rows.append(row)
        is_complete = row.step == other.first_step == 1
    return (0, rows) if is_complete else (None, [])


def _list_missing_batches(
    client: ApiClient,
    other: StoppedJob,
    head: int,
    last_sequences: Counter[str],
    is_loss_accepted: bool,
    result: CarryOverResult,
) -> tuple[list[PlannedBatch], dict[BatchRecord, bytes], set[BatchRecord]]:
    """Compare the two histories' batches. One that the running job has skipped stays skipped.

    Also return the origins of those that can need renumbering, and those whose bytes the job has under
    another producer.
    """
    own_steps = range(client.get_log_info().first_step, head + 1)

    def find_own_record(step: int) -> CommitRecord | None:
        return client.get_commit_record(step) if step in own_steps else None

    common_step = _find_common_step(other, own_steps, find_own_record)
    own_first, trimmed_rows = find_own_record(own_steps.start), list[IndexRow]()
    if common_step is None and own_first is not None:
        common_step, trimmed_rows = _find_trimmed_common_step(client, other, own_first)
    base_step = common_step or 0

    def find_record(step: int) -> CommitRecord | None:
        return other.find_record(step) or (find_own_record(step) if step <= base_step else None)

    selection = select_batches(other, base_step, find_record)
    if steps := [step for step in selection.missing_steps if step >= other.first_step]:
        report_damage(
            f"no data directory has an intact log entry of {describe_steps(steps)}",
            is_loss_accepted,
            result.losses,
        )
    if any(step < other.first_step for step in selection.missing_steps):
        result.losses.append(
            f"the abandoned log is trimmed, and lacks the batches before step {other.first_step}"
        )

    originals = _list_common_originals(selection, base_step, find_record)
    abandoned_batches = [*(PlannedBatch(record, False) for record in originals), *selection.batches]
    matcher = BatchMatcher(abandoned_batches, common_step, bool(selection.missing_steps))
    for record in selection.discarded_batches:
        matcher.add_own_batch(record.batch_digest, compute_producer_key(record.producer))
    for row in trimmed_rows:
        matcher.add_own_batch(row.batch_digest, row.producer_key)

    @functools.cache
    def find_retrainable_digests(producer: str) -> set[str] | None:
        """Return the batch digests of the steps that the job's rollback in `producer` discarded.

        Return `None` if `producer` names no rollback step, or the log lacks some of those steps.
        """
        suffix = producer.removeprefix(RETRAIN_PREFIX)
        if suffix == producer or not suffix.isdecimal() or int(suffix) < own_steps.start:
            return None
        record = find_own_record(int(suffix)) if int(suffix) <= head else None
        if record is None or record.spec.rollback is None:
            return set()
        if (step := record.spec.rollback.version + 1) < own_steps.start:
            return None
        commits = _iterate_commits(client, step, record.step - 1)
        return {commit.batch_digest for commit in commits if commit.step < record.step}

    def is_foreign_retraining(commit: CommitSummary) -> bool:
        digests = find_retrainable_digests(commit.producer)
        return digests is not None and commit.batch_digest not in digests

    carried_counts, carried_digests = Counter[str](), set[str]()
    own_commits = list(_iterate_commits(client, max(base_step + 1, own_steps.start), head))
    for commit in own_commits:
        digest = bytes.fromhex(commit.batch_digest)
        matcher.add_own_batch(digest, compute_producer_key(commit.producer))
        if is_carried_over(commit.producer):
            carried_counts[commit.producer] += 1
            carried_digests.add(commit.batch_digest)
        elif is_foreign_retraining(commit):
            matcher.add_carried_retraining(digest, commit.producer, commit.sequence)
    result.rolled_back_steps += list_rolled_back_steps(
        selection, find_record, trimmed_rows, own_commits, find_own_record
    )

    first_comparable_step, has_trimmed_carry_over = 0, False
    if common_step is None and own_steps.start > 1:
        # The job's trimmed steps can be common ones, or be those of an earlier carry-over.
        other_last = other.find_record(other.head)
        is_complete = own_first and other_last and own_first.committed_unix_s < other_last.committed_unix_s
        first_comparable_step = own_steps.start if is_complete else other.tail + 1
        has_trimmed_carry_over = not is_complete and any(
            last_sequences[name] > carried_counts[name] for name in filter(is_carried_over, last_sequences)
        )

    def is_taken(record: BatchRecord) -> bool:
        """An earlier release could carry a batch over, and leave its sequence number free."""
        may_be_carried = has_trimmed_carry_over or record.batch_digest.hex() in carried_digests
        return may_be_carried or record.sequence <= last_sequences[record.producer]

    # Without the common step, an equal digest can be that of an earlier batch with the same bytes.
    comparable = dict.fromkeys(
        record
        for record, is_counted in selection.batches
        if is_counted and (common_step is not None or is_taken(record) or _is_renumbered(record))
    )
    origins = matcher.find_unmatched_batches(comparable)
    retrainings = _find_equal_retrainings(filter(is_retrained, origins), trimmed_rows, own_commits)
    # A retraining of the job's own has an earlier step with its bytes. Any other was carried over.
    digests = {_get_digest_prefix(record) for record, has_original in retrainings.items() if not has_original}
    if digests and common_step is not None:
        digests = _remove_common_digests(client, digests, common_step, find_record, own_first)
        for record, has_original in retrainings.items():
            if not has_original and _get_digest_prefix(record) in digests:
                matcher.add_carried_retraining(record.batch_digest, record.producer, record.sequence)
        origins = matcher.find_unmatched_batches(comparable)
    result.assumed_steps += [record.step for record in comparable if record in matcher.assumed_batches]
    batches, unknown_steps = [], []
    for record, is_counted in selection.batches:
        is_missing = is_counted and (record in origins or record not in comparable)
        if is_missing and is_taken(record) and record.step < first_comparable_step:
            is_missing = False
            unknown_steps.append(record.step)
        batches.append(PlannedBatch(record, is_missing))
    if unknown_steps:
        result.losses.append(
            f"the job's log is trimmed to step {own_steps.start}, so it does not show whether it has the "
            f"batches of the abandoned history's {describe_steps(unknown_steps)}"
        )
    duplicates = {record for record, _ in batches if matcher.has_other_producer(record)}
    return batches, origins, duplicates | retrainings.keys()


def _iterate_commits(client: ApiClient, step: int, last_step: int) -> Iterator[CommitSummary]:
    """Yield the commits from `step` to `last_step`, and the later ones of the last response."""
    while step <= last_step:
        yield from (commits := client.get_commits(step))
        step += len(commits)


def _get_digest_prefix(record: BatchRecord) -> bytes:
    return record.batch_digest[:HASH_PREFIX_SIZE]


def _find_equal_retrainings(
    records: Iterable[BatchRecord], trimmed_rows: Sequence[IndexRow], commits: Sequence[CommitSummary]
) -> dict[BatchRecord, bool]:
    """Select the retrained `records` that release 5548648 can have carried over with their producers.

    Each maps to whether an earlier one of the job's steps can be the original of the equal retrained step.
    `trimmed_rows` has the newest step first, and no producer names or sequence numbers.
    """
    retrain_key = compute_producer_key(RETRAIN_PREFIX)
    digests: set[bytes] = set()
    has_original: dict[bytes | tuple[bytes, str, int], bool] = {}
    for row in reversed(trimmed_rows):
        if row.producer_key == retrain_key:
            has_original.setdefault(row.batch_digest, row.batch_digest in digests)
        digests.add(row.batch_digest)
    for commit in commits:
        digest = bytes.fromhex(commit.batch_digest)[:HASH_PREFIX_SIZE]
        if commit.producer.startswith(RETRAIN_PREFIX):
            has_original[digest, commit.producer, commit.sequence] = digest in digests
        digests.add(digest)
    selected = {}
    for record in records:
        digest = _get_digest_prefix(record)
        for key in ((digest, record.producer, record.sequence), digest):
            if key in has_original:
                selected[record] = has_original[key]
    return selected


def _remove_common_digests(
    client: ApiClient,
    digests: set[bytes],
    common_step: int,
    find_record: _RecordFinder,
    own_first: CommitRecord | None,
) -> set[bytes]:
    """Return those of the digest prefixes that no step up to `common_step` has, or none if one is unknown."""
    step, digests = common_step, set(digests)
    while digests and step > 0 and (record := find_record(step)) is not None:
        digests.discard(_get_digest_prefix(record.batch))
        step -= 1
    if digests and step > 0 and own_first is not None:
        for row in iterate_trimmed_steps(client, own_first):
            if row.step == step:
                digests.discard(row.batch_digest)
                step -= 1
    return set() if step else digests


def _list_common_originals(
    selection: Selection, base_step: int, find_record: _RecordFinder
) -> list[BatchRecord]:
    """Return the batches up to `base_step` that the retrained ones of `selection` can repeat.

    The producer of a retraining has the step of its rollback, and it repeats steps after the restored one.
    """
    records = {record for record, _ in selection.batches}

    @functools.cache
    def find_restored_step(producer: str) -> int:
        suffix = producer.removeprefix(RETRAIN_PREFIX)
        commit = find_record(int(suffix)) if suffix.isdecimal() else None
        return commit.spec.rollback.version if commit and commit.spec.rollback else base_step

    restored_steps: dict[bytes, int] = {}  # By digest.

    def add_retrained_batch(record: BatchRecord) -> int:
        previous_step = restored_steps.get(record.batch_digest, base_step)
        restored_steps[record.batch_digest] = min(previous_step, find_restored_step(record.producer))
        return restored_steps[record.batch_digest]

    first_step = min(map(add_retrained_batch, filter(is_retrained, records)), default=base_step)
    originals, step = [], base_step
    while step > first_step:
        commit = find_record(step)
        if commit and step > restored_steps.get(commit.batch.batch_digest, base_step):
            if is_retrained(commit.batch):
                first_step = min(first_step, add_retrained_batch(commit.batch))
            elif commit.batch not in records:
                originals.append(commit.batch)
        step -= 1
    return originals[::-1]


def _is_renumbered(record: BatchRecord) -> bool:
    """Return whether the batch was first acknowledged with another producer."""
    return is_carried_over(record.producer) or is_retrained(record)


def _assign_sequences(
    other: StoppedJob,
    batches: Sequence[PlannedBatch],
    origins: Mapping[BatchRecord, bytes],
    last_sequences: Counter[str],
) -> list[PlannedBatch]:
    """Keep each number that is free, and advance the producers over those that are not submitted.

    A retrained batch is always renumbered. Its original is not submitted, and `BatchMatcher` requires
    the job's log to have the original of each batch with `RETRAIN_PREFIX`.
    """
    batches = fill_sequence_gaps(batches, other.get_last_batches())
    carried_sequences, assigned = last_sequences.copy(), []
    for record, is_submitted in batches:
        is_free = record.sequence > last_sequences[record.producer]
        needs_renumbering = is_submitted and (_is_renumbered(record) or not is_free)
        if needs_renumbering:
            producer = format_carried_producer(origins[record])
            carried_sequences[producer] += 1
            renumbered = replace(record, producer=producer, sequence=carried_sequences[producer])
            assigned.append(PlannedBatch(renumbered, True))
        if is_free and not is_carried_over(record.producer):
            assigned.append(PlannedBatch(record, is_submitted and not needs_renumbering))
    return assigned
