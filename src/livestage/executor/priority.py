"""The CPU and I/O priority of an executor. journal/giving-way.md has the measurements.

The worker and the template keep theirs. A starved thread of the worker would hold the GIL, and so stop the
heartbeats. A starved template would be replaced as hung. An executor shares no lock with either.
"""

import contextlib
import os
import time
from pathlib import Path

from livestage.storage.io_priority import IDLE_IO_PRIORITY, set_io_priority

MAX_NICENESS = 19
INFERENCE_NICE_INCREMENT = 8
"""With only idle time, a saturated holder never finishes a refresh. See journal/fleet-inference.md."""
_AUTOGROUP_RETRY_INTERVAL_S = 0.02
_AUTOGROUP_ATTEMPT_COUNT = 100


def yield_to_other_processes() -> None:
    """Let the calling thread, and those that it starts, get 1.4% of a contended core and an idle disk."""
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    os.setpriority(os.PRIO_PROCESS, 0, MAX_NICENESS)
    set_io_priority(IDLE_IO_PRIORITY)
    with contextlib.suppress(OSError):  # The kernel can lack autogroups, or /proc can be read-only.
        if Path("/proc/sys/kernel/sched_autogroup_enabled").read_text().strip() == "1":
            _create_idle_autogroup()


def _create_idle_autogroup() -> None:
    """Outside CPU cgroups, the kernel divides a core between sessions, whatever their threads' niceness."""
    os.setsid()
    for _ in range(_AUTOGROUP_ATTEMPT_COUNT):
        with contextlib.suppress(BlockingIOError):  # Without privileges, a host allows ten writes a second.
            Path("/proc/self/autogroup").write_text(str(MAX_NICENESS))
            return
        time.sleep(_AUTOGROUP_RETRY_INTERVAL_S)


def yield_to_training() -> None:
    """Let the calling thread and those that it starts preempt no other, and get 15% beside training."""
    if os.getpriority(os.PRIO_PROCESS, 0) + INFERENCE_NICE_INCREMENT > MAX_NICENESS:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # A fifth of the weight of `MAX_NICENESS`.
    else:
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(INFERENCE_NICE_INCREMENT)
