"""Times the write path of an export, with no network, against a direct write of as many bytes.

python -m benchmarks.export_disk --stages 8 --state-mb 200 --directory DIRECTORY
"""

import argparse
import contextlib
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

from benchmarks.export import create_image, measure_disk_s
from livestage.client.snapshot_sink import ExtentWriter, SnapshotSink


def write_stages(sink, images, selections, stages):
    writer = ExtentWriter(os.open(sink.get_destination(0)[0], os.O_WRONLY))
    for index in selections[0]:
        for stage in stages:
            chunk = images[stage].descriptor.get_chunk_range(index)
            writer.write_chunk(sink.get_destination(stage)[1], chunk, images[stage].data[chunk])
    return writer.written_bytes


def write_images(path, images):
    context = multiprocessing.get_context("fork")
    process_count, byte_counts = min(len(images), len(os.sched_getaffinity(0))), context.SimpleQueue()
    with contextlib.closing(SnapshotSink(path, full_state=True)) as sink:
        sink.begin(1, [image.descriptor for image in images])
        while (selections := sink.select_chunks()) and sink.get_destination(0) is None:
            for stage, image in enumerate(images):
                for index in selections[stage]:
                    sink.write_chunk(stage, index, image.data[image.descriptor.get_chunk_range(index)])
        for first_stage in range(process_count):
            context.Process(
                target=lambda stages: byte_counts.put(write_stages(sink, images, selections, stages)),
                args=(range(first_stage, len(images), process_count),),
            ).start()
        sink.record_external_bytes(sum(byte_counts.get() for _ in range(process_count)))
        sink.finish()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=8)
    parser.add_argument("--state-mb", type=float, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="A directory on the disk to measure")
    arguments = parser.parse_args()
    images = [create_image(stage, int(arguments.state_mb * 1e6)) for stage in range(arguments.stages)]
    for index in range(arguments.repeats):
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            disk_s = measure_disk_s(Path(directory), sum(len(image.data) for image in images))
            start_time = time.monotonic()
            write_images(Path(directory, "snapshot.safetensors"), images)
            duration_s = time.monotonic() - start_time
        print(f"run {index}: {duration_s:.2f} s, disk bound {disk_s:.2f} s, ratio {duration_s / disk_s:.2f}")


if __name__ == "__main__":
    main()
