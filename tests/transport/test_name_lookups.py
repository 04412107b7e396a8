"""Dialing a DNS name while its lookups are slow or fail, or after its address has changed."""

import asyncio
import socket
import threading

import pytest

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.protocol.nodes import StoreConfig
from livestage.transport.name_cache import NameCache
from tests.transport.nodes import Fleet, count_connections, deliver_message, run_with_fleet, wait_until


class Resolver:
    """Replaces `socket.getaddrinfo`. A lookup blocks until `is_answering` is set."""

    def __init__(self, monkeypatch):
        self.result, self.hosts, self.is_answering = "127.0.0.1", [], threading.Event()
        self.is_answering.set()
        monkeypatch.setattr(socket, "getaddrinfo", self.resolve_host)

    def resolve_host(self, host, port, *arguments, **options):
        self.hosts.append(host)
        self.is_answering.wait(30)
        if isinstance(self.result, OSError):
            raise self.result
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (self.result, port))]


@run_with_fleet
async def test_known_name_is_dialed_while_the_name_server_is_silent(fleet, monkeypatch):
    resolver, sender, receiver = Resolver(monkeypatch), fleet.add_node("a"), fleet.add_node("b")
    receiver.address = f"b.test:{receiver.port}"
    await deliver_message(sender, receiver)
    resolver.is_answering.clear()
    receiver.close()
    await wait_until(lambda: not count_connections(sender))
    restarted = fleet.add_node("b", tls=receiver.tls, port=receiver.port)
    restarted.address = receiver.address
    try:
        await deliver_message(sender, restarted)
    finally:
        resolver.is_answering.set()


@run_with_fleet
async def test_names_of_all_peers_are_looked_up_concurrently_before_any_dial(fleet, monkeypatch):
    resolver, node = Resolver(monkeypatch), fleet.add_node("a")
    resolver.is_answering.clear()
    for index in [*range(40), 0]:
        node.set_address(f"w{index}", f"w{index}.test:7500")
    node.set_address("numeric", "127.0.0.1:7500")
    node.set_address("invalid", "no port")
    try:
        await wait_until(lambda: len(resolver.hosts) >= 40)
    finally:
        resolver.is_answering.set()
    assert sorted(resolver.hosts) == sorted(f"w{index}.test" for index in range(40))


def test_etcd_member_is_reached_for_the_first_time_while_the_name_server_is_silent(tmp_path, monkeypatch):
    resolver = Resolver(monkeypatch)
    tls = Fleet(tmp_path).issue_certificate("c1", "coordinator")

    async def send_request(endpoint):
        gateway = EtcdGateway(StoreConfig(kind="etcd", endpoints=(endpoint,), tls=tls))
        for thread in threading.enumerate():
            if thread.name == "name-lookup":
                thread.join()
        await asyncio.sleep(0)
        resolver.is_answering.clear()
        try:
            with pytest.raises(StoreUnavailableError, match="connection refused"):
                await gateway.read_metrics(endpoint, 10)
        finally:
            resolver.is_answering.set()
            await gateway.close()

    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        asyncio.run(send_request(f"https://c1.test:{unused.getsockname()[1]}"))


def test_last_result_is_used_only_while_no_name_server_answers(monkeypatch):
    resolver, cache = Resolver(monkeypatch), NameCache()
    monkeypatch.setattr("livestage.transport.name_cache.LOOKUP_TIMEOUT_S", 30)
    temporary_error = socket.gaierror(socket.EAI_AGAIN, "temporary failure")

    async def resolve_name(result):
        resolver.result = result
        return (await cache.resolve_address("b.test:7500"))[0][1][0]

    async def check_results():
        assert await resolve_name("127.0.0.1") == "127.0.0.1"
        assert await resolve_name("127.0.0.2") == "127.0.0.2"
        assert await resolve_name(temporary_error) == "127.0.0.2"
        for error in (socket.gaierror(socket.EAI_NONAME, "unknown name"), temporary_error):
            with pytest.raises(socket.gaierror, match=error.strerror):
                await resolve_name(error)

    asyncio.run(check_results())


@run_with_fleet
async def test_connection_to_a_cached_address_ends_once_the_name_has_moved(fleet, monkeypatch):
    resolver, sender, old = Resolver(monkeypatch), fleet.add_node("a"), fleet.add_node("b")
    moved = fleet.add_node("b", tls=old.tls, host="127.0.0.2", port=old.port)
    old.address = moved.address = f"b.test:{old.port}"
    await deliver_message(sender, old)
    resolver.is_answering.clear()
    for connection in list(sender._network._states):
        connection.close()
    try:
        await deliver_message(sender, old, 2)
    finally:
        resolver.result = "127.0.0.2"
        resolver.is_answering.set()
    await deliver_message(sender, moved, 3)
