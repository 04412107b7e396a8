"""Times a full-state export against its bound, which is the slower of the sources' links and the disk.

Each source is a process in its own shaped namespace that serves a pinned image as a holder does. No
training runs, so the figure is that of the export path alone. The disk bound is measured before each run.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import resource
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from livestage.client.snapshot_sink import SnapshotSink
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import LocalFileSystem, allocate_buffer
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import ShapedNetwork
from livestage.transfer.export import Exporter, ExportPhase
from livestage.transfer.pins import PinServer
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.identity import CertificateRole

PORT = 7000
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


def serve_image(network, name, tls, stage, state_bytes, digests):
    async def serve():
        environment = AsyncioEnvironment(name, tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
        server, image = PinServer(environment, stage, print), create_image(stage, state_bytes)
        server.set_current(STEP, image)
        environment.set_message_handler(server.handle_message)
        environment.listen(f"{network.get_address(name)}:{PORT}")
        digests.put((stage, image.descriptor.compute_state_digest()))
        await asyncio.Event().wait()

    network.get_namespace(name).call(lambda: run_event_loop(serve()))


async def export_state(network, tls, members, digests, path):
    environment = AsyncioEnvironment("operator", tls, "job", log_stream=open(os.devnull, "w"))  # noqa: SIM115
    for name in (name for names in members for name in names):
        environment.set_address(name, f"{network.get_address(name)}:{PORT}")
    changed = asyncio.Event()
    with contextlib.closing(SnapshotSink(path, full_state=True)) as sink:
        exporter = Exporter(environment, len(members), sink, changed.set)
        environment.set_message_handler(exporter.handle_message)
        exporter.update_cluster(STEP, members)
        while exporter.phase is not ExportPhase.DONE:
            await changed.wait()
            changed.clear()
            if exporter.error is not None:
                raise exporter.error
            exporter.set_state_digests(STEP, digests)
    environment.close()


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
        link_s = state_bytes * 8 * PACKET_OVERHEAD / (arguments.holders * arguments.link_mbps * 1e6)
        path = directory / "snapshot.safetensors"
        for index in range(arguments.repeats):
            path.unlink(missing_ok=True)
            disk_s = measure_disk_s(directory, state_bytes * arguments.stages)
            start_time, start_cpu_s = time.monotonic(), time.process_time()
            run_event_loop(export_state(network, tls, members, digests, path))
            duration_s, cpu_s = time.monotonic() - start_time, time.process_time() - start_cpu_s
            print(
                f"run {index}: {duration_s:.2f} s, link bound {link_s:.2f} s, disk bound {disk_s:.2f} s, "
                f"ratio {duration_s / max(link_s, disk_s):.2f}, CPU {cpu_s:.2f} s, "
                f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3:.0f} MB",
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
