"""Open bugs: a certificate keeps or gets access that it should not have."""

import contextlib

import pytest

from livestage.client import Client
from livestage.client.errors import AccessDeniedError, UnavailableError
from livestage.client.log_transfer import copy_log
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse
from livestage.provisioning.fleet import load_applied_fleet, update_fleet
from livestage.testbed.cluster import LocalCluster
from tests.coordinator.calls import call_method, get_followers
from tests.operations.helpers import commit_batches, create_job
from tests.operations.test_histories import wait_for_problem, wait_for_witnesses
from tests.provisioning.test_client_access import add_operator, check_follower_after_revocation, cut_off_node
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old disk image lacks later revocations")
def test_revoked_operator_chooses_no_history(tmp_path):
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
        cluster.start_node(coordinator, "stale")
        wait_for_problem(cluster, "acknowledged data is missing", 1)
        summary = None
        with contextlib.suppress(AccessDeniedError):
            summary = feed.choose_history(coordinator)
        assert summary is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the leader passes a revocation to workers"
)
def test_worker_without_leader_serves_no_revoked_worker():
    with create_simulation() as simulation:
        cluster, served_names = simulation.cluster, []
        simulation.warm_up()
        stop_feed(simulation)
        isolated, revoked, _ = cluster.get_holders(0)
        cut_off_node(simulation, isolated, cluster.coordinators)
        call_method(simulation, "revoke_names", [revoked.name])
        simulation.scheduler.run_for(45)

        def record_response(sender, peer, response):
            if sender is isolated and response.payload:
                served_names.append(peer)

        cluster.network.observers[ReadResponse] = record_response
        isolated.receive(
            revoked.name, ReadRequest(1, 0, ObjectKind.STEP_RECORD, simulation.history.head, 0, 16)
        )
        simulation.scheduler.run_for(1)
        assert revoked.name not in served_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a coordinator's key cannot be revoked")
def test_coordinator_key_can_be_revoked():
    with create_simulation() as simulation:
        simulation.warm_up()
        simulation.cluster.kill_node(follower := get_followers(simulation)[0])
        assert call_method(simulation, "revoke_names", [follower.name]) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`revoke` does not wait for the lease to end")
def test_cut_off_follower_refuses_operator_once_revoke_returns():
    check_follower_after_revocation(holder_count=0, delay_s=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="holders without a leader renew the lease")
def test_follower_cut_off_with_holders_serves_no_revoked_operator():
    check_follower_after_revocation(holder_count=2, delay_s=45)


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="earlier releases recorded no key ids")
def test_reissue_revokes_unrecorded_key(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        cluster.wait_for_status()
        add_operator(cluster, "laptop").parent.rename(tmp_path / "old")
        (cluster.directory / "authority/key-ids.toml").unlink()
        update_fleet(cluster.directory, load_applied_fleet(cluster.directory), ["laptop"])
        with Client.from_file(tmp_path / "old/client.toml") as old, contextlib.suppress(AccessDeniedError):
            assert old.get_status() is None


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the copy needs a confirmed status")
def test_log_copy_from_leader_without_majority_or_holders(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        head = commit_batches(cluster.client, 2)
        leader = cluster.client.get_status().leader
        cluster.kill_nodes([name for name in cluster.node_names if name != leader])
        with Client.from_file(cluster.directory / "operator/client.toml", 8) as client:
            assert copy_log(client, tmp_path / "copy", None) == head
