"""Passes a stopped job's remaining batches, and its producers' sequence numbers, to its successor."""

import itertools
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from livestage.client import batch_import
from livestage.client.batch_import import ImportPolicy, omit_batches
from livestage.client.batch_selection import PlannedBatch, describe_steps, select_batches
from livestage.client.client import Client
from livestage.client.log_transfer import download_initial_snapshot
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import (
    MAX_INHERITED_BATCHES,
    MAX_PREDECESSOR_COUNT,
    Inheritance,
    InheritedProducer,
)
from livestage.protocol.records import BatchRecord
from livestage.storage.snapshot_check import SnapshotSummary, verify_snapshot
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader
from livestage.storage.state_layout import TensorKind

_UNNAMED_CAUSE = (
    "were queued by version 0.1, which stored their producers only in the metadata store. Start the old "
    "job's coordinators and store once with this version. If the store is lost, you must decide: the "
    "feed sends its batches again, so it needs none of them"
)


class Resubmission(NamedTuple):
    job: StoppedJob
    snapshot: SnapshotSummary
    batches: list[PlannedBatch]
    snapshot_path: Path
    policy: ImportPolicy

    def list_submitted_records(self) -> list[BatchRecord]:
        return batch_import.list_submitted_records(self.batches)


def plan_resubmission(job: StoppedJob, snapshot: Path, policy: ImportPolicy) -> Resubmission:
    """List the job's batches after the step of `snapshot`."""
    summary = _verify_job_snapshot(job, snapshot)
    selection = select_batches(job, summary.step, job.find_record)
    if selection.is_base_discarded:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} has step {summary.step}, which a rollback discarded"
        )
    if steps := selection.missing_steps:
        policy.report_damage(f"no data directory has an intact log entry of {describe_steps(steps)}")
    damaged = batch_import.find_damaged_batches(job, selection.batches, policy)
    batches = omit_batches(selection.batches, damaged)
    unnamed = [record for record in batch_import.list_submitted_records(batches) if not record.producer]
    skipped = policy.decide_unknown_batches({_UNNAMED_CAUSE: unnamed})
    batches = batch_import.fill_sequence_gaps(
        [b for b in batches if b.record.producer], job.get_last_batches()
    )
    batches += [
        PlannedBatch(replace(record, source=_get_substitute_producer(job), sequence=sequence), True)
        for sequence, record in enumerate((item for item in unnamed if item not in skipped), 1)
    ]
    return Resubmission(job, summary, batches, snapshot, policy)


def submit_batches(client: Client, plan: Resubmission, on_progress: Callable[[int, int], None]) -> None:
    """Continue an earlier call, if there was one. The successor's sequence numbers say what it has."""
    _check_successor(client, plan)
    job = plan.job
    job_ids = (job.manifest.job_id, *(job.state.predecessor_job_ids if job.state else ()))
    job_ids = job_ids[:MAX_PREDECESSOR_COUNT]
    first_sequences = _find_first_sequences(client, plan, client.get_predecessor_job_ids() == job_ids)
    plan.batches[:] = omit_batches(plan.batches, _find_unacceptable_batches(client, plan))
    # A feed starts once the job has predecessors, and then compares these numbers with its own.
    sequences = iter(_list_predecessor_sequences(plan).items())
    while part := dict(itertools.islice(sequences, MAX_INHERITED_BATCHES)):
        client.inherit_producers(Inheritance((), predecessor_sequences=part))
    client.inherit_producers(Inheritance(job_ids))
    batches = [b for b in plan.batches if b.record.sequence >= first_sequences[b.record.producer]]
    batch_import.submit_planned_batches(client, job, batches, on_progress)


def _find_unacceptable_batches(client: Client, plan: Resubmission) -> set[BatchRecord]:
    """The successor takes no batch that its schema rejects, or whose number an earlier call passed over."""
    records = plan.list_submitted_records()
    producers = {name: client.get_producer(name) for name in {record.producer for record in records}}
    passed_over = [
        record
        for record in records
        if any(
            first <= record.sequence <= last for first, last in producers[record.producer].inherited_ranges
        )
    ]
    absent = [record for record in records if record.sequence > producers[record.producer].last_sequence]
    remedy = "Let the old job train on them and start a successor from a later export"
    rejected = batch_import.find_rejected_batches(client, plan.job, passed_over + absent, plan.policy, remedy)
    if steps := [record.step for record in passed_over if record not in rejected]:
        plan.policy.report_loss(
            f"an earlier `log resubmit` omitted the batches of the old job's {describe_steps(steps)}",
            "Start another successor from the same snapshot to train on them",
        )
    return rejected.union(passed_over)


def _list_predecessor_sequences(plan: Resubmission) -> dict[str, tuple[int, ...]]:
    inherited = plan.job.state.inherited_producers if plan.job.state else {}
    return {
        record.producer: (
            record.sequence,
            *inherited.get(record.producer, InheritedProducer()).predecessor_sequences,
        )[:MAX_PREDECESSOR_COUNT]
        for record, _ in plan.batches
    }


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
        can_continue = first_sequences[producer] in sequences and is_repeat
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
    if manifest.is_initial_snapshot(plan.snapshot.state_digests):
        return
    has_only_weights = manifest.config.initial_snapshot is not None and not manifest.initial_snapshot_digests
    export_step = manifest.initial_snapshot_step
    if not (has_only_weights and _has_initial_weights(client, plan.snapshot_path, export_step)):
        raise InvalidInputError(
            f"job {manifest.job_id} did not start from the snapshot of step {plan.snapshot.step}: "
            f"its initial_snapshot is {manifest.config.initial_snapshot!r}"
            + (
                f". `livestage replay --until-step {export_step} --full-state` writes that step"
                if export_step
                else ""
            )
        )


def _has_initial_weights(client: Client, snapshot: Path, export_step: int | UnsetType) -> bool:
    """Compare the weights of `snapshot` that have the same name, shape and dtype in `initial_snapshot`.

    Those can be frozen, or there can be none. With any other weight, `export_step` must match if it is set.
    """
    with tempfile.TemporaryDirectory() as directory:
        download_initial_snapshot(client, initial_path := Path(directory, INITIAL_SNAPSHOT_FILE))
        with SnapshotReader(snapshot) as reader, SnapshotReader(initial_path) as initial_reader:
            equal_count, other_names = 0, set()
            for stage in range(reader.stage_count):
                for entry in reader.get_trailer(stage).layout.entries:
                    if entry.kind is not TensorKind.WEIGHT:
                        continue
                    expected, actual = bytearray(entry.size), bytearray(entry.size)
                    reader.read_tensor(entry, memoryview(expected), stage)
                    try:
                        initial_reader.read_tensor(entry, memoryview(actual))
                    except InvalidInputError:
                        other_names.add(entry.name)  # The successor's model has another parameter shape.
                        continue
                    if actual != expected:
                        return False
                    equal_count += 1
            if other_names and export_step not in (UNSET, reader.step):
                return False
            return equal_count > 0 or not other_names.isdisjoint(initial_reader.tensor_names)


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
