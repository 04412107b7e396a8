"""Faults of etcd and of the coordinators, as the commands and the metrics of a real cluster report them."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import CoordinatorConfig
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.etcd import query_member
from tests.commands import build_command, read_json, run_command
from tests.faults.harness import run_fault_test
from tests.operations.helpers import commit_batches, create_job, send_request

pytestmark = pytest.mark.cluster


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, create_job(holders_per_stage=3), 3, store="etcd") as cluster:
        commit_batches(cluster.client, 2)
        wait_until_healthy(cluster)
        yield cluster


def wait_until_healthy(cluster):
    cluster.wait_for_status(lambda status: status.severity.is_healthy)


def read_metrics(cluster, name):
    config = cluster.client.config
    endpoint = next(endpoint for endpoint in config.coordinators if endpoint.name == name)
    return send_request(config.tls, endpoint, "GET", "/metrics")[1].decode()


def test_node_that_has_just_failed_makes_its_peers_unsafe_to_stop(cluster):
    leader = cluster.get_leader()
    failed, other = (name for name in cluster.coordinator_names if name != leader)
    run_command("safe-to-stop", other, "server-0", cluster=cluster)
    member = cluster.get_process(f"{failed}-etcd")
    member.send_signal(signal.SIGSTOP)
    cluster.pause_node("server-1")
    stage_reason, etcd_reason = cluster.client.assess_stop([other, "server-0"]).reasons
    assert "livestage drain server-0" in stage_reason and failed in etcd_reason
    cluster.resume_node("server-1")
    output = run_command("status", "--check", cluster=cluster, exit_code=3).stdout
    assert f"etcd member {failed} is down" in output and "Healthy" not in output
    assert f'livestage_etcd_member_healthy{{member="{failed}"}} 0' in read_metrics(
        cluster, cluster.get_leader()
    )
    assert not read_json("safe-to-stop", other, cluster=cluster, exit_code=3)["is_safe"]
    member.send_signal(signal.SIGCONT)
    run_command("safe-to-stop", other, "--wait", "30", cluster=cluster)


def test_only_one_of_two_overlapping_callers_may_stop_a_coordinator(cluster):
    nodes = [name for name in cluster.coordinator_names if name != cluster.get_leader()]
    for node in nodes:
        run_command("safe-to-stop", node, "--wait", "30", cluster=cluster)
    with ThreadPoolExecutor() as pool:
        assessments = list(pool.map(lambda node: cluster.client.assess_stop([node]), nodes))
    (refusal,) = (assessment for assessment in assessments if not assessment.is_safe)
    assert "Another caller" in refusal.reasons[0]


def test_check_fails_while_two_of_three_coordinators_are_down(cluster):
    leader = cluster.get_leader()
    for name in set(cluster.coordinator_names) - {leader}:
        cluster.get_process(name).send_signal(signal.SIGSTOP)
    cluster.wait_until(lambda: "coordinator_majority_lost" in read_metrics(cluster, leader))
    result = subprocess.run(
        build_command("status", "--check", cluster=cluster), capture_output=True, text=True
    )
    assert result.returncode != 0 and "1 of 3 coordinators" in result.stdout + result.stderr


def test_check_fails_while_only_the_peer_port_of_an_etcd_member_is_cut(tmp_path):
    def has_link_condition(status):
        return any(condition.kind.value == "store_link_down" for condition in status.conditions)

    def run_body(run):
        cluster, (target, *others) = run.cluster, run.cluster.coordinator_names
        url = json.loads(cluster.choose_etcd_config(target).read_text())["listen-peer-urls"]
        wait_until_healthy(cluster)
        with run.record_fault([target], "unreachable"):
            heal = run.network.block_routes(others, [target], int(url.rpartition(":")[2]))
            run.wait_for_status(has_link_condition, "etcd to notice the cut", timeout_s=120)
            assert target in run_command("status", "--check", cluster=cluster, exit_code=3).stdout
            heal()
            wait_until_healthy(cluster)

    run_fault_test(tmp_path, run_body, stage_count=1, spare_count=0, step_period_s=1.0)


def test_space_alarm_is_reported_by_name_until_it_is_disarmed(cluster):
    store = load_config(cluster.get_config_path("coordinator-1"), CoordinatorConfig).store
    url = store.endpoints[0]
    member_id = query_member(url, store.tls, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member_id, "alarm": "NOSPACE"}
    query_member(url, store.tls, "maintenance/alarm", alarm | {"action": "ACTIVATE"})
    cluster.wait_until(
        lambda: all(
            "livestage_is_leader 0" in read_metrics(cluster, name) for name in cluster.coordinator_names
        )
    )
    error = run_command("status", "--check", "--timeout", "1", cluster=cluster, exit_code=1).stderr
    assert "alarm NOSPACE on coordinator-1" in error and "majority" not in error
    assert 'livestage_condition{kind="store_alarm",severity="critical"} 1' in read_metrics(
        cluster, "coordinator-0"
    )
    query_member(url, store.tls, "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    commit_batches(cluster.client, 1)
    wait_until_healthy(cluster)
