"""Requests for log entries, and simulated coordinators whose log lacks them."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from livestage.client.connection import Attempt
from livestage.client.session import ApiSession, compute_deadline
from livestage.coordinator.log.replica import LogReplica
from livestage.protocol.messages import Message, ObjectKind, ReadRequest
from livestage.storage.log import LogWriter
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.simulation import create_simulation


def elect_empty_coordinator(simulation, monkeypatch):
    """Replace a follower's disk, suspend the refill of its log, and make it the only candidate."""
    cluster, node = simulation.cluster, get_followers(simulation)[0]
    monkeypatch.setattr(LogReplica, "_start_download", lambda self: None)
    cluster.replace_disk(node)
    cluster.start_node(node)
    simulation.scheduler.run_for(10)
    for other in cluster.coordinators:
        if other is not node:
            election = other.process.machine.node.election
            monkeypatch.setattr(election, "_can_lead", lambda: False)
            election.step_down()
    wait_for_setup(simulation, lambda: cluster.get_leader() is node, "the empty coordinator's term")
    wait_for_setup(simulation, lambda: node.process.machine.node.log.last_step == 0, "an empty log")


@pytest.fixture
def refilling_leader(monkeypatch):
    """Yield the simulation, and the entry of step 1, which only the followers have."""
    with create_simulation() as simulation:
        simulation.warm_up()
        copy = simulation.cluster.get_leader().process.machine.node.copy
        wait_until(simulation, lambda: copy.get_state().archived_step > 10, 300)
        stop_feed(simulation)
        (entry,) = call_method(simulation, "read_entries", 1, 1)
        elect_empty_coordinator(simulation, monkeypatch)
        yield simulation, entry


def restore_other_log(simulation, node, entry):
    """Restart `node` with its own copy of the store, and a log whose only step is of another history."""
    manifest = node.process.machine.manifest
    simulation.cluster.kill_node(node)
    for name in node.disk.list_directory("log"):
        if name.endswith(".segment"):
            node.disk.delete(f"log/{name}")
    record = replace(entry.record, batch=replace(entry.record.batch, source="other"))
    LogWriter(node.disk, manifest).append_entries([entry._replace(record=record)])
    simulation.cluster.start_node(node)
    simulation.scheduler.run_for(5)


def capture_request(target, coordinator):
    """Return the request that a client sends to `coordinator`, or to the leader if that is `None`."""
    pool = Mock(**{"urlopen.return_value.status": 200})
    session = Mock(**{"_start_attempt.return_value": nullcontext(Attempt(pool))})
    ApiSession.send_request(
        session, "GET", target, Mock(), deadline=compute_deadline(30), coordinator=coordinator
    )
    method, path, _, headers = pool.urlopen.call_args.args
    return make_mocked_request(method, path, headers)


def is_log_read(message: Message) -> bool:
    return isinstance(message, ReadRequest) and message.kind is ObjectKind.LOG_ENTRIES
