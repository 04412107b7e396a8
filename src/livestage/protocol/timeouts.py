"""The durations that workers and coordinators share. No commit's safety depends on them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timeouts:
    tick_s: float = 0.1
    """The period at which every machine checks its deadlines, and a member sends heartbeats."""
    lag_s: float = 0.25
    """The stall that a planned change may add. A member that is further behind its peers is *late*."""
    retry_s: float = 0.5
    """A message without effect, or an operation that failed, is repeated after this long."""
    silence_s: float = 1.0
    """A peer that should be sending, and is not heard for this long, is not live."""
    demotion_s: float = 3.0
    """A node that is silent or behind for this long loses its role."""
    backfill_s: float = 4.0
    """A retention floor that blocks a learner for this long was not raised by a demotion."""
    deadline_margin_s: float = 5.0
    """Nothing optional keeps a draining server during this time before its deadline."""
    max_queue_s: float = 5.0
    """The most that a timeout is extended for messages that are queued behind streams on a saturated link."""
    trend_s: float = 10.0
    """A slowdown or a lack of progress that lasts this long is taken to be permanent."""
    hang_s: float = 20.0
    """One call of model code that runs this long is reported, within P4's 30 s."""
    restart_s: float = 25.0
    """The time in which a restarted server is expected back."""
    absence_s: float = 60.0
    """A server that contributes nothing for this long is replaced."""
    max_backoff_s: float = 600.0
    """The longest that a past failure counts against a server or a stage."""


TIMEOUTS = Timeouts()
OVERDUE_STEP_FACTOR = 3
"""Work that takes this many times as long as a usual step is overdue, however slow the job is."""


def compute_backoff(initial_s: float, failure_count: int, limit_s: float = TIMEOUTS.max_backoff_s) -> float:
    """Return `initial_s`, doubled for each earlier failure, up to `limit_s`."""
    return min(limit_s, initial_s * (1 << min(failure_count, 32)))
