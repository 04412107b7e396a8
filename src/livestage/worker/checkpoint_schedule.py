"""When a worker writes its next checkpoint: once a restart would repeat too much, by time, bytes or steps."""

from livestage.protocol.job import JobConfig
from livestage.protocol.messages import View
from livestage.protocol.nodes import DEFAULT_RESTART_TIME_S
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.context import StageContext
from livestage.worker.record_store import MIN_RETAINED_BYTES

START_UP_S = 14.0
"""The part of a restart that is left for imports, building the stage and reading the checkpoint."""
MAX_REPLAY_STEPS = 1000
RECORD_BYTES_FACTOR = 2
_OVERDUE_FACTOR = 1.4
_USUAL_PIN_S = 30.0


def estimate_first_step_s(job: JobConfig, shard_count: int, latency_s: float, shard_s: float) -> float:
    """Return the time of the first step after a restart, in which one holder may compute all shards.

    With an update delay they share a round trip, so each further one adds only its compute time, `shard_s`.
    """
    return latency_s + (shard_count - 1) * (shard_s if job.update_delay else latency_s)


def compute_interval_s(
    job: JobConfig, step_replay_s: float, first_step_s: float, restart_time_s: float = DEFAULT_RESTART_TIME_S
) -> float:
    """Return the replay time between checkpoints. A restart also replays the steps after the floor."""
    floor_s = min(job.max_lag_steps * step_replay_s, TIMEOUTS.demotion_s + step_replay_s)
    reserved_s = START_UP_S + floor_s + first_step_s
    return max(TIMEOUTS.demotion_s, restart_time_s - reserved_s)


class CheckpointSchedule:
    def __init__(self, context: StageContext, record_bytes: int) -> None:
        """`record_bytes` is the size of the step records after the newest checkpoint."""
        self._context = context
        self._start_compute_s = context.report.counters.replay_s
        self._start_record_bytes = context.report.counters.record_bytes - record_bytes
        self._interval_scale = context.outbox.random.uniform(0.4, 1.0)
        """A shorter first interval staggers the holders' writes."""

    def start_interval(self, is_staggered: bool) -> None:
        counters = self._context.report.counters
        self._start_compute_s, self._start_record_bytes = counters.replay_s, counters.record_bytes
        if not is_staggered:
            self._interval_scale = 1.0

    def is_due(
        self,
        view: View,
        version: int,
        step_count: int,
        has_pins: bool,
        is_last_shared: bool,
        disk_bytes: float,
    ) -> bool:
        """Return whether to checkpoint `version`, which is `step_count` steps after the last checkpoint.

        A pin postpones that, since each holds an image. So does catching up, which the write would slow.
        With `is_last_shared`, `version` is pinned and no later one fits in memory beside it. The checkpoint
        is then written early, if it would otherwise interrupt the pin within an interval or `_USUAL_PIN_S`.
        `disk_bytes` is the limit of all step records.
        """
        context, counters = self._context, self._context.report.counters
        job, restart_time_s = context.get_job(view.revision), context.config.restart_time_s
        record_bytes = RECORD_BYTES_FACTOR * context.state_bytes * restart_time_s / DEFAULT_RESTART_TIME_S
        byte_limit = min(max(MIN_RETAINED_BYTES, record_bytes), disk_bytes / 2)
        compute_s = counters.replay_s - self._start_compute_s
        # Only its last checkpoint before the promotion bounds a learner's restart. While commits wait for
        # the learner, the head stands still.
        is_time_bounded = view.is_holder or (
            view.head - version <= job.max_lag_steps and len(view.get_other_holders()) >= QUORUM_SIZE
        )
        first_step_s = self._estimate_first_step_s(job, view)
        interval_s = compute_interval_s(job, compute_s / step_count, first_step_s, restart_time_s)
        elapsed = max(
            is_time_bounded * compute_s / interval_s,
            (counters.record_bytes - self._start_record_bytes) / max(1, byte_limit),
            step_count / MAX_REPLAY_STEPS,
        )
        pin_fraction = min(1.0, elapsed * _USUAL_PIN_S / (step_count * view.step_period_s))
        limit = max(1.0, _OVERDUE_FACTOR - 1 + pin_fraction) if has_pins else self._interval_scale
        return elapsed + is_last_shared * pin_fraction >= (limit if view.is_holder else _OVERDUE_FACTOR)

    def _estimate_first_step_s(self, job: JobConfig, view: View) -> float:
        """A holder that has computed no shard assumes that one takes a whole period."""
        specs = [*([view.head_commit.spec] if view.head_commit else ()), *view.pending]
        spec = next((spec for spec in reversed(specs) if not spec.is_skipped), None)
        shard_count = job.max_shard_count if spec is None else spec.shard_count
        shard_s = min(view.step_time_s, view.step_period_s)
        if spec is not None and (speed := self._context.speed_meter.estimate_speed()) is not None:
            shard_s = spec.microbatch_count / shard_count * speed.microbatch_s + speed.piece_s
        return estimate_first_step_s(job, shard_count, view.step_time_s, shard_s)
