"""Which files are CSV input, and how their names select a decompressor."""

import bz2
import gzip
import lzma
import re
import zipfile
from collections.abc import Callable
from typing import IO, Any


def _open_zip_member(file: IO[bytes]) -> IO[bytes]:
    archive = zipfile.ZipFile(file)
    names = [name for name in archive.namelist() if not name.endswith("/") and "__MACOSX/" not in name]
    if len(names) != 1:
        raise OSError(f"the archive has {len(names)} files, expected 1")
    return archive.open(names[0])


DECOMPRESSORS: dict[str, Callable[[IO[bytes]], Any]] = {
    "gz": gzip.open,
    "bz2": bz2.open,
    "xz": lzma.open,
    "zip": _open_zip_member,
}
COMPRESSION_SUFFIX = re.compile(rf"\.({'|'.join(DECOMPRESSORS)})$", re.IGNORECASE)
_CSV_SUFFIX = re.compile(rf"\.[ct]sv([-._]\d[-_\d]*)?({COMPRESSION_SUFFIX.pattern})?$", re.IGNORECASE)
"""Log rotation appends a number or a date, and then compresses."""


def is_csv_name(name: str) -> bool:
    return _CSV_SUFFIX.search(name) is not None


def get_stem(name: str) -> str:
    """Return `name` without its suffixes. Rotating or compressing a file does not change it."""
    return _CSV_SUFFIX.sub("", name) if is_csv_name(name) else re.sub(r"\.\w+$", "", name)


def get_sort_key(name: str) -> tuple[str, str]:
    """Order names naturally: 2.csv precedes 10.csv."""
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), name), name
