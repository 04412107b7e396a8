"""`livestage update` with another `stage_count`, or with new tensors, on real clusters."""

import numpy
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.client import ConflictError
from livestage.client.splits import apply_split
from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.config_files import save_config
from livestage.protocol.job import JobConfig
from livestage.protocol.state import StateImage
from livestage.provisioning.fleet_config import WorkerSettings
from livestage.replay.splits import open_converter
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import Producer, commit_batches, create_job, reload_config

pytestmark = pytest.mark.cluster


def export_weights(cluster, path):
    cluster.client.export_snapshot(path)
    return safetensors.torch.load(path.read_bytes())


def assert_replay_equals_export(cluster, directory):
    cluster.client.export_snapshot(directory / "exported", full_state=True)
    cluster.client.copy_log(directory / "log")
    run_command("replay", directory / "log", "--full-state", "--output", directory / "replayed")
    assert (directory / "replayed").read_bytes() == (directory / "exported").read_bytes()


def test_new_splits_under_load_give_the_bits_of_the_old_one(tmp_path):
    job, job_file = create_job(stage_count=3), tmp_path / "job.toml"
    with LocalCluster(tmp_path / "cluster", job, 6, coordinator_count=3) as cluster:
        client = cluster.client
        with Producer(client) as producer:
            for stage_count in (2, 1):
                producer.wait_for_commits(3)
                save_config(job_file, replace(job, stage_count=stage_count))
                result = read_json("update", job_file, cluster=cluster)
                assert result["pause_s"] > 0 and len(client.get_status().stages) == stage_count
                if stage_count == 2:  # It misses the second split.
                    cluster.wait_for_holders()
                    cluster.kill_node(absent_name := cluster.get_holders(1)[0])
            producer.wait_for_commits(3)
        assert read_json("update", job_file, cluster=cluster)["changes"] == []
        errors = run_command("rollback", "--to-step", 2, "--yes", cluster=cluster, exit_code=1).stderr
        assert f"new split from step {result['step']}" in errors
        cluster.kill_nodes([name for name in cluster.node_names if name != absent_name])
        for name in cluster.node_names:
            cluster.start_node(name)
        cluster.wait_for_holders()
        actual = export_weights(cluster, tmp_path / "weights")
        assert_replay_equals_export(cluster, tmp_path)
        assert not list(cluster.directory.rglob("*.split*"))
    with LocalCluster(tmp_path / "reference", job, 6) as cluster:
        commit_batches(cluster.client, len(producer.steps))
        torch.testing.assert_close(actual, export_weights(cluster, tmp_path / "weights"), rtol=0, atol=0)


def test_failed_split_leaves_the_old_job_running(tmp_path):
    job = create_job(holders_per_stage=3)
    with LocalCluster(tmp_path / "cluster", job, 4, coordinator_count=3) as cluster:
        client, snapshot = cluster.client, tmp_path / "state.safetensors"
        commit_batches(client, 2)
        with pytest.raises(ConflictError, match="4 workers are live"):
            apply_split(
                client, build_revised_manifest(cluster.manifest, replace(job, stage_count=3)), list, 60
            )
        revised = build_revised_manifest(cluster.manifest, replace(job, stage_count=2))
        with open_converter(revised, snapshot) as converter:

            def create_images(version):
                assert "new split" in client.get_status().summary
                assert client.export_snapshot(snapshot, full_state=True) == version
                return converter.create_images()

            def interrupt_command():
                raise KeyboardInterrupt

            def restart_leader():
                cluster.kill_node(name := cluster.get_leader())
                cluster.start_node(name)

            def kill_worker():
                cluster.kill_node(cluster.get_holders(0)[0])
                cluster.wait_for_status(lambda status: not all(worker.is_live for worker in status.workers))

            for inject_fault, error_type in (
                (interrupt_command, KeyboardInterrupt),
                (restart_leader, ConflictError),
                (kill_worker, ConflictError),
            ):

                def handle_progress(phase, *counts, faults=[inject_fault]):  # noqa: B006
                    if phase.startswith("Storing") and faults:
                        faults.pop()()

                def create_damaged_images(version):
                    """No worker can store stage 1, so the commit cannot precede the fault."""
                    first, second = create_images(version)
                    return [first, StateImage(second.descriptor, memoryview(b""))]

                with pytest.raises(error_type):
                    apply_split(client, revised, create_damaged_images, 60, handle_progress)
                commit_batches(client, 1)
                status = client.get_status()
                assert (status.revision, len(status.stages)) == (0, 1)
        live_directories = map(cluster.get_data_directory, filter(cluster.is_running, cluster.worker_names))
        paths = [directory / "checkpoints" for directory in live_directories]
        cluster.wait_until(lambda: not any(list(path.glob("*.split*")) for path in paths))
        assert_replay_equals_export(cluster, tmp_path)


def test_new_tensors_need_the_option_and_none_is_lost(tmp_path):
    job = JobConfig(name="rows", model="tests.operations.row_model:RowRegressor", stage_count=1)
    batch = {"row": numpy.arange(4, dtype="float32"), "target": numpy.ones(4, "float32")}
    save_config(old_file := tmp_path / "old.toml", job)
    save_config(new_file := tmp_path / "new.toml", replace(job, options={"has_extra_layer": True}))
    with LocalCluster(tmp_path / "cluster", job, 2) as cluster:
        client = cluster.client
        client.wait_for_commit(client.submit_batch(batch, "test", 1), 60)
        old_weights = export_weights(cluster, tmp_path / "weights")
        assert "--initialize-missing" in run_command("update", new_file, cluster=cluster, exit_code=1).stderr
        assert "4.weight" in run_command("update", new_file, "--initialize-missing", cluster=cluster).stderr
        weights = export_weights(cluster, tmp_path / "weights")
        assert weights.keys() - old_weights.keys() == {"4.weight", "4.bias"}
        torch.testing.assert_close({name: weights[name] for name in old_weights}, old_weights, rtol=0, atol=0)
        client.wait_for_commit(client.submit_batch(batch, "test", 2), 60)
        assert not export_weights(cluster, tmp_path / "weights")["4.bias"].equal(weights["4.bias"])
        errors = run_command("update", old_file, "--initialize-missing", cluster=cluster, exit_code=1).stderr
        assert "lacks the job's tensors 4.bias" in errors

        cluster.kill_nodes(cluster.worker_names)
        for name in cluster.worker_names:
            cluster.start_node(name, "empty")
        cluster.wait_for_status(lambda status: status.halt)
        run_command("recover", cluster=cluster)
        assert_replay_equals_export(cluster, tmp_path)


def test_split_whose_stage_exceeds_max_disk_mb_is_refused_until_a_reload(tmp_path):
    job = create_job(stage_count=3)
    largest_bytes = max(stage.state_bytes for stage in build_manifest(job).stages)
    settings = WorkerSettings(max_disk_mb=2.3 * largest_bytes / 1e6)
    save_config(job_file := tmp_path / "job.toml", replace(job, stage_count=1))
    with LocalCluster(tmp_path / "cluster", job, 6, worker_settings=settings) as cluster:
        commit_batches(cluster.client, 1)
        assert "max_disk_mb" in run_command("update", job_file, cluster=cluster, exit_code=1).stderr
        commit_batches(cluster.client, 1)
        for name in cluster.worker_names:
            assert reload_config(cluster, name, max_disk_mb=10)["changed"] == ["max_disk_mb"]
        run_command("update", job_file, cluster=cluster)
        event = reload_config(cluster, cluster.get_holders(0)[0], max_disk_mb=settings.max_disk_mb)
        assert "max_disk_mb" in event["error"]
