"""Relates the parts of a rotated file. After `copytruncate`, a part may lack the header, or split a row."""

import contextlib
import posixpath
from collections.abc import Sequence
from pathlib import PurePosixPath
from typing import NamedTuple

from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import RecordReader
from livestage.feed.file_content import compute_line_checksums, read_head
from livestage.feed.file_identity import FileIdentifier
from livestage.feed.file_names import (
    correct_part_times,
    get_rotation_index,
    get_stem,
    get_unrotated_stem,
    is_rotated,
    may_be_derived,
    remove_rotation_suffix,
)
from livestage.feed.file_reader import Position
from livestage.feed.file_status import Signature
from livestage.feed.file_writers import WriterIndex
from livestage.feed.notices import Notices
from livestage.feed.positions import PositionTable
from livestage.protocol.errors import InvalidInputError


class PartOrder(NamedTuple):
    """Sorts the parts of a file in the order of writing."""

    is_current: bool
    writing_time_ns: int
    negative_rotation_index: int


class FileParts:
    """Of the files of the last scan."""

    def __init__(self, identifier: FileIdentifier, table: PositionTable, options: CsvOptions) -> None:
        self._identifier = identifier
        self._table = table
        self._options = options
        self._indexed_signatures: dict[str, Signature] | None = None
        self._parts_by_stem: dict[str, list[tuple[PartOrder, str]]] = {}
        self._timed_signatures: dict[str, Signature] | None = None
        self._writing_times_ns: dict[str, int] = {}
        self._writer_signatures: dict[str, Signature] | None = None
        self._writers = WriterIndex(())

    def get_writing_time_ns(self, name: str) -> int:
        if self._timed_signatures is not (signatures := self._identifier.signatures):
            times_ns = {other: signature.modification_time_ns for other, signature in signatures.items()}
            self._timed_signatures, self._writing_times_ns = signatures, correct_part_times(times_ns)
        return self._writing_times_ns[name]

    def list_earlier_names(self, name: str) -> list[str]:
        """Return the listed parts that were written before `name`, oldest first."""
        order = self._get_order(name)
        return [
            other
            for other_order, other in self._list_parts(name)
            if other_order < order and self._are_parts(name, self._list_names(other))
        ]

    def find_earlier_position(self, name: str) -> Position | None:
        """Return that of the part that was written last before `name`, or else of the last part."""
        order, stem = self._get_order(name), self._get_writers().get_base_stem(name)
        # Without a known current file, the number in `name` may be that of its writer.
        own_stem = "" if self._get_writers().find_writers([name]) else get_stem(name)
        parts = [
            (own_stem in map(get_stem, position.list_names()), part_order <= order, part_order, file_id)
            for file_id, position in self._table.positions.items()
            if position.anchor and stem in map(self._get_writers().get_base_stem, position.list_names())
            if self._are_parts(name, position.list_names())
            for part_order in [self._get_position_order(position)]
        ]
        return self._table.positions[max(parts)[-1]] if parts else None

    def find_original_name(self, name: str) -> str:
        """Return the current file of a part in logrotate's `olddir`, or else an empty string."""
        if (unrotated_name := remove_rotation_suffix(name)) == name:
            return ""
        path = PurePosixPath(unrotated_name)
        read_names = [other for other in self._list_names(name) if posixpath.basename(other) == path.name]
        parent_names = (str(directory / path.name) for directory in path.parents)
        listed_names = [other for other in parent_names if other in self._identifier.signatures]
        original_name = (*read_names, *listed_names, "")[0]
        return "" if original_name == unrotated_name else original_name

    def may_be_cut(self, position: Position) -> bool:
        """Whether a later part exists that may continue the last line, as it has no header of its own."""
        if (order := self._get_order(position.name)).is_current:
            return False
        later_parts = [
            next(
                (
                    (other_order, other)
                    for other_order, other in self._list_parts(name)
                    if other_order > order and self._are_parts(other, [name])
                ),
                None,
            )
            for name in position.list_names()
        ]
        if not (later_part := min(filter(None, later_parts), default=None)):
            return False
        head, later_head = (
            read_head(self._identifier.iterate_bytes(n)) for n in (position.name, later_part[1])
        )
        if later_part[0].is_current and later_head.startswith(head):
            return True  # The original of this copy is not truncated yet.
        if compute_line_checksums(head, 1) == compute_line_checksums(later_head, 1):
            return False
        reader = RecordReader(later_part[1], self._options, Notices(lambda _: None), None, lambda: None)
        with contextlib.suppress(InvalidInputError):
            reader.read_records(later_head, is_end=True)
        return reader.header is None

    def _list_parts(self, name: str) -> list[tuple[PartOrder, str]]:
        """Return the listed files, in any directory, that have or had the stem of `name`, oldest first."""
        if self._indexed_signatures is not self._identifier.signatures:
            self._indexed_signatures, self._parts_by_stem = self._identifier.signatures, {}
            for order, other in sorted((self._get_order(other), other) for other in self._indexed_signatures):
                for stem in set(map(self._get_writers().get_base_stem, self._list_names(other))):
                    self._parts_by_stem.setdefault(stem, []).append((order, other))
        return self._parts_by_stem.get(self._get_writers().get_base_stem(name), [])

    def _list_names(self, name: str) -> tuple[str, ...]:
        position = self._table.get_position(name)
        return position.list_names() if position else (name,)

    def _get_writers(self) -> WriterIndex:
        if self._writer_signatures is not (signatures := self._identifier.signatures):
            read_names = (
                name for position in self._table.positions.values() for name in position.list_names()
            )
            self._writer_signatures, self._writers = signatures, WriterIndex({*signatures, *read_names})
        return self._writers

    def _are_parts(self, name: str, other_names: Sequence[str]) -> bool:
        listed_names = self._identifier.signatures
        if not any(
            get_unrotated_stem(name) == get_unrotated_stem(other)
            or (is_rotated(other) and may_be_derived(other, name, listed_names))
            or (is_rotated(name) and may_be_derived(name, other, listed_names))
            for other in other_names
        ):
            return False
        writers, other_writers = map(self._get_writers().find_writers, (self._list_names(name), other_names))
        return writers == other_writers or not writers.isdisjoint(other_writers)

    def _get_order(self, name: str) -> PartOrder:
        is_current = self._get_writers().is_current(name) and len(self._list_names(name)) == 1
        return _get_part_order(name, self.get_writing_time_ns(name), is_current)

    def _get_position_order(self, position: Position) -> PartOrder:
        name, signature = position.name, position.signature
        is_listed = self._identifier.signatures.get(name) == signature
        time_ns = self.get_writing_time_ns(name) if is_listed else signature.modification_time_ns
        return _get_part_order(name, time_ns, is_current=False)


def _get_part_order(name: str, writing_time_ns: int, is_current: bool) -> PartOrder:
    return PartOrder(is_current, writing_time_ns, -(get_rotation_index(name) or 0))
