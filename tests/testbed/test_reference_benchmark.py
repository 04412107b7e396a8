"""`python -m benchmarks.reference` on one host, at a small width."""

import json
import math
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.machines.observation import OBSERVATIONS_FILE, add_observations
from livestage.testbed.checking.history import History

REPOSITORY = Path(__file__).parents[2]


def run_benchmark(directory: Path, options: str) -> subprocess.CompletedProcess[str]:
    rows = (f"{1_700_000_000 + 600 * index},{100 + 50 * math.sin(index / 7):.2f}\n" for index in range(500))
    (directory / "traffic.csv").write_text("time,mbps\n" + "".join(rows))
    paths = [f"--{name}={directory / name}" for name in ("output", "cache-directory", "work-directory")]
    arguments = [f"--data={directory / 'traffic.csv'}", *paths, *options.split()]
    return subprocess.run(
        [sys.executable, "-m", "benchmarks.reference", *arguments],
        cwd=REPOSITORY,
        capture_output=True,
        text=True,
    )


@pytest.mark.cluster
@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_trains_through_a_reclaim_and_a_return(tmp_path: Path) -> None:
    result = run_benchmark(
        tmp_path,
        "--stages 1 --width 32 --workers 3 --cores 1 --job holders_per_stage=2 microbatch_count=2 "
        "--period 0.25 --reclaim 1 --reclaim-at 1 --notice 6 --return-at 8 --duration 10 --export-at 1 "
        "--replay --port 12600",
    )
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads((tmp_path / "output" / "summary.json").read_text())
    assert summary["committed_steps"] == 60
    assert summary["job"]["microbatch_count"] == 2
    assert (summary["drain_s"]["count"], summary["missed_deadlines"]) == (1, 0)
    assert summary["migration_s"]["count"] >= 1
    assert summary["snapshots_match_replay"] == {"export.safetensors": True, "final.safetensors": True}


def test_heartbeat_gap_is_a_fault_only_after_a_crash_or_on_an_isolated_node(tmp_path: Path) -> None:
    heartbeats = [
        {"node": node, "unix_s": time_s, "boot_id": str(node == "crashed" and time_s), "disk": "keep"}
        for node in ("busy", "crashed", "paused")
        for time_s in (1, 5)
    ]
    (tmp_path / OBSERVATIONS_FILE).write_text("\n".join(map(json.dumps, heartbeats)))
    history = History(coordinators=[], warmup_step_count=0, end_s=5)
    add_observations(history, tmp_path, 0.0, ["paused"])
    assert {fault.node: fault.kind for fault in history.faults} == {
        "crashed": "crash",
        "paused": "unreachable",
    }


def test_refuses_a_fleet_that_the_reclaim_leaves_too_small(tmp_path: Path) -> None:
    result = run_benchmark(tmp_path, "--workers 50")
    assert result.returncode == 2
    assert "--workers is 50: --stages 24, --reclaim 6 need 54" in result.stderr
