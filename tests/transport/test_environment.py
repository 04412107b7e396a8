"""The asyncio environment over real TLS connections on loopback."""

import asyncio
import contextlib
import os
import random
import socket
import stat
import struct
import subprocess
import sys
import threading
import time

import msgspec
import pytest

from livestage.protocol.environment import Lane
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import (
    PROTOCOL_VERSION,
    BatchResponse,
    CommitRequest,
    Heartbeat,
    PinRelease,
    PinRequest,
    ReadResponse,
    View,
    ViewDelta,
    Vote,
)
from livestage.protocol.replication import CoordinatorHeartbeat, StoreBatch
from livestage.transport import connection, network
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import run_event_loop
from livestage.transport.event_log import ABORT_EXIT_CODE
from livestage.transport.frames import Hello, encode_frame, list_message_types
from livestage.transport.identity import CertificateRole, create_client_context
from livestage.transport.permissions import PERMITTED_TYPES
from tests.transport.nodes import Fleet, count_connections, deliver_message, run_with_fleet, wait_until


async def open_raw_connection(tls, node, protocol_version=PROTOCOL_VERSION):
    context = create_client_context(tls)
    context.check_hostname = False
    reader, writer = await asyncio.open_connection("127.0.0.1", node.port, ssl=context)
    writer.write(encode_frame(Hello(protocol_version=protocol_version, job_id="job")).head)
    return reader, writer


@run_with_fleet
async def test_messages_of_any_size_arrive_in_order_and_are_answered(fleet, monkeypatch):
    # Messages that wait too long for a connection are dropped by design, as they may be on a busy host.
    monkeypatch.setattr("livestage.transport.network.MAX_WAITING_AGE_S", 60.0)
    coordinator, worker = fleet.add_node("c", "coordinator"), fleet.add_node("w")
    coordinator.set_address("w", f"localhost:{worker.port}")
    generator = random.Random(1)
    sizes = [0, 1, 4 << 20, *range(16_350, 16_390), *(generator.randrange(70_000) for _ in range(200))]
    messages = [BatchResponse(step, memoryview(generator.randbytes(size))) for step, size in enumerate(sizes)]
    for message in messages:
        coordinator.send("w", message)
    await wait_until(lambda: len(worker.received) == len(messages))
    assert worker.received == [("c", message) for message in messages]
    worker.send("c", CommitRequest(0, 1, 1))
    await wait_until(lambda: coordinator.received == [("w", CommitRequest(0, 1, 1))])


@run_with_fleet
async def test_handshake_and_records_may_arrive_in_any_pieces(fleet, _):
    sender, receiver, generator = fleet.add_node("a"), fleet.add_node("b"), random.Random(1)

    async def forward_pieces(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while piece := await reader.read(generator.randint(1, 7)):
                writer.write(piece)
                await asyncio.sleep(0)

    async def forward_connection(reader, writer):
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", receiver.port)
        await asyncio.gather(forward_pieces(reader, upstream_writer), forward_pieces(upstream_reader, writer))

    with contextlib.closing(await asyncio.start_server(forward_connection, "127.0.0.1", 0)) as proxy:
        sender.set_address("b", f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        message = ReadResponse(0, 0, memoryview(generator.randbytes(40_000)))
        sender.send("b", message)
        await wait_until(lambda: receiver.received == [("a", message)])


@run_with_fleet
async def test_simultaneous_dials_lose_nothing(fleet, _):
    first, second = fleet.add_node("a"), fleet.add_node("b")
    for step in range(50):
        for sender, receiver in ((first, second), (second, first)):
            sender.set_address(receiver.name, receiver.address)
            sender.send(receiver.name, CommitRequest(0, step, step))
        await asyncio.sleep(0.001)
    await wait_until(lambda: len(first.received) == len(second.received) == 50)
    assert sorted(message.first_step for _, message in first.received) == list(range(50))


@run_with_fleet
async def test_clients_that_share_a_certificate_get_their_own_answers(fleet, _):
    worker, tls = fleet.add_node("w"), fleet.issue_certificate("op", "operator")
    clients = [fleet.add_node("op", "operator", tls=tls) for _ in range(2)]
    worker.set_message_handler(worker.send)
    for index, client in enumerate(clients):
        client.set_address("w", worker.address)
        client.send("w", PinRequest(index, 0))
    await wait_until(lambda: all(client.received for client in clients))
    assert [client.received for client in clients] == [[("w", PinRequest(index, 0))] for index in range(2)]


def test_permissions_cover_every_type_and_separate_the_roles():
    worker, coordinator, operator = (
        PERMITTED_TYPES[CertificateRole(role)] for role in ("worker", "coordinator", "operator")
    )
    assert worker | coordinator == set(list_message_types())
    assert {
        View,
        ViewDelta,
        BatchResponse,
        CoordinatorHeartbeat,
        StoreBatch,
    } <= coordinator - worker - operator
    assert {Heartbeat, Vote} <= worker - coordinator - operator


@run_with_fleet
async def test_types_that_a_role_may_not_send_are_dropped(fleet, _):
    receiver = fleet.add_node("receiver")
    for role, forbidden, permitted in [
        ("worker", BatchResponse(1, memoryview(b"")), CommitRequest(0, 1, 1)),
        ("coordinator", CommitRequest(0, 1, 1), BatchResponse(1, memoryview(b""))),
        ("operator", CommitRequest(0, 1, 1), PinRelease()),
    ]:
        sender = fleet.add_node(role, role)
        sender.set_address("receiver", receiver.address)
        sender.send("receiver", forbidden)
        sender.send("receiver", permitted)
        type_name = type(forbidden).__name__
        await wait_until(lambda name=type_name: name in receiver.get_errors("message_forbidden"))
        await wait_until(lambda: receiver.received)
        assert [message for _, message in receiver.received] == [permitted]
        receiver.received.clear()


@run_with_fleet
async def test_a_node_at_the_address_of_another_receives_nothing(fleet, _):
    sender, other = fleet.add_node("a"), fleet.add_node("other")
    sender.set_address("b", other.address)
    sender.send("b", CommitRequest(0, 1, 1))
    await wait_until(lambda: sender.get_peer_error("b"))
    assert "name = 'other'" in sender.get_peer_error("b") and not other.received


@run_with_fleet
async def test_other_jobs_authorities_roles_and_versions_are_refused(fleet, _):
    receiver = fleet.add_node("receiver")
    foreign_tls = Fleet(fleet.directory / "foreign").issue_certificate("foreign")
    foreign_tls = msgspec.structs.replace(foreign_tls, authority=receiver.tls.authority)
    for sender, event, expected in [
        (fleet.add_node("foreign", tls=foreign_tls), "connection_lost", "CERTIFICATE_VERIFY_FAILED"),
        (fleet.add_node("stray", job_id="other"), "connection_refused", "stray has job_id = 'other'"),
        (fleet.add_node("store", "store-client"), "connection_refused", "role = 'store-client'"),
    ]:
        sender.set_address("receiver", receiver.address)
        sender.send("receiver", CommitRequest(0, 1, 1))
        await wait_until(lambda event=event, expected=expected: expected in receiver.get_errors(event))
    reader, writer = await open_raw_connection(fleet.issue_certificate("newer"), receiver, 99)
    await reader.read()
    writer.close()
    await wait_until(lambda: "newer has protocol_version = 99" in receiver.get_errors("connection_refused"))
    assert not receiver.received


@run_with_fleet
async def test_revocation_closes_and_refuses(fleet, _):
    revoked, receiver, other = (fleet.add_node(name) for name in ("revoked", "receiver", "other"))
    await deliver_message(revoked, receiver)
    receiver.set_revoked(["revoked"])
    receiver.received.clear()
    receiver.set_address("revoked", revoked.address)
    for _ in range(12):
        revoked.send("receiver", CommitRequest(0, 1, 1))
        receiver.send("revoked", CommitRequest(0, 1, 1))
        await asyncio.sleep(0.05)
    assert not receiver.received and not revoked.received
    await deliver_message(other, receiver)
    receiver.set_revoked([])
    await deliver_message(revoked, receiver, 2)


@run_with_fleet
async def test_a_malformed_frame_closes_only_its_connection(fleet, _):
    sender, receiver = fleet.add_node("a"), fleet.add_node("b")
    reader, writer = await open_raw_connection(fleet.issue_certificate("faulty"), receiver)
    envelope = msgspec.msgpack.encode(["CommitRequest", 0, "seven", 7])
    writer.write(struct.pack("<II", len(envelope), 0) + envelope + encode_frame(CommitRequest(0, 1, 1)).head)
    await reader.read()
    writer.close()
    await wait_until(
        lambda: "CommitRequest.first_step = 'seven'" in receiver.get_errors("connection_refused")
    )
    assert not receiver.received
    await deliver_message(sender, receiver)


@run_with_fleet
async def test_a_restarted_peer_gets_no_stale_backlog(fleet, monkeypatch):
    monkeypatch.setattr(network, "MAX_WAITING_AGE_S", 0.1)
    sender, receiver = fleet.add_node("a"), fleet.add_node("b")
    await deliver_message(sender, receiver)
    receiver.close()
    await wait_until(lambda: sender.get_peer_error("b"), lambda: sender.send("b", CommitRequest(0, 1, 1)))
    await asyncio.sleep(0.2)
    restarted = fleet.add_node("b", port=receiver.port)
    await deliver_message(sender, restarted, 2)
    assert {message.first_step for _, message in restarted.received} == {2}


@run_with_fleet
async def test_a_peer_that_stops_reading_costs_bounded_memory_and_is_dropped(fleet, monkeypatch):
    monkeypatch.setattr(connection, "MAX_QUEUED_BYTES", 4 << 20)
    sender = fleet.add_node("c", "coordinator")
    _, writer = await open_raw_connection(fleet.issue_certificate("frozen"), sender)
    writer.write(encode_frame(CommitRequest(0, 1, 1)).head)
    await wait_until(lambda: sender.received)
    writer.transport.pause_reading()
    payload = bytearray(1 << 20)
    for step in range(100):
        sender.send("frozen", BatchResponse(step, memoryview(payload)))
    assert sys.getrefcount(payload) < 12
    await wait_until(
        lambda: "timed out" in sender.get_errors("connection_lost"),
        lambda: sender.send("frozen", BatchResponse(0, memoryview(payload))),
    )
    assert sender.get_errors("send_queue_full") and sys.getrefcount(payload) == 2
    writer.transport.abort()


@run_with_fleet
async def test_idle_connections_and_unfinished_handshakes_are_closed(fleet, monkeypatch):
    for name in ("IDLE_TIMEOUT_S", "HANDSHAKE_TIMEOUT_S"):
        monkeypatch.setattr(network, name, 0.5)
    sender, receiver = fleet.add_node("a"), fleet.add_node("b")
    await deliver_message(sender, receiver)
    with socket.create_connection(("127.0.0.1", receiver.port)):
        await wait_until(lambda: "no handshake" in receiver.get_errors("connection_lost"))
    await wait_until(lambda: count_connections(sender) == count_connections(receiver) == 0)
    await deliver_message(sender, receiver, 1)


@run_with_fleet
async def test_bandwidth_cap_holds_in_both_directions_and_serves_live_first(fleet, _):
    payload = memoryview(bytes(500_000))
    capped, other = fleet.add_node("a", "coordinator", max_bandwidth_mbps=16), fleet.add_node("b")
    capped.set_address("b", other.address)
    capped.send("b", BatchResponse(0, memoryview(b"")))
    await wait_until(lambda: other.received)
    other.received.clear()
    start_time = time.monotonic()
    capped.send("b", StoreBatch(1, b"", payload))
    capped.send("b", BatchResponse(1, payload))
    await wait_until(lambda: len(other.received) == 2)
    assert time.monotonic() - start_time > 0.45
    assert isinstance(other.received[0][1], BatchResponse)
    other.send("a", ReadResponse(1, 1, payload))
    assert await wait_until(lambda: capped.received) > 0.2


@run_with_fleet
async def test_lanes_are_ordered_independent_and_off_the_loop(fleet, _):
    node, results, release = fleet.add_node("a"), [], threading.Event()
    node.submit(Lane.COMPUTE, release.wait, results.append, results.append)
    node.submit(Lane.COMPUTE, lambda: 1 / 0, results.append, lambda error: results.append(type(error)))
    node.submit(Lane.COMPUTE, sys.exit, results.append, lambda error: results.append(type(error)))
    node.submit(Lane.DISK, lambda: "disk", results.append, results.append)
    await wait_until(lambda: results)
    release.set()
    await wait_until(lambda: len(results) == 4)
    assert results == ["disk", True, ZeroDivisionError, RuntimeError]


@run_with_fleet
async def test_timers_never_fire_early_or_inside_the_call(fleet, _):
    node, lateness = fleet.add_node("a"), []
    for index in range(100):
        deadline = node.get_time() + index * 0.00013
        node.call_later(
            index * 0.00013, lambda deadline=deadline: lateness.append(node.get_time() - deadline)
        )
    assert not lateness
    await wait_until(lambda: len(lateness) == 100)
    assert min(lateness) >= 0


def test_an_exception_in_a_callback_stops_the_process(tmp_path):
    tls = Fleet(tmp_path).issue_certificate("a")
    program = f"""
import asyncio
from livestage.protocol.nodes import TlsConfig
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
async def main():
    environment = AsyncioEnvironment("a", {tls!r}, "job")
    environment.log_event("started", digest=b"\\xff")
    environment.call_later(0, lambda: 1 / 0)
    await asyncio.sleep(30)
run_event_loop(main())
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    started, fatal = map(msgspec.json.decode, result.stderr.splitlines())
    assert result.returncode == ABORT_EXIT_CODE
    assert (started["node"], started["digest"]) == ("a", "ff") and "ZeroDivisionError" in fatal["traceback"]


def test_keys_are_private_and_an_authority_is_never_replaced(tmp_path):
    CertificateAuthority.create(tmp_path)
    authority = CertificateAuthority.load(tmp_path)
    tls = authority.issue_certificate("a" * 63, CertificateRole.WORKER, tmp_path / "a")
    assert [stat.S_IMODE(os.stat(key).st_mode) for key in (tls.key, tmp_path / "authority.key")] == [
        0o600
    ] * 2
    with pytest.raises(InvalidInputError, match="already has an authority"):
        CertificateAuthority.create(tmp_path)
    with pytest.raises(InvalidInputError, match="name = 'op/1'"):
        authority.issue_certificate("op/1", CertificateRole.WORKER, tmp_path / "b")


@pytest.mark.parametrize(
    "method",
    [
        "network.Network._sweep_connections",
        "listener.Listener._accept_connections",
        "network.Network._dial_once",
        "connection.Connection._continue_handshake",
        "connection.Connection._read_turn",
        "rate_limiter.RateLimiter._grant_turn",
    ],
)
def test_exception_in_a_transport_callback_stops_the_node(method, tmp_path, monkeypatch):
    error = KeyError(method)

    def raise_error(*_):
        raise error

    async def run_nodes():
        fleet = Fleet(tmp_path)
        try:
            sender, receiver = fleet.add_node("a", max_bandwidth_mbps=100), fleet.add_node("b")
            sender.set_address("b", receiver.address)
            message = ReadResponse(1, 1, memoryview(bytes(100_000)))
            await wait_until(lambda: sender.failures or receiver.failures, lambda: sender.send("b", message))
            assert {*sender.failures, *receiver.failures} == {error}
        finally:
            fleet.close()

    monkeypatch.setattr(f"livestage.transport.{method}", raise_error)
    run_event_loop(run_nodes())
