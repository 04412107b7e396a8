"""Reads each row of a source once, while its files appear, grow, are rotated and are deleted."""

import contextlib
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import Rows
from livestage.feed.csv_reader.tables import ColumnSelector, ParserDecisions, TableReader, TableReaderState
from livestage.feed.file_identity import (
    INCOMPLETE_COPY_TIMEOUT_S,
    SCAN_ATTEMPT_COUNT,
    FileIdentifier,
    format_pattern,
)
from livestage.feed.file_names import get_sort_key, is_compressed
from livestage.feed.file_parts import FileParts
from livestage.feed.file_reader import FileReader, Position
from livestage.feed.file_status import Signature
from livestage.feed.notices import Notices
from livestage.feed.positions import PositionTable
from livestage.feed.sources import Source, StaleCursorError, get_settle_delay_s
from livestage.protocol.errors import InvalidInputError

POLL_INTERVAL_S = 0.2


class Entry(NamedTuple):
    """Consecutive rows of one file."""

    file_id: int
    start: Position
    rows: Rows

    def skip_rows(self, row_count: int) -> "Entry":
        return Entry(self.file_id, self.start.append_rows(self.rows[:row_count]), self.rows[row_count:])


class _EarlierPartsError(InvalidInputError):
    """A file without a header depends on these earlier parts, which have not been read to their ends."""

    def __init__(self, name: str, names: list[str]) -> None:
        super().__init__(f"{name} cannot be read before its earlier parts {names}")
        self.names = names


class _UnsettledPartError(Exception):
    """An earlier part is too short for its header to be decided before it has settled."""


class SourceReader:
    def __init__(
        self,
        source: Source,
        options: CsvOptions,
        select_columns: ColumnSelector,
        notices: Notices,
        requires_times: bool = False,
    ) -> None:
        self._requires_times = requires_times
        self.source = source
        self.options = options
        self.select_columns = select_columns
        self.notices = notices
        self.table = PositionTable()
        self.identifier = FileIdentifier(source, self.table, self._create_reader, notices)
        self.legacy_row_counts: dict[str, int] = {}
        """`Position.legacy_row_count` for the files of a read log of version 1, which has no positions."""
        self._parts = FileParts(self.identifier, self.table, options)
        self._exhausted: dict[str, tuple[Signature, bool, bool, int]] = {}
        """Files that have no more rows until the description of their visit changes."""
        self._visited_names: set[str] = set()
        """The files that were read to their ends since the last scan."""

    def iterate_entries(self, should_follow: bool = False) -> Iterator[Entry | None]:
        """Yield the unread rows, and `None` each time that all files have been read to their ends."""
        identifier, table = self.identifier, self.table
        identifier.should_follow = should_follow
        should_follow, error_count = should_follow and self.source.is_seekable, 0
        while True:
            self.resolve_scan_errors(identifier.scan_files())
            if not (identifier.signatures or table.positions or should_follow):
                raise InvalidInputError(f"directory {str(self.source.path)!r} has no .csv or .tsv file")
            self._exhausted = {
                name: self._exhausted[name] for name in identifier.signatures.keys() & self._exhausted
            }
            self._visited_names.clear()
            first_new_id, names = table.next_file_id, filter(self._may_have_rows, identifier.signatures)
            try:
                for name in sorted(names, key=self._get_sort_key):
                    for entry in self._iterate_file_entries(name):
                        error_count = 0
                        yield entry
            except StaleCursorError:
                continue
            except InvalidInputError:
                error_count += 1
                if error_count == SCAN_ATTEMPT_COUNT or not self.source.is_seekable:
                    raise
                continue  # The next scan decides whether a file was rotated or edited.
            error_count = 0
            table.evict_removed_positions(table.next_file_id - first_new_id)
            identifier.declarations = identifier.declarations.drop_single_files()
            yield None
            if not should_follow:
                return
            time.sleep(POLL_INTERVAL_S)

    def resolve_scan_errors(self, errors: dict[int, InvalidInputError]) -> None:
        """Raise one of `errors`, unless a followed directory gets the rotated copy of each file in time.

        `rsync` and logrotate's `renamecopy` give a name its next file before the earlier one reappears.
        """
        identifier, scan_counts = self.identifier, Counter[int]()
        while errors:
            for file_id, error in errors.items():
                if not (
                    identifier.should_follow
                    and self.source.is_directory
                    and scan_counts[file_id] * POLL_INTERVAL_S < INCOMPLETE_COPY_TIMEOUT_S
                    and identifier.may_be_rotating(file_id)
                ):
                    raise error
                scan_counts[file_id] += 1
                self.notices.report_names(
                    "waiting for the rotated copy of", [self.table.positions[file_id].name]
                )
            time.sleep(POLL_INTERVAL_S)
            errors = identifier.scan_files()

    def reparse_files(self) -> None:
        """Parse each file from its start, now or when it returns, and compare the rows that were read."""
        for file_id, position in list(self.table.positions.items()):
            self.table.set_positions(
                {file_id: structs.replace(position.invalidate_anchor(), is_complete=False)}
            )
        for attempt in range(1, SCAN_ATTEMPT_COUNT + 1):
            try:
                for file_id in sorted(self.table.get_present_ids()):
                    with contextlib.suppress(FileNotFoundError, StaleCursorError):
                        self.identifier.verify_rows(file_id)
                return
            except InvalidInputError:
                if attempt == SCAN_ATTEMPT_COUNT:
                    raise
                self.identifier.scan_files()

    def list_names(self) -> list[str]:
        """Return the files of the last scan."""
        return sorted(self.identifier.signatures, key=self._get_sort_key)

    def read_entry(self, name: str) -> Entry | None:
        """Return the next rows of a file of the last scan, or `None` if it has none for now."""
        visit = self._describe_visit(name)
        try:
            entry = self._read_known_file(name) if name in self.table.file_ids else self._read_new_file(name)
        except FileNotFoundError as error:
            if name not in self.source.list_files(self.notices):
                self.notices.report_once(f"{name} was removed or renamed before its end was read")
            raise StaleCursorError from error
        except _UnsettledPartError:
            return None
        except PermissionError as error:
            if name in self.table.file_ids or not (
                self.identifier.should_follow and self.source.is_directory
            ):
                raise
            # A change of mode keeps the signature, so the file is not recorded as exhausted.
            self.notices.report_once(f"{name} is not read until access is permitted: {error}")
            return None
        if entry is None:
            self._exhausted[name] = visit
        elif original_name := self._parts.find_original_name(name):
            entry = entry._replace(rows=replace(entry.rows, original_name=original_name))
        return entry

    def peek_rows(self, name: str) -> Rows | None:
        """Return the first rows of a file of the last scan, as legacy rows, if valid. They remain unread."""
        start = Position(name, self.identifier.signatures[name], legacy_row_count=sys.maxsize)
        try:
            return self._create_reader(start).read_rows()
        except (InvalidInputError, FileNotFoundError, StaleCursorError):
            return None

    def _iterate_file_entries(self, name: str) -> Iterator[Entry]:
        while True:
            try:
                while entry := self.read_entry(name):
                    yield entry
                self._visited_names.add(name)
                return
            except _EarlierPartsError as error:
                for earlier_name in error.names:
                    yield from self._iterate_file_entries(earlier_name)

    def _get_sort_key(self, name: str) -> tuple[str, float, str]:
        return get_sort_key(name, self._parts.get_writing_time_ns(name))

    def _may_have_rows(self, name: str) -> bool:
        position = self.table.get_position(name)
        if position and position.is_complete:
            return False
        return self._exhausted.get(name) != self._describe_visit(name)

    def _describe_visit(self, name: str) -> tuple[Signature, bool, bool, int]:
        """The identity of a file without a position also depends on the other files."""
        signature = self.identifier.signatures[name]
        is_overdue = min(signature.get_age_s(), signature.get_lifetime_s()) >= INCOMPLETE_COPY_TIMEOUT_S
        move_count = -1 if name in self.table.file_ids else self.identifier.move_count
        return signature, not get_settle_delay_s(signature), is_overdue, move_count

    def _read_known_file(self, name: str) -> Entry | None:
        file_id = self.table.file_ids[name]
        reader = self.identifier.verify_rows(file_id)
        start, rows = reader.position, reader.read_rows()
        self.table.set_positions({file_id: reader.position})
        if rows is None and not reader.position.is_complete:
            self._report_when_settled(name, "waiting for the rest of")
        return Entry(file_id, start, rows) if rows else None

    def _read_new_file(self, name: str) -> Entry | None:
        reader = self.identifier.open_new_reader(name, legacy_row_count=self.legacy_row_counts.get(name, 0))
        start = reader.position
        try:
            rows = reader.read_rows()
        except InvalidInputError:
            self._check_earlier_parts(name)
            raise
        if rows is None:
            if reader.has_invalid_end:
                self._check_earlier_parts(name)
            self._report_when_settled(name, "found no data rows in")
            return None
        if not self.identifier.identify_file(reader.position):
            return self._read_known_file(name) if name in self.table.file_ids else None
        if rows.line_numbers[0] == 1:
            self._check_earlier_parts(name)
        file_id = self.table.next_file_id
        self.table.set_positions({file_id: reader.position})
        return Entry(file_id, start, rows)

    def _check_earlier_parts(self, name: str) -> None:
        """Let a file without a header follow its earlier parts, and refuse it if it continues a row."""
        identifier, names = self.identifier, self._parts.list_earlier_names(name)
        if unread_names := [n for n in names if n not in self._visited_names and self._may_have_rows(n)]:
            raise _EarlierPartsError(name, unread_names)
        if identifier.should_follow and any(
            n not in self.table.file_ids and not (n in self._exhausted and self._exhausted[n][1])
            for n in names
        ):
            raise _UnsettledPartError
        earlier = self._parts.find_earlier_position(name)
        if earlier and earlier.has_partial_line and not identifier.declarations.is_new_by_name(name):
            raise InvalidInputError(
                f"{earlier.name} ends within a row, and {name} continues it. Move the first line of {name} "
                f"to the end of {earlier.name}, or delete it and pass --new-file {format_pattern(name)}. "
                "Let the writer flush whole lines"
            )

    def _is_last_line_complete(self, position: Position) -> bool:
        """Decide whether the unterminated last line of a settled file is a row."""
        name = position.name
        if self.identifier.should_follow and (position.has_partial_line or not is_compressed(name)):
            is_complete = False
        else:
            is_complete = not (self.source.has_writer(name) or self._parts.may_be_cut(position))
        if is_complete:
            self.notices.report_once(
                f"{name}: a last line without a terminator is read as a complete row. If the writer may have "
                "cut it, use --follow",
                "unterminated line",
            )
        else:
            self.notices.report_names("waiting for the rest of", [name])
            if self.identifier.should_follow and is_compressed(name):
                self.notices.report_once(
                    f"the last line of {name} has no terminator, so it is either a row or a cut one, and is "
                    "not fed. If it is a row, run the feed once without --follow"
                )
        return is_complete

    def _report_when_settled(self, name: str, description: str) -> None:
        if not self.identifier.should_follow or not get_settle_delay_s(self.identifier.signatures[name]):
            self.notices.report_names(description, [name])

    def _create_reader(self, start: Position, skip_count: int = 0) -> FileReader:
        def find_header() -> Header | None:
            position = start if start.anchor else self._parts.find_earlier_position(start.name)
            return position.get_header() if position else None

        def create_table_reader(
            name: str,
            state: TableReaderState | None,
            legacy_row_count: int,
            decisions: ParserDecisions,
            row_index: int,
        ) -> TableReader:
            # The indirection applies a later assignment of `select_columns` to open readers too.
            return TableReader(
                name,
                self.options,
                lambda *item: self.select_columns(*item),
                self.notices,
                state,
                find_header,
                legacy_row_count,
                self.table.header_histories.get,
                decisions,
                row_index,
                self._requires_times,
            )

        def is_following() -> bool:
            return self.identifier.should_follow and self.source.is_seekable

        return FileReader(
            self.source,
            start,
            create_table_reader,
            self.notices,
            is_following,
            self._is_last_line_complete,
            skip_count,
        )


def read_all_rows(
    source: Source,
    options: CsvOptions,
    select_columns: ColumnSelector,
    notices: Notices,
    requires_times: bool = False,
) -> Iterator[Rows]:
    """A fixed data set has all rows of its files, also those in which two exports overlap."""
    reader = SourceReader(source, options, select_columns, notices, requires_times)
    reader.identifier.may_files_overlap = True
    return (entry.rows for entry in reader.iterate_entries() if entry)
