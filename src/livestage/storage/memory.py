"""Memory for state images and tensors. See journal/full-size-handoff.md.

On a virtual machine, the first write to a page can cost 50 times a copy of it. So a thread takes those page
faults ahead of time, and the memory of loaded images and freed tensors is reused.
"""

import ctypes
import math
import os
import threading
import weakref
from typing import ClassVar

from livestage.protocol.digests import Buffer
from livestage.storage.files import allocate_buffer

_DONATION_KEY = "donated_memory"
_HUGE_PAGE_SIZE = 2 << 20
_MFD_CLOEXEC = 1
_MIN_UNLOCKED_COPY_SIZE = 64 << 10
_FirstByte = ctypes.c_ubyte * 1
_PyBuffer = ctypes.c_size_t * 10
"""`Py_buffer` of the stable ABI. Its first field is the address."""
_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.mmap.restype = ctypes.c_ssize_t
_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD = -1, -2, -3
_MALLOC_OPTIONS = {
    _M_TRIM_THRESHOLD: 256 << 20,
    _M_TOP_PAD: 64 << 20,  # The size of a thread's heap, which is otherwise unmapped whenever it is empty.
    _M_MMAP_THRESHOLD: 32 << 20,  # The largest value that glibc accepts.
}
_prefault_lock = threading.Lock()
"""Page faults do not get faster in parallel, and the first buffer is the one needed first."""


def call_libc(name: str, *arguments: int | bytes) -> int:
    """Call a system call's wrapper in the C library, without the GIL. Raises `OSError`."""
    values = (ctypes.c_ssize_t(value) if isinstance(value, int) else value for value in arguments)
    result: int = getattr(_LIBC, name)(*values)
    if result == -1:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new, empty, anonymous shared-memory file. `name` appears only in /proc.

    This calls the C library, because Pythons built against an old one lack `os.memfd_create`.
    """
    return call_libc("memfd_create", name.encode(), _MFD_CLOEXEC)


def get_address(data: Buffer) -> int:
    """Return the address of the first byte. Unlike `from_buffer` of ctypes, this accepts read-only memory."""
    buffer = _PyBuffer()
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(data), buffer, 0)
    address: int = buffer[0]
    ctypes.pythonapi.PyBuffer_Release(buffer)
    return address


def retain_freed_memory() -> None:
    """Make glibc keep the memory that one step frees for the next step."""
    if (mallopt := getattr(ctypes.CDLL(None), "mallopt", None)) is not None:
        for option, value in _MALLOC_OPTIONS.items():
            mallopt(option, value)


def release_freed_memory() -> None:
    """Return the memory that `retain_freed_memory` keeps to the kernel."""
    if (malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None)) is not None:
        malloc_trim(ctypes.c_size_t(0))


def copy_bytes(target: memoryview, source: Buffer) -> None:
    """Copy a large `source` without the GIL, so that page faults do not stop other threads."""
    size = len(source)
    if size < _MIN_UNLOCKED_COPY_SIZE or size != len(target) or target.readonly:
        target[:] = source
    else:
        ctypes.memmove(get_address(target), get_address(source), size)


def _write_zeros(target: memoryview) -> None:
    if target:
        ctypes.memset(_FirstByte.from_buffer(target), 0, len(target))


class PrefaultedBuffer:
    """Zero bytes, which a thread faults in by writing zeros. Call `claim_prefix` before writing to `data`.

    MADV_POPULATE_WRITE would need no claim, but holds the lock that every `mmap` and `brk` call waits for.
    """

    def __init__(self, size: int) -> None:
        self.data = allocate_buffer(size)
        self._condition = threading.Condition()
        self._claimed_size = self._faulted_size = 0
        self._active_offset: float = math.inf
        """The start of the block that the thread is writing."""
        if size >= _HUGE_PAGE_SIZE:
            threading.Thread(target=self._fault_pages, name="prefault", daemon=True).start()

    def claim_prefix(self, size: int) -> None:
        """Return once the thread will no longer write to the first `size` bytes."""
        with self._condition:
            self._claimed_size = max(self._claimed_size, size)
            self._condition.wait_for(lambda: self._active_offset >= size)

    def finish_prefault(self) -> None:
        """Claim a buffer that is still unwritten, and fault in the rest of it on the calling thread."""
        self.claim_prefix(len(self.data))
        _write_zeros(self.data[self._faulted_size :])

    def write_bytes(self, offset: int, source: Buffer) -> None:
        self.claim_prefix(offset + len(source))
        copy_bytes(self.data[offset : offset + len(source)], source)

    def _fault_pages(self) -> None:
        with _prefault_lock:
            for offset in range(0, len(self.data), _HUGE_PAGE_SIZE):
                with self._condition:
                    if offset < self._claimed_size:
                        continue
                    self._active_offset = offset
                _write_zeros(self.data[offset : offset + _HUGE_PAGE_SIZE])
                with self._condition:
                    self._active_offset, self._faulted_size = math.inf, offset + _HUGE_PAGE_SIZE
                    self._condition.notify_all()


class DownloadBuffer(PrefaultedBuffer):
    """The target of a state copy. While it exists, the image pool keeps one spare image less."""

    instances: ClassVar[weakref.WeakSet["DownloadBuffer"]] = weakref.WeakSet()

    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.instances.add(self)


def donate_memory(memory: memoryview) -> memoryview:
    """Return a view of `memory` that `take_donated_memory` accepts. The caller keeps no other view."""
    if memory.readonly:
        return memory
    exporter = (ctypes.c_ubyte * len(memory)).from_buffer(memory)
    vars(exporter)[_DONATION_KEY] = memory
    return memoryview(exporter).cast("B")


def take_donated_memory(view: memoryview) -> memoryview | None:
    """Return the memory of a donated `view`, to the first caller only. It is free once `view.obj` dies."""
    memory: memoryview | None = getattr(view.obj, "__dict__", {}).pop(_DONATION_KEY, None)
    return memory
