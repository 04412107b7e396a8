"""Converts CSV records to typed rows."""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct, structs

from livestage.feed.csv_reader import numbers, times
from livestage.feed.csv_reader.cells import (
    AmbiguousCellError,
    CellError,
    CellParser,
    Column,
    ColumnKind,
    FloatArray,
    is_missing,
)
from livestage.feed.csv_reader.options import (
    CsvOptions,
    DateOrder,
    DecimalMark,
    normalize_name,
    normalize_percent_name,
)
from livestage.feed.csv_reader.records import Header, HeaderFinder, Record, RecordReader, RecordReaderState
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.csv_reader.time_ambiguity import MIDNIGHT, detect_other_clock
from livestage.feed.csv_reader.units import describe_header_unit
from livestage.feed.csv_reader.zones import are_regions
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError

MAX_AMBIGUOUS_RECORDS = 500_000
"""Records that are held back while waiting for a cell that decides their notation."""

COMMENT_NAME = re.compile(r"(.*_)?(note|comment|remark|description|annotation)s?")

ColumnSelector = Callable[[str, Header], list[Column]]
"""Returns the columns to read, given a file's name and header."""


def infer_columns(header: Header) -> list[Column]:
    """Return the named columns, with the kinds of their first cells."""
    return [
        Column(name, infer_kind(name, get_sample_cells(header, index), times.is_date), (index,))
        for index, name in enumerate(header.names)
        if name
    ]


def infer_kind(name: str, sample: Sequence[str], is_date: Callable[[str], bool]) -> ColumnKind:
    is_compact_date = times.TIME_NAME.fullmatch(name) and any(map(times.COMPACT_DATE.fullmatch, sample))
    if is_compact_date or any(map(is_date, sample)):
        return ColumnKind.TIME
    if (any(map(numbers.is_number, sample)) or not sample) and not COMMENT_NAME.fullmatch(name):
        return ColumnKind.NUMBER
    return ColumnKind.TEXT


def get_sample_cells(header: Header, index: int) -> list[str]:
    return [cell for cell in header.list_sample_cells(index) if not is_missing(cell)]


def find_column(columns: Sequence[Column], name: str, option: str) -> Column:
    by_name = {column.name: column for column in columns}
    if column := by_name.get(normalize_percent_name(name)) or by_name.get(normalize_name(name)):
        return column
    raise InvalidInputError(
        f"{option} is {name!r}, but the columns are {[column.name for column in columns]}"
    )


class TableReaderState(Struct, frozen=True, array_like=True):
    """What a reader has learned from the start of a file."""

    records: RecordReaderState | None
    decimal_marks: list[DecimalMark]
    date_orders: list[DateOrder]
    base_units: dict[str, str]
    has_ranges: dict[str, bool] = {}
    """By time column: whether `-05:00` is the end of a time range, or else a UTC offset."""
    first_date: str = ""
    has_other_clock: bool | None = None
    """The result of `detect_other_clock` for the column with `clock_indices`."""


class ParserDecisions(NamedTuple):
    """What depended on the rows that a file had at its first reads. Each later parse repeats it."""

    sample_count: int | None = None
    sql_clock_indices: tuple[int, ...] = ()
    """See `Header.sql_clock_indices`."""
    undecided_row_count: int = 0
    """The first rows, which were read before `has_other_clock` was known."""
    is_other_clock_assumed: bool = False
    """What applies to those rows."""


class HeaderHistory(NamedTuple):
    """What the files with equal titles have shown."""

    last_header: Header
    sql_clock_indices: tuple[int, ...]
    has_other_clock: bool
    has_clock_columns: bool
    """The file of `last_header` was read with `Column.clock_indices`."""
    varying_indices: frozenset[int] = frozenset()
    """The columns in which the files' samples have shown different cells."""


class TableReader:
    """Reads one file, from its start or from where `state` was taken."""

    def __init__(
        self,
        source_name: str,
        options: CsvOptions,
        select_columns: ColumnSelector,
        notices: Notices,
        state: TableReaderState | None = None,
        find_earlier_header: HeaderFinder = lambda: None,
        legacy_row_count: int = 0,
        find_history: Callable[[tuple[str, ...]], HeaderHistory | None] = lambda _: None,
        decisions: ParserDecisions | None = None,
        row_index: int = 0,
        requires_times: bool = False,
    ) -> None:
        """The next `legacy_row_count` rows are parsed with `Header.is_legacy`.

        `find_history` takes the titles. `row_index` is that of the next row in the file.
        `requires_times` is that of `SummaryFinder`.
        """
        self._find_history = find_history
        self.decisions = decisions or ParserDecisions()
        self._row_index = row_index
        self._legacy_row_count = legacy_row_count
        self._source_name = source_name
        self._options = options
        self._select_columns = select_columns
        self._notices = notices
        self._state = state or TableReaderState(
            None,
            [options.decimal_mark] if options.decimal_mark else list(DecimalMark),
            [options.date_order] if options.date_order else list(DateOrder),
            {},
        )
        self._record_reader = RecordReader(
            source_name,
            options,
            notices,
            self._state.records,
            find_earlier_header,
            legacy_row_count,
            self.decisions.sample_count,
            requires_times,
        )
        self._records: list[Record] = []
        self._legacy_rows: Rows | None = None
        self.ambiguity: InvalidInputError | None = None
        """Why rows are held back."""

    def read_rows(self, data: bytes, is_end: bool = False) -> Rows | None:
        """Return the rows that `data` completes, or `None` if there are none or they are still ambiguous."""
        self._records += self._record_reader.read_records(data, is_end)
        header = self._record_reader.header
        if header is None or not self._records:
            return None
        has_legacy_rows, parts = self._legacy_row_count > 0, self._convert_records(header)
        if is_end or len(self._records) > MAX_AMBIGUOUS_RECORDS:
            self.check_unambiguous()
        if parts and has_legacy_rows:
            self._legacy_rows = parts.pop(0)
        return parts[0] if parts else None

    def pop_legacy_rows(self) -> Rows | None:
        """Return the legacy rows of the last `read_rows`, which precede its result."""
        rows, self._legacy_rows = self._legacy_rows, None
        return rows

    def check_unambiguous(self) -> None:
        """Raise `InvalidInputError` if rows are held back. Call it when no more data is available."""
        if self.ambiguity is not None:
            raise self.ambiguity

    def get_state(self) -> TableReaderState | None:
        """Return `None` while the header is unknown or rows are held back."""
        records, state = self._record_reader.get_state(), self._state
        if records is None or self._records:
            return None
        return structs.replace(state, records=records)

    def _convert_records(self, header: Header) -> list[Rows]:
        count = self._legacy_row_count
        records = {True: self._records[:count], False: self._records[count:]}
        if self.decisions.sample_count is None and not (self._row_index or count):
            if history := self._find_history(tuple(header.titles)):
                self.decisions = self.decisions._replace(sql_clock_indices=history.sql_clock_indices)
            header = structs.replace(header, first_records=self._records)
        header = structs.replace(header, sql_clock_indices=self.decisions.sql_clock_indices)
        parts = [
            (part, self._select_cells(header, part, is_legacy)) for is_legacy, part in records.items() if part
        ]
        cells = {column: texts for _, part_cells in parts for column, texts in part_cells.items()}
        if ambiguity := self._find_ambiguous_region(header, cells):
            self.ambiguity = ambiguity
            return []
        try:
            values = self._parse_cells(header, cells)
        except CellError as error:
            record = records[error.column.is_legacy][cells[error.column].index(error.cell)]
            located = InvalidInputError(
                f"{self._source_name}, line {record.line_number}, "
                f"column {error.column.name!r}: {error.cell[:80]!r} {error}"
            )
            if not isinstance(error, AmbiguousCellError):
                raise located from error
            self.ambiguity = located
            return []
        self._legacy_row_count -= len(records[True])
        self._row_index += len(self._records)
        self.decisions = self.decisions._replace(sample_count=len(header.sample))
        if self._state.first_date and self._state.has_other_clock is None:
            self.decisions = self.decisions._replace(undecided_row_count=self._row_index)
        self._records, self.ambiguity = [], None
        return [self._create_rows(header, part, part_cells, values) for part, part_cells in parts]

    def _select_cells(
        self, header: Header, records: list[Record], is_legacy: bool
    ) -> dict[Column, Sequence[str]]:
        try:
            columns = self._select_columns(self._source_name, structs.replace(header, is_legacy=is_legacy))
        except InvalidInputError as error:
            raise InvalidInputError(f"{self._source_name}: {error}") from error
        fields = list(zip(*(record.cells for record in records), strict=True))
        self._report_unnamed_columns(header, columns, fields)
        for column in columns:
            if column.has_sql_dates and not self.decisions.sql_clock_indices:
                if not self._accept_sql_dates(header, column):
                    return self._select_cells(structs.replace(header, first_records=[]), records, is_legacy)
                self.decisions = self.decisions._replace(sql_clock_indices=column.clock_indices)
            if column.clock_indices:
                marks = self._mark_other_clocks(header, column, fields)
                for index in column.clock_indices:
                    fields[index] = tuple(
                        "" if is_other else cell for is_other, cell in zip(marks, fields[index], strict=True)
                    )
        return {
            replace(column, is_legacy=is_legacy): _join_fields(column, fields.__getitem__)
            for column in columns
        }

    def _accept_sql_dates(self, header: Header, column: Column) -> bool:
        """Return whether SQL dates agree with the times that the preceding file has got.

        If not, earlier files with several dates decide. With one date, raise `InvalidInputError`.
        """
        if (history := self._find_history(tuple(header.titles))) is None or history.has_clock_columns:
            return True
        get_cells, name = history.last_header.list_sample_cells, header.names[column.clock_indices[0]]
        if all(map(MIDNIGHT.search, get_cells(column.indices[0]))) and any(
            cell.strip("0:") for index in column.clock_indices for cell in get_cells(index)
        ):
            if column.indices[0] in history.varying_indices:
                return False
            raise InvalidInputError(
                f"{self._source_name}: column {name!r} has the clock time of column {column.name!r}, but an "
                "earlier file had too few polls to show that, and was read without it. Remove that file, or "
                "rename the columns to `date` and `start_time` or `hour`. A feed then needs a new --producer"
            )
        return True

    def _find_ambiguous_region(self, header: Header, columns: Iterable[Column]) -> InvalidInputError | None:
        index = next((c.region_index for c in columns if c.region_index is not None), None)
        if index is None or (line_number := self._records[0].line_number) > header.sample[0].line_number:
            return None
        cells = [*header.list_sample_cells(index), *(record.cells[index] for record in self._records)]
        name, codes = header.names[index], [cell for cell in dict.fromkeys(cells) if not is_missing(cell)]
        if are_regions(codes):
            return None
        return InvalidInputError(
            f"{self._source_name}, line {line_number}, column {name!r}: {codes[0]!r} is either a time zone "
            "or a region. For a time zone, pass its name, as in --ambiguous-zone America/Chicago. For a "
            f"region, add --id-column {name} to the other ids, or feed with --text-column {name}"
        )

    def _mark_other_clocks(
        self, header: Header, column: Column, fields: Sequence[Sequence[str]]
    ) -> list[bool]:
        """Return for each row whether its date is a timestamp, to which `clock_indices` do not apply."""
        indices = column.indices[0], column.clock_indices[0]
        dates, clocks = (fields[index] for index in indices)
        start = self._row_index + self._legacy_row_count
        if (result := self._state.has_other_clock) is None:
            first_date = self._state.first_date or dates[0]
            result = detect_other_clock(first_date, dates, clocks)
            self._state = structs.replace(self._state, first_date=first_date, has_other_clock=result)
        if result is None and not self.decisions.undecided_row_count:
            history = self._find_history(tuple(header.titles))
            is_assumed = history is not None and (
                history.has_other_clock
                or detect_other_clock(dates[0], *map(history.last_header.list_sample_cells, indices)) is True
            )
            self.decisions = self.decisions._replace(is_other_clock_assumed=is_assumed)
            if not (is_assumed or column.has_sql_dates) and clocks[0].strip("0:"):
                message = (
                    f"{dates[0]!r} takes its clock time from column {header.names[indices[1]]!r}. If column "
                    f"{column.name!r} has complete times, rename it to `time`"
                )
                self._notices.report_once(f"{self._source_name}: {message}", ("clock", column.name))
        assumed_count = min(len(dates), max(0, self.decisions.undecided_row_count - start))
        is_assumed = self.decisions.is_other_clock_assumed
        is_other = is_assumed if result is None else result
        return [is_assumed] * assumed_count + [is_other] * (len(dates) - assumed_count)

    def _create_rows(
        self,
        header: Header,
        records: list[Record],
        cells: dict[Column, Sequence[str]],
        values: dict[Column, FloatArray],
    ) -> Rows:
        line_numbers = np.array([record.line_number for record in records], np.int64)
        arrays: dict[str, Any] = {
            column.name: values[column].astype(column.kind.value)
            if column in values
            else np.array(cells[column], object)
            for column in cells
        }
        base_units, unit_cells = self._state.base_units, dict(enumerate(header.units))
        units = {
            name: base_units[name] or describe_header_unit(header.titles[index], unit_cells.get(index, ""))
            for index, name in enumerate(header.names)
            if name in base_units
        }
        return Rows(self._source_name, line_numbers, arrays, {c.name: c.role for c in cells}, units)

    def _parse_cells(self, header: Header, cells: dict[Column, Sequence[str]]) -> dict[Column, FloatArray]:
        state = self._state
        # A program that writes decimal commas and groups digits with points does not delimit with commas.
        can_group_with_point = self._options.decimal_mark is not None or header.delimiter != ","
        number = numbers.NumberConverter(can_group_with_point, state.base_units, self._report_word)
        time = times.TimeConverter(
            header.titles,
            self._options,
            state.has_ranges,
            lambda c: _join_fields(c, header.list_sample_cells),
        )
        number_parser = CellParser(
            state.decimal_marks, number.convert_cells, number.convert_integers, numbers.AMBIGUITY_REASON
        )
        time_parser = CellParser(
            state.date_orders, time.convert_cells, time.convert_iso_times, times.AMBIGUITY_REASON
        )
        values = number_parser.parse_columns({c: cells[c] for c in cells if c.kind is ColumnKind.NUMBER})
        values |= time_parser.parse_columns({c: cells[c] for c in cells if c.kind is ColumnKind.TIME})
        self._state = structs.replace(
            state,
            records=None,
            decimal_marks=number_parser.notations,
            date_orders=time_parser.notations,
            base_units=number.base_units,
            has_ranges=time.has_ranges,
        )
        return values

    def _report_word(self, column: Column, cell: str) -> None:
        if not column.name.startswith(AUXILIARY_PREFIX):
            self._notices.report_once(
                f"{self._source_name}: column {column.name!r} has text such as {cell[:80]!r}, "
                "and only its numbers are used",
                ("text", column.name),
            )

    def _report_unnamed_columns(
        self, header: Header, columns: Sequence[Column], fields: Sequence[Sequence[str]]
    ) -> None:
        used_indices = {index for column in columns for index in column.indices}
        for index, name in enumerate(header.names):
            if not name and index not in used_indices and any(fields[index]):
                message = f"column {index + 1} has no name, and is not used"
                self._notices.report_once(f"{self._source_name}: {message}", message)


def _join_fields(column: Column, get_field: Callable[[int], Sequence[str]]) -> Sequence[str]:
    fields, join_cells = list(map(get_field, column.indices)), column.join_cells or " ".join
    if len(fields) == 1 and column.join_cells is None:
        return fields[0]
    return [join_cells(cells).strip() for cells in zip(*fields, strict=False)]
