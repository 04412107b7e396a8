"""Continues one file after the rows that were read from it earlier.

A position identifies those rows by their values. Its anchor lets a reader start near their end. If the bytes
before the anchor have changed, the reader parses the file from its start and compares the values, so a file
that was saved in another notation is still continued.
"""

from collections.abc import Callable, Iterator

from msgspec import Struct, structs

from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import RowPrefix, Rows
from livestage.feed.csv_reader.tables import TableReader, TableReaderState
from livestage.feed.notices import Notices
from livestage.feed.sources import Cursor, Signature, Source, SourceChangedError, StaleCursorError
from livestage.protocol.errors import InvalidInputError

MIN_IDENTIFYING_ROWS = 8
"""Separate files may have fewer equal rows than this by coincidence."""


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
    """Finds the file after it was renamed."""
    anchor: Anchor | None = None
    """At or before the end of `prefix`."""
    is_complete: bool = False
    """With `signature`, the file has no further row."""
    is_removed: bool = False
    head: RowPrefix = RowPrefix()
    """The first `MIN_IDENTIFYING_ROWS` rows, which identify a truncated or edited copy."""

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
        head = self.head.append_rows(rows[: max(0, MIN_IDENTIFYING_ROWS - self.prefix.row_count)])
        return structs.replace(self, prefix=self.prefix.append_rows(rows), first_row=first_row, head=head)


class FileReader:
    """Reads the rows that the file has after `start`. Raises `SourceChangedError` if it starts otherwise."""

    def __init__(
        self,
        source: Source,
        start: Position,
        create_table_reader: Callable[[str, TableReaderState | None], TableReader],
        notices: Notices,
        is_following: Callable[[], bool],
    ) -> None:
        self._source = source
        self._create_table_reader = create_table_reader
        self._notices = notices
        self._is_following = is_following
        self.position = structs.replace(start, is_complete=False, is_removed=False)
        """After the rows that `read_rows` has returned."""
        self._rows = self._iterate_rows(start.anchor)
        try:
            next(self._rows)
        except StaleCursorError:
            self.position = self.position.invalidate_anchor()
            self._rows = self._iterate_rows(None)
            next(self._rows)

    def read_rows(self) -> Rows | None:
        """Return `None` at the end of the available data. Raises `StaleCursorError`."""
        return next(self._rows, None)

    def _iterate_rows(self, anchor: Anchor | None) -> Iterator[Rows | None]:
        """Yield `None` as soon as the rows before `position` are verified, and then the later rows."""
        name, expected = self.position.name, self.position.prefix
        table = self._create_table_reader(name, anchor.reader_state if anchor else None)
        skipped, is_verified = anchor.prefix if anchor else RowPrefix(), False

        def is_following() -> bool:
            # The rows to verify may include an unterminated line that a run without --follow accepted.
            return is_verified and self._is_following()

        cursor = anchor.cursor if anchor else None
        for extent in self._source.read_extents(name, self.position.signature.inode, cursor, is_following):
            try:
                rows = table.read_rows(extent.data, extent.is_end)
            except InvalidInputError as error:
                table.check_unambiguous()
                has_partial_line = extent.data and self.position.prefix.row_count
                if not (extent.is_end and (has_partial_line or is_following())):
                    raise
                self._notices.report_once(f"the end of a file is not read until it is valid: {error}")
                break
            if not is_verified:
                if rows:
                    skip_count = expected.row_count - skipped.row_count
                    skipped, rows = skipped.append_rows(rows[:skip_count]), rows[skip_count:]
                if skipped.row_count < expected.row_count:
                    continue
                if skipped != expected:
                    raise SourceChangedError(
                        f"{name}: the first {expected.row_count} rows differ from those fed earlier"
                    )
                is_verified = True
                yield None
            position = self.position.append_rows(rows) if rows else self.position
            if extent.end is not None and (state := table.get_state()) is not None:
                position = structs.replace(position, anchor=Anchor(extent.end, state, position.prefix))
            self.position = structs.replace(position, is_complete=extent.is_end)
            if rows:
                yield rows
        table.check_unambiguous()
        if not is_verified:
            raise SourceChangedError(f"{name} has fewer than the {expected.row_count} rows fed earlier")
