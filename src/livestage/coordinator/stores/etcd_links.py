"""Finds the peers from which an etcd member receives data now. etcd notices dropped packets only after 30 s.

`etcd_network_peer_received_bytes_total` counts Raft messages by sender, which shows the leader's links. Two
followers exchange only link heartbeats, which all have the sender 0. Each peer sends them at a fixed rate, so
a member hears all of its peers if it receives more of them than one peer fewer could send.
"""

import asyncio
import contextlib
import re
import time
from collections.abc import Set

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.etcd_comparison import PROBE_TIMEOUT_S
from livestage.coordinator.stores.etcd_gateway import EtcdGateway

LINK_HEARTBEAT_INTERVAL_S = 5 / 3
STREAMS_PER_PEER = 2
_MAX_JITTER_S = 0.3
_POLL_INTERVAL_S = 0.25
_RECEIVED_PATTERN = re.compile(rb'\netcd_network_peer_received_bytes_total\{From="([0-9a-f]+)"\} (\S+)')


def get_heartbeat_bytes(etcd_version: str) -> int:
    """Return the size of a `raftpb.Message` that has only a type, as the receiving member counts it."""
    release = tuple(map(int, etcd_version.split(".")[:2]))
    return 30 if release < (3, 6) else 20 if release == (3, 6) else 2


def compute_max_heartbeat_count(peer_count: int, duration_s: float) -> int:
    return peer_count * STREAMS_PER_PEER * (int((duration_s + _MAX_JITTER_S) / LINK_HEARTBEAT_INTERVAL_S) + 1)


async def find_heard_peers(gateway: EtcdGateway, url: str, etcd_version: str, peer_ids: Set[str]) -> set[str]:
    """Return those of `peer_ids` from which the member at `url` has received data after this call."""

    async def read_counters() -> dict[str, float]:
        matches = _RECEIVED_PATTERN.findall(await gateway.read_metrics(url, PROBE_TIMEOUT_S))
        return {str(int(sender, 16)): float(value) for sender, value in matches}

    # A connection that loses only its acknowledgements still delivers one heartbeat.
    await asyncio.sleep(LINK_HEARTBEAT_INTERVAL_S)
    start_time, heard_ids = time.monotonic(), set[str]()
    with contextlib.suppress(StoreUnavailableError):
        initial = await read_counters()
        deadline = time.monotonic() + len(peer_ids) * LINK_HEARTBEAT_INTERVAL_S + _MAX_JITTER_S
        while heard_ids != peer_ids and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_S)
            received = {key: value - initial.get(key, 0) for key, value in (await read_counters()).items()}
            limit_count = compute_max_heartbeat_count(len(peer_ids) - 1, time.monotonic() - start_time)
            limit_bytes = limit_count * get_heartbeat_bytes(etcd_version)
            heard_ids = {
                key for key in peer_ids if received.get(key, 0) > 0 or received.get("0", 0) > limit_bytes
            }
    return heard_ids
