"""Decides from its rows which partition a file continues. It reads no file.

A partition is named after the digest of its first row, and a file continues it if it starts with all the rows
that were read from it. Independent files can share a first row, so files differ if their *heads* differ,
which end with the first row that is unlike the first. Rows that are all equal have no head, and identify no
file without its name. A partition's name also has a digest of the bytes up to the second row.

Equal rows can also be the data of two writers. They are one file if rotation, compression or a renaming
explains that. Each other case has two readings, and is refused until the user declares one.
"""

import fnmatch
import glob
import itertools
import posixpath
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, MutableMapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from livestage.feed.files.access import Birth, ListedFile, Signature, read_birth
from livestage.feed.files.names import Rotations, get_unrotated_base, remove_compression_suffix
from livestage.feed.schema import Schema
from livestage.feed.source import Position, SourceChangedError

_KEY_LENGTH = 16


class CopyInDoubtError(SourceChangedError):
    """The removal of the original would end the doubt."""


class Declarations(NamedTuple):
    """The patterns of `--new-file` and `--continue-file`. Only new files with `*` outlast the first scan."""

    new_files: tuple[str, ...] = ()
    continued_files: tuple[str, ...] = ()

    def is_new(self, name: str) -> bool:
        return _has_match(name, self.new_files)

    def is_continued(self, name: str) -> bool:
        return _has_match(name, self.continued_files)


class FileRecord(Struct, frozen=True, array_like=True):
    """What a name had when it was last read."""

    partition: str
    modification_time_ns: int
    birth: Birth
    header: tuple[str, ...] | None
    is_link: bool
    end: Position | None = None
    """Set if the file was read to its end."""
    signature: Signature | None = None
    """Set if the file need not be read again while it has it."""


@dataclass
class FileIndex:
    """What earlier scans have seen. Without it, a file is read again or refused, but never repeated."""

    records: MutableMapping[str, FileRecord] = field(default_factory=dict)
    heads: MutableMapping[str, int | None] = field(default_factory=dict)
    """By partition, the digest of its head. It is 0 if all rows so far are equal, and `None` if unknown."""
    headers: set[tuple[str, ...]] = field(default_factory=set)
    earlier_schemas: list[Schema] = field(default_factory=list)
    """Each is completed from the new files that it cannot read."""
    formats: set[str] = field(default_factory=set)
    """The `get_format_kind` of each file that was read. It outlasts the files."""
    row_digests: MutableMapping[str, bytes] = field(default_factory=dict)
    """See `RecentRows`."""

    def add_earlier_schemas(self, schemas: Iterable[Schema]) -> None:
        self.earlier_schemas += [schema for schema in schemas if schema not in self.earlier_schemas]


class Probe(NamedTuple):
    """What the start of a file shows."""

    key: str
    text_digest: str
    has_changed_values: bool
    """The file starts with the lines of a partition that has another key."""
    head: Position
    digests: Mapping[int, int | None]
    """At the offsets that were asked for. `None` if the file is shorter."""
    end: Position | None
    """`None` if the file has rows after its head and all those offsets."""
    modification_time_ns: int


class Decision(NamedTuple):
    partition: str
    skipped_count: int = 0
    """The partition is new, and starts after this many rows."""


class Rules(NamedTuple):
    is_strict: bool
    """False for rows that may be read twice. A file in doubt is then new."""
    is_name_required: bool
    """`identity = "path"`."""
    can_wait: bool
    """A copy is not declared new by a wildcard yet, since a rotation may be about to remove its original."""


def get_key(first_digest: int) -> str:
    return f"{first_digest:0{_KEY_LENGTH}x}"


def create_partition(key: str, *used: Collection[str], first_index: int = 0) -> str:
    names = (f"{key}.{index}" if index else key for index in itertools.count(first_index))
    return next(name for name in names if not any(name in partitions for partitions in used))


class Identifier:
    """Serves one scan. A *holder* of a partition is a listed file that has its rows."""

    def __init__(
        self,
        index: FileIndex,
        positions: Mapping[str, Position],
        files: Mapping[str, ListedFile],
        declarations: Declarations,
        rules: Rules,
        report: Callable[[str], None],
    ) -> None:
        self._heads, self._positions = index.heads, positions
        self._declarations, self._rules, self._report = declarations, rules, report
        self._records = dict(index.records)
        """As they were before this scan."""
        self._unseen_partitions = positions.keys() - self._heads.keys()
        """The index was lost, or is older than these."""
        for partition in filter(self._unseen_partitions.__contains__, positions):
            self._records[positions[partition].name] = FileRecord(partition, 0, None, None, False)
        self._earlier_names: dict[str, list[str]] = {}
        for name, record in self._records.items():
            self._earlier_names.setdefault(record.partition, []).append(name)
        self._files, self._recency = files, {partition: index for index, partition in enumerate(positions)}
        self.rotations = Rotations([*files, *self._records])
        self.groups = self.rotations.sort_names(files)
        self._holders: dict[str, list[str]] = {}
        self._partitions: dict[tuple[str, str], dict[str, None]] = defaultdict(dict)
        """By key, and by the current name of a file that can continue them. That is empty for any file."""
        self._key_counts = Counter(partition[:_KEY_LENGTH] for partition in positions)
        self.keys_by_text: dict[str, set[str]] = defaultdict(set)
        for partition, position in positions.items():
            self.keys_by_text[partition[_KEY_LENGTH:].partition(".")[0]].add(partition[:_KEY_LENGTH])
            self._index_partition(partition, [position.name, *self._earlier_names.get(partition, ())])

    def _index_partition(self, partition: str, names: Iterable[str]) -> None:
        key = partition[:_KEY_LENGTH]
        is_unheld = partition in self._earlier_names and partition not in self._holders
        for name in names:
            self._partitions[key, self.rotations.get_current_name(name)][partition] = None
        is_movable = (
            self._heads.get(partition) != 0 if self._rules.is_strict else partition not in self._holders
        )
        if is_movable or (self._rules.is_strict and is_unheld):
            self._partitions[key, ""][partition] = None
        else:
            self._partitions[key, ""].pop(partition, None)

    def _list_partitions(self, name: str, key: str) -> list[str]:
        partitions = self._partitions[key, ""] | self._partitions[key, self.rotations.get_current_name(name)]
        return [partition for partition in partitions if partition in self._positions]

    def list_offsets(self, name: str, key: str) -> set[int]:
        return {self._positions[partition].offset for partition in self._list_partitions(name, key)}

    def has_holder(self, partition: str) -> bool:
        return partition in self._holders

    def add_holder(self, name: str, partition: str, head: Position | None = None) -> None:
        if name not in self._holders.setdefault(partition, []):
            self._holders[partition].append(name)
        if head is not None and (head.digest or self._heads.get(partition) is None):
            self._heads[partition] = head.digest
        self._index_partition(partition, [name])

    def add_holders(self, probes: Mapping[str, Probe]) -> None:
        """Register the files that continue a partition: by their time, then by their name, then the rest."""
        tests: list[Callable[[str, Probe, str], bool]] = [
            lambda _, probe, partition: self._has_time(probe, partition),
            lambda name, _, partition: self._had_partition(name, partition),
            lambda *_: True,
        ]
        remaining = dict(probes)
        for is_preferred in tests:
            for name, probe in list(remaining.items()):
                partition = self.find_match(name, probe)
                if partition is not None and is_preferred(name, probe, partition):
                    head = probe.head if self._had_partition(name, partition) else None
                    self.add_holder(name, partition, head)
                    del remaining[name]

    def find_match(self, name: str, probe: Probe) -> str | None:
        """Of several, prefer a partition that no other file has, and then the longest."""

        def get_rank(item: str) -> tuple[int, ...]:
            hints = self._has_time(probe, item), self._had_partition(name, item), self._is_related(name, item)
            return self._holders.get(item, [name])[0] == name, self._positions[item].offset, *hints

        matches = (item for item in self._list_candidates(name, probe) if self._has_rows(probe, item))
        return max(matches, key=get_rank, default=None)

    def find_edited_partition(self, name: str, probe: Probe) -> str | None:
        """Return the name's earlier partition if the file starts like it, but no file has all its rows."""
        candidates = (item for item in self._list_candidates(name, probe) if item not in self._holders)
        return next((item for item in candidates if self._had_partition(name, item)), None)

    def find_unrotated_file(self, name: str) -> str | None:
        """Return the current file of the new part `name` if it has its earlier rows, so was not rotated."""
        record = self._records.get(current := self.rotations.get_current_name(name))
        is_unrotated = record and current in self._holders.get(record.partition, ()) and name != current
        return current if is_unrotated and self._rules.is_strict else None

    def identify_file(self, name: str, probe: Probe, is_start_of: Callable[[str], bool]) -> Decision:
        """`is_start_of` tells whether another file starts with all rows of this one."""
        if (match := self.find_match(name, probe)) is not None:
            if (holder := self._holders.get(match, [name])[0]) != name:
                return self._identify_copy(name, probe, match, holder)
            return self._identify_successor(name, probe, match)
        candidates = self._list_candidates(name, probe)
        for partition in (item for item in candidates if self._is_shorter(probe, item)):
            others = (other for other in self._holders.get(partition, ()) if other != name)
            if (original_name := next(filter(is_start_of, others), None)) is not None:
                return self._identify_copy(name, probe, partition, original_name)
            if self._is_early_copy(name, probe, partition):
                return Decision(partition)
        if candidates:
            partition = max(reversed(candidates), key=lambda item: self._had_partition(name, item))
            verb = "lacks some of" if self._is_shorter(probe, partition) else "starts like, but differs from,"
            change = f"{name} {verb} {self._describe_rows(partition)}"
            return self._resolve_doubt(name, probe, partition, change)
        if (replaced := self._find_replaced_partition(name)) is not None:
            change = f"{name} does not start with {self._describe_rows(replaced)}, and no other file does"
            return self._resolve_doubt(name, probe, replaced, change)
        if self._rules.is_strict and not probe.head.offset and self._key_counts[probe.key] == 1:
            self._report(f"{name} has only the first row of another file, and is read as other data")
        return self._create_decision(probe)

    def _identify_successor(self, name: str, probe: Probe, partition: str) -> Decision:
        """The file is the only one with the partition's rows."""
        is_related, earlier_names = self._is_related(name, partition), self._earlier_names.get(partition, [])
        is_explained = is_related or self._is_renamed(name, probe, partition)
        if self._heads.get(partition) == 0:
            is_older = self.rotations.is_rotated(name) or self._has_time(probe, partition)
            is_explained &= any(is_older or not self.rotations.is_rotated(other) for other in earlier_names)
        if self._rules.is_strict and not is_explained:
            change = f"{name} starts with {self._describe_rows(partition)}, which was removed"
            return self._resolve_doubt(name, probe, partition, change)
        if not is_related:
            self._report(f"{name} starts with {self._describe_rows(partition)}, and is read as that file")
        return Decision(partition)

    def _identify_copy(self, name: str, probe: Probe, partition: str, original_name: str) -> Decision:
        """Another file has the partition's rows too."""
        if name in self._declarations.new_files:
            return self._create_decision(probe)
        is_same_name = remove_compression_suffix(name) == remove_compression_suffix(original_name)
        if is_same_name or not self._rules.is_strict:
            return Decision(partition)
        is_part = self.rotations.is_same_writer(name, original_name)
        if is_part and not self.rotations.is_rotated(name) and self._is_shorter(probe, partition):
            self._report(f"{name} has only the first rows of {original_name}, and waits for a different row")
            return Decision(partition)
        was_accepted = self._had_partition(name, partition) and self._had_partition(original_name, partition)
        if was_accepted or (is_part and probe.head.offset and self._heads.get(partition) != 0):
            return Decision(partition)
        change = f"{name} is either a copy of {original_name}, or other data with equal rows"
        return self._resolve_doubt(name, probe, partition, change, is_copy=True)

    def _is_early_copy(self, name: str, probe: Probe, partition: str) -> bool:
        """`copytruncate` leaves a copy without the rows that were read just before the truncation."""
        has_head = bool(probe.head.offset) or (probe.end is not None and probe.end.offset <= 1)
        is_part = self.rotations.is_rotated(name) and self._is_related(name, partition)
        is_recent = partition in self._earlier_names or partition in self._unseen_partitions
        return has_head and is_part and is_recent and self._holders.get(partition, [name]) == [name]

    def _resolve_doubt(
        self, name: str, probe: Probe, partition: str, change: str, is_copy: bool = False
    ) -> Decision:
        count = self._positions[partition].offset
        if self._declarations.is_continued(name):
            is_same = is_copy or self.find_match(name, probe) == partition
            return Decision(partition) if is_same else Decision(self._create_decision(probe).partition, count)
        should_wait = is_copy and self._rules.can_wait
        if (self._declarations.is_new(name) and not should_wait) or not self._rules.is_strict:
            return self._create_decision(probe)
        pattern = glob.escape(name)
        raise (CopyInDoubtError if is_copy else SourceChangedError)(
            change,
            f"Restore or remove the file, or pass --continue-file {pattern} to skip its first {count} rows, "
            f"or --new-file {pattern} to feed all its rows",
        )

    def _create_decision(self, probe: Probe) -> Decision:
        index, self._key_counts[probe.key] = self._key_counts[probe.key], self._key_counts[probe.key] + 1
        prefix = probe.key + probe.text_digest
        return Decision(create_partition(prefix, self._positions, self._holders, first_index=index))

    def _list_candidates(self, name: str, probe: Probe) -> list[str]:
        """Return the partitions with the file's first row that neither the head nor the name excludes."""
        partitions = (item for item in self._list_partitions(name, probe.key) if self._fits_head(probe, item))
        return [item for item in partitions if self._fits_name(name, probe, item)]

    def _fits_head(self, probe: Probe, partition: str) -> bool:
        head = self._heads.get(partition)
        if not probe.head.offset or head in (None, probe.head.digest):
            return True
        # The rows of a partition without a head may be the start of the file's head.
        is_decided = not head or self._positions[partition].offset >= probe.head.offset
        return is_decided and self._has_rows(probe, partition)

    def _fits_name(self, name: str, probe: Probe, partition: str) -> bool:
        offset, _, last_name, _ = self._positions[partition]
        earlier_names, holders = self._earlier_names.get(partition, []), self._holders.get(partition, [name])
        if self._rules.is_name_required:
            own_name = earlier_names[0] if len(earlier_names) == 1 else last_name
            return remove_compression_suffix(name) == remove_compression_suffix(own_name)
        if not self._rules.is_strict:
            if name == last_name and name in self._records and name not in earlier_names:
                return False  # The file has earlier rows again, which undo a revision of known values.
            # A file's stem can be the id of its series, so equal files with other stems are other data.
            is_same_stem = self.rotations.get_stem(name) == self.rotations.get_stem(last_name)
            is_successor = self._is_related(name, partition) or self._is_moved(name, partition)
            return is_same_stem or (holders[0] == name and is_successor)
        if self._heads.get(partition) != 0 or self._is_related(name, partition):
            return True
        has_grown = probe.end is None or probe.end.offset > offset
        is_renamed = has_grown or self._is_renamed(name, probe, partition)
        return bool(earlier_names) and holders[0] == name and is_renamed

    def _is_moved(self, name: str, partition: str) -> bool:
        """Whether the file has the partition's inode, or its name in a subdirectory, as after a copy."""
        if self._has_birth(name, partition):
            return True
        directory, base = posixpath.split(
            earlier := remove_compression_suffix(self._positions[partition].name)
        )
        moved = remove_compression_suffix(name)
        is_below = moved.startswith(posixpath.join(directory, "")) and posixpath.basename(moved) == base
        is_gone = self._files.keys().isdisjoint([earlier, self._positions[partition].name])
        return is_gone and (is_below or moved.endswith(f"/{earlier}"))

    def _has_birth(self, name: str, partition: str) -> bool:
        earlier_names, birth = self._earlier_names.get(partition, []), read_birth(self._files[name])
        return birth is not None and any(self._records[other].birth == birth for other in earlier_names)

    def get_series_stem(self, name: str, partition: str) -> str:
        """A file that was moved keeps its stem, which can be the id of its series."""
        position = self._positions.get(partition)
        if position is None or self._rules.is_strict:
            return self.rotations.get_series_stem(name)
        is_related = self.rotations.get_current_name(name) == self.rotations.get_current_name(position.name)
        return position.summary or self.rotations.get_series_stem(name if is_related else position.name)

    def _is_renamed(self, name: str, probe: Probe, partition: str) -> bool:
        """A renaming keeps the modification time, or the inode. A mirror can shift all names."""
        is_shifted = any(other in self._files for other in self._earlier_names.get(partition, ()))
        return self._has_birth(name, partition) or self._has_time(probe, partition) or is_shifted

    def _has_time(self, probe: Probe, partition: str) -> bool:
        records = (self._records[name] for name in self._earlier_names.get(partition, ()))
        return any(record.modification_time_ns == probe.modification_time_ns for record in records)

    def _has_rows(self, probe: Probe, partition: str) -> bool:
        position = self._positions[partition]
        return probe.digests.get(position.offset) == position.digest

    def _is_shorter(self, probe: Probe, partition: str) -> bool:
        return probe.end is not None and probe.end.offset < self._positions[partition].offset

    def _had_partition(self, name: str, partition: str) -> bool:
        return name in self._earlier_names.get(partition, ())

    def _is_related(self, name: str, partition: str) -> bool:
        """Whether rotation, compression or a move to another directory explains `name`."""
        has_head = self._rules.is_strict and self._heads.get(partition) != 0
        get_origin = get_unrotated_base if has_head else self.rotations.get_current_name
        names = (self._positions[partition].name, *self._earlier_names.get(partition, ()))
        return get_origin(name) in map(get_origin, names)

    def _find_replaced_partition(self, name: str) -> str | None:
        """Return one whose rows no file has, if its file may have become `name`."""
        current_name = self.rotations.get_current_name(name)
        for earlier_name in (name, remove_compression_suffix(name), f"{name}.gz", current_name):
            record = self._records.get(earlier_name)
            is_fed = record is not None and record.partition in self._positions
            if record and is_fed and record.partition not in self._holders and not record.is_link:
                return None if self._is_rotated_out(record.partition, name) else record.partition
        return None

    def _is_rotated_out(self, partition: str, name: str) -> bool:
        """Whether a rotation has moved rows that were read after `partition` to an older part than `name`."""
        names = self.groups[self.rotations.get_current_name(name)]
        older_names = set(names[: names.index(name)])
        return any(
            older_names.intersection(self._holders.get(other, ())).difference(earlier_names)
            for other, earlier_names in self._earlier_names.items()
            if self._recency.get(other, -1) > self._recency[partition]
        )

    def _describe_rows(self, partition: str) -> str:
        row_count, _, name, _ = self._positions[partition]
        return f"the {row_count} rows that were read from {name}"


def _has_match(name: str, patterns: Collection[str]) -> bool:
    return any(name == pattern or fnmatch.fnmatchcase(name, pattern) for pattern in patterns)
