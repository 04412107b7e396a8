"""A worker that changes its stage after the last status sample has not lost a committed step."""

import itertools

import pytest
from msgspec.structs import replace

from livestage.protocol.batches import encode_batch
from livestage.protocol.job import JobConfig
from livestage.testbed.checking.checker import check_history
from livestage.testbed.checking.disk_inspection import inspect_membership, inspect_worker_disk
from livestage.testbed.checking.evidence import collect_evidence
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.cluster import LocalCluster
from tests.fixtures.model_operated import create_batch
from tests.fixtures.write_operated_job import JOB


def list_disk_violations(history, evidence):
    return [item.message for item in check_history(history, evidence) if item.promise == "P1"]


@pytest.mark.cluster
def test_holder_moves_to_another_stage_after_the_recording(tmp_path):
    with LocalCluster(tmp_path / "cluster", JobConfig(**JOB), 5) as cluster:
        client, names = cluster.client, cluster.coordinator_names
        cluster.wait_for_holders()
        batches = (encode_batch(create_batch(index)) for index in itertools.count())
        recorder = Recorder(lambda: cluster.create_client(timeout_s=None), names, batches, 0.05, 0.1)
        recorder.start()
        cluster.wait_until(lambda: recorder.has_drained)
        recorder.stop()
        client.copy_log(tmp_path / "log")
        moved = cluster.get_holders(0)[0]
        for name in (moved, cluster.get_holders(1)[0]):
            client.drain_workers([name])
            client.wait_for_release([name])
            client.uncordon_workers([name])
        assert moved in cluster.get_holders(1)
        cluster.kill_nodes(cluster.node_names)
        history, time_s = recorder.history, recorder.get_time()
        history.final_disks = [
            inspect_worker_disk(name, cluster.get_data_directory(name), time_s)
            for name in cluster.worker_names
        ]
        history.final_memberships = [inspect_membership(cluster.get_data_directory(names[0]))]
    evidence = collect_evidence(tmp_path, history, should_replay=False)
    assert list_disk_violations(history, evidence) == []
    violations = list_disk_violations(replace(history, final_memberships=[]), evidence)
    assert any(item.startswith(moved) and item.endswith("only version -1") for item in violations)
