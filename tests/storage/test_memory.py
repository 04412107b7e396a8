"""Prefaulted buffers, and the donation of an image's memory."""

import random
import resource
import weakref

import pytest

from livestage.storage.files import allocate_buffer
from livestage.storage.memory import PrefaultedBuffer, copy_bytes, donate_memory, take_donated_memory

CHUNK_SIZE = 1 << 20
CHUNK_COUNT = 24


@pytest.mark.parametrize("is_sequential", [True, False])
def test_prefault_thread_never_overwrites_written_bytes(is_sequential):
    chunks = [bytearray([index + 1]) * CHUNK_SIZE for index in range(CHUNK_COUNT)]
    for seed in range(10):
        indexes = range(CHUNK_COUNT)
        buffer = PrefaultedBuffer(CHUNK_COUNT * CHUNK_SIZE)
        for index in indexes if is_sequential else random.Random(seed).sample(indexes, CHUNK_COUNT):
            buffer.write_bytes(index * CHUNK_SIZE, chunks[index])
        assert bytes(buffer.data) == b"".join(chunks)


def test_finished_prefault_leaves_no_page_fault():
    chunk = bytearray([1]) * CHUNK_SIZE
    buffer = PrefaultedBuffer(CHUNK_COUNT * CHUNK_SIZE)
    buffer.finish_prefault()
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    for index in range(CHUNK_COUNT):
        buffer.write_bytes(index * CHUNK_SIZE, chunk)
    # Untouched, the buffer takes one fault per two chunks with huge pages. The interpreter can add a few.
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count < CHUNK_COUNT // 3


def test_copy_of_another_size_is_refused():
    with pytest.raises(ValueError):
        copy_bytes(allocate_buffer(CHUNK_SIZE), bytearray(CHUNK_SIZE + 1))


def test_donated_memory_is_taken_once_and_is_free_after_its_last_slice():
    memory = allocate_buffer(CHUNK_SIZE)
    view = donate_memory(memory)
    assert take_donated_memory(memory) is None
    assert take_donated_memory(view) is memory
    assert take_donated_memory(view) is None
    exporter, part = weakref.ref(view.obj), view[10:20]
    del view
    assert exporter() is not None
    del part
    assert exporter() is None
