"""Reads each row of a source once, while its files appear, grow, are rotated and are deleted.

A file gets an id with its first row, and is recognized by its rows under any later name. The position of a
removed file is kept, so that one which returns, as after a remount, is not read twice.
"""

import contextlib
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec import structs

from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import RowPrefix, Rows
from livestage.feed.csv_reader.tables import ColumnSelector, TableReader, TableReaderState
from livestage.feed.file_names import (
    get_sort_key,
    get_unrotated_stem,
    has_rotation_suffix,
    may_be_copy,
)
from livestage.feed.file_reader import MIN_IDENTIFYING_ROWS, FileReader, Position
from livestage.feed.notices import Notices
from livestage.feed.sources import Signature, Source, SourceChangedError, StaleCursorError
from livestage.protocol.errors import InvalidInputError

POLL_INTERVAL_S = 0.2
MAX_REMOVED_FILES = 1024
"""Positions of removed files that remain when a new file appears."""


class Entry(NamedTuple):
    """Consecutive rows of one file."""

    file_id: int
    start: Position
    rows: Rows

    def skip_rows(self, row_count: int) -> "Entry":
        return Entry(self.file_id, self.start.append_rows(self.rows[:row_count]), self.rows[row_count:])


class SourceReader:
    def __init__(
        self,
        source: Source,
        options: CsvOptions,
        select_columns: ColumnSelector,
        notices: Notices,
    ) -> None:
        self.source = source
        self.options = options
        self.select_columns = select_columns
        self.notices = notices
        self._should_follow = False
        self.positions: dict[int, Position] = {}
        self._file_ids: dict[str, int] = {}
        """Of the files that are not removed."""
        self._removed_ids: dict[int, None] = {}
        """Oldest first."""
        self._ids_by_first_row: dict[RowPrefix, set[int]] = {}
        self._updated_ids: set[int] = set()
        self._next_file_id = 0
        self._signatures: dict[str, Signature] = {}
        """From the last scan."""
        self._exhausted: dict[str, tuple[Signature, bool]] = {}
        """Files that have no more rows until their signature changes or they settle."""
        self._reader: FileReader | None = None
        """The last one used. Reopening is slow for a compressed file, and impossible for a pipe."""

    def set_positions(self, positions: Mapping[int, Position]) -> None:
        for file_id, position in positions.items():
            self._delete_position(file_id)
            self._next_file_id = max(self._next_file_id, file_id + 1)
            if position.prefix.row_count:
                self.positions[file_id] = position
                self._updated_ids.add(file_id)
                self._ids_by_first_row.setdefault(position.first_row, set()).add(file_id)
                if position.is_removed:
                    self._removed_ids[file_id] = None
                else:
                    self._file_ids[position.name] = file_id

    def get_present_ids(self) -> set[int]:
        return set(self._file_ids.values())

    def pop_updated_positions(self) -> dict[int, Position]:
        updated_ids, self._updated_ids = self._updated_ids, set()
        return {file_id: self.positions[file_id] for file_id in sorted(updated_ids)}

    def iterate_entries(self, should_follow: bool = False) -> Iterator[Entry | None]:
        """Yield the unread rows, and `None` each time that all files have been read to their ends."""
        self._should_follow = should_follow and self.source.is_seekable
        while True:
            for error in self.scan_files().values():
                raise error
            if not (self._signatures or self.positions or self._should_follow):
                raise InvalidInputError(f"directory {str(self.source.path)!r} has no .csv or .tsv file")
            try:
                for name in sorted(filter(self._may_have_rows, self._signatures), key=self._get_sort_key):
                    while entry := self.read_entry(name):
                        yield entry
            except StaleCursorError:
                continue
            except SourceChangedError:
                if self.source.list_files(self.notices).get(name) == self._signatures[name]:
                    raise
                continue  # The next scan decides whether the file was rotated or edited.
            yield None
            if not self._should_follow:
                return
            time.sleep(POLL_INTERVAL_S)

    def scan_files(self) -> dict[int, SourceChangedError]:
        """List the files, and return the error of each whose earlier rows have changed."""
        while True:
            self._signatures = self.source.list_files(self.notices)
            # A rotation after the listing raises one of these, or looks like an edit.
            with contextlib.suppress(FileNotFoundError, StaleCursorError):
                errors, inodes = self._match_files(), _get_inodes(self._signatures)
                if not errors or inodes == _get_inodes(self.source.list_files(self.notices)):
                    return errors

    def _match_files(self) -> dict[int, SourceChangedError]:
        self._exhausted = {name: item for name, item in self._exhausted.items() if name in self._signatures}
        if self.source.is_seekable:
            self._reader = None
        errors = {}
        for name, file_id in list(self._file_ids.items()):
            if name not in self._signatures:
                self._remove_file(file_id)
            elif self._signatures[name] != self.positions[file_id].signature:
                try:
                    self._reader = self._open_reader(name, self.positions[file_id])
                    self.set_positions({file_id: self._reader.position})
                except SourceChangedError as error:
                    errors[file_id] = error
        if not (errors and self.source.is_seekable):
            return errors
        rotated = self._find_rotated_files([*errors, *self._removed_ids])
        new_names = {position.name for position in rotated.values()}
        # A rotation deletes the oldest file, and gives its name to the next.
        replaced_ids = [
            file_id
            for file_id in errors.keys() - rotated.keys()
            for name in [self.positions[file_id].name]
            if name in new_names or (has_rotation_suffix(name) and self._has_other_first_row(file_id))
        ]
        errors = {i: error for i, error in errors.items() if i not in rotated and i not in replaced_ids}
        if not errors:
            for file_id in replaced_ids:
                self._remove_file(file_id)
            self.set_positions(rotated)
            self._exhausted.clear()
        return errors

    def remove_replaced_files(self) -> None:
        """Take each changed file that has another first row for a new one, and not for an edited one."""
        for file_id in self.scan_files():
            if self._has_other_first_row(file_id):
                self._remove_file(file_id)

    def list_names(self) -> list[str]:
        """Return the files of the last scan."""
        return sorted(self._signatures, key=self._get_sort_key)

    def read_entry(self, name: str) -> Entry | None:
        """Return the next rows of a file of the last scan, or `None` if it has none for now."""
        visit = self._describe_visit(name)
        try:
            entry = self._read_known_file(name) if name in self._file_ids else self._read_new_file(name)
        except FileNotFoundError:
            self.notices.report_once(f"{name} was removed or renamed before its end was read")
            return None
        if entry is None:
            self._exhausted[name] = visit
        return entry

    def peek_rows(self, name: str) -> Rows | None:
        """Return the first rows of a file of the last scan, if they are valid. They remain unread."""
        try:
            return self._open_reader(name).read_rows()
        except (InvalidInputError, FileNotFoundError, StaleCursorError):
            return None

    def _get_sort_key(self, name: str) -> tuple[str, float, str]:
        return get_sort_key(name, self._signatures[name].modification_time_ns)

    def _peek_first_row(self, name: str) -> RowPrefix:
        rows = self.peek_rows(name)
        return RowPrefix().append_rows(rows[:1]) if rows else RowPrefix()

    def _has_other_first_row(self, file_id: int) -> bool:
        position = self.positions[file_id]
        return self._peek_first_row(position.name) != position.first_row

    def _may_have_rows(self, name: str) -> bool:
        position = self.positions.get(self._file_ids.get(name, -1))
        if position and position.is_complete and position.signature == self._signatures[name]:
            return False
        return self._exhausted.get(name) != self._describe_visit(name)

    def _describe_visit(self, name: str) -> tuple[Signature, bool]:
        return self._signatures[name], not self._signatures[name].get_settle_delay_s()

    def _read_known_file(self, name: str) -> Entry | None:
        file_id = self._file_ids[name]
        if self._reader is None or self._reader.position is not self.positions[file_id]:
            self._reader = self._open_reader(name, self.positions[file_id])
        start = self._reader.position
        rows = self._reader.read_rows()
        self.set_positions({file_id: self._reader.position})
        if rows is None and not self._reader.position.is_complete:
            self._report_when_settled(name, "waiting for the rest of")
        return Entry(file_id, start, rows) if rows else None

    def _read_new_file(self, name: str) -> Entry | None:
        reader = self._reader = self._open_reader(name)
        start = reader.position
        if (rows := reader.read_rows()) is None:
            self._report_when_settled(name, "found no data rows in")
            return None
        candidates = {i: self.positions[i] for i in self._ids_by_first_row.get(reader.position.first_row, ())}
        for file_id, position in candidates.items():
            if position.is_removed and (continued := self._continue_file(name, position)):
                self._reader = continued
                self.set_positions({file_id: continued.position})
                return self._read_known_file(name)
        for position in (item for item in candidates.values() if may_be_copy(name, item.name)):
            if position.is_removed:
                if position.head == reader.position.head and position.head.row_count == MIN_IDENTIFYING_ROWS:
                    raise SourceChangedError(
                        f"{name} starts like {position.name}, but lacks some of its "
                        f"{position.prefix.row_count} rows that were fed earlier"
                    )
            # Compression and rotation write the copy before they delete or truncate the original.
            elif self._has_equal_start(position, rows):
                self.notices.report_once(
                    f"{name} is not read while {position.name} exists, of which it is a copy"
                )
                return None
        if rows.line_numbers[0] == 1:
            self._check_row_boundary(name)
        while len(self._removed_ids) > MAX_REMOVED_FILES:
            self._delete_position(next(iter(self._removed_ids)))
        file_id = self._next_file_id
        self.set_positions({file_id: reader.position})
        return Entry(file_id, start, rows)

    def _has_equal_start(self, position: Position, rows: Rows) -> bool:
        original = self.peek_rows(position.name)
        if original is None or RowPrefix().append_rows(original[:1]) != position.first_row:
            return True  # It changed after the scan. The next one reads both files again.
        row_count = min(len(original), len(rows))
        return RowPrefix().append_rows(original[:row_count]) == RowPrefix().append_rows(rows[:row_count])

    def _report_when_settled(self, name: str, description: str) -> None:
        if not self._should_follow or not self._signatures[name].get_settle_delay_s():
            self.notices.report_names(description, [name])

    def _find_rotated_files(self, file_ids: Iterable[int]) -> dict[int, Position]:
        """Return the new positions of files whose names now have other contents."""
        remaining, rotated = set(file_ids), {}
        names = [name for name in self.list_names() if self._file_ids.get(name) in {None, *remaining}]
        for name in names:
            for file_id in remaining & self._ids_by_first_row.get(self._peek_first_row(name), set()):
                if reader := self._continue_file(name, self.positions[file_id]):
                    rotated[file_id] = reader.position
                    remaining.remove(file_id)
                    break
        return rotated

    def _continue_file(self, name: str, position: Position) -> FileReader | None:
        """Return a reader if `name` is the file that was read up to `position`."""
        if not (
            position.prefix.row_count >= MIN_IDENTIFYING_ROWS
            or position.signature.modification_time_ns == self._signatures[name].modification_time_ns
            or may_be_copy(name, position.name)
        ):
            return None
        try:
            reader = self._open_reader(name, position)
        except SourceChangedError:
            return None
        self.notices.report_once(
            f"{name} continues after the {position.prefix.row_count} rows that were read from {position.name}"
        )
        return reader

    def _remove_file(self, file_id: int) -> None:
        position = self.positions[file_id]
        if not self.source.is_seekable:
            raise SourceChangedError(f"the source is {self.source.path}, but it was {position.name} earlier")
        offset = position.anchor.cursor.offset if position.anchor else 0
        if not position.is_complete and offset != position.signature.size:
            self.notices.report_once(f"{position.name} was removed or renamed before its end was read")
        self.set_positions({file_id: structs.replace(position, is_removed=True)})
        self._exhausted.clear()

    def _delete_position(self, file_id: int) -> None:
        if (position := self.positions.pop(file_id, None)) is None:
            return
        if self._file_ids.get(position.name) == file_id:
            del self._file_ids[position.name]
        self._removed_ids.pop(file_id, None)
        self._updated_ids.discard(file_id)
        self._ids_by_first_row[position.first_row].remove(file_id)
        if not self._ids_by_first_row[position.first_row]:
            del self._ids_by_first_row[position.first_row]

    def _open_reader(self, name: str, position: Position | None = None) -> FileReader:
        signature = self._signatures[name]
        start = Position(name, signature)
        if position is not None:
            # A modification that keeps the size is an edit, which the anchor's digest may not cover.
            is_edited = signature != position.signature and signature.size == position.signature.size
            start = structs.replace(position, name=name, signature=signature)
            start = start.invalidate_anchor() if is_edited else start

        def find_header() -> Header | None:
            return start.get_header() or self._find_earlier_header(name)

        def create_table_reader(name: str, state: TableReaderState | None) -> TableReader:
            # The indirection applies a later assignment of `select_columns` to open readers too.
            return TableReader(
                name, self.options, lambda *item: self.select_columns(*item), self.notices, state, find_header
            )

        return FileReader(self.source, start, create_table_reader, self.notices, lambda: self._should_follow)

    def _find_earlier_part(self, name: str) -> Position | None:
        """Return the rotated part of the same file that was written last before `name`."""
        stem, time_ns = get_unrotated_stem(name), self._signatures[name].modification_time_ns
        parts = [
            (part_time_ns <= time_ns, part_time_ns, file_id)
            for file_id, position in self.positions.items()
            if get_unrotated_stem(position.name) == stem and position.anchor
            for part_time_ns in [position.signature.modification_time_ns]
        ]
        return self.positions[max(parts)[-1]] if parts else None

    def _find_earlier_header(self, name: str) -> Header | None:
        earlier = self._find_earlier_part(name)
        return earlier.get_header() if earlier else None

    def _check_row_boundary(self, name: str) -> None:
        """Refuse a file without a header if its first line is the rest of the earlier part's last row."""
        earlier = self._find_earlier_part(name)
        if earlier is None or earlier.is_removed or earlier.anchor is None:
            return
        inode, cursor = earlier.signature.inode, earlier.anchor.cursor
        if any(
            item.is_end and item.data
            for item in self.source.read_extents(earlier.name, inode, cursor, lambda: False)
        ):
            raise InvalidInputError(
                f"{earlier.name} ends within a row, and {name} continues it. Move the first line of {name} "
                f"to the end of {earlier.name}, and let the writer flush whole lines"
            )


def _get_inodes(signatures: Mapping[str, Signature]) -> dict[str, int]:
    return {name: signature.inode for name, signature in signatures.items()}


def read_all_rows(
    source: Source, options: CsvOptions, select_columns: ColumnSelector, notices: Notices
) -> Iterator[Rows]:
    entries = SourceReader(source, options, select_columns, notices).iterate_entries()
    return (entry.rows for entry in entries if entry)
