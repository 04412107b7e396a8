"""`livestage feed` and `livestage evaluate` against a running cluster."""

import itertools
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pandas as pd
import pytest
from typer.testing import CliRunner

from livestage.cli.feed import app as feed_app
from livestage.client.client import Client
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.job import JobConfig
from livestage.testbed.cluster import LocalCluster
from tests.commands import ROOT, build_command, read_json, run_command

pytestmark = pytest.mark.cluster

ALARM_EXAMPLE = ROOT / "examples" / "alarm_model"


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture
def job(monkeypatch):
    """The example of an own model."""
    monkeypatch.syspath_prepend(ALARM_EXAMPLE)
    monkeypatch.setenv("PYTHONPATH", str(ALARM_EXAMPLE), prepend=os.pathsep)
    return load_config(ALARM_EXAMPLE / "job.toml", JobConfig)


def test_killed_feed_of_an_own_model_resumes_with_every_row_once(tmp_path, job):
    counters = np.random.default_rng(0).normal(size=(320, 3)).round(4)
    alarms = (counters[:, 0] > 0).astype(np.int64)
    table = pd.DataFrame(counters, columns=["Load", "Drop rate", "Temperature"]).assign(Alarm=alarms)
    text = table.to_csv(index=False, sep=";", decimal=",")
    path, cut = tmp_path / "counters.csv", text.index(",", len(text) * 3 // 4)
    path.write_text(text[:cut])

    with LocalCluster(tmp_path / "cluster", job, 2 * job.stage_count) as cluster:
        arguments = ["feed", str(path), f"--config={cluster.client_config_path}"]
        with subprocess.Popen(build_command(*arguments, "--follow", "--period=0.2")) as feed:
            try:
                cluster.client.wait_for_commit(2, timeout_s=120)
            finally:
                feed.kill()
        path.write_text(text)
        result = read_json(*arguments, "--wait")
        assert 2 <= result["resumed_sequence"] < result["last_sequence"] == result["last_step"] == 10
        assert read_json(*arguments)["resumed_sequence"] == 10

        path.write_text(text.replace("\n", "\n0;0;0;0\n", 1))
        assert "does not start with the 320 rows" in run_command(*arguments, exit_code=1).stderr
        logged = [decode_batch(bytes(batch)) for _, batch in cluster.client.get_log_entries(1, 10)]

    batches = [
        encode_batch({"counters": counters[rows].astype(np.float32), "alarm": alarms[rows]})
        for rows in np.split(np.arange(320), 10)
    ]
    assert list(map(encode_batch, logged)) == batches


def test_successor_trains_on_exactly_the_rows_after_its_snapshot(tmp_path, job):
    spool, snapshot = tmp_path / "spool", tmp_path / "full.safetensors"
    spool.mkdir()

    def write_rows(name, indices):
        rows = "".join(f"{index},0,0,{index % 2}\n" for index in indices)
        (spool / name).write_text("load,drop_rate,temperature,alarm\n" + rows)

    with LocalCluster(tmp_path / "old", job, 2 * job.stage_count) as cluster:
        write_rows("a.csv", range(70))
        run_command("feed", spool, "--wait", cluster=cluster)
        assert cluster.client.export_snapshot(snapshot, full_state=True) == 2
        cluster.client.pause_training()
        write_rows("b.csv", range(70, 140))
        assert read_json("feed", spool, cluster=cluster)["last_sequence"] == 4
        directories = [cluster.get_data_directory(name) for name in cluster.coordinator_names]

    (spool / "b.csv").unlink()
    write_rows("c.csv", range(140, 192))
    successor = msgspec.structs.replace(job, initial_snapshot=str(snapshot))
    with LocalCluster(tmp_path / "new", successor, 2 * job.stage_count) as cluster:
        run_command("recover", cluster=cluster)
        for options in ([], ["--producer=feed-spool"], [f"--state-directory={tmp_path / 'other_host'}"]):
            assert "log resubmit" in run_command("feed", spool, *options, cluster=cluster, exit_code=1).stderr
        run_command("log", "resubmit", *directories, "--after-snapshot", snapshot, cluster=cluster)
        for resumed_sequence in (4, 6):
            assert read_json("feed", spool, "--wait", cluster=cluster)["resumed_sequence"] == resumed_sequence
        entries = cluster.client.get_log_entries(1, cluster.client.get_status().tail)
        loads = [
            load for _, batch in entries for load in decode_batch(bytes(batch))["counters"][:, 0].tolist()
        ]
    assert loads == list(range(64, 192))


def test_successor_of_a_weights_only_export_continues_a_feed_with_steps(tmp_path, job, monkeypatch):
    path, weights, full, later = (tmp_path / name for name in ("rows.csv", "weights", "full", "later"))
    rows = "".join(f"{index},0,0,{index % 2}\n" for index in range(160))
    path.write_text("load,drop_rate,temperature,alarm\n" + rows)
    with LocalCluster(tmp_path / "old", job, 2 * job.stage_count) as cluster:
        run_command("feed", path, "--steps", 2, "--wait", cluster=cluster)
        cluster.client.export_snapshot(weights)
        cluster.client.export_snapshot(full, full_state=True)
        run_command("feed", path, "--steps", 3, "--wait", cluster=cluster)
        cluster.client.export_snapshot(later, full_state=True)
        directories = [cluster.get_data_directory(name) for name in cluster.coordinator_names]

    successor = msgspec.structs.replace(job, initial_snapshot=str(weights))
    with LocalCluster(tmp_path / "new", successor, 2 * job.stage_count) as cluster:
        run_command("recover", cluster=cluster)
        feed, resubmit = ("feed", path, "--steps", 5, "--wait"), ("log", "resubmit", *directories)
        assert "log resubmit" in run_command(*feed, cluster=cluster, exit_code=1).stderr
        result = run_command(*resubmit, "--after-snapshot", later, cluster=cluster, exit_code=1)
        assert "--until-step 2 --full-state" in result.stderr
        cluster.client.inherit_producers(Inheritance(("old",), (), {"steps-rows.csv": (3,)}))
        assert "finish first" in run_command(*feed, cluster=cluster, exit_code=1).stderr
        run_command(*resubmit, "--after-snapshot", full, cluster=cluster)
        run_command(*feed, cluster=cluster)
        entries = cluster.client.get_log_entries(1, cluster.client.get_status().tail)
        assert [decode_batch(bytes(batch))["counters"][0, 0] for _, batch in entries] == [64, 96, 128]

        # The record of a committed step can be trimmed.
        trim_error = InvalidInputError("first_step is 3, but the log starts at step 257")
        monkeypatch.setattr(Client, "wait_for_commit", mock.Mock(side_effect=trim_error))
        arguments = [*map(str, feed[1:]), "--config", str(cluster.client_config_path)]
        assert CliRunner().invoke(feed_app, arguments).exit_code == 0


def test_forecaster_trains_from_standard_input_and_its_export_is_evaluated(tmp_path):
    times = pd.date_range("2024-01-01", periods=1600, freq="h")
    daily_noise = np.random.default_rng(0).normal(0, 0.2, len(times))
    table = pd.DataFrame({"time": times, "bytes": 5 + np.sin(times.hour * np.pi / 12) + daily_noise})
    table.to_csv(tmp_path / "traffic.csv", index=False)
    job = create_forecaster_job(2, 2, patch_count=4, learning_rate=0.01, decay_steps=80)

    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        arguments = ["feed", "-", f"--config={cluster.client_config_path}", "--rows-per-batch=16", "--wait"]
        assert read_json(*arguments, input=table[:1280].to_csv(index=False))["last_step"] == 79
        assert cluster.client.export_snapshot(tmp_path / "model.safetensors") == 79

    evaluation = read_json("evaluate", tmp_path / "model.safetensors", "--data", tmp_path / "traffic.csv")
    assert evaluation["improvement"] > 0.1


def test_each_example_of_the_feed_page_trains_the_example_forecaster(tmp_path):
    times = pd.date_range("2024-01-01", periods=600, freq="h")
    table = pd.DataFrame({"time": times, "bytes": 5 + np.sin(times.hour * np.pi / 12)})
    for name in ("traffic.csv", "spool/a.csv", "history/a.csv"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        table.to_csv(tmp_path / name, index=False)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    block = re.search(r"```sh\n(.*?)```", (ROOT / "docs" / "feed.md").read_text(), re.DOTALL)[1]
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "LIVESTAGE_CONFIG": "livestage-cluster",
    }
    job = load_config(ROOT / "examples" / "forecaster.toml", JobConfig)

    with LocalCluster(tmp_path / "livestage-cluster", job, 2 * job.stage_count) as cluster:
        commits = (cluster.client.wait_for_commit(step, 60) for step in itertools.count(1))
        producers = set()
        for line in block.replace("--steps 2000", "--steps 5").splitlines():
            with subprocess.Popen(
                ["bash", "-c", line], cwd=tmp_path, env=environment, start_new_session=True
            ) as process:
                try:
                    if "--dry-run" not in line:
                        producers.add(next(c.producer for c in commits if c.producer not in producers))
                    if "--follow" not in line and "tail " not in line:
                        assert process.wait(60) == 0, line
                finally:
                    if process.poll() is None:
                        os.killpg(process.pid, signal.SIGKILL)
    assert len(producers) == 4
