"""Continues one file after the rows that were read from it earlier.

A position identifies those rows by their bytes and by their values. Its anchor lets a reader start near their
end. If the bytes before the anchor have changed, the reader parses the file from its start and compares the
values, so a file that was saved in another notation is still continued.
"""

from collections.abc import Callable, Iterator

from msgspec import Struct, structs

from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import RowPrefix, Rows
from livestage.feed.csv_reader.tables import ParserDecisions, TableReader, TableReaderState
from livestage.feed.file_content import ContentRecorder, FileContent, limit_chunks
from livestage.feed.file_names import get_unrotated_stem
from livestage.feed.file_status import Signature
from livestage.feed.notices import Notices
from livestage.feed.sources import Cursor, Extent, Source, SourceChangedError, StaleCursorError
from livestage.protocol.errors import InvalidInputError

HEAD_ROW_COUNT = 8
MAX_EARLIER_NAMES = 8


class Anchor(Struct, frozen=True, array_like=True):
    """A point at which parsing can start."""

    cursor: Cursor
    reader_state: TableReaderState
    prefix: RowPrefix


class Position(Struct, frozen=True, array_like=True):
    name: str
    signature: Signature
    """Of the file when `prefix` was last known to be its start."""
    prefix: RowPrefix = RowPrefix()
    first_row: RowPrefix = RowPrefix()
    """Finds the file in another notation, or without `content`."""
    anchor: Anchor | None = None
    """At or before the end of `prefix`."""
    is_complete: bool = False
    """With `signature`, the file has no further row."""
    is_removed: bool = False
    head: RowPrefix = RowPrefix()
    """The first `HEAD_ROW_COUNT` rows, which identify an incomplete copy without `content`."""
    content: FileContent | None = None
    """The bytes that were read, which include `prefix`. Before format version 4 they were not recorded."""
    earlier_names: tuple[str, ...] = ()
    """The first with each stem. A copy or a later part of the file may be named after any of them."""
    has_partial_line: bool = False
    """The file ends with an unterminated line that was not read."""
    legacy_row_count: int = 0
    """The first rows, which a read log of a version up to 4 counted. They keep its parsing rules."""
    decisions: ParserDecisions = ParserDecisions()

    def list_names(self) -> tuple[str, ...]:
        return (*self.earlier_names, self.name)

    def move_to(self, name: str, signature: Signature) -> "Position":
        names = self.earlier_names
        if name != self.name and get_unrotated_stem(self.name) not in map(get_unrotated_stem, names):
            names = (*names, self.name)[-MAX_EARLIER_NAMES:]
        is_complete = self.is_complete and signature == self.signature
        return structs.replace(
            self,
            name=name,
            signature=signature,
            earlier_names=names,
            is_complete=is_complete,
            is_removed=False,
        )

    def get_end(self) -> Cursor | None:
        """Return the cursor at the end of `content`, if the anchor is there."""
        cursor = self.anchor.cursor if self.anchor else None
        return cursor if cursor and self.content and cursor.offset == self.content.size else None

    def is_repetitive(self) -> bool:
        return self.content is not None and self.content.is_repetitive()

    def get_header(self) -> Header | None:
        records = self.anchor.reader_state.records if self.anchor else None
        return records.header if records else None

    def invalidate_anchor(self) -> "Position":
        """Make the next reader start at offset 0. The header stays, since the file itself may have none."""
        return structs.replace(
            self, anchor=self.anchor and structs.replace(self.anchor, cursor=Cursor(0, b""))
        )

    def append_rows(self, rows: Rows) -> "Position":
        first_row = self.first_row if self.prefix.row_count else RowPrefix().append_rows(rows[:1])
        head = self.head.append_rows(rows[: max(0, HEAD_ROW_COUNT - self.prefix.row_count)])
        return structs.replace(self, prefix=self.prefix.append_rows(rows), first_row=first_row, head=head)


class _LastLineNeededError(Exception):
    """The terminated lines have fewer rows than were read earlier."""


class FileReader:
    """Reads the rows that the file has after `start`. Raises `SourceChangedError` if it starts otherwise.

    `is_last_line_complete` decides whether an unterminated last line is a row. With `skip_count`, `start` is
    the start of the file, and up to that many rows are skipped whatever their values.
    """

    def __init__(
        self,
        source: Source,
        start: Position,
        create_table_reader: Callable[[str, TableReaderState | None, int, ParserDecisions, int], TableReader],
        notices: Notices,
        is_following: Callable[[], bool],
        is_last_line_complete: Callable[[Position], bool],
        skip_count: int = 0,
    ) -> None:
        self._is_last_line_complete = is_last_line_complete
        self._skip_count = skip_count
        self.has_invalid_end = False
        """The end of the file was left unread, because its writer may still make it valid."""
        self.has_reached_end = False
        """The source has reported the file's end, which an incomplete compressed file lacks."""
        self._source = source
        self._create_table_reader = create_table_reader
        self._notices = notices
        self._is_following = is_following
        self.position = structs.replace(start, is_complete=False, is_removed=False)
        """After the rows that `read_rows` has returned."""
        try:
            self._verify_rows(start.anchor)
        except StaleCursorError:
            self.position = self.position.invalidate_anchor()
            self._verify_rows(None)

    def read_rows(self) -> Rows | None:
        """Return `None` at the end of the available data. Raises `StaleCursorError`."""
        return next(self._rows, None)

    def _verify_rows(self, anchor: Anchor | None) -> None:
        """The rows to verify may include an unterminated line that an earlier run accepted."""
        start = self.position
        try:
            self._rows = self._iterate_rows(anchor, should_verify_last_line=not self._source.is_seekable)
            next(self._rows)
        except _LastLineNeededError:
            self.position = start
            self._rows = self._iterate_rows(anchor, should_verify_last_line=True)
            next(self._rows)

    def _iterate_rows(self, anchor: Anchor | None, should_verify_last_line: bool) -> Iterator[Rows | None]:
        """Yield `None` as soon as the rows before `position` are verified, and then the later rows."""
        name, expected = self.position.name, self.position.prefix
        expected_count = self._skip_count or expected.row_count
        skipped, is_verified = anchor.prefix if anchor else RowPrefix(), False
        legacy_row_count = max(0, self.position.legacy_row_count - skipped.row_count)
        state, decisions = anchor.reader_state if anchor else None, self.position.decisions
        # Rows that were made unread again are decided anew.
        decisions = decisions._replace(
            undecided_row_count=min(decisions.undecided_row_count, expected.row_count)
        )
        table = self._create_table_reader(name, state, legacy_row_count, decisions, skipped.row_count)

        def is_following() -> bool:
            return (is_verified or self._skip_count > 0) and self._is_following()

        cursor, recorder = anchor.cursor if anchor else None, None
        for extent in self._source.read_extents(name, self.position.signature.inode, cursor, is_following):
            if extent.is_idle:
                table.check_unambiguous()
                continue
            self.has_reached_end = extent.is_end
            recorder = recorder or self._create_recorder(anchor)
            is_line_omitted = extent.is_partial_line or (
                extent.is_end
                and bool(extent.data)
                and (is_verified or not should_verify_last_line)
                and not self._is_last_line_complete(self.position)
            )
            if is_line_omitted and (is_verified or extent.is_partial_line):
                self.position = structs.replace(self.position, has_partial_line=True)
                break
            if is_line_omitted:  # The header of a short file is decided only at its end.
                extent = Extent(b"", None, is_end=True)
            try:
                rows = table.read_rows(extent.data, extent.is_end)
            except InvalidInputError as error:
                table.check_unambiguous()
                has_partial_line = bool(extent.data) and self.position.prefix.row_count > 0
                if not (extent.is_end and (has_partial_line or is_following())):
                    raise
                self._notices.report_once(f"the end of a file is not read until it is valid: {error}")
                self.has_invalid_end = True
                self.position = structs.replace(self.position, has_partial_line=bool(extent.data))
                break
            recorder.append_data(extent.data)
            parts = [part for part in (table.pop_legacy_rows(), rows) if part]
            if parts:
                recorder.start_sample(int(parts[0].line_numbers[0]))
            elif table.ambiguity and not self._source.is_seekable:
                self._notices.report_once(f"waiting for a row that decides the notation: {table.ambiguity}")
            if self._source.is_seekable:
                self.position = structs.replace(self.position, content=recorder.content)
            for rows in parts or (None,):
                is_last_part = not parts or rows is parts[-1]
                if not is_verified:
                    if rows:
                        skip_count = expected_count - skipped.row_count
                        skipped_rows, rows = rows[:skip_count], rows[skip_count:]
                        skipped = skipped.append_rows(skipped_rows)
                        if self._skip_count:
                            self.position = self.position.append_rows(skipped_rows)
                    if skipped.row_count < expected_count:
                        if is_last_part and is_line_omitted and expected.row_count:
                            raise _LastLineNeededError
                        continue
                    if skipped != self.position.prefix:
                        raise SourceChangedError(
                            f"{name}: the first {expected.row_count} rows differ from those fed earlier"
                        )
                    is_verified = True
                    yield None
                position = self.position.append_rows(rows) if rows else self.position
                if is_last_part and extent.end is not None and (state := table.get_state()) is not None:
                    position = structs.replace(position, anchor=Anchor(extent.end, state, position.prefix))
                has_partial_line = is_line_omitted or (
                    position.has_partial_line and not (extent.data or extent.is_end)
                )
                self.position = structs.replace(
                    position,
                    is_complete=is_last_part and extent.is_end and not is_line_omitted,
                    has_partial_line=has_partial_line,
                    decisions=table.decisions,
                )
                if rows:
                    yield rows
        table.check_unambiguous()
        if not is_verified:
            if expected.row_count:
                raise SourceChangedError(f"{name} has fewer than the {expected.row_count} rows fed earlier")
            yield None

    def _create_recorder(self, anchor: Anchor | None) -> ContentRecorder:
        position, header = self.position, self.position.get_header()
        if anchor is None or header is None:
            return ContentRecorder()
        if position.content is not None:
            return ContentRecorder(position.content, anchor.cursor.offset)
        recorder = ContentRecorder()
        chunks = self._source.iterate_bytes(
            position.name, position.signature.inode, should_keep_partial_chunk=True
        )
        for chunk in limit_chunks(chunks, anchor.cursor.offset):
            recorder.append_data(chunk)
        if recorder.content.size < anchor.cursor.offset:
            raise StaleCursorError
        recorder.start_sample(header.sample[0].line_number)
        return recorder
