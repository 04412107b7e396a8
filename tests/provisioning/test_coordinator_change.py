"""`livestage change-coordinators` on real processes, with etcd, while a producer submits batches."""

import shutil
import subprocess
import sys
from itertools import pairwise

import pytest
from msgspec.structs import replace

from livestage.backup.creation import create_backup
from livestage.backup.locations import DirectoryLocation
from livestage.backup.restoration import restore_backup
from livestage.client import Client
from livestage.client.errors import ConflictError, WaitTimeoutError
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import LivestageError
from livestage.provisioning.coordinator_change import CoordinatorChange
from livestage.provisioning.etcd_config import ETCD_JOIN_CONFIG_NAME, ETCD_REVOCATION_LIST_NAME
from livestage.provisioning.fleet import load_applied_fleet
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.operations.helpers import Producer, commit_batches, create_job
from tests.support.coordinator_changes import change_coordinators, edit_fleet, wait_for_coordinators
from tests.support.etcd_members import list_accepted_keys

pytestmark = pytest.mark.cluster


def add_with_interruption(cluster, name, port):
    edit_fleet(cluster, name, port)
    command = [sys.executable, "-m", "livestage", "change-coordinators", cluster.directory, "--timeout", "90"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert any(ETCD_JOIN_CONFIG_NAME in line for line in process.stdout)
        process.kill()
    if name in cluster.coordinator_names:
        cluster.wait_for_exit(f"{name}-etcd")
        cluster.kill_node(name)
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.rmtree(f"{cluster.get_data_directory(name)}-etcd")
    cluster.start_added_coordinator(name)
    change_coordinators(cluster)


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_add_remove_the_leader_and_move_while_training(tmp_path):
    with LocalCluster(tmp_path, create_job(holders_per_stage=3), 3, store="etcd") as cluster:
        names = set(cluster.coordinator_names)
        cluster.wait_for_holders()
        cluster.kill_node("server-2")
        first_step = commit_batches(cluster.client, 2)
        with cluster.create_client() as client, Producer(client) as producer:
            add_with_interruption(cluster, "coordinator-3", 17040)
            wait_for_coordinators(cluster, names := names | {"coordinator-3"})

            edit_fleet(cluster, removed_name := cluster.get_leader())
            assert not list(tmp_path.rglob(ETCD_REVOCATION_LIST_NAME))
            change_coordinators(cluster)
            cluster.wait_for_exit(f"{removed_name}-etcd")
            wait_for_coordinators(cluster, names := names - {removed_name})

            add_with_interruption(cluster, moved_name := min(names), 17050)
            wait_for_coordinators(cluster, names)
            # Only the moved member has started since the removal.
            assert list_accepted_keys(tmp_path, moved_name, tmp_path / "nodes" / removed_name) == []
            assert len(list_accepted_keys(tmp_path, moved_name, tmp_path / "nodes" / max(names))) == 3
            change_coordinators(cluster)
            producer.wait_for_commits(3)
            commits = [client.wait_for_commit(step) for step in range(first_step, producer.steps[-1] + 1)]
            longest_interval_s = max(b.committed_unix_s - a.committed_unix_s for a, b in pairwise(commits))
            print(f"{len(commits)} commits, longest interval {longest_interval_s:.2f} s")
            assert longest_interval_s < 5

            # Only the added and the moved host remain, which no running node has in its configuration.
            cluster.kill_node(stopped_name := min(names - {moved_name}))
            cluster.start_node("server-2")
            producer.wait_for_commits(3)
            cluster.wait_for_holders()
        assert producer.steps == list(range(first_step + 1, producer.steps[-1] + 1))
        with cluster.create_client() as client:
            assert {endpoint.name for endpoint in client.config.coordinators} == names
        run_command("backup", tmp_path / "backups", cluster=cluster)
        cluster.kill_nodes(cluster.node_names)
        for read_names, is_majority in ((names - {stopped_name}, True), ({removed_name, moved_name}, False)):
            job = StoppedJob([cluster.get_data_directory(name) for name in read_names], 3)
            assert (job.find_gap() is None) == is_majority

        # Only one of the first three etcd members remains at its address.
        cluster.coordinator_names.remove(removed_name)
        cluster.node_names.remove(removed_name)
        cluster.restart_with_empty_disks()
        run_command("restore", tmp_path / "backups", cluster=cluster)
        assert commit_batches(cluster.client, 1) == producer.steps[-1] + 1
        wait_for_coordinators(cluster, names)


def test_unsafe_change_is_refused_and_an_unfinished_one_can_be_undone(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:
        commit_batches(cluster.client, 2)
        cluster.kill_node("coordinator-0")
        cluster.wait_for_status(lambda status: len(status.live_coordinators) == 2)
        edit_fleet(cluster, "coordinator-3", 17040)
        with pytest.raises(WaitTimeoutError):
            change_coordinators(cluster, timeout_s=0)

        def interrupt(message):
            raise LivestageError(message)

        with pytest.raises(LivestageError, match="coordinator-3 does not answer"):
            CoordinatorChange(tmp_path, 90, interrupt).apply_fleet_file(cluster.client)
        messages = [condition.message for condition in cluster.client.get_status().conditions]
        assert "coordinator-3 is being added or removed." in messages
        commit_batches(cluster.client, 2)
        edit_fleet(cluster, "coordinator-3")
        change_coordinators(cluster)
        edit_fleet(cluster, "coordinator-1")
        with pytest.raises(ConflictError, match=r"no healthy majority .* coordinator-0 does not answer"):
            change_coordinators(cluster)
        status = cluster.client.get_status()
        assert len(status.voters) == len(status.coordinators) == 3


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_restore_keeps_a_change_that_was_made_on_the_empty_disks(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, store="etcd") as cluster:
        commit_batches(cluster.client, 2)
        run_command("backup", tmp_path / "backups", cluster=cluster)
        cluster.restart_with_empty_disks()
        *names, removed_name = cluster.coordinator_names
        wait_for_coordinators(cluster, {*names, removed_name})
        cluster.kill_node(removed_name)
        edit_fleet(cluster, removed_name)
        change_coordinators(cluster)
        run_command("restore", tmp_path / "backups", cluster=cluster)
        assert commit_batches(cluster.client, 1) == 3
        assert {item.name for item in cluster.client.get_status().coordinators} == set(names)


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_restore_on_coordinators_with_other_addresses(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, store="etcd") as cluster:
        commit_batches(cluster.client, 2)
        run_command("backup", tmp_path / "backups", cluster=cluster)
        fleet = load_applied_fleet(tmp_path)
        port_keys = ("port", "api_port", "etcd_client_port", "etcd_peer_port")
        hosts = tuple(
            replace(host, **{key: 17040 + 10 * index + offset for offset, key in enumerate(port_keys)})
            for index, host in enumerate(fleet.coordinators)
        )
        save_config(path := tmp_path / "edited.toml", replace(fleet, coordinators=hosts))
        arguments = ("init", "--for-restore", "--fleet", path, "--output", tmp_path)
        assert "needs no restore" in run_command(*arguments, exit_code=1).stderr
        assert load_applied_fleet(tmp_path) == fleet

        cluster.kill_nodes(cluster.node_names)
        run_command(*arguments)
        cluster.restart_with_empty_disks()
        run_command("restore", tmp_path / "backups", cluster=cluster)
        with Client.from_file(tmp_path / "operator" / "client.toml") as client:
            assert set(client.config.coordinators) == {host.get_endpoint() for host in hosts}
            assert commit_batches(client, 1) == 3
            assert len(client.get_status().voters) == 3


def test_restore_refuses_a_client_without_a_coordinator_that_was_added_after_the_backup(tmp_path):
    location = DirectoryLocation(tmp_path / "backups")
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=1) as cluster:
        commit_batches(cluster.client, 2)
        backup = create_backup(cluster.client, location, keep_count=1).backup
        edit_fleet(cluster, "coordinator-1", 17040)
        cluster.start_added_coordinator("coordinator-1")
        change_coordinators(cluster)
        cluster.restart_with_empty_disks()
        outdated_config = replace(cluster.client.config, coordinators=cluster.client.config.coordinators[:1])
        with Client(outdated_config) as outdated, pytest.raises(ConflictError, match=r"lacks.*coordinator-1"):
            restore_backup(outdated, location, backup)
        run_command("restore", location.url, cluster=cluster)
        assert commit_batches(cluster.client, 1) == 3
        assert len(cluster.client.get_status().voters) == 2
