"""When a worker writes its next checkpoint: once a restart would repeat too much, by time, bytes or steps."""

from livestage.protocol.messages import View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.worker.context import StageContext
from livestage.worker.record_store import MIN_RETAINED_BYTES

MAX_REPLAY_S = 14.0
"""The compute time that a restart repeats. The rest of P4's 30 s is for start-up, loading and one step."""
MIN_INTERVAL_S = 5.0
MAX_REPLAY_STEPS = 1000
RECORD_BYTES_FACTOR = 2
_OVERDUE_FACTOR = 1.4


def compute_interval_s(step_compute_s: float, max_lag_steps: int) -> float:
    """Return the compute time between checkpoints. A restart also repeats the steps after the floor."""
    return max(MIN_INTERVAL_S, MAX_REPLAY_S - max_lag_steps * step_compute_s)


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

    def is_due(self, view: View, version: int, step_count: int, has_pins: bool, is_last_shared: bool) -> bool:
        """Return whether to checkpoint `version`, which is `step_count` steps after the last checkpoint.

        A pin postpones that, since each holds an image. So does catching up, which the write would slow.
        With `is_last_shared`, `version` is pinned and no later one fits in memory beside it. The checkpoint
        is then written early, so that the pin has a whole interval before the next one is overdue.
        """
        context, counters = self._context, self._context.report.counters
        max_lag_steps = context.manifest.config.max_lag_steps
        byte_limit = min(
            max(MIN_RETAINED_BYTES, RECORD_BYTES_FACTOR * context.state_bytes), context.spare_disk_bytes / 2
        )
        compute_s = counters.replay_s - self._start_compute_s
        # Only its last checkpoint before the promotion bounds a learner's restart. While commits wait for
        # the learner, the head stands still.
        is_time_bounded = view.is_holder or (
            view.head - version <= max_lag_steps and len(view.get_other_holders()) >= QUORUM_SIZE
        )
        elapsed = max(
            is_time_bounded * compute_s / compute_interval_s(compute_s / step_count, max_lag_steps),
            (counters.record_bytes - self._start_record_bytes) / max(1, byte_limit),
            step_count / MAX_REPLAY_STEPS,
        )
        is_postponed = has_pins or not view.is_holder
        return elapsed + is_last_shared >= (_OVERDUE_FACTOR if is_postponed else self._interval_scale)
