"""`data_parallel_size` = "auto" on real processes, with every command that reads the log's layouts."""

import json

import pytest
from msgspec.structs import replace

from livestage.protocol.batches import encode_batch
from livestage.protocol.config_files import save_config
from livestage.protocol.status import JobState
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.compute import models
from tests.compute.delayed import create_delayed_job

pytestmark = pytest.mark.cluster


def commit_batches(cluster, row_counts=(16, 3, 6, 16)):
    for row_count in row_counts:
        sequence = cluster.client.get_last_sequence("test") + 1
        batch = encode_batch(models.create_batch(sequence, row_count))
        step = cluster.client.submit_batch(batch, "test", sequence)
    cluster.client.wait_for_commit(step, RECOVERY_LIMIT_S)
    return step


def read_layouts(cluster):
    lines = run_command("log", "show", "--json", cluster=cluster).stdout.splitlines()
    return [json.loads(line)["shard_sizes"] for line in lines]


def test_layouts_follow_the_fleet_and_the_log_replays(tmp_path):
    job = replace(
        create_delayed_job("int8", 2, kind="dropout"),
        stage_count=2,
        microbatch_count=8,
        data_parallel_size="auto",
        computations_per_shard=1,
        holders_per_stage=4,
    )
    save_config(job_path := tmp_path / "job.toml", job)
    assert read_json("check", job_path)["microbatch_count"] == 8
    with LocalCluster(tmp_path / "cluster", job, 8, coordinator_count=3) as cluster:
        cluster.wait_for_holders()
        first_step = commit_batches(cluster)
        assert read_layouts(cluster)[0] == [2, 2, 2, 2]

        lost = [*cluster.get_holders(0)[:2], *cluster.get_holders(1)[:2]]
        cluster.kill_nodes([*lost, leader := cluster.get_leader()])
        commit_batches(cluster)
        assert len(read_layouts(cluster)[-1]) == cluster.client.get_status().data_parallel_size == 2
        for name in (*lost, leader):
            cluster.start_node(name)
        cluster.wait_for_holders()

        run_command("rollback", "--to-step", first_step + 3, "--yes", cluster=cluster)
        save_config(job_path, replace(job, microbatch_count=6))
        run_command("update", job_path, cluster=cluster)
        commit_batches(cluster)
        assert sum(read_layouts(cluster)[-1]) == 6

        cluster.kill_nodes(holders := cluster.get_holders(1))
        for name in holders:
            cluster.start_node(name, "empty")
        cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
        run_command("recover", cluster=cluster)
        step = commit_batches(cluster)
        assert cluster.client.export_snapshot(tmp_path / "weights.safetensors") == step
        cluster.client.copy_log(tmp_path / "log")
    run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed.safetensors")
    assert (tmp_path / "replayed.safetensors").read_bytes() == (tmp_path / "weights.safetensors").read_bytes()
