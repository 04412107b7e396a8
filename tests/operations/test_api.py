"""The HTTP API and the client, against one running cluster."""

import json
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy
import pytest
from prometheus_client.parser import text_string_to_metric_families

from livestage.client import AccessDeniedError, Client, ConflictError, WaitTimeoutError
from livestage.protocol.api import MAX_INTEGER
from livestage.protocol.batches import MAX_BATCH_BYTES
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import Inheritance, create_inherited_batch
from livestage.protocol.nodes import CoordinatorConfig, WorkerConfig
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job, open_connection, send_request

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("api"), create_job(), 2, coordinator_count=3) as cluster:
        commit_batches(cluster.client, 3)
        yield cluster


def get_endpoint(cluster, is_leader=True):
    leader = cluster.get_leader()
    return next(e for e in cluster.client.config.coordinators if (e.name == leader) == is_leader)


def test_resubmission_returns_the_original_step_and_a_different_batch_conflicts(cluster):
    client = cluster.client
    step = client.submit_batch(create_batch(1), "repeat", 1)
    assert client.submit_batch(create_batch(1), "repeat", 1) == step
    for sequence in (1, 3):
        with pytest.raises(ConflictError, match="sequence"):
            client.submit_batch(create_batch(2), "repeat", sequence)
    assert (client.get_last_sequence("repeat"), client.get_last_sequence("absent")) == (1, 0)
    commit = client.wait_for_commit(step, 30)
    assert (commit.producer, commit.sequence, commit.is_update_applied) == ("repeat", 1, True)
    assert client.get_status().tail == step


def test_follower_takes_over_for_a_client_that_cannot_reach_the_leader(cluster):
    config, leader = cluster.client.config, get_endpoint(cluster)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        unreachable = msgspec.structs.replace(leader, api_address=f"127.0.0.1:{closed_port.getsockname()[1]}")
        endpoints = tuple(unreachable if item == leader else item for item in config.coordinators)
        with Client(msgspec.structs.replace(config, coordinators=endpoints)) as client:
            assert client.get_status().leader != leader.name
            client.wait_for_commit(client.submit_batch(create_batch(1), "cut-off", 1), 30)


def test_threads_share_one_client(cluster):
    with ThreadPoolExecutor(6) as pool:
        last_step = max(
            pool.map(lambda index: commit_batches(cluster.client, 4, f"thread-{index}"), range(6))
        )
    commits = cluster.client.get_commits(last_step - 23, 24)
    assert sorted((commit.producer, commit.sequence) for commit in commits) == [
        (f"thread-{index}", sequence) for index in range(6) for sequence in range(1, 5)
    ]


def test_long_poll_returns_at_the_commit_and_is_empty_without_one(cluster):
    next_step = cluster.client.get_status().tail + 1
    assert cluster.client.get_commits(next_step, wait_s=0.1) == []
    with pytest.raises(WaitTimeoutError):
        cluster.client.wait_for_commit(next_step, 0.1)
    with ThreadPoolExecutor(1) as pool:
        poll = pool.submit(cluster.client.get_commits, next_step, wait_s=60)
        commit_batches(cluster.client, 1)
        assert [commit.step for commit in poll.result(10)] == [next_step]


def test_bad_requests_name_the_field_and_change_nothing(cluster):
    before = cluster.client.get_status()
    endpoint, tls = get_endpoint(cluster), cluster.client.config.tls
    for method, path, body, expected in [
        ("POST", "/v1/batches?producer=a&sequence=0", create_batch(1), "sequence = '0'"),
        ("POST", "/v1/batches?producer=a%20b&sequence=1", create_batch(1), "producer = 'a b'"),
        ("POST", "/v1/batches?producer=a", create_batch(1), "sequence"),
        ("POST", "/v1/batches?producer=a&sequence=1", create_batch(1)[:-1], "safetensors"),
        ("POST", "/v1/batches?producer=a&sequence=1", b"", "safetensors"),
        ("GET", "/v1/commits?first_step=1&wait_s=nan", None, "wait_s = 'nan'"),
        ("GET", f"/v1/commits?first_step={2**70}", None, "first_step"),
        ("POST", "/v1/drain", b'{"workers": ["server-0"], "dry_run": true}', "dry_run = True"),
        ("POST", "/v1/drain", b'{"workers": ["server-0", "server-9"]}', "'server-9'"),
        ("POST", "/v1/drain", b'{"workers": ["server-0"], "deadline_s": -1}', "deadline_s = -1"),
        ("POST", "/v1/drain", b"[" * 100_000, "invalid JSON"),
        ("POST", "/v1/drain", b'"\xff"', "invalid JSON"),
        ("POST", "/v1/controls", b'{"kind": "skip_step"}', "step = None"),
        ("POST", "/v1/controls", b'{"kind": "pause", "value": 1}', "value = 1"),
        ("POST", "/v1/recover", b'{"stages": [7]}', "[7]"),
        ("POST", "/v1/revoke", b'{"name": "operator"}', "itself"),
        *(
            ("POST", "/v1/predecessors", json.dumps({"predecessor_job_ids": [], **body}).encode(), message)
            for body, message in [
                ({"predecessor_sequences": {"a": [2**64]}}, "predecessor_sequences.a.0"),
                ({"last_batches": [[0, "", 0, "a", 2**64]]}, "last_batches.0.sequence"),
                ({"last_batches": [[0, "", -(2**64), "a", 1]]}, "last_batches.0.row_count"),
                ({"last_batches": [[0, "A" * 400, 0, "a", 1]]}, "digests of at most"),
            ]
        ),
        ("PUT", "/v1/log/base?step=1", b"not a snapshot", "snapshot"),
    ]:
        status, response = send_request(tls, endpoint, method, path, body)
        assert (status, expected in json.loads(response)["message"]) == (400, True), (path, response)
    with pytest.raises(InvalidInputError, match=r"'inputs'.*F64"):
        cluster.client.submit_batch({"inputs": numpy.ones((4, 8)), "targets": numpy.ones((4, 1))}, "a", 1)
    after = cluster.client.get_status()
    assert (after.tail, after.state) == (before.tail, before.state)
    assert not any(worker.is_draining for worker in after.workers)


@pytest.mark.parametrize("path", ["/v1/batches?producer=a&sequence=1", "/v1/drain"])
def test_oversized_body_is_refused_before_it_is_sent(cluster, path):
    headers = {"Content-Length": str(MAX_BATCH_BYTES + 1)}
    status, body = send_request(cluster.client.config.tls, get_endpoint(cluster), "POST", path, None, headers)
    assert (status, json.loads(body)["code"]) == (413, "too_large")


def test_chunked_body_is_refused_at_the_limit(cluster):
    chunks = iter([b" " * 65536] * 8)
    assert (
        send_request(cluster.client.config.tls, get_endpoint(cluster), "POST", "/v1/drain", chunks)[0] == 413
    )


def test_follower_points_to_the_leader(cluster):
    leader = get_endpoint(cluster)
    status, body = send_request(cluster.client.config.tls, get_endpoint(cluster, False), "GET", "/v1/status")
    error = json.loads(body)
    assert (status, error["leader"], error["leader_api_address"]) == (421, leader.name, leader.api_address)


def test_only_an_operator_certificate_is_served(cluster):
    endpoint = get_endpoint(cluster)
    for name, config_type in (("server-0", WorkerConfig), ("coordinator-0", CoordinatorConfig)):
        config = load_config(cluster.get_config_path(name), config_type)
        for path in ("/", "/metrics", "/v1/status", "/v1/log/base"):
            assert send_request(config.tls, endpoint, "GET", path)[0] == 403
        with Client(config) as client, pytest.raises(AccessDeniedError, match="expected operator"):
            client.pause_training()
    headers = {"Origin": "https://example.com"}
    assert (
        send_request(
            cluster.client.config.tls, endpoint, "POST", "/v1/controls", b'{"kind": "pause"}', headers
        )[0]
        == 403
    )


def test_connection_without_a_certificate_is_closed(cluster, monkeypatch):
    endpoint = get_endpoint(cluster)
    monkeypatch.setattr("ssl.SSLContext.load_cert_chain", lambda *_: None)
    with pytest.raises(OSError):
        connection = open_connection(cluster.client.config.tls, endpoint)
        connection.request("GET", "/v1/status")
        connection.getresponse()


def test_metrics_describe_the_cluster_on_the_leader_only(cluster):
    def read_metrics(is_leader):
        _, body = send_request(cluster.client.config.tls, get_endpoint(cluster, is_leader), "GET", "/metrics")
        families = text_string_to_metric_families(body.decode())
        return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}

    head = commit_batches(cluster.client, 1)
    metrics, follower_metrics = read_metrics(True), read_metrics(False)
    assert metrics["livestage_head_step",] == head
    assert metrics["livestage_stage_holders", "0"] == 2
    assert metrics["livestage_job_state", "running"] == metrics["livestage_is_leader",] == 1
    assert follower_metrics["livestage_is_leader",] == 0
    assert ("livestage_head_step",) not in follower_metrics


def test_status_command_prints_health_without_heavy_imports(cluster):
    head = commit_batches(cluster.client, 1)
    assert read_json("status", cluster=cluster)["head"] == head
    output = run_command("status", "--workers", "--check", cluster=cluster).stdout
    assert output.startswith("RUNNING") and f"{head} committed" in output and "server-1" in output
    for arguments in (["--help"], ["status", "--help"], ["status", "-c", cluster.client_config_path]):
        command = [sys.executable, "-X", "importtime", "-m", "livestage", *arguments]
        lines = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
        modules = {line.rpartition("|")[2].strip() for line in lines}
        assert "livestage.cli.main" in modules
        assert not modules & {"torch", "numpy", "aiohttp", "rich", "cryptography"}


def test_second_process_on_a_data_directory_is_refused(cluster):
    result = run_command("coordinator", "--config", cluster.get_config_path("coordinator-0"), exit_code=1)
    assert str(cluster.get_data_directory("coordinator-0")) in result.stderr
    commit_batches(cluster.client, 1)


def test_invalid_batch_with_an_inherited_sequence_number_is_refused(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2) as cluster:
        client = cluster.client
        client.inherit_producers(Inheritance(("old",), (create_inherited_batch("heir", 5),)))
        assert client.submit_batch(create_batch(2), "heir", 2) == 0
        with pytest.raises(InvalidInputError, match="safetensors"):
            client.submit_batch(b"garbage", "heir", 2)


def test_inherited_sequence_numbers_that_fit_no_transaction_are_refused(tmp_path):
    def inherit_sequences(request_index):
        sequences = {f"producer-{request_index}-{index}": (MAX_INTEGER,) * 256 for index in range(40)}
        cluster.client.inherit_producers(Inheritance(("old",), predecessor_sequences=sequences))

    with LocalCluster(tmp_path, create_job(), 2) as cluster:
        with pytest.raises(InvalidInputError, match="the inherited sequence numbers take"):
            for request_index in range(15):
                inherit_sequences(request_index)
        assert commit_batches(cluster.client, 1) == 1
