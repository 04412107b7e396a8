"""Decides which batches of a stopped job another job must train on.

`log resubmit` and `history carry-over` both use it. A committed batch counts if its update is part of the
state at the head. An uncommitted one counts unless the job had stored the decision to skip it.
"""

import itertools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from livestage.client.stopped_job import StoppedJob
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.records import EMPTY_BATCH, BatchRecord, CommitRecord, ControlKind

_EMPTY_DIGEST = compute_secure_digest(EMPTY_BATCH)


class PlannedBatch(NamedTuple):
    record: BatchRecord
    """Its `step` is where the stopped job has the batch's bytes."""
    is_submitted: bool
    """Otherwise it only advances its producer's sequence number."""


@dataclass
class Selection:
    """How the stopped job's final state differs from its state at a base step."""

    batches: list[PlannedBatch] = field(default_factory=list)
    discarded_batches: list[BatchRecord] = field(default_factory=list)
    """Those whose updates the base step has, and that a later rollback discarded."""
    rolled_back_batches: list[BatchRecord] = field(default_factory=list)
    """Those after the base step that were applied, and that a rollback discarded."""
    is_base_discarded: bool = False
    missing_steps: list[int] = field(default_factory=list)
    """Those without a commit record, because it is trimmed or damaged."""


def select_batches(
    job: StoppedJob, base_step: int, find_record: Callable[[int], CommitRecord | None]
) -> Selection:
    """Follow the parents of the head and of `base_step`, across rollbacks, until they meet."""
    selection = Selection()
    step = version = job.head
    base_version = base_step
    while step > base_step or version != base_version:
        commit, parent_version = find_record(step), step - 1
        if commit is None:
            selection.missing_steps.append(step)
        else:
            has_update = commit.spec.has_update(commit.reduction)
            if step > base_step or step == version:
                selection.batches.append(PlannedBatch(commit.batch, step == version and has_update))
                if has_update and step != version:
                    selection.rolled_back_batches.append(commit.batch)
            elif step == base_version and has_update:
                selection.discarded_batches.append(commit.batch)
            if commit.spec.rollback is not None:
                parent_version = commit.spec.rollback.version
        if step == version:
            version = parent_version
        elif step == base_version:
            base_version, selection.is_base_discarded = parent_version, True
        step -= 1
    selection.batches.reverse()
    skipped_steps = _list_skipped_queued_steps(job)
    uncommitted = [*job.list_queued_batches(), *_list_retrained_batches(job, find_record, selection)]
    selection.batches += [
        PlannedBatch(record, record.step not in skipped_steps and record.batch_digest != _EMPTY_DIGEST)
        for record in uncommitted
    ]
    return selection


def _list_skipped_queued_steps(job: StoppedJob) -> set[int]:
    """A rollback whose step is not committed has no effect."""
    if job.state is None:
        return set()
    settings = job.state.settings
    steps = {control.step for control in settings.controls if control.kind is ControlKind.SKIP_STEP}
    if settings.rollback is not None and settings.rollback.step <= job.head:
        steps.update(range(settings.rollback.step, settings.last_skipped_step + 1))
    return {step for step in steps if step > job.head}


def _list_retrained_batches(
    job: StoppedJob, find_record: Callable[[int], CommitRecord | None], selection: Selection
) -> list[BatchRecord]:
    """Return the batches of `rollback --retrain` that the leader had yet to queue."""
    if job.state is None or (retraining := job.state.settings.retraining) is None:
        return []
    last_batch = job.get_last_batches().get(retraining.producer)
    last_sequence, records = last_batch.sequence if last_batch else 0, []
    for sequence, step in enumerate(
        itertools.chain(*retraining.list_ranges(last_sequence)), last_sequence + 1
    ):
        if (commit := find_record(step)) is None:
            selection.missing_steps.append(step)
        else:
            records.append(commit.batch.renumber(retraining.producer, sequence))
    return records


def describe_steps(steps: Sequence[int]) -> str:
    if (count := len(set(steps))) == 1:
        return f"step {steps[0]}"
    return f"{count} steps from {min(steps)} to {max(steps)}"


def describe_step_ranges(steps: Iterable[int]) -> str:
    """Unlike `describe_steps`, it shows which steps between the first and the last are omitted."""
    groups = itertools.groupby(enumerate(sorted(set(steps))), lambda item: item[1] - item[0])
    return ", ".join(describe_steps([step for _, step in group]) for _, group in groups)
