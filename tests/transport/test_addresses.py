"""Where a node listens, and which addresses of a name it dials, in namespaces with their own hosts file."""

import asyncio
import errno
import socket
import subprocess
from functools import partial

import pytest

from livestage.protocol.errors import LivestageError
from livestage.testbed.namespaces import run_batch
from livestage.transport.environment import run_event_loop
from livestage.transport.sockets import connect_socket, create_listener
from tests.executor.processes import wait_until
from tests.transport.hosts import run_in_namespace, set_hosts_file

LOCAL_ADDRESSES = {"127.0.0.1", "127.0.1.1", "::1", "10.0.0.1", "10.0.1.1", "fd00::1"}
SILENT_ADDRESS = "10.0.0.2"


def run_on_host(tmp_path, hosts, function):
    def configure_and_run():
        set_hosts_file(tmp_path / "hosts", [f"{address} node" for address in hosts])
        commands = ["link add eth0 up type veth peer name switch", "link set switch up"]
        commands += [f"address add {item} dev eth0" for item in ("10.0.0.1/24", "10.0.1.1/24")]
        commands += ["address add fd00::1/64 dev eth0 nodad"]
        run_batch("ip", [*commands, f"neighbor add {SILENT_ADDRESS} lladdr 02:00:00:00:00:09 dev eth0"])
        # Even with nodad, the kernel adds the route to an IPv6 address from a work queue, after `ip` returns.
        wait_until(
            lambda: subprocess.check_output(["ip", "-6", "route", "show", "table", "local", "fd00::1"])
        )
        return function()

    return run_in_namespace(configure_and_run)


def list_served_addresses(address, listen_host):
    def is_served(host):
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as client:
            return client.connect_ex((host, 7500)) == 0

    with create_listener(address, listen_host):
        return set(filter(is_served, LOCAL_ADDRESSES))


@pytest.mark.parametrize(
    ("host", "hosts", "listen_host", "expected"),
    [
        ("node", ["127.0.1.1"], None, LOCAL_ADDRESSES),
        ("node", ["10.0.0.1", "10.0.1.1"], None, LOCAL_ADDRESSES),
        ("node", ["fd00::1"], None, LOCAL_ADDRESSES),
        ("node", [], None, LOCAL_ADDRESSES),
        ("10.9.9.9", [], None, LOCAL_ADDRESSES),
        ("[fd09::9]", [], None, LOCAL_ADDRESSES),
        ("10.0.0.1", [], None, {"10.0.0.1"}),
        ("[fd00::1]", [], None, {"fd00::1"}),
        ("127.0.1.1", [], None, {"127.0.1.1"}),
        ("[::1]", [], None, {"::1"}),
        ("localhost", [], None, {"127.0.0.1"}),
        ("node", ["127.0.1.1"], "10.0.1.1", {"10.0.1.1"}),
        ("node", ["127.0.1.1", "10.9.9.9", "10.0.1.1"], "node", {"10.0.1.1"}),
        ("10.0.0.1", [], "::", LOCAL_ADDRESSES),
    ],
)
def test_listener_serves_the_addresses_at_which_others_connect(tmp_path, host, hosts, listen_host, expected):
    assert (
        run_on_host(tmp_path, hosts, partial(list_served_addresses, f"{host}:7500", listen_host)) == expected
    )


@pytest.mark.parametrize(("listen_host", "expected"), [("node", "only to loopback"), ("10.9.9.9", "assign")])
def test_unusable_listen_host_is_an_error(tmp_path, listen_host, expected):
    with pytest.raises(LivestageError, match=f"listen_host = '{listen_host}'.*{expected}"):
        run_on_host(tmp_path, ["127.0.1.1"], partial(list_served_addresses, "node:7500", listen_host))


def test_missing_loopback_address_never_means_all_interfaces(tmp_path):
    def listen_without_address():
        run_batch("ip", ["address delete ::1/128 dev lo"])
        create_listener("[::1]:7500", None).close()

    with pytest.raises(LivestageError, match="cannot listen"):
        run_on_host(tmp_path, [], listen_without_address)


def connect_to_node(listen_host="10.0.0.1"):
    with create_listener("node:7500", listen_host), run_event_loop(connect_socket("node:7500")) as connection:
        return connection.getpeername()[0]


@pytest.mark.parametrize(
    "other_addresses",
    [["fd00::1", "127.0.1.1"], [SILENT_ADDRESS, "fd09::9"], [f"127.0.1.{index}" for index in range(1, 12)]],
)
def test_dialer_finds_the_one_address_that_answers(tmp_path, other_addresses):
    assert run_on_host(tmp_path, [*other_addresses, "10.0.0.1"], connect_to_node) == "10.0.0.1"


def test_refusal_at_one_address_does_not_end_a_slow_attempt_at_another(tmp_path):
    async def connect_late():
        asyncio.get_running_loop().call_later(0.6, run_batch, "ip", [f"address add {SILENT_ADDRESS} dev lo"])
        with create_listener("node:7500", "0.0.0.0"), await connect_socket("node:7500") as connection:
            return connection.getpeername()[0]

    addresses = [SILENT_ADDRESS, "fd00::1"]
    assert run_on_host(tmp_path, addresses, lambda: run_event_loop(connect_late())) == SILENT_ADDRESS


def test_kernel_without_ipv6_listens_and_dials(tmp_path, monkeypatch):
    class Ipv4Socket(socket.socket):
        def __init__(self, family=-1, *arguments, **options):
            if family == socket.AF_INET6:
                raise OSError(errno.EAFNOSUPPORT, "no IPv6")
            super().__init__(family, *arguments, **options)

    monkeypatch.setattr(socket, "socket", Ipv4Socket)
    assert run_on_host(tmp_path, ["fd00::1", "10.0.0.1"], partial(connect_to_node, None)) == "10.0.0.1"


def test_new_connection_has_a_receive_window_for_several_tensors():
    async def measure_windows():
        with (
            create_listener("127.0.0.1:0", None) as listener,
            await connect_socket(f"127.0.0.1:{listener.getsockname()[1]}") as dialed,
        ):
            listener.setblocking(True)
            dialed.setblocking(True)
            with listener.accept()[0] as accepted:
                for sender, receiver in ((dialed, accepted), (accepted, dialed)):
                    sender.send(b"x")
                    assert receiver.recv(1) == b"x"
                infos = (
                    end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232) for end in (dialed, accepted)
                )
                return [int.from_bytes(info[228:], "little") for info in infos]  # `tcpi_snd_wnd`

    assert min(run_event_loop(measure_windows())) >= 1 << 20
