"""The one definition of a step, for the leader, workers, replay and `check`.

A stage runs all forward passes in order, then all backward passes in order. The order is part of the
result, because a backward pass may write a buffer, as batch normalization does under activation
checkpointing. The last stage computes the loss at the start of its first backward pass.
"""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec import UNSET

from livestage.protocol.job import JobManifest
from livestage.protocol.records import BatchRecord, LossMode, StepPlan, StepSpec


class StagePass(NamedTuple):
    is_forward: bool
    microbatch: int


def count_passes(spec: StepSpec) -> int:
    return 2 * spec.microbatch_count


def get_pass(spec: StepSpec, position: int) -> StagePass | None:
    """Return the pass that follows `position` completed ones, or `None` after the last."""
    if position >= count_passes(spec):
        return None
    return StagePass(position < spec.microbatch_count, position % spec.microbatch_count)


def iterate_passes(spec: StepSpec) -> Iterator[StagePass]:
    """Yield a stage's passes between `begin_step` and `finish_backward`. A skipped step has none."""
    position = 0
    while (stage_pass := get_pass(spec, position)) is not None:
        yield stage_pass
        position += 1


def get_microbatch_rows(spec: StepSpec, microbatch: int) -> range:
    """Split the rows as `torch.tensor_split` does: the first microbatches get one more."""
    size, remainder = divmod(spec.row_count, spec.microbatch_count)
    start = microbatch * size + min(microbatch, remainder)
    return range(start, start + size + (microbatch < remainder))


def get_max_microbatch_count(manifest: JobManifest) -> int:
    return (
        manifest.config.microbatch_count if manifest.microbatch_count is UNSET else manifest.microbatch_count
    )


def plan_step(
    manifest: JobManifest, batch: BatchRecord, learning_rate_scale: float = 1.0, is_skipped: bool = False
) -> StepSpec:
    """Return the spec of the uncommitted step that trains on `batch`."""
    loss_mode = (
        LossMode.WHOLE_BATCH_IF_JOINABLE if manifest.microbatch_count is UNSET else LossMode.WHOLE_BATCH
    )
    plan = StepPlan(0 if is_skipped else min(get_max_microbatch_count(manifest), batch.row_count), loss_mode)
    return StepSpec(batch.step, batch.batch_digest, batch.row_count, plan, learning_rate_scale)
