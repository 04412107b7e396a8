"""Memory calls of the C library that Python lacks. See journal/full-size-handoff.md.

On a virtual machine, the first write to a page can cost 50 times a copy of it. So the memory of freed tensors
is reused.
"""

import ctypes
import os
from pathlib import Path

from livestage.protocol.digests import Buffer

_MFD_CLOEXEC = 1
_MIN_UNLOCKED_COPY_SIZE = 64 << 10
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


def reset_peak_memory() -> None:
    """Make the current resident size this process's peak."""
    Path("/proc/self/clear_refs").write_text("5")


def read_peak_memory_bytes() -> int:
    return 1024 * int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])


def copy_bytes(target: memoryview, source: Buffer) -> None:
    """Copy a large `source` without the GIL, so that page faults do not stop other threads."""
    size = len(source)
    if size < _MIN_UNLOCKED_COPY_SIZE or size != len(target) or target.readonly:
        target[:] = source
    else:
        ctypes.memmove(get_address(target), get_address(source), size)
