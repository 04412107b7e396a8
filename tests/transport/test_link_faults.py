"""Silent packet loss and congestion on kernel-shaped links (F13)."""

import asyncio
import threading

import pytest

from livestage.protocol.messages import BatchResponse, CommitRequest
from livestage.protocol.replication import StoreBatch
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import ShapedNetwork, find_network_problem
from livestage.transport.environment import run_event_loop
from livestage.transport.sockets import UNACKNOWLEDGED_TIMEOUT_S
from tests.transport.nodes import Fleet, deliver_message, wait_until

pytestmark = pytest.mark.cluster


def run_across_link(tmp_path, scenario):
    """Call `scenario(fleet, remote, network)`, where `remote` is a node behind a 10 Mbit/s link."""
    if (problem := find_network_problem()) is not None:
        pytest.skip(problem)

    def run_nodes():
        network, fleet = ShapedNetwork({"remote": 10}), Fleet(tmp_path)
        is_listening = threading.Event()

        async def serve_remote():
            fleet.add_node("remote", host=network.get_address("remote"))
            is_listening.set()
            await asyncio.Event().wait()

        host = network.get_namespace("remote")
        threading.Thread(target=host.call, args=[lambda: run_event_loop(serve_remote())], daemon=True).start()
        assert is_listening.wait(20)
        run_event_loop(scenario(fleet, fleet.nodes[0], network))

    run_isolated(run_nodes)


@pytest.mark.parametrize("direction", ["both", "out"])
def test_a_silent_drop_is_noticed_and_the_link_returns(tmp_path, direction):
    async def run_scenario(fleet, remote, network):
        local = fleet.add_node("local", host=None)
        await deliver_message(local, remote)
        heal = network.drop_packets(["remote"], direction)
        noticed_s = await wait_until(
            lambda: local.get_errors("connection_lost"), lambda: local.send("remote", CommitRequest(0, 1, 1))
        )
        assert noticed_s < 2 * UNACKNOWLEDGED_TIMEOUT_S
        await wait_until(
            lambda: local.get_errors("dial_failed"), lambda: local.send("remote", CommitRequest(0, 1, 1))
        )
        heal()
        assert await deliver_message(local, remote, 2) < UNACKNOWLEDGED_TIMEOUT_S

    run_across_link(tmp_path, run_scenario)


def test_congestion_drops_no_connection_and_no_message(tmp_path):
    async def run_scenario(fleet, remote, _):
        senders = [fleet.add_node(f"sender-{index}", "coordinator", host=None) for index in range(4)]
        payload = memoryview(bytes(800_000))
        for sender in senders:
            sender.set_address("remote", remote.address)
            sender.send("remote", BatchResponse(1, payload))
            sender.send("remote", StoreBatch(1, b"", payload))
        duration_s = await wait_until(lambda: len(remote.received) == 2 * len(senders), timeout_s=60)
        assert duration_s > UNACKNOWLEDGED_TIMEOUT_S
        assert not any(node.get_errors("connection_lost") for node in fleet.nodes)

    run_across_link(tmp_path, run_scenario)
