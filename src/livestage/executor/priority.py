"""The CPU and I/O priority of an executor. journal/giving-way.md has the measurements.

The worker and the template keep theirs. A starved thread of the worker would hold the GIL, and so stop the
heartbeats. A starved template would be replaced as hung. An executor shares no lock with either.

Without privileges, a process cannot raise its priority again. So an executor starts with the worker's,
and lowers it once, when `StepPriority` says that its bounded work has ended.
"""

import contextlib
import functools
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path

from livestage.protocol.messages import View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.storage.io_priority import IDLE_IO_PRIORITY, set_io_priority

MAX_NICENESS = 19
INFERENCE_NICE_INCREMENT = 8
"""With only idle time, a saturated holder never finishes a refresh. See journal/fleet-inference.md."""
INFERENCE_CPU_SHARE = 0.14
"""What that increment gives beside training."""
_AUTOGROUP_RETRY_INTERVAL_S = 0.02
_AUTOGROUP_ATTEMPT_COUNT = 100


def _is_awaited(view: View) -> bool:
    """A leaver is released only after its successor, already a holder, has voted at the head."""
    if not view.is_holder:
        return view.is_urgent or view.drain_time_left_s is not None
    holders = [peer for peer in view.members if peer.is_holder]
    return len(holders) > sum(not peer.is_draining for peer in holders) == QUORUM_SIZE


class StepPriority:
    """Ends the normal priority after the steps that were committed at the first step, and two new ones.

    The first has the lazy imports and the audits, and the second can overlap it. The limit follows the head
    only while commits or a drain wait for the worker, since another catch-up can last forever.
    """

    def __init__(self) -> None:
        self.is_idle = False
        self._last_normal_step = math.inf

    def record_step(self, step: int, view: View) -> None:
        if _is_awaited(view) or self._last_normal_step == math.inf:
            self._last_normal_step = max(step, view.head + 1) + 1
        self.is_idle |= step > self._last_normal_step


@functools.cache
def yield_to_other_processes() -> None:
    """Let this process's threads get 1.4% of a contended core and an idle disk. Later calls do nothing."""
    for thread_id in map(int, os.listdir("/proc/self/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, thread_id, MAX_NICENESS)
            set_io_priority(IDLE_IO_PRIORITY, thread_id)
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


def compute_inference_pause(cpu_s: float, wait_s: float) -> float:
    """Return the pause after which a call has had `INFERENCE_CPU_SHARE` of the time in which it competed."""
    return max(0.0, min(cpu_s, wait_s) * (1 / INFERENCE_CPU_SHARE - 1) - wait_s)


@contextlib.contextmanager
def limit_inference_share() -> Iterator[None]:
    """Two executors with idle priority can each have an autogroup, and those share a core equally."""
    start_cpu_s, start_wait_s = time.thread_time(), _read_core_wait_s()
    yield
    time.sleep(compute_inference_pause(time.thread_time() - start_cpu_s, _read_core_wait_s() - start_wait_s))


def _read_core_wait_s() -> float:
    """Return for how long the calling thread has been runnable without a core."""
    try:
        return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    except OSError:  # The kernel lacks `CONFIG_SCHED_INFO`.
        return 0.0
