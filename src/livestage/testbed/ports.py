"""Ports for servers that bind later, or again after a restart."""

import contextlib
import socket
from collections.abc import Iterator

# Below the ephemeral range, so that the kernel assigns none of them to another socket meanwhile.
_BLOCK_STARTS = range(20000, 32750, 50)


def _try_bind(endpoint: socket.socket, address: str | tuple[str, int]) -> bool:
    try:
        endpoint.bind(address)
    except OSError:
        return False
    return True


def _iterate_ports() -> Iterator[int]:
    """An abstract socket locks each block against other processes, until this one exits."""
    with contextlib.ExitStack() as locks:
        for start in _BLOCK_STARTS:
            lock = locks.enter_context(socket.socket(socket.AF_UNIX))
            if not _try_bind(lock, f"\0livestage-ports-{start}"):
                lock.close()
                continue
            for port in range(start, start + _BLOCK_STARTS.step):
                with socket.socket() as probe:
                    is_free = _try_bind(probe, ("127.0.0.1", port))
                if is_free:
                    yield port


_ports = _iterate_ports()


def reserve_port() -> int:
    """Return a free port that no other call returns while this process runs."""
    if (port := next(_ports, None)) is None:
        raise OSError(f"all ports from {_BLOCK_STARTS.start} to {_BLOCK_STARTS.stop} are reserved or in use")
    return port
