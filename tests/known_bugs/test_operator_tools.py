"""Promises of `init`, `cluster up`, `events` and the placement of shard holders."""

import pytest

from livestage.cli import cluster as cluster_command
from livestage.coordinator.placement.slots import arrange_slots
from livestage.testbed.cluster import LocalCluster
from tests.coordinator.rosters import create_holders
from tests.coordinator.test_shard_layout import create_roster
from tests.known_bugs.triggers import parametrize_trigger
from tests.operations.helpers import commit_batches, create_job


@parametrize_trigger("an exchange needs a ratio of 1.25, and the manual promises one at 15%")
def test_slow_leading_holder_is_exchanged(has_trigger):
    holders = create_holders(0, 10)
    for index, server in enumerate(holders):
        server.usual_busy_s = (0.82 if has_trigger else 0.5) if index >= 8 else 1.0
    arrange_slots(create_roster(holders), can_exchange=True)
    assert min(server.member.replica_index for server in holders[8:]) < 8


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revocation records no event")
def test_events_have_a_revocation(tmp_path):
    def read_messages():
        return " ".join(event.message.lower() for event in cluster.client.iterate_events())

    with LocalCluster(tmp_path, create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        cluster.client.revoke_certificate("former-operator")
        cluster.client.pause_training()
        cluster.wait_until(lambda: "paused" in read_messages(), description="the event of the later command")
        assert "former-operator" in read_messages()


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="cluster up waits for a revoked worker")
def test_cluster_up_is_ready_after_a_revocation(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_command, "_STARTUP_TIMEOUT_S", 5)
    with LocalCluster(tmp_path, create_job(), 3) as cluster:
        spare = next(worker.name for worker in cluster.wait_for_holders().workers if worker.stage is None)
        cluster.client.revoke_certificate(spare)
    with LocalCluster(tmp_path, create_job(), 3) as cluster:
        commit_batches(cluster.client, 1)
        cluster_command._wait_until_ready(cluster)
