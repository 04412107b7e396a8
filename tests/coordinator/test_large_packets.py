"""P4: a producer's batch is accepted within 30 s after a leading host starts to lose its large packets."""

import contextlib
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy
import pytest
from msgspec.structs import replace

from livestage.client import Client
from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import CoordinatorConfig, split_address
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.etcd import query_member
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import find_network_problem
from tests.operations.helpers import create_job

RECOVERY_TIMEOUT_S = 30.0
MAX_PACKET_BYTES = 1000
ETCD_UNIT_PATH = Path(__file__).parents[2] / "deploy/livestage-etcd.service"


def forward_stream(source: socket.socket, target: socket.socket, is_limited: Callable[[], bool]) -> None:
    """As in TCP, a packet that never arrives blocks all later data."""
    is_blocked = False
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            is_blocked |= len(data) > MAX_PACKET_BYTES and is_limited()
            if not is_blocked:
                target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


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


def query_host(cluster: LocalCluster, name: str, path: str, request: object) -> Any:
    """Return the response of the host's etcd member, or `None` without one."""
    store = load_config(cluster.get_config_path(name), CoordinatorConfig).store
    with contextlib.suppress(OSError):
        return query_member(store.endpoints[0], store.tls, path, request)
    return None


def find_etcd_leader(cluster: LocalCluster) -> str | None:
    for name in cluster.coordinator_names:
        status = query_host(cluster, name, "maintenance/status", {})
        if status and status.get("leader") == status["header"]["member_id"]:
            return name
    return None


@pytest.mark.cluster
@pytest.mark.parametrize("max_bytes", [1400, MAX_PACKET_BYTES])
def test_host_of_the_etcd_leader_loses_its_large_packets(tmp_path: Path, max_bytes: int) -> None:
    """The coordinators' hosts have the kernel settings of etcd's unit."""
    if (problem := find_network_problem()) is not None:
        pytest.skip(problem)
    batch = {"inputs": numpy.zeros((256, 8), "float32"), "targets": numpy.zeros((256, 1), "float32")}
    settings = re.findall(r"(net\.[\w.]+)=(\d+)", ETCD_UNIT_PATH.read_text())

    def apply_settings() -> None:
        for key, value in settings:
            Path("/proc/sys", *key.split(".")).write_text(value)

    def run_cluster() -> None:
        with LocalCluster(tmp_path, create_job(), 2, store="etcd", link_mbps=1000.0) as cluster:
            for name in cluster.coordinator_names:
                cluster.network.get_namespace(name).call(apply_settings)
            cluster.wait_for_holders()
            cluster.client.wait_for_commit(cluster.client.submit_batch(batch, "test", 1, 60), 60)
            leader = cluster.wait_until(lambda: find_etcd_leader(cluster))
            follower = next(name for name in cluster.coordinator_names if name != leader)
            deadline = time.monotonic() + RECOVERY_TIMEOUT_S
            cluster.network.drop_large_packets(leader, max_bytes)
            request = {"key": "AQ==", "value": "AAAA" * MAX_PACKET_BYTES}
            cluster.wait_until(lambda: query_host(cluster, follower, "kv/put", request), RECOVERY_TIMEOUT_S)
            step = cluster.client.submit_batch(batch, "test", 2, deadline - time.monotonic())
            cluster.client.wait_for_commit(step, deadline - time.monotonic())

    run_isolated(run_cluster)
