"""The commands with a network source, against a running cluster."""

import json
import subprocess

import pytest
import urllib3

from livestage.protocol.batches import read_cursor
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from tests.commands import build_command, read_json, run_command
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.feed.servers import Broker

pytestmark = pytest.mark.cluster


def test_topic_is_trained_on_once_through_crashes_of_the_feed_and_the_leader(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    records = [{"time": 1_700_000_000 + 300 * index, "load": index * index % 101} for index in range(200)]
    (path := tmp_path / "traffic.jsonl").write_text("\n".join(map(json.dumps, records)))
    feed_source(path, expected := FakeCluster(), job=JOB)
    (broker := Broker()).send_records(records[:150])
    with LocalCluster(tmp_path / "cluster", JOB, 2 * JOB.stage_count, store="etcd") as cluster:
        options = "--follow", "--period=0.1", f"--metrics-port={(port := reserve_port())}"
        command = build_command("feed", broker.url, *options, cluster=cluster)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as feed:
            try:
                cluster.client.wait_for_commit(3, timeout_s=120)
                metrics = urllib3.request("GET", f"http://127.0.0.1:{port}/metrics").data.decode()
                assert 'livestage_feed_lag_records{producer="feed-traffic"} 0.0' in metrics
                cluster.kill_node(cluster.client.get_status().leader)
                cluster.client.wait_for_commit(20, timeout_s=120)
            finally:
                feed.kill()
            assert "the source's lag is 0 records" in feed.stderr.read()
        broker.send_records(records[150:])
        step = read_json("feed", broker.url, "--wait", cluster=cluster)["last_step"]
        actual = FakeCluster()
        actual.batches = [bytes(batch) for _, batch in cluster.client.get_log_entries(1, step)]
        assert actual.list_tensors() == expected.list_tensors()
        assert list(map(read_cursor, actual.batches)) == list(expected.iterate_cursors())
        losses = {read_json("validate", item, cluster=cluster)["loss"] for item in (broker.url, path)}
        assert len(losses) == 1
        cluster.client.export_snapshot(snapshot := tmp_path / "model.safetensors")
    for name in ("forecast", "evaluate"):
        outputs = [run_command(name, snapshot, "--data", item).stdout for item in (broker.url, path)]
        assert outputs[0] == outputs[1] != ""
