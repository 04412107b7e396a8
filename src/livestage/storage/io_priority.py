"""A thread's priority in the kernel's I/O scheduler. `thread_id` 0 is the calling thread."""

import contextlib
from collections.abc import Iterator

from livestage.storage.memory import call_libc

_SET_SYSTEM_CALL, _GET_SYSTEM_CALL = 251, 252
"""`ioprio_set` and `ioprio_get` on x86-64. The C library has no wrappers."""
_WHO_THREAD = 1
IDLE_IO_PRIORITY = 3 << 13


def get_io_priority(thread_id: int = 0) -> int:
    return call_libc("syscall", _GET_SYSTEM_CALL, _WHO_THREAD, thread_id)


def set_io_priority(priority: int, thread_id: int = 0) -> None:
    with contextlib.suppress(OSError):  # A seccomp filter can refuse it.
        call_libc("syscall", _SET_SYSTEM_CALL, _WHO_THREAD, thread_id, priority)


@contextlib.contextmanager
def use_idle_io_priority() -> Iterator[None]:
    previous_priority = 0
    with contextlib.suppress(OSError):
        previous_priority = get_io_priority()
    set_io_priority(IDLE_IO_PRIORITY)
    try:
        yield
    finally:
        set_io_priority(previous_priority)
