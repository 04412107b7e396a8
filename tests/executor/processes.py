"""Observes processes through /proc."""

import contextlib
import os
import time
from pathlib import Path


def read_stat(pid):
    """Return the fields after the name, or nothing if the process is gone."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return []


def get_state(pid):
    return "".join(read_stat(pid)[:1])


def has_exited(pid):
    return get_state(pid) in ("", "Z")


def list_children(pid):
    return [
        int(name) for name in os.listdir("/proc") if name.isdigit() and read_stat(name)[1:2] == [str(pid)]
    ]


def list_image_files(pid):
    """Return the inodes of the state images that the process has mapped."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {int(line.split()[4]) for line in lines if "livestage-image" in line}


def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    return result
