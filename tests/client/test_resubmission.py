"""`livestage log resubmit`, on the disks of a job that lost its metadata store."""

import shutil

import msgspec
import pytest

from livestage.client.batch_import import ImportPolicy
from livestage.client.resubmission import plan_resubmission, submit_batches
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.witness import Position, Witness
from livestage.storage.files import LocalFileSystem
from livestage.storage.log_pending import write_pending_batch
from livestage.storage.store_copy_file import StoreCopyWriter, read_store_copy
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job

pytestmark = pytest.mark.cluster
REMAINING_BATCHES = [bytes(create_batch(sequence)) for sequence in range(3, 8)]


def copy_directories(directories, target, is_version_1=False):
    ignore = shutil.ignore_patterns("store-*.copy") if is_version_1 else None
    return [
        shutil.copytree(path, target / str(index), ignore=ignore) for index, path in enumerate(directories)
    ]


def load_batches(directories, snapshot):
    job = StoppedJob(directories, 3)
    assert job.find_gap() is None
    plan = plan_resubmission(job, snapshot, ImportPolicy(submitted_ranges=[range(5, 9)]))
    return [bytes(job.read_batch(record)) for record in plan.list_submitted_records()]


def add_pending_batch(directories, step, batch):
    for directory in directories:
        write_pending_batch(LocalFileSystem(directory), step, compute_secure_digest(batch), batch)


def check_damage(directories, snapshot):
    next(directories[0].glob("log/*.segment")).unlink()
    *other_paths, last_path = (path for item in directories for path in item.glob("pending/000000000006-*"))
    for path in other_paths:
        path.write_bytes(b"torn")
    assert load_batches(directories, snapshot) == REMAINING_BATCHES
    last_path.write_bytes(b"torn")
    with pytest.raises(CorruptDataError, match=r"intact copy of .*000000000006"):
        load_batches(directories, snapshot)
    for path in (*other_paths, last_path):
        path.unlink()
    with pytest.raises((InvalidInputError, CorruptDataError), match="the batch of step 6"):
        load_batches(directories, snapshot)


def check_unaccepted_batches(directories, snapshot, is_version_1):
    """A deposed leader left a rival for step 5, and a duplicate of step 7."""
    add_pending_batch(directories[:1], 5, b"other")
    add_pending_batch(directories[:1], 8, REMAINING_BATCHES[-1])
    assert load_batches(directories, snapshot) == REMAINING_BATCHES
    for step, batch in ((8, REMAINING_BATCHES[-1]), (5, b"other")):
        add_pending_batch(directories, step, batch)
        if is_version_1:
            with pytest.raises(InvalidInputError, match=f"step {step} has the batches"):
                load_batches(directories, snapshot)
        else:
            assert load_batches(directories[:2], snapshot) == REMAINING_BATCHES


def check_missing_witness(directories):
    file_system = LocalFileSystem(directories[0])
    contents, _ = read_store_copy(file_system)
    contents = msgspec.structs.replace(contents, witnesses=(Witness(Position(9, 1), 4, 27),))
    StoreCopyWriter(file_system, contents.generation).write_contents(contents, is_rewrite=True)
    assert "tail 27" in StoppedJob(directories, 3).find_gap()
    result = run_command("log", "verify", directories[0] / "log", exit_code=1)
    assert "acknowledged data is missing" in result.stdout


def test_successor_of_a_job_that_lost_its_store_trains_on_each_batch_once(tmp_path):
    snapshot, later_snapshot = tmp_path / "full.safetensors", tmp_path / "later.safetensors"
    with LocalCluster(tmp_path / "old", create_job(), 2, coordinator_count=3) as cluster:
        cluster.client.submit_batch(create_batch(1), "finished", 1, cursor="end")
        cluster.client.wait_for_commit(cluster.client.submit_batch(create_batch(2), "test", 1), 60)
        cluster.client.export_snapshot(snapshot, full_state=True)
        for step, batch in enumerate(REMAINING_BATCHES, 3):
            cluster.client.submit_batch(batch, "test", step - 1)
            if step == 4:
                cluster.client.wait_for_commit(step, 60)
                cluster.client.export_snapshot(later_snapshot, full_state=True)
                cluster.client.pause_training()
        directories = [cluster.get_data_directory(name) for name in cluster.coordinator_names]
        command = ("log", "resubmit", *directories, "--after-snapshot")
        assert (
            "expected its successor" in run_command(*command, snapshot, cluster=cluster, exit_code=1).stderr
        )
        cluster.kill_nodes(cluster.node_names)
        job_ids = (cluster.manifest.job_id,)
    (tmp_path / "old" / "metadata.sqlite").unlink()
    for is_version_1 in (False, True):
        copies = copy_directories(directories, tmp_path / f"unaccepted-{is_version_1}", is_version_1)
        assert "1 of the job's 3 coordinators" in StoppedJob([copies[0], copies[0]], 3).find_gap()
        check_unaccepted_batches(copies, snapshot, is_version_1)
        check_damage(
            copy_directories(directories, tmp_path / f"damaged-{is_version_1}", is_version_1), snapshot
        )
    check_missing_witness(copy_directories(directories, tmp_path / "witness"))

    job = msgspec.structs.replace(create_job(), initial_snapshot=str(snapshot))
    with LocalCluster(tmp_path / "new", job, 2) as cluster:
        client = cluster.client
        run_command("recover", cluster=cluster)
        result = run_command(*command, later_snapshot, cluster=cluster, exit_code=1)
        assert "did not start from the snapshot of step 4" in result.stderr
        result = run_command(*command[:3], "--after-snapshot", snapshot, cluster=cluster, exit_code=1)
        assert "1 of the job's 3 coordinators" in result.stderr

        plan = plan_resubmission(StoppedJob(directories, 3), snapshot, ImportPolicy())
        client.inherit_producers(
            Inheritance(("other",), (plan.batches[0].record,), cursors={"finished": "end"})
        )
        with pytest.raises(InvalidInputError, match="producer 'finished' has already submitted 1 batches"):
            submit_batches(client, plan, lambda done_count, total_count: None)
        client.inherit_producers(Inheritance(job_ids))

        def interrupt_after_first_batch(done_count, total_count):
            if client.get_last_sequence("test") == 2:
                raise InterruptedError

        with pytest.raises(InterruptedError):
            submit_batches(client, plan, interrupt_after_first_batch)
        for _ in range(2):
            assert read_json(*command, snapshot, cluster=cluster) == {"batch_count": 5}
        assert [client.get_last_sequence(producer) for producer in ("finished", "test")] == [1, 6]
        assert client.get_predecessor_job_ids() == job_ids
        assert client.get_producer("finished").cursor == "end"
        assert client.submit_batch(create_batch(1), "finished", 1, cursor="end") == 0
        assert commit_batches(client, 1) == 6
        assert read_json(*command, snapshot, cluster=cluster) == {"batch_count": 5}
        assert client.get_status().tail == 6
        digests = [client.get_commit_record(step).batch.batch_digest for step in range(1, 6)]
        assert digests == [compute_secure_digest(batch) for batch in REMAINING_BATCHES]
        new_directory = cluster.get_data_directory("coordinator-0")
    with pytest.raises(InvalidInputError, match="expected one job"):
        StoppedJob([*directories, new_directory], 3)
    with pytest.raises(InvalidInputError, match="is not step 2 of job"):
        plan_resubmission(StoppedJob([new_directory], 3), snapshot, ImportPolicy())
