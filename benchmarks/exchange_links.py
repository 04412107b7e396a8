"""Times the reference job's gradient exchange among four namespaces, with the transport and no tensor math.

Each node produces its pieces at an even rate, from a random time. It sends each to the slice's reducer,
which sends the sum to all others. The figure is the time from the last node's start to the last sum's
arrival. A process emulates the links, with packets of 60,000 bytes.
"""

import argparse
import asyncio
import contextlib
import fcntl
import heapq
import multiprocessing
import os
import random
import select
import statistics
import struct
import tempfile
import time
from collections import Counter, defaultdict, deque
from functools import partial
from pathlib import Path

from livestage.protocol.messages import SUM_SHARD, GradientPayload, ObjectKind, ReadRequest, ReadResponse
from livestage.testbed.namespaces import NetworkNamespace, run_batch, run_isolated
from livestage.transfer.reader import RangeReader, Read
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.identity import CertificateRole

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
HOLDER_COUNT = 4
GRADIENT_BYTES = 23_200_000
ALL_SUMS_S = 0.16
STATE_BYTES = 1 << 40


def get_address(index):
    return f"10.214.0.{index + 1}"


def open_tunnel(index):
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN | IFF_NO_PI))
    commands = [
        "link set link0 mtu 60000 txqueuelen 10000 up",
        f"address add {get_address(index)}/24 dev link0",
    ]
    run_batch("ip", commands)
    return tunnel


def forward_packets(tunnels, options):
    """A packet passes the sender's queue, the delay and the receiver's queue. A full queue drops it."""
    free_times, packets = defaultdict(float), []

    def enqueue_packet(queue, now, packet, delay_s):
        if free_times[queue] - now < options.queue_ms / 1e3:
            free_times[queue] = max(now, free_times[queue]) + len(packet) * 8e-6 / options.link_mbps
            heapq.heappush(packets, (free_times[queue] + delay_s, queue[0], packet))

    while True:
        timeout_s = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        for tunnel in select.select(tunnels, [], [], timeout_s)[0]:
            if (packet := os.read(tunnel, 1 << 16))[0] >> 4 == 4:
                enqueue_packet(("out", tunnel), time.monotonic(), packet, options.round_trip_ms / 2e3)
        while packets and packets[0][0] <= time.monotonic():
            now, direction, packet = heapq.heappop(packets)
            tunnel = tunnels[packet[19] - 1]
            if direction == "out":
                enqueue_packet(("in", tunnel), now, packet, 0.0)
            else:
                os.write(tunnel, packet)


async def run_node(index, tls, start_times, results, options):
    environment = AsyncioEnvironment(f"n{index}", tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
    payload, counts, ready_sums = memoryview(os.urandom(GRADIENT_BYTES)), Counter(), asyncio.Queue()

    def send_part(receiver, step, part):
        message = GradientPayload(0, 0, step, part, payload[: GRADIENT_BYTES // options.slices])
        if receiver == index:
            handle_part("", message)
        else:
            environment.send(f"n{receiver}", message)

    async def send_sum():
        step, slice_index = await ready_sums.get()
        await asyncio.sleep(ALL_SUMS_S / options.slices)
        for offset in range(HOLDER_COUNT):
            send_part((index + 1 + offset) % HOLDER_COUNT, step, (SUM_SHARD, slice_index))

    def handle_part(sender, message):
        if isinstance(message, ReadRequest):
            environment.send(sender, ReadResponse(message.request_id, STATE_BYTES, payload[: message.length]))
            return
        is_sum = message.part[0] == SUM_SHARD
        counts[key := (message.step, None if is_sum else message.part[1])] += 1
        if is_sum and counts[key] == options.slices:
            results.put((message.step, time.monotonic()))
        elif not is_sum and counts[key] == HOLDER_COUNT:
            ready_sums.put_nowait(key)

    environment.set_message_handler(handle_part)
    environment.listen(f"{get_address(index)}:7000")
    for peer in range(HOLDER_COUNT):
        environment.set_address(f"n{peer}", f"{get_address(peer)}:7000")
    if index == HOLDER_COUNT:
        reader = RangeReader(environment)
        environment.set_message_handler(reader.handle_response)
        await asyncio.sleep(min(start_times[0]) - time.monotonic())
        reader.add_read(Read(ObjectKind.STATE, 0, lambda *_: None, deque([(0, STATE_BYTES)]), ["n0"]))
        await asyncio.sleep(duration_s := min(start_times[-1]) - time.monotonic())
        print(f"copy {reader.received_bytes / duration_s / 1e6:.0f} MB/s", end=", ", flush=True)
    for step, times in enumerate(start_times if index < HOLDER_COUNT else ()):
        await asyncio.sleep(times[index] - time.monotonic())
        own_slices = deque(range(index, options.slices, HOLDER_COUNT))
        for slice_index in range(options.slices):
            if not ready_sums.empty() and own_slices[0] + options.sum_lag * options.slices < slice_index:
                own_slices.popleft()
                await send_sum()
            await asyncio.sleep(options.pieces_ms / 1e3 / options.slices)
            send_part(slice_index % HOLDER_COUNT, step, (index, slice_index))
        for _ in own_slices:
            await send_sum()
    await asyncio.Event().wait()


def measure_exchange(options):
    namespaces = [NetworkNamespace({}) for _ in range(HOLDER_COUNT + options.copy)]
    tunnels = [namespace.call(partial(open_tunnel, index)) for index, namespace in enumerate(namespaces)]
    generator, origin = random.Random(options.seed), time.monotonic() + 1
    start_times = [
        [
            origin + step * options.period_s + generator.uniform(0, options.skew_ms / 1e3)
            for _ in range(HOLDER_COUNT)
        ]
        for step in range(options.steps)
    ]
    context = multiprocessing.get_context("fork")
    results, end_times = context.Queue(), defaultdict(float)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        authority, functions = CertificateAuthority.create(Path(directory)), []
        for index, namespace in enumerate(namespaces):
            tls = authority.issue_certificate(
                f"n{index}", CertificateRole.WORKER, Path(directory, str(index))
            )
            create_node = partial(run_node, index, tls, start_times, results, options)
            functions.append(partial(namespace.call, lambda create=create_node: run_event_loop(create())))
        for function in (partial(forward_packets, tunnels, options), *functions):
            process = context.Process(target=function)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        for _ in range(options.steps * HOLDER_COUNT):
            step, end_time = results.get(timeout=30)
            end_times[step] = max(end_time, end_times[step])
    return [(end_times[step] - max(times)) * 1e3 for step, times in enumerate(start_times)]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-mbps", type=float, default=1000)
    parser.add_argument("--round-trip-ms", type=float, default=10)
    parser.add_argument("--queue-ms", type=float, default=50)
    parser.add_argument("--skew-ms", type=float, default=200)
    parser.add_argument("--pieces-ms", type=float, default=110, help="the time to compute all pieces")
    parser.add_argument("--slices", type=int, default=20)
    parser.add_argument("--sum-lag", type=float, default=0.5, help="the share of pieces that precedes a sum")
    parser.add_argument("--period-s", type=float, default=1.5)
    parser.add_argument("--steps", type=int, default=21)
    parser.add_argument("--copy", action="store_true", help="a fifth node copies state from the first")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main():
    first_ms, *later_ms = run_isolated(partial(measure_exchange, parse_options()))
    median_ms, mean_ms = statistics.median(later_ms), statistics.mean(later_ms)
    print(f"ms: first {first_ms:.0f}, median {median_ms:.0f}, mean {mean_ms:.0f}, worst {max(later_ms):.0f}")


if __name__ == "__main__":
    main()
