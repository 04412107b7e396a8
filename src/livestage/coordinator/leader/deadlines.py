"""The step delay that a drain's deadline requires. See journal/drain-deadlines.md.

The order of priority is: keep the stage, then P4's stall limit, then a stall of `lag_s`, then exports.
"""

from collections.abc import Sequence

from livestage.protocol.catch_up import CatchUpEstimate

MAX_PLANNED_DELAY_S = 4.0
"""P4 allows a stall of 5 s, which includes the change of holders."""
SAFETY_FACTOR = 1.25
MAX_ESTIMATE_ERROR_FACTOR = 4
"""A learner whose work takes this many times the time left cannot arrive, even if no step commits."""
MIN_HANDOFF_S = 3.0
LOAD_BYTES_PER_S = 500e6


def compute_handoff_time(state_bytes: int) -> float:
    """Return the time that no `CatchUpEstimate` includes: to sync and load a copy, promote and release."""
    return MIN_HANDOFF_S + state_bytes / LOAD_BYTES_PER_S


def compute_planned_delay(estimate: CatchUpEstimate, step_time_s: float, time_to_head_s: float) -> float:
    """Return the delay, within P4's limit, with which a learner arrives in `time_to_head_s`."""
    period_s = estimate.compute_step_period(time_to_head_s / SAFETY_FACTOR)
    return min(MAX_PLANNED_DELAY_S, max(0.0, period_s - step_time_s))


def should_hold_head(
    estimates: Sequence[CatchUpEstimate], step_time_s: float, time_left_s: float, handoff_s: float
) -> bool:
    """Return whether to exceed P4's limit for a stage that loses its last holder in `time_left_s`."""
    planned_s = min(
        estimate.compute_time_to_head(step_time_s + MAX_PLANNED_DELAY_S) for estimate in estimates
    )
    # A step that starts now must still commit and be replayed.
    planned_s += step_time_s + min(estimate.replay_step_s for estimate in estimates)
    work_s = min(estimate.work_s for estimate in estimates)
    return planned_s + handoff_s > time_left_s >= work_s / MAX_ESTIMATE_ERROR_FACTOR
