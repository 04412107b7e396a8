"""Digests: XXH3-128 for tensors and state, BLAKE3 for batches and the log's hash chain."""

from collections.abc import Iterable

import blake3
import xxhash

Buffer = bytes | bytearray | memoryview
DIGEST_SIZE = 16


def compute_digest(data: Buffer) -> bytes:
    """Return the 16-byte XXH3 digest of `data`. It detects faults, and does not resist an attacker."""
    return xxhash.xxh3_128_digest(data)


def compute_stream_digest(payloads: Iterable[Buffer]) -> bytes:
    """Return the digest of an ordered sequence of payloads."""
    return combine_digests(compute_digest(payload) for payload in payloads)


def combine_digests(digests: Iterable[bytes]) -> bytes:
    """Return the digest of a sequence of payloads, given each payload's digest."""
    return compute_digest(b"".join(digests))


def compute_marker_checksum(format_version: int, value: str | int) -> str:
    """Return the checksum of a JSON file with one value. It tells a damaged version from an unknown one."""
    return compute_digest(f"{format_version}:{value}".encode()).hex()


def compute_secure_digest(data: Buffer) -> bytes:
    """Return the 32-byte BLAKE3 digest of `data`."""
    return blake3.blake3(data).digest()
