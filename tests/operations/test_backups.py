"""`livestage backup` and `livestage restore`, on real clusters."""

import asyncio
import contextlib
import os
import shutil
import subprocess
from collections import defaultdict
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livestage.backup import catalog
from livestage.backup.creation import IncompleteBackupError, create_backup
from livestage.backup.locations import BucketLocation, DirectoryLocation
from livestage.backup.restoration import extract_log, restore_backup
from livestage.client import Client, ConflictError
from livestage.coordinator.schema import StoredState
from livestage.protocol.batches import decode_batch
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.provisioning.join import JoinedWorker
from livestage.storage.log import LogReader
from livestage.storage.log_format import STEPS_PER_SEGMENT, TRIM_MARGIN_STEPS, get_segment_path
from livestage.testbed.cluster import LocalCluster
from tests.commands import ROOT, build_command, read_json, run_command
from tests.feed.s3_server import requires_s3, run_s3_server
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.provisioning.joining import run_joined_workers, write_token

pytestmark = pytest.mark.cluster

ROWS_PER_BATCH = 4


def export_state(cluster, path):
    cluster.client.export_snapshot(path, full_state=True)
    return path.read_bytes()


def replay_backup(url, directory):
    """Return the full state that the backup's log gives."""
    run_command("restore", url, "--log-only", directory)
    run_command("log", "verify", directory)
    run_command(
        "replay", directory, "--full-state", "--output", path := directory.with_suffix(".safetensors")
    )
    return path.read_bytes()


def flip_last_byte(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_job_survives_the_loss_of_every_disk_and_a_new_split_and_trains_each_row_once(tmp_path):
    job = JobConfig(
        name="years",
        model="tests.operations.row_model:RowRegressor",
        stage_count=2,
        holders_per_stage=3,
        data_parallel_size="auto",
        update_delay=1,
    )
    source, url = tmp_path / "rows.csv", tmp_path / "backups"
    source.write_text("row,target\n")

    def append_rows(first_step, last_step):
        rows = range((first_step - 1) * ROWS_PER_BATCH, last_step * ROWS_PER_BATCH)
        with source.open("a") as file:
            file.writelines(f"{row},{row % 3}\n" for row in rows)

    append_rows(1, 6)
    with (
        LocalCluster(tmp_path / "cluster", job, 0, store="etcd") as cluster,
        contextlib.ExitStack() as workers,
    ):
        client = cluster.client
        run_command("start", cluster=cluster)
        token_path = write_token(cluster, tmp_path / "token")
        workers.enter_context(run_joined_workers(cluster, token_path, 6, tmp_path / "lost-disks"))
        command = build_command(
            "feed", source, "--follow", "--state-directory", tmp_path / "feed", cluster=cluster
        )
        with subprocess.Popen(command, cwd=ROOT) as feed:
            try:
                client.wait_for_commit(6, 120)
                assert read_json("backup", url, cluster=cluster)["step"] == 6
                append_rows(7, 9)
                client.wait_for_commit(9, 60)
                client.pause_training()
                append_rows(10, 12)
                cluster.wait_for_status(lambda status: status.tail == 12)
                expected_state = export_state(cluster, tmp_path / "state")
                assert "has step 9 and 3 queued" in run_command("backup", url, cluster=cluster).stdout
                client.resume_training()
                append_rows(13, 16)  # The feed's state file is now ahead of the backup.
                client.wait_for_commit(16, 60)
                assert "up to 16" in run_command("restore", url, cluster=cluster, exit_code=1).stderr

                workers.close()
                cluster.restart_with_empty_disks()
                run_command("start", cluster=cluster)
                workers.enter_context(run_joined_workers(cluster, token_path, 6, tmp_path / "new-disks"))
                append_rows(17, 20)
                assert (
                    "run `livestage restore`"
                    in run_command("backup", url, cluster=cluster, exit_code=1).stderr
                )
                assert "UTC, has step 9" in run_command("restore", url, cluster=cluster).stdout
                assert export_state(cluster, tmp_path / "state") == expected_state
                client.resume_training()
                client.wait_for_commit(20, 120)

                save_config(job_file := tmp_path / "job.toml", replace(job, stage_count=3))
                assert read_json("update", job_file, cluster=cluster)["step"] == 21
                append_rows(21, 24)
                assert len(client.wait_for_commit(25, 120).state_digests) == 3
            finally:
                feed.kill()
        assert client.get_status().tail == 25
        run_command("backup", url, cluster=cluster)
        run_command("log", "verify", cluster=cluster)
        assert replay_backup(url, tmp_path / "log") == export_state(cluster, tmp_path / "state")
    entries = LogReader.open_directory(tmp_path / "log").iterate_entries()
    rows = [row for _, batch in entries for row in decode_batch(bytes(batch)).get("row", ())]
    assert rows == list(range(24 * ROWS_PER_BATCH))


def test_restore_refuses_newer_workers_and_damage_and_can_be_repeated(tmp_path):
    url = tmp_path / "backups"
    with LocalCluster(tmp_path / "cluster", create_job(), 3) as cluster:
        for _ in range(2):
            commit_batches(cluster.client, 2)
            run_command("backup", url, cluster=cluster)
        assert "needs no restore" in run_command("restore", url, cluster=cluster, exit_code=1).stderr
        commit_batches(cluster.client, 1)
        holders = cluster.get_holders(0)
        cluster.restart_with_empty_disks(holders)
        assert "have newer data" in run_command("restore", url, cluster=cluster, exit_code=1).stderr
        assert all(any(cluster.get_data_directory(name).glob("records/*")) for name in holders)
        cluster.kill_nodes(holders)
        for name in holders:
            cluster.start_node(name, "empty")
        cluster.wait_for_holders()
        flip_last_byte(max(url.glob("log/*")))
        assert "backups [1, 2]" in run_command("restore", url, cluster=cluster, exit_code=1).stderr
        assert read_json("restore", url, "--number", 1, cluster=cluster)["step"] == 2
        assert commit_batches(cluster.client, 1) == 3
        assert "use another URL" in run_command("backup", url, cluster=cluster, exit_code=1).stderr


def test_restore_needs_every_running_coordinator_and_gives_a_majority_the_log(tmp_path, monkeypatch):
    location = DirectoryLocation(tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        client, uploaded_paths = cluster.client, defaultdict(list)
        commit_batches(client, 2)
        backup = create_backup(client, location, keep_count=1).backup
        cluster.restart_with_empty_disks()
        outdated_config = replace(client.config, coordinators=client.config.coordinators[:1])
        with Client(outdated_config) as outdated, pytest.raises(ConflictError, match=r"client\.toml lacks"):
            restore_backup(outdated, location, backup)

        def record_installation(name, request):
            uploaded_paths[name] += request.paths
            Client.install_backup(client, name, request)

        monkeypatch.setattr(client, "install_backup", record_installation)
        restore_backup(client, location, backup)
        assert sum(get_segment_path("log", 1) in paths for paths in uploaded_paths.values()) == 2
        cluster.kill_node(next(iter(uploaded_paths)))
        assert commit_batches(client, 1) == 3


def test_restore_keeps_the_keys_that_joined_on_the_empty_disks(tmp_path):
    """Otherwise a name counts as one of the fleet file, or its key is not revoked when it joins again."""

    def join_names(directory, names):
        for name in names:
            worker = JoinedWorker(address, token_path, name, tmp_path / directory / name)
            asyncio.run(worker.join_fleet(lambda *_, **__: None))
        return read_settings().joined_keys

    def read_settings():
        return StoredState.decode(cluster.client.get_store_state().values).settings

    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        address = cluster.client.config.coordinators[0].api_address
        commit_batches(cluster.client, 1)
        token_path = write_token(cluster, tmp_path / "token")
        old_keys = join_names("lost", ["absent", "replaced"])
        run_command("backup", url := tmp_path / "backups", cluster=cluster)
        cluster.restart_with_empty_disks()
        new_keys = join_names("new", ["replaced", "added"])
        run_command("restore", url, cluster=cluster)
        settings = read_settings()
        assert (settings.joined_keys, settings.revoked) == (old_keys | new_keys, (old_keys["replaced"],))


def test_backup_that_outlasts_a_restore_stores_the_restored_history(tmp_path):
    location = DirectoryLocation(url := tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        client = cluster.client
        commit_batches(client, 1)
        create_backup(client, location, keep_count=1)
        commit_batches(client, 2)

        def restore_job(phase, *counts):
            if phase == "Copying the log":
                cluster.restart_with_empty_disks()
                run_command("restore", url, cluster=cluster)

        assert create_backup(client, location, keep_count=1, on_progress=restore_job).backup.record.step == 1
        commit_batches(client, 1)
        assert create_backup(client, location, keep_count=1).backup.record.step == 2


def test_failed_backup_leaves_earlier_ones_and_later_ones_repair_and_expire_files(tmp_path, monkeypatch):
    location = DirectoryLocation(url := tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        client = cluster.client
        commit_batches(client, 2)
        create_backup(client, location, keep_count=1)
        earlier_files = read_files(url)
        commit_batches(client, 2)

        def write_wrong_bytes(path, source):
            (url / path).write_bytes(source.read()[::-1])

        with monkeypatch.context() as patch, pytest.raises(CorruptDataError, match="what was written"):
            patch.setattr(location, "write_file", write_wrong_bytes)
            create_backup(client, location, keep_count=1)
        assert read_files(url).items() >= earlier_files.items()
        assert client.get_status().backup_step == catalog.read_backup(location, None).record.step == 2

        result = create_backup(client, location, keep_count=1)
        assert result.written_bytes == result.backup.log_parts[-1].size
        assert [(part.first_step, part.last_step) for part in result.backup.log_parts] == [(1, 2), (3, 4)]
        for path in (min(url.glob("log/*")), *url.glob("snapshots/*")):
            flip_last_byte(path)
        backup = create_backup(client, location, keep_count=1).backup
        expected_paths = {*catalog.list_indexes(location), *(file.path for file in backup.list_files())}
        assert {str(path.relative_to(url)) for path in read_files(url)} == expected_paths
        assert len(expected_paths) == 3
        assert replay_backup(url, tmp_path / "log") == export_state(cluster, tmp_path / "state")


def test_backup_without_a_current_snapshot_stores_the_log_and_does_not_count(tmp_path, monkeypatch):
    location = DirectoryLocation(url := tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", job := create_job(), 2) as cluster:
        client = cluster.client

        def back_up_without_space(origin_step):
            with monkeypatch.context() as patch:
                patch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=0))
                with pytest.raises(IncompleteBackupError, match=f"are free.*from step {origin_step},"):
                    create_backup(client, location, keep_count=1)
            assert catalog.read_backup(location, None).record.step == client.get_status().head

        commit_batches(client, 2)
        back_up_without_space(0)
        assert client.get_status().backup_step is None
        assert create_backup(client, location, keep_count=1).backup.snapshot.last_step == 2

        # The second update has no step yet, so `revision_step` says nothing about the first.
        for max_lag_steps, batch_count in ((5, 2), (6, 0)):
            save_config(job_file := tmp_path / "job.toml", replace(job, max_lag_steps=max_lag_steps))
            run_command("update", job_file, cluster=cluster)
            if batch_count:
                commit_batches(client, batch_count)
        back_up_without_space(2)
        assert client.get_status().backup_step == 2
        assert "a restore replays with earlier code" in run_command("status", cluster=cluster).stdout
        assert "Verified" in run_command("backup", url, cluster=cluster).stdout
        assert catalog.read_backup(location, None).snapshot.last_step == 4


@pytest.mark.parametrize("number", [None, 1])
def test_extraction_outlasts_the_deletion_of_its_backup(tmp_path, number):
    """With `number`, the deletion follows the first file. Without, it precedes all files."""
    location = DirectoryLocation(url := tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        client = cluster.client
        first_head = commit_batches(client, STEPS_PER_SEGMENT + 1)
        backup = create_backup(client, location, keep_count=1).backup
        last_head = commit_batches(client, 1)

        def replace_last_part(*progress):
            if (path := url / backup.log_parts[-1].path).exists():
                flip_last_byte(path)
                create_backup(client, location, keep_count=1)
                assert not path.exists()

        if number is None:
            replace_last_part()
        extracted, first_step = extract_log(location, backup, tmp_path / "log", replace_last_part, number)
    assert (first_step, extracted.record.step) == (1, last_head if number is None else first_head)
    assert len(list(LogReader.open_directory(tmp_path / "log").iterate_entries())) == extracted.record.step


@requires_s3
def test_interrupted_write_to_s3_publishes_no_index(tmp_path, monkeypatch):
    (tmp_path / "s3").mkdir()
    with run_s3_server(tmp_path / "s3"), LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        client, location = cluster.client, BucketLocation("s3://data/job")
        commit_batches(client, 1)
        backup = create_backup(client, location, keep_count=3).backup

        def copy_prefix(source, stream, block_bytes):
            stream.write(source.read(20))
            raise KeyboardInterrupt

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(shutil, "copyfileobj", copy_prefix)
            catalog.write_index(location, replace(backup, number=2))
        assert catalog.read_backup(location, None) == backup
        assert create_backup(client, location, keep_count=3).warnings == []
        assert location.list_files(catalog.INDEX_DIRECTORY).keys() == catalog.list_indexes(location).keys()


@requires_s3
def test_retention_waits_for_a_backup_in_s3_from_which_the_trimmed_job_is_restored(tmp_path):
    url, last_step = "s3://data/job", TRIM_MARGIN_STEPS + STEPS_PER_SEGMENT + 10
    (tmp_path / "s3").mkdir()
    job = replace(create_job(), snapshot_interval_steps=last_step - 5, log_retention_steps=1)
    with (
        run_s3_server(tmp_path / "s3"),
        LocalCluster(tmp_path / "cluster", job, 2, coordinator_count=3) as cluster,
    ):
        client = cluster.client
        commit_batches(client, 3)
        run_command("backup", url, cluster=cluster)
        commit_batches(client, last_step - 5 - 3)
        cluster.wait_for_status(
            lambda status: any(item.storage.snapshot_steps for item in status.coordinators)
        )
        commit_batches(client, 5)
        client.export_snapshot(tmp_path / "full", full_state=True)
        with pytest.raises(InvalidInputError, match="backup has only step 3"):
            client.trim_log(tmp_path / "full")
        assert client.get_log_info().base_step is None
        run_command("backup", url, cluster=cluster)
        cluster.wait_until(lambda: client.get_log_info().first_step > 1)
        run_command("backup", url, "--keep", 1, cluster=cluster)

        cluster.restart_with_empty_disks()
        run_command("restore", url, cluster=cluster)
        assert client.submit_batch(create_batch(last_step), "test", last_step) == last_step
        assert export_state(cluster, tmp_path / "state") == (tmp_path / "full").read_bytes()
        commit_batches(client, 1)
        cluster.wait_for_status(
            lambda status: all(item.base_step and item.has_complete_log for item in status.coordinators)
        )
        run_command("log", "verify", cluster=cluster)
        assert "Wrote steps 1 to" in run_command("restore", url, "--log-only", tmp_path / "log").stdout
        run_command("log", "verify", tmp_path / "log")
        environment = os.environ | {"AWS_SECRET_ACCESS_KEY": "wrong-secret"}
        errors = run_command("backup", url, cluster=cluster, exit_code=1, env=environment).stderr
        assert url in errors and "wrong-secret" not in errors
