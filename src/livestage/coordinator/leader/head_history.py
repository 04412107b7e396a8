"""When recent steps were committed, so that lag can be measured in seconds as well as in steps."""

import bisect
import statistics
from collections import deque

HISTORY_DURATION_S = 10.0
STEP_TIME_SAMPLE_COUNT = 9


class HeadHistory:
    def __init__(self, head: int, now_s: float) -> None:
        self._head = head
        self._times_s = [now_s]
        """The commit times of consecutive steps that end at the head."""
        self._step_times_s: deque[float] = deque(maxlen=STEP_TIME_SAMPLE_COUNT)
        self.step_time_s: float | None = None
        """The median time from a step becoming runnable, as the next step, to its commit."""

    def record_commit(self, now_s: float, step_time_s: float) -> None:
        self._head += 1
        self._times_s.append(now_s)
        del self._times_s[: max(0, bisect.bisect_right(self._times_s, now_s - HISTORY_DURATION_S) - 1)]
        self._step_times_s.append(step_time_s)
        self.step_time_s = statistics.median(self._step_times_s)

    def get_head_at(self, time_s: float, default: int) -> int:
        """Return the head at `time_s`, or `default` if that is before this leader's term."""
        index = bisect.bisect_right(self._times_s, time_s)
        return self._head - (len(self._times_s) - index) if index else default
