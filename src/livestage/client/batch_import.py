"""Submits a stopped job's batches to a running job, for `log resubmit` and `history carry-over`."""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from livestage.client.api_client import ApiClient
from livestage.client.batch_selection import PlannedBatch, describe_step_ranges, describe_steps
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.batches import validate_batch
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.inheritance import (
    MAX_INHERITED_CURSORS,
    Inheritance,
    create_inherited_batch,
)
from livestage.protocol.records import LEADER_PRODUCERS, BatchRecord


@dataclass
class ImportPolicy:
    """What the operator has accepted. Anything else that can lose or repeat a batch is refused."""

    is_loss_accepted: bool = False
    submitted_ranges: Sequence[range] | None = None
    """The steps to submit among those of which no disk says whether the job trains on them anyway."""
    losses: list[str] = field(default_factory=list)
    """Why the job may still lack acknowledged batches."""
    skipped_steps: list[int] = field(default_factory=list)
    """The stopped job's steps that `submitted_ranges` has omitted."""

    def report_damage(self, problem: str) -> None:
        if not self.is_loss_accepted:
            raise CorruptDataError(
                f"{problem}. Pass the newest directory of every coordinator, or --accept-loss if they "
                "are gone"
            )
        self.losses.append(problem)

    def report_loss(self, problem: str, remedy: str) -> None:
        if not self.is_loss_accepted:
            raise InvalidInputError(f"{problem}. {remedy}, or pass --accept-loss to omit them")
        self.losses.append(problem)

    def decide_unknown_batches(self, causes: Mapping[str, Sequence[BatchRecord]]) -> set[BatchRecord]:
        """Return the records to omit. Submitting one can repeat it, and omitting one can lose it.

        The refusal has every cause, since the operator's answer applies to all.
        """
        records = sorted(set(itertools.chain(*causes.values())), key=lambda record: record.step)
        if records and self.submitted_ranges is None:
            explanation = ". Also, ".join(
                f"the batches of {describe_step_ranges(item.step for item in items)} {cause}"
                for cause, items in causes.items()
                if items
            )
            raise InvalidInputError(
                f"{explanation}. Pass `--submit-unknown FIRST-LAST` for the steps that this job lacks, or "
                "`--submit-unknown none`"
            )
        ranges = self.submitted_ranges or ()
        omitted = [record for record in records if not any(record.step in steps for steps in ranges)]
        self.skipped_steps += [record.step for record in omitted]
        return set(omitted)


def omit_batches(batches: Iterable[PlannedBatch], omitted: set[BatchRecord]) -> list[PlannedBatch]:
    return [PlannedBatch(record, is_submitted and record not in omitted) for record, is_submitted in batches]


def find_damaged_batches(
    job: StoppedJob, batches: Iterable[PlannedBatch], policy: ImportPolicy
) -> set[BatchRecord]:
    damaged = set()
    for record in list_submitted_records(batches):
        try:
            job.read_batch(record)
        except CorruptDataError as error:
            policy.report_damage(str(error))
            damaged.add(record)
    return damaged


def find_rejected_batches(
    client: ApiClient, job: StoppedJob, records: Iterable[BatchRecord], policy: ImportPolicy, remedy: str
) -> set[BatchRecord]:
    """Return those of `records` that the running job's batch schema rejects."""
    schema, problems = client.get_current_manifest().batch_schema, dict[BatchRecord, str]()
    for record in records:
        try:
            validate_batch(memoryview(job.read_batch(record)), schema)
        except InvalidInputError as error:
            problems[record] = str(error)
    if problems:
        steps, cause = describe_steps([record.step for record in problems]), next(iter(problems.values()))
        policy.report_loss(
            f"this job's schema rejects the batches of the directories' {steps} ({cause})", remedy
        )
    return set(problems)


def list_submitted_records(batches: Iterable[PlannedBatch]) -> list[BatchRecord]:
    return [record for record, is_submitted in batches if is_submitted]


def fill_sequence_gaps(
    batches: Sequence[PlannedBatch], last_batches: Mapping[str, BatchRecord]
) -> list[PlannedBatch]:
    """Add entries so that each producer's numbers are consecutive, and end at its batch in `last_batches`.

    A stopped job has no step for the numbers that it had inherited itself.
    """
    names = {record.producer for record, _ in batches}
    filled = [PlannedBatch(record, False) for name, record in last_batches.items() if name not in names]
    sequences = dict.fromkeys(names, 0)
    for batch in batches:
        producer, sequence = batch.record.producer, batch.record.sequence
        if sequence > sequences[producer] + 1:
            filled.append(PlannedBatch(create_inherited_batch(producer, sequence - 1), False))
        filled.append(batch)
        sequences[producer] = sequence
    filled += [
        PlannedBatch(record, False)
        for name, record in last_batches.items()
        if record.sequence > sequences.get(name, record.sequence)
    ]
    return [batch for batch in filled if batch.record.producer not in LEADER_PRODUCERS]


def submit_planned_batches(
    client: ApiClient,
    job: StoppedJob,
    batches: Sequence[PlannedBatch],
    on_progress: Callable[[int, int], None] = lambda done_count, total_count: None,
) -> None:
    done_count = 0
    for is_submitted, group in itertools.groupby(batches, key=lambda batch: batch.is_submitted):
        records = [batch.record for batch in group]
        for record in records if is_submitted else ():
            _import_batch(client, job, record)
            on_progress(done_count := done_count + 1, len(batches))
        if not is_submitted:
            _advance_producers(client, job, records)
            on_progress(done_count := done_count + len(records), len(batches))


def _import_batch(client: ApiClient, job: StoppedJob, record: BatchRecord) -> None:
    if client.import_batch(job.read_batch(record), record) == 0:
        raise LivestageError(
            f"an overlapping command passed over the sequence number of the directories' step {record.step}. "
            "Repeat this command"
        )


def _advance_producers(client: ApiClient, job: StoppedJob, records: Sequence[BatchRecord]) -> None:
    last_batches = iter({record.producer: record for record in records}.values())
    while part := tuple(itertools.islice(last_batches, MAX_INHERITED_CURSORS)):
        cursors = {item.producer: cursor for item in part if (cursor := job.find_cursor(item)) is not None}
        client.inherit_producers(Inheritance((), part, cursors=cursors))
