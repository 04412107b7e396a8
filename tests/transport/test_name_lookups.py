"""Dialing a DNS name while its lookups are slow."""

import socket
import threading

import pytest

from tests.transport.nodes import count_connections, deliver_message, run_with_fleet, wait_until


class Resolver:
    """Replaces `socket.getaddrinfo`. A lookup blocks until `is_answering` is set."""

    def __init__(self, monkeypatch):
        self.is_answering = threading.Event()
        self.is_answering.set()
        monkeypatch.setattr(socket, "getaddrinfo", self.resolve_host)

    def resolve_host(self, host, port, *arguments, **options):
        self.is_answering.wait(30)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port))]


@pytest.mark.xfail(strict=True, raises=(AssertionError, TimeoutError), reason="each dial waits for a lookup")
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
