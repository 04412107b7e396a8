"""What the file source and the pipe source share: the options, and a schema that grows with new headers."""

import contextlib
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.files.access import ListedFile
from livestage.feed.files.identity import Declarations
from livestage.feed.files.names import get_record_format
from livestage.feed.notices import Notices
from livestage.feed.proposer.notations import check_notation
from livestage.feed.proposer.proposal import SeriesProposer, propose_schema
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES, LayoutSample, SampleFile, SampleTable
from livestage.feed.rows import RejectedRow
from livestage.feed.schema import SampleTooSmallError, Schema, SchemaError, format_setting
from livestage.feed.source import Lag


class ReadOptions(NamedTuple):
    propose_series: SeriesProposer | None = None
    """`None` for a model that takes rows."""
    should_follow: bool = False
    declarations: Declarations = Declarations()
    is_schema_proposed: bool = False
    """Only a new header extends the schema."""
    is_stream: bool = False
    """The rows are submitted as they are read, so each file is synced first."""
    on_rejected: Callable[[list[RejectedRow]], None] | None = None
    earlier_columns: Collection[str] = ()
    """Those that earlier runs had keys for."""

    def is_strict(self) -> bool:
        """Whether a row that is read twice would be submitted twice, against the feed's promise."""
        return self.is_stream and self.propose_series is None


class CsvInput:
    has_concurrent_partitions = False

    def __init__(self, name: str, schema: Schema, notices: Notices, options: ReadOptions) -> None:
        self.name = name
        self.schema = schema
        self.notices = notices
        self.options = options
        self.is_schema_proposed = options.is_schema_proposed
        self.is_scan_complete = True
        self.is_fed_earlier: Callable[[ListedFile, Collection[str]], bool] = lambda *_: False
        self.before_proposal: Callable[[Sequence[SampleFile]], None] = lambda _: None
        """It may set keys of `schema`."""

    def get_lag(self) -> Lag | None:
        """Return `None` if it is unknown. Another thread may call it."""
        return None

    def extend_schema(self, files: Sequence[SampleFile], can_wait: bool) -> bool:
        """Return `False` if the schema needs more rows, and `can_wait`."""
        try:
            self.before_proposal(files)
            self.schema = propose_schema(
                files, self.schema, self.notices, self.options.propose_series, self.options.earlier_columns
            )
        except SampleTooSmallError as error:
            if not can_wait:
                raise
            self.notices.report_once(f"waiting for more rows: {error}", (SampleTooSmallError, error.settings))
            return False
        self.is_schema_proposed = True
        return True

    def check_notation(self, name: str, data: bytes, header: tuple[str, ...] | None = None) -> bool:
        """Return whether later rows of the file need no check."""
        file, tables = SampleFile(name, lambda size: data[:size]), []
        with contextlib.suppress(SchemaError):  # Reading the rows reports it.
            tables = list(self.create_reader(name, True, header).split_tables(data, is_end=False))
        samples = (LayoutSample(t.layout, self.schema.missing, [SampleTable(file, t, "")]) for t in tables)
        return {check_notation(s, self.schema) for s in samples} == {True} or len(data) >= MAX_SAMPLE_BYTES

    def is_last_line_sampled(self) -> bool:
        """Whether a file's last line is in the schema's sample even without a terminator."""
        return not self.options.should_follow or self.schema.has_final_terminator is False

    def report_partial_line(self, description: str, name: str) -> None:
        """No reader can tell a complete line without a terminator from a cut one, so a key decides."""
        if self.schema.has_final_terminator is None and not get_record_format(name):
            waiting, reading = (format_setting("has_final_terminator", value) for value in (True, False))
            self.notices.report_once(
                f"add `{reading}` to the --schema file if complete files lack the last terminator, or "
                f"`{waiting}` if a line without one is always incomplete"
            )
        self.notices.report_names(description, [name])

    def create_reader(
        self, name: str, is_quiet: bool, header: tuple[str, ...] | None = None, schema: Schema | None = None
    ) -> CsvReader:
        """A quiet reader only identifies its file, and reports nothing."""
        notices = Notices(lambda _: None) if is_quiet else self.notices
        on_rejected = None if is_quiet else self.options.on_rejected
        has_records = get_record_format(name) is not None
        return CsvReader(name, schema or self.schema, notices, on_rejected, header, has_records=has_records)
