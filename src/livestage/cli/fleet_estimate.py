"""The cost model of `livestage check`: step time, migration time and disk writes from a job's profile."""

from typing import TYPE_CHECKING

from msgspec import Struct

if TYPE_CHECKING:
    from livestage.compute.check.job_check import JobProfile

SECONDS_PER_DAY = 86_400


class FleetEstimate(Struct, frozen=True):
    """The worst stage's figures, on servers like this host, without link latency and fsync time."""

    step_s: float
    """The shortest step."""
    period_s: float
    migration_s: float | None
    """`None` if training leaves no link or compute time, so that the leader must delay steps."""
    disk_bytes_per_day: int


def estimate_fleet(
    profile: "JobProfile", link_mbps: float, step_period_s: float, max_lag_steps: int
) -> FleetEstimate:
    from livestage.worker.checkpoint_schedule import MAX_REPLAY_STEPS, RECORD_BYTES_FACTOR, compute_interval_s
    from livestage.worker.record_store import MIN_RETAINED_BYTES

    stages, count = profile.stages, profile.microbatch_count
    bytes_per_s = link_mbps * 1e6 / 8
    received_bytes = [
        (stages[index - 1].activation_bytes if index else 0)
        + (stages[index + 1].gradient_bytes if index + 1 < len(stages) else 0)
        + (profile.batch_bytes if index in (0, len(stages) - 1) else 0)
        for index in range(len(stages))
    ]
    # One microbatch crosses every stage and link twice. The others follow at the slowest one's pace.
    passes_s = [stage.forward_s + stage.backward_s for stage in stages]
    wires_s = [size / bytes_per_s for size in (max(s.activation_bytes, s.gradient_bytes) for s in stages)]
    round_trip_s = sum(passes_s) + sum(s.activation_bytes + s.gradient_bytes for s in stages) / bytes_per_s
    step_s = max(
        (round_trip_s + (count - 1) * max(*passes_s, *wires_s)) / count + max(s.update_s for s in stages),
        max(received_bytes) / bytes_per_s,
    )
    period_s = max(step_s, step_period_s)
    migrations_s, disk_bytes = [], []
    for stage, received in zip(stages, received_bytes, strict=True):
        # The copy gets the link time that training leaves. Replay then gains on training in its idle time.
        link_share, utilization = received / bytes_per_s / period_s, stage.compute_s / period_s
        if max(link_share, utilization) < 0.999:
            migrations_s.append(stage.state_bytes / bytes_per_s / (1 - link_share) / (1 - utilization))
        checkpoint_steps = min(
            compute_interval_s(stage.compute_s, max_lag_steps) / stage.compute_s,
            max(MIN_RETAINED_BYTES, RECORD_BYTES_FACTOR * stage.state_bytes) / received,
            MAX_REPLAY_STEPS,
        )
        disk_bytes.append(
            (received + stage.state_bytes / max(1, checkpoint_steps)) * SECONDS_PER_DAY / period_s
        )
    migration_s = max(migrations_s) if len(migrations_s) == len(stages) else None
    return FleetEstimate(step_s, period_s, migration_s, round(max(disk_bytes)))
