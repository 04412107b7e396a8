"""After a node has moved to another host, the process on its old host receives none of its messages."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from livestage.protocol.messages import CommitRequest, Message
from livestage.protocol.replication import FetchBatch, StoreBatch
from livestage.protocol.timeouts import Timeouts
from livestage.transport import network
from livestage.transport.environment import run_event_loop
from livestage.transport.links import ConnectionState
from tests.transport.nodes import Fleet, deliver_message, run_with_fleet, wait_until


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


@pytest.mark.parametrize("announced_address", ["own", "same"])
def test_old_host_connects_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, announced_address: str
) -> None:
    """Both hosts announce the same address if it is a DNS name."""

    async def send_on_both_channels(fleet: Fleet, _: pytest.MonkeyPatch) -> None:
        peer, moved = fleet.add_node("peer", "coordinator"), fleet.add_node("moved", "coordinator")
        old = fleet.add_node("moved", "coordinator", tls=moved.tls, host="127.0.0.2")
        old._network._own_address = {"own": old.address, "same": moved.address}[announced_address]
        peer.set_address("moved", moved.address)
        messages = [FetchBatch(1, bytes(32)), StoreBatch(1, bytes(32), memoryview(b"batch"))]
        arrivals, deliver = [], peer._network._deliver_message

        def record_arrival(state: ConnectionState, message: Message) -> None:
            """Include ignored messages, which the rate-limited error log does not list one by one."""
            arrivals.append((state.hello.session, message))
            deliver(state, message)

        monkeypatch.setattr(peer._network, "_deliver_message", record_arrival)
        for sender in (old, moved) if announced_address == "same" else (old,):
            sender.set_address("peer", peer.address)
            for message in messages if sender is old else messages[:1]:
                await wait_until(
                    lambda s=sender, m=message: (s._network._session, m) in arrivals,
                    lambda s=sender, m=message: s.send("peer", m),
                )
        for message in messages:
            await wait_until(
                lambda m=message: ("peer", m) in moved.received, lambda m=message: peer.send("moved", m)
            )

    run_with_fleet(send_on_both_channels)(tmp_path, monkeypatch)


@run_with_fleet
async def test_peer_that_cannot_be_dialed_gets_replies(fleet: Fleet, _: pytest.MonkeyPatch) -> None:
    peer, dialer = fleet.add_node("peer"), fleet.add_node("dialer", host=None)
    dialer.address = "127.0.0.2:" + str(peer.port)
    peer.set_address("dialer", dialer.address)
    await deliver_message(dialer, peer)
    await deliver_message(peer, dialer)


@run_with_fleet
async def test_messages_of_the_old_host_are_ignored(fleet: Fleet, monkeypatch: pytest.MonkeyPatch) -> None:
    """Its subscriptions would replace those of the moved worker."""
    peer, moved = fleet.add_node("peer"), fleet.add_node("moved")
    old = fleet.add_node("moved", tls=moved.tls, host="127.0.0.2")
    await deliver_message(peer, moved)
    await deliver_message(moved, peer, step=1)
    old.set_address("peer", peer.address)
    message = CommitRequest(0, 2, 2)
    await wait_until(
        lambda: ("moved", message) in peer.received or peer.get_errors("connection_refused"),
        lambda: old.send("peer", message),
    )
    assert ("moved", message) not in peer.received
    monkeypatch.setattr(network, "TIMEOUTS", Timeouts(demotion_s=0.0))
    await deliver_message(old, peer, step=3)  # The process at the address is frozen, so another may register.
