"""Which files are CSV input, and how their names select a decompressor."""

import bz2
import functools
import gzip
import lzma
import math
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
_STEM_NUMBER = r"(\.\d+|-[-\d]{8,})"


def is_csv_name(name: str) -> bool:
    return _CSV_SUFFIX.search(name) is not None


def has_rotation_suffix(name: str) -> bool:
    match = _CSV_SUFFIX.search(name)
    return bool(match and match[1])


def get_stem(name: str) -> str:
    """Return `name` without its suffixes. Rotating or compressing a file does not change it."""
    return _CSV_SUFFIX.sub("", name) if is_csv_name(name) else re.sub(r"\.\w+$", "", name)


def may_be_copy(name: str, original_name: str) -> bool:
    """Whether rotation or compression may have derived `name`. A rotation can also number the stem."""
    pattern = f"{re.escape(get_stem(original_name))}{_STEM_NUMBER}?"
    return re.fullmatch(pattern, get_stem(name)) is not None


@functools.lru_cache(maxsize=1 << 16)
def get_unrotated_stem(name: str) -> str:
    """Return what the names of a file and of all its rotated parts have in common."""
    return re.sub(f"{_STEM_NUMBER}$", "", get_stem(name))


def get_sort_key(name: str, modification_time_ns: int) -> tuple[str, float, str]:
    """Order names naturally: 2.csv precedes 10.csv. A file follows its rotated parts, oldest first."""
    match = _CSV_SUFFIX.search(name)
    base, time = (name[: match.start(1)], modification_time_ns) if match and match[1] else (name, math.inf)
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), base), time, name
