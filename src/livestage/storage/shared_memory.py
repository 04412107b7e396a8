"""State images in memory that a worker shares with its executors. See journal/executor-process.md.

On a virtual machine, the first write to a page can cost 50 times a copy of it. So a thread allocates the
pages ahead of time. That never changes their contents, so a writer need not wait for it.
"""

import contextlib
import math
import mmap
import os
import threading
import weakref
from collections.abc import Iterator
from typing import ClassVar, Self

from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.storage.memory import call_libc, copy_bytes, create_memory_file, get_address

HUGE_PAGE_SIZE = 2 << 20
_PREFAULT_BLOCK_SIZE = 32 << 20
"""Each `MADV_COLLAPSE` call waits 2 ms for all CPUs."""
_HEADROOM_DIVISOR = 256
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
_prefault_lock = threading.Lock()
"""One prefault thread runs at a time, because the first image is the one needed first."""


class SharedMemory(mmap.mmap):
    """A mapping of a memory file, aligned for huge pages. It is its views' `obj`, and dies with them."""

    instances: ClassVar[weakref.WeakSet["SharedMemory"]] = weakref.WeakSet()

    def __new__(cls, descriptor: int) -> Self:
        # `mmap.mmap` takes no address, so it reserves a range in which `__init__` maps the file.
        return super().__new__(cls, -1, os.fstat(descriptor).st_size + HUGE_PAGE_SIZE, mmap.MAP_PRIVATE)

    def __init__(self, descriptor: int) -> None:
        """Take ownership of the file `descriptor`."""
        weakref.finalize(self, os.close, descriptor)
        self.descriptor = descriptor
        self.is_pooled = False
        """Whether an executor reuses this memory for a later version, once it is unreferenced."""
        self._size = len(self) - HUGE_PAGE_SIZE
        reserved_address = get_address(memoryview(self))
        self._start = -reserved_address % HUGE_PAGE_SIZE
        self.address = reserved_address + self._start
        self._prefault_offset = self._size
        self._block_lock = threading.Lock()
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        call_libc("mmap", self.address, self._size, protection, flags, descriptor, 0)
        self.instances.add(self)

    @classmethod
    def allocate(cls, size: int) -> Self:
        """Return `size` zero bytes, and start to prefault them."""
        descriptor = create_memory_file("livestage-image")
        os.ftruncate(descriptor, size)
        memory = cls(descriptor)
        if size >= HUGE_PAGE_SIZE:
            memory._prefault_offset = 0
            arguments = (weakref.ref(memory),)
            threading.Thread(target=_run_prefault, args=arguments, name="prefault", daemon=True).start()
        return memory

    @classmethod
    def copy_buffer(cls, data: Buffer) -> Self:
        memory = cls.allocate(len(data))
        memory.finish_prefault()
        copy_bytes(memory.create_view(), data)
        return memory

    def create_view(self) -> memoryview:
        return memoryview(self)[self._start : self._start + self._size]

    def set_writable(self, is_writable: bool) -> None:
        """While it is false, a write by this process raises SIGSEGV."""
        call_libc("mprotect", self.address, self._size, mmap.PROT_READ | is_writable * mmap.PROT_WRITE)

    def finish_prefault(self, size: float = math.inf) -> None:
        """Return once the first `size` bytes are prefaulted."""
        while self.prefault_next_block(size):
            pass

    def prefault_next_block(self, size: float = math.inf) -> bool:
        """Return whether a block of the first `size` bytes was left."""
        if self._prefault_offset >= size:
            return False
        with self._block_lock:
            start = self._prefault_offset
            stop = min(self._size, start + _PREFAULT_BLOCK_SIZE)
            if start == stop:
                return False
            with contextlib.suppress(OSError):  # Linux is older than 6.1, or has no free huge page.
                for offset in range(start, stop, HUGE_PAGE_SIZE):  # A collapse refuses an empty range.
                    os.posix_fallocate(self.descriptor, offset, 1)
                call_libc("madvise", self.address + start, stop - start, _MADV_COLLAPSE)
                start = stop - stop % HUGE_PAGE_SIZE
            # A read allocates a small page of a memory file, and BLAKE3 reads without the GIL.
            compute_secure_digest(self.create_view()[start:stop])
            self._prefault_offset = stop
            return True


def compute_image_capacity(size: int) -> int:
    """Return the bytes to allocate for an image, so that slightly larger versions can reuse them."""
    return size + size // _HEADROOM_DIVISOR // mmap.PAGESIZE * mmap.PAGESIZE


def allocate_image_memory(size: int) -> memoryview:
    """Return `size` zero bytes for an image that the worker fills.

    An executor loads them, or a prefix of them, without a copy, and reuses them after their last view dies.
    A small image is cheaper to copy than to give a file.
    """
    if size < HUGE_PAGE_SIZE:
        return memoryview(bytearray(size))
    return SharedMemory.allocate(compute_image_capacity(size)).create_view()[:size]


def iterate_prefaulted_blocks(memory: memoryview) -> Iterator[memoryview]:
    """Yield the slices of image memory to a fast writer, which would otherwise fault in small pages."""
    for start in range(0, len(memory), _PREFAULT_BLOCK_SIZE):
        if isinstance(memory.obj, SharedMemory):
            memory.obj.finish_prefault(start + _PREFAULT_BLOCK_SIZE)
        yield memory[start : start + _PREFAULT_BLOCK_SIZE]


def _run_prefault(reference: weakref.ref[SharedMemory]) -> None:
    with _prefault_lock:
        while (memory := reference()) is not None and memory.prefault_next_block():
            del memory
