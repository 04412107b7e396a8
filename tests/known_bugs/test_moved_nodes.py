"""After a node has moved to another host, the process on its old host receives none of its messages."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from livestage.protocol.messages import CommitRequest, Message
from livestage.protocol.replication import FetchBatch
from livestage.transport import network
from livestage.transport.environment import run_event_loop
from tests.transport.nodes import Fleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a peer sends on the newest connection with the node's name"
)
@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_old_host_of_a_moved_node_returns(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, role: str) -> None:
    monkeypatch.setattr(network, "SIMULTANEOUS_DIAL_S", 0.0)

    def create_message(step: int) -> Message:
        return FetchBatch(step, bytes(32)) if role == "coordinator" else CommitRequest(0, step, step)

    async def send_after_the_return() -> None:
        with contextlib.closing(Fleet(tmp_path)) as fleet:
            peer, moved = fleet.add_node("peer", role), fleet.add_node("moved", role)
            old = fleet.add_node("moved", role, tls=moved.tls, host="127.0.0.2")
            peer.set_address("moved", moved.address)
            old.set_address("peer", peer.address)
            async with asyncio.timeout(60):
                while not moved.received:
                    peer.send("moved", create_message(1))
                    await asyncio.sleep(0.01)
                while not (peer.received or peer.get_errors("connection_refused")):
                    old.send("peer", create_message(1))
                    await asyncio.sleep(0.01)
                message = create_message(2)
                while ("peer", message) not in moved.received + old.received:
                    peer.send("moved", message)
                    await asyncio.sleep(0.01)
            assert not old.received

    run_event_loop(send_after_the_return())
