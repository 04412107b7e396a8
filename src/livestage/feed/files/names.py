"""What the names of files say: which are input, and which are rotated parts of another."""

import functools
import posixpath
import re
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Literal

from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.feed.files.access import ListedFile

COMPRESSION_SUFFIX = re.compile(r"\.(gz|bz2|xz|zip)$", re.IGNORECASE)
_EXTENSION = r"\.(?:[ct]sv|jsonl|ndjson|parquet)"
_DATA_SUFFIX = re.compile(rf"{_EXTENSION}([-._]\d[-_\d]*)?({COMPRESSION_SUFFIX.pattern})?$", re.IGNORECASE)
"""Log rotation appends a number or a date, and then compresses."""
_STEM_SUFFIX = re.compile(rf"(\.\d+|-[-\d]{{8,}})(?={_EXTENSION}$)", re.IGNORECASE)
"""With its `extension` option, logrotate puts the number or the date before the extension."""
_STEM_SUFFIXES = re.compile(rf"(\.\d+|-[-\d]{{8,}})+(?={_EXTENSION}$)", re.IGNORECASE)
_INDEX_SUFFIX = re.compile(r"\.(0|[1-9]\d{0,2})")
_TABLE_LOG = re.compile(r"(.*/|)(_delta_log/|\.hoodie(?:/|$)|metadata/(?=[^/]*\.metadata\.json(\.gz)?$))")
"""Of Delta Lake, Hudi or Iceberg. The first group is the table's directory."""


def is_data_name(name: str) -> bool:
    return _DATA_SUFFIX.search(name) is not None


def get_record_format(name: str) -> Literal["json", "parquet"] | None:
    """Return `None` for CSV."""
    suffix = match[0].lower() if (match := _DATA_SUFFIX.search(name)) else ""
    return "parquet" if "parquet" in suffix else "json" if "json" in suffix else None


def get_format_kind(name: str) -> Literal["csv", "records"]:
    return "records" if get_record_format(name) else "csv"


def check_table_logs(source_name: str, names: Iterable[str], other_names: Iterable[str]) -> None:
    """A table format keeps superseded and uncommitted files, and only its log tells them from the others."""
    logs = {match[1]: match[0] for match in map(_TABLE_LOG.match, other_names) if match}
    parquet_names = [name for name in names if get_record_format(name) == "parquet"] if logs else []
    for directory, log_name in logs.items():
        if any(name.startswith(directory) for name in parquet_names):
            raise InvalidInputError(
                f"{source_name} has the log of a Delta Lake, Iceberg or Hudi table in {log_name}, so its "
                "Parquet files can have deleted or repeated rows. Export the table's rows to another "
                "directory, and use that as the source"
            )


def is_encoded(name: str) -> bool:
    """Whether the file's CSV text comes from a decoder, which can only read from the start."""
    return COMPRESSION_SUFFIX.search(name) is not None or get_record_format(name) is not None


def get_stem(name: str) -> str:
    """Return `name` without its suffixes. Rotating or compressing a file does not change it."""
    return _DATA_SUFFIX.sub("", name) if is_data_name(name) else re.sub(r"\.\w+$", "", name)


def list_partition_directories(name: str) -> list[str]:
    """Return the `KEY=VALUE` directories of a file of records, as Hive, Spark and DuckDB write them."""
    return re.findall(r"(?<![^/])([^/=]+=[^/]*)/", name) if get_record_format(name) else []


def remove_compression_suffix(name: str) -> str:
    return COMPRESSION_SUFFIX.sub("", name)


def remove_rotation_suffix(name: str) -> str:
    """Return `a.csv` for `a.csv.1.gz` and for `a.csv.gz`."""
    match = _DATA_SUFFIX.search(name)
    return name[: match.start(1)] if match and match[1] else remove_compression_suffix(name)


def get_unrotated_base(name: str) -> str:
    """Return what the names of a file and of its parts in any directory have in common."""
    return _STEM_SUFFIXES.sub("", posixpath.basename(remove_rotation_suffix(name)))


class Rotations:
    """Assigns each rotated part to the current file with its name in the nearest directory.

    `a.1.csv` is a part of `a.csv` if that exists, and if it has no parts of its own, as `10.0.0.1.csv` may.
    """

    def __init__(self, names: Iterable[str]) -> None:
        self._directories: dict[str, list[str]] = {}
        """Of the current files, by base name."""
        self._rotated_bases: set[str] = set()
        for name in dict.fromkeys(map(remove_compression_suffix, names)):
            directory, base = posixpath.split(remove_rotation_suffix(name))
            if name == remove_rotation_suffix(name):
                self._directories.setdefault(base, []).append(directory)
                self._rotated_bases.update({_STEM_SUFFIX.sub("", base)} - {base})
            else:
                self._rotated_bases.add(base)
        self.get_current_name = functools.cache(self._find_current_name)

    def _find_current_name(self, name: str) -> str:
        directory, base = posixpath.split(current := remove_rotation_suffix(name))
        if current == remove_compression_suffix(name):
            shorter = _STEM_SUFFIX.sub("", base)
            is_part = shorter != base and shorter in self._directories and base not in self._rotated_bases
            if not is_part:
                return current
            base = shorter
        candidates = self._directories.get(base, [directory])
        return posixpath.join(min(candidates, key=lambda other: _get_distance(directory, other)), base)

    def get_stem(self, name: str) -> str:
        """A part in a subdirectory has that of its current file."""
        own_name, current_name = remove_rotation_suffix(name), self.get_current_name(name)
        directory, base = posixpath.split(current_name)
        is_below = own_name.startswith(posixpath.join(directory, "")) and posixpath.basename(own_name) == base
        return get_stem(current_name if is_below else name)

    def get_series_stem(self, name: str) -> str:
        """The parts of a partitioned data set share its name. Their keys are columns."""
        if directories := list_partition_directories(name):
            return name[: name.index(f"{directories[0]}/")].rstrip("/") or "dataset"
        return self.get_stem(name)

    def is_same_writer(self, name: str, other_name: str) -> bool:
        """Whether only a rotation explains both names. `eth0.1.csv` can also be a VLAN of `eth0.csv`."""
        is_same_directory = posixpath.dirname(name) == posixpath.dirname(other_name)
        is_part = self.is_rotated(name) != self.is_rotated(other_name)
        return self.get_stem(name) == self.get_stem(other_name) and (is_same_directory or is_part)

    def is_rotated(self, name: str) -> bool:
        return self.get_current_name(name) != remove_compression_suffix(name)

    def sort_names(self, files: Mapping[str, "ListedFile"]) -> dict[str, list[str]]:
        """Return the names by current file, in natural order. A file follows its parts, oldest first."""
        groups: dict[str, list[str]] = {}
        for name in sorted(files, key=_pad_numbers):
            groups.setdefault(self.get_current_name(name), []).append(name)
        for current, names in groups.items():
            parts = [name for name in names if self.is_rotated(name)]
            parts.sort(key=lambda name: _pad_numbers(_get_rotation_suffix(name)))
            if all(_INDEX_SUFFIX.fullmatch(_get_rotation_suffix(name)) for name in parts):
                # A larger number is older, unless the times show a rotation that counts upward.
                times = [files[name].modification_time_ns for name in (*parts, current) if name in files]
                if len(parts) < 2 or times != sorted(times) or times[0] == times[len(parts) - 1]:
                    parts.reverse()
            names[:] = [*parts, *(name for name in names if not self.is_rotated(name))]
        return {current: groups[current] for current in sorted(groups, key=_pad_numbers)}


def _get_rotation_suffix(name: str) -> str:
    if (match := _DATA_SUFFIX.search(name)) and match[1]:
        return match[1]
    return match[1] if (match := _STEM_SUFFIX.search(remove_compression_suffix(name))) else ""


def _get_distance(directory: str, other: str) -> tuple[int, int]:
    """Return the number of directories from `directory` down and up to `other`, then those down."""
    parts = posixpath.relpath(f"/{other}", f"/{directory}").split("/")
    return sum(part != "." for part in parts), sum(part not in (".", "..") for part in parts)


def _pad_numbers(text: str) -> str:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), text)
