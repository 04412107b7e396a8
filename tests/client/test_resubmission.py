"""`livestage log resubmit`, on the disks of a job that lost its metadata store."""

import shutil

import msgspec
import pytest

from livestage.client.resubmission import find_remaining_batches
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import LocalFileSystem
from livestage.storage.log_pending import write_pending_batch
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job

pytestmark = pytest.mark.cluster
REMAINING_BATCHES = [bytes(create_batch(sequence)) for sequence in range(3, 8)]


def check_damage_and_conflicts(directories, snapshot):
    def load_batches():
        return [bytes(load_batch()) for load_batch in find_remaining_batches(directories, snapshot).loaders]

    next(directories[0].glob("log/*.segment")).unlink()
    *other_paths, last_path = (path for item in directories for path in item.glob("pending/000000000006-*"))
    for path in other_paths:
        path.write_bytes(b"torn")
    assert load_batches() == REMAINING_BATCHES
    last_path.write_bytes(b"torn")
    with pytest.raises(CorruptDataError, match=r"intact copy of .*000000000006"):
        load_batches()
    for path in (*other_paths, last_path):
        path.unlink()
    with pytest.raises(InvalidInputError, match="the batch of step 6"):
        load_batches()
    write_pending_batch(LocalFileSystem(directories[0]), 5, compute_secure_digest(b"other"), b"other")
    with pytest.raises(InvalidInputError, match="step 5 has the batches"):
        load_batches()


def test_successor_of_a_job_that_lost_its_store_trains_on_each_batch_once(tmp_path):
    snapshot, later_snapshot = tmp_path / "full.safetensors", tmp_path / "later.safetensors"
    with LocalCluster(tmp_path / "old", create_job(), 2, coordinator_count=3) as cluster:
        commit_batches(cluster.client, 2)
        cluster.client.export_snapshot(snapshot, full_state=True)
        commit_batches(cluster.client, 2)
        cluster.client.export_snapshot(later_snapshot, full_state=True)
        cluster.client.pause_training()
        for sequence in (5, 6, 7):
            cluster.client.submit_batch(create_batch(sequence), "test", sequence)
        directories = [cluster.get_data_directory(name) for name in cluster.coordinator_names]
        command = ("log", "resubmit", *directories, "--after-snapshot")
        assert (
            "expected its successor" in run_command(*command, snapshot, cluster=cluster, exit_code=1).stderr
        )
        cluster.kill_nodes(cluster.node_names)
        producer = f"job-{cluster.manifest.job_id}"
    (tmp_path / "old" / "metadata.sqlite").unlink()
    copies = [shutil.copytree(path, tmp_path / f"copy-{index}") for index, path in enumerate(directories)]
    check_damage_and_conflicts(copies, snapshot)

    job = msgspec.structs.replace(create_job(), initial_snapshot=str(snapshot))
    with LocalCluster(tmp_path / "new", job, 2) as cluster:
        client = cluster.client
        run_command("recover", cluster=cluster)
        result = run_command(*command, later_snapshot, cluster=cluster, exit_code=1)
        assert "did not start from the snapshot of step 4" in result.stderr
        client.submit_batch(REMAINING_BATCHES[0], producer, 1)  # An earlier run was interrupted here.
        for _ in range(2):
            assert read_json(*command, snapshot, cluster=cluster) == {"batch_count": 5}
        assert commit_batches(client, 1) == 6
        digests = [client.get_commit_record(step).batch.batch_digest for step in range(1, 6)]
        assert digests == [compute_secure_digest(batch) for batch in REMAINING_BATCHES]
        new_directory = cluster.get_data_directory("coordinator-0")
    with pytest.raises(InvalidInputError, match="expected one job"):
        find_remaining_batches([*directories, new_directory], snapshot)
    with pytest.raises(InvalidInputError, match="is not step 2 of job"):
        find_remaining_batches([new_directory], snapshot)
