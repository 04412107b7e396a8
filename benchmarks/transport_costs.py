"""Measures the CPU time of each part of the transport, beside bare TCP and TLS sockets.

Both ends are in this process, so a figure for a message includes its sender and its receiver.
"""

import asyncio
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from livestage.protocol.environment import Lane
from livestage.protocol.messages import ReadResponse, Vote
from livestage.protocol.records import Reduction, StageResult
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.frames import FrameParser, decode_message, encode_frame
from livestage.transport.identity import (
    CertificateRole,
    create_client_context,
    create_server_context,
    get_server_hostname,
)

VOTE = Vote(1 << 60, 1, 1000, 0, bytes(16), bytes(16), StageResult(*[bytes(16)] * 5), Reduction(1.0, 2.0))
REPEAT_COUNT = 5
SOCKET_BLOCK_BYTES = 62_500


async def print_cost(label, count, run_operations):
    """Print the lowest CPU time of one of the `count` operations that `run_operations(count)` makes."""
    costs_s = []
    for _ in range(REPEAT_COUNT):
        start_time = time.process_time()
        await run_operations(count)
        costs_s.append((time.process_time() - start_time) / count)
    print(f"{label:<44}{min(costs_s) * 1e6:8.1f} µs", flush=True)


async def repeat_call(function, count):
    for _ in range(count):
        function()


async def repeat_chain(start_operation, count):
    """Call `start_operation(callback)` again whenever it calls back."""
    finished = asyncio.Event()
    actions = iter([lambda: start_operation(run_next)] * count + [finished.set])

    def run_next(*_):
        next(actions)()

    run_next()
    await finished.wait()


async def repeat_message(sender, receiver, message, burst_size, count):
    def send_burst(on_received):
        callbacks = iter([int] * (burst_size - 1) + [on_received])
        receiver.set_message_handler(lambda *_: next(callbacks)())
        for _ in range(burst_size):
            sender.send("receiver", message)

    await repeat_chain(send_burst, count // burst_size)


def transfer_bytes(sender, receiver, buffer, size):
    for offset in range(0, size, SOCKET_BLOCK_BYTES):
        block = buffer[offset : min(size, offset + SOCKET_BLOCK_BYTES)]
        sender.sendall(block)
        while block:
            block = block[receiver.recv_into(block) :]


def connect_sockets(tls=None):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        client, (server, _) = socket.create_connection(listener.getsockname()), listener.accept()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls is None:
            return client, server
        accepted = executor.submit(create_server_context(tls).wrap_socket, server, server_side=True)
        hostname = get_server_hostname("receiver", CertificateRole.WORKER)
        return create_client_context(tls).wrap_socket(client, server_hostname=hostname), accepted.result()


async def measure_costs(directory):
    authority = CertificateAuthority.create(directory)
    tls = {
        name: authority.issue_certificate(name, CertificateRole.WORKER, directory / name)
        for name in ("sender", "receiver")
    }
    parser, data, buffer = (
        FrameParser(),
        memoryview(encode_frame(VOTE).head),
        memoryview(bytearray(os.urandom(10**6))),
    )
    (frame,) = parser.feed(data)
    for label, function in [
        ("Encode a vote", partial(encode_frame, VOTE)),
        ("Split its frame from the stream", lambda: list(parser.feed(data))),
        ("Decode it", partial(decode_message, frame)),
    ]:
        await print_cost(label, 20_000, partial(repeat_call, function))
    sender, receiver = (AsyncioEnvironment(name, tls[name], "job") for name in tls)
    sender.set_address("receiver", f"127.0.0.1:{receiver.listen('127.0.0.1:0')}")
    for label, message, count in [
        ("A vote", VOTE, 5000),
        ("10 kB", ReadResponse(0, 0, buffer[:10_000]), 3000),
        ("1 MB", ReadResponse(0, 0, buffer), 100),
    ]:
        size = min(len(buffer), encode_frame(message).size)
        for name, pair in (("TCP", connect_sockets()), ("TLS", connect_sockets(tls["receiver"]))):
            transfer = partial(transfer_bytes, *pair, buffer, size)
            await print_cost(f"{label}, bare {name}", count, partial(repeat_call, transfer))
        await print_cost(f"{label}, product", count, partial(repeat_message, sender, receiver, message, 1))
    await print_cost("A vote in a burst of four", 8000, partial(repeat_message, sender, receiver, VOTE, 4))
    for label, count, start_operation in [
        ("A task on a lane", 3000, lambda callback: sender.submit(Lane.DISK, int, callback, callback)),
        ("A timer of 0 ms", 10_000, partial(sender.call_later, 0)),
        ("A timer of 2.4 ms, with its wakeup", 200, partial(sender.call_later, 0.0024)),
    ]:
        await print_cost(label, count, partial(repeat_chain, start_operation))
    sender.close()
    receiver.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_event_loop(measure_costs(Path(temporary_directory)))
