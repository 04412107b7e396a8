"""Detects that other processes leave an executor with idle priority no CPU time. See journal/late-steps.md.

The duration of a call cannot show that, since a large batch or a sleeping model is slow on every holder.
During a call, the executor's own CPU time shows it. Without one, the idle time of the worker's cores does,
so a spare is measured too, and the measurement takes no CPU time from the other processes.
"""

import contextlib
import os
import time
from collections import deque
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from livestage.protocol.timeouts import TIMEOUTS

MIN_CPU_SHARE = 0.1
"""Of one core. An executor with idle priority gets at most 0.03 beside a busy process."""
FAIR_CPU_SHARE = 0.4
"""Of one core. A process with normal priority gets this much beside a busy one."""
_PROCESS_CPU_CLOCK = 2
_NICE_INDEX, _IDLE_INDEX, _IOWAIT_INDEX, _STEAL_INDEX = 1, 3, 4, 7
"""Among the times of a core in `/proc/stat`."""


class CpuSample(NamedTuple):
    """The CPU times are cumulative, and in seconds."""

    time: float
    cores: frozenset[int] = frozenset()
    """Those that the worker may use."""
    total_s: float = 0.0
    """Of `cores`, as are `idle_s` and `nice_s`. They stay 0 if the kernel does not give them."""
    idle_s: float = 0.0
    nice_s: float = 0.0
    worker_s: float = 0.0
    executor_s: float = 0.0
    pid: int = 0
    """Of the executor, or 0 without one."""
    has_idle_priority: bool = False
    is_waiting: bool = False
    """The executor has a runnable thread, and had under `FAIR_CPU_SHARE` since the previous sample."""


def read_sample(pid: int, is_busy: bool, previous: CpuSample) -> CpuSample:
    """`is_busy` says that the executor `pid` has a call."""
    now, cores = time.monotonic(), frozenset(os.sched_getaffinity(0))
    sample = CpuSample(now, cores, *_read_core_times(cores), time.process_time())
    with contextlib.suppress(OSError):  # The process or one of its threads has exited.
        if pid:
            cpu_s = time.clock_gettime(~pid << 3 | _PROCESS_CPU_CLOCK)  # As `clock_getcpuclockid` encodes it.
            is_slow = cpu_s - previous.executor_s < FAIR_CPU_SHARE * (now - previous.time)
            return sample._replace(
                executor_s=cpu_s,
                pid=pid,
                has_idle_priority=os.sched_getscheduler(pid) == os.SCHED_BATCH,
                is_waiting=is_busy and pid == previous.pid and is_slow and _has_runnable_thread(pid),
            )
    return sample


def _read_core_times(cores: frozenset[int]) -> tuple[float, float, float]:
    """Return the total, idle and nice time of `cores`."""
    names = {b"cpu%d" % core for core in cores}
    total_ticks = idle_ticks = nice_ticks = 0
    with contextlib.suppress(OSError), open("/proc/stat", "rb") as file:
        while (line := file.readline()).startswith(b"cpu"):
            name, _, values = line.partition(b" ")
            if name in names:
                ticks = list(map(int, values.split()))
                total_ticks += sum(ticks[: _STEAL_INDEX + 1])
                idle_ticks += ticks[_IDLE_INDEX] + ticks[_IOWAIT_INDEX]
                nice_ticks += ticks[_NICE_INDEX]
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    return total_ticks / ticks_per_s, idle_ticks / ticks_per_s, nice_ticks / ticks_per_s


def _has_runnable_thread(pid: int) -> bool:
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    return any(path.read_bytes().rpartition(b")")[2].startswith(b" R") for path in paths)


class StarvationMeter:
    """Starvation begins after `TIMEOUTS.lag_s` of evidence, and ends after `TIMEOUTS.retry_s` of it."""

    def __init__(self) -> None:
        self.is_starved = False
        self.wait_share = 0.0
        """The part of the last interval in which the executor waited for a core, to one decimal."""
        self._samples: deque[CpuSample] = deque()
        self._has_share = False
        """The executor has had CPU time since the cores were last idle, as it does in a cgroup of its own."""

    def add_sample(self, sample: CpuSample) -> None:
        samples = self._samples
        if samples and sample.cores != samples[-1].cores:
            samples.clear()
        samples.append(sample)
        window_s = TIMEOUTS.retry_s if self.is_starved else TIMEOUTS.lag_s
        while len(samples) > 2 and sample.time - samples[1].time >= window_s:
            samples.popleft()
        self.wait_share = 0.0
        if sample.is_waiting and len(samples) > 1:
            previous = samples[-2]
            self.wait_share = round(1 - _get_executor_s(previous, sample) / (sample.time - previous.time), 1)
        if sample.time - samples[0].time >= window_s:
            self._judge_samples(list(samples))

    def _judge_samples(self, samples: list[CpuSample]) -> None:
        first, last = samples[0], samples[-1]
        min_s = MIN_CPU_SHARE * (elapsed_s := last.time - first.time)
        executor_s = sum(_get_executor_s(*pair) for pair in pairwise(samples))
        idle_s = last.idle_s - first.idle_s
        if executor_s < min_s and all(sample.is_waiting for sample in samples[1:]):
            self.is_starved, self._has_share = True, False
        elif self.is_starved and not all(_has_cpu_time(*pair) for pair in pairwise(samples)):
            pass
        elif idle_s >= min_s or last.total_s == first.total_s:
            self.is_starved = self._has_share = False
        elif executor_s >= min_s:
            # With normal priority, it would get a share of a busy core too.
            if first.has_idle_priority and last.has_idle_priority:
                self.is_starved, self._has_share = False, True
        elif not self._has_share and last.worker_s - first.worker_s < FAIR_CPU_SHARE * elapsed_s:
            # An executor would share the time of other processes with a low priority.
            self.is_starved |= idle_s + last.nice_s - first.nice_s < min_s


def _has_cpu_time(previous: CpuSample, sample: CpuSample) -> bool:
    available_s = sample.idle_s - previous.idle_s + _get_executor_s(previous, sample)
    return sample.total_s == previous.total_s or available_s >= MIN_CPU_SHARE * (sample.time - previous.time)


def _get_executor_s(previous: CpuSample, sample: CpuSample) -> float:
    return sample.executor_s - (previous.executor_s if previous.pid == sample.pid else 0.0)
