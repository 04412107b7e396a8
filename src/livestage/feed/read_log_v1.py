"""Resumes from a read log of format version 1.

That log has one line per batch, with the file, the count and a digest of its rows. The digest covers the
values as release 0.1 parsed them, so this module parses them in that way too, as auxiliary columns.
"""

import itertools
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import blake3
import msgspec
import numpy as np

from livestage.feed.csv_reader.cells import ANY_TEXT, CellError, Column, FloatArray
from livestage.feed.csv_reader.options import DateOrder
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX, Rows
from livestage.feed.csv_reader.tables import infer_kind
from livestage.feed.csv_reader.times import has_common_date, split_date
from livestage.feed.read_log import ReadLog
from livestage.feed.source_reader import Entry, SourceReader
from livestage.feed.sources import SourceChangedError
from livestage.protocol.errors import InvalidInputError

_DIGEST_BYTES = 12
_MISSING_CELLS = frozenset({"", "-", "na", "n/a", "#n/a", "nan", "null", "none", "\\n"})
_ROLE_PREFIX = f"{AUXILIARY_PREFIX}v1:"

LayoutSelector = Callable[[Header], list[list[Column]]]
"""Returns each set of columns that release 0.1 may have read from a file."""


class _RowRange(NamedTuple):
    name: str
    row_count: int
    digest: bytes


def get_v1_sample_cells(header: Header, index: int) -> list[str]:
    return [cell for cell in header.list_sample_cells(index) if cell.lower() not in _MISSING_CELLS]


def infer_v1_columns(header: Header) -> list[Column]:
    return [
        Column(name, infer_kind(name, get_v1_sample_cells(header, index), has_common_date), (index,))
        for index, name in enumerate(header.names)
        if name
    ]


class Version1Replay:
    """Advances `reader` over the logged rows."""

    def __init__(self, reader: SourceReader, select_layouts: LayoutSelector) -> None:
        self._reader = reader
        self._select_current_columns = reader.select_columns
        self._select_layouts = select_layouts
        self._current_names: dict[str, str | None] = {}
        """By logged name. `None` for a file that was deleted."""
        self._read_ahead: dict[str, Entry] = {}

    def iterate_batches(self, log: ReadLog, last_sequence: int) -> Iterator[list[Rows]]:
        """Yield the rows of each logged batch up to `last_sequence`, without those of deleted files."""
        self._reader.select_columns = self._select_columns
        self._reader.identifier.scan_files()
        self._check_sequence(log, last_sequence)
        self._find_files(log, last_sequence)
        row_counts = self._reader.legacy_row_counts
        for logged in itertools.chain.from_iterable(_iterate_ranges(log, last_sequence)):
            if name := self._current_names[logged.name]:
                row_counts[name] = row_counts.get(name, 0) + logged.row_count
        for ranges in _iterate_ranges(log, last_sequence):
            yield [_drop_v1_columns(rows) for logged in ranges for rows in self._take_rows(logged)]
        self._reader.select_columns = self._select_current_columns
        row_counts.clear()

    def list_remaining_entries(self) -> list[Entry]:
        """Return the rows that were read beyond the logged ones."""
        return [entry._replace(rows=_drop_v1_columns(entry.rows)) for entry in self._read_ahead.values()]

    def _select_columns(self, source_name: str, header: Header) -> list[Column]:
        return self._select_current_columns(source_name, header) + [
            Column(f"{role}:{column.name}", column.kind, column.indices, role, ANY_TEXT, _convert_v1_times)
            for index, layout in enumerate(self._select_layouts(header) if header.is_legacy else ())
            for role in [f"{_ROLE_PREFIX}{index}"]
            for column in layout
        ]

    def _check_sequence(self, log: ReadLog, last_sequence: int) -> None:
        """Refuse to feed rows again to a successor that has not inherited their batches."""
        names = set(self._reader.list_names())
        for sequence, ranges in log.iterate_lines(tuple[int, list[_RowRange]]):
            # A batch was logged only after the previous one had been acknowledged.
            if sequence > last_sequence + 1 and any(logged.name in names for logged in ranges):
                raise InvalidInputError(
                    f"{log.path} records that batch {sequence - 1} was acknowledged, but the job has only "
                    f"{last_sequence} of this producer. In a successor job, let `livestage log resubmit` "
                    "finish first. To train on this source from its start, pass another --producer"
                )

    def _find_files(self, log: ReadLog, last_sequence: int) -> None:
        first_ranges: dict[str, _RowRange] = {}
        for ranges in _iterate_ranges(log, last_sequence):
            for logged in ranges:
                first_ranges.setdefault(logged.name, logged)
        names = dict.fromkeys(self._reader.list_names())
        is_seekable, declarations = self._reader.source.is_seekable, self._reader.identifier.declarations
        unmoved_names = {
            name
            for name in names.keys() & first_ranges
            if not is_seekable or self._starts_with_range(first_ranges[name])
        }
        for name in first_ranges:
            is_new = declarations.is_new(name) and not (is_seekable and name in unmoved_names)
            self._current_names[name] = name if name in names and not is_new else None
        missing = {
            (count, digest): name
            for name, count, digest in first_ranges.values()
            if name not in unmoved_names
        }
        if not missing:
            return
        if not is_seekable:
            raise SourceChangedError(
                f"the source is {min(names)}, but it was {min(missing.values())} earlier"
            )
        row_counts = {row_count for row_count, _ in missing}
        for name in names:
            if name not in unmoved_names and (rows := self._reader.peek_rows(name)):
                keys = [
                    (count, digest) for count in row_counts for digest in _compute_digests([rows[:count]])
                ]
                if key := next((key for key in keys if key in missing), None):
                    self._current_names[missing.pop(key)] = name

    def _starts_with_range(self, logged: _RowRange) -> bool:
        rows = self._reader.peek_rows(logged.name)
        return rows is not None and logged.digest in _compute_digests([rows[: logged.row_count]])

    def _take_rows(self, logged: _RowRange) -> list[Rows]:
        if (name := self._current_names[logged.name]) is None:
            return []
        parts: list[Rows] = []
        while remaining_count := logged.row_count - sum(map(len, parts)):
            if (entry := self._read_ahead.pop(name, None) or self._reader.read_entry(name)) is None:
                raise SourceChangedError(f"{name} has fewer rows than were fed earlier")
            parts.append(entry.rows[:remaining_count])
            if len(entry.rows) > remaining_count:
                self._read_ahead[name] = entry.skip_rows(remaining_count)
        if logged.digest not in _compute_digests(parts):
            raise SourceChangedError(
                f"{name}: lines {parts[0].line_numbers[0]} to {parts[-1].line_numbers[-1]} "
                "differ from those fed earlier"
            )
        return parts


def _iterate_ranges(log: ReadLog, last_sequence: int) -> Iterator[list[_RowRange]]:
    lines = log.iterate_lines(tuple[int, list[_RowRange]])
    return (ranges for sequence, ranges in lines if sequence <= last_sequence)


def _compute_digests(parts: Sequence[Rows]) -> Iterator[bytes]:
    """Yield the digest of each layout."""
    for role in {role for role in parts[0].roles.values() if role.startswith(_ROLE_PREFIX)}:
        hasher = blake3.blake3()
        for name in sorted(parts[0].list_names(role)):
            values = np.concatenate([rows.columns[name] for rows in parts])
            hasher.update(
                msgspec.json.encode(values.tolist()) if values.dtype == object else values.tobytes()
            )
        yield hasher.digest(_DIGEST_BYTES)


def _drop_v1_columns(rows: Rows) -> Rows:
    names = [name for name in rows.columns if not name.startswith(_ROLE_PREFIX)]
    return replace(rows, columns={name: rows.columns[name] for name in names})


def _convert_v1_times(cells: Sequence[str], order: DateOrder) -> FloatArray:
    """Release 0.1 left the clock time and the zone to pandas, which inverts the sign of UTC+02:00."""
    import pandas as pd

    texts = []
    for cell in cells:
        date = split_date(cell, order)
        separator = " " if date and date.rest[:1].isdigit() else ""
        texts.append(
            date and f"{date.year}-{date.month:02}-{date.day:02}{separator}{date.rest.removeprefix(',')}"
        )
        if date and (date.month > 12 or date.day > 31):
            raise CellError(cell, "is not a valid date")
    instants = np.full(len(cells), "NaT", "datetime64[us]")
    for date_format in ("ISO8601", "mixed"):
        is_pending = np.isnat(instants)
        with warnings.catch_warnings(action="ignore"):
            pending_texts = pd.Series(texts, dtype=object)[is_pending]
            times = pd.to_datetime(pending_texts, format=date_format, utc=True, errors="coerce")
        instants[is_pending] = times.dt.tz_localize(None).to_numpy(instants.dtype)
    return np.where(np.isnat(instants), np.nan, instants.astype(np.int64))
