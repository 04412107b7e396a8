"""Opens compressed files, and verifies their checksums, which follow the data that they cover."""

import bz2
import gzip
import lzma
import zipfile
import zlib
from collections.abc import Callable
from typing import IO, Any, NamedTuple

DECOMPRESSION_ERRORS = (EOFError, OSError, RuntimeError, lzma.LZMAError, zlib.error, zipfile.BadZipFile)
_INPUT_BYTES = 1 << 16
_OUTPUT_BYTES = 1 << 20


class VerifiedPrefix(NamedTuple):
    """The leading members of a file whose checksums match."""

    size: int
    error: str
    """Why the next member is not among them. It is empty if there is none."""


def open_compressed(file: IO[bytes], suffix: str) -> Any:
    return _OPENERS[suffix](file)


def verify_members(file: IO[bytes], size: int, suffix: str) -> VerifiedPrefix:
    """Decompress `file`, which has `size` bytes. The libraries' file objects hide where a member ends."""
    if suffix == "zip":
        with _open_zip(file) as member:
            while member.read(_OUTPUT_BYTES):
                pass
        return VerifiedPrefix(size, "")
    verified_size, data, decompressor = 0, b"", None
    while data := data or file.read(_INPUT_BYTES):
        if decompressor is None and not (data := data.lstrip(b"\0") if verified_size else data):
            continue  # Zeros may pad a member.
        decompressor = decompressor or _DECOMPRESSORS[suffix]()
        try:
            decompressor.decompress(data, _OUTPUT_BYTES)
            while not decompressor.eof and decompressor.decompress(
                getattr(decompressor, "unconsumed_tail", b""), _OUTPUT_BYTES
            ):
                pass
        except DECOMPRESSION_ERRORS as error:
            return VerifiedPrefix(verified_size, f"the data after byte {verified_size} is corrupt ({error})")
        data = decompressor.unused_data
        if decompressor.eof:
            verified_size, decompressor = file.tell() - len(data), None
    message = f"the data after byte {verified_size} ends before its checksum"
    return VerifiedPrefix(verified_size, message if decompressor else "")


def _open_zip(file: IO[bytes]) -> IO[bytes]:
    archive = zipfile.ZipFile(file)
    names = [name for name in archive.namelist() if not name.endswith("/") and "__MACOSX/" not in name]
    if len(names) != 1:
        raise OSError(f"the archive has {len(names)} files, expected 1")
    return archive.open(names[0])


_OPENERS: dict[str, Any] = {"gz": gzip.open, "bz2": bz2.open, "xz": lzma.open, "zip": _open_zip}
_DECOMPRESSORS: dict[str, Callable[[], Any]] = {
    "gz": lambda: zlib.decompressobj(16 + zlib.MAX_WBITS),
    "bz2": bz2.BZ2Decompressor,
    "xz": lzma.LZMADecompressor,
}
