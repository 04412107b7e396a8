"""Splits a CSV byte stream into a header and records. The result does not depend on how it was chunked."""

import codecs
import csv
import io
import itertools
import re
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import Struct, structs

from livestage.feed.csv_reader import influx
from livestage.feed.csv_reader.cells import is_missing
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.options import CsvOptions, normalize_name, normalize_percent_name
from livestage.feed.csv_reader.preamble import (
    are_units_of,
    find_earlier_table,
    is_empty_export,
    is_statistic_row,
)
from livestage.feed.csv_reader.summaries import SUMMARY_LABEL, RowHistory, SummaryFinder, is_row_count
from livestage.feed.csv_reader.times import is_date
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError

DELIMITERS = "\t;|,"
"""In order of preference. A comma comes last because it also occurs in numbers and names."""
SAMPLE_RECORD_COUNT = 3
"""The data records that must follow a line before it is accepted as the header."""
MAX_PREAMBLE_LINES = 100
MAX_RECORD_CHARACTERS = 1 << 20
MAX_PREAMBLE_CHARACTERS = 1 << 21
"""The header and its sample records count too."""
_QUANTITY = re.compile(r"[-+]?\d[\d.,:]* ?\D{1,8}|\d+:[\d:.]+|true|false", re.IGNORECASE)
"""A cell that a unit can describe although it is no plain number, such as `35%` or `10:05`."""
_COMMENT_PREFIXES = ("```", "# ")


class Record(NamedTuple):
    line_number: int
    cells: list[str]


class Header(Struct, frozen=True, array_like=True):
    delimiter: str
    titles: list[str]
    """As in the file."""
    names: list[str]
    """Normalized. An unnamed column has the empty name."""
    sample: list[Record]
    """The first data records."""
    units: list[str] = []
    """The row below the titles, if it is one of units."""
    ungrouped_indices: list[int] = []
    """The columns that the annotations of an InfluxDB export show to be no tags."""
    is_legacy: bool = False
    """Selects the parsing rules of read log versions up to 4, whose checksums cover the parsed values."""
    sql_clock_indices: tuple[int, ...] = ()
    """The columns that are known to have the clock time of dates with `00:00:00`."""
    first_records: list[Record] = []
    """Those of the first read, while they decide `sql_clock_indices`. They are never stored."""

    def list_sample_cells(self, index: int) -> list[str]:
        return [record.cells[index] for record in self.sample if index < len(record.cells)]


HeaderFinder = Callable[[], Header | None]
"""Returns the header of the file that this one continues, if there is such a file."""


class RecordReaderState(Struct, frozen=True, array_like=True):
    header: Header
    block_titles: list[str] | None
    decoder_state: tuple[bytes, int]
    consumed_line_count: int
    lines: list[str]
    partial_line: str
    previous_cells: list[str] = []
    row_history: RowHistory = RowHistory(has_optional_text=True)
    """The default applies to the state of an earlier release, whose rows are unknown."""


class RecordReader:
    """Skips titles, units, empty rows, comments, repeated headers and totals, and refuses ragged rows."""

    def __init__(
        self,
        source_name: str,
        options: CsvOptions,
        notices: Notices,
        state: RecordReaderState | None,
        find_earlier_header: HeaderFinder,
        legacy_row_count: int = 0,
        max_sample_count: int | None = None,
        requires_times: bool = False,
    ) -> None:
        self._requires_times = requires_times
        self._max_sample_count = max_sample_count
        self._legacy_row_count = legacy_row_count
        self._find_earlier_header = find_earlier_header
        self.header: Header | None = None
        self._source_name = source_name
        self._options = options
        self._notices = notices
        self._block_titles: list[str] | None = None
        """The header of the current block of an InfluxDB export, if it is not the first."""
        text_decoder = codecs.getincrementaldecoder(options.encoding)()
        self._decoder = io.IncrementalNewlineDecoder(text_decoder, translate=True)
        self._lines: list[str] = []
        """Complete lines that are not part of a returned record yet."""
        self._partial_line = ""
        self._consumed_line_count = 0
        self._searched_line_count = 0
        self._first_line_numbers: dict[tuple[str, int], int] = {}
        """By a record's delimiter and line number: the first of the possible comments directly above it."""
        self._was_last_line_unterminated = False
        self._previous_cells = state.previous_cells if state else []
        """Of the last data record."""
        self._row_history = state.row_history if state else RowHistory()
        if state is not None:
            self.header, self._block_titles = state.header, state.block_titles
            self._decoder.setstate(state.decoder_state)
            self._consumed_line_count = state.consumed_line_count
            self._lines, self._partial_line = list(state.lines), state.partial_line

    def get_state(self) -> RecordReaderState | None:
        """Return `None` before the header, and after an unterminated line, which a writer may extend."""
        if self.header is None or self._was_last_line_unterminated:
            return None
        return RecordReaderState(
            self.header,
            self._block_titles,
            self._decoder.getstate(),
            self._consumed_line_count,
            list(self._lines),
            self._partial_line,
            self._previous_cells,
            self._row_history,
        )

    def read_records(self, data: bytes, is_end: bool = False) -> list[Record]:
        """Return the records that `data` completes. `is_end` marks the last call."""
        self._append_lines(data, is_end)
        if self.header is None:
            self._find_header(is_end)
        if self.header is None:
            return []
        lines, first_line_number = list(self._lines), self._consumed_line_count + 1
        records = self._split_records(self.header.delimiter, is_end)
        text_names = set(map(normalize_name, self._options.text_columns + self._options.id_columns))
        summaries = SummaryFinder(
            self.header.names, [item.cells for item in self.header.sample], text_names, self._requires_times
        )
        data_records: list[Record] = []
        for record in records:
            may_be_summary = len(data_records) >= self._legacy_row_count and self._block_titles is None
            if may_be_summary and (label := self._find_summary_label(summaries, record)):
                self._report_summary(label)
            elif self._is_data_record(record, self.header) or (
                may_be_summary
                and self._is_text_row(record, self.header, lines[record.line_number - first_line_number])
            ):
                data_records.append(record)
                self._previous_cells = record.cells
                if self._block_titles is None:
                    self._row_history = summaries.extend_history(
                        self._row_history, record.cells, is_legacy=not may_be_summary
                    )
        self._legacy_row_count -= len(data_records)
        return data_records

    def _find_summary_label(self, summaries: SummaryFinder, record: Record) -> str | None:
        try:
            return summaries.find_label(record.cells, self._previous_cells, self._row_history)
        except InvalidInputError as error:
            raise self._create_error(record.line_number, str(error)) from None

    def _report_summary(self, label: str) -> None:
        self._notices.report_once(f"{self._source_name}: the summary row {label!r} is skipped", label)

    def _append_lines(self, data: bytes, is_end: bool) -> None:
        try:
            text = self._decoder.decode(data, final=is_end)
        except UnicodeError as error:
            raise InvalidInputError(
                f"{self._source_name} is not {self._options.encoding} text ({error}); pass --encoding. "
                "A compressed file needs the suffix of its format, and a compressed stream a decompressor"
            ) from error
        if not (self._consumed_line_count or self._lines or self._partial_line):
            text = text.lstrip("\0")  # A writer without O_APPEND keeps its offset when the file is truncated.
        *lines, self._partial_line = (self._partial_line + text).split("\n")
        if is_end and self._partial_line:
            lines.append(self._partial_line)
            self._partial_line, self._was_last_line_unterminated = "", True
        self._lines += [line + "\n" for line in lines]
        if len(self._partial_line) > MAX_RECORD_CHARACTERS:
            line_number = self._consumed_line_count + len(self._lines) + 1
            raise self._create_error(line_number, f"the line exceeds {MAX_RECORD_CHARACTERS} characters")

    def _find_header(self, is_end: bool) -> None:
        if self._lines and not self._searched_line_count and (header := self._inherit_header()):
            self.header = header
            return
        max_line_count = MAX_PREAMBLE_LINES + (self._options.header_line or 0)
        sizes = itertools.accumulate(map(len, self._lines[:max_line_count]))
        oversized = (index for index, size in enumerate(sizes) if size > MAX_PREAMBLE_CHARACTERS)
        max_line_count = next(oversized, max_line_count)
        # Trying each prefix in turn gives the same header however many lines have arrived.
        while self.header is None and self._searched_line_count < min(len(self._lines), max_line_count):
            self._searched_line_count += 1
            self.header = self._match_header(self._searched_line_count, SAMPLE_RECORD_COUNT)
        if self.header is None and is_end:
            for sample_count in range(SAMPLE_RECORD_COUNT - 1, 0, -1):
                self.header = self.header or self._match_header(self._searched_line_count, sample_count)
        if self.header is not None:
            if not (self._options.header_line or self._legacy_row_count):
                self._check_preamble(self.header)
            line_number = self.header.sample[0].line_number
            line_number = self._first_line_numbers.get((self.header.delimiter, line_number), line_number)
            self._consumed_line_count = line_number - 1
            if sum(bool(line.strip()) for line in self._lines[: self._consumed_line_count]) > 1:
                message = f"the data starts at line {self._consumed_line_count + 1}"
                self._notices.report_once(f"{self._source_name}: {message}", message)
            indices = influx.list_ungrouped_indices(
                self._lines[: self._consumed_line_count], self.header.delimiter
            )
            sample = self.header.sample[: self._max_sample_count]
            self.header = structs.replace(self.header, sample=sample, ungrouped_indices=indices)
            del self._lines[: self._consumed_line_count]
            if repeated := [name for name, count in Counter(self.header.names).items() if name and count > 1]:
                raise InvalidInputError(
                    f"{self._source_name}: the header repeats the columns {repeated}; "
                    "give them names that differ in a letter or digit"
                )
            return
        lines = [line.strip() for line in self._lines if line.strip()]
        if len(self._lines) >= max_line_count or (is_end and len(lines) > 1 and not self._is_empty_export()):
            raise InvalidInputError(
                f"{self._source_name}: found no line of column names above rows of data. The file starts "
                f"with {[line[:80] for line in lines[:2]]}. Add a header, or pass --header-line. "
                "The separator must be a comma, semicolon, tab or vertical bar"
            )

    def _is_empty_export(self) -> bool:
        return any(
            is_empty_export([item.cells for item in _parse_lines(self._lines, delimiter) if any(item.cells)])
            for delimiter in DELIMITERS
        )

    def _check_preamble(self, header: Header) -> None:
        """Refuse `header` if the lines above it, which would be skipped as titles, may be rows."""
        if influx.is_influx_header(header.titles):
            return
        records = _parse_lines(self._lines[: header.sample[0].line_number - 1], header.delimiter)
        while records and _rename_labels(records[-1].cells) != header.titles:
            records.pop()
        preamble = [[] if _is_filler(item.cells) else item.cells for item in records[:-1]]
        sample = [item.cells for item in header.sample]
        if indices := find_earlier_table(preamble, header.titles, sample):
            header_line, row_line = (records[index].line_number for index in indices)
            line_number, text = records[-1].line_number, header.delimiter.join(header.titles)
            raise self._create_error(
                line_number,
                f"{text[:80]!r} has the form of a header, but line {row_line} may be a row of the header in "
                f"line {header_line}. If it is, delete the lines between the rows. If all lines above line "
                f"{line_number} are titles, delete them, or pass --header-line {line_number}",
            )

    def _inherit_header(self) -> Header | None:
        """Return the earlier file's header if the first line is a row of it, as after `copytruncate`."""
        has_data = any(_is_data(cell.strip()) for cell in re.split(f'[{DELIMITERS}"]', self._lines[0]))
        if not has_data or (header := self._find_earlier_header()) is None:
            return None
        try:
            cells = next(csv.reader(self._lines[:1], delimiter=header.delimiter, skipinitialspace=True))
        except csv.Error:
            return None
        matches = [
            _is_data(cell.strip())
            for index, (cell, title) in enumerate(zip(cells, header.titles, strict=False))
            if not _is_data(title) and any(map(_is_data, header.list_sample_cells(index)))
        ]
        may_be_title = header.sample[0].line_number > 2 and not all(matches)
        return (
            header
            if len(cells) == len(header.sample[0].cells) and any(matches) and not may_be_title
            else None
        )

    def _match_header(self, line_count: int, sample_count: int) -> Header | None:
        header_line = self._options.header_line
        first_index = (header_line or 1) - 1
        headers, should_skip_repeats = [], not (header_line or self._legacy_row_count)
        for delimiter in DELIMITERS:
            reader = csv.reader(
                self._lines[first_index:line_count], delimiter=delimiter, skipinitialspace=True
            )
            records: list[Record] = []
            line_number, comment_line_number = first_index + 1, 0
            try:
                for cells in reader:
                    record = Record(line_number, [cell.strip() for cell in cells])
                    if line_number == header_line or not (
                        _is_filler(record.cells)
                        or is_row_count(record.cells)
                        or (should_skip_repeats and _is_repeated_header(record.cells, records))
                    ):
                        records.append(record)
                        self._first_line_numbers[delimiter, line_number] = comment_line_number or line_number
                        comment_line_number = 0
                    elif len(cells) > 1 and record.cells[0].startswith(_COMMENT_PREFIXES):
                        comment_line_number = comment_line_number or line_number
                    line_number = first_index + reader.line_num + 1
            except csv.Error:
                continue
            if len(records) > 1 and influx.is_influx_header(records[-2].cells):
                # A block may have a single row, so no larger sample is awaited.
                return _create_header(delimiter, records[-2].cells, records[-1:])
            if len(records) <= sample_count:
                continue
            preamble, sample = records[:-sample_count], records[-sample_count:]
            is_legacy = self._legacy_row_count > 0
            names = preamble[0].cells if header_line else _choose_header_cells(preamble, sample, is_legacy)
            if names is not None and (len(names) > 1 or not set(names[0]) & set(DELIMITERS)):
                units = [] if names is preamble[-1].cells else preamble[-1].cells
                if not (header_line or self._legacy_row_count) and _is_row_without_numbers(units, sample):
                    units, sample = [], [preamble[-1], *sample]
                headers.append(structs.replace(_create_header(delimiter, names, sample), units=units))
        return max(headers, key=lambda header: len(header.names), default=None)

    def _split_records(self, delimiter: str, is_end: bool) -> list[Record]:
        # The sentinel comes back as its own record unless a quoted cell is still open.
        reader = csv.reader([*self._lines, "\n"], delimiter=delimiter, skipinitialspace=True)
        records, line_count = [], 0
        try:
            for cells in reader:
                if reader.line_num > len(self._lines):
                    break
                line_number = self._consumed_line_count + line_count + 1
                if reader.line_num > line_count + 1:
                    self._check_quotes(line_number, self._lines[line_count : reader.line_num], delimiter)
                records.append(Record(line_number, list(map(str.strip, cells))))
                line_count = reader.line_num
        except csv.Error as error:
            raise self._create_error(self._consumed_line_count + line_count + 1, str(error)) from error
        self._consumed_line_count += line_count
        del self._lines[:line_count]
        if is_end and self._lines:
            raise self._create_error(self._consumed_line_count + 1, "a quoted cell has no closing quote")
        return records

    def _check_quotes(self, line_number: int, lines: list[str], delimiter: str) -> None:
        """Refuse a record of several lines if a stray quote may have joined separate rows."""
        assert self.header is not None
        reason = (
            f"a quoted cell has no closing quote, or it ends in line {line_number + len(lines) - 1}. "
            'Close or remove the quote, and write a quote within a quoted cell as ""'
        )
        # Without `strict`, the quote that opens a later cell closes this one.
        text = re.sub(f'" +(?=[{delimiter}\n])', '"', "".join(lines))
        try:
            list(csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True))
        except csv.Error:
            raise self._create_error(line_number, reason) from None
        if _are_separate_rows([line.split(delimiter) for line in lines], self.header):
            raise self._create_error(line_number, f"{reason}. If these lines are one row, join them")

    def _is_text_row(self, record: Record, header: Header, line: str) -> bool:
        """Whether a record that starts like a comment is a row. `line` is its first line."""
        cells = record.cells
        if len(cells) != len(header.names) or not cells[0].startswith(_COMMENT_PREFIXES):
            return False
        data_indices = [i for i in range(len(cells)) if any(map(_is_data, header.list_sample_cells(i)))]
        if all(_is_data(cell) or is_missing(cell) for cell in header.list_sample_cells(0)):
            return False
        if line.lstrip(" ").startswith('"'):
            return any(cells[1:]) and cells[1:] != header.titles[1:]
        if any(_is_data(cells[index]) for index in data_indices):
            raise self._create_error(
                record.line_number,
                f"{line.strip()[:80]!r} is either a comment or a row. Put its first cell in double quotes "
                "if it is a row, and delete the line otherwise",
            )
        return False

    def _is_data_record(self, record: Record, header: Header) -> bool:
        """Also gives `record` exactly one cell per column."""
        cells, names = record.cells, header.names
        if len(cells) == len(names) and cells[0][:1].isdigit() and self._block_titles is None:
            return True
        if _is_filler(cells):
            return False
        label_index = next(index for index, cell in enumerate(cells) if cell)
        if not cells[label_index][0].isdigit():
            label = cells[label_index]
            if SUMMARY_LABEL.fullmatch(label) and any(
                map(_is_data, header.list_sample_cells(label_index)[:1])
            ):
                self._report_summary(label)
                return False
            if influx.is_influx_header(cells):
                titles = _rename_labels(cells)
                self._block_titles = None if titles == header.titles else titles
                return False
            if normalize_name(label) in names and _normalize_titles(_rename_labels(cells)) == names:
                return False
        names = self._block_titles or names
        if len(cells) != len(names):
            if any(cells[len(names) :]) or any(names[len(cells) :]):
                reason = f"the row has {len(cells)} fields, and the header has {len(names)}"
                raise self._create_error(
                    record.line_number, f"{reason}: {header.delimiter.join(cells)[:80]!r}"
                )
            cells[:] = (cells + [""] * len(names))[: len(names)]
        if self._block_titles is not None:
            if (aligned := influx.align_cells(cells, self._block_titles, header.titles)) is None:
                raise self._create_error(
                    record.line_number,
                    f"the table has the columns {self._block_titles}, but the first table has "
                    f"{header.titles}; export it to a separate file, or without pivot()",
                )
            cells[:] = aligned
        return True

    def _create_error(self, line_number: int, reason: str) -> InvalidInputError:
        return InvalidInputError(f"{self._source_name}, line {line_number}: {reason}")


def _parse_lines(lines: Sequence[str], delimiter: str) -> list[Record]:
    """Return no records if `lines` are invalid with `delimiter`."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    records, line_number = [], 1
    try:
        for cells in reader:
            records.append(Record(line_number, [cell.strip() for cell in cells]))
            line_number = reader.line_num + 1
    except csv.Error:
        return []
    return records


def _create_header(delimiter: str, titles: list[str], sample: list[Record]) -> Header:
    titles = _rename_labels(titles)
    return Header(delimiter, titles, _normalize_titles(titles), sample)


def _normalize_titles(titles: list[str]) -> list[str]:
    names = list(map(normalize_name, titles))
    counts = Counter(filter(None, names))
    return [
        normalize_percent_name(title) if counts[name] > 1 else name
        for title, name in zip(titles, names, strict=True)
    ]


def _rename_labels(titles: list[str]) -> list[str]:
    """Append `_2` to an InfluxDB tag or a Prometheus label that is named like a column of the tool itself."""
    if not influx.is_influx_header(titles) and "__name__" not in titles:
        return titles
    reserved = {title.strip("_") for title in titles if title.startswith("_")}
    return [
        f"{title}_2" if title and (title in reserved or title in titles[:index]) else title
        for index, title in enumerate(titles)
    ]


def _is_filler(cells: Sequence[str]) -> bool:
    return not any(cells) or cells[0].startswith(_COMMENT_PREFIXES) or cells[0] in influx.ANNOTATIONS


def _is_data(cell: str) -> bool:
    return is_number(cell) or is_date(cell)


def _are_separate_rows(lines: Sequence[Sequence[str]], header: Header) -> bool:
    """Whether each line has a number or date where the first row does, and most have no text there."""
    sample = header.sample[0].cells
    if any(len(cells) != len(sample) for cells in lines):
        return False
    data_indices = [index for index, cell in enumerate(sample) if _is_data(cell)]
    rows = [[cells[index].strip() for index in data_indices] for cells in lines]
    valid_count = sum(all(_is_data(c.strip('"')) or is_missing(c) for c in cells) for cells in rows)
    return all(any(map(_is_data, cells)) for cells in rows) and 2 * valid_count > len(rows)


def _choose_header_cells(
    preamble: Sequence[Record], sample: Sequence[Record], is_legacy: bool
) -> list[str] | None:
    """Return the column names of `sample`: the last preamble record, or the one above a row of units."""
    *_, last = candidates = [record.cells for record in preamble[-2:]]
    if len(candidates) == 2 and _is_header_of(candidates[0], sample):
        is_adjacent = preamble[-1].line_number == preamble[-2].line_number + 1
        if _is_units_row(last) or (is_adjacent and not is_legacy and are_units_of(last, candidates[0])):
            return candidates[0]
    return last if _is_header_of(last, sample) else None


def _is_units_row(cells: Sequence[str]) -> bool:
    return not any(map(_is_data, cells)) and (
        len(set(cells)) < len(cells) or not all(cell[:1].isalpha() for cell in cells)
    )


def _is_repeated_header(cells: list[str], records: Sequence[Record]) -> bool:
    """Whether `cells` repeat one of `records`, below which only its rows follow, too few for a sample."""
    for index in range(max(0, len(records) - SAMPLE_RECORD_COUNT - 1), len(records) - 1):
        titles, rows = records[index].cells, records[index + 1 :]
        if all(len(item.cells) == len(cells) for item in records[index:]) and all(
            normalize_name(title) == normalize_name(cell) for title, cell in zip(titles, cells, strict=True)
        ):
            rows = rows[1:] if len(rows) > 1 and _is_units_row(rows[0].cells) else rows
            has_summary = any(SUMMARY_LABEL.fullmatch(next(filter(None, row.cells))) for row in rows)
            has_summary |= any(is_statistic_row(row.cells, titles) for row in rows)
            has_other_data = any(map(_is_data, set(cells) - set(titles)))
            if _is_header_of(titles, rows) and not (has_summary or has_other_data):
                return True
    return False


def _is_row_without_numbers(cells: Sequence[str], sample: Sequence[Record]) -> bool:
    """Whether `cells` are a row whose numbers and dates are missing. Units would be above those."""
    indices = [i for i, cell in enumerate(cells) if not is_missing(cell)]
    others = [record.cells[i] for record in sample for i in indices if i < len(record.cells)]
    return (
        len(cells) == len(sample[0].cells)
        and any(cells[i][0] not in "([" for i in indices)
        and not any(map(_is_data, others))
        and (any(map(_QUANTITY.fullmatch, cells)) or not any(map(_QUANTITY.fullmatch, others)))
        and not all(map(is_missing, others))
    )


def _is_header_of(names: Sequence[str], sample: Sequence[Record]) -> bool:
    """Whether `names` covers the columns of the first record, and has text above numbers or dates."""
    for index, cell in enumerate(sample[0].cells):
        is_named = index < len(names) and names[index]
        if cell and not is_named and index > 0:  # pandas leaves the first column, its index, unnamed.
            return False
    if any(map(is_date, names)):
        return False
    for index, name in enumerate(names):
        cells = [record.cells[index] if index < len(record.cells) else "" for record in sample]
        is_title = not is_missing(name) and not _is_data(name)
        if is_title and all(map(is_number, cells)):
            return True
        if (is_title or (index, name) == (0, "")) and all(map(is_date, cells)):
            return True
    return False
