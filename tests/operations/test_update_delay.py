"""The commands that read or replace a state, on a real cluster with `update_delay`, beside plain PyTorch."""

import copy

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.protocol.batches import encode_batch
from livestage.protocol.config_files import save_config
from livestage.protocol.status import JobState
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.compute.delayed import PlainDelayedTraining, create_batch, create_delayed_job
from tests.compute.validations import run_unsplit

pytestmark = pytest.mark.cluster


def test_update_rollback_validation_and_recovery_equal_plain_pytorch(tmp_path):
    job, job_path = replace(create_delayed_job(), stage_count=2, holders_per_stage=4), tmp_path / "job.toml"

    def export_weights():
        client.export_snapshot(tmp_path / "weights.safetensors")
        return safetensors.torch.load((tmp_path / "weights.safetensors").read_bytes())

    def compare_steps(update_delay):
        for index in range(5):
            sequence = client.get_last_sequence("test") + 1
            batch = create_batch(sequence, is_finite=index != 2)
            step = client.submit_batch(encode_batch(batch), "test", sequence)
            plain.run_step(batch)
            if not update_delay:
                plain.drop_predictions()
        client.wait_for_commit(step, RECOVERY_LIMIT_S)
        torch.testing.assert_close(export_weights(), dict(plain.module.state_dict()), rtol=1e-4, atol=1e-5)
        return step

    def update_job(update_delay):
        save_config(job_path, replace(job, update_delay=update_delay))
        run_command("update", job_path, cluster=cluster)

    with LocalCluster(tmp_path / "cluster", replace(job, update_delay=0), 8) as cluster:
        client = cluster.client
        cluster.wait_for_holders()
        plain = PlainDelayedTraining(job, export_weights())
        compare_steps(update_delay=0)
        update_job(update_delay=1)
        saved_step, saved = compare_steps(update_delay=1), copy.deepcopy(plain)
        compare_steps(update_delay=1)

        run_command("rollback", "--to-step", saved_step, "--yes", cluster=cluster)
        plain = saved
        compare_steps(update_delay=1)

        result = client.validate_model([encode_batch(create_batch(0))])
        expected_loss = plain.model.compute_loss(*run_unsplit(plain.model, plain.module, create_batch(0)))
        assert result.loss == pytest.approx(expected_loss.item(), rel=1e-4)

        cluster.kill_nodes(holders := cluster.get_holders(1))
        for name in holders:
            cluster.start_node(name, "empty")
        cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
        run_command("recover", cluster=cluster)
        compare_steps(update_delay=1)

        update_job(update_delay=0)
        plain.drop_predictions()
        compare_steps(update_delay=0)
        client.copy_log(tmp_path / "log")
    run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed.safetensors")
    assert (tmp_path / "replayed.safetensors").read_bytes() == (tmp_path / "weights.safetensors").read_bytes()


def test_check_counts_predictions_in_state_size(tmp_path):
    results = []
    for update_delay in (0, 1):
        save_config(tmp_path / "job.toml", replace(create_delayed_job(width=300), update_delay=update_delay))
        results.append(read_json("check", tmp_path / "job.toml"))
    sizes = [result["stages"][1]["state_bytes"] for result in results]
    assert sizes[1] / sizes[0] == pytest.approx(5 / 3, rel=0.01)
