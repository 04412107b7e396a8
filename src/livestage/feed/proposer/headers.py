"""Finds the delimiter and the header of a file.

The start of a file is a sequence of blocks: records without a number or a date, then records with one.
The last block whose text names the columns of its data has the header. Earlier blocks must be titles.
"""

import itertools
import re
from collections.abc import Sequence
from typing import NamedTuple

from livestage.feed.column_names import is_influx_header, normalize_name, normalize_titles
from livestage.feed.csv_reader import headers
from livestage.feed.csv_reader.dates import is_date
from livestage.feed.csv_reader.numbers import is_missing, is_number, split_quantity
from livestage.feed.csv_reader.records import Records, split_records
from livestage.feed.csv_reader.units import find_unit
from livestage.feed.proposer.names import TIME_NAME, TIME_WORD
from livestage.feed.schema import Schema, SchemaError, format_setting

DELIMITERS = "\t;|,"
"""In order of preference. A comma comes last because it also occurs in numbers and names."""
MAX_HEAD_LINES = headers.MAX_TITLE_LINES + 30
MIN_TYPED_SHARE = 0.8
MIN_EVIDENT_ROW_COUNT = 5
MIN_TABLE_ROW_COUNT = 10
"""A block with fewer rows and other types than the data is one of parameters."""

_OTHER_DATA = re.compile(r"\d+:[\d:.]+|true|false", re.IGNORECASE)
_TYPE_NAME = re.compile(
    r"date(time(64)?)?|timestamp|str(ing)?|text|varchar|(u?int|float)\d*|integer|bigint|long|double|real|"
    r"decimal|numeric|bool(ean)?",
    re.IGNORECASE,
)


class _Line(NamedTuple):
    number: int
    text: str
    cells: list[str]
    kinds: list[str]
    """Each is `missing`, `number`, `date` or `text`."""

    @property
    def has_data(self) -> bool:
        return "number" in self.kinds or "date" in self.kinds


class FoundHeader(NamedTuple):
    delimiter: str
    titles: tuple[str, ...]
    line_number: int
    unit_lines: tuple[str, ...] = ()
    is_line_needed: bool = False
    """A title may be a valid row, so the names alone do not tell the reader where the rows start."""
    ambiguity: SchemaError | None = None
    may_be_title: bool = False
    """It is above a few lines of text, which further lines can show to be titles or units."""
    row_ambiguity: SchemaError | None = None
    """One of `unit_lines` may be a row."""


class _Table(NamedTuple):
    header: _Line
    above: list[_Line]
    """The lines without data above `header`."""
    rows: list[_Line]


def find_header(source_name: str, text: str, schema: Schema) -> FoundHeader | None:
    """Return `None` if `text`, the start of a file, has no header above a row."""
    *lines, _ = text.split("\n", MAX_HEAD_LINES + (schema.header_line or 0))
    skipped_count = (schema.header_line or 1) - 1
    head, results = "".join(f"{line}\n" for line in lines[skipped_count:]), []
    for delimiter in schema.delimiter or DELIMITERS:
        records, _ = split_records(source_name, head, delimiter, skipped_count + 1)
        is_used = ~headers.mark_fillers(records, delimiter, schema.skip_lines)
        parsed = _classify_records(records[is_used | (records.line_numbers == schema.header_line)], schema)
        plain = [i for i in parsed if i.number == schema.header_line or not re.match(headers.COMMENT, i.text)]
        # NumPy and sadf write the header as a comment.
        for candidates in (plain, parsed):
            result = _match_header(source_name, delimiter, candidates, schema.header_line is not None)
            if result and (len(result.titles) > 1 or not set(result.titles[0]) & set(DELIMITERS)):
                results.append(result)
                break
    if results and all(len(result.titles) == 1 for result in results) and "," not in head:
        results.reverse()
    result = max(results, key=lambda item: len(item.titles), default=None)
    if result and schema.skip_lines == ():
        result = result._replace(unit_lines=(), row_ambiguity=None)
    if result and (ambiguity := result.ambiguity or result.row_ambiguity):
        raise ambiguity
    return result


def _classify_records(records: Records, schema: Schema) -> list[_Line]:
    lines = []
    for index, number in enumerate(records.line_numbers.tolist()):
        cells = records.get_cells(index)
        kinds = ["missing" if cell in schema.missing else _classify_cell(cell) for cell in cells]
        lines.append(_Line(number, records.get_text(index), cells, kinds))
    return lines


def _classify_cell(cell: str) -> str:
    if is_missing(cell):
        return "missing"
    if split_quantity(cell) or _OTHER_DATA.fullmatch(cell):
        return "number"
    return "date" if is_date(cell) else "text"


def _match_header(
    source_name: str, delimiter: str, lines: list[_Line], is_stated: bool
) -> FoundHeader | None:
    if len(lines) < 2:
        return None
    if influx := next((line for line in lines if is_influx_header(line.cells)), None):
        return FoundHeader(delimiter, tuple(influx.cells), influx.number) if influx is not lines[-1] else None
    if is_stated:
        rows = [line for line in lines[1:] if line.has_data]
        has_units = rows and rows[0] in lines[2:3] and _has_unit_cells(lines[1], rows)
        header = FoundHeader(delimiter, tuple(lines[0].cells), lines[0].number)
        return _add_units(source_name, header, lines[1:2] if has_units else [], rows)
    tables = _list_tables(lines)
    if tables and not _is_text_table(lines):
        return _select_table(source_name, delimiter, lines, tables)
    # Without a column of numbers or dates, only the convention tells the header from a row.
    first, *others = lines
    if all(map(_is_numbered_title, first.cells)) and all(
        len(row.cells) == len(first.cells) and all(is_number(c) or is_missing(c) for c in row.cells)
        for row in others
    ):
        return FoundHeader(delimiter, tuple(first.cells), first.number)
    is_table = set(first.kinds[1:]) == {"text"} and all(len(row.cells) == len(first.cells) for row in others)
    if not is_table or first.has_data or headers.is_empty_export("\n".join(line.text for line in lines)):
        return None
    may_be_title = len(others) < MIN_TABLE_ROW_COUNT
    return FoundHeader(delimiter, tuple(first.cells), first.number, may_be_title=may_be_title)


def _is_numbered_title(cell: str) -> bool:
    """Whether `cell` is like `5 min load`: a number and several words, which are no known unit."""
    match = re.fullmatch(r"\d+ ?([^\W\d]\D* \D+)", cell)
    return match is not None and find_unit(match[1]) is None


def _is_text_table(lines: list[_Line]) -> bool:
    """Whether most lines are rows of text, so that a number such as `5 stars` is one of their cells."""
    width = len(lines[-1].cells)
    texts = [line for line in lines if line.kinds == ["text"] * width and line.cells != lines[0].cells]
    min_count = 0 if lines[-1] in texts else MIN_TABLE_ROW_COUNT
    return len(texts) > max(min_count, sum(line.has_data for line in lines))


def _select_table(source_name: str, delimiter: str, lines: list[_Line], tables: list[_Table]) -> FoundHeader:
    (header, units, other), rows = _select_header_line(tables[-1]), tables[-1].rows
    for table in reversed(tables[:-1]):
        earlier, earlier_units, earlier_other = _select_header_line(table)
        # Below so many rows, a line of words is an invalid row, which the reader names.
        has_rows = sum(_is_row_like(row, rows) for row in table.rows) >= MIN_EVIDENT_ROW_COUNT
        if has_rows or _get_names(earlier) == _get_names(header):
            header, units, other, rows = earlier, earlier_units, earlier_other, table.rows + rows
        elif _may_have_rows(table, header, rows):
            other = earlier
    ambiguity = other and SchemaError(
        f"{source_name}, line {header.number}: {header.text[:80]!r} has the form of a header, and so has "
        f"line {other.number}: {other.text[:80]!r}. Pass --header-line, or skip a line that is no row",
        format_setting("header_line", header.number),
        format_setting("header_line", other.number),
        format_setting("skip_lines", [headers.create_line_pattern(header.text)]),
    )
    # A row above all headers starts a file without one, as after `copytruncate`, or is a title.
    first_number = min(table.header.number for table in tables)
    loose = [line for line in lines if line.number < first_number and _is_row_like(line, rows)]
    evident = [line for line in loose if _is_evident_row(line, rows)]
    adjacent = [line for line in loose if line.number == header.number - 1 and "missing" not in line.kinds]
    if (suspect := next(iter(evident + adjacent), None)) and not (evident and suspect is lines[0]):
        ambiguity = ambiguity or SchemaError(
            f"{source_name}, line {suspect.number} ({suspect.text[:80]!r}) may be a row, but is above the "
            "header. If it is a row, move the header to the first line. If it is a title, pass --header-line",
            format_setting("header_line", header.number),
        )
    is_line_needed = not evident and any(i.number < header.number and _is_row_like(i, rows) for i in lines)
    units += [line for line in lines if header.number < line.number < rows[0].number and _is_decoration(line)]
    found = FoundHeader(delimiter, tuple(header.cells), header.number, (), is_line_needed, ambiguity)
    return _add_units(source_name, found, units, rows)


def _add_units(source_name: str, header: FoundHeader, units: list[_Line], rows: list[_Line]) -> FoundHeader:
    header = header._replace(unit_lines=tuple(line.text for line in units))
    if (line := next((line for line in units if _may_be_row(line, rows)), None)) is None:
        return header
    cause = f"{source_name}, line {line.number}: {line.text[:80]!r} has either units or the first row"
    skip_setting = format_setting("skip_lines", [headers.create_line_pattern(line.text)])
    key, value = ("skip_lines", ()) if _has_unit_cells(line, rows) else ("header_line", header.line_number)
    return header._replace(row_ambiguity=SchemaError(cause, skip_setting, format_setting(key, value)))


def _may_be_row(line: _Line, rows: Sequence[_Line]) -> bool:
    """Whether `line` can be a row whose numbers are missing, or are remarks such as `(none)` and `<1`."""
    if not _has_unit_cells(line, rows):
        return re.search(r"[(\[]", line.text) is not None
    typed_indices = _list_typed_indices(rows)
    texts = {index: cell for index, cell in enumerate(line.cells) if line.kinds[index] == "text"}
    names = {index for index, cell in texts.items() if index not in typed_indices and cell[0].isalnum()}
    has_name = any(row.kinds[index : index + 1] == ["text"] for index in names for row in rows)
    return has_name and not any(
        rows[0].kinds[index] == "date" or find_unit(cell.strip("()[]")) or _TYPE_NAME.fullmatch(cell)
        for index, cell in texts.items()
        if index in typed_indices
    )


def _list_tables(lines: list[_Line]) -> list[_Table]:
    blocks: list[tuple[list[_Line], list[_Line]]] = []
    for line in lines:
        if not blocks or (blocks[-1][1] and not line.has_data):
            blocks.append(([], []))
        blocks[-1][line.has_data].append(line)
    # A header above units may have numbers as titles. With two cells, it has the form of a parameter.
    for (_, earlier), (texts, rows) in itertools.pairwise(blocks):
        cells = earlier[-1].cells
        if rows and (len(cells) > 2 or _is_time_name(cells[0])) and _is_header_of(earlier[-1], rows):
            texts.insert(0, earlier.pop())
    tables: list[_Table] = []
    for texts, rows in blocks:
        count = len(tables)
        if indices := [index for index, line in enumerate(texts) if rows and _is_header_of(line, rows)]:
            tables.append(_Table(texts[indices[-1]], texts[: indices[-1]], rows))
        # A wide table may have numbers as titles.
        for index, line in enumerate(rows[:-1]):
            is_row = bool(tables) and len(tables[-1].header.cells) == len(line.cells)
            if not index and len(tables) > count:
                is_row &= _has_titles(tables[-1].header, line) and not any(map(_is_time_name, line.cells))
            if not is_row and _is_header_of(line, rows[index + 1 :]):
                if len(tables) > count:
                    tables[-1] = tables[-1]._replace(rows=rows[:index])
                tables.append(_Table(line, [], rows[index + 1 :]))
    return tables


def _list_typed_indices(rows: Sequence[_Line]) -> list[int]:
    """Return the columns in which most cells are numbers or dates."""
    indices = []
    for index in range(len(rows[0].cells)):
        kinds = [row.kinds[index] for row in rows if index < len(row.kinds) and row.kinds[index] != "missing"]
        if kinds and ("text" not in kinds[:3] or kinds.count("text") <= (1 - MIN_TYPED_SHARE) * len(kinds)):
            indices.append(index)
    return indices


def _is_header_of(line: _Line, rows: Sequence[_Line]) -> bool:
    """Whether `line` has a title for each filled cell of the first row, and text above numbers or dates."""
    if "date" in line.kinds or (line.has_data and re.match(headers.SUMMARY_LABEL, line.cells[0])):
        return False
    if not _has_titles(line, rows[0]) and not (
        _has_unit_form(line) and len(line.cells) == len(rows[0].cells)
    ):
        return False
    # Below the first line, one that shares a cell with the rows is one of them.
    if line.number > 1 and any(
        kind == "text" and row.cells != line.cells and row.cells[index : index + 1] == [cell]
        for row in rows
        for index, (cell, kind) in enumerate(zip(line.cells, line.kinds, strict=True))
    ):
        return False
    # pandas leaves the first column, its index, unnamed.
    return any(
        line.kinds[index] == "text" or (not index and not line.cells[0] and rows[0].kinds[0] == "date")
        for index in _list_typed_indices(rows)
        if index < len(line.cells)
    )


def _has_titles(line: _Line, row: _Line) -> bool:
    filled = [index for index, cell in enumerate(row.cells) if cell and index]
    return all(index < len(line.cells) and line.cells[index] for index in filled)


def _has_unit_form(line: _Line) -> bool:
    cells = line.cells
    return not line.has_data and (len(set(cells)) < len(cells) or not all(c[:1].isalpha() for c in cells))


def _is_decoration(line: _Line) -> bool:
    """Whether `line` has only units in brackets, or is the rule that SQL clients write below a header."""
    starts = {cell[0] for cell in line.cells if not is_missing(cell)}
    return bool((starts and starts <= set("([")) or re.fullmatch(r"(?=.*---)\W*", line.text))


def _has_unit_cells(line: _Line, rows: Sequence[_Line]) -> bool:
    """Whether `line` is no row whose numbers are missing, or negative as accountants write them."""
    cells = (line.cells[i] for i in _list_typed_indices(rows) if line.kinds[i : i + 1] == ["text"])
    return any(not re.fullmatch(r"\([1-9][\d.,]*\)|\(0[.,]\d+\)", cell) for cell in cells)


def _select_header_line(table: _Table) -> tuple[_Line, list[_Line], _Line | None]:
    """Return the header, the lines of units below it, and another line that may be the header."""
    header, units, rows = table.header, list[_Line](), table.rows
    for upper in reversed(table.above if rows else []):
        is_adjacent = upper.number + upper.text.count("\n") + 1 == header.number
        if len(upper.cells) != len(header.cells) or _get_names(upper) == _get_names(header):
            break
        if not _is_header_of(upper, rows) or not (_has_titles(upper, rows[0]) or _has_unit_form(header)):
            break
        time_indices = [index for index, title in enumerate(upper.cells) if _is_time_name(title)]
        has_time_name = any(TIME_WORD.search(name) for name in _get_names(header))
        if not _has_unit_form(header) or (has_time_name and _has_titles(header, rows[0])):
            if not (is_adjacent and time_indices) or _has_unit_form(upper):
                break
            if not _are_units(header.cells, time_indices):
                return header, units, None if has_time_name else upper
        header, units = upper, [header, *units]
    while units and not _has_titles(header, rows[0]):
        header = units.pop(0)
    # Several lines of words directly above it can be a header and rows of text.
    above = [i for i in table.above[-2:] if header.number - i.number in (1, 2) and i.kinds == header.kinds]
    is_row = len(above) == 2 and not any(map(TIME_WORD.search, _get_names(header))) and not units
    return header, units, next(i for i in table.above if i.kinds == header.kinds) if is_row else None


def _are_units(cells: Sequence[str], time_indices: Sequence[int]) -> bool:
    """Known units do not decide alone, since `day,bytes,packets` is a header."""
    has_unit = any(find_unit(cell) for index, cell in enumerate(cells) if index not in time_indices)
    has_time_units = all(headers.TIME_UNIT.fullmatch(cells[index]) for index in time_indices)
    return all(map(_TYPE_NAME.fullmatch, cells)) or (has_unit and has_time_units)


def _may_have_rows(table: _Table, header: _Line, rows: Sequence[_Line]) -> bool:
    """Whether `table` is more than a block of parameters above `header`."""
    if not any(_is_row_like(row, rows) for row in table.rows):
        is_timed = len(table.rows) > 1 and all({"date", "number"} <= set(row.kinds) for row in table.rows)
        has_same_name = not set(_get_names(header)).isdisjoint(map(normalize_name, table.header.cells))
        return is_timed or has_same_name or len(table.rows) >= MIN_TABLE_ROW_COUNT
    time_names = set(filter(TIME_WORD.search, _get_names(header)))
    return not time_names or len(table.rows) > 1 or not time_names.isdisjoint(_get_names(table.header))


def _is_row_like(line: _Line, rows: Sequence[_Line]) -> bool:
    if not line.has_data or len(line.cells) != len(rows[0].cells):
        return False
    return all(
        line.kinds[index] in ("missing", *(row.kinds[index] for row in rows if index < len(row.kinds)))
        for index in _list_typed_indices(rows)
    )


def _is_evident_row(line: _Line, rows: Sequence[_Line]) -> bool:
    """Whether a line with the types of `rows` is neither a parameter such as `Interval,300` nor padded."""
    has_row_start = line.kinds[0] != "text" or any(row.cells[0] == line.cells[0] for row in rows)
    filled_count = len(line.kinds) - line.kinds.count("missing")
    return filled_count > 1 and (has_row_start or {"date", "number"} <= set(line.kinds))


def _get_names(line: _Line) -> tuple[str, ...]:
    return normalize_titles(tuple(line.cells))


def _is_time_name(title: str) -> bool:
    return TIME_NAME.fullmatch(normalize_name(title)) is not None
