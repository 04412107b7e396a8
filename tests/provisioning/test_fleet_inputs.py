"""What `init` and `cluster up` do with unusable settings, edited files and interruptions."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from livestage.cli import cluster as cluster_command
from livestage.cli.init import initialize_fleet
from livestage.coordinator.leader.fleet import MAX_ZONE_LENGTH
from livestage.protocol.config_files import convert_document, load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import WorkerConfig
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig, FleetWorker, create_fleet
from livestage.testbed.cluster import LocalCluster
from livestage.transport.rate_limiter import RateLimiter
from tests.operations.helpers import commit_batches, create_job
from tests.support.fleets import FLEET, MANIFEST


def provision_worker(directory, is_refusal_allowed, **settings):
    """Return the configuration that `init` writes for `settings`, or None after an allowed refusal."""
    worker = {"name": "worker", "host": "127.0.0.2", **settings}
    document = {"coordinators": [{"name": "core", "host": "127.0.0.1"}], "workers": [worker]}
    with contextlib.suppress(*[InvalidInputError] * is_refusal_allowed):
        create_fleet(directory, MANIFEST, convert_document(document, FleetConfig, FLEET_NAME))
        return load_config(directory / "nodes" / "worker" / "worker.toml", WorkerConfig)
    return None


@pytest.mark.parametrize("has_trigger", [True, False])
def test_accepted_bandwidth_cap_is_usable(tmp_path, has_trigger):
    async def create_limiter(rate_mbps):
        RateLimiter(rate_mbps, lambda *_: None)

    config = provision_worker(tmp_path, has_trigger, max_bandwidth_mbps=float("inf") if has_trigger else 1e3)
    if config is not None and config.max_bandwidth_mbps is not None:
        asyncio.run(create_limiter(config.max_bandwidth_mbps))


@pytest.mark.parametrize("has_trigger", [True, False])
def test_accepted_zone_is_within_the_limit_of_the_leader(tmp_path, has_trigger):
    config = provision_worker(tmp_path, has_trigger, zone=("\u0436" if has_trigger else "z") * 40)
    assert config is None or len(config.zone.encode()) <= MAX_ZONE_LENGTH


@pytest.mark.parametrize("has_trigger", [True, False])
def test_update_writes_or_refuses_an_added_worker(tmp_path, has_trigger):
    create_fleet(directory := tmp_path / "fleet", MANIFEST, FLEET)
    path = (directory if has_trigger else tmp_path) / FLEET_NAME
    save_config(path, replace(FLEET, workers=(*FLEET.workers, FleetWorker(name="third", host="127.0.0.3"))))
    with contextlib.suppress(*[InvalidInputError] * has_trigger):
        initialize_fleet(path, output_directory=directory, is_update=True)
        assert (directory / "nodes" / "third" / "worker.toml").exists()


@pytest.mark.cluster
def test_cluster_up_with_etcd_starts_after_an_early_interrupt(tmp_path):
    with (
        mock.patch.object(LocalCluster, "start_node", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
        LocalCluster(tmp_path, create_job(), 2, store="etcd"),
    ):
        pass
    with LocalCluster(tmp_path, create_job(), 2, store="etcd") as cluster:
        cluster.wait_for_holders()


@pytest.mark.cluster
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
def test_cluster_up_is_ready_after_a_revocation(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_command, "_STARTUP_TIMEOUT_S", 5)
    with LocalCluster(tmp_path, create_job(), 3) as cluster:
        spare = next(worker.name for worker in cluster.wait_for_holders().workers if worker.stage is None)
        cluster.client.revoke_certificate(spare)
    with LocalCluster(tmp_path, create_job(), 3) as cluster:
        commit_batches(cluster.client, 1)
        cluster_command._wait_until_ready(cluster)
