"""The notations of the lines that are no rows: headers, comments, row counts and summaries."""

import re
from collections.abc import Sequence

import pyarrow as pa

from livestage.feed.csv_reader.records import Mask, Records, match_cells
from livestage.feed.csv_reader.units import find_unit
from livestage.protocol.errors import InvalidInputError

MAX_TITLE_LINES = 100
COMMENT = r'^\s*"?(# |```)'
TOTAL_CELL = r'(?i)(^|[,;|\t])[ "]*(grand |sub)?totals?:?[ "]*([,;|\t]|$)'
SUMMARY_LABEL = (
    r"(?i)^(?:(?:grand |sub)?(?:totals?|sums?|averages?|mean)(?: \(.*\))?:?|"
    r"(.+) (?:sub)?total:?|(?:sub)?totals?:? (.+))$"
)
"""The groups have the name of a subtotal's group."""
STATISTIC_LABEL = r"(?i)^(min(imum)?|max(imum)?|avg|median|peak|current|last|p\d\d|\d\dth( percentile)?):?$"
"""It marks a summary only in place of a time."""
LABEL_HINT = r"(?i)total|sum|average|mean|min|max|avg|median|peak|current|last|p\d\d|\dth"
"""Every record with one of these labels contains a match."""

TIME_UNIT = re.compile(
    r"utc|gmt|local|ts|[mun]?s|secs?|seconds|iso ?-?8601|(yyyy|dd|mm|hh)[-/.:][-/.: ymdhst]+", re.IGNORECASE
)

_UNIT_CELL = re.compile(rf"-?|[(\[]\D*[)\]]|{TIME_UNIT.pattern}", re.IGNORECASE)
_ROW_COUNT = (
    r"\(?(total:? )?\d[\d,]* (row|record)(s|\(s\))?( (selected|affected|returned|in set.*))?\)?\.?|"
    r"(total (rows|records)|(row|record) count) ?[:=] ?\d[\d,]*"
)


def mark_fillers(
    records: Records, delimiter: str, skip_lines: Sequence[str] | None, has_records: bool = False
) -> Mask:
    """Mark empty records, InfluxDB's annotations, row counts such as `(96 rows)`, and `skip_lines`.

    With `has_records`, the text is from `records.encoding`, which writes no annotation and no row count.
    """
    delimiter = rf"\x{ord(delimiter):02x}"
    padding = rf'[\s"{delimiter}]*'
    pattern = rf'(?i)^{padding}$|^#(group|datatype|default){delimiter}|^\s*"?({_ROW_COUNT}){padding}$'
    if has_records:
        pattern = r'^\s*("\s*")?(,\s*("\s*")?)*\s*$'
    try:
        return match_cells(records.texts, "|".join(f"(?:{item})" for item in (pattern, *(skip_lines or ()))))
    except pa.ArrowInvalid as error:
        raise InvalidInputError(f"skip_lines is {skip_lines}, expected RE2 expressions") from error


def is_empty_export(text: str) -> bool:
    """Whether the complete file `text` has only titles, a header, units and a row count of 0."""
    lines = [line for line in text.split("\n") if line.strip(' \t\ufeff,;|"') and not re.match(COMMENT, line)]
    has_row_count = lines and re.fullmatch(rf"(?i)\W*({_ROW_COUNT})\W*", lines[-1])
    if has_row_count and re.search("[1-9]", lines.pop().split(" in set")[0]):
        return False
    rows = [re.split(r'"?\s*[,;|\t]\s*"?', line.strip('"')) for line in lines]
    if len(rows) > 1 and all(_UNIT_CELL.fullmatch(cell) or find_unit(cell) for cell in rows[-1]):
        rows.pop()
    return not rows or (
        not any(re.match(r"[-+]?\d", cells[0]) for cells in rows)
        and (len(rows) == 1 or not any(re.match(r"[-+]?\d", cell) for cell in rows[-1]))
        and all(sum(map(bool, cells)) < len(rows[-1]) for cells in rows[:-1])
    )


def create_line_pattern(text: str) -> str:
    """Return the entry of `skip_lines` that matches only the record `text`."""
    return "^" + re.sub(r"[\\.+*?()|\[\]{}^$]", r"\\\g<0>", text) + "$"
