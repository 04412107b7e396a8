"""How many cores this process may use, and how many a stage gains from."""

import math
import os
from collections.abc import Iterator
from pathlib import Path

from livestage.protocol.job import JobManifest

MIN_STATE_BYTES_PER_THREAD = 32 << 20
"""A smaller stage loses more to thread hand-offs than it gains."""


def count_usable_cores(root: Path = Path("/")) -> int:
    """Return the size of the affinity mask, or the whole cores of the lowest cgroup quota, if that is less.

    A quota is rounded down, since threads that exceed it are all suspended for the rest of its period.
    """
    return max(1, math.floor(min([len(os.sched_getaffinity(0)), *_iterate_quotas(root)])))


def choose_thread_count(manifest: JobManifest, core_count: int) -> int:
    useful_count = max(stage.state_bytes for stage in manifest.stages) // MIN_STATE_BYTES_PER_THREAD
    return max(1, min(core_count, useful_count))


def _iterate_quotas(root: Path) -> Iterator[float]:
    """Yield the quotas, in cores, of this process's cgroup and its ancestors, in cgroup v2 and v1."""
    for line in _read_text(root / "proc/self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if controllers else ("cpu.max",)
        group = Path(path.lstrip("/"))
        for ancestor in (group, *group.parents):
            directory = root / "sys/fs/cgroup" / controllers / ancestor
            values = " ".join(_read_text(directory / name) for name in names).split()
            if len(values) == 2 and values[0].isdigit():
                yield int(values[0]) / int(values[1])


def _read_text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""
