"""What the file system says about a file."""

import contextlib
import ctypes
import functools
import glob
import os
import stat
import struct
import time
import zlib
from typing import NamedTuple

_AT_FDCWD, _AT_SYMLINK_FOLLOW, _AT_EMPTY_PATH = -100, 0x400, 0x1000
_STATX_BASIC_STATS, _STATX_BTIME = 0x7FF, 0x800
_STATX = struct.Struct("=I28xQQ32xqI20xqI12xII112x")
"""Of `struct statx`: mask, inode, size, birth time, modification time, and the device's major and minor."""
_MAX_HANDLE_BYTES = 128
_FILE_HANDLE = struct.Struct(f"=Ii{_MAX_HANDLE_BYTES}s")
_FUSE_HANDLE_TYPES = (0x81, 0x82)
"""Such a handle may change when the kernel evicts the inode from its cache."""
_LIBC = ctypes.CDLL(None, use_errno=True)


class Signature(NamedTuple):
    """Changes whenever a file does."""

    inode: int
    size: int
    modification_time_ns: int
    birth_time_ns: int = 0
    """Distinguishes the files that reuse an inode number. 0 if it is unknown."""
    is_symbolic_link: bool = False
    handle_checksum: int = 0
    """Of the file handle, which has the inode's generation. 0 if it is unknown, or a birth time is known."""

    def has_inode_of(self, other: "Signature") -> bool:
        birth_times_ns = {self.birth_time_ns, other.birth_time_ns} - {0}
        handle_checksums = {self.handle_checksum, other.handle_checksum} - {0}
        return self.inode == other.inode and len(birth_times_ns) < 2 and len(handle_checksums) < 2

    def get_age_s(self) -> float:
        """Return the time since the last change. The modification time may be from a clock that is ahead."""
        return self._get_elapsed_time_s(self.modification_time_ns)

    def get_lifetime_s(self) -> float:
        """Return the time since the creation, or since the last change if the birth time is unknown."""
        return self._get_elapsed_time_s(self.birth_time_ns or self.modification_time_ns)

    def _get_elapsed_time_s(self, time_ns: int) -> float:
        age_s = time.time() - time_ns / 1e9
        return age_s if age_s >= 0 else time.monotonic() - _get_first_query_time(self)


@functools.lru_cache(maxsize=1 << 16)
def _get_first_query_time(_: Signature) -> float:
    return time.monotonic()


def read_signature(file: str | int, is_symbolic_link: bool = False) -> tuple[Signature, int]:
    """Also return the device number, which a remount may change. `os.stat` omits the birth time."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    target = (file, b"", _AT_EMPTY_PATH) if isinstance(file, int) else (_AT_FDCWD, os.fsencode(file), 0)
    if _LIBC.statx(*target, _STATX_BASIC_STATS | _STATX_BTIME, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), file)
    mask, inode, size, birth_s, birth_ns, time_s, time_ns, major, minor = _STATX.unpack(buffer)
    birth_time_ns = birth_s * 10**9 + birth_ns if mask & _STATX_BTIME else 0
    handle_checksum = 0 if birth_time_ns else _read_handle_checksum(*target)
    signature = Signature(
        inode, size, time_s * 10**9 + time_ns, birth_time_ns, is_symbolic_link, handle_checksum
    )
    return signature, os.makedev(major, minor)


def _read_handle_checksum(directory: int, path: bytes, flags: int) -> int:
    buffer = ctypes.create_string_buffer(_FILE_HANDLE.pack(_MAX_HANDLE_BYTES, 0, b""), _FILE_HANDLE.size)
    mount_id = ctypes.c_int()
    if _LIBC.name_to_handle_at(directory, path, buffer, ctypes.byref(mount_id), flags | _AT_SYMLINK_FOLLOW):
        return 0
    size, handle_type, handle = _FILE_HANDLE.unpack(buffer)
    return 0 if handle_type in _FUSE_HANDLE_TYPES else zlib.crc32(handle[:size])


def list_paths_open_for_writing() -> set[str]:
    """Only the processes of this host that this user may inspect are covered."""
    paths = set()
    for link in glob.glob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.lstat(link).st_mode & stat.S_IWUSR:
                paths.add(os.readlink(link))
    return paths
