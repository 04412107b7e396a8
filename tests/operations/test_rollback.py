"""`livestage rollback` and `spike_factor` on a real cluster."""

import numpy
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.client.rollback import RetrainingSkippedError, restore_images, wait_for_retraining
from livestage.protocol.config_files import save_config
from livestage.protocol.status import JobState
from livestage.replay.recovery import rebuild_states
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job

pytestmark = pytest.mark.cluster


def test_rollback_restores_a_state_skips_queued_batches_retrains_and_replays(tmp_path):
    def export_state():
        client.export_snapshot(tmp_path / "state.safetensors", full_state=True)
        return safetensors.torch.load((tmp_path / "state.safetensors").read_bytes())

    def assert_state(expected):
        torch.testing.assert_close(export_state(), expected, rtol=0, atol=0)

    with LocalCluster(tmp_path / "cluster", create_job(stage_count=2, holders_per_stage=3), 6) as cluster:
        client, states = cluster.client, {}
        for step in (2, 4, 6):
            commit_batches(client, 2)
            states[step] = export_state()
        for sequence in (7, 8):
            client.submit_batch(create_batch(sequence, is_poisoned=True), "test", sequence)
        cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
        assert "is 6" in run_command("rollback", "--to-step", 7, cluster=cluster, exit_code=1).stderr
        run_command("rollback", "--to-step", 2, cluster=cluster, exit_code=1, input="n\n")

        result = read_json("rollback", "--to-step", 2, "--retrain", "3-4", "--yes", cluster=cluster)
        assert result == {"step": 7, "last_skipped_step": 8, "retrained_batch_count": 2}
        client.wait_for_commit(10, 30)
        assert_state(states[4])

        client.pause_training()
        assert read_json("rollback", "--to-step", 6, "--yes", cluster=cluster)["step"] == 11
        cluster.kill_nodes(cluster.worker_names)
        for name in cluster.worker_names:
            cluster.start_node(name)
        assert_state(states[6])
        client.resume_training()
        commit_batches(client, 1)
        client.copy_log(tmp_path / "log")
        run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed.safetensors", "--full-state")
        assert_state(safetensors.torch.load_file(tmp_path / "replayed.safetensors"))


def test_refused_or_interrupted_rollback_leaves_the_job_unchanged(tmp_path):
    job = replace(create_job(), model="tests.operations.scheduled_model:ScheduledRegressor")
    with LocalCluster(tmp_path / "cluster", job, 3) as cluster:
        client = cluster.client
        commit_batches(client, 8)
        images = rebuild_states(client, 2, None, None, lambda *progress: None).images

        def interrupt_command(ready_count, holder_count):
            if holder_count:
                raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            restore_images(client, 2, images, 0, [range(3, 5)], interrupt_command)
        status = client.get_status()
        assert status.last_rollback_id and status.pending_rollback_version is None
        assert restore_images(client, 2, images, 0) == range(9, 10)

        options = {"total_steps": 5, "target_type": "float64"}
        save_config(tmp_path / "job.toml", replace(job, options=options))
        run_command("update", tmp_path / "job.toml", cluster=cluster)
        for arguments, cause in (
            (("--to-step", 8), "cannot load the state of step 8"),
            (("--to-step", 1, "--retrain", "2-3"), "rejects the batch of step 2"),
        ):
            errors = run_command("rollback", *arguments, "--yes", cluster=cluster, exit_code=1).stderr
            assert cause in errors and "the job is unchanged" in errors
        status = client.get_status()
        assert (status.tail, status.rollbacks, status.halt) == (9, ((2, 9),), None)


def test_wait_for_retraining_reports_a_later_rollback(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 3) as cluster:
        client = cluster.client
        commit_batches(client, 4)
        images = rebuild_states(client, 2, None, None, lambda *progress: None).images
        step = restore_images(client, 2, images, 0, [range(3, 5)]).start
        wait_for_retraining(client, step, lambda batch_count: None)
        later_step = restore_images(client, 2, images, 0).start
        with pytest.raises(RetrainingSkippedError, match=f"rollback in step {later_step}"):
            wait_for_retraining(client, step, lambda batch_count: None)


@pytest.mark.parametrize("spike_factor", [None, 10.0])
def test_spikes_are_reported_and_the_guard_skips_them_until_they_last(tmp_path, spike_factor):
    spike = {"inputs": numpy.ones((4, 8), "float32"), "targets": numpy.full((4, 1), 30, "float32")}
    job = replace(create_job(stage_count=2), spike_factor=spike_factor)
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        client = cluster.client
        commit_batches(client, 12)
        assert client.get_status().spike_count == 0
        for sequence in range(1, 41):
            client.submit_batch(spike, "spikes", sequence)
        client.wait_for_commit(52, 60)
        commits = client.get_commits(12)
        assert [commit.is_update_applied for commit in commits[1:4]] == [spike_factor is None] * 3
        assert (commits[3].state_digests == commits[0].state_digests) == (spike_factor is not None)
        assert commits[-1].is_update_applied
        assert "Spikes" in run_command("status", cluster=cluster).stdout
        client.copy_log(tmp_path / "log")
    run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed.safetensors")
