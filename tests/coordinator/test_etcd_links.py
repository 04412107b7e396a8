"""The link check of an etcd follower, on simulated counters and a simulated clock."""

import asyncio
from types import SimpleNamespace

import pytest

from livestage.coordinator.stores import etcd_links


@pytest.mark.parametrize("is_follower_heard", [True, False])
@pytest.mark.parametrize(("version", "heartbeat_bytes"), [("3.5.16", 30), ("3.6.0", 20), ("3.7.0-rc.0", 2)])
def test_peers_are_heard_with_each_etcd_version(monkeypatch, version, heartbeat_bytes, is_follower_heard):
    """Member 1 leads. The sizes are those of `linkHeartbeatMessage` in etcd's `rafthttp/stream.go`."""
    clock = SimpleNamespace(now=0.0)

    async def advance_clock(duration_s):
        clock.now += duration_s

    async def read_metrics(url, timeout_s):
        heartbeat_count = int(clock.now * 3 / 5) * (4 if is_follower_heard else 2)
        counters = {"0": heartbeat_count * heartbeat_bytes, "1": int(clock.now * 500)}
        return "".join(
            f'\netcd_network_peer_received_bytes_total{{From="{sender}"}} {value}'
            for sender, value in counters.items()
        ).encode()

    monkeypatch.setattr(etcd_links, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(etcd_links, "asyncio", SimpleNamespace(sleep=advance_clock))
    gateway = SimpleNamespace(read_metrics=read_metrics)
    for phase_index in range(17):
        clock.now = phase_index / 10
        heard_ids = asyncio.run(etcd_links.find_heard_peers(gateway, "url", version, {"1", "2"}))
        assert heard_ids == ({"1", "2"} if is_follower_heard else {"1"})
