"""The one definition of a step, for the leader, workers, replay and `check`.

A stage runs all forward passes in order, then all backward passes in order. The order is part of the
result, because a backward pass may write a buffer, as batch normalization does under activation
checkpointing. The last stage computes the loss at the start of its first backward pass.

A shard is a range of the step's microbatches. Each shard runs in that order, from the parent version.
"""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import UNSET, UnsetType

from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.records import BatchRecord, LossMode, StepPlan, StepSpec

_SLICE_BYTES = 1 << 20
_MAX_SLICES_PER_SHARD = 32
_STATE_BITS_PER_PARAMETER = 96
"""With Adam. The estimate only sizes the slices."""


class StagePass(NamedTuple):
    is_forward: bool
    microbatch: int


def _split_range(length: int, part_count: int, index: int) -> range:
    """Split as `torch.tensor_split` does: the first parts get one more."""
    size, remainder = divmod(length, part_count)
    start = index * size + min(index, remainder)
    return range(start, start + size + (index < remainder))


def get_shard_microbatches(spec: StepSpec, shard: int) -> range:
    """The last shards are empty if the batch has fewer rows than shards."""
    if sizes := spec.full_plan.shard_sizes:
        return range(sum(sizes[:shard]), sum(sizes[: shard + 1]))
    return _split_range(spec.microbatch_count, spec.shard_count, shard)


def get_pass(spec: StepSpec, position: int, shard: int = 0) -> StagePass | None:
    """Return the pass that follows `position` completed ones, or `None` after the last."""
    microbatches = get_shard_microbatches(spec, shard)
    if position >= 2 * len(microbatches):
        return None
    return StagePass(position < len(microbatches), microbatches[position % len(microbatches)])


def iterate_passes(spec: StepSpec, shard: int = 0) -> Iterator[StagePass]:
    """Yield a stage's passes of one shard. A skipped step has none."""
    position = 0
    while (stage_pass := get_pass(spec, position, shard)) is not None:
        yield stage_pass
        position += 1


def get_microbatch_rows(spec: StepSpec, microbatch: int) -> range:
    return _split_range(spec.row_count, spec.microbatch_count, microbatch)


def get_max_microbatch_count(manifest: JobManifest) -> int:
    return (
        manifest.config.microbatch_count if manifest.microbatch_count is UNSET else manifest.microbatch_count
    )


def limit_microbatch_count(count: int, row_count: int, min_microbatch_rows: int | UnsetType) -> int:
    return min(count, row_count // (min_microbatch_rows or 1) or row_count)


def count_layout_microbatches(manifest: JobManifest) -> int:
    """Return the microbatches of a batch that has enough rows."""
    return max(get_max_microbatch_count(manifest), manifest.config.max_shard_count)


def _scale_sizes(sizes: Sequence[int], total: int) -> tuple[int, ...]:
    """Give each shard one microbatch, and the others in proportion. `total` is at most `sum(sizes)`."""
    if (extra_count := total - len(sizes)) <= 0:
        return tuple(int(shard < total) for shard in range(len(sizes)))
    sums = list(itertools.accumulate((size - 1 for size in sizes), initial=0))
    boundaries = (-(-item * extra_count // sums[-1]) for item in sums)
    return tuple(1 + stop - start for start, stop in itertools.pairwise(boundaries))


def create_plan(
    config: JobConfig,
    row_count: int,
    max_microbatch_count: int,
    loss_mode: LossMode,
    state_bytes: int,
    min_microbatch_rows: int | UnsetType = UNSET,
    layout: Sequence[int] = (),
) -> StepPlan:
    """`state_bytes` is the size of the largest stage. `layout` has the shards' relative sizes."""
    microbatch_count = limit_microbatch_count(
        max(max_microbatch_count, config.max_shard_count), row_count, min_microbatch_rows
    )
    shard_count = len(layout) or config.max_shard_count
    shard_bytes = state_bytes * config.gradient_bits // _STATE_BITS_PER_PARAMETER // shard_count
    slice_count = shard_count * min(_MAX_SLICES_PER_SHARD, 1 + shard_bytes // _SLICE_BYTES)
    return StepPlan(
        microbatch_count,
        loss_mode,
        shard_count,
        slice_count if shard_count > 1 else 0,
        config.gradient_bits if shard_count > 1 else 32,
        config.matmul_precision,
        config.boundary_bits,
        update_delay=config.update_delay if shard_count > 1 else 0,
        shard_sizes=_scale_sizes(layout, microbatch_count) if layout else (),
    )


def can_overlap(older: StepSpec, newer: StepSpec) -> bool:
    """Return whether the passes of `newer` may run before `older` is applied."""
    first, second = older.full_plan, newer.full_plan
    return (
        newer.step == older.step + 1
        and first.revision == second.revision
        and all(spec.is_sharded and spec.full_plan.update_delay == 1 for spec in (older, newer))
    )


def plan_step(
    manifest: JobManifest,
    batch: BatchRecord,
    learning_rate_scale: float = 1.0,
    is_skipped: bool = False,
    layout: Sequence[int] = (),
) -> StepSpec:
    """Return the spec of the uncommitted step that trains on `batch`."""
    loss_mode = (
        LossMode.WHOLE_BATCH_IF_JOINABLE if manifest.microbatch_count is UNSET else LossMode.WHOLE_BATCH
    )
    plan = StepPlan(0, loss_mode)
    if batch.row_count and not is_skipped:
        state_bytes = max(stage.state_bytes for stage in manifest.stages)
        count, min_rows = get_max_microbatch_count(manifest), manifest.min_microbatch_rows
        plan = create_plan(manifest.config, batch.row_count, count, loss_mode, state_bytes, min_rows, layout)
    return StepSpec(batch.step, batch.batch_digest, batch.row_count, plan, learning_rate_scale)
