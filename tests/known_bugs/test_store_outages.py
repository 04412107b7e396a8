"""P4: the metadata store answers again within 30 s of a fault."""

import contextlib
import json
import shutil
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from livestage.protocol.errors import LivestageError
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.etcd import LocalEtcd, query_member, wait_until_ready
from tests.coordinator.test_stores import ANSWER_TIMEOUT_S


def has_majority(cluster: LocalEtcd) -> bool:
    try:
        wait_until_ready(cluster.store_config.endpoints[:1], cluster.client_tls, timeout_s=1)
    except LivestageError:
        return False
    return True


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="new etcd members exit if an old one answers them in time"
)
def test_two_etcd_members_are_created_beside_an_old_one(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        indices = (0, 1)
        for index in indices:
            cluster.kill_member(index)
            shutil.rmtree(cluster.members[index].directory / "data")
        for index in indices:
            cluster.start_member(index, ETCD_NEW_CONFIG_NAME)
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        while not has_majority(cluster):
            running_count = sum(process.poll() is None for process in cluster.processes.values())
            assert running_count >= 2 and time.monotonic() < deadline, f"{running_count} members run"


MAX_PACKET_BYTES = 1000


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


class PeerProxy:
    """Listens at a member's advertised peer URL, and moves the member to another loopback address."""

    def __init__(self, config_path: Path, stack: contextlib.ExitStack) -> None:
        self.limits_input = self.limits_output = False
        config = json.loads(config_path.read_text())
        port = urlsplit(config["listen-peer-urls"]).port
        listener = stack.enter_context(socket.create_server(("127.0.0.1", port)))
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        self._address = ("127.0.0.2", port)
        config["listen-peer-urls"] = f"https://127.0.0.2:{port}"
        config_path.write_text(json.dumps(config))
        threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()

    def _accept_connections(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                peer, _ = listener.accept()
                threading.Thread(target=self._forward_connection, args=(peer,), daemon=True).start()

    def _forward_connection(self, peer: socket.socket) -> None:
        with contextlib.suppress(OSError), peer, socket.create_connection(self._address) as member:
            arguments = (peer, member, lambda: self.limits_input)
            threading.Thread(target=forward_stream, args=arguments, daemon=True).start()
            forward_stream(member, peer, lambda: self.limits_output)


def store_large_value(cluster: LocalEtcd, index: int) -> bool:
    """Return whether the member `index` stores it within `ANSWER_TIMEOUT_S`."""
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    request = {"key": "AQ==", "value": "AAAA" * MAX_PACKET_BYTES}
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            query_member(cluster.members[index].client_url, cluster.client_tls, "kv/put", request)
            return True
        time.sleep(0.1)
    return False


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="etcd's leader keeps its term unless a heartbeat is late"
)
def test_etcd_leader_loses_its_large_packets(tmp_path: Path) -> None:
    cluster = LocalEtcd(tmp_path)
    with contextlib.ExitStack() as stack:
        proxies = [PeerProxy(member.directory / ETCD_NEW_CONFIG_NAME, stack) for member in cluster.members]
        stack.enter_context(cluster)
        leader_index = None
        while leader_index is None:
            if not store_large_value(cluster, 0):
                pytest.fail("etcd stores no value before the fault")
            leader_index = cluster.find_leader()
        for index, proxy in enumerate(proxies):
            proxy.limits_output, proxy.limits_input = index == leader_index, index != leader_index
        assert store_large_value(cluster, (leader_index + 1) % len(proxies))


def commit_values(cluster: LocalEtcd, index: int, count: int) -> None:
    if not all(store_large_value(cluster, index) for _ in range(count)):
        pytest.fail("etcd stores no value before the fault")


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the returning member can win the election, and cannot commit"
)
def test_etcd_member_returns_to_a_majority_from_old_images(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        directories = {index: cluster.members[index].directory for index in (1, 2)}
        for restart_index in range(5):  # Each raises the raft term.
            for index in range(3):
                cluster.kill_member(index)
            for directory in directories.values() if restart_index == 0 else ():
                shutil.copytree(directory / "data/member", directory / "image")
            for index in range(3):
                cluster.start_member(index)
            commit_values(cluster, 0, 1)
        cluster.kill_member(0)
        for index, directory in directories.items():
            cluster.kill_member(index)
            shutil.rmtree(directory / "data/member")
            (directory / "image").rename(directory / "data/member")
        for index in directories:
            cluster.start_member(index)
        commit_values(cluster, 1, 50)
        cluster.start_member(0)
        time.sleep(5)  # The election that the member causes.
        assert store_large_value(cluster, 1)
