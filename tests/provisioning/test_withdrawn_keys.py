"""A key ends with the command that withdraws it, and so does all that depends on it."""

import asyncio
import shutil
import time

import pytest
from msgspec.structs import replace

from livestage.client import AccessDeniedError, Client
from livestage.coordinator.leader.controls import MAX_OBSOLETE_KEY_BYTES
from livestage.coordinator.schema import StoredState
from livestage.protocol.api import ObsoleteKeysRequest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revocations import OBSOLETE_KEYS_FILE, format_key_id, get_revoked_name
from livestage.protocol.timeouts import TIMEOUTS
from livestage.provisioning import join
from livestage.provisioning.fleet import load_applied_fleet, update_fleet
from livestage.provisioning.fleet_config import FleetWorker
from livestage.provisioning.tokens import JoinToken
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from tests.commands import run_command
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.provisioning.helpers import add_operator, copy_credentials
from tests.provisioning.joining import join_fleet, wait_for_worker, write_token

pytestmark = pytest.mark.cluster


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        yield cluster


@pytest.fixture
def fleet_directory(cluster, tmp_path):
    """The operator's copy, from which no file reaches a node by itself."""
    ignore = shutil.ignore_patterns("data*", "*.sqlite*", "logs")
    return shutil.copytree(cluster.directory, tmp_path / "fleet", ignore=ignore)


def run_update(directory, *options, **changes):
    save_config(path := directory / "edited.toml", replace(load_applied_fleet(directory), **changes))
    return run_command("init", "--update", *options, "--fleet", path, "--output", directory).stdout


def read_settings(cluster):
    return StoredState.decode(cluster.client.get_store_state().values).settings


def list_revoked_names(cluster):
    return list(map(get_revoked_name, read_settings(cluster).revoked))


def create_worker_entry(name):
    return FleetWorker(name=name, host="127.0.0.1", port=reserve_port())


@pytest.mark.parametrize("change", ["revoked", "reissued", "removed"])
def test_operator_and_its_tokens_end_without_a_copied_file(cluster, fleet_directory, tmp_path, change):
    operators = load_applied_fleet(fleet_directory).operators
    run_update(fleet_directory, operators=(*operators, "laptop"))
    with Client.from_file(
        shutil.copytree(fleet_directory / "laptop", tmp_path / "old") / "client.toml"
    ) as old:
        (token_path := tmp_path / "token").write_text(JoinToken.request(old, 600).encode())
        other_token_path = write_token(cluster, tmp_path / "other-token")
        worker = join_fleet(cluster, token_path, "early", tmp_path / "early")
        if change == "revoked":
            run_command("revoke", "laptop", "--force", cluster=cluster)
        elif change == "reissued":
            assert "Revoked the old keys of laptop" in run_update(fleet_directory, "--reissue", "laptop")
            with Client.from_file(fleet_directory / "laptop/client.toml") as new:
                other_token_path.write_text(JoinToken.request(new, 600).encode())
        else:
            assert "Revoked the old keys of laptop" in run_update(fleet_directory, operators=operators)
        with pytest.raises(AccessDeniedError, match="revoked"):
            old.get_status()
    with pytest.raises(AccessDeniedError, match="operator 'laptop' that requested it"):
        join_fleet(cluster, token_path, "late", tmp_path / "late")
    join_fleet(cluster, other_token_path, "late", tmp_path / "late")
    asyncio.run(worker.refresh_files())


def test_keys_in_service_end_by_themselves_after_a_restart_of_the_leader(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(holders_per_stage=3), 3) as cluster:
        cluster.wait_for_status(lambda status: len(status.stages[0].holders) == 3)
        directory = shutil.copytree(
            cluster.directory, tmp_path / "fleet", ignore=shutil.ignore_patterns("data*", "*.sqlite*", "logs")
        )
        names, workers = ("coordinator-0", "server-0"), load_applied_fleet(directory).workers
        output = run_update(directory, *(f"--reissue={name}" for name in names), workers=workers[:2])
        assert "still needs coordinator-0, server-0" in output and "still needs server-2" in output
        commit_batches(cluster.client, 1)
        assert list_revoked_names(cluster) == []
        for name in names:
            copy_credentials(directory / "nodes" / name, cluster.directory / "nodes" / name)
        cluster.wait_until(lambda: list_revoked_names(cluster) == list(names))
        cluster.kill_node("coordinator-0")
        cluster.start_node("coordinator-0")
        commit_batches(cluster.client, 1)
        run_command("drain", "server-2", cluster=cluster)
        cluster.wait_until(lambda: list_revoked_names(cluster) == [*names, "server-2"])
        assert commit_batches(cluster.client, 1) == 3


def test_silence_ends_a_reissued_key_only_during_an_update(cluster, fleet_directory):
    def pause_until_silent():
        cluster.pause_node("server-0")
        wait_for_worker(cluster, "server-0", lambda worker: not worker.is_live)

    assert "still needs server-0" in run_update(fleet_directory, "--reissue=server-0")
    pause_until_silent()
    time.sleep(2 * TIMEOUTS.demotion_s)  # The leader checks the keys several times.
    assert list_revoked_names(cluster) == []
    cluster.resume_node("server-0")
    assert commit_batches(cluster.client, 1) == 2
    pause_until_silent()
    run_update(fleet_directory)
    assert list_revoked_names(cluster) == ["server-0"]


@pytest.mark.parametrize("is_sent", [True, False])
def test_move_to_the_fleet_file_ends_the_joined_key_but_no_later_one(
    cluster, fleet_directory, tmp_path, is_sent
):
    def copy_keys_file(directory):
        shutil.copy(directory / OBSOLETE_KEYS_FILE, cluster.directory / "nodes/coordinator-0")

    token_path, fleet = write_token(cluster, tmp_path / "token"), load_applied_fleet(fleet_directory)
    first, workers = join_fleet(cluster, token_path, "moved", tmp_path / "first"), fleet.workers
    if is_sent:
        run_update(fleet_directory, workers=(*workers, create_worker_entry("moved")))
    else:
        update_fleet(fleet_directory, replace(fleet, workers=(*workers, create_worker_entry("moved"))))
        copy_keys_file(fleet_directory / "authority")
        cluster.wait_until(lambda: list_revoked_names(cluster))
    assert read_settings(cluster).joined_keys == {}
    (unused_path := tmp_path / "unused").write_bytes(token_path.read_bytes())
    token_path.unlink()
    with pytest.raises(AccessDeniedError, match="is revoked"):
        asyncio.run(first.refresh_files())

    copy_keys_file(fleet_directory / "authority")  # It is outdated from here on.
    run_update(fleet_directory, workers=workers)
    second = join_fleet(cluster, unused_path, "moved", tmp_path / "second")
    unused_path.unlink()
    run_update(fleet_directory)  # It makes the leader revoke all keys that are due.
    asyncio.run(second.refresh_files())
    assert list(read_settings(cluster).joined_keys) == ["moved"]


def test_worker_that_left_the_fleet_file_renews_its_joined_key(tmp_path):
    """The coordinator has started with that name in its configuration."""
    with LocalCluster(tmp_path / "cluster", create_job(), 3, stopped_nodes=["server-2"]) as cluster:
        run_command("start", cluster=cluster)
        commit_batches(cluster.client, 1)
        run_update(cluster.directory, workers=load_applied_fleet(cluster.directory).workers[:2])
        worker = join_fleet(cluster, write_token(cluster, tmp_path / "token"), "server-2", tmp_path / "data")
        (tmp_path / "token").unlink()
        old_keys = read_settings(cluster).joined_keys
        for _ in range(2):
            run_command("renew", cluster.directory)
            asyncio.run(worker.refresh_files())
        assert read_settings(cluster).joined_keys["server-2"] != old_keys["server-2"]


def test_too_many_obsolete_keys_are_refused(cluster):
    key_ids = tuple(format_key_id("a", number) for number in range(MAX_OBSOLETE_KEY_BYTES // 30))
    with pytest.raises(InvalidInputError, match="the limit is"):
        cluster.client.store_obsolete_keys(ObsoleteKeysRequest(key_ids, (), ()))
    with pytest.raises(InvalidInputError, match="replaced"):
        cluster.client.store_obsolete_keys(ObsoleteKeysRequest(("coordinator-0",), (), ()))
    assert commit_batches(cluster.client, 1) == 2 and list_revoked_names(cluster) == []


def test_join_writes_no_token_to_the_disk(cluster, tmp_path, monkeypatch):
    async def check_files(*arguments):
        contents.extend(path.read_bytes() for path in directory.rglob("*") if path.is_file())
        return await send_request(*arguments)

    token_path, directory, contents = write_token(cluster, tmp_path / "token"), tmp_path / "data", []
    credentials, send_request = JoinToken.load(token_path).credentials, join._send_to_coordinator
    (leftover := directory / "credentials/tmpa1b2c3d4").mkdir(parents=True)
    (leftover / "node.pem").write_bytes(credentials)
    monkeypatch.setattr(join, "_send_to_coordinator", check_files)
    join_fleet(cluster, token_path, "joined", directory)
    assert contents and credentials not in contents


@pytest.mark.parametrize("change", ["revoked", "removed"])
def test_producer_name_belongs_to_its_first_certificate(cluster, change):
    with (
        Client.from_file(add_operator(cluster, "first", "producers")) as first,
        Client.from_file(add_operator(cluster, "second", "producers")) as second,
    ):
        cluster.client.submit_batch(create_batch(2), "traffic", 1)
        first.submit_batch(create_batch(3), "traffic", 2, cursor="2")
        cluster.client.submit_batch(create_batch(4), "traffic", 3)
        for _ in range(2):
            with pytest.raises(AccessDeniedError, match="belongs to certificate 'first'"):
                second.submit_batch(create_batch(5), "traffic", 4, cursor="999")
            cluster.kill_node("coordinator-0")
            cluster.start_node("coordinator-0")
        assert second.submit_batch(create_batch(5), "other", 1) == 5
        if change == "revoked":
            cluster.client.revoke_certificate("first")
        else:
            run_update(cluster.directory, producers=("second",))
        assert second.submit_batch(create_batch(6), "traffic", 4) == 6


@pytest.mark.xfail(strict=True, raises=AccessDeniedError, reason="the job sees a new role as a reissue")
def test_producer_name_is_free_after_its_owner_changes_its_role(cluster):
    with Client.from_file(add_operator(cluster, "first", "producers")) as first:
        first.submit_batch(create_batch(2), "traffic", 1)
    run_update(cluster.directory, producers=("second",), monitors=("first",))
    with Client.from_file(cluster.directory / "second/client.toml") as second:
        assert second.submit_batch(create_batch(3), "traffic", 2) == 3


@pytest.mark.parametrize("source", ["command", "later backup", "workers", "refused restore"])
def test_restore_keeps_a_later_revocation(cluster, tmp_path, source):
    laptop_path, url = add_operator(cluster, "laptop"), tmp_path / "backups"
    run_command("backup", url, cluster=cluster)
    if source == "command":
        run_command("revoke", "laptop", "--force", cluster=cluster)
    else:
        cluster.client.revoke_certificate("laptop")
    commit_batches(cluster.client, 1)
    if source == "later backup":
        run_command("backup", url, cluster=cluster)
    elif source == "refused restore":
        assert "is refused" in run_command("restore", url, cluster=cluster, exit_code=1).stderr
    elif source == "workers":
        cluster.restart_with_empty_disks(cluster.worker_names)
        assert "is refused" in run_command("restore", url, cluster=cluster, exit_code=1).stderr
    cluster.restart_with_empty_disks()
    run_command("restore", url, "--number", "1", cluster=cluster)
    assert commit_batches(cluster.client, 1) == 2
    with Client.from_file(laptop_path) as laptop, pytest.raises(AccessDeniedError, match="revoked"):
        laptop.get_status()
