"""Linux system calls that Python 3.11 does not wrap, and per-process accounting from /proc."""

import ctypes
import os
import resource
import signal
from pathlib import Path

from msgspec import Struct

CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
_PR_SET_PDEATHSIG = 1
_BLOCK_SIZE = 512
_LIBC = ctypes.CDLL(None, use_errno=True)


def _call_libc(name: str, *arguments: int) -> None:
    if getattr(_LIBC, name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}: {os.strerror(error_number)}")


def unshare(flags: int) -> None:
    """Move the calling thread into new namespaces. `CLONE_NEWUSER` requires a single-threaded process."""
    _call_libc("unshare", flags)


def enter_network_namespace(path: str) -> None:
    """Move the calling thread into the network namespace that `path` refers to."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        _call_libc("setns", descriptor, CLONE_NEWNET)
    finally:
        os.close(descriptor)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel send SIGKILL to this process when the thread that forked it exits."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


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


def read_resource_usage(pid: int) -> ResourceUsage | None:
    """Return the totals of a running process, or `None` if it has exited."""
    directory = Path(f"/proc/{pid}")
    try:
        stat_fields = (directory / "stat").read_text().rpartition(")")[2].split()
        lines = (directory / "status").read_text().splitlines() + (directory / "io").read_text().splitlines()
    except OSError:
        return None
    values = dict(line.split(":", 1) for line in lines)
    if "VmHWM" not in values:
        return None
    cpu_s = (int(stat_fields[11]) + int(stat_fields[12])) / os.sysconf("SC_CLK_TCK")
    return ResourceUsage(cpu_s, int(values["write_bytes"]), int(values["VmHWM"].split()[0]) << 10)
