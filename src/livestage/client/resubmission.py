"""Passes a stopped job's remaining batches, and its producers' sequence numbers, to its successor."""

import itertools
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from livestage.client.batch_selection import (
    PlannedBatch,
    describe_steps,
    drop_damaged_batches,
    fill_sequence_gaps,
    list_inherited_steps,
    report_damage,
    select_batches,
    submit_planned_batches,
)
from livestage.client.client import Client
from livestage.client.log_transfer import download_initial_snapshot
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.batches import validate_batch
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


class Resubmission(NamedTuple):
    job: StoppedJob
    snapshot: SnapshotSummary
    batches: list[PlannedBatch]
    are_producers_known: bool
    snapshot_path: Path
    losses: list[str]
    """The damage that the caller has accepted."""
    is_loss_accepted: bool

    def list_submitted_records(self) -> list[BatchRecord]:
        return [batch.record for batch in self.batches if batch.is_submitted]


def plan_resubmission(job: StoppedJob, snapshot: Path, is_loss_accepted: bool = False) -> Resubmission:
    """List the job's batches after the step of `snapshot`. Raise at damage, unless `is_loss_accepted`."""
    summary, losses = _verify_job_snapshot(job, snapshot), list[str]()
    selection = select_batches(job, summary.step, job.find_record)
    if selection.is_base_discarded:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} has step {summary.step}, which a rollback discarded"
        )
    if selection.missing_steps:
        problem = f"no data directory has an intact log entry of {describe_steps(selection.missing_steps)}"
        report_damage(problem, is_loss_accepted, losses)
    batches = drop_damaged_batches(job, selection.batches, is_loss_accepted, losses)
    if are_producers_known := all(record.producer for record, is_submitted in batches if is_submitted):
        batches = fill_sequence_gaps([b for b in batches if b.record.producer], job.get_last_batches())
    else:
        producer, records = _get_substitute_producer(job), [b.record for b in batches if b.is_submitted]
        batches = [
            PlannedBatch(replace(record, producer=producer, sequence=sequence), True)
            for sequence, record in enumerate(records, 1)
        ]
    return Resubmission(job, summary, batches, are_producers_known, snapshot, losses, is_loss_accepted)


def submit_batches(client: Client, plan: Resubmission, on_progress: Callable[[int, int], None]) -> None:
    """Continue an earlier call, if there was one."""
    _check_successor(client, plan)
    job = plan.job
    job_ids = (job.manifest.job_id, *(job.state.predecessor_job_ids if job.state else ()))
    job_ids = job_ids[:MAX_PREDECESSOR_COUNT]
    first_sequences = _find_first_sequences(client, plan, client.get_predecessor_job_ids() == job_ids)
    _drop_invalid_batches(client, plan, first_sequences)
    _check_omitted_batches(client, plan)
    # A feed starts once the job has predecessors, and then compares these numbers with its own.
    sequences = iter(_list_predecessor_sequences(plan).items())
    while part := dict(itertools.islice(sequences, MAX_INHERITED_BATCHES)):
        client.inherit_producers(Inheritance((), predecessor_sequences=part))
    client.inherit_producers(Inheritance(job_ids))
    batches = [b for b in plan.batches if b.record.sequence >= first_sequences[b.record.producer]]
    submit_planned_batches(client, job, batches, on_progress)


def _drop_invalid_batches(client: Client, plan: Resubmission, first_sequences: dict[str, int]) -> None:
    """Raise if the successor's schema rejects a batch that it lacks, unless `plan.is_loss_accepted`."""
    schema, problems = client.get_current_manifest().batch_schema, dict[int, tuple[BatchRecord, str]]()
    last_sequences = {producer: client.get_last_sequence(producer) for producer in first_sequences}
    inherited_steps = set(list_inherited_steps(client, plan.list_submitted_records()))
    for index, (record, is_submitted) in enumerate(plan.batches):
        is_absent = record.sequence > last_sequences[record.producer] or record.step in inherited_steps
        if is_submitted and is_absent:
            try:
                validate_batch(memoryview(plan.job.read_batch(record)), schema)
            except InvalidInputError as error:
                problems[index] = record, str(error)
    if not problems:
        return
    steps = describe_steps([record.step for record, _ in problems.values()])
    problem = f"this job's schema rejects the batches of the old job's {steps} ({problems[min(problems)][1]})"
    if not plan.is_loss_accepted:
        raise InvalidInputError(
            f"{problem}. Let the old job train on them and start a successor from a later export, or pass "
            "--accept-loss to omit them"
        )
    plan.losses.append(problem)
    for index, (record, _) in problems.items():
        plan.batches[index] = PlannedBatch(record, False)


def _check_omitted_batches(client: Client, plan: Resubmission) -> None:
    """The successor takes no batch under a sequence number that an earlier call has passed over."""
    if steps := list_inherited_steps(client, plan.list_submitted_records()):
        problem = f"an earlier `log resubmit` omitted the batches of the old job's {describe_steps(steps)}"
        if not plan.is_loss_accepted:
            raise InvalidInputError(
                f"{problem}, and this job cannot add them. Start another successor from the same snapshot "
                "to train on them, or pass --accept-loss"
            )
        plan.losses.append(problem)
        omitted_steps = set(steps)
        for index, (record, is_submitted) in enumerate(plan.batches):
            plan.batches[index] = PlannedBatch(record, is_submitted and record.step not in omitted_steps)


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
