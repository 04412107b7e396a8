"""Which files are CSV input, and how their names select a decompressor."""

import bz2
import functools
import gzip
import lzma
import math
import posixpath
import re
import zipfile
from collections.abc import Callable, Container, Mapping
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
_INDEX_SUFFIX = re.compile(r"0|[1-9]\d{0,2}")
_DATE_SUFFIX = re.compile(r"(19|20)\d\d[-_]?(0[1-9]|1[0-2])")
_STEM_NUMBER = r"(\.\d+|-[-\d]{8,})"


def is_csv_name(name: str) -> bool:
    return _CSV_SUFFIX.search(name) is not None


def is_compressed(name: str) -> bool:
    return COMPRESSION_SUFFIX.search(name) is not None


def get_rotation_index(name: str) -> int | None:
    """Return the 2 of `a.csv.2` or `a.2.csv`. Unlike a date, it passes from one file to the next."""
    match = re.search(
        r"(?:\.[ct]sv[-._](\d{1,5})|\.(\d{1,5})\.[ct]sv)$", COMPRESSION_SUFFIX.sub("", name), re.I
    )
    return int(match[1] or match[2]) if match else None


def is_rotated(name: str) -> bool:
    match = _CSV_SUFFIX.search(name)
    return bool(match and match[1]) or get_stem(name) != get_unrotated_stem(name)


@functools.lru_cache(maxsize=1 << 16)
def get_stem(name: str) -> str:
    """Return `name` without its suffixes. Rotating or compressing a file does not change it."""
    return _CSV_SUFFIX.sub("", name) if is_csv_name(name) else re.sub(r"\.\w+$", "", name)


def may_be_derived(name: str, original_name: str, listed_names: Container[str]) -> bool:
    """Whether rotation, compression or archiving may have derived `name`. A rotation can number the stem."""
    (directory, base), (original_directory, original_base) = map(posixpath.split, (name, original_name))
    stem, original_stem = get_stem(base), get_stem(original_base)
    if original_stem not in (stem, get_unrotated_stem(base)):
        return False
    if (
        directory == original_directory
        or not original_directory
        or directory.startswith(f"{original_directory}/")
    ):
        return True
    # logrotate's `olddir` has only rotated parts. The directory of another writer has its own current file.
    is_part, is_original_part = map(is_rotated, _remove_shared_stem(base, original_base))
    return is_part and not is_original_part and posixpath.join(directory, original_base) not in listed_names


def may_be_renumbered(name: str, earlier_name: str) -> bool:
    """Whether a rotation may have increased the number in `earlier_name`, as from `a.1.csv` to `a.2.csv`."""
    index, earlier_index = get_rotation_index(name), get_rotation_index(earlier_name)
    return (
        index is not None
        and earlier_index is not None
        and index > earlier_index
        and get_unrotated_stem(name) == get_unrotated_stem(earlier_name)
    )


def _remove_shared_stem(name: str, other_name: str) -> tuple[str, str]:
    """Return the base names without a stem that starts both. A number in that stem is the writer's."""
    base, other_base = posixpath.basename(name), posixpath.basename(other_name)
    for first, second in ((base, other_base), (other_base, base)):
        if (stem := get_stem(first)) in (get_stem(second), get_unrotated_stem(second)):
            return base.removeprefix(stem), other_base.removeprefix(stem)
    return base, other_base


def may_have_other_writer(name: str, other_name: str) -> bool:
    """Whether related names also fit separate files, as `a.csv` with `port1/a.csv` or `a.100.csv` does."""
    directory, other_directory = map(posixpath.dirname, (name, other_name))
    base, other_base = _remove_shared_stem(name, other_name)
    if get_stem(base) != get_stem(other_base):  # The copy of a rotation has a date, or the number 0 or 1.
        return any((get_rotation_index(f"{get_stem(item)}.csv") or 0) > 1 for item in (base, other_base))
    return directory != other_directory and is_rotated(base) == is_rotated(other_base)


def is_later_part(name: str, other_name: str) -> bool:
    """Whether a rotation gives `name` to a part that was written after the part `other_name`."""
    name, other_name = _remove_shared_stem(name, other_name)
    if not (is_rotated(name) and is_rotated(other_name)):
        return is_rotated(other_name)
    index, other_index = get_rotation_index(name), get_rotation_index(other_name)
    if index is None or other_index is None:
        return get_uncompressed_base(name) > get_uncompressed_base(other_name)
    return index < other_index


def get_uncompressed_base(name: str) -> str:
    return COMPRESSION_SUFFIX.sub("", posixpath.basename(name))


@functools.lru_cache(maxsize=1 << 16)
def get_unrotated_stem(name: str) -> str:
    """Return what the names of a file and of all its rotated parts have in common."""
    return re.sub(f"{_STEM_NUMBER}$", "", get_stem(name))


def remove_rotation_suffix(name: str) -> str:
    """Return `a.csv` for `a.csv.1.gz`. A name without a number or a date after its extension is unchanged."""
    match = _CSV_SUFFIX.search(name)
    return name[: match.start(1)] if match and match[1] else name


def correct_part_times(times_ns: Mapping[str, int]) -> dict[str, int]:
    """Return the modification times by name, with those of rotated parts in the order of their suffixes.

    A copy has the time of copying. Parts keep their order if their times show a rotation that counts upward.
    """
    corrected, groups = dict(times_ns), dict[str, dict[str, str]]()
    for name in times_ns:
        if (match := _CSV_SUFFIX.search(name)) and match[1]:
            groups.setdefault(name[: match.start(1)], {})[name] = match[1][1:]
    for current_name, suffixes in groups.items():
        names = sorted(suffixes, key=lambda name: (len(suffixes[name]), name))
        times = [times_ns[name] for name in names]
        if all(map(_INDEX_SUFFIX.fullmatch, suffixes.values())):
            is_increasing = times == sorted(times) and (len(times) == 1 or times[0] < times[-1])
            if not is_increasing or times_ns.get(current_name, math.inf) < times[-1]:
                names.reverse()
        elif all(map(_DATE_SUFFIX.match, suffixes.values())):
            names.sort(key=lambda name: _pad_numbers(suffixes[name]))
        else:
            continue
        # The addend orders parts with equal times.
        corrected |= {name: time + i for i, (name, time) in enumerate(zip(names, sorted(times), strict=True))}
    return corrected


def _pad_numbers(text: str) -> str:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), text)


def get_sort_key(name: str, writing_time_ns: int) -> tuple[str, float, str]:
    """Order names naturally: 2.csv precedes 10.csv. A file follows its rotated parts, oldest first."""
    match = _CSV_SUFFIX.search(name)
    base, time = (name[: match.start(1)], writing_time_ns) if match and match[1] else (name, math.inf)
    return _pad_numbers(base), time, name
