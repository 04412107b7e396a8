"""A checkpoint written over an obsolete one."""

import random

import pytest

from livestage.protocol.state import MIN_CHUNK_SIZE, StateImage, describe_state
from livestage.storage.checkpoint_writer import write_checkpoint_file
from livestage.storage.checkpoints import CheckpointHeader, get_image_offset, read_checkpoint
from livestage.storage.files import LocalFileSystem

LAST_CHUNK_SIZE = 100
STATE_BYTES = 9 * MIN_CHUNK_SIZE + LAST_CHUNK_SIZE


def create_image(changed_indexes=(), size=STATE_BYTES):
    data = bytearray(random.Random(0).randbytes(size))
    for index in changed_indexes:
        data[index * MIN_CHUNK_SIZE] ^= 1
    return StateImage(describe_state(data), memoryview(data))


def write_and_check(file_system, path, image, obsolete_path=None):
    header = CheckpointHeader(0, 1, image.descriptor)
    written_bytes = write_checkpoint_file(file_system, path, header, image, obsolete_path, lambda: False)
    assert file_system.list_directory("") == [path]
    assert read_checkpoint(file_system, path)[1].data == image.data
    assert file_system.get_size(path) == get_image_offset(image.descriptor) + len(image.data)
    return written_bytes


@pytest.fixture
def file_system(tmp_path):
    file_system = LocalFileSystem(tmp_path)
    assert write_and_check(file_system, "old", create_image()) == STATE_BYTES
    return file_system


def test_only_changed_chunks_are_written(file_system):
    written_bytes = write_and_check(file_system, "new", create_image([0, 3, 4, 9]), "old")
    assert written_bytes == 3 * MIN_CHUNK_SIZE + LAST_CHUNK_SIZE


def test_damaged_unchanged_chunk_is_written_again(file_system):
    image = create_image([0])
    file_system.write("old", get_image_offset(image.descriptor) + 5 * MIN_CHUNK_SIZE, [b"damage"])
    assert write_and_check(file_system, "new", image, "old") == 2 * MIN_CHUNK_SIZE


def test_truncated_obsolete_file_is_completed(file_system):
    image = create_image()
    file_system.truncate("old", get_image_offset(image.descriptor) + 8 * MIN_CHUNK_SIZE + 1)
    assert write_and_check(file_system, "new", image, "old") == MIN_CHUNK_SIZE + LAST_CHUNK_SIZE


def test_obsolete_file_with_a_damaged_header_is_not_used(file_system):
    file_system.write("old", 0, [b"damage"])
    assert write_and_check(file_system, "new", create_image(), "old") == STATE_BYTES


def test_obsolete_file_of_another_size_is_not_used(file_system):
    image = create_image(size=STATE_BYTES - MIN_CHUNK_SIZE)
    assert write_and_check(file_system, "new", image, "old") == len(image.data)
