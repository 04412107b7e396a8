"""Recognizes the rows in which a report sums up or counts its other rows."""

import re
from collections.abc import Collection, Sequence
from typing import NamedTuple

from livestage.feed.csv_reader.cells import is_missing
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.times import TIME_NAME, is_date
from livestage.protocol.errors import InvalidInputError

MAX_HISTORY_LABEL_COUNT = 64
SUMMARY_LABEL = re.compile(r"(grand |sub)?(totals?|sums?|averages?|mean)( \(.*\))?:?", re.IGNORECASE)

_TOTAL_LABEL = re.compile(r"(grand |sub)?totals?:?", re.IGNORECASE)
_GROUP_TOTAL_LABEL = re.compile(r"(.+) (?:sub)?total:?|(?:sub)?totals?:? (.+)", re.IGNORECASE)
_ROW_COUNT = re.compile(
    r"\(?(total:? )?\d[\d,]* (row|record)(s|\(s\))?( (selected|affected|returned|in set.*))?\)?\.?|"
    r"(total (rows|records)|(row|record) count) ?[:=] ?\d[\d,]*",
    re.IGNORECASE,
)


def is_row_count(cells: Sequence[str]) -> bool:
    """Whether `cells` are a footer such as `(96 rows)`."""
    return bool(cells) and not any(cells[1:]) and _ROW_COUNT.fullmatch(cells[0]) is not None


class RowHistory(NamedTuple):
    """What the earlier data rows show."""

    labels: tuple[str, ...] = ()
    """Their cells that look like the total of a group, or like any summary beside a required time."""
    has_optional_text: bool = False
    """One had at most one cell with a date or text, as a summary does. Also true if the rows are unknown."""


class SummaryFinder:
    """A label may also be an id or a category, so a row with a time is never a summary.

    Only a column that is named like the time must have one. Any other date may be optional, as may an end.
    """

    def __init__(
        self,
        names: Sequence[str],
        sample: Sequence[Sequence[str]],
        text_names: Collection[str],
        requires_times: bool,
    ) -> None:
        """`text_names` are the columns whose cells the user has declared to be data.

        With `requires_times`, the consumer cannot use a row without a time, so its label is not ambiguous.
        """
        self._names = names
        self._text_names = text_names
        self._requires_times = requires_times
        filled = {index: cell for index, cell in enumerate(sample[0][: len(names)]) if not is_missing(cell)}
        self._time_indices = [i for i in filled if is_date(filled[i]) or TIME_NAME.fullmatch(names[i])]
        self._is_time_required = any(
            TIME_NAME.fullmatch(names[i]) and not names[i].startswith("end") for i in filled
        )
        self._text_indices = [i for i in filled if not is_number(filled[i])]
        self._category_indices = {
            index
            for previous_cells, cells in zip([(), *sample], sample, strict=False)
            for index, cell in enumerate(cells)
            if _is_label(cell)
            and (
                cells is sample[0]
                or any(map(is_date, cells))
                or not (
                    self._is_time_required
                    or cells is sample[-1]
                    or (self._time_indices and _is_group_total(cell, index, previous_cells))
                )
            )
        } | {index for index, name in enumerate(names) if name in text_names and not self._is_time_required}
        self._sample = sample
        self._sample_labels = set(map(self._find_timed_label, sample))

    def extend_history(self, history: RowHistory, cells: Sequence[str], is_legacy: bool) -> RowHistory:
        if self._is_time_required:
            # The state of an earlier release has no labels, and a parse from the start must agree with it.
            label = None if is_legacy else self._find_timed_label(cells)
            if label and label not in history.labels and len(history.labels) < MAX_HISTORY_LABEL_COUNT:
                return history._replace(labels=(*history.labels, label))
            return history
        if len(self._text_indices) < 2:
            return history
        texts = [cells[index] for index in self._text_indices if cells[index]]
        if len(texts) < 2 or len(history.labels) == MAX_HISTORY_LABEL_COUNT:
            return RowHistory(history.labels, True)
        if texts[0] not in history.labels and _GROUP_TOTAL_LABEL.fullmatch(texts[0]):
            return history._replace(labels=(*history.labels, texts[0]))
        return history

    def find_label(
        self, cells: Sequence[str], previous_cells: Sequence[str], history: RowHistory
    ) -> str | None:
        """Return the cell that marks `cells` as a summary. Raise `InvalidInputError` if they may be a row.

        `previous_cells` are those of the last data row, whose group a subtotal names.
        """
        if is_row_count(cells):
            return cells[0]
        times = [cells[index] for index in self._time_indices if index < len(cells)]
        if (times and times[0][-1:].isdigit()) or not all(is_missing(c) or _is_label(c) for c in times):
            return None
        if label := next(filter(_is_label, times), None):
            return label
        first_cell = next(filter(None, cells), "")
        texts = {index: cells[index] for index in self._text_indices if index < len(cells) and cells[index]}
        for index, text in texts.items():
            is_total = _TOTAL_LABEL.fullmatch(text) is not None
            if self._is_time_required:
                is_ambiguous = not (is_total or self._requires_times) and (
                    text in history.labels or text in self._sample_labels
                )
                is_category = is_ambiguous and self._names[index] in self._text_names
                is_summary = is_total or (text == first_cell and _is_label(text) and not is_category)
            else:
                is_ambiguous = not is_total or history.has_optional_text or not self._has_evidence(index)
                is_summary = (
                    text == first_cell
                    and len(texts) == 1
                    and text not in history.labels
                    and (is_total or _is_group_total(text, index, previous_cells))
                )
            if is_summary and index not in self._category_indices:
                if is_ambiguous:
                    raise InvalidInputError(
                        f"{text!r} marks either a summary or a category. Delete the line if it is a summary, "
                        f"and otherwise pass --text-column {self._names[index]}"
                    )
                return text
        return None

    def _find_timed_label(self, cells: Sequence[str]) -> str | None:
        """Return the first cell of a row that has a time, if it looks like the label of a summary."""
        if not self._time_indices or not 0 < (time_index := self._time_indices[0]) < len(cells):
            return None
        first_cell = next(filter(None, cells), "")
        return first_cell if cells[time_index][-1:].isdigit() and _is_label(first_cell) else None

    def _has_evidence(self, label_index: int) -> bool:
        """Whether a summary differs from a row by more than its label, as it lacks a time or other text."""
        return all(
            any(cells[index] for index in self._text_indices if label_index != index < len(cells))
            for cells in self._sample
            if label_index < len(cells) and not _is_label(cells[label_index])
        )


def _is_group_total(cell: str, index: int, previous_cells: Sequence[str]) -> bool:
    """`previous_cells` is empty if the preceding row is unknown, and may then be of any group."""
    match = _GROUP_TOTAL_LABEL.fullmatch(cell)
    return match is not None and (
        not previous_cells or (match[1] or match[2]) in previous_cells[index : index + 1]
    )


def _is_label(cell: str) -> bool:
    return bool(SUMMARY_LABEL.fullmatch(cell) or _GROUP_TOTAL_LABEL.fullmatch(cell))
