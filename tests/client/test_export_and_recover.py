"""Export and recovery against real coordinator and worker processes."""

import contextlib
import os
import subprocess
import sys
import threading
import time

import msgspec
import pytest

from livestage.client import export
from livestage.client.export import export_with_retention
from livestage.client.snapshot_sink import SnapshotSink
from livestage.forecasting.jobs import create_sized_job, iterate_batches
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.status import JobState
from livestage.storage.snapshots import SnapshotReader
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command

pytestmark = pytest.mark.cluster
JOB = create_sized_job(2, 3_000_000, 16_000, 0.2, holders_per_stage=2)


def train_until(cluster, step):
    batches, first = iterate_batches(JOB, None, step), cluster.client.get_last_sequence("test") + 1
    for sequence in range(first, step + 1):
        cluster.client.submit_batch(next(batches), "test", sequence)
    cluster.client.wait_for_commit(step, 60)


@contextlib.contextmanager
def train_continuously(cluster):
    stop = threading.Event()

    def submit_batches():
        for sequence, batch in enumerate(iterate_batches(JOB, None, 0), 1):
            step = cluster.client.submit_batch(batch, "background", sequence)
            cluster.client.wait_for_commit(max(1, step - 2), 60)
            if stop.is_set():
                return

    thread = threading.Thread(target=submit_batches)
    thread.start()
    try:
        cluster.wait_for_step(3)
        yield
    finally:
        stop.set()
        thread.join()


def check_against_commit(cluster, path, step):
    with SnapshotReader(path) as reader:
        digests = [reader.read_image(stage).descriptor.compute_state_digest().hex() for stage in range(2)]
        assert reader.step == step
    assert tuple(digests) == cluster.client.wait_for_commit(step, 60).state_digests


def test_export_under_load_equals_the_replay_and_survives_a_source_and_the_leader(tmp_path):
    with LocalCluster(tmp_path / "c", JOB, 5, coordinator_count=3, link_mbps=10, is_loopback=True) as cluster:
        cluster.wait_for_holders()
        with train_continuously(cluster):
            exported_step = read_json("export", tmp_path / "weights", cluster=cluster)["step"]
            targets = [cluster.get_leader(), cluster.get_holders(1)[0]]

            def kill_targets(received_bytes, total_bytes):
                assert not targets or received_bytes < total_bytes
                cluster.kill_nodes(targets)
                targets.clear()

            step = cluster.client.export_snapshot(
                tmp_path / "full", full_state=True, on_progress=kill_targets
            )
            assert not targets
        check_against_commit(cluster, tmp_path / "full", step)
        cluster.client.copy_log(tmp_path / "log")
    run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed", "--until-step", exported_step)
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "weights").read_bytes()


def test_export_reports_only_its_whole_size_as_the_total(tmp_path, monkeypatch):
    select_chunks = SnapshotSink.select_chunks

    def select_chunks_slowly(sink):
        chunk_indexes = select_chunks(sink)
        time.sleep(3 * export.POLL_INTERVAL_S)
        return chunk_indexes

    monkeypatch.setattr(SnapshotSink, "select_chunks", select_chunks_slowly)
    reports = []
    with LocalCluster(tmp_path / "c", JOB, 4) as cluster:
        cluster.wait_for_holders()
        cluster.client.export_snapshot(tmp_path / "full", on_progress=lambda *report: reports.append(report))
    assert {total_bytes for _, total_bytes in reports} == {reports[-1][0]}


def test_export_has_the_mode_of_the_umask_or_of_the_file_that_it_replaces(tmp_path):
    (tmp_path / "reference").touch()
    with LocalCluster(tmp_path / "c", JOB, 4) as cluster:
        cluster.wait_for_holders()
        cluster.client.export_snapshot(path := tmp_path / "weights")
        assert path.stat().st_mode == (tmp_path / "reference").stat().st_mode
        path.chmod(0o640)
        cluster.client.export_snapshot(path)
        assert path.stat().st_mode & 0o777 == 0o640


def test_retention_then_recovery_then_a_successor_job(tmp_path, monkeypatch):
    monkeypatch.setattr(export, "choose_process_count", lambda stages: 2)
    exports = tmp_path / "exports"
    with LocalCluster(tmp_path / "first", JOB, 4) as cluster:
        client = cluster.client
        cluster.wait_for_holders()
        with pytest.raises(InvalidInputError, match=r"output = .*absent"):
            client.export_snapshot(tmp_path / "absent" / "file")
        assert export_with_retention(client, exports, 2)[0] == 0
        (exports / "other.safetensors").touch()
        paths = []
        for step in (2, 4, 4):
            train_until(cluster, step)
            paths.append(export_with_retention(client, exports, 2)[1])
        assert set(os.listdir(exports)) == {"other.safetensors", *(path.name for path in paths)}
        assert "Nothing to recover" in run_command("recover", cluster=cluster).stdout

        for step, options in ((6, ()), (8, ("--from-snapshot", paths[-1]))):
            train_until(cluster, step)
            holders = cluster.wait_for_holders().stages[1].holders
            cluster.kill_nodes(holders)
            cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
            with pytest.raises(LivestageError, match=r"no member of stages \[1\]"):
                client.export_snapshot(paths[0], timeout_s=1)
            for name in holders:
                cluster.start_node(name, "empty")
            assert read_json("recover", *options, cluster=cluster) == {"step": step, "stages": [1]}
        train_until(cluster, 9)
        check_against_commit(cluster, paths[0], 2)

    successor = msgspec.structs.replace(JOB, seed=1, initial_snapshot=str(paths[0]))
    with LocalCluster(tmp_path / "second", successor, 4) as cluster:
        run_command("recover", cluster=cluster)
        assert cluster.client.export_snapshot(tmp_path / "seeded", full_state=True) == 0
        with SnapshotReader(tmp_path / "seeded") as seeded, SnapshotReader(paths[0]) as original:
            assert seeded.get_state_digests() == original.get_state_digests()
        train_until(cluster, 1)


def test_export_imports_no_pytorch():
    program = "import sys, livestage.cli.export, livestage.client.export; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0


def test_lost_stage_of_a_sharded_job_is_recovered_from_the_log(tmp_path):
    job = msgspec.structs.replace(JOB, data_parallel_size=3, gradient_bits=4, matmul_precision="int8")
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        train_until(cluster, 3)
        holders = cluster.client.wait_for_commit(3, 60).voters[1]
        cluster.kill_nodes(holders)
        cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
        for name in holders:
            cluster.start_node(name, "empty")
        assert read_json("recover", cluster=cluster) == {"step": 3, "stages": [1]}
        train_until(cluster, 5)
        assert cluster.client.export_snapshot(tmp_path / "weights") == 5
        cluster.client.copy_log(tmp_path / "log")
    run_command("replay", tmp_path / "log", "--output", tmp_path / "replayed")
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "weights").read_bytes()
