"""The cost model of `livestage check`: step time, migration time and disk writes from the stages' costs.

`journal/step-time-prediction.md` has the measurements behind it.
"""

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

from msgspec import Struct

from livestage.protocol.job import JobConfig
from livestage.protocol.quorum import QUORUM_SIZE

if TYPE_CHECKING:
    from livestage.compute.check.profiles import StageCosts

SECONDS_PER_DAY = 86_400
LINK_EFFICIENCY = 0.9
"""The payload's share of a saturated link."""
EXCHANGE_EFFICIENCY = 0.8
"""The share of a gradient exchange during which a link is saturated. Concurrent flows end unevenly."""
STRAGGLER_SLOWDOWN = 0.15
"""The share of compute time that each doubling of the holders adds, since a step waits for the slowest."""
HOP_OVERHEAD_S = 0.001
"""The event loops and the executor call of one pass."""
TRANSPORT_BYTES_PER_S = 600e6
"""The copies, digests and encryption of a payload that do not overlap the wire."""


class Link(Struct, frozen=True):
    mbps: float
    round_trip_s: float

    def estimate_transfer_s(self, size: float) -> float:
        return size * 8 / (self.mbps * 1e6 * LINK_EFFICIENCY)


class Workload(Struct, frozen=True):
    """The steps of a job. `config.microbatch_count` is the count that they have."""

    config: JobConfig
    row_count: int
    batch_bytes: int
    stages: Sequence["StageCosts"]


class FleetEstimate(Struct, frozen=True):
    """The worst stage's figures, on servers like this host."""

    step_s: float
    """The time between commits when batches are queued."""
    period_s: float
    migration_s: float | None
    """`None` if training leaves no link or compute time, so that the leader must delay steps."""
    disk_bytes_per_day: int


def estimate_step_s(workload: Workload, link: Link) -> float:
    """The vote, the commit and the total's way to the last stage overlap the next step."""
    config = workload.config
    factor = 1 + STRAGGLER_SLOWDOWN * math.log2(
        len(workload.stages) * config.leading_holder_count / QUORUM_SIZE
    )
    stages = [stage.scale_durations(factor) for stage in workload.stages]
    count = -(-config.microbatch_count // config.max_shard_count)
    step_s = (len(stages) - 1) * link.round_trip_s
    for passes in (
        [(stage.forward_s / count, stage.activation_bytes / count) for stage in stages],
        [(stage.backward_s / count, stage.gradient_bytes / count) for stage in stages],
    ):
        # One microbatch crosses every stage and link. The others follow at the slowest one's rate.
        durations_s = [
            compute_s + HOP_OVERHEAD_S + size / TRANSPORT_BYTES_PER_S for compute_s, size in passes
        ]
        durations_s += [link.estimate_transfer_s(size) for _, size in passes]
        step_s += sum(durations_s) + (count - 1) * max(durations_s)
    # A stage finishes its passes earlier than stage 0, and starts the next step later.
    slack_s = delay_s = 0.0
    for stage in stages:
        delay_s = max(delay_s, _estimate_exchange_s(config, stage, link) + stage.update_s - slack_s)
        transfer_s = link.estimate_transfer_s(2 * stage.activation_bytes)
        slack_s += link.round_trip_s + (stage.forward_s + stage.backward_s + transfer_s) / count
    step_s += delay_s
    if config.update_delay:  # Two steps share the pipeline, but not a holder's cores.
        step_s = max(step_s / 2, *(stage.compute_s for stage in stages))
    return max(step_s, link.estimate_transfer_s(max(_list_received_bytes(workload))))


def _compute_exchanged_bytes(config: JobConfig, stage: "StageCosts") -> float:
    """A holder sends and receives the pieces and the sums of all slices but its own."""
    return 2 * stage.sum_bytes * (1 - 1 / config.max_shard_count)


def _estimate_exchange_s(config: JobConfig, stage: "StageCosts", link: Link) -> float:
    if not config.is_sharded:
        return 0.0
    # During the update, the reducers send their sums to the holders that reduce nothing.
    spare_ratio = config.target_holder_count / config.leading_holder_count - 1
    spare_s = max(0, link.estimate_transfer_s(spare_ratio * stage.sum_bytes) - stage.update_s)
    size = _compute_exchanged_bytes(config, stage)
    # Between machines of unequal speeds, the measured transfer adds its whole duration to the compute time.
    transfer_s = max(size / TRANSPORT_BYTES_PER_S, link.estimate_transfer_s(size) / EXCHANGE_EFFICIENCY)
    return stage.pieces_s + stage.sums_s + transfer_s + link.round_trip_s + spare_s


def _list_received_bytes(workload: Workload) -> list[float]:
    stages = workload.stages
    return [
        (stages[index - 1].activation_bytes if index else 0)
        + (stages[index + 1].gradient_bytes if index + 1 < len(stages) else 0)
        + (workload.batch_bytes if index in (0, len(stages) - 1) else 0)
        + _compute_exchanged_bytes(workload.config, stage)
        for index, stage in enumerate(stages)
    ]


def _list_record_bytes(workload: Workload) -> list[float]:
    """The record of a sharded step has the sums."""
    if workload.config.is_sharded:
        return [max(1, stage.sum_bytes) for stage in workload.stages]
    return [max(1, size) for size in _list_received_bytes(workload)]


def estimate_peak_disk_bytes(workload: Workload) -> list[int]:
    """By stage: two checkpoints, the step records that a holder keeps for a learner, and the newest ones."""
    from livestage.worker.record_store import LEARNER_RETENTION_FACTOR, get_retained_bytes

    return [
        2 * stage.state_bytes
        + LEARNER_RETENTION_FACTOR * get_retained_bytes(stage.state_bytes)
        + round((workload.config.max_lag_steps + 1) * record_bytes)
        for stage, record_bytes in zip(workload.stages, _list_record_bytes(workload), strict=True)
    ]


def estimate_fleet(workload: Workload, link: Link, step_period_s: float) -> FleetEstimate:
    from livestage.worker.checkpoint_schedule import (
        MAX_REPLAY_STEPS,
        RECORD_BYTES_FACTOR,
        compute_interval_s,
        estimate_first_step_s,
    )
    from livestage.worker.record_store import MIN_RETAINED_BYTES

    step_s, is_sharded = estimate_step_s(workload, link), workload.config.is_sharded
    period_s = max(step_s, step_period_s)
    config, latency_s = workload.config, (1 + workload.config.update_delay) * step_s
    migrations_s, disk_bytes = [], []
    for stage, record_bytes in zip(workload.stages, _list_record_bytes(workload), strict=True):
        # The replay of a sharded step is only the update.
        replay_s = stage.update_s if is_sharded else stage.compute_s
        # The copy gets the link time that the records leave. Replay then gains on training in its idle time.
        link_share, utilization = link.estimate_transfer_s(record_bytes) / period_s, replay_s / period_s
        if max(link_share, utilization) < 0.999:
            copy_s = link.estimate_transfer_s(stage.state_bytes)
            migrations_s.append(copy_s / (1 - link_share) / (1 - utilization))
        first_step_s = estimate_first_step_s(config, config.max_shard_count, latency_s, stage.compute_s)
        checkpoint_steps = min(
            compute_interval_s(config, replay_s, first_step_s) / replay_s,
            max(MIN_RETAINED_BYTES, RECORD_BYTES_FACTOR * stage.state_bytes) / record_bytes,
            MAX_REPLAY_STEPS,
        )
        disk_bytes.append(
            (record_bytes + stage.state_bytes / max(1, checkpoint_steps)) * SECONDS_PER_DAY / period_s
        )
    migration_s = max(migrations_s) if len(migrations_s) == len(workload.stages) else None
    return FleetEstimate(step_s, period_s, migration_s, round(max(disk_bytes)))
