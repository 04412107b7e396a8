"""Automatic snapshots, recovery from them and retention, on real clusters."""

import re
import subprocess

import pytest
from msgspec.structs import replace

from livestage.client.replay_inputs import download_replay_inputs
from livestage.coordinator.snapshots.directory import SnapshotDirectory
from livestage.coordinator.snapshots.policy import MIN_INTERVAL_STEPS
from livestage.protocol.api import RollbackRequest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import ConditionKind
from livestage.protocol.status import JobState
from livestage.replay.recovery import rebuild_states
from livestage.storage.log import LogReader
from livestage.testbed import linux
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.namespaces import run_isolated
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_job, send_request

pytestmark = pytest.mark.cluster


def wait_for_snapshots(cluster, min_step):
    """Return the files from `min_step` on, once two coordinators have one. A third can add a later one."""

    def list_paths(status):
        return [
            SnapshotDirectory(cluster.get_data_directory(item.name)).get_path(step)
            for item in status.coordinators
            for step in item.storage.snapshot_steps
            if item.is_live and step >= min_step
        ]

    return list_paths(
        cluster.wait_for_status(lambda status: len({p.parent for p in list_paths(status)}) >= 2)
    )


def download_steps(client, directory, last_step=None):
    directory.mkdir()
    download_replay_inputs(client, directory, last_step, None, lambda *_: None)
    log = LogReader.open_directory(directory)
    return [entry.record.step for entry in log.iterate_entries()]


def test_replay_from_a_snapshot_of_a_rollback_to_step_0_needs_no_earlier_step(tmp_path):
    """That snapshot has the initial digests, and a trimmed log has no replay from step 0."""
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        commit_batches(cluster.client, 2)
        run_command("rollback", "--to-step", 0, "--yes", cluster=cluster)
        cluster.client.export_snapshot(snapshot := tmp_path / "snapshot", full_state=True)
        commit_batches(cluster.client, 1)
        result = rebuild_states(cluster.client, None, snapshot, tmp_path, lambda *_: None)
        assert (result.origin_step, result.step) == (3, 4)


def test_default_job_recovers_from_a_snapshot_after_losing_a_stage_and_a_coordinator(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        step = commit_batches(cluster.client, MIN_INTERVAL_STEPS)
        wait_for_snapshots(cluster, step)
        head = commit_batches(cluster.client, 2)
        output = run_command("status", cluster=cluster).stdout
        assert re.search("a recovery replays [0-2] steps", output) and "the log fills it in" in output
        owner = next(
            item.name for item in cluster.client.get_status().coordinators if item.storage.snapshot_steps
        )
        cluster.kill_nodes([owner, *cluster.worker_names])
        for name in cluster.worker_names:
            cluster.start_node(name, "empty")
        cluster.wait_for_status(
            lambda status: status.state is JobState.HALTED and owner not in status.live_coordinators
        )
        assert download_steps(cluster.client, tmp_path / "inputs")[0] >= step
        assert read_json("recover", cluster=cluster) == {"step": head, "stages": [0]}
        commit_batches(cluster.client, 1)


def test_snapshots_follow_rollbacks_and_revisions_and_become_the_base(tmp_path):
    job = replace(create_job(), snapshot_interval_steps=4)
    with LocalCluster(tmp_path / "cluster", job, 2, coordinator_count=3) as cluster:
        client = cluster.client
        wait_for_snapshots(cluster, commit_batches(client, 4))
        discarded = wait_for_snapshots(cluster, commit_batches(client, 4))[0].read_bytes()
        assert download_steps(client, tmp_path / "earlier", 6)[0] >= 4
        assert read_json("rollback", "--to-step", 6, "--yes", cluster=cluster)["step"] == 9
        wait_for_snapshots(cluster, 9)
        for endpoint in client.config.coordinators:
            cluster.wait_until(
                lambda endpoint=endpoint: (
                    b"rollback in step 9"
                    in send_request(client.config.tls, endpoint, "PUT", "/v1/log/base?step=8", discarded)[1]
                )
            )
            assert client.get_log_info(endpoint.name).base_step is None

        assert download_steps(client, tmp_path / "discarded", 8) == [8]

        save_config(tmp_path / "job.toml", replace(job, log_retention_steps=10, snapshot_interval_steps=100))
        run_command("update", tmp_path / "job.toml", cluster=cluster)
        wait_for_snapshots(cluster, commit_batches(client, 1))
        damaged_paths = list(cluster.directory.rglob("000000000009.safetensors"))
        for path in damaged_paths:
            contents = path.read_bytes()
            path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
        assert download_steps(client, tmp_path / "fallback", 9)[0] in (4, 5, 6)

        assert commit_batches(client, 10) == 20
        cluster.wait_for_status(lambda status: all(item.base_step == 10 for item in status.coordinators))
        cluster.wait_until(lambda: not any(path.exists() for path in damaged_paths))
        with pytest.raises(InvalidInputError, match="trimmed up to step 10"):
            client.request_rollback(RollbackRequest(9, 1, client.get_status().last_rollback_id, revision=1))
        assert download_steps(client, tmp_path / "base", 10) == [10]
        run_command("log", "verify", cluster=cluster)


def test_snapshots_yield_to_the_log_on_a_small_disk_and_return_with_the_space(tmp_path):
    def run_body():
        linux.unshare(linux.CLONE_NEWNS)
        directory, job = tmp_path / "disk", replace(create_job(), snapshot_interval_steps=1)
        directory.mkdir()

        def mount_disk(options):
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)

        def wait_for_state(steps, has_failed):
            return cluster.wait_for_status(
                lambda status: (
                    status.coordinators[0].storage.snapshot_steps == steps
                    and any(item.kind is ConditionKind.SNAPSHOT_FAILED for item in status.conditions)
                    == has_failed
                )
            )

        mount_disk("size=4g")
        with LocalCluster(directory / "cluster", job, 2, coordinator_count=1) as cluster:
            wait_for_state((commit_batches(cluster.client, 1),), has_failed=False)
            mount_disk("remount,size=500m")
            assert "are free" in wait_for_state((), has_failed=True).coordinators[0].storage.snapshot_problem
            head = commit_batches(cluster.client, 1)
            mount_disk("remount,size=4g")
            wait_for_state((head,), has_failed=False)

    run_isolated(run_body)
