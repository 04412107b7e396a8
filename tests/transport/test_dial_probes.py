"""`dial_peer` tests a peer's address with a new connection, and leaves the existing ones alone."""

import asyncio

from livestage.protocol.messages import PinRelease
from tests.transport.nodes import count_connections, run_with_fleet, wait_until


async def dial_peer(node, peer, address):
    result = asyncio.get_running_loop().create_future()
    node.dial_peer(peer, address, result.set_result)
    return await asyncio.wait_for(result, 20)


@run_with_fleet
async def test_only_the_named_peer_at_the_address_counts(fleet, monkeypatch):
    dialer, peer, other = map(fleet.add_node, ("dialer", "peer", "other"))
    peer.set_address("dialer", dialer.address)
    await wait_until(lambda: dialer.received, lambda: peer.send("dialer", PinRelease()))
    assert await dial_peer(dialer, "peer", peer.address)
    await wait_until(lambda: count_connections(dialer) == count_connections(peer) == 1)
    assert not dialer.get_errors("connection_lost") + peer.get_errors("connection_lost")
    assert not await dial_peer(dialer, "peer", other.address)
    other.close()
    assert not await dial_peer(dialer, "peer", other.address)
    dialer.send("peer", PinRelease())
    await wait_until(lambda: peer.received)
