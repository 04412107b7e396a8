"""Decides from its rows which partition a file continues. It does no I/O.

A partition is named after the digest of its first row, and a file continues it if it starts with all the rows
that were read from it. Two things are too weak to identify a file, because independent files share them: a
first row alone, and rows that are all equal. So files differ if their *heads* differ, which end with the
first row that is unlike the first. Without a head, the file's name must also be that of the earlier one,
apart from rotation and compression, or the earlier file must have just disappeared.

Each other case has two readings, and is refused until the user declares one.
"""

import fnmatch
import glob
import itertools
from collections.abc import Callable, Collection, Mapping, MutableMapping
from dataclasses import dataclass, field
from posixpath import basename
from typing import NamedTuple

from msgspec import Struct

from livestage.feed.files.access import Signature
from livestage.feed.files.names import Rotations, remove_compression_suffix
from livestage.feed.source import Position, SourceChangedError

_KEY_LENGTH = 16


class Declarations(NamedTuple):
    """The patterns of `--new-file` and `--continue-file`."""

    new_files: tuple[str, ...] = ()
    continued_files: tuple[str, ...] = ()

    def is_new(self, name: str) -> bool:
        return _has_match(name, self.new_files)

    def is_continued(self, name: str) -> bool:
        return _has_match(name, self.continued_files)

    def select_lasting(self) -> "Declarations":
        """Return those that also apply after the feed's first scan."""
        return Declarations(tuple(pattern for pattern in self.new_files if "*" in pattern))


class FileRecord(Struct, frozen=True, array_like=True):
    """What a name had when it was last read."""

    partition: str
    signature: Signature | None = None
    """Set if the file was read to its end."""
    row_count: int = 0
    digest: int = 0
    header: tuple[str, ...] | None = None
    is_link: bool = False


@dataclass
class FileIndex:
    """What earlier scans have seen. Without it, a file is read again or refused, but never repeated."""

    records: MutableMapping[str, FileRecord] = field(default_factory=dict)
    heads: MutableMapping[str, int | None] = field(default_factory=dict)
    """By partition, the digest of its head. It is 0 if all rows so far are equal, and `None` if unknown."""


class Probe(NamedTuple):
    """What the start of a file shows."""

    key: str
    head: Position
    digests: Mapping[int, int | None]
    """At the offsets that were asked for. `None` if the file is shorter."""
    end: Position | None
    """`None` if the file has rows after all those offsets."""


class Decision(NamedTuple):
    partition: str
    skipped_count: int = 0
    """The partition is new, and starts after this many rows."""


def get_key(first_digest: int) -> str:
    return f"{first_digest:0{_KEY_LENGTH}x}"


def create_partition(key: str, *used: Collection[str]) -> str:
    names = (f"{key}.{index}" if index else key for index in itertools.count())
    return next(name for name in names if not any(name in partitions for partitions in used))


class Identifier:
    """Serves one scan. `is_strict` is false for rows that may be read twice: a file in doubt is then new."""

    def __init__(
        self,
        index: FileIndex,
        positions: Mapping[str, Position],
        names: Collection[str],
        declarations: Declarations,
        is_strict: bool,
        is_name_required: bool,
        report: Callable[[str], None],
    ) -> None:
        self._index = index
        self._positions = positions
        self._declarations = declarations
        self._is_strict = is_strict
        self._is_name_required = is_name_required
        self._report = report
        self._earlier = {name: record.partition for name, record in index.records.items()}
        """The partition of each name before this scan."""
        self._partitions: dict[str, list[str]] = {}
        """By key."""
        for partition, position in positions.items():
            self._partitions.setdefault(partition[:_KEY_LENGTH], []).append(partition)
            if partition not in index.heads:  # The index was lost, or is older than the position.
                self._earlier[position.name] = partition
        self._earlier_names: dict[str, list[str]] = {}
        for name, partition in self._earlier.items():
            self._earlier_names.setdefault(partition, []).append(name)
        self.rotations = Rotations(
            [*names, *self._earlier],
        )
        self._holders: dict[str, list[str]] = {}
        """The listed files that have each partition's rows."""
        self._kept: set[str] = set()
        """The partitions that a file has under its earlier name."""

    def list_offsets(self, key: str) -> set[int]:
        return {self._positions[partition].offset for partition in self._partitions.get(key, ())}

    def has_holder(self, partition: str) -> bool:
        return partition in self._holders

    def add_holder(self, name: str, partition: str, head: Position | None = None) -> None:
        if name not in self._holders.setdefault(partition, []):
            self._holders[partition].append(name)
        if self._earlier.get(name) == partition:
            self._kept.add(partition)
        if partition not in self._partitions.setdefault(partition[:_KEY_LENGTH], []):
            self._partitions[partition[:_KEY_LENGTH]].append(partition)
        if head is not None and (head.digest or self._index.heads.get(partition) is None):
            self._index.heads[partition] = head.digest

    def add_holders(self, probes: Mapping[str, Probe]) -> None:
        """Register the files that continue a partition, first those that have kept their name."""
        for should_keep_name in (True, False):
            for name, probe in probes.items():
                partition = self.find_match(name, probe)
                if partition is not None and (self._earlier.get(name) == partition or not should_keep_name):
                    self.add_holder(name, partition, probe.head if should_keep_name else None)

    def find_match(self, name: str, probe: Probe) -> str | None:
        """Of several, prefer a partition that no other file has, and then the longest."""
        return max(
            (item for item in self._list_candidates(name, probe) if self._has_rows(probe, item)),
            key=lambda item: (
                name in self._holders.get(item, [name]),
                self._positions[item].offset,
                self._earlier.get(name) == item,
            ),
            default=None,
        )

    def find_edited_partition(self, name: str, probe: Probe) -> str | None:
        """Return the name's earlier partition if the file starts like it, but no file has all its rows."""
        partition = self._earlier.get(name)
        is_edited = partition in self._list_candidates(name, probe) and partition not in self._holders
        return partition if is_edited else None

    def identify_file(self, name: str, probe: Probe, is_start_of: Callable[[str], bool]) -> Decision:
        """`is_start_of` tells whether another file starts with all rows of this one."""
        if (match := self.find_match(name, probe)) is not None:
            return self._identify_match(name, probe, match)
        candidates = self._list_candidates(name, probe)
        for partition in candidates if name not in self._declarations.new_files else ():
            others = [other for other in self._holders.get(partition, ()) if other != name]
            if self._is_shorter(probe, partition) and any(map(is_start_of, others)):
                self._report_copy(name, others[0])
                return Decision(partition)
        if candidates:
            partition = self._earlier[name] if self._earlier.get(name) in candidates else candidates[-1]
            count, _, other_name = self._positions[partition]
            change = (
                "lacks some of" if self._is_shorter(probe, partition) else "starts like, but differs from,"
            )
            change = f"{name} {change} the {count} rows that were read from {other_name}"
            return self._resolve_doubt(name, probe, partition, change)
        if (earlier_name := self._find_replaced_name(name)) is not None:
            count = self._positions[partition := self._earlier[earlier_name]].offset
            change = f"{name} does not start with the {count} rows that were read from {earlier_name}"
            return self._resolve_doubt(name, probe, partition, f"{change}, and no other file does")
        if self._is_strict and not self._is_name_required:
            for partition in self._partitions.get(probe.key, [])[-1:]:
                if partition in self._positions and self._has_rows(probe, partition):
                    other_name = self._positions[partition].name
                    self._report(f"{name} starts with the equal rows of {other_name}, and is read as new")
        return self._create_decision(probe)

    def _identify_match(self, name: str, probe: Probe, partition: str) -> Decision:
        holders = self._holders.get(partition, [name])
        if name == holders[0]:
            earlier_name = self._positions[partition].name
            if not self._is_related(name, partition) and basename(name) != basename(earlier_name):
                self._report(f"{name} starts with the rows of {earlier_name}, and is read as that file")
            return Decision(partition)
        if name in self._declarations.new_files:
            return self._create_decision(probe)
        is_copy = remove_compression_suffix(name) == remove_compression_suffix(holders[0])
        if self._is_strict and not (
            is_copy or self._has_head(partition) or self._earlier.get(name) == partition
        ):
            change = f"{name} and {holders[0]} start with equal rows, and may be copies or different parts"
            return self._resolve_doubt(name, probe, partition, change, Decision(partition))
        self._report_copy(name, holders[0])
        return Decision(partition)

    def _resolve_doubt(
        self, name: str, probe: Probe, partition: str, change: str, continued: Decision | None = None
    ) -> Decision:
        count = self._positions[partition].offset
        if self._declarations.is_continued(name):
            return continued or self._create_decision(probe)._replace(skipped_count=count)
        if self._declarations.is_new(name) or not self._is_strict:
            return self._create_decision(probe)
        pattern = glob.escape(name)
        raise SourceChangedError(
            change,
            f"Restore the file, or pass --continue-file {pattern} to skip its first {count} rows, or "
            f"--new-file {pattern} to feed all its rows",
        )

    def _create_decision(self, probe: Probe) -> Decision:
        return Decision(create_partition(probe.key, self._positions, self._holders))

    def _list_candidates(self, name: str, probe: Probe) -> list[str]:
        """Return the partitions with the file's first row that neither the head nor the name excludes."""
        return [
            partition
            for partition in self._partitions.get(probe.key, ())
            if partition in self._positions
            and self._fits_head(probe, partition)
            and self._fits_name(name, partition)
        ]

    def _fits_head(self, probe: Probe, partition: str) -> bool:
        head = self._index.heads.get(partition)
        if not probe.head.offset or head in (None, probe.head.digest):
            return True
        # The rows of a partition without a head may be the start of the file's head.
        is_decided = not head or self._positions[partition].offset >= probe.head.offset
        return is_decided and self._has_rows(probe, partition)

    def _fits_name(self, name: str, partition: str) -> bool:
        earlier_name, earlier_names = self._positions[partition].name, self._earlier_names.get(partition, [])
        if self._is_name_required:
            own_name = earlier_names[0] if len(earlier_names) == 1 else earlier_name
            return remove_compression_suffix(name) == remove_compression_suffix(own_name)
        if self._is_strict:
            has_disappeared = bool(earlier_names) and partition not in self._kept
            return self._has_head(partition) or has_disappeared or self._is_related(name, partition)
        # A file's stem can be the id of its series, so equal files with other stems are other data.
        if self.rotations.get_stem(name) == self.rotations.get_stem(earlier_name):
            return True
        return self._is_related(name, partition) and name in self._holders.get(partition, [name])

    def _is_shorter(self, probe: Probe, partition: str) -> bool:
        return probe.end is not None and probe.end.offset < self._positions[partition].offset

    def _has_rows(self, probe: Probe, partition: str) -> bool:
        position = self._positions[partition]
        return probe.digests.get(position.offset) == position.digest

    def _has_head(self, partition: str) -> bool:
        return self._index.heads.get(partition) != 0

    def _is_related(self, name: str, partition: str) -> bool:
        names = {self._positions[partition].name, *self._earlier_names.get(partition, ())}
        return self.rotations.get_current_name(name) in map(self.rotations.get_current_name, names)

    def _find_replaced_name(self, name: str) -> str | None:
        """Return the earlier name, if any, whose rows no file has, and which may have become `name`."""
        current_name = self.rotations.get_current_name(name)
        for earlier_name in (name, remove_compression_suffix(name), f"{name}.gz", current_name):
            partition, record = self._earlier.get(earlier_name), self._index.records.get(earlier_name)
            if (
                partition in self._positions
                and partition not in self._holders
                and not (record and record.is_link)
            ):
                return earlier_name
        return None

    def _report_copy(self, name: str, original_name: str) -> None:
        if self._is_strict and remove_compression_suffix(name) != remove_compression_suffix(original_name):
            self._report(
                f"{name} is read as a copy of {original_name}, so the rows that they share are fed once. If "
                f'they are different data, pass --new-file {glob.escape(name)}, or set `identity = "path"`'
            )


def _has_match(name: str, patterns: Collection[str]) -> bool:
    return any(name == pattern or fnmatch.fnmatchcase(name, pattern) for pattern in patterns)
