"""The testbed's commands, on real processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from livestage.client import Client
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.protocol.config_files import save_config
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.processes import ClusterError
from tests.commands import build_command, read_json, run_command
from tests.support.testbed_job import JOB

pytestmark = pytest.mark.cluster

QUICK = Path(__file__).parents[2] / "examples" / "scenarios" / "quick.toml"
SCENARIO_TIMEOUT_S = 300


@contextlib.contextmanager
def start_command(*arguments, cwd=None):
    command = build_command(*arguments)
    options = {
        "stdout": subprocess.PIPE,
        "stderr": subprocess.STDOUT,
        "text": True,
        "start_new_session": True,
    }
    # A shell starts background jobs with SIGINT ignored, which the command would inherit.
    with subprocess.Popen(["env", "--default-signal=INT", *command], cwd=cwd, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_line(process, text):
    lines = []
    for line in process.stdout:
        if text in line:
            return
        lines.append(line)
    pytest.fail(f"the output has no {text!r}: {''.join(lines)}")


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def list_network_namespaces():
    """Return each live process's network namespace, with its user namespace."""
    namespaces = {}
    for directory in Path("/proc").glob("[0-9]*/ns"):
        with contextlib.suppress(OSError):
            namespaces[directory.parent.name] = [os.readlink(directory / kind) for kind in ("user", "net")]
    return namespaces


def test_churned_undisturbed_and_replayed_weights_are_identical(tmp_path):
    undisturbed_file = tmp_path / "undisturbed.toml"
    undisturbed_file.write_text(QUICK.read_text().partition("[[events]]")[0])
    churned, undisturbed = tmp_path / "churned", tmp_path / "undisturbed"
    with (
        start_command("scenario", "run", QUICK, "--output", churned) as first,
        start_command(
            "scenario", "run", undisturbed_file, "--output", undisturbed, "--store", "sqlite", "--loopback"
        ) as second,
    ):
        for process in (first, second):
            output, _ = process.communicate(timeout=400)
            assert process.returncode == 0, output

    report = json.loads((churned / "report.json").read_text())
    assert (report["outcome"], report["violations"], report["events_not_exercised"]) == ("completes", [], [])
    assert any(
        item["completed"] and item["sent_bytes"] >= item["state_bytes"] for item in report["migrations"]
    )
    assert report["stage_state_bytes"] == pytest.approx(2e6, rel=0.1)
    assert report["activation_bytes"] == pytest.approx(4e4, rel=0.1)
    assert report["term_changes"]
    commits = read_lines(churned / "commits.jsonl")
    assert [commit["step"] for commit in commits] == list(range(1, 51))
    assert [commit["due_s"] for commit in commits[10:]] == [index / 2 for index in range(40)]
    events = read_lines(churned / "events.jsonl")
    assert [list(event["roles"].values()) for event in events if event["action"] == "kill"] == [
        ["owner:1"],
        ["leader"],
    ]
    page = (churned / "report.html").read_text()
    assert "<svg" in page and "src=" not in page and 'href="http' not in page

    replayed = tmp_path / "replayed.safetensors"
    run_command("replay", churned / "log", "--output", replayed)
    final = churned / "final.safetensors"
    assert final.read_bytes() == (undisturbed / "final.safetensors").read_bytes() == replayed.read_bytes()

    (export,) = (churned / "exports").iterdir()
    shutil.copyfile(final, export)
    violations = read_json("scenario", "check", churned, exit_code=1)
    assert [violation["promise"] for violation in violations] == ["P3"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_process_or_namespace(tmp_path, signal_number):
    with start_command("scenario", "run", QUICK, "--output", tmp_path) as process:
        wait_for_line(process, "Warming up")
        user_namespace, _ = list_network_namespaces()[str(process.pid)]

        def list_own_namespaces():
            return {net for user, net in list_network_namespaces().values() if user == user_namespace}

        assert len(list_own_namespaces()) == 1 + 3 + 8
        os.killpg(process.pid, signal_number)
        assert process.wait(60) != 0
        deadline = time.monotonic() + (10 if signal_number == signal.SIGKILL else 0)
        while list_own_namespaces() and time.monotonic() < deadline:
            time.sleep(0.05)
        assert not list_own_namespaces()


def test_cluster_up_continues_the_job_in_its_directory(tmp_path):
    save_config(tmp_path / "job.toml", JOB)
    batches = iterate_batches(JOB, None, 0)
    for step in (1, 2):
        with start_command("cluster", "up", "job.toml", "--workers", 1 + step, cwd=tmp_path) as process:
            wait_for_line(process, "is ready")
            with Client.from_file(tmp_path / "livestage-cluster/operator/client.toml") as client:
                assert client.submit_batch(next(batches), "test", step) == step
                assert client.wait_for_commit(step, 60).sequence == step
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 0

    save_config(tmp_path / "job.toml", create_forecaster_job(stage_count=1, holders_per_stage=2, seed=5))
    result = run_command(
        "cluster",
        "up",
        tmp_path / "job.toml",
        "--workers",
        2,
        "--directory",
        tmp_path / "livestage-cluster",
        exit_code=1,
    )
    assert "seed = 5" in result.stderr


def test_only_an_unexpected_exit_is_reported(tmp_path):
    with (
        pytest.raises(ClusterError, match="server-1 exited unexpectedly"),
        LocalCluster(tmp_path, JOB, 3) as cluster,
    ):
        cluster.wait_for_holders()
        cluster.kill_node("server-0")
        cluster.check_processes()
        os.kill(cluster.get_pid("server-1"), signal.SIGKILL)
        cluster.wait_until(lambda: False)


def test_cluster_up_starts_from_an_initial_snapshot(tmp_path):
    import torch
    from safetensors.torch import load_file, save_file

    from livestage.compute.manifest import build_manifest, create_initial_image
    from livestage.storage.snapshots import write_snapshot

    path = tmp_path / "initial.safetensors"
    write_snapshot(path, 0, [create_initial_image(build_manifest(JOB), 0)])
    weights = {name: tensor + 1 for name, tensor in load_file(path).items()}
    save_file(weights, tmp_path / "shifted.safetensors")
    save_config(tmp_path / "job.toml", replace(JOB, initial_snapshot="shifted.safetensors"))
    with start_command("cluster", "up", "job.toml", "--workers", 2, cwd=tmp_path) as process:
        wait_for_line(process, "is ready")
        with Client.from_file(tmp_path / "livestage-cluster/operator/client.toml") as client:
            assert client.export_snapshot(tmp_path / "export.safetensors") == 0
    torch.testing.assert_close(load_file(tmp_path / "export.safetensors"), weights, rtol=0, atol=0)


FAULT_SCENARIO = """
name = "faults"
duration_s = 19
job = {stage_count = 2, stage_state_mb = 100, activation_mb = 2, step_period_s = 0.5, holders_per_stage = 3}
fleet = {server_count = 10, zone_count = 5, coordinator_count = 1, scale = 100}
expect = {outcome = "halts_then_resumes"}
events = [
    {at_s = 0.1, action = "leave", select = "holders:0", count = 2, notice_s = 0.3, label = "late"},
    {at_s = 0.2, action = "pause", select = "migration_target", count = 1, duration_s = 1},
    {at_s = 0.2, action = "start", select = "all"},
    {at_s = 1, action = "throttle_cpu", select = "owner:1", cpu_share = 0.5, duration_s = 2},
    {at_s = 2, action = "set_link", select = "zone:1", link_mbps = 500, duration_s = 1},
    {at_s = 5, action = "start", select = "label:late", count = 1, disk = "corrupt"},
    {at_s = 6, action = "start", select = "label:late", disk = "stale"},
    {at_s = 7, action = "partition", select = "owner:1", duration_s = 1},
    {at_s = 11.1, action = "kill", select = "holders:1", label = "lost"},
    {at_s = 16, action = "start", select = "label:lost"},
]
"""


def test_faults_are_injected_and_a_lost_stage_halts_the_job(tmp_path):
    (tmp_path / "faults.toml").write_text(FAULT_SCENARIO)
    run_command(
        "scenario",
        "run",
        tmp_path / "faults.toml",
        "--output",
        tmp_path,
        "--store",
        "sqlite",
        timeout_s=SCENARIO_TIMEOUT_S,
    )
    report = json.loads((tmp_path / "report.json").read_text())
    assert [event["event_index"] for event in report["events_not_exercised"]] == [2]
    assert report["halts"][-1]["stages"] == [1]
    page = next(tmp_path.rglob("report.html")).read_text()
    assert "no live server had a current copy of stage 1" in page and page.count("<td>Held</td>") == 6
    stopped_s = float(page.partition("training stopped was ")[2].split()[0])
    assert stopped_s > report["halts"][-1]["end_s"] - report["halts"][-1]["start_s"]
    assert report["seconds_without_live_copy"] > 4
    assert not any(drain["released"] for drain in report["drains"])
    actions = [event["action"] for event in read_lines(tmp_path / "events.jsonl")]
    assert (actions.count("deadline_kill"), actions.count("heal")) == (1, 4)


def test_demo_migrates_survives_a_crash_and_matches_its_replay(tmp_path):
    result = run_command("demo", "--output", tmp_path, timeout_s=SCENARIO_TIMEOUT_S)
    for text in ("leave server-", "release server-", "kill server-", "start server-", "byte for byte"):
        assert text in result.stdout
    assert "The fleet has forecast 24 series at step" in result.stdout
    throttle = next(
        item for item in read_lines(tmp_path / "events.jsonl") if item["action"] == "throttle_cpu"
    )
    baseline_s = json.loads((tmp_path / "report.json").read_text())["baseline_step_s"]
    assert f"Before {throttle['nodes'][0]} was slow, the median step took {baseline_s:.3f} s" in result.stdout
    assert f"While {throttle['nodes'][0]} was slow, the median step took" in result.stdout
