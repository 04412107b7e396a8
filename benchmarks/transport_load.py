"""Measures a receiver's CPU per small message, its memory per connection, and bulk throughput on loopback.

`stream` is the alternative of the loop's own TLS transport, with the same parser and decoder.
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

import uvloop

from livestage.protocol.messages import PROTOCOL_VERSION, CommitRequest, ReadResponse, Vote
from livestage.protocol.records import Reduction, StageResult
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment
from livestage.transport.frames import FrameParser, Hello, decode_message, encode_frame
from livestage.transport.identity import CertificateRole, create_server_context

VOTE = Vote(1 << 60, 1, 1000, 0, bytes(16), bytes(16), StageResult(*[bytes(16)] * 5), Reduction(1.0, 2.0))
TENSOR_BYTES = 4 << 20
TENSOR_COUNT = 200
REPLY = CommitRequest(0, 0, 0)


class StreamProtocol(asyncio.BufferedProtocol):
    def __init__(self, handle_message, scratch):
        self.handle_message, self.scratch, self.parser, self.has_hello = (
            handle_message,
            scratch,
            FrameParser(),
            False,
        )

    def connection_made(self, transport):
        self.transport = transport
        transport.write(encode_frame(Hello(protocol_version=PROTOCOL_VERSION, job_id="job")).head)

    def get_buffer(self, size_hint):
        unfilled = self.parser.get_unfilled_buffer()
        self.buffer = unfilled if len(unfilled) > 16384 else self.scratch
        return self.buffer

    def buffer_updated(self, size):
        for frame in (
            self.parser.feed(self.buffer[:size]) if self.buffer is self.scratch else self.parser.advance(size)
        ):
            if self.has_hello:
                self.handle_message(self, decode_message(frame))
            self.has_hello = True


def get_resident_bytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()


async def serve(tls, kind, pipe):
    """Answer every message, and report the counters whenever the pipe asks."""
    message_count = 0
    environment = AsyncioEnvironment("receiver", tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115

    def handle_message(sender, message):
        nonlocal message_count
        message_count += 1
        if kind == "stream":
            sender.transport.write(encode_frame(REPLY).head)
        else:
            environment.send(sender, REPLY)

    loop = asyncio.get_running_loop()
    if kind == "stream":
        scratch = memoryview(bytearray(65536))
        server = await loop.create_server(
            lambda: StreamProtocol(handle_message, scratch),
            "127.0.0.1",
            0,
            ssl=create_server_context(tls),
            backlog=4096,
        )
        pipe.send(server.sockets[0].getsockname()[1])
    else:
        environment.set_message_handler(handle_message)
        pipe.send(environment.listen("127.0.0.1:0"))
    loop.add_reader(
        pipe, lambda: pipe.recv() or pipe.send((time.process_time(), message_count, get_resident_bytes()))
    )
    await asyncio.Event().wait()


async def send_load(certificates, pipe, rate):
    def read_counters():
        pipe.send(None)
        return pipe.recv()

    async def exchange(senders, message):
        for sender in senders:
            sender.send("receiver", message)
        for _ in senders:
            await asyncio.wait_for(replies.get(), 30)

    port, replies, senders = pipe.recv(), asyncio.Queue(), []
    with open(os.devnull, "w") as log_stream:
        _, _, initial_bytes = read_counters()
        for tls in certificates:
            senders.append(AsyncioEnvironment("sender", tls, "job", log_stream=log_stream))
            senders[-1].set_address("receiver", f"127.0.0.1:{port}")
            senders[-1].set_message_handler(lambda *_: replies.put_nowait(None))
            await exchange(senders[-1:], VOTE)
        start_cpu_s, start_count, _ = read_counters()
        start_time = time.monotonic()
        for index in range(0, 4 * rate, 10):
            await exchange(senders[index % len(senders) :][:10], VOTE)
            await asyncio.sleep(max(0.0, start_time + index / rate - time.monotonic()))
        cpu_s, count, resident_bytes = read_counters()
        tensor = ReadResponse(0, 0, memoryview(os.urandom(TENSOR_BYTES)))
        start_time = time.monotonic()
        for _ in range(TENSOR_COUNT // 4):
            await exchange(senders[:1] * 4, tensor)
        bulk_bytes_per_s = TENSOR_COUNT * TENSOR_BYTES / (time.monotonic() - start_time)
        for sender in senders:
            await exchange([sender], ReadResponse(0, 0, tensor.payload[: 1 << 20]))
        _, _, final_bytes = read_counters()
        for sender in senders:
            sender.close()
    return (
        f"{(cpu_s - start_cpu_s) / (count - start_count) * 1e6:5.1f} µs per vote and reply, "
        f"{(resident_bytes - initial_bytes) / len(senders) / 1e3:5.0f} kB per connection "
        f"({(final_bytes - initial_bytes) / len(senders) / 1e3:.0f} after 1 MiB on each), "
        f"{bulk_bytes_per_s / 1e6:5.0f} MB/s of 4 MiB tensors"
    )


def run_receiver(run_loop, tls, kind, pipe):
    run_loop(serve(tls, kind, pipe))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=4000, help="Messages per second")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        authority, start_time = CertificateAuthority.create(Path(directory)), time.monotonic()
        receiver_tls, *certificates = (
            authority.issue_certificate(name, CertificateRole.WORKER, Path(directory) / name)
            for name in ["receiver", *(f"sender-{index}" for index in range(arguments.connections))]
        )
        print(f"Issued {len(certificates) + 1} certificates in {time.monotonic() - start_time:.2f} s")
        for _ in range(arguments.repeats):
            for kind in ("product", "stream"):
                for run_loop in (uvloop.run, asyncio.run):
                    pipe, child_pipe = multiprocessing.Pipe()
                    receiver = multiprocessing.get_context("spawn").Process(
                        target=run_receiver, args=(run_loop, receiver_tls, kind, child_pipe), daemon=True
                    )
                    receiver.start()
                    result = uvloop.run(send_load(certificates, pipe, arguments.rate))
                    receiver.kill()
                    print(f"{kind:<8} {run_loop.__module__.split('.')[0]:<8} {result}", flush=True)


if __name__ == "__main__":
    main()
