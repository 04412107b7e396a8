"""The checksummed, versioned header that starts each of a worker's files.

Layout, little-endian: 8 magic bytes; u32 format version; u32 body length; the XXH3-128 digest of those
16 bytes and the body; the body, in MessagePack.
"""

import struct
from typing import Generic, TypeVar

import msgspec

from livestage.protocol.digests import DIGEST_SIZE, Buffer, compute_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError

T = TypeVar("T")
_PREFIX = struct.Struct("<8sII")
HEADER_PREFIX_SIZE = _PREFIX.size + DIGEST_SIZE


class HeaderFormat(Generic[T]):
    def __init__(self, magic: bytes, format_version: int, body_type: type[T]) -> None:
        """`body_type` also decodes the bodies of all versions before `format_version`."""
        self._magic = magic
        self._format_version = format_version
        self._decoder = msgspec.msgpack.Decoder(body_type)

    def encode(self, body: T) -> bytes:
        encoded = msgspec.msgpack.encode(body)
        prefix = _PREFIX.pack(self._magic, self._format_version, len(encoded))
        return prefix + compute_digest(prefix + encoded) + encoded

    def decode(self, data: Buffer, name: str) -> tuple[T, int]:
        """Return the body and the header's size. `name` identifies `data` in error messages."""
        if len(data) < HEADER_PREFIX_SIZE:
            raise CorruptDataError(f"{name}: {len(data)} bytes is shorter than a header")
        magic, format_version, length = _PREFIX.unpack_from(data)
        encoded = bytes(data[HEADER_PREFIX_SIZE : HEADER_PREFIX_SIZE + length])
        digest = compute_digest(bytes(data[: _PREFIX.size]) + encoded)
        if magic != self._magic or digest != data[_PREFIX.size : HEADER_PREFIX_SIZE]:
            raise CorruptDataError(f"{name}: the header does not match its checksum")
        if not 1 <= format_version <= self._format_version:
            raise InvalidInputError(
                f"{name}: format version {format_version} is not supported; expected {self._format_version}"
            )
        try:
            return self._decoder.decode(encoded), HEADER_PREFIX_SIZE + length
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"{name}: {error}") from error
