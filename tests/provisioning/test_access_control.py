"""A revocation holds on nodes that are cut off, and on coordinators whose disks are old or empty."""

import contextlib
import math

import pytest
from msgspec.structs import replace

from livestage.client import Client
from livestage.client.errors import AccessDeniedError, UnavailableError
from livestage.client.log_transfer import copy_log
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse, ReportRevocations
from livestage.protocol.revocations import REVOCATION_LEASE_S, sign_revocations
from livestage.provisioning.fleet import load_applied_fleet, update_fleet
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json
from tests.coordinator.calls import call_method
from tests.operations.helpers import commit_batches, create_job
from tests.provisioning.helpers import add_operator
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation
from tests.support.revoked_clients import check_follower_after_revocation, cut_off_node
from tests.support.witnesses import wait_for_problem, wait_for_witnesses


@pytest.mark.cluster
@pytest.mark.parametrize("disk", ["stale", "empty"])
def test_revoked_operator_chooses_no_history(tmp_path, disk):
    with (
        LocalCluster(tmp_path, create_job(), 2) as cluster,
        Client.from_file(add_operator(cluster, "feed")) as feed,
    ):
        (coordinator,) = cluster.coordinator_names
        commit_batches(cluster.client, 2)
        cluster.kill_node(coordinator)
        cluster.save_disk_image(coordinator)
        cluster.start_node(coordinator)
        cluster.client.revoke_certificate("feed")
        wait_for_witnesses(cluster, cluster.worker_names, commit_batches(cluster.client, 2))
        cluster.kill_node(coordinator)
        for path in tmp_path.glob("metadata.sqlite*"):
            path.unlink()
        if disk == "empty":  # The workers then have the list only on their disks.
            cluster.kill_nodes(cluster.worker_names)
            for name in cluster.worker_names:
                cluster.start_node(name)
        cluster.start_node(coordinator, disk)
        wait_for_problem(cluster, "acknowledged data is missing", 1)
        summary = None
        with contextlib.suppress(AccessDeniedError):
            summary = feed.choose_history(coordinator)
        assert summary is None
        if disk == "stale":
            cluster.client.choose_history(coordinator)
            cluster.wait_for_status()
            with pytest.raises(AccessDeniedError, match="revoked"):
                feed.get_status()


def test_worker_without_leader_serves_no_revoked_worker():
    with create_simulation() as simulation:
        cluster, served_names = simulation.cluster, []
        simulation.warm_up()
        stop_feed(simulation)
        isolated, revoked, _ = cluster.get_holders(0)
        cut_off_node(simulation, isolated, cluster.coordinators)
        call_method(simulation, "revoke_names", [revoked.name])

        def record_response(sender, peer, response):
            if sender is isolated and response.payload:
                served_names.append(peer)

        cluster.network.observers[ReadResponse] = record_response
        isolated.receive(
            revoked.name, ReadRequest(1, 0, ObjectKind.STEP_RECORD, simulation.history.head, 0, 16)
        )
        simulation.scheduler.run_for(1)
        assert revoked.name not in served_names


def test_cut_off_follower_refuses_operator_once_revoke_returns():
    check_follower_after_revocation(holder_count=0, delay_s=0)


def test_follower_cut_off_with_holders_serves_no_revoked_operator():
    check_follower_after_revocation(holder_count=2, delay_s=45)


@pytest.mark.cluster
def test_reissue_revokes_unrecorded_key(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        cluster.wait_for_status()
        add_operator(cluster, "laptop").parent.rename(tmp_path / "old")
        (cluster.directory / "authority/key-ids.toml").unlink()
        update_fleet(cluster.directory, load_applied_fleet(cluster.directory), ["laptop"])
        with Client.from_file(tmp_path / "old/client.toml") as old, contextlib.suppress(AccessDeniedError):
            assert old.get_status() is None
        with Client.from_file(cluster.directory / "laptop/client.toml") as new:
            assert new.get_status().leader


def test_holder_of_an_idle_job_keeps_serving():
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        machine = simulation.cluster.get_holders(0)[0].process.machine.machine
        for _ in range(int(3 * REVOCATION_LEASE_S)):
            simulation.scheduler.run_for(1)
            assert machine.may_serve_data(machine._outbox.now)


def test_revocation_returns_at_once_if_all_nodes_confirm_it():
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        start_s = simulation.scheduler.now
        assert call_method(simulation, "revoke_names", ["feed"]) is None
        assert simulation.scheduler.now - start_s < 1
        assert all("feed" in node.process.revoked for node in cluster.coordinators + cluster.get_holders(0))


@pytest.mark.parametrize("is_authentic", [False, True])
def test_leader_stores_only_an_authentic_list_of_a_worker(is_authentic):
    with create_simulation() as simulation:
        simulation.warm_up()
        leader, worker = simulation.cluster.get_leader(), simulation.cluster.get_holders(0)[0]
        node = leader.process.machine.node
        revocations = sign_revocations(
            ("operator",), node.copy.lineage.witness_key if is_authentic else bytes(32)
        )
        node.revocations.handle_worker_tag(worker.name, revocations.tag)
        leader.receive(worker.name, ReportRevocations(revocations))
        simulation.scheduler.run_for(1)
        assert ("operator" in node.leader.state.settings.revoked) == is_authentic
        assert ("operator" in leader.process.revoked) == is_authentic
        assert not node.revocations.list_unverifiable_entries()


@pytest.mark.cluster
def test_log_copy_from_leader_without_majority_or_holders(tmp_path):
    """A deposed leader answers alike, so the steps are saved, but not reported as the whole log."""
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        head = commit_batches(cluster.client, 2)
        revoked_config = add_operator(cluster, "laptop")
        cluster.client.revoke_certificate("laptop")
        leader = cluster.client.get_status().leader
        cluster.kill_nodes([name for name in cluster.node_names if name != leader])
        with Client.from_file(cluster.directory / "operator/client.toml", 8) as client:
            with pytest.raises(UnavailableError, match=rf"up to step {head} to .*copy\.unconfirmed"):
                copy_log(client, tmp_path / "copy", None)
            assert not (tmp_path / "copy").exists()
        (result,) = read_json("log", "verify", tmp_path / "copy.unconfirmed")
        assert (result["last_step"], result["problem"]) == (head, None)
        with (
            Client.from_file(revoked_config, 3) as client,
            pytest.raises(UnavailableError, match="is revoked"),
        ):
            copy_log(client, tmp_path / "denied", None)
        assert not list(tmp_path.glob("*denied*"))


def test_repeated_view_with_a_nan_renews_the_lease():
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        machine = simulation.cluster.get_holders(0)[0].process.machine.machine
        machine.view = machine.session.view = replace(
            machine.view, step_time_s=math.nan
        )  # Equals no other view.
        simulation.scheduler.run_for(2 * REVOCATION_LEASE_S)
        assert machine.may_serve_data(machine._outbox.now)
