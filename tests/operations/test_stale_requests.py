"""Requests and answers that a partition delays. Real processes on etcd, in network namespaces."""

import contextlib
import time

import msgspec
import pytest

from livestage.client import Client, UnavailableError
from livestage.protocol.status import JobState
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import CLIENT_HOST, find_network_problem
from tests.operations.helpers import commit_batches, create_job

pytestmark = pytest.mark.cluster


def run_on_cluster(tmp_path, function, worker_count=2):
    def run():
        with LocalCluster(tmp_path, create_job(), worker_count, store="etcd", link_mbps=1000) as cluster:
            commit_batches(cluster.client, 3)
            function(cluster)

    if (problem := find_network_problem()) is not None:
        pytest.skip(problem)
    run_isolated(run)


def create_client_of(cluster, name):
    """Return a client that reaches only coordinator `name`, as one side of a partition does."""
    endpoints = tuple(endpoint for endpoint in cluster.client.config.coordinators if endpoint.name == name)
    return Client(msgspec.structs.replace(cluster.client.config, coordinators=endpoints), timeout_s=0.2)


@pytest.mark.parametrize("read_name", ["status", "record", "copy_log"])
def test_deposed_leader_does_not_deny_a_commit(tmp_path, read_name):
    def check(cluster):
        leader = cluster.get_leader()
        others = [name for name in cluster.node_names if name != leader]
        with create_client_of(cluster, leader) as client:
            client.get_status(10)
            # A pause does not count as the workers' silence, so the old leader's status stays healthy.
            cluster.pause_node(leader)
            cluster.network.block_routes([leader], others)
            cluster.network.block_routes(others, [leader])
            head = commit_batches(cluster.client, 1)
            cluster.resume_node(leader)
            with contextlib.suppress(UnavailableError):
                if read_name == "status":
                    assert client.get_status().head >= head
                elif read_name == "record":
                    assert client.get_commit_record(head) is not None
                else:
                    assert client.copy_log(tmp_path / "log") >= head

    run_on_cluster(tmp_path, check)


def test_deposed_leader_does_not_report_an_uncordoned_worker_as_released(tmp_path):
    def check(cluster):
        leader, workers = cluster.get_leader(), cluster.worker_names[:1]
        others = [name for name in cluster.node_names if name != leader]
        cluster.client.drain_workers(workers)
        cluster.client.wait_for_release(workers, 30)
        with create_client_of(cluster, leader) as client:
            client.get_status(10)
            cluster.network.block_routes([leader], others)
            cluster.network.block_routes(others, [leader])
            config = cluster.client.config
            endpoints = tuple(endpoint for endpoint in config.coordinators if endpoint.name != leader)
            with Client(msgspec.structs.replace(config, coordinators=endpoints)) as majority_client:
                majority_client.uncordon_workers(workers)
            with contextlib.suppress(UnavailableError):
                assert not client.get_drain_statuses(workers)[0].is_released

    run_on_cluster(tmp_path, check, worker_count=3)


def test_timed_out_command_is_not_delivered_after_later_commands(tmp_path):
    def check(cluster):
        client = cluster.create_client(timeout_s=1.0)
        leader = client.get_status(10).leader
        time.sleep(1.0)
        start_s = time.monotonic()
        heal = cluster.network.block_routes([CLIENT_HOST], [leader])
        with pytest.raises(UnavailableError):
            client.pause_training()
        # TCP retransmits after about 0.2, 0.4, 0.8, 1.7, 3.4 and 6.7 s.
        time.sleep(max(0.0, start_s + 3.8 - time.monotonic()))
        heal()
        with cluster.create_client() as operator:
            operator.pause_training()
            operator.resume_training()
            time.sleep(max(0.0, start_s + 8.0 - time.monotonic()))
            assert operator.get_status().state is JobState.RUNNING

    run_on_cluster(tmp_path, check)
