"""The copy of the metadata store survives power losses and full disks, and damage is reported."""

import random

import pytest

from livestage.storage.store_copy_file import CopyContents, StoreCopyWriter, read_store_copy
from tests.simulation.disk import VirtualDisk
from tests.simulation.scheduler import ProcessKilled


def create_contents(index):
    values = {f"key-{key}": bytes([key % 256]) * 300 for key in range(index, index + 3)}
    return CopyContents(coordinator="c0", coordinator_count=3, values=values)


@pytest.mark.parametrize("seed", range(10))
def test_crash_at_any_operation_leaves_the_last_durable_contents_or_later_ones(seed):
    generator, disk = random.Random(seed), VirtualDisk()

    def crash_sometimes():
        if generator.random() < 0.1:
            raise ProcessKilled

    disk.before_operation = crash_sometimes
    writer, permitted = StoreCopyWriter(disk, 0), [{}]
    for contents in map(create_contents, range(300)):
        permitted.append(contents.values)
        try:
            writer.write_contents(contents, is_rewrite=generator.random() < 0.2)
            permitted = [contents.values]
        except ProcessKilled:
            if generator.random() < 0.5:
                disk.lose_power(generator)
            found, _ = read_store_copy(disk)
            assert found.values in permitted
            writer = StoreCopyWriter(disk, found.generation)


def test_full_disk_fails_no_two_writes_in_a_row():
    disk = VirtualDisk()
    writer = StoreCopyWriter(disk, 0)
    for contents in map(create_contents, range(200)):
        try:
            writer.write_contents(contents, is_rewrite=False)
        except OSError:
            writer.write_contents(contents, is_rewrite=False)
        assert read_store_copy(disk.copy_durable())[0].values == contents.values
        disk.is_full = True


def test_flipped_bit_gives_earlier_contents_and_a_problem():
    disk = VirtualDisk()
    writer, history = StoreCopyWriter(disk, 0), [create_contents(index) for index in range(3)]
    for contents in history:
        writer.write_contents(contents, is_rewrite=False)
    data = bytes(disk.read("store-1.copy")).rstrip(b"\0")
    for offset in range(0, len(data), 7):
        damaged = disk.copy_durable()
        damaged.write("store-1.copy", offset, [bytes([data[offset] ^ 4])])
        found, problems = read_store_copy(damaged)
        assert found.values in ({}, history[0].values, history[1].values)
        assert len(problems) == 1
