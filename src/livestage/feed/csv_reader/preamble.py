"""Tells the titles above a header from column names, units and rows."""

import re
from collections.abc import Sequence

from livestage.feed.csv_reader.cells import is_missing
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.options import normalize_name
from livestage.feed.csv_reader.summaries import is_row_count
from livestage.feed.csv_reader.times import TIME_NAME, is_date
from livestage.feed.csv_reader.units import find_unit

Cells = Sequence[str]

_TIME_UNIT = re.compile(
    r"utc|gmt|local|[mun]?s|secs?|seconds|iso ?-?8601|(yyyy|dd|mm|hh)[-/.:][-/.: ymdhst]+", re.IGNORECASE
)
_TIME_WORD = re.compile(r"(^|_)(time|timestamp|date|period|interval|hour|day|week|month)($|_)")
_BRACKETED_UNIT = re.compile(r"-?|[(\[]\D*[)\]]")
_TYPE_NAME = re.compile(
    r"date(time(64)?)?|timestamp|str(ing)?|text|varchar|(u?int|float)\d*|integer|bigint|long|double|real|"
    r"decimal|numeric|bool(ean)?",
    re.IGNORECASE,
)
_STATISTIC_NAME = re.compile(
    r"(min(imum)?|max(imum)?|avg|median|peak|current|last|p\d\d|\d\dth( percentile)?):?", re.IGNORECASE
)


def are_units_of(cells: Cells, titles: Cells) -> bool:
    """Whether `cells`, which have the form of a header, are the units or types of `titles`.

    Known units do not decide alone, since `day,bytes,packets` is a header.
    """
    if len(cells) != len(titles) or not all(titles) or any(_classify_cell(t) != "text" for t in titles):
        return False
    time_indices = [index for index, title in enumerate(titles) if _is_time_name(title)]
    if not time_indices or len(cells) < 2 or len(set(map(normalize_name, titles))) < len(titles):
        return False
    if all(map(_TYPE_NAME.fullmatch, cells)):
        return True
    other_cells = [cell for index, cell in enumerate(cells) if index not in time_indices]
    return all(_TIME_UNIT.fullmatch(cells[i]) for i in time_indices) and any(map(find_unit, other_cells))


def find_earlier_table(
    preamble: Sequence[Cells], titles: Cells, sample: Sequence[Cells]
) -> tuple[int, int] | None:
    """Return the indices of a header and a row in `preamble`, if that row may belong with `sample`.

    `preamble` has all records above `titles`, including the empty ones.
    """
    for row_index, row in enumerate(preamble):
        if not _is_row_like(row, sample):
            continue
        has_separator = any(sum(map(bool, cells)) < 2 for cells in preamble[row_index + 1 :])
        for header_index, names in enumerate(preamble[:row_index]):
            if _are_names_of(names, row) and not _is_other_table(names, titles, has_separator):
                return header_index, row_index
    return None


def is_statistic_row(cells: Cells, titles: Cells) -> bool:
    """Whether `cells` have a label such as `Max` in a column that `titles` name as a time."""
    return any(
        _is_time_name(title) and _STATISTIC_NAME.fullmatch(cell)
        for title, cell in zip(titles, cells, strict=True)
    )


def is_empty_export(records: Sequence[Cells]) -> bool:
    """Whether the non-empty `records` are only titles, a header with a time, units and a row count of 0."""
    records = list(records)
    if records and is_row_count(records[-1]) and not re.search("[1-9]", records[-1][0].split(" in set")[0]):
        records.pop()
    if len(records) > 1 and (
        are_units_of(records[-1], records[-2]) or all(map(_BRACKETED_UNIT.fullmatch, records[-1]))
    ):
        records.pop()
    return (
        bool(records)
        and len(names := records[-1]) > 1
        and any(map(_is_time_name, names))
        and all(_classify_cell(name) == "text" for name in names if name)
        and all(sum(map(bool, cells)) < len(names) for cells in records[:-1])
        and not any(_classify_cell(cells[0]) in ("number", "date") for cells in records[:-1])
    )


def _is_other_table(names: Cells, titles: Cells, has_separator: bool) -> bool:
    """Whether `names` head a block of parameters. `has_separator`: an empty line or a title follows it."""
    names, titles = list(map(normalize_name, names)), list(map(normalize_name, titles))
    if time_names := set(filter(_is_time_name, titles)):
        return time_names.isdisjoint(names) or (has_separator and names != titles)
    if any(map(_TIME_WORD.search, titles)) and names != titles:
        return has_separator or not any(_is_time_name(name) or _TIME_WORD.search(name) for name in names)
    return has_separator and names != titles and not any(map(_is_time_name, names))


def _is_time_name(title: str) -> bool:
    return TIME_NAME.fullmatch(normalize_name(title)) is not None


def _classify_cell(cell: str) -> str:
    if is_missing(cell):
        return "missing"
    return "number" if is_number(cell) else "date" if is_date(cell) else "text"


def _are_names_of(names: Cells, row: Cells) -> bool:
    kinds = list(map(_classify_cell, names))
    return len(names) == len(row) and "text" in kinds and "date" not in kinds and all(names[1:])


def _is_row_like(cells: Cells, sample: Sequence[Cells]) -> bool:
    """Whether `cells` have the types of `sample`, and are more than a parameter such as `Interval,300`."""
    if len(cells) != len(sample[0]):
        return False
    kinds, has_shared_text = list(map(_classify_cell, cells)), False
    for index, (cell, kind) in enumerate(zip(cells, kinds, strict=True)):
        column = [row[index] for row in sample if index < len(row) and not is_missing(row[index])]
        if column and kind != "missing" and kind not in map(_classify_cell, column):
            return False
        has_shared_text |= kind == "text" and cell in column
    has_number = "number" in kinds
    return kinds[0] in ("number", "date") or (has_number and (has_shared_text or "date" in kinds))
