"""The number of servers on which every promise rests, and which workers share a server."""

from collections import Counter
from collections.abc import Iterable, Mapping
from types import MappingProxyType

QUORUM_SIZE = 2
"""A step commits once holders on this many servers have stored the same result of each stage."""

Hosts = Mapping[str, str]
"""The server of each worker. One that it lacks is a server by itself."""
SEPARATE_HOSTS: Hosts = MappingProxyType({})
_LOCAL_HOST = "127.0.0.1"


def get_servers(names: Iterable[str], hosts: Hosts) -> set[str]:
    return {hosts.get(name, name) for name in names}


def get_host(address: str) -> str:
    """Return the host of `host:port`. Workers with equal hosts share a server."""
    host = address.rpartition(":")[0].lower().removesuffix(".")
    return _LOCAL_HOST if host in ("localhost", "[::1]") else host


def has_several_hosts(addresses: Iterable[str]) -> bool:
    """`localhost` shows no further host: a worker that joins a fleet on another loopback address has it."""
    return len(set(map(get_host, addresses)) - {_LOCAL_HOST}) > 1


def has_hosts_for_quorums(addresses: Iterable[str], stage_count: int) -> bool:
    """Return whether workers with `addresses` can give every stage holders on `QUORUM_SIZE` hosts."""
    worker_counts = Counter(map(get_host, addresses))
    return sum(min(count, stage_count) for count in worker_counts.values()) >= QUORUM_SIZE * stage_count
