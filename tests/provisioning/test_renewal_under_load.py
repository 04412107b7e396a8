"""The renewal runbook of docs/security.md, on a fed fleet with etcd."""

import contextlib
import json
import shutil
import signal

import pytest

from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import CoordinatorConfig
from livestage.testbed.etcd import query_member, wait_until_ready
from livestage.transport.certificates import get_tls_paths
from tests.commands import run_command
from tests.faults.harness import DRAIN_DEADLINE_S, run_fault_test
from tests.operations.helpers import open_connection, send_request
from tests.provisioning.helpers import copy_credentials

pytestmark = pytest.mark.cluster


def get_store(run, name):
    return load_config(run.cluster.get_config_path(name), CoordinatorConfig).store


def restart_etcd_members(run):
    cluster = run.cluster
    for name in cluster.coordinator_names:
        cluster.get_process(f"{name}-etcd").send_signal(signal.SIGTERM)
        cluster._spawn_process(name, "etcd", cluster.choose_etcd_config(name))
        wait_until_ready(get_store(run, name).endpoints, get_store(run, name).tls)
        run.wait_for_commits()


def request_leader(connection):
    connection.request("GET", "/v1/leader")
    return json.load(connection.getresponse())["name"]


def read_keys(directory):
    return {
        path.read_bytes()
        for pattern in ("operator/*.key", "nodes/*/*.key")
        for path in directory.glob(pattern)
    }


def test_every_key_is_replaced_under_load_and_the_old_ones_are_refused(tmp_path):
    def run_body(run):
        cluster, fleet, stolen = run.cluster, tmp_path / "fleet", tmp_path / "stolen"
        for copy in (fleet, stolen):
            shutil.copytree(cluster.directory, copy, ignore=shutil.ignore_patterns("data*"))
        (absent,) = run.stopped_nodes
        endpoint, store = run.client.config.coordinators[0], get_store(run, "coordinator-0")
        stolen_operator = get_tls_paths(stolen / "operator")
        stolen_store_client = get_tls_paths(stolen / "nodes" / "coordinator-1", "etcd-client-")

        def renew(exit_code=0):
            return run_command("renew", fleet, "--skip-unreachable", exit_code=exit_code).stdout

        def copy_to_nodes(names):
            copy_credentials(fleet / "operator", cluster.directory / "operator")
            for name in names:
                copy_credentials(fleet / "nodes" / name, cluster.directory / "nodes" / name)
                run.wait_for_commits()

        running = [name for name in cluster.node_names if name != absent]
        with run.require_no_stall():
            assert "Step 1 of 3" in renew()
            copy_to_nodes(running)
            assert renew(exit_code=1).count("does not trust the new authority") == 3
            restart_etcd_members(run)
            for name in ("operator", "nodes/coordinator-1"):  # The old keys, which trust the new servers too.
                copy_credentials(fleet / name, stolen / name)

            assert "Step 2 of 3" in renew()
            copy_to_nodes(running)
            assert "Step 3 of 3" in renew()
            assert query_member(store.endpoints[0], stolen_store_client, "kv/range", {"key": "AA=="})
            with contextlib.closing(open_connection(stolen_operator, endpoint)) as connection:
                assert request_leader(connection) == endpoint.name
                copy_to_nodes(running)
                with pytest.raises(OSError):
                    request_leader(connection)
            assert "etcd on coordinator-2 still trusts the old authority" in renew(exit_code=1)
            restart_etcd_members(run)
            assert "The renewal is complete" in renew()

            with pytest.raises(OSError):
                send_request(stolen_operator, endpoint, "GET", "/v1/leader")
            with pytest.raises(OSError):
                query_member(store.endpoints[0], stolen_store_client, "kv/range", {"key": "AA=="})
            copy_to_nodes([absent])
            cluster.start_node(absent)
            leaver = run.get_holders(1)[0]
            run.client.drain_worker(leaver, DRAIN_DEADLINE_S)
            run.client.wait_for_release([leaver], 30)
            assert absent in run.get_holders(1)
            run.export_snapshot()
        assert len(read_keys(stolen)) == 18 and read_keys(cluster.directory).isdisjoint(read_keys(stolen))
        assert run.history.faults == []

    run_fault_test(tmp_path, run_body, stopped_count=1)
