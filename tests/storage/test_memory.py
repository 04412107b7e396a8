"""Shared memory for state images, and its prefault thread."""

import errno
import os
import random
import resource
import weakref

import pytest

from livestage.protocol.errors import CorruptDataError
from livestage.protocol.state import StateImage, describe_state
from livestage.storage import checkpoints, shared_memory
from livestage.storage.files import LocalFileSystem, allocate_buffer
from livestage.storage.memory import copy_bytes, create_memory_file
from livestage.storage.shared_memory import SharedMemory, allocate_image_memory

CHUNK_SIZE = 1 << 20
CHUNK_COUNT = 41


@pytest.fixture(params=[True, False], ids=["collapse", "no_collapse"])
def each_kernel(request, monkeypatch):
    """Linux before 6.1 refuses MADV_COLLAPSE like any unknown advice."""
    if not request.param:
        monkeypatch.setattr(shared_memory, "_MADV_COLLAPSE", 999)


@pytest.mark.parametrize("is_sequential", [True, False])
def test_prefault_thread_never_overwrites_written_bytes(each_kernel, is_sequential):
    chunks = [bytes([index + 1]) * CHUNK_SIZE for index in range(CHUNK_COUNT)]
    for seed in range(10):
        indexes = range(CHUNK_COUNT)
        memory = allocate_image_memory(CHUNK_COUNT * CHUNK_SIZE)
        for index in indexes if is_sequential else random.Random(seed).sample(indexes, CHUNK_COUNT):
            copy_bytes(memory[index * CHUNK_SIZE :][:CHUNK_SIZE], chunks[index])
        assert bytes(memory) == b"".join(chunks)


def test_finished_prefault_leaves_no_page_fault(each_kernel):
    data = b"\1" * CHUNK_COUNT * CHUNK_SIZE
    memory = SharedMemory.allocate(len(data))
    memory.finish_prefault()
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    copy_bytes(memory.create_view(), data)
    # Untouched, the memory takes one fault per two chunks with huge pages. The interpreter can add a few.
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count < 8


def test_copy_of_another_size_is_refused():
    with pytest.raises(ValueError):
        copy_bytes(allocate_buffer(CHUNK_SIZE), bytearray(CHUNK_SIZE + 1))


def test_memory_and_its_file_are_freed_with_the_last_slice():
    view = SharedMemory.allocate(CHUNK_SIZE).create_view()
    memory, descriptor, part = weakref.ref(view.obj), view.obj.descriptor, view[10:20]
    del view
    assert memory() is not None
    del part
    assert memory() is None
    with pytest.raises(OSError, match=os.strerror(errno.EBADF)):
        os.fstat(descriptor)


def test_memory_file_needs_no_memfd_create_in_python(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with open(create_memory_file("test"), "w+b", buffering=0) as file:
        file.write(b"contents")
        assert os.pread(file.fileno(), 100, 0) == b"contents"
        assert not os.get_inheritable(file.fileno())


@pytest.mark.parametrize("missing_size", [1, 4096, 20 * CHUNK_SIZE + 5])
def test_large_checkpoint_is_read_into_shared_memory_unless_truncated(tmp_path, missing_size):
    """The missing bytes are zero, like those of new memory."""
    data = random.Random(0).randbytes(CHUNK_COUNT * CHUNK_SIZE - missing_size + 100) + bytes(missing_size)
    file_system, image = LocalFileSystem(tmp_path), StateImage(describe_state(data), memoryview(data))
    checkpoints.write_checkpoint_header(
        file_system, "file", checkpoints.CheckpointHeader(0, 1, image.descriptor)
    )
    checkpoints.write_checkpoint_chunks(file_system, "file", image, range(image.descriptor.chunk_count))
    _, loaded = checkpoints.read_checkpoint(file_system, "file")
    assert isinstance(loaded.data.obj, SharedMemory)
    assert bytes(loaded.data) == data
    file_system.truncate("file", file_system.get_size("file") - missing_size)
    with pytest.raises(CorruptDataError):
        checkpoints.read_checkpoint(file_system, "file")
