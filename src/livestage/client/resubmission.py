"""Passes a stopped job's remaining batches, and its producers' sequence numbers, to its successor."""

import itertools
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from livestage.client.client import Client
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import MAX_INHERITED_BATCHES, MAX_PREDECESSOR_COUNT, Inheritance
from livestage.protocol.records import BatchRecord
from livestage.storage.snapshot_check import SnapshotSummary, verify_snapshot


class PlannedBatch(NamedTuple):
    record: BatchRecord
    is_submitted: bool
    """Otherwise it precedes the snapshot or was skipped or rolled back, and only advances its producer."""


class Resubmission(NamedTuple):
    job: StoppedJob
    snapshot: SnapshotSummary
    batches: list[PlannedBatch]
    are_producers_known: bool

    def list_submitted_records(self) -> list[BatchRecord]:
        return [batch.record for batch in self.batches if batch.is_submitted]


def plan_resubmission(job: StoppedJob, snapshot: Path) -> Resubmission:
    """List the job's batches after the step of `snapshot`. Raise unless all are intact."""
    summary = _verify_job_snapshot(job, snapshot)
    batches, version = [], job.head
    for commit in map(job.read_record, range(job.head, summary.step, -1)):
        batches.append(PlannedBatch(commit.batch, commit.step == version and not commit.spec.is_skipped))
        if commit.step == version:
            version = version - 1 if commit.spec.rollback is None else commit.spec.rollback.version
    if version < summary.step:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} has step {summary.step}, which a rollback discarded"
        )
    batches.reverse()
    batches += [PlannedBatch(record, True) for record in job.list_queued_batches()]
    records = [batch.record for batch in batches if batch.is_submitted]
    for record in records:
        job.read_batch(record)
    if not all(record.producer for record in records):
        producer = _get_substitute_producer(job)
        records = [replace(r, producer=producer, sequence=index) for index, r in enumerate(records, 1)]
        return Resubmission(job, summary, [PlannedBatch(record, True) for record in records], False)
    # Each producer starts from the batch before its first remaining one, whose digest is never compared.
    starts = job.get_last_batches() | {
        record.producer: replace(record, sequence=record.sequence - 1, batch_digest=b"")
        for record, _ in reversed(batches)
    }
    inherited = [PlannedBatch(record, False) for record in starts.values() if record.sequence > 0]
    return Resubmission(job, summary, inherited + batches, True)


def submit_batches(client: Client, plan: Resubmission, on_progress: Callable[[int, int], None]) -> None:
    """Continue an earlier call, if there was one."""
    _check_successor(client, plan)
    job = plan.job
    job_ids = (job.manifest.job_id, *(job.state.predecessor_job_ids if job.state else ()))
    job_ids = job_ids[:MAX_PREDECESSOR_COUNT]
    first_sequences = _find_first_sequences(client, plan, client.get_predecessor_job_ids() == job_ids)
    client.inherit_producers(Inheritance(job_ids))
    batches = [b for b in plan.batches if b.record.sequence >= first_sequences[b.record.producer]]
    done_count = 0
    for is_submitted, group in itertools.groupby(batches, key=lambda batch: batch.is_submitted):
        records = (batch.record for batch in group)
        while part := tuple(itertools.islice(records, 1 if is_submitted else MAX_INHERITED_BATCHES)):
            if is_submitted:
                client.submit_batch(job.read_batch(part[0]), part[0].producer, part[0].sequence)
            else:
                client.inherit_producers(Inheritance(job_ids, part))
            done_count += len(part)
            on_progress(done_count, len(batches))


def _get_substitute_producer(job: StoppedJob) -> str:
    return f"job-{job.manifest.job_id}"


def _find_first_sequences(client: Client, plan: Resubmission, is_repeat: bool) -> dict[str, int]:
    """Each producer's last batch is submitted again, so that the leader refuses one that differs."""
    planned: dict[str, list[int]] = {_get_substitute_producer(plan.job): []}
    for record, _ in plan.batches:
        planned.setdefault(record.producer, []).append(record.sequence)
    first_sequences = {}
    for producer, sequences in planned.items():
        last_sequence = client.get_last_sequence(producer)
        first_sequences[producer] = min([last_sequence, *sequences[-1:]])
        can_continue = first_sequences[producer] in sequences and (is_repeat or not plan.are_producers_known)
        if last_sequence > 0 and not can_continue:
            raise InvalidInputError(
                f"producer {producer!r} has already submitted {last_sequence} batches of its own to the "
                "successor: run this command before any producer starts"
            )
    return first_sequences


def _check_successor(client: Client, plan: Resubmission) -> None:
    """A job that started from any other state would miss batches, or train on them twice."""
    manifest = client.get_manifest()
    if manifest.job_id == plan.job.manifest.job_id:
        raise InvalidInputError(
            f"the client configuration is for job {manifest.job_id}, expected its successor"
        )
    if not manifest.is_initial_snapshot(plan.snapshot.state_digests):
        raise InvalidInputError(
            f"job {manifest.job_id} did not start from the snapshot of step {plan.snapshot.step}: "
            f"its initial_snapshot is {manifest.config.initial_snapshot!r}"
        )


def _verify_job_snapshot(job: StoppedJob, snapshot: Path) -> SnapshotSummary:
    summary = verify_snapshot(snapshot)
    if summary.step == 0:
        is_from_job = summary.state_digests == [stage.initial_digest for stage in job.manifest.stages]
    else:
        is_from_job = summary.matches_record(job.read_record(summary.step))
    if not is_from_job:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} is not step {summary.step} of job {job.manifest.job_id}"
        )
    return summary
