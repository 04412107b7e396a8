"""A change of coordinators or etcd members keeps the job available, and its commands usable."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from livestage.client import Client
from livestage.client.histories import collect_all_summaries, collect_summaries
from livestage.coordinator.stores.etcd_members import EtcdMemberProber
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.provisioning.etcd_config import ETCD_JOIN_CONFIG_NAME, ETCD_NEW_CONFIG_NAME, write_etcd_config
from livestage.provisioning.etcd_membership import EtcdMembership
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig, update_fleet
from livestage.provisioning.renewal import Renewal, Step
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.etcd import LocalEtcd, query_member, wait_until_ready
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import find_network_problem
from tests.commands import read_json
from tests.operations.helpers import commit_batches, create_job
from tests.support.coordinator_changes import change_coordinators, edit_fleet, wait_for_coordinators
from tests.support.etcd_members import read_host, repeat_until

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")


@contextlib.asynccontextmanager
async def open_membership(etcd, member_count):
    """Yield the change that makes the first `member_count` members those of the fleet file."""
    hosts = [read_host(member) for member in etcd.members[:member_count]]
    membership = EtcdMembership(hosts, etcd.client_tls, "job")
    try:
        yield membership
    finally:
        await membership.close()


def is_join_requested(message):
    return ETCD_JOIN_CONFIG_NAME in (message or "")


@needs_etcd
@pytest.mark.cluster
def test_second_coordinator_keeps_etcd_available(tmp_path):
    async def join_second_member():
        async with open_membership(etcd, 2) as membership:
            await repeat_until(membership.advance_change, is_join_requested)
            etcd.start_member(1, ETCD_JOIN_CONFIG_NAME)
            await repeat_until(membership.advance_change, lambda message: not is_join_requested(message))
            for _ in range(25):  # The 5 s of the documented `timeout 5`.
                await repeat_until(membership.advance_change)
                await asyncio.sleep(0.2)
            etcd.kill_member(1)
            wait_until_ready([first.client_url], etcd.client_tls, 5)
            etcd.start_member(1)
            await repeat_until(membership.advance_change, lambda message: message is None)

    etcd = LocalEtcd(tmp_path, 2)
    first_host = read_host(first := etcd.members[0])
    write_etcd_config(first.directory, first_host, [first_host], "local", "data")
    with contextlib.ExitStack() as stack:
        stack.push(etcd)
        etcd.start_member(0, ETCD_NEW_CONFIG_NAME)
        asyncio.run(join_second_member())
        wait_until_ready(etcd.store_config.endpoints, etcd.client_tls)


@needs_etcd
@pytest.mark.cluster
def test_removal_is_refused_without_peer_link(tmp_path, monkeypatch):
    probe_members, unreachable_members = (
        EtcdMemberProber.probe_members,
        {"etcd-0": "etcd-1", "etcd-1": "etcd-0"},
    )

    async def probe_with_missing_link(prober):
        members = await repeat_until(
            lambda: probe_members(prober), lambda members: not any(member.problem for member in members)
        )
        return [
            replace(member, unreachable_members=(unreachable_members[member.name],))
            if member.name in unreachable_members
            else member
            for member in members
        ]

    async def check_removal():
        async with open_membership(etcd, 2) as membership:
            await repeat_until(membership.check_removal)

    monkeypatch.setattr(EtcdMemberProber, "probe_members", probe_with_missing_link)
    with LocalEtcd(tmp_path) as etcd, pytest.raises(LivestageError):
        asyncio.run(check_removal())


@needs_etcd
@pytest.mark.cluster
def test_etcd_member_is_unsafe_to_stop_after_peer_link_drop(tmp_path):
    def find_etcd_leader(cluster):
        for name in cluster.coordinator_names:
            store = load_config(cluster.get_config_path(name), CoordinatorConfig).store
            with contextlib.suppress(OSError):
                status = query_member(store.endpoints[0], store.tls, "maintenance/status", {})
                if status.get("leader") == status["header"]["member_id"]:
                    return name
        return None

    def assess_stop_after_link_drop():
        with LocalCluster(tmp_path, create_job(), 2, store="etcd", link_mbps=1000) as cluster:
            wait_for_coordinators(cluster, set(cluster.coordinator_names))
            leader = cluster.wait_until(lambda: find_etcd_leader(cluster))
            hosts = load_config(cluster.directory / FLEET_NAME, FleetConfig).coordinators
            first, second = (host for host in hosts if host.name != leader)
            for source, destination in ((first, second), (second, first)):
                cluster.network.block_routes([source.name], [destination.name], destination.etcd_peer_port)
            return cluster.client.assess_stop([f"etcd/{leader}"]).is_safe

    if problem := find_network_problem():
        pytest.skip(problem)
    assert not run_isolated(assess_stop_after_link_drop)


@pytest.mark.cluster
def test_history_lists_coordinators_that_client_file_lacks(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:
        commit_batches(cluster.client, 1)
        *remaining_names, removed_name = cluster.coordinator_names
        old_config = replace(cluster.client.config, coordinators=cluster.client.config.coordinators[:1])
        edit_fleet(cluster, removed_name)
        change_coordinators(cluster)
        with Client(old_config) as client:
            assert sorted(summary.coordinator for summary in collect_summaries(client)) == remaining_names
        assert {summary.coordinator for summary in collect_all_summaries(old_config)} >= set(remaining_names)


@pytest.mark.cluster
def test_history_lists_a_coordinator_that_the_leader_does_not_name(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:
        commit_batches(cluster.client, 1)
        names, config_path = list(cluster.coordinator_names), cluster.client_config_path
        old_config = config_path.read_bytes()
        edit_fleet(cluster, names[-1])
        change_coordinators(cluster)
        config_path.write_bytes(old_config)
        assert [item["coordinator"] for item in read_json("history", "show", cluster=cluster)] == names


def run_renewal(directory, *skipped_names):
    """Return the result once every listed server has loaded its files."""
    result = Renewal(directory).run_next_step(skipped_names, False)
    return all("not in the fleet file" in item.description for item in result.blocking) and result


@pytest.mark.cluster
def test_renewal_waits_for_servers_of_the_job_that_left_the_fleet_file(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3, store="sqlite") as cluster:
        cluster.wait_for_holders()
        fleet = load_config(tmp_path / FLEET_NAME, FleetConfig)
        follower = min(set(cluster.coordinator_names) - {cluster.get_leader()})
        names = {fleet.workers[-1].name, follower}
        coordinators = tuple(item for item in fleet.coordinators if item.name != follower)
        update_fleet(tmp_path, replace(fleet, workers=fleet.workers[:-1], coordinators=coordinators))
        assert run_renewal(tmp_path).step is Step.TRUST
        result = cluster.wait_until(lambda: run_renewal(tmp_path))
        assert (result.step, {item.credential.name for item in result.blocking}) == (Step.TRUST, names)
        result = run_renewal(tmp_path, *names)
        assert (result.step, {item.credential.name for item in result.skipped}) == (Step.ISSUE, names)


@pytest.mark.cluster
def test_renewal_waits_for_a_leader_that_left_the_fleet_file(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3, store="sqlite") as cluster:
        cluster.wait_for_holders()
        fleet, leader = load_config(tmp_path / FLEET_NAME, FleetConfig), cluster.client.get_status().leader
        followers = tuple(item for item in fleet.coordinators if item.name != leader)
        update_fleet(tmp_path, replace(fleet, coordinators=followers))
        monkeypatch.setattr("livestage.provisioning.renewal._STATUS_TIMEOUT_S", 2.0)
        assert run_renewal(tmp_path).step is Step.TRUST
        result = cluster.wait_until(lambda: run_renewal(tmp_path))
        assert (result.step, [item.credential.name for item in result.blocking]) == (Step.TRUST, [leader])
        result = run_renewal(tmp_path, leader)
        assert (result.step, [item.credential.name for item in result.skipped]) == (Step.ISSUE, [leader])


@pytest.mark.cluster
def test_worker_that_left_the_fleet_file_does_not_count_as_registered(tmp_path):
    with LocalCluster(tmp_path, create_job(holders_per_stage=3), 3) as cluster:
        client, fleet = cluster.client, load_config(tmp_path / FLEET_NAME, FleetConfig)
        cluster.wait_for_holders()
        commit_batches(client, 1)
        client.drain_worker(name := fleet.workers[-1].name)
        client.wait_for_release([name])
        cluster.kill_node(name)
        update_fleet(tmp_path, replace(fleet, workers=fleet.workers[:-1]))
        cluster.wait_until(
            lambda: any(f"revoked {name}#" in item.message for item in client.iterate_events())
        )
        assert "low_redundancy" not in {item.kind.value for item in client.get_status().conditions}
