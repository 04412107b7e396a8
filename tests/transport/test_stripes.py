"""Parallel connections where the kernel refuses BBR."""

import asyncio
import random
import socket

from livestage.protocol.messages import ReadResponse
from livestage.transport import connection, network, sockets, stripes
from livestage.transport.frames import Channel, Segment, encode_frame
from livestage.transport.identity import CertificateRole
from livestage.transport.permissions import PERMITTED_TYPES
from livestage.transport.stripes import SEGMENT_BYTES, STRIPE_COUNT
from tests.transport.nodes import count_connections, run_with_fleet, wait_until

LARGE_MESSAGE = ReadResponse(0, 0, memoryview(bytes(4 * SEGMENT_BYTES)))


def refuse_bbr(monkeypatch, min_round_trip_s=0.0):
    for channel in Channel:
        monkeypatch.setitem(sockets.OPTIONAL_TCP_OPTIONS, channel, ((socket.TCP_CONGESTION, b"reno"),))
    monkeypatch.setattr(stripes, "MIN_ROUND_TRIP_S", min_round_trip_s)
    monkeypatch.setattr(stripes, "MIN_QUEUE_S", 1.0)


async def connect_nodes(fleet, connection_count=STRIPE_COUNT, **options):
    dialer, acceptor = fleet.add_node("a", **options), fleet.add_node("b")
    dialer.set_address("b", acceptor.address)
    dialer.send("b", LARGE_MESSAGE)
    await wait_until(lambda: acceptor.received and count_connections(acceptor) == connection_count)
    await wait_until(lambda: not (dialer._network._unestablished or acceptor._network._unestablished))
    acceptor.received.clear()
    return dialer, acceptor


async def exchange_messages(first, second):
    generator = random.Random(1)
    sizes = [0, 1 << 20, 1, *(generator.randrange(3 * SEGMENT_BYTES) for _ in range(100))]
    messages = [
        ReadResponse(index, 0, memoryview(generator.randbytes(size))) for index, size in enumerate(sizes)
    ]
    for message in messages:
        first.send(second.name, message)
        second.send(first.name, message)
    await wait_until(lambda: len(first.received) == len(second.received) == len(messages))
    for node in (first, second):
        assert [message for _, message in node.received] == messages


@run_with_fleet
async def test_messages_stay_in_order_while_one_stripe_is_late(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    dialer, acceptor = await connect_nodes(fleet)
    loop, start_time, late = (
        asyncio.get_running_loop(),
        acceptor.get_time(),
        list(acceptor._network._states)[3],
    )
    loop.remove_reader(late.socket.fileno())
    loop.call_later(0.3, loop.add_reader, late.socket.fileno(), late._handle_readable)
    await exchange_messages(dialer, acceptor)
    assert all(item.receive_time > start_time for node in fleet.nodes for item in node._network._states)


@run_with_fleet
async def test_full_link_uses_only_the_primary(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    dialer, acceptor = await connect_nodes(fleet)
    monkeypatch.setattr(sockets, "get_round_trips", lambda _: sockets.RoundTrips(2.0, 0.01))
    start_time = acceptor.get_time()
    await exchange_messages(dialer, acceptor)
    assert sum(item.receive_time > start_time for item in acceptor._network._states) == 1


@run_with_fleet
async def test_bandwidth_cap_covers_all_stripes(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    dialer, acceptor = await connect_nodes(fleet, max_bandwidth_mbps=80)
    dialer.send("b", ReadResponse(0, 0, memoryview(bytes(5_000_000))))
    assert await wait_until(lambda: acceptor.received) > 0.45


@run_with_fleet
async def test_client_opens_the_stripes_of_a_server_that_cannot_dial_it(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    client, worker = fleet.add_node("client", "operator"), fleet.add_node("worker")
    worker.set_message_handler(lambda sender, _: worker.send(sender, LARGE_MESSAGE))
    client.set_address("worker", worker.address)
    client.send("worker", ReadResponse(0, 0, memoryview(b"")))
    await wait_until(lambda: client.received and count_connections(worker) == STRIPE_COUNT)
    assert client.received == [("worker", LARGE_MESSAGE)]


@run_with_fleet
async def test_short_round_trip_needs_no_stripes(fleet, monkeypatch):
    refuse_bbr(monkeypatch, stripes.MIN_ROUND_TRIP_S)
    dialer, acceptor = await connect_nodes(fleet, 1)
    await exchange_messages(dialer, acceptor)
    (only,) = acceptor._network._states
    assert 0 < sockets.get_round_trips(only.socket).min_s < stripes.MIN_ROUND_TRIP_S


@run_with_fleet
async def test_lost_stripe_or_idle_timeout_closes_the_set_and_the_link_returns(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    dialer, acceptor = await connect_nodes(fleet)
    list(acceptor._network._states)[-1].close()
    await wait_until(lambda: count_connections(dialer) == count_connections(acceptor) == 0)
    dialer.send("b", LARGE_MESSAGE)
    await wait_until(lambda: acceptor.received and count_connections(acceptor) == STRIPE_COUNT)
    monkeypatch.setattr(network, "IDLE_TIMEOUT_S", 0.1)
    await wait_until(lambda: count_connections(dialer) == count_connections(acceptor) == 0)


@run_with_fleet
async def test_permissions_and_limits_apply_to_segments(fleet, monkeypatch):
    refuse_bbr(monkeypatch)
    monkeypatch.setitem(PERMITTED_TYPES, CertificateRole.WORKER, frozenset())
    sender, receiver = fleet.add_node("a"), fleet.add_node("b")
    sender.set_address("b", receiver.address)
    sender.send("b", LARGE_MESSAGE)
    await wait_until(lambda: "ReadResponse" in receiver.get_errors("message_forbidden"))
    index = 2 * connection.MAX_QUEUED_BYTES // SEGMENT_BYTES
    next(iter(sender._network._states)).send_frame(encode_frame(Segment(index, memoryview(b"x"))))
    await wait_until(lambda: f"Segment.index = {index}" in receiver.get_errors("connection_refused"))
    assert not receiver.received
