"""Detects an executor that other processes keep from the CPU. See journal/giving-way.md.

The duration of a call cannot show that, since a large batch or a sleeping model is slow on every holder.
"""

import math
import time
from pathlib import Path

from livestage.protocol.timeouts import TIMEOUTS

MIN_CPU_SHARE = 0.1
"""Of one core. An executor with idle priority gets at most 0.03 beside a busy process."""
_PROCESS_CPU_CLOCK = 2


def _read_cpu_time(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | _PROCESS_CPU_CLOCK)  # As `clock_getcpuclockid` encodes it.


def _has_runnable_thread(pid: int) -> bool:
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    return any(path.read_bytes().rpartition(b")")[2].startswith(b" R") for path in paths)


class StarvationMeter:
    def __init__(self) -> None:
        self._last_sample = (0, 0.0, 0.0)
        """The process id, the time and the CPU time."""
        self._start_time = math.inf
        """Since when every sample has found the process waiting for a core."""

    def detect_starvation(self, pid: int, now: float) -> bool:
        """Return whether `pid`, or 0 without a running call, has waited for a core for `TIMEOUTS.lag_s`."""
        (last_pid, last_time, last_cpu_s), is_waiting = self._last_sample, False
        try:
            self._last_sample = _, _, cpu_s = pid, now, _read_cpu_time(pid) if pid else 0.0
            is_slow = 0 < pid == last_pid and cpu_s - last_cpu_s < MIN_CPU_SHARE * (now - last_time)
            is_waiting = is_slow and _has_runnable_thread(pid)
        except OSError:
            pass  # The process or one of its threads has exited.
        self._start_time = min(self._start_time, last_time) if is_waiting else math.inf
        return now - self._start_time >= TIMEOUTS.lag_s
