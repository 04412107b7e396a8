"""Times bursts and outages between two namespaces on a shaped link with delay and loss.

Each burst is the four microbatch tensors of one step, after an idle gap. The first burst includes the dial.
The bound is the wire time, with packet headers. The whole round trip is on the return path.
`product-cubic` is the product where the kernel refuses BBR. The other variants have one connection.
"""

import argparse
import asyncio
import contextlib
import fcntl
import multiprocessing
import os
import select
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from livestage.protocol.messages import BatchResponse
from livestage.testbed.namespaces import run_batch, run_isolated
from livestage.testbed.network import ShapedNetwork
from livestage.transport import sockets, stripes
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.frames import Channel
from livestage.transport.identity import CertificateRole

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
TCP_CC_INFO, BBR_UNIT = 26, 256
PORT = 7000
TENSOR_COUNT = 4
PACKET_OVERHEAD = 1514 / 1448
PRODUCT_OPTIONS = sockets.OPTIONAL_TCP_OPTIONS[Channel.LIVE]
VARIANTS = {
    "product": PRODUCT_OPTIONS,
    "product-cubic": (*PRODUCT_OPTIONS[1:], (socket.TCP_CONGESTION, b"cubic")),
    **{
        name + suffix: ((socket.TCP_CONGESTION, name.encode()), *options)
        for name in ("cubic", "bbr")
        for suffix, options in (
            ("", ()),
            ("+timers", tuple(option for option in PRODUCT_OPTIONS if option[0] != socket.TCP_CONGESTION)),
        )
    },
}


def delay_acknowledgements(network, round_trip_s):
    """Route the receiver's packets through a TUN device, and send them on later. Needs no netem module."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    sender, receiver = map(network.get_address, ("sender", "receiver"))
    run_batch("ip", ["link set delay txqueuelen 10000 up", f"route add {sender}/32 dev delay src {receiver}"])
    raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    packets = deque()
    while True:
        timeout_s = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([tunnel], [], [], timeout_s)[0]:
            packets.append((time.monotonic() + round_trip_s, os.read(tunnel, 2048)))
        while packets and packets[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                raw_socket.sendto(packets.popleft()[1], (sender, 0))


def add_packet_loss(loss_percent):
    chain = "add table ip loss; add chain ip loss input { type filter hook input priority 0; }"
    rule = f"add rule ip loss input numgen random mod 100000 < {round(loss_percent * 1000)} drop"
    subprocess.run(["nft", f"{chain}; {rule}"], check=True)


async def receive_bursts(tls, address, arrivals):
    environment = AsyncioEnvironment("receiver", tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
    environment.set_message_handler(lambda _, message: arrivals.put((message.step, time.monotonic())))
    environment.listen(address)
    arrivals.put(None)
    await asyncio.Event().wait()


async def count_bbr_pauses(environment, pause_times):
    """Record each start of BBR's PROBE_RTT state, the only one with a window gain of 1."""
    while True:
        await asyncio.sleep(0.02)
        for connection in environment._network._states:
            info = connection.socket.getsockopt(socket.IPPROTO_TCP, TCP_CC_INFO, 20)
            is_paused = len(info) == 20 and struct.unpack("5I", info)[4] == BBR_UNIT
            if is_paused and (not pause_times or time.monotonic() - pause_times[-1] > 5):
                pause_times.append(time.monotonic())


async def send_bursts(tls, address, arrivals, network, burst_bytes, arguments):
    environment = AsyncioEnvironment("sender", tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
    environment.set_address("receiver", address)
    payload = memoryview(os.urandom(burst_bytes // TENSOR_COUNT))
    durations_s, pause_times = [], []
    sampler = asyncio.create_task(count_bbr_pauses(environment, pause_times))
    for step in range(arguments.bursts):
        start_time = time.monotonic()
        for _ in range(TENSOR_COUNT):
            environment.send("receiver", BatchResponse(step, payload))
        times = [(await asyncio.to_thread(arrivals.get, timeout=60))[1] for _ in range(TENSOR_COUNT)]
        durations_s.append((times[0] - start_time, times[-1] - start_time))
        await asyncio.sleep(arguments.idle_s)

    sampler.cancel()

    async def send_heartbeats():
        while True:
            environment.send("receiver", BatchResponse(-1, memoryview(b"")))
            await asyncio.sleep(0.1)

    heartbeats = asyncio.create_task(send_heartbeats())
    recoveries_s = []
    for outage_s in arguments.outages_s:
        heal = network.drop_packets(["receiver"])
        await asyncio.sleep(outage_s)
        while not arrivals.empty():
            arrivals.get()
        heal()
        start_time = time.monotonic()
        recoveries_s.append((await asyncio.to_thread(arrivals.get, timeout=30))[1] - start_time)
        await asyncio.sleep(1)
    heartbeats.cancel()
    environment.close()
    return durations_s, len(pause_times), recoveries_s


def measure_case(arguments, variant, sender_mbps, receiver_mbps):
    sockets.OPTIONAL_TCP_OPTIONS[Channel.LIVE] = VARIANTS[variant]
    stripes.STRIPE_COUNT = arguments.stripes
    if not variant.startswith("product"):
        sockets.BBR_RESTART_INTERVAL_S = stripes.MIN_ROUND_TRIP_S = float("inf")
    network = ShapedNetwork({"sender": sender_mbps, "receiver": receiver_mbps})
    receiver_host = network.get_namespace("receiver")
    if arguments.loss_percent:
        receiver_host.call(partial(add_packet_loss, arguments.loss_percent))
    link_mbps = min(sender_mbps, receiver_mbps)
    burst_bytes = int(arguments.burst_mb * 1e3 * min(1000, link_mbps))
    address = f"{network.get_address('receiver')}:{PORT}"
    context = multiprocessing.get_context("fork")
    arrivals = context.Queue()
    with tempfile.TemporaryDirectory() as directory:
        authority = CertificateAuthority.create(Path(directory))
        sender_tls, receiver_tls = (
            authority.issue_certificate(name, CertificateRole.COORDINATOR, Path(directory) / name)
            for name in ("sender", "receiver")
        )

        def run_on_host(name, coroutine_function):
            return network.get_namespace(name).call(lambda: run_event_loop(coroutine_function()))

        receive = partial(receive_bursts, receiver_tls, address, arrivals)
        processes = [context.Process(target=run_on_host, args=("receiver", receive))]
        if arguments.round_trip_ms:
            delay = partial(delay_acknowledgements, network, arguments.round_trip_ms / 1000)
            processes.append(context.Process(target=receiver_host.call, args=(delay,)))
        for process in processes:
            process.start()
        try:
            arrivals.get(timeout=30)
            time.sleep(0.5)
            send = partial(send_bursts, sender_tls, address, arrivals, network, burst_bytes, arguments)
            durations_s, pause_count, recoveries_s = run_on_host("sender", send)
        finally:
            for process in processes:
                process.kill()
                process.join()
    first_tensors_s, (first_s, *later_s) = zip(*durations_s, strict=True)
    bound_ms = burst_bytes * 8 * PACKET_OVERHEAD / link_mbps / 1e3
    return (
        f"{sender_mbps:>5} to {receiver_mbps:<5} {variant:<13} bound {bound_ms:4.0f}  "
        f"first {first_s * 1e3:4.0f}  "
        f"median {statistics.median(later_s) * 1e3:4.0f}  worst {max(later_s) * 1e3:4.0f}  "
        f"first tensor {statistics.median(first_tensors_s) * 1e3:4.0f}  "
        f"BBR pauses {pause_count}  after outages {[round(seconds * 1e3) for seconds in recoveries_s]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["product"])
    parser.add_argument("--links", nargs="+", default=["10:10", "100:10", "1000:1000", "10000:1000"])
    parser.add_argument("--round-trip-ms", type=float, default=10)
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--stripes", type=int, default=stripes.STRIPE_COUNT)
    parser.add_argument("--burst-mb", type=float, default=16, help="On links of at least 1 Gbit/s.")
    parser.add_argument("--bursts", type=int, default=15)
    parser.add_argument("--idle-s", type=float, default=2)
    parser.add_argument("--outages-s", type=float, nargs="*", default=[1.7, 12])
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    cases = [
        partial(measure_case, arguments, variant, *map(int, link.split(":")))
        for link in arguments.links
        for variant in arguments.variants
    ]
    print("Rates in Mbit/s, times in ms")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for line in executor.map(run_isolated, cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
