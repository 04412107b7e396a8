"""Open bugs: a certificate keeps or gets access that it should not have."""

import contextlib

import pytest

from livestage.client import Client
from livestage.client.errors import AccessDeniedError
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse
from livestage.testbed.cluster import LocalCluster
from tests.coordinator.calls import call_method, get_followers
from tests.operations.helpers import commit_batches, create_job
from tests.operations.test_histories import wait_for_problem, wait_for_witnesses
from tests.provisioning.test_client_access import add_operator, cut_off_node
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
