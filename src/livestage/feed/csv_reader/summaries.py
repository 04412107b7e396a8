"""Recognizes the rows in which a report sums up or counts its other rows."""

import re
from collections.abc import Sequence

from livestage.feed.csv_reader.cells import is_missing
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.times import TIME_NAME, is_date

SUMMARY_LABEL = re.compile(r"(grand |sub)?(totals?|sums?|averages?|mean)( \(.*\))?:?", re.IGNORECASE)

_TOTAL_LABEL = re.compile(r"(grand |sub)?totals?:?", re.IGNORECASE)
_GROUP_TOTAL_LABEL = re.compile(r".+ (sub)?total:?|(sub)?totals?:? .+", re.IGNORECASE)
_ROW_COUNT = re.compile(
    r"\(?(total:? )?\d[\d,]* (row|record)(s|\(s\))?( (selected|affected|returned|in set.*))?\)?\.?|"
    r"(total (rows|records)|(row|record) count) ?[:=] ?\d[\d,]*",
    re.IGNORECASE,
)


def is_row_count(cells: Sequence[str]) -> bool:
    """Whether `cells` are a footer such as `(96 rows)`."""
    return bool(cells) and not any(cells[1:]) and _ROW_COUNT.fullmatch(cells[0]) is not None


class SummaryFinder:
    """A label such as `Total` may also be an id, so a row with a time is never a summary."""

    def __init__(self, names: Sequence[str], first_row: Sequence[str]) -> None:
        filled = {index: cell for index, cell in enumerate(first_row[: len(names)]) if not is_missing(cell)}
        self._time_indices = [i for i in filled if is_date(filled[i]) or TIME_NAME.fullmatch(names[i])]
        self._text_indices = [i for i in filled if not is_number(filled[i])]
        self._is_label_data = any(map(SUMMARY_LABEL.fullmatch, first_row))

    def find_label(self, cells: Sequence[str]) -> str | None:
        """Return the cell that marks `cells` as a summary."""
        if is_row_count(cells):
            return cells[0]
        if self._time_indices:
            times = [cells[index] for index in self._time_indices if index < len(cells)]
            if times and times[0][-1:].isdigit():
                return None
            has_time = not all(is_missing(cell) or _is_label(cell) for cell in times)
            return None if has_time else next(filter(_is_label, cells), None)
        texts = [cells[index] for index in self._text_indices if index < len(cells) and cells[index]]
        is_total = (
            len(texts) == 1 and texts[0] == next(filter(None, cells)) and _TOTAL_LABEL.fullmatch(texts[0])
        )
        return texts[0] if is_total and not self._is_label_data else None


def _is_label(cell: str) -> bool:
    return bool(SUMMARY_LABEL.fullmatch(cell) or _GROUP_TOTAL_LABEL.fullmatch(cell))
