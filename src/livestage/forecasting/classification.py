"""Decides which series are cumulative counters, and refuses columns whose role is ambiguous."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions, normalize_name
from livestage.feed.notices import Notices
from livestage.forecasting.counters import is_counter_name, is_cumulative
from livestage.forecasting.hidden_ids import SortedColumn, find_hidden_ids
from livestage.forecasting.series_columns import METRIC_NAME, Role
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError

SeriesKey = tuple[str, ...]
"""The cells of the id columns, then the name of a column."""


class RowGroup(NamedTuple):
    """The rows of one id."""

    identifier: SeriesKey
    id_columns: list[str]
    columns: list[SortedColumn]


class SeriesClassifier:
    def __init__(self, options: CsvOptions, notices: Notices, max_observation_count: int | None) -> None:
        self.counter_names: dict[SeriesKey, str] = {}
        """The --counter-column value of each series that is a counter."""
        self._options = options
        self._notices = notices
        self._retained = slice(-(max_observation_count or 0), None)

    def add_counter(self, key: SeriesKey, id_columns: list[str]) -> None:
        self.counter_names[key] = _list_metric_names(key, id_columns)[0]

    def classify_groups(self, groups: Iterable[RowGroup]) -> None:
        """Update `counter_names`, or raise `InvalidInputError` with the options that are needed."""
        ambiguities: dict[str, str] = {}
        for group in groups:
            if not self._options.id_columns:
                self._check_hidden_ids(group)
            for column in group.columns:
                if column.role == Role.VALUE:
                    ambiguities |= self._classify_series(group, column)
        if ambiguities:
            known = sorted(set(self.counter_names.values()))
            raise InvalidInputError(
                f"{min(ambiguities.values())}. For cumulative counters, pass "
                f"{_format_options('--counter-column', [*known, *ambiguities])}. "
                f"For gauges, pass {_format_options('--counter-column', known)}"
            )

    def _classify_series(self, group: RowGroup, column: SortedColumn) -> dict[str, str]:
        """If the series may be a counter or a gauge, return its --counter-column value and the reason."""
        key = (*group.identifier, column.name)
        names = _list_metric_names(key, group.id_columns)
        if self._options.counter_columns:
            is_counter = not set(names).isdisjoint(map(normalize_name, self._options.counter_columns))
        else:
            # A restart has only the retained rows, and must arrive at the same result.
            times, values = column.times[self._retained], column.values[self._retained]
            has_counter_name = any(map(is_counter_name, names))
            is_counter = len(values) >= MIN_OBSERVATION_COUNT and is_cumulative(
                times, values, has_counter_name
            )
            if is_counter and not has_counter_name:
                examples = ", ".join(f"{value:.15g}" for value in values[:3])
                return {names[0]: f"series {'/'.join(key)} only rises ({examples}, ...)"}
        if is_counter:
            self.add_counter(key, group.id_columns)
            self._notices.report_names(
                "cumulative counters, whose increases per interval are used", names[:1]
            )
        elif self.counter_names.pop(key, None) is not None:
            self._notices.report_names("series that are no longer used as counters", ["/".join(key)])
        return {}

    def _check_hidden_ids(self, group: RowGroup) -> None:
        identifier, id_columns, columns = group
        # Text in a column that also has numbers may be words for a missing value.
        numeric_names = {column.name for column in columns if column.role == Role.VALUE}
        columns = [
            c._replace(role=Role.OTHER_LABEL) if c.role == Role.TEXT_LABEL and c.name in numeric_names else c
            for c in columns
        ]
        hidden = find_hidden_ids(columns)
        if not (id_columns or self._options.merge_files):
            hidden += [c for c in columns if c.role == Role.TEXT_LABEL and np.ptp(c.values)]
        if hidden:
            has_file_id = len(identifier) > len(id_columns)
            file_hint = f". To keep files apart, add --id-column {FILE_COLUMN}" if has_file_id else ""
            raise InvalidInputError(
                f"series {'/'.join((*identifier, '*'))}: column {hidden[0].name!r} divides its rows into "
                f"{len(np.unique(hidden[0].values))} groups. If these are separate series, pass "
                f"{_format_options('--id-column', [*id_columns, *(column.name for column in hidden)])}. "
                f"Otherwise pass {_format_options('--id-column', id_columns)}{file_hint}"
            )


def _list_metric_names(key: SeriesKey, id_columns: list[str]) -> list[str]:
    """Return the names of what a series measures. In a long table, an id cell names the column `value`."""
    cells = zip(id_columns, key[-1 - len(id_columns) : -1], strict=True)
    metrics = [normalize_name(cell) for name, cell in cells if METRIC_NAME.fullmatch(name)]
    return [*metrics, key[-1]] if "value" in key[-1] else [key[-1]]


def _format_options(option: str, names: Iterable[str]) -> str:
    return " ".join(f"{option} {name}" for name in dict.fromkeys(names) or [NO_COLUMN])
