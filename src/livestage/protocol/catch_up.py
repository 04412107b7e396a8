"""The one estimate of a learner's time to the head.

The learner chooses between step records and a copy by it. The leader forecasts drains and delays steps by it.
"""

import math

from msgspec import Struct

ASSUMED_LINK_BYTES_PER_S = 125e6
"""The rate of a link that no download has measured."""


class CatchUpEstimate(Struct, frozen=True, array_like=True):
    copy_s: float = 0.0
    """The time to download the chunks that are still missing."""
    lag_steps: int = 0
    """The committed steps to replay after that."""
    replay_step_s: float = 0.0
    """The time to download or to compute one step, whichever is longer."""
    is_measured: bool = True
    """False until a copy has reached the rate of its link. The times then assume a fast link."""

    @property
    def work_s(self) -> float:
        """The time to the head if no further step commits."""
        return self.copy_s + self.lag_steps * self.replay_step_s

    def compute_time_to_head(self, step_period_s: float) -> float:
        """Return the time to a head that advances every `step_period_s`, which can be infinite."""
        gain = 1 - self.replay_step_s / step_period_s
        return self.work_s / gain if gain > 0 else math.inf

    def compute_step_period(self, time_to_head_s: float) -> float:
        """The inverse of `compute_time_to_head`."""
        if time_to_head_s <= self.work_s:
            return math.inf
        return self.replay_step_s / (1 - self.work_s / time_to_head_s)


def estimate_catch_up(
    chunk_bytes: int, lag_steps: int, record_bytes: int, step_compute_s: float, bytes_per_s: float
) -> CatchUpEstimate:
    return CatchUpEstimate(
        chunk_bytes / bytes_per_s, lag_steps, max(step_compute_s, record_bytes / bytes_per_s)
    )
