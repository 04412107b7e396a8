"""Measures the heap of the C library, and faults in its free part ahead of use."""

import contextlib
import ctypes
import mmap
import threading

from livestage.storage.memory import call_libc

_ALLOCATION_SIZE = 30 << 20
"""Too small for its own mapping. Each allocation writes a header, which can fault a huge page."""
_BLOCK_SIZE = 2 << 20
"""A call for one block holds a lock for which the other threads' `mmap` and `brk` wait."""
_M_TRIM_THRESHOLD = -1
_MADV_POPULATE_WRITE = 23


class _HeapStatistics(ctypes.Structure):
    """`struct mallinfo2`."""

    _fields_ = (
        ("_first", ctypes.c_size_t * 4),
        ("mapped_bytes", ctypes.c_size_t),
        ("_middle", ctypes.c_size_t * 2),
        ("used_bytes", ctypes.c_size_t),
        ("_last", ctypes.c_size_t * 2),
    )


_LIBC = ctypes.CDLL(None)
_LIBC.malloc.restype = ctypes.c_void_p
_HAS_STATISTICS = hasattr(_LIBC, "mallinfo2")
"""glibc 2.33 or later."""
if _HAS_STATISTICS:
    _LIBC.mallinfo2.restype = _HeapStatistics


def read_used_heap_bytes() -> int:
    """Without the large blocks that have their own mapping, and 0 if the C library does not tell."""
    return int(_LIBC.mallinfo2().used_bytes) if _HAS_STATISTICS else 0


def read_allocated_bytes() -> int:
    """With those blocks."""
    return read_used_heap_bytes() + (int(_LIBC.mallinfo2().mapped_bytes) if _HAS_STATISTICS else 0)


def reserve_heap(size: int) -> None:
    """Grow this thread's heap until `size` bytes are free, fault them in later, and never shrink it."""
    _LIBC.mallopt(_M_TRIM_THRESHOLD, -1)
    count = round(size / _ALLOCATION_SIZE)
    addresses = [*filter(None, (_LIBC.malloc(ctypes.c_size_t(_ALLOCATION_SIZE)) for _ in range(count)))]
    for address in addresses:
        _LIBC.free(ctypes.c_void_p(address))
    threading.Thread(target=_populate_blocks, args=(addresses,), name="prefault", daemon=True).start()


def _populate_blocks(addresses: list[int]) -> None:
    """This changes no byte, so the blocks may be in use again."""
    with contextlib.suppress(OSError):  # Linux is older than 5.14.
        for address in addresses:
            start = address - address % mmap.PAGESIZE
            for block_address in range(start, start + _ALLOCATION_SIZE, _BLOCK_SIZE):
                call_libc("madvise", block_address, _BLOCK_SIZE, _MADV_POPULATE_WRITE)
