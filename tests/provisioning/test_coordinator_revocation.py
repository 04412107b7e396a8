"""A decommissioned coordinator loses its access to the nodes and to etcd."""

import json
import shutil
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revocations import OBSOLETE_KEYS_FILE, ObsoleteKeys, format_key_id
from livestage.provisioning.coordinator_change import revoke_removed_coordinators
from livestage.provisioning.credentials import ETCD_CLIENT_PREFIX, ETCD_MEMBER_PREFIX
from livestage.provisioning.etcd_config import ETCD_REVOCATION_LIST_NAME
from livestage.provisioning.etcd_revocations import describe_etcd_revocation
from livestage.provisioning.fleet import (
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    create_fleet,
    load_applied_fleet,
    update_fleet,
)
from livestage.provisioning.renewal import Renewal
from livestage.testbed.cluster import LocalCluster
from livestage.transport.certificates import get_tls_paths, read_certificates
from tests.commands import run_command
from tests.coordinator.calls import call_method, get_followers
from tests.operations.helpers import commit_batches, create_job
from tests.simulation.simulation import create_simulation
from tests.support.etcd_members import list_accepted_keys
from tests.support.fleets import MANIFEST

HOSTS = tuple(FleetCoordinator(name=f"c{index}", host=f"127.0.0.{index}") for index in (1, 2, 3, 4))
FLEET = FleetConfig(coordinators=HOSTS[:3], workers=(FleetWorker(name="w1", host="127.0.1.1"),))


def read_serial_numbers(directory: Path) -> set[int]:
    return {read_certificates(path)[0].serial_number for path in directory.glob("etcd-*node.crt")}


def read_revoked_numbers(directory: Path) -> set[int]:
    path = directory / ETCD_REVOCATION_LIST_NAME
    assert all((path.name in item.read_text()) == path.exists() for item in directory.glob("etcd*.yaml"))
    entries = x509.load_der_x509_crl(path.read_bytes()) if path.exists() else ()
    return {entry.serial_number for entry in entries}


def test_coordinator_key_can_be_revoked():
    with create_simulation() as simulation:
        simulation.warm_up()
        cluster, (follower, other) = simulation.cluster, get_followers(simulation)
        cluster.kill_node(follower)
        simulation.scheduler.run_for(1)
        assert call_method(simulation, "revoke_names", [follower.name]) is None
        for node in (other, leader := cluster.get_leader()):
            assert follower.name in node.process.revoked
            assert isinstance(call_method(simulation, "revoke_names", [node.name]), InvalidInputError)
        cluster.start_node(follower)
        cluster.kill_node(leader)
        cluster.start_node(leader)
        simulation.require_progress("restart")
        assert cluster.get_leader() is not follower


def test_status_advises_the_removal_of_a_revoked_coordinator():
    with create_simulation() as simulation:
        simulation.warm_up()
        simulation.cluster.kill_node(follower := get_followers(simulation)[0])
        simulation.scheduler.run_for(1)
        machine = simulation.cluster.get_leader().process.machine
        assert f"Start {follower.name}" in str(machine.get_status().conditions)
        assert call_method(simulation, "revoke_names", [follower.name]) is None
        health = str(machine.get_status().conditions)
        assert f"Start {follower.name}" not in health and "change-coordinators" in health


@pytest.mark.cluster
@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_etcd_refuses_the_old_keys_of_a_reissued_coordinator(tmp_path):
    def has_healthy_store(status):
        return [item.problem for item in status.store_members] == [None] * 3

    with LocalCluster(directory := tmp_path / "fleet", create_job(), 2, store="etcd") as cluster:
        commit_batches(cluster.client, 1)
        cluster.wait_for_status(has_healthy_store)  # Only a member that has joined can restart.
        name = cluster.coordinator_names[0]
        key_directory = directory / "nodes" / name
        shutil.copytree(key_directory, tmp_path / "old", ignore=shutil.ignore_patterns("data*"))
        arguments = ("--reissue", name, "--fleet", directory / "fleet.toml", "--output", directory)
        assert ETCD_REVOCATION_LIST_NAME in run_command("init", *arguments).stdout
        cluster.kill_nodes(cluster.coordinator_names)
        for member in cluster.coordinator_names:
            cluster.start_node(member)
        commit_batches(cluster.client, 2)
        cluster.wait_for_status(has_healthy_store)
        for member in cluster.coordinator_names:
            assert list_accepted_keys(directory, member, tmp_path / "old") == []
            assert len(list_accepted_keys(directory, member, key_directory)) == 3


def test_added_coordinator_gets_the_revocation_list(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    expected = set()
    for _ in range(2):
        assert read_revoked_numbers(tmp_path / "nodes/c2") == expected
        expected |= read_serial_numbers(tmp_path / "nodes/c1")
        shutil.rmtree(tmp_path / "nodes/c1")
        update_fleet(tmp_path, FLEET, ["c1"])
    update_fleet(tmp_path, replace(FLEET, coordinators=HOSTS))
    assert len(expected) == 4 and read_revoked_numbers(tmp_path / "nodes/c4") == expected


@pytest.mark.parametrize("text", ['# 80 ms\n{"heartbeat-interval": 80}', "heartbeat-interval: 80  # ms"])
def test_reissue_keeps_the_settings_of_an_edited_etcd_config(tmp_path, text):
    create_fleet(tmp_path, MANIFEST, FLEET)
    expected = read_serial_numbers(tmp_path / "nodes/c1")
    (path := tmp_path / "nodes/c2/etcd.yaml").write_text(text)
    update_fleet(tmp_path, FLEET, ["c1"])
    assert read_revoked_numbers(path.parent) == expected
    assert json.loads(path.read_text())["heartbeat-interval"] == 80


@pytest.mark.parametrize("content", [b"{", b"", b"[1]", b"\xff"])
def test_reissue_names_an_invalid_etcd_config_and_can_be_repeated(tmp_path, content):
    create_fleet(tmp_path, MANIFEST, FLEET)
    expected = read_serial_numbers(tmp_path / "nodes/c1")
    original = (path := tmp_path / "nodes/c2/etcd.yaml").read_bytes()
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=r"c2/etcd\.yaml"):
        update_fleet(tmp_path, FLEET, ["c1"])
    path.write_bytes(original)
    update_fleet(tmp_path, FLEET, ["c1"])
    assert read_revoked_numbers(tmp_path / "nodes/c3") >= expected


MOVED_FLEET = replace(FLEET, coordinators=(replace(HOSTS[0], host="127.0.0.9"), *HOSTS[1:3]))


def finish_change(directory: Path) -> list[str]:
    """Run the last step of `change-coordinators`, and return its messages."""
    return revoke_removed_coordinators(directory, load_applied_fleet(directory))


@pytest.mark.parametrize("is_undone", [False, True])
def test_move_revokes_the_etcd_keys_of_the_unused_host(tmp_path, is_undone):
    """After an undone move, the first host still runs with its first keys."""
    create_fleet(tmp_path, MANIFEST, FLEET)
    for fleet in (MOVED_FLEET, FLEET) if is_undone else (MOVED_FLEET,):
        expected = read_serial_numbers(tmp_path / "nodes/c1")
        update_fleet(tmp_path, fleet)
    assert not read_revoked_numbers(tmp_path / "nodes/c2")
    assert "old etcd keys of c1" in str(finish_change(tmp_path))
    assert not finish_change(tmp_path)
    assert read_revoked_numbers(tmp_path / "nodes/c2") == expected


def test_move_revokes_the_node_key_of_the_old_host(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    key_id = format_key_id("c1", read_certificates(tmp_path / "nodes/c1/node.crt")[0].serial_number)
    update_fleet(tmp_path, MOVED_FLEET)
    finish_change(tmp_path)
    assert (path := tmp_path / "nodes/c2" / OBSOLETE_KEYS_FILE).exists() and key_id in path.read_text()


@pytest.mark.parametrize("is_key_recorded", [True, False])
def test_undone_move_revokes_only_the_node_key_of_the_unused_host(tmp_path, is_key_recorded):
    create_fleet(tmp_path, MANIFEST, FLEET)
    if not is_key_recorded:
        (tmp_path / "authority/key-ids.toml").unlink()
        shutil.rmtree(tmp_path / "nodes/c1")
    update_fleet(tmp_path, MOVED_FLEET)
    key_id = format_key_id("c1", read_certificates(tmp_path / "nodes/c1/node.crt")[0].serial_number)
    update_fleet(tmp_path, FLEET)
    assert not (path := tmp_path / "nodes/c2" / OBSOLETE_KEYS_FILE).exists()
    finish_change(tmp_path)
    assert load_config(path, ObsoleteKeys) == ObsoleteKeys(replaced=(key_id,))


@pytest.mark.parametrize("is_undone", [False, True])
def test_move_reports_the_unrecorded_etcd_keys_of_the_old_host(tmp_path, is_undone):
    create_fleet(tmp_path, MANIFEST, FLEET)
    (tmp_path / "etcd-authority/serial-numbers.toml").unlink()
    shutil.rmtree(tmp_path / "nodes/c1")
    for fleet in (MOVED_FLEET, FLEET) if is_undone else (MOVED_FLEET,):
        update_fleet(tmp_path, fleet)
    assert ("livestage renew" in str(finish_change(tmp_path))) != is_undone
    assert not finish_change(tmp_path)


def test_move_and_its_undo_keep_the_settings_of_an_edited_etcd_config(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    path = tmp_path / "nodes/c1/etcd.yaml"
    expected = json.loads(path.read_text()) | {
        "heartbeat-interval": 80,
        "data-dir": "ssd",
        "metrics": "basic",
    }
    path.write_text(json.dumps(expected))
    update_fleet(tmp_path, MOVED_FLEET)
    assert json.loads(path.read_text()).items() >= {"data-dir": "ssd"}.items()
    assert HOSTS[0].host not in path.read_text()
    update_fleet(tmp_path, FLEET)
    assert json.loads(path.read_text()) == expected


def test_etcd_keys_of_an_earlier_release_are_revoked(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    expected = read_serial_numbers(tmp_path / "nodes/c1")
    (tmp_path / "etcd-authority/serial-numbers.toml").unlink()
    update_fleet(tmp_path, FLEET, ["c1"])
    assert read_revoked_numbers(tmp_path / "nodes/c2") == expected


def test_unrecorded_etcd_keys_are_reported_and_end_with_the_third_renewal_step(tmp_path):
    """A limit in docs/guarantees.md: no file has their serial numbers."""
    create_fleet(tmp_path, MANIFEST, FLEET)
    prefixes = (ETCD_CLIENT_PREFIX, ETCD_MEMBER_PREFIX)
    old = {
        item: read_certificates(get_tls_paths(tmp_path / "nodes/c1", item).certificate)[0]
        for item in prefixes
    }
    (tmp_path / "etcd-authority/serial-numbers.toml").unlink()
    shutil.rmtree(tmp_path / "nodes/c1")
    update_fleet(tmp_path, FLEET, ["c1"])
    (message,) = describe_etcd_revocation(tmp_path, ["c1"])
    assert "livestage renew" in message
    for is_trusted in (True, True, False):
        Renewal(tmp_path).run_next_step([], should_skip_unreachable=True)
        for prefix, certificate in old.items():
            authorities = read_certificates(get_tls_paths(tmp_path / "nodes/c2", prefix).authority)
            assert (certificate.issuer in [item.subject for item in authorities]) == is_trusted
