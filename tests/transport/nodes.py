"""Environments on one event loop, with their received messages and log lines."""

import asyncio
import io
import json
import time

from livestage.protocol.messages import CommitRequest
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.identity import CertificateRole


class Node(AsyncioEnvironment):
    def __init__(self, name, tls, job_id="job", **options):
        self.name, self.tls, self.received, self.failures = name, tls, [], []
        self.log_stream = io.StringIO()
        super().__init__(
            name, tls, job_id, log_stream=self.log_stream, on_failure=self.failures.append, **options
        )
        self.set_message_handler(lambda sender, message: self.received.append((sender, message)))

    def get_errors(self, event):
        lines = map(json.loads, self.log_stream.getvalue().splitlines())
        return " ".join(line["error"] for line in lines if line["event"] == event)


class Fleet:
    def __init__(self, directory):
        self.directory, self.nodes = directory, []
        self.authority = CertificateAuthority.create(directory)

    def issue_certificate(self, name, role="worker"):
        return self.authority.issue_certificate(name, CertificateRole(role), self.directory / name)

    def add_node(self, name, role="worker", *, tls=None, host="127.0.0.1", port=0, **options):
        node = Node(name, tls or self.issue_certificate(name, role), **options)
        if role != "operator" and host is not None:
            node.port = node.listen(f"{host}:{port}")
            node.address = f"{host}:{node.port}"
        self.nodes.append(node)
        return node

    def close(self):
        for node in self.nodes:
            node.close()


def run_with_fleet(test):
    def run_test(tmp_path, monkeypatch):
        async def run_and_close():
            fleet = Fleet(tmp_path)
            try:
                await test(fleet, monkeypatch)
                assert not [error for node in fleet.nodes for error in node.failures]
            finally:
                fleet.close()

        run_event_loop(run_and_close())

    return run_test


def count_connections(node):
    return len(node._network._states)


async def wait_until(condition, action=lambda: None, timeout_s=20.0, interval_s=0.01):
    """Repeat `action` until `condition` holds, and return the seconds that this took."""
    start_time = time.monotonic()
    while not condition():
        assert time.monotonic() - start_time < timeout_s, f"the condition did not hold within {timeout_s} s"
        action()
        await asyncio.sleep(interval_s)
    return time.monotonic() - start_time


async def deliver_message(sender, receiver, step=0):
    message = CommitRequest(0, step, step)
    sender.set_address(receiver.name, receiver.address)
    return await wait_until(
        lambda: (sender.name, message) in receiver.received, lambda: sender.send(receiver.name, message)
    )
