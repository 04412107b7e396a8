"""Promises of `init`, `cluster up`, `events` and the placement of shard holders."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from livestage.cli import cluster as cluster_command
from livestage.cli.init import initialize_fleet
from livestage.coordinator.leader.fleet import MAX_ZONE_LENGTH
from livestage.coordinator.placement.slots import arrange_slots
from livestage.protocol.config_files import convert_document, load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import WorkerConfig
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig, FleetWorker, create_fleet
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.processes import ClusterError
from livestage.transport.rate_limiter import RateLimiter
from tests.coordinator.rosters import create_holders
from tests.coordinator.test_shard_layout import create_roster
from tests.known_bugs.triggers import parametrize_trigger
from tests.operations.helpers import commit_batches, create_job
from tests.operations.test_fleet import FLEET, MANIFEST


def provision_worker(directory, is_refusal_allowed, **settings):
    """Return the configuration that `init` writes for `settings`, or None after an allowed refusal."""
    worker = {"name": "worker", "host": "127.0.0.2", **settings}
    document = {"coordinators": [{"name": "core", "host": "127.0.0.1"}], "workers": [worker]}
    with contextlib.suppress(*[InvalidInputError] * is_refusal_allowed):
        create_fleet(directory, MANIFEST, convert_document(document, FleetConfig, FLEET_NAME))
        return load_config(directory / "nodes" / "worker" / "worker.toml", WorkerConfig)
    return None


@parametrize_trigger("init accepts max_bandwidth_mbps = inf, which crashes the worker", OverflowError)
def test_accepted_bandwidth_cap_is_usable(tmp_path, has_trigger):
    async def create_limiter(rate_mbps):
        RateLimiter(rate_mbps, lambda *_: None)

    config = provision_worker(tmp_path, has_trigger, max_bandwidth_mbps=float("inf") if has_trigger else 1e3)
    if config is not None and config.max_bandwidth_mbps is not None:
        asyncio.run(create_limiter(config.max_bandwidth_mbps))


@parametrize_trigger("init counts the characters of a zone, and the leader its bytes")
def test_accepted_zone_is_within_the_limit_of_the_leader(tmp_path, has_trigger):
    config = provision_worker(tmp_path, has_trigger, zone=("\u0436" if has_trigger else "z") * 40)
    assert config is None or len(config.zone.encode()) <= MAX_ZONE_LENGTH


@parametrize_trigger("init --update compares the output directory's fleet.toml with itself")
def test_update_writes_or_refuses_an_added_worker(tmp_path, has_trigger):
    create_fleet(directory := tmp_path / "fleet", MANIFEST, FLEET)
    path = (directory if has_trigger else tmp_path) / FLEET_NAME
    save_config(path, replace(FLEET, workers=(*FLEET.workers, FleetWorker(name="third", host="127.0.0.3"))))
    with contextlib.suppress(*[InvalidInputError] * has_trigger):
        initialize_fleet(path, output_directory=directory, is_update=True)
        assert (directory / "nodes" / "third" / "worker.toml").exists()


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


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=ClusterError, reason="only memory records that an etcd member is new")
def test_cluster_up_with_etcd_starts_after_an_early_interrupt(tmp_path):
    with (
        mock.patch.object(LocalCluster, "start_node", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
        LocalCluster(tmp_path, create_job(), 2, store="etcd"),
    ):
        pass
    with LocalCluster(tmp_path, create_job(), 2, store="etcd") as cluster:
        cluster.wait_for_holders()
