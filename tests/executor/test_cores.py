"""The default `core_count` follows the affinity mask and the cgroup's quota."""

import os
from types import SimpleNamespace

import pytest

from livestage.executor.cores import choose_thread_count, count_usable_cores


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("", {}, 8),
        ("0::/", {"cpu.max": "max 100000"}, 8),
        ("0::/", {"cpu.max": "1600000 100000"}, 8),
        ("0::/", {"cpu.max": "50000 100000"}, 1),
        ("0::/a/b", {"a/b/cpu.max": "350000 100000"}, 3),
        ("0::/a/b", {"a/b/cpu.max": "400000 100000", "a/cpu.max": "100000 50000"}, 2),
        ("2:cpu,cpuacct:/docker/1\n1:memory:/", {"cpu,cpuacct/cpu.cfs_quota_us": "400000"}, 4),
        ("2:cpu,cpuacct:/", {"cpu,cpuacct/cpu.cfs_quota_us": "-1"}, 8),
    ],
)
def test_lowest_limit_applies(tmp_path, monkeypatch, membership, files, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(8)))
    files = files | {"cpu,cpuacct/cpu.cfs_period_us": "100000"}
    contents = {f"sys/fs/cgroup/{name}": text + "\n" for name, text in files.items()}
    for name, text in (contents | {"proc/self/cgroup": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert count_usable_cores(tmp_path) == expected


@pytest.mark.parametrize(
    ("state_mb", "core_count", "expected"), [(15, 8, 1), (100, 8, 2), (1000, 4, 4), (1000, 0, 1)]
)
def test_small_stage_gets_fewer_threads(state_mb, core_count, expected):
    stages = [SimpleNamespace(state_bytes=size * 10**6) for size in (1, state_mb)]
    assert choose_thread_count(SimpleNamespace(stages=stages), core_count) == expected
