"""What a commit adds to the stored `Progress`."""

from msgspec.structs import replace

from livestage.coordinator.schema import Progress
from livestage.coordinator.spikes import REPORTED_SPIKE_FACTOR
from livestage.protocol.records import CommitRecord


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


def add_commit(
    progress: Progress, record: CommitRecord, spike_factor: float | None, last_skipped_step: int
) -> Progress:
    baseline, next_baseline = progress.spike_baselines
    progress = replace(progress, spike_baselines=(next_baseline, next_baseline))
    if (rollback := record.spec.rollback) is not None:
        progress = add_rollback(progress, rollback.version, record.step, last_skipped_step)
        return replace(progress, spike_baselines=Progress().spike_baselines)
    if record.spec.is_skipped:
        return progress
    if not record.reduction.is_finite:
        count = progress.non_finite_step_count + 1
        return replace(progress, non_finite_step_count=count, last_non_finite_step=record.step)
    factor = spike_factor or REPORTED_SPIKE_FACTOR
    if record.reduction.exceeds(baseline.get_limit(factor)):
        progress = replace(progress, spike_count=progress.spike_count + 1, last_spike_step=record.step)
    return replace(
        progress, spike_baselines=(next_baseline, next_baseline.add_sample(record.reduction, factor))
    )
