"""A star network: one namespace per host, each linked by a veth pair to a router namespace.

The router forwards by /32 routes with permanent neighbor entries, so there is no bridge port limit and no
ARP. A `tbf` qdisc on each end of a pair shapes one direction. Blackhole rules in the router drop packets
without resets or ICMP errors. The calling process is one more host, on an unshaped link.
"""

import ipaddress
import itertools
import os
import threading
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

from livestage.testbed import linux
from livestage.testbed.namespaces import (
    NamespaceError,
    NetworkNamespace,
    is_isolated,
    run_batch,
    run_isolated,
)

DropDirection = Literal["both", "in", "out"]

CLIENT_HOST = "client"
"""The calling process."""
QUEUE_S = 0.05
_FRAME_BYTES = 1514
_BURST_S = 0.002
"""Tokens for this long cover timer latency on a busy host. See journal/testbed.md for measurements."""
_MIN_BURST_FRAMES = 2
_MAX_GSO_SEGMENTS = 44
_SETUP_THREAD_COUNT = 8
_SUBNET = ipaddress.IPv4Network("10.213.0.0/16")
_ROUTER_ADDRESS = _SUBNET[1]
_ROUTER_MAC = "02:00:00:00:00:01"
_HOST_MAC = "02:00:00:00:00:02"
_HOST_DEVICE = "eth0"
_CLIENT_DEVICE = "client"
_FIRST_RULE_PRIORITY = 1000
_PRIORITIES_PER_FAULT = 4
_HOST_SETTINGS = {"ipv6/conf/default/disable_ipv6": "1"}
_ROUTER_SETTINGS = _HOST_SETTINGS | {
    "ipv4/ip_forward": "1",
    # A reverse path filter would turn a one-way drop into a two-way drop.
    "ipv4/conf/all/rp_filter": "0",
    "ipv4/conf/default/rp_filter": "0",
}


def _get_burst_frames(link_mbps: float) -> int:
    return max(_MIN_BURST_FRAMES, int(link_mbps * 1e6 / 8 * _BURST_S / _FRAME_BYTES))


def _format_qdisc(device: str, link_mbps: float) -> str:
    # The kernel converts the burst to time and back, which can round it below a whole number of frames.
    burst_bytes = _get_burst_frames(link_mbps) * _FRAME_BYTES + 64
    limit_bytes = max(int(link_mbps * 1e6 / 8 * QUEUE_S), 2 * burst_bytes)
    rate = f"{max(8, round(link_mbps * 1e6))}bit"
    return f"qdisc replace dev {device} root tbf rate {rate} burst {burst_bytes} limit {limit_bytes}"


def _format_gso_limit(link_mbps: float) -> str:
    """tbf segments a packet that exceeds the burst, which costs CPU and can drop its tail."""
    return f"link set {_HOST_DEVICE} gso_max_segs {min(_MAX_GSO_SEGMENTS, _get_burst_frames(link_mbps))}"


def _format_router_port(device: str, address: str, namespace_path: str) -> list[str]:
    queues = "numtxqueues 1 numrxqueues 1"
    return [
        f"link add name {device} address {_ROUTER_MAC} {queues} up type veth"
        f" peer name {_HOST_DEVICE} address {_HOST_MAC} {queues} netns {namespace_path}",
        f"route add {address}/32 dev {device}",
    ]


def _format_host_setup(address: str) -> list[str]:
    return [
        "link set lo up",
        f"address add {address}/32 dev {_HOST_DEVICE}",
        f"link set {_HOST_DEVICE} up",
        f"route add {_SUBNET} via {_ROUTER_ADDRESS} dev {_HOST_DEVICE} onlink",
        f"neighbor add {_ROUTER_ADDRESS} lladdr {_ROUTER_MAC} dev {_HOST_DEVICE} nud permanent",
    ]


class ShapedNetwork:
    """Requires an isolated process (`isolate_process` or `run_isolated`). Methods are thread-safe."""

    def __init__(self, link_mbps: Mapping[str, float]) -> None:
        """`link_mbps` maps each host's name to the rate of its link, in both directions."""
        if not is_isolated():
            raise NamespaceError("a shaped network requires `isolate_process()` or `run_isolated()`")
        linux.raise_descriptor_limit()
        self._link_mbps = dict(link_mbps)
        self._addresses = {name: str(_ROUTER_ADDRESS + 2 + index) for index, name in enumerate(link_mbps)}
        self._devices = {name: f"host{index}" for index, name in enumerate(link_mbps)}
        self._lock = threading.Lock()
        self._used_priorities: set[int] = set()
        self._router = NetworkNamespace(_ROUTER_SETTINGS)
        self._namespaces = {name: NetworkNamespace(_HOST_SETTINGS) for name in link_mbps}
        self._connect_hosts()

    def _connect_hosts(self) -> None:
        client_address = str(_ROUTER_ADDRESS + 1)
        ports = [(_CLIENT_DEVICE, client_address, f"/proc/{os.getpid()}/ns/net")]
        ports += [
            (self._devices[name], self._addresses[name], self.get_namespace(name).path)
            for name in self._devices
        ]
        self._router.run_batch("ip", [command for port in ports for command in _format_router_port(*port)])
        self._shape_router_ports(self._link_mbps)
        run_batch("ip", _format_host_setup(client_address))
        with ThreadPoolExecutor(_SETUP_THREAD_COUNT) as executor:
            list(executor.map(self._configure_host, self._namespaces))
        # A carrier change flushes neighbor entries, so these follow the hosts' setup.
        self._router.run_batch(
            "ip",
            [
                f"neighbor add {address} lladdr {_HOST_MAC} dev {device} nud permanent"
                for device, address, _ in ports
            ],
        )

    def _configure_host(self, name: str) -> None:
        self._shape_host(name, _format_host_setup(self._addresses[name]))

    def _shape_host(self, name: str, ip_commands: list[str]) -> None:
        link_mbps = self._link_mbps[name]
        self._namespaces[name].run_batch("ip", [*ip_commands, _format_gso_limit(link_mbps)])
        self._namespaces[name].run_batch("tc", [_format_qdisc(_HOST_DEVICE, link_mbps)])

    def _shape_router_ports(self, names: Collection[str]) -> None:
        self._router.run_batch(
            "tc", [_format_qdisc(self._devices[name], self._link_mbps[name]) for name in names]
        )

    def get_address(self, name: str) -> str:
        return self._addresses[name]

    def get_namespace(self, name: str) -> NetworkNamespace:
        return self._namespaces[name]

    def get_link_mbps(self, name: str) -> float:
        return self._link_mbps[name]

    def set_links(self, link_mbps: Mapping[str, float]) -> None:
        """Change the rates of these hosts' links, in both directions."""
        with self._lock, ThreadPoolExecutor(_SETUP_THREAD_COUNT) as executor:
            self._link_mbps.update(link_mbps)
            self._shape_router_ports(link_mbps)
            list(executor.map(lambda name: self._shape_host(name, []), link_mbps))

    def drop_packets(self, names: Collection[str], direction: DropDirection = "both") -> Callable[[], None]:
        """Drop these hosts' packets until the returned function is called. Faults may overlap."""
        priority = self._allocate_priority()
        selectors = {"both": ("from", "to"), "in": ("to",), "out": ("from",)}[direction]
        rules = [
            f"rule {{}} priority {priority} {selector} {self._addresses[name]} blackhole"
            for name in names
            for selector in selectors
        ]
        return self._add_fault(priority, rules)

    def block_routes(
        self, sources: Collection[str], destinations: Collection[str], port: int | None = None
    ) -> Callable[[], None]:
        """Drop the packets from `sources` to `destinations` until the returned function is called.

        Either may include `CLIENT_HOST`. With `port`, only the packets to that TCP port are dropped.
        """
        action = "blackhole" if port is None else f"ipproto 6 dport {port} blackhole"
        priority = self._allocate_priority()
        addresses = self._addresses | {CLIENT_HOST: str(_ROUTER_ADDRESS + 1)}
        rules = [
            f"rule {{}} priority {priority} from {addresses[source]} to {addresses[destination]} {action}"
            for source in sources
            for destination in destinations
        ]
        return self._add_fault(priority, rules)

    def drop_large_packets(self, name: str, max_bytes: int) -> None:
        """From now on, drop the host's outgoing packets over `max_bytes` without an ICMP error."""
        self._namespaces[name].run_batch("ip", [f"link set {_HOST_DEVICE} gso_max_segs 1"])
        device = self._devices[name]
        # With the device's MTU, the router would send the other hosts an ICMP error.
        route = f"route replace {self._addresses[name]}/32 dev {device} mtu lock 1500"
        self._router.run_batch("ip", [f"link set {device} mtu {max_bytes}", route])

    def partition(self, names: Collection[str]) -> Callable[[], None]:
        """Separate these hosts from all others and from the caller, until the returned function is called."""
        priority = self._allocate_priority()
        addresses = [self._addresses[name] for name in names]
        # Packets from inside look up a table that drops all but inside destinations. Those that remain
        # skip the rules that drop packets to the inside.
        entries = [f"route {{}} throw {address} table {priority}" for address in addresses]
        entries += [
            f"route {{}} blackhole default table {priority}",
            f"rule {{}} priority {priority + 3} nop",
        ]
        entries += [
            f"rule {{}} priority {priority + 1} from {address} goto {priority + 3}" for address in addresses
        ]
        entries += [
            f"rule {{}} priority {priority} from {address} lookup {priority}" for address in addresses
        ]
        entries += [f"rule {{}} priority {priority + 2} to {address} blackhole" for address in addresses]
        return self._add_fault(priority, entries)

    def _allocate_priority(self) -> int:
        with self._lock:
            candidates = itertools.count(_FIRST_RULE_PRIORITY, _PRIORITIES_PER_FAULT)
            priority = next(candidate for candidate in candidates if candidate not in self._used_priorities)
            self._used_priorities.add(priority)
        return priority

    def _add_fault(self, priority: int, templates: list[str]) -> Callable[[], None]:
        def heal() -> None:
            self._router.run_batch("ip", [template.format("delete") for template in reversed(templates)])
            self._used_priorities.remove(priority)

        self._router.run_batch("ip", [template.format("add") for template in templates])
        return heal

    def read_traffic(self) -> dict[str, tuple[int, int]]:
        """Return the bytes that each host has sent and received."""
        table = self._router.call(Path("/proc/thread-self/net/dev").read_text)
        rows = (line.partition(":") for line in table.splitlines()[2:])
        counters = {device.strip(): values.split() for device, _, values in rows}
        return {
            name: (int(counters[device][0]), int(counters[device][8]))
            for name, device in self._devices.items()
        }

    def close(self) -> None:
        run_batch("ip", [f"link delete {_HOST_DEVICE}"])
        for namespace in (self._router, *self._namespaces.values()):
            namespace.close()


def find_network_problem() -> str | None:
    """Return why this host cannot run a `ShapedNetwork`, or `None` if it can."""
    try:
        run_isolated(lambda: ShapedNetwork({"probe": 10.0}).close())
    except NamespaceError as error:
        return str(error)
    return None
