"""P4: a producer's batch is accepted within 30 s of a fault of the leader's link."""

import contextlib
import socket
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy
import pytest
from msgspec.structs import replace

from livestage.client import Client
from livestage.client.errors import UnavailableError
from livestage.protocol.nodes import split_address
from livestage.testbed.cluster import LocalCluster
from tests.known_bugs.test_store_outages import forward_stream
from tests.operations.helpers import create_job

RECOVERY_TIMEOUT_S = 30.0


@contextlib.contextmanager
def run_proxy(address: str, is_limited: threading.Event) -> Iterator[str]:
    """Yield the address of a proxy that drops the large packets to `address` while `is_limited` is set."""

    def forward_connection(client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(split_address(address)) as server:
            threading.Thread(target=forward_stream, args=(server, client, lambda: False), daemon=True).start()
            forward_stream(client, server, is_limited.is_set)

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=forward_connection, args=listener.accept()[:1], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.cluster
@pytest.mark.xfail(strict=False, raises=UnavailableError, reason="only an unrelated election moves the term")
def test_leader_loses_its_large_packets(tmp_path: Path) -> None:
    batch = {"inputs": numpy.zeros((256, 8), "float32"), "targets": numpy.zeros((256, 1), "float32")}
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:
        cluster.wait_for_holders()
        config, name, is_limited = cluster.client.config, cluster.get_leader(), threading.Event()
        (leader,) = (item for item in config.coordinators if item.name == name)
        with run_proxy(leader.api_address, is_limited) as address:
            endpoints = [replace(e, api_address=address) if e == leader else e for e in config.coordinators]
            with Client(replace(config, coordinators=tuple(endpoints))) as client:
                assert client.submit_batch(batch, "test", 1, 60) == 1
                is_limited.set()
                assert client.submit_batch(batch, "test", 2, RECOVERY_TIMEOUT_S) == 2
