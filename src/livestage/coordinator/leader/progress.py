"""What a commit adds to the stored `Progress`.

A commit must not change a listed step. So a value that it chooses is for the step `pipeline_depth` later, and
the store has one value for each step after the head. The last also applies to all further steps.
"""

from typing import TypeVar

from msgspec.structs import replace

from livestage.coordinator.schema import Progress
from livestage.coordinator.spikes import REPORTED_SPIKE_FACTOR
from livestage.protocol.job import JobConfig
from livestage.protocol.records import CommitRecord

T = TypeVar("T")


def get_pending_value(values: tuple[T, ...], offset: int) -> T:
    """Return the value of step `head + 1 + offset`."""
    return values[min(offset, len(values) - 1)]


def _shift_values(values: tuple[T, ...], new_value: T, job: JobConfig) -> tuple[T, ...]:
    return (*(get_pending_value(values, offset) for offset in range(1, job.pipeline_depth)), new_value)


def add_rollback(progress: Progress, version: int, step: int, last_skipped_step: int) -> Progress:
    return replace(
        progress,
        rollbacks=(*progress.rollbacks, (version, step)),
        last_skipped_steps=progress.last_skipped_steps | {step: max(step, last_skipped_step)},
    )


def count_discarded_steps(progress: Progress, step: int) -> int:
    """Count the steps before `step` that a rollback undid, or committed without an update."""
    version, count = step - 1, 0
    for restored_version, rollback_step in reversed(progress.rollbacks):
        if rollback_step <= version:
            last_step = min(version, progress.last_skipped_steps.get(rollback_step, rollback_step))
            version, count = restored_version, count + last_step - restored_version
    return count


def add_layout(progress: Progress, layout: tuple[int, ...], job: JobConfig) -> Progress:
    """Return the progress after a commit, in which `layout` follows the steps that were listed."""
    return replace(progress, shard_layouts=_shift_values(progress.shard_layouts, layout, job))


def add_commit(progress: Progress, record: CommitRecord, job: JobConfig, last_skipped_step: int) -> Progress:
    baselines = progress.spike_baselines
    progress = replace(progress, spike_baselines=_shift_values(baselines, baselines[-1], job))
    if (rollback := record.spec.rollback) is not None:
        progress = add_rollback(progress, rollback.version, record.step, last_skipped_step)
        return replace(progress, spike_baselines=Progress().spike_baselines)
    if record.spec.is_skipped:
        return progress
    if not record.reduction.is_finite:
        count = progress.non_finite_step_count + 1
        return replace(progress, non_finite_step_count=count, last_non_finite_step=record.step)
    factor = job.spike_factor or REPORTED_SPIKE_FACTOR
    if record.reduction.exceeds(baselines[0].get_limit(factor)):
        progress = replace(progress, spike_count=progress.spike_count + 1, last_spike_step=record.step)
    baseline = baselines[-1].add_sample(record.reduction, factor, job.pipeline_depth)
    return replace(progress, spike_baselines=_shift_values(baselines, baseline, job))
