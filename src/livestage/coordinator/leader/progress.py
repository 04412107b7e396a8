"""What a commit adds to the stored `Progress`."""

from msgspec.structs import replace

from livestage.coordinator.schema import Progress
from livestage.coordinator.spikes import REPORTED_SPIKE_FACTOR
from livestage.protocol.records import CommitRecord


def add_commit(progress: Progress, record: CommitRecord, spike_factor: float | None) -> Progress:
    baseline, next_baseline = progress.spike_baselines
    progress = replace(progress, spike_baselines=(next_baseline, next_baseline))
    if (rollback := record.spec.rollback) is not None:
        rollbacks = (*progress.rollbacks, (rollback.version, record.step))
        return replace(progress, rollbacks=rollbacks, spike_baselines=Progress().spike_baselines)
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
