"""`livestage trace` on a cluster."""

import json

import pytest

from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_job

pytestmark = pytest.mark.cluster


def test_trace_covers_every_worker_and_accounts_for_the_step(tmp_path):
    output = tmp_path / "trace.json"
    with LocalCluster(tmp_path / "cluster", create_job(stage_count=2), 4) as cluster:
        assert "no step is committed" in run_command("trace", cluster=cluster, exit_code=1).stderr
        for _ in range(4):  # A step that waits for its predecessor's commit can have no link on its path.
            commit_batches(cluster.client, 1)
        result = read_json("trace", output, "--steps", 2, cluster=cluster)
        text = run_command("trace", "--step", 2, cluster=cluster).stdout
        assert "from 1 to 4" in run_command("trace", "--step", 5, cluster=cluster, exit_code=1).stderr
    assert text.startswith("Step 2: ") and "passes" in text and "Slowest links: server-" in text
    assert [account["step"] for account in result["steps"]] == [3, 4] and result["worker_errors"] == {}
    events = json.loads(output.read_text())["traceEvents"]
    for account in result["steps"]:
        path = [
            event
            for event in events
            if (event["ph"], event["pid"], event["tid"]) == ("X", 1, account["step"])
        ]
        assert (path[-1]["ts"] + path[-1]["dur"] - path[0]["ts"]) / 1e6 == pytest.approx(
            account["duration_s"], abs=1e-3
        )
    assert {"WriteRecord", "ApplyUpdate"} <= {event["name"] for event in events if event.get("dur")}
    passes = [event for event in events if event["name"] == "ForwardPass" and event["args"]["step"] == 4]
    assert len({(event["pid"], *event["args"]["indices"]) for event in passes}) == 4 * 2
    assert all(0 < event["args"]["ipc_us"] < event["dur"] for event in passes)
    transfers = [event for event in events if (event["ph"], event["name"]) == ("b", "Activation")]
    assert sum(event["args"]["step"] == 4 for event in transfers) >= 2 * 2
