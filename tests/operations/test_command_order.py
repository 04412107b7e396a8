"""The order of commands over HTTP, with a ticket and without one."""

import json
import socket
import ssl

import pytest

from livestage.protocol.nodes import split_address
from livestage.testbed.cluster import LocalCluster
from livestage.transport.identity import create_client_context, get_server_hostname
from tests.operations.helpers import commit_batches, create_job, open_connection, send_request

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("order"), create_job(), 2) as cluster:
        commit_batches(cluster.client, 1)
        yield cluster


def encode_scale(value, **fields):
    return json.dumps({"kind": "scale_learning_rate", "value": value, **fields})


def post_request(cluster, path, body=None):
    config = cluster.client.config
    status, response = send_request(config.tls, config.coordinators[0], "POST", path, body)
    return status, json.loads(response)


def test_repeat_gets_the_first_reply_and_a_late_request_conflicts(cluster):
    applied, late = (post_request(cluster, "/v1/tickets")[1] for _ in range(2))
    reply = post_request(cluster, "/v1/controls", encode_scale(10, **applied))
    commit_batches(cluster.client, 3)
    cluster.client.scale_learning_rate(0.5)
    assert post_request(cluster, "/v1/controls", encode_scale(10, **applied)) == reply
    assert post_request(cluster, "/v1/controls", encode_scale(20, **late))[0] == 409
    assert cluster.client.get_status().learning_rate_scale == 0.5


def test_request_without_a_ticket_on_an_older_connection_applies_when_repeated(cluster):
    config = cluster.client.config
    connection = open_connection(config.tls, config.coordinators[0])
    cluster.client.scale_learning_rate(0.5)
    for value, expected_status, expected_scale in ((10, 503, 0.5), (10, 200, 10), (3, 200, 3)):
        connection.request("POST", "/v1/controls", encode_scale(value))
        response = connection.getresponse()
        assert response.status == expected_status, response.read()
        response.read()
        assert cluster.client.get_status().learning_rate_scale == expected_scale
    connection.close()


def test_request_that_is_delayed_with_the_end_of_its_handshake_does_not_apply(cluster):
    config, incoming, outgoing = cluster.client.config, ssl.MemoryBIO(), ssl.MemoryBIO()
    endpoint, body = config.coordinators[0], encode_scale(10)
    tls = create_client_context(config.tls).wrap_bio(
        incoming, outgoing, server_hostname=get_server_hostname(endpoint.name)
    )
    with socket.create_connection(split_address(endpoint.api_address), 10) as plain:

        def complete_operation(operation):
            while True:
                try:
                    return operation()
                except ssl.SSLWantReadError:
                    plain.sendall(outgoing.read())
                    incoming.write(plain.recv(65536))

        complete_operation(tls.do_handshake)
        tls.write(f"POST /v1/controls HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        assert post_request(cluster, "/v1/controls", encode_scale(0.25))[0] == 200
        assert b" 503 " in complete_operation(tls.read)
    assert cluster.client.get_status().learning_rate_scale == 0.25
