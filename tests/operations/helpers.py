"""A small job, a background producer, and raw API requests."""

import http.client
import json
import os
import signal
import socket
import threading
import time

import numpy

from livestage.protocol.batches import encode_batch
from livestage.protocol.job import JobConfig
from livestage.protocol.nodes import split_address
from livestage.transport.identity import create_client_context, get_server_hostname


def create_job(stage_count=1, holders_per_stage=2, name="operations"):
    return JobConfig(
        name=name,
        model="tests.operations.model:Regressor",
        stage_count=stage_count,
        holders_per_stage=holders_per_stage,
        microbatch_count=2,
    )


def create_batch(seed, is_poisoned=False):
    inputs = numpy.random.default_rng(seed).uniform(-1, 1, (4, 8)).astype("float32")
    return encode_batch({"inputs": inputs + 1000 * is_poisoned, "targets": inputs[:, :1]})


def commit_batches(client, count, producer="test"):
    """Submit `count` more batches, and return the last step once it is committed."""
    first = client.get_last_sequence(producer) + 1
    steps = [client.submit_batch(create_batch(n), producer, n) for n in range(first, first + count)]
    return client.wait_for_commit(steps[-1], 60).step


def reload_config(cluster, name, **fields):
    """Return the log's event. The signal goes to all of the worker's processes."""

    def list_events():
        lines = cluster.get_log_path(name).read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if '"config_reload' in line]

    count = len(list_events())
    cluster.configure_worker(name, **fields)
    os.killpg(cluster.get_pid(name), signal.SIGHUP)
    return cluster.wait_until(lambda: list_events()[count:])[0]


def open_connection(tls, endpoint):
    address = split_address(endpoint.api_address)
    connection = http.client.HTTPConnection(*address)
    connection.sock = create_client_context(tls).wrap_socket(
        socket.create_connection(address, 10), server_hostname=get_server_hostname(endpoint.name)
    )
    return connection


def send_request(tls, endpoint, method, path, body=None, headers=None):
    """Return the status and the body of one request, without retries."""
    connection = open_connection(tls, endpoint)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


class Producer:
    """Submits a batch and waits for its commit, in a loop. `steps` has the step of each sequence number."""

    def __init__(self, client, period_s=0.05):
        self.steps = []
        self._client = client
        self._period_s = period_s
        self._error = None
        self._should_stop = threading.Event()
        self._thread = threading.Thread(target=self._submit_batches, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, error_type, *_):
        self._should_stop.set()
        if error_type is None:
            self._thread.join()
            if self._error is not None:
                raise self._error

    def wait_for_commits(self, count, timeout_s=60):
        expected, deadline = len(self.steps) + count, time.monotonic() + timeout_s
        while len(self.steps) < expected:
            assert self._error is None and time.monotonic() < deadline, self._error or "no commits"
            time.sleep(0.02)

    def _submit_batches(self):
        try:
            while not self._should_stop.wait(self._period_s):
                sequence = len(self.steps) + 1
                step = self._client.submit_batch(create_batch(sequence), "background", sequence, 60)
                self.steps.append(self._client.wait_for_commit(step, 60).step)
        except Exception as error:
            self._error = error
