"""Times a 4 KB compare-and-swap on both stores, the gap when etcd's leader fails, and etcd's size."""

import argparse
import os
import signal
import statistics
import tempfile
import time
from asyncio import get_running_loop
from pathlib import Path

from livestage.coordinator.stores import open_store
from livestage.protocol.metadata import Transaction
from livestage.protocol.nodes import StoreConfig
from livestage.testbed.etcd import LocalEtcd, query_member, wait_until_ready
from livestage.transport.environment import run_event_loop


class Writer:
    def __init__(self, config):
        self.store, self.value = open_store(config, "benchmark"), None

    async def swap_value(self):
        """Return the seconds until a new value is known to be stored."""
        start_time, value, result = time.monotonic(), os.urandom(4096), None
        transaction = Transaction(compares={"key": self.value}, puts={"key": value}, reads=("key",))
        while result is None:
            future = get_running_loop().create_future()
            self.store.execute(transaction, future.set_result)
            result = await future
        if result.values != {"key": value}:
            raise SystemExit("the store lost a write")
        self.value = value
        return time.monotonic() - start_time

    async def measure_latency(self, duration_s):
        deadline, latencies_ms = time.monotonic() + duration_s, []
        while time.monotonic() < deadline:
            latencies_ms.append(1000 * await self.swap_value())
        percentiles = statistics.quantiles(latencies_ms, n=100)
        return f"{len(latencies_ms)} writes, median {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"


async def run_benchmark(directory, arguments):
    writer = Writer(StoreConfig(kind="sqlite", path=str(directory / "metadata.db")))
    print("sqlite:", await writer.measure_latency(5), flush=True)
    await writer.store.close()
    with LocalEtcd(directory, 3) as cluster:
        writer = Writer(cluster.store_config)
        for fault in [signal.SIGKILL, signal.SIGSTOP] * arguments.faults:
            await writer.measure_latency(1)
            leader = cluster.find_leader()
            cluster.processes[leader].send_signal(fault)
            gap_s = max([await writer.swap_value() for _ in range(3)])
            print(f"{fault.name} of etcd's leader: {gap_s:.2f} s", flush=True)
            cluster.kill_member(leader)
            cluster.start_member(leader)
            wait_until_ready(cluster.store_config.endpoints, cluster.client_tls)
        for _ in range(arguments.size_samples):
            latency = await writer.measure_latency(30)
            status = query_member(cluster.members[0].client_url, cluster.client_tls, "maintenance/status", {})
            print(f"etcd: {latency}, database {int(status['dbSize']) / 1e6:.0f} MB", flush=True)
        await writer.store.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=5)
    parser.add_argument("--size-samples", type=int, default=6, help="One every 30 s")
    with tempfile.TemporaryDirectory() as directory:
        run_event_loop(run_benchmark(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
