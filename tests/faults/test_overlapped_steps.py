"""Two steps in flight on real processes. A replay runs them serially, and must give the same bits."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from livestage.client.tracing.collection import collect_traces
from livestage.protocol.batches import encode_batch
from livestage.protocol.config_files import save_config
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.compute import models
from tests.compute.delayed import create_delayed_job

pytestmark = pytest.mark.cluster

ROUND_STEP_COUNT = 40
HOLDER_COUNT = 4


def count_early_passes(cluster, steps):
    """Return how many forward passes of `steps` preceded the update of the previous step on their worker."""
    status, count = cluster.client.get_status(), 0
    for trace in collect_traces(cluster.client.config.tls, status.job_id, status.workers, steps)[0]:
        update_times = {item.step: item.start_time for item in trace.events if item.name == "ApplyUpdate"}
        passes = (item for item in trace.events if item.name == "ForwardPass" and item.step in steps)
        count += sum(item.end_time <= update_times.get(item.step - 1, 0.0) for item in passes)
    return count


def restart_nodes(cluster, names, disk):
    cluster.kill_nodes(names)
    for name in names:
        cluster.start_node(name, disk)


FAULTS = (
    lambda cluster: None,
    lambda cluster: restart_nodes(cluster, cluster.get_holders(1)[:1], "keep"),
    lambda cluster: restart_nodes(cluster, cluster.get_holders(0)[1:], "empty"),
    lambda cluster: restart_nodes(cluster, cluster.node_names, "keep"),
    lambda cluster: cluster.client.drain_workers(cluster.get_holders(1)[:2]),
)


def test_overlapped_steps_survive_crashes_and_replay(tmp_path):
    job = replace(
        create_delayed_job("int8", 2, kind="dropout"), stage_count=2, holders_per_stage=HOLDER_COUNT
    )
    with LocalCluster(tmp_path / "cluster", job, 2 * HOLDER_COUNT) as cluster:
        client, step = cluster.client, 0
        cluster.wait_for_status(lambda status: {len(s.holders) for s in status.stages} == {HOLDER_COUNT})
        for inject_fault in FAULTS:
            client.pause_training()
            for index in range(ROUND_STEP_COUNT):
                batch = models.create_batch(step)
                if index == ROUND_STEP_COUNT // 2:
                    batch["target"][0] = float("nan")
                step = client.submit_batch(encode_batch(batch), "test", step + 1)
            client.resume_training()
            client.wait_for_commit(step - ROUND_STEP_COUNT + 2, RECOVERY_LIMIT_S)
            inject_fault(cluster)
            client.wait_for_commit(step, RECOVERY_LIMIT_S)
            if step == ROUND_STEP_COUNT:
                assert count_early_passes(cluster, range(2, step + 1)) >= ROUND_STEP_COUNT
        assert client.export_snapshot(tmp_path / "weights.safetensors") == step
        client.copy_log(tmp_path / "log")
    assert_replay_matches(tmp_path)


def assert_replay_matches(directory):
    run_command("replay", directory / "log", "--output", directory / "replayed.safetensors")
    assert (directory / "replayed.safetensors").read_bytes() == (
        directory / "weights.safetensors"
    ).read_bytes()


def keep_backlog(client, is_stopped):
    """Return the last step."""
    for sequence in itertools.count(1):
        step = client.submit_batch(encode_batch(models.create_batch(sequence)), "test", sequence)
        if is_stopped.is_set():
            break
        client.wait_for_commit(max(1, step - 4), RECOVERY_LIMIT_S)
    return step


def test_commands_work_while_steps_overlap(tmp_path):
    job = replace(create_delayed_job("int8", 2, kind="dropout"), stage_count=2, holders_per_stage=2)
    job_path, is_stopped = tmp_path / "job.toml", threading.Event()
    save_config(job_path, replace(job, microbatch_count=2))
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster, ThreadPoolExecutor() as pool:
        client = cluster.client
        cluster.wait_for_holders()
        feeder = pool.submit(keep_backlog, client, is_stopped)
        try:
            client.wait_for_commit(10, RECOVERY_LIMIT_S)
            run_command("update", job_path, cluster=cluster)
            export = pool.submit(client.export_snapshot, tmp_path / "early.safetensors")
            assert client.validate_model(lambda _: [models.create_batch(0)]).step >= 10
            assert export.result() >= 10
            step = client.wait_for_commit(client.get_status().head + 2, RECOVERY_LIMIT_S).step
            run_command("rollback", "--to-step", step, "--yes", cluster=cluster)
            step = client.wait_for_commit(client.get_status().head + 20, RECOVERY_LIMIT_S).step
            assert count_early_passes(cluster, range(step - 10, step)) > 0
        finally:
            is_stopped.set()
        step = client.wait_for_commit(feeder.result(), RECOVERY_LIMIT_S).step
        assert client.export_snapshot(tmp_path / "weights.safetensors") == step
        client.copy_log(tmp_path / "log")
    assert_replay_matches(tmp_path)
