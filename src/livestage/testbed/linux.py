"""Linux system calls that Python 3.11 does not wrap, and per-process accounting from /proc."""

import contextlib
import os
import resource
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

from msgspec import Struct

from livestage.storage.memory import call_libc

CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
_PR_SET_CHILD_SUBREAPER = 36
_BLOCK_SIZE = 512


def unshare(flags: int) -> None:
    """Move the calling thread into new namespaces. `CLONE_NEWUSER` requires a single-threaded process."""
    call_libc("unshare", flags)


def enter_network_namespace(path: str) -> None:
    """Move the calling thread into the network namespace that `path` refers to."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        call_libc("setns", descriptor, CLONE_NEWNET)
    finally:
        os.close(descriptor)


def adopt_orphans() -> None:
    """Make this process the parent of each descendant whose own parent exits."""
    call_libc("prctl", _PR_SET_CHILD_SUBREAPER, 1)


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


class ResourceUsage(Struct, frozen=True):
    cpu_s: float = 0.0
    disk_write_bytes: int = 0
    peak_memory_bytes: int = 0
    """Peak resident set size, including the pages shared with the fork server."""

    def add(self, other: "ResourceUsage") -> "ResourceUsage":
        """Combine the usage of two consecutive processes."""
        return ResourceUsage(
            self.cpu_s + other.cpu_s,
            self.disk_write_bytes + other.disk_write_bytes,
            max(self.peak_memory_bytes, other.peak_memory_bytes),
        )


def convert_rusage(usage: resource.struct_rusage) -> ResourceUsage:
    return ResourceUsage(
        usage.ru_utime + usage.ru_stime, usage.ru_oublock * _BLOCK_SIZE, usage.ru_maxrss << 10
    )


def list_process_groups() -> dict[int, list[int]]:
    """Return the process ids of each process group."""
    groups = defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            groups[os.getpgid(pid)].append(pid)
    return groups


def read_resource_usage(pids: Collection[int]) -> ResourceUsage:
    """Return the totals of a node's running processes, and of the children that they have waited for.

    The processes share their state images, and the pages from before their fork. So the memory is the
    largest peak of one, plus the anonymous memory of each other one beyond that of the smallest.
    """
    tick_count, write_bytes, sizes_kb = 0, 0, []
    for pid in pids:
        try:
            stat, status, io = (Path(f"/proc/{pid}/{name}").read_text() for name in ("stat", "status", "io"))
        except OSError:
            continue
        values = dict(line.split(":", 1) for line in (status + io).splitlines())
        tick_count += sum(map(int, stat.rpartition(")")[2].split()[11:15]))
        write_bytes += int(values["write_bytes"])
        if "VmHWM" in values:
            sizes_kb.append([int(values[name].split()[0]) for name in ("VmHWM", "RssAnon")])
    (peak_kb, _), *others = sizes_kb = sorted(sizes_kb, reverse=True) or [[0, 0]]
    shared_kb = min(anonymous_kb for _, anonymous_kb in sizes_kb)
    peak_kb += sum(anonymous_kb - shared_kb for _, anonymous_kb in others)
    return ResourceUsage(tick_count / os.sysconf("SC_CLK_TCK"), write_bytes, peak_kb << 10)
