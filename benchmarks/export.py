"""Times a full-state `export_snapshot` against the largest of its link, disk and compute bounds.

Each source is a process in its own shaped namespace that serves a pinned image as a holder does. No
training or coordinator runs, so the figure is that of the export path alone.

- Link: one stage's wire time on one link, since an export reads one holder per stage.
- Disk: a direct write and sync of as many bytes, before each run.
- Compute: the CPU time that both ends need to stream the images over bare TLS sockets and hash them,
  before each run, divided by the cores. The sources and the shaped network share the client's cores.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import resource
import socket
import struct
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from livestage.client.export import export_snapshot
from livestage.protocol.digests import compute_digest
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import LocalFileSystem, allocate_buffer
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import ShapedNetwork
from livestage.transfer.pins import PinServer
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.identity import CertificateRole, create_client_context, create_server_context

PORT = 7000
PROBE_PORT = 7001
PROBE_BLOCK_BYTES = 1 << 20
STEP = 1
TENSOR_COUNT = 36
PACKET_OVERHEAD = 1514 / 1448


def create_image(stage, state_bytes):
    shape = (state_bytes // TENSOR_COUNT // 4,)
    layout = StateLayout(
        TensorEntry(TensorKind.WEIGHT, f"{stage}.{i}", "F32", shape) for i in range(TENSOR_COUNT)
    )
    trailer = layout.encode_trailer("{}")
    data = allocate_buffer(layout.trailer_offset + len(trailer))
    for byte_range in layout.ranges.values():
        data[byte_range] = np.random.default_rng([stage, byte_range.start]).bytes(shape[0] * 4)
    data[layout.trailer_offset :] = trailer
    return StateImage(describe_state(data), data)


def serve_probes(listener, tls, data):
    """Send `data` on each connection, followed by the CPU time that this took."""
    context = create_server_context(tls)
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            start_cpu_s = time.thread_time()
            for offset in range(0, len(data), PROBE_BLOCK_BYTES):
                compute_digest(block := data[offset : offset + PROBE_BLOCK_BYTES])
                connection.sendall(block)
            connection.sendall(struct.pack("d", time.thread_time() - start_cpu_s))


def receive_probe(tls, size, address):
    """Return the CPU time of both ends."""
    context, buffer = create_client_context(tls), memoryview(bytearray(PROBE_BLOCK_BYTES))
    context.check_hostname = False
    with (
        context.wrap_socket(socket.create_connection((address, PROBE_PORT))) as connection,
        connection.makefile("rb") as stream,
    ):
        start_cpu_s = time.thread_time()
        for offset in range(0, size, PROBE_BLOCK_BYTES):
            stream.readinto(block := buffer[: size - offset])
            compute_digest(block)
        return time.thread_time() - start_cpu_s + struct.unpack("d", stream.read(8))[0]


def serve_image(network, name, tls, stage, state_bytes, digests):
    async def serve():
        environment = AsyncioEnvironment(name, tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
        server, image = PinServer(environment, stage, print), create_image(stage, state_bytes)
        server.set_current(STEP, image)
        environment.set_message_handler(server.handle_message)
        environment.listen(f"{network.get_address(name)}:{PORT}")
        listener = socket.create_server((network.get_address(name), PROBE_PORT))
        threading.Thread(target=serve_probes, args=(listener, tls, image.data[:state_bytes])).start()
        digests.put((stage, image.descriptor.compute_state_digest()))
        await asyncio.Event().wait()

    network.get_namespace(name).call(lambda: run_event_loop(serve()))


def create_client(network, tls, members, digests, state_bytes):
    """Return a fake `Client` with the answers of an idle job's coordinators."""
    manifest = SimpleNamespace(job_id="job", stages=[SimpleNamespace(state_bytes=state_bytes)] * len(members))
    status = SimpleNamespace(
        head=STEP,
        summary="idle",
        throttle_s=0.0,
        stages=[SimpleNamespace(holders=names, learners=()) for names in members],
        workers=[
            SimpleNamespace(name=name, address=f"{network.get_address(name)}:{PORT}", is_draining=False)
            for names in members
            for name in names
        ],
    )
    record = SimpleNamespace(results=[SimpleNamespace(state_digest=digest) for digest in digests])
    return SimpleNamespace(
        config=SimpleNamespace(tls=tls),
        get_manifest=lambda: manifest,
        get_status=lambda *_: status,
        get_commit_record=lambda step: record,
    )


def measure_client_cpu_s():
    """Includes the download processes that have exited, but not the sources, which are still running."""
    return sum(os.times()[:4])


def measure_compute_s(tls, addresses, state_bytes):
    with multiprocessing.get_context("fork").Pool(len(addresses)) as pool:
        cpu_times_s = pool.map(partial(receive_probe, tls, state_bytes), addresses, chunksize=1)
    return sum(cpu_times_s) / len(os.sched_getaffinity(0))


def measure_disk_s(directory, size):
    file_system, block = LocalFileSystem(directory), os.urandom(4 << 20)
    start_time = time.monotonic()
    file_system.write("probe", 0, [block] * (size // len(block)) + [block[: size % len(block)]])
    file_system.sync_file("probe")
    duration_s = time.monotonic() - start_time
    file_system.delete("probe")
    return duration_s


def run_benchmark(arguments):
    state_bytes = int(arguments.state_mb * 1e6)
    members = [[f"holder-{s}-{i}" for i in range(arguments.holders)] for s in range(arguments.stages)]
    network = ShapedNetwork({name: arguments.link_mbps for names in members for name in names})
    context = multiprocessing.get_context("fork")
    digest_queue = context.Queue()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        authority = CertificateAuthority.create(directory)
        for stage, names in enumerate(members):
            for name in names:
                tls = authority.issue_certificate(name, CertificateRole.WORKER, directory / name)
                process = context.Process(
                    target=serve_image, args=(network, name, tls, stage, state_bytes, digest_queue)
                )
                process.start()
                stack.callback(process.kill)
        reports = {digest_queue.get(timeout=300) for _ in range(arguments.stages * arguments.holders)}
        digests = [digest for _, digest in sorted(reports)]
        tls = authority.issue_certificate("operator", CertificateRole.OPERATOR, directory / "operator")
        link_s = state_bytes * 8 * PACKET_OVERHEAD / (arguments.link_mbps * 1e6)
        client = create_client(network, tls, members, digests, state_bytes)
        path = directory / "snapshot.safetensors"
        for index in range(arguments.repeats):
            path.unlink(missing_ok=True)
            disk_s = measure_disk_s(directory, state_bytes * arguments.stages)
            addresses = [network.get_address(names[-1]) for names in members]
            compute_s = measure_compute_s(tls, addresses, state_bytes)
            start_time, start_cpu_s = time.monotonic(), measure_client_cpu_s()
            export_snapshot(client, path, full_state=True)
            duration_s, cpu_s = time.monotonic() - start_time, measure_client_cpu_s() - start_cpu_s
            print(
                f"run {index}: {duration_s:.2f} s, link bound {link_s:.2f} s, disk bound {disk_s:.2f} s, "
                f"compute bound {compute_s:.2f} s, ratio {duration_s / max(link_s, disk_s, compute_s):.2f}, "
                f"client CPU {cpu_s:.2f} s, "
                f"main process memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3:.0f} MB",
                flush=True,
            )
        with SnapshotReader(path) as reader:
            stored = [
                reader.read_image(stage).descriptor.compute_state_digest() for stage in range(len(members))
            ]
        if stored != digests:
            raise SystemExit("the snapshot differs from the sources' state")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=24)
    parser.add_argument("--holders", type=int, default=2)
    parser.add_argument("--state-mb", type=float, default=15)
    parser.add_argument("--link-mbps", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="A directory on the disk to measure")
    run_isolated(partial(run_benchmark, parser.parse_args()))


if __name__ == "__main__":
    main()
