"""A certificate has only the rights of its role, and none once it is revoked or obsolete."""

import contextlib
import http
import select
import shutil
import socket
import subprocess
import sys

import pytest
from cryptography import x509
from msgspec.structs import replace

from livestage.client import Client
from livestage.client.errors import AccessDeniedError
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import split_address
from livestage.protocol.revocations import (
    OBSOLETE_KEYS_FILE,
    ObsoleteKeys,
    format_key_id,
    get_revoked_name,
    is_before_cutoff,
)
from livestage.provisioning.fleet import (
    FLEET_NAME,
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    create_fleet,
    load_applied_fleet,
    update_fleet,
    write_coordinator_list,
)
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from livestage.transport.network import HANDSHAKE_TIMEOUT_S
from tests.commands import ROOT, build_command, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job, open_connection, send_request
from tests.provisioning.helpers import add_operator
from tests.support.fleets import MANIFEST
from tests.support.revoked_clients import check_follower_after_revocation


@pytest.mark.cluster
def test_monitoring_certificate_runs_no_program(tmp_path):
    marker_path, program_path = tmp_path / "program-started", tmp_path / "interpreter"
    program_path.write_text(f'#!/bin/sh\ntouch {marker_path}\nexec {sys.executable} "$@"\n')
    program_path.chmod(0o755)
    save_config(job_path := tmp_path / "revised.toml", replace(create_job(), python=str(program_path)))
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        command = build_command(
            "update", job_path, "--config", add_operator(cluster, "prometheus", "monitors")
        )
        with subprocess.Popen(command, cwd=ROOT) as process:
            try:
                cluster.wait_until(lambda: marker_path.exists() or process.poll() is not None, 180)
            finally:
                process.kill()
    assert not marker_path.exists()


@pytest.mark.cluster
def test_revocation_ends_open_request(tmp_path):
    with (
        LocalCluster(tmp_path, create_job(), 2) as cluster,
        Client.from_file(add_operator(cluster, "feed")) as feed,
    ):
        commit_batches(cluster.client, 1)
        body = create_batch(2)
        with contextlib.closing(open_connection(feed.config.tls, feed.config.coordinators[0])) as connection:
            connection.putrequest("POST", "/v1/batches?producer=feed&sequence=1")
            connection.putheader("Content-Length", len(body))
            connection.putheader("Expect", "100-continue")
            connection.endheaders()
            select.select([connection.sock], [], [], 60)  # The interim response follows the headers.
            cluster.client.revoke_certificate("feed")
            with contextlib.suppress(OSError):
                connection.send(body)
                connection.getresponse()
        assert cluster.client.get_last_sequence("feed") == 0


def test_cut_off_follower_serves_no_revoked_operator():
    check_follower_after_revocation(holder_count=0, delay_s=45)


@pytest.mark.cluster
@pytest.mark.parametrize("change", ["reissued", "removed"])
def test_obsolete_key_is_refused(tmp_path, change):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        cluster.wait_for_status()
        shutil.copytree(add_operator(cluster, "feed").parent, tmp_path / "old")
        fleet = load_config(cluster.directory / FLEET_NAME, FleetConfig)
        if change == "reissued":
            update_fleet(cluster.directory, fleet, ["feed"])
        else:
            update_fleet(cluster.directory, replace(fleet, operators=fleet.operators[:-1]))
        with Client.from_file(tmp_path / "old" / "client.toml") as feed, contextlib.suppress(OSError):
            http_status, _ = send_request(feed.config.tls, feed.config.coordinators[0], "GET", "/v1/leader")
            assert http_status != http.HTTPStatus.OK


def test_former_coordinator_gets_worker_certificate(tmp_path):
    hosts = tuple(FleetCoordinator(name=f"c{index}", host=f"127.0.0.{index}") for index in (1, 2, 3))
    workers = tuple(FleetWorker(name=f"w{index}", host=f"127.0.1.{index}") for index in (1, 2))
    create_fleet(tmp_path, MANIFEST, fleet := FleetConfig(coordinators=hosts, workers=workers))
    update_fleet(tmp_path, fleet := replace(fleet, coordinators=hosts[:2]))
    write_coordinator_list(tmp_path, fleet)
    with contextlib.suppress(InvalidInputError):
        update_fleet(tmp_path, replace(fleet, workers=(*workers, FleetWorker(name="c3", host="127.0.0.3"))))
        directory = tmp_path / "nodes" / "c3"
        subject = x509.load_pem_x509_certificate((directory / "node.crt").read_bytes()).subject
        key_names = [path.name for path in directory.glob("*.key")]
        assert (subject.rfc4514_string(), key_names) == ("CN=c3,OU=worker", ["node.key"])


@pytest.mark.cluster
def test_api_port_closes_silent_connection(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, stopped_nodes=["server-0", "server-1"]) as cluster:
        (endpoint,) = cluster.client.config.coordinators
        cluster.client.get_history_summary(endpoint.name)
        with socket.create_connection(split_address(endpoint.api_address)) as connection:
            closed_connections, _, _ = select.select([connection], [], [], 2 * HANDSHAKE_TIMEOUT_S)
    assert closed_connections


@pytest.mark.cluster
def test_producer_submits_batches_after_a_reissue_and_sends_no_command(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        config_path = add_operator(cluster, "feed", "producers")
        update_fleet(tmp_path, load_config(tmp_path / FLEET_NAME, FleetConfig), ["feed", "server-0"])
        cluster.wait_until(
            lambda: any("server-0#" in event.message for event in cluster.client.iterate_events())
        )
        with Client.from_file(config_path) as feed:
            feed.wait_for_commit(feed.submit_batch(create_batch(2), "feed", 1), 60)
            with pytest.raises(AccessDeniedError, match="producer"):
                feed.pause_training()
            with pytest.raises(AccessDeniedError, match="producer"):
                feed.get_log_entries(1, 1)


@pytest.mark.cluster
def test_connected_client_continues_only_with_its_reissued_key(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        config_path = add_operator(cluster, "feed", "producers")
        shutil.copytree(config_path.parent, tmp_path / "old")
        with Client.from_file(config_path) as feed, Client.from_file(tmp_path / "old/client.toml") as old:
            assert feed.get_last_sequence("feed") == old.get_last_sequence("feed") == 0
            update_fleet(cluster.directory, load_applied_fleet(cluster.directory), ["feed"])
            assert feed.submit_batch(create_batch(2), "feed", 1) == 2
            with pytest.raises(AccessDeniedError, match="revoked"):
                old.submit_batch(create_batch(3), "feed", 2)


def create_release_fleet(directory):
    """Write a fleet as `5548648` did, without key ids, and move the directory of `laptop` to `old`."""
    fleet = FleetConfig(
        coordinators=(FleetCoordinator(name="c1", host="127.0.0.1", api_port=reserve_port()),),
        workers=tuple(FleetWorker(name=f"w{index}", host=f"127.0.1.{index}") for index in (1, 2)),
        operators=("operator", "laptop"),
    )
    create_fleet(directory / "fleet", MANIFEST, fleet)
    save_config(directory / FLEET_NAME, fleet)
    (directory / "fleet/authority/key-ids.toml").unlink()
    (directory / "fleet/laptop").rename(directory / "old")


def test_reissue_withdraws_recorded_and_unrecorded_keys(tmp_path):
    create_release_fleet(tmp_path)
    options = ["--fleet", tmp_path / FLEET_NAME, "--output", tmp_path / "fleet"]
    output = run_command("init", "--reissue", "laptop", "--reissue", "w1", *options).stdout
    assert "Old keys stay valid until you repeat" in output and "Revoked" not in output
    keys = load_config(tmp_path / "fleet/nodes/c1" / OBSOLETE_KEYS_FILE, ObsoleteKeys)
    assert sorted(map(get_revoked_name, keys.replaced)) == ["laptop", "w1"]


@pytest.mark.parametrize("is_recorded", [True, False])
@pytest.mark.parametrize("is_removed", [True, False])
def test_key_of_a_moved_directory_is_withdrawn_after_an_update(tmp_path, is_recorded, is_removed):
    workers = tuple(FleetWorker(name=f"w{index}", host=f"127.0.1.{index}") for index in (1, 2, 3))
    fleet = FleetConfig(coordinators=(FleetCoordinator(name="c1", host="127.0.0.1"),), workers=workers)
    create_fleet(directory := tmp_path / "fleet", MANIFEST, fleet)
    if not is_recorded:
        (directory / "authority/key-ids.toml").unlink()
    node_directory, keys_path = directory / "nodes/w1", directory / "authority" / OBSOLETE_KEYS_FILE
    node_directory.rename(tmp_path / "first")
    fleet = replace(fleet, workers=(replace(workers[0], host="127.0.1.9"), *workers[1:]))
    assert update_fleet(directory, fleet) == ["w1"] and not keys_path.exists()
    node_directory.rename(tmp_path / "second")

    def is_withdrawn(key_directory):
        certificate = x509.load_pem_x509_certificate((key_directory / "node.crt").read_bytes())
        keys, start_time = load_config(keys_path, ObsoleteKeys), certificate.not_valid_before_utc.timestamp()
        return any(
            entry == format_key_id("w1", certificate.serial_number)
            or is_before_cutoff(entry, "w1", start_time)
            for entry in keys.replaced  # A removed one would stay valid while the new w1 is in a stage.
        )

    if is_removed:
        update_fleet(directory, replace(fleet, workers=workers[1:]))
    update_fleet(directory, fleet, [] if is_removed else ["w1"])
    assert list(map(is_withdrawn, (tmp_path / "first", tmp_path / "second", node_directory))) == [
        True,
        True,
        False,
    ]


def test_reissue_withdraws_a_key_id_that_is_recorded_as_a_string(tmp_path):
    workers = tuple(FleetWorker(name=f"w{index}", host=f"127.0.1.{index}") for index in (1, 2, 3))
    fleet = FleetConfig(coordinators=(FleetCoordinator(name="c1", host="127.0.0.1"),), workers=workers)
    create_fleet(directory := tmp_path / "fleet", MANIFEST, fleet)
    key_id = format_key_id("w1", 7)
    (directory / "authority/key-ids.toml").write_text(f'w1 = "{key_id}"\n')
    update_fleet(directory, fleet, ["w1"])
    assert key_id in load_config(directory / "authority" / OBSOLETE_KEYS_FILE, ObsoleteKeys).replaced
